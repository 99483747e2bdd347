package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.network.Address;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Outcome;
import io.lumen.simulation.FrameRule;
import io.lumen.simulation.NetworkConditions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The open connections deliver nothing and are never reset, but new ones work. */
class DeadProxyTest extends RawRecordFixture {
  private int keyCount;
  private int streamValueBytes = 1;
  private int handshakeCount;

  @ParameterizedTest(name = "startMillis={0}")
  @ValueSource(ints = {200, 450, 700, 950})
  void deadConnectionsOfAClientFailNoWrite(int startMillis) {
    startCluster(3);
    client = cluster.addDirectClient();
    assertWritesAreSaved(startMillis);

    cluster.getNodes().forEach(node -> stallConnection(client.getAddress(), node));

    assertWritesAreSaved(6000);
  }

  @Test
  void lostWritesThatExceedTheResendBudgetAreRepeated() {
    streamValueBytes = 1000;
    startCluster(1, 3, ClusterSettings.FOR_LOAD);
    client = cluster.addDirectClient();
    long delayNanos = MILLISECONDS.toNanos(5);
    cluster.getNetwork().setConditions(NetworkConditions.HEALTHY.withDelay(delayNanos, delayNanos));
    assertWritesAreSaved(3600);

    cluster.getNodes().forEach(node -> stallConnection(client.getAddress(), node));

    assertWritesAreSaved(6000);
  }

  @Test
  void deadConnectionsOfANodeFailNoWrite() {
    startCluster(3);
    client = getNode(0).getGateway();
    assertWritesAreSaved(200);

    cluster.getNodes().subList(1, 3).forEach(node -> stallConnection(client.getAddress(), node));

    assertWritesAreSaved(6000);
  }

  @Test
  void pausedPeersKeepTheirLinksAndCostOneHandshake() {
    startCluster(3);
    client = getNode(0).getGateway();
    assertWritesAreSaved(200);
    countHandshakes();
    List<SimulatedNode> peers = cluster.getNodes().subList(1, 3);

    peers.forEach(peer -> peer.getProcess().pause());
    CompletableFuture<Outcome[]> write = startWrite(createRecord(1));
    runForSeconds(3);
    peers.forEach(peer -> peer.getProcess().resume());
    runForSeconds(3);

    assertThat(cluster.join(write)).containsExactly(Outcome.SAVED);
    assertThat(handshakeCount).isEqualTo(1);
  }

  @ParameterizedTest(name = "valueBytes={0}")
  @ValueSource(ints = {1, 60_000})
  void singleWriteOnDeadConnectionsIsSaved(int valueBytes) {
    startCluster(3);
    assertWritesAreSaved(10);

    cluster.getNodes().forEach(node -> stallConnection(client.getAddress(), node));

    assertThat(cluster.join(startWrite(createRecord(valueBytes)))).containsExactly(Outcome.SAVED);
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
  void writeIsSavedIfConnectionsStallAtAnyFrameType(long seed) {
    startCluster(seed, 3, ClusterSettings.DEFAULT);
    saveRecords(createRecord(1));

    for (SimulatedNode node : cluster.getNodes()) {
      stallConnection(client.getAddress(), node, type -> type != FrameType.HELLO);
    }

    assertThat(cluster.join(startWrite(createRecord(1)))).containsExactly(Outcome.SAVED);
  }

  /** The first frame of each connection takes over 3 s. */
  @ParameterizedTest(name = "isUpload={0}")
  @ValueSource(booleans = {false, true})
  void slowTransferKeepsItsConnections(boolean isUpload) {
    startCluster(3);
    client = cluster.addDirectClient();
    RecordList stored = createRecord(60_000);
    RecordList keys = new RecordList().addKey(stored.getKey(0));
    saveRecords(stored);
    runForSeconds(1);
    countHandshakes();
    cluster.getNetwork().setLinkBandwidth(client.getAddress(), isUpload ? 50_000 : 40_000);

    if (isUpload) {
      saveRecords(createRecord(60_000));
    } else {
      assertThat(callRouter(() -> client.router().readEach(keys)).failures()).isEmpty();
    }

    assertThat(handshakeCount).as("handshakes of the check").isEqualTo(isUpload ? 1 : 0);
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3})
  void powerCutDuringAHandshakeFailsNoLaterWrite(long seed) {
    startCluster(seed, 3, ClusterSettings.DEFAULT);
    client = cluster.addDirectClient();
    saveRecords(createRecord(1));
    cluster.getNodes().forEach(node -> node.getProcess().resetConnections());
    cluster.getNodes().forEach(node -> node.getProcess().pause());
    var _ = startWrite(createRecord(1));
    runForSeconds(1);

    cluster.getNodes().forEach(SimulatedNode::powerOff);
    cluster.getNodes().forEach(SimulatedNode::start);
    runForSeconds(5);

    assertThat(writeRecords(createRecord(1))).containsExactly(Outcome.SAVED);
  }

  private void countHandshakes() {
    cluster
        .getListeners()
        .add(
            new NodeListener() {
              @Override
              public void onRequest(SimulatedNode node, long senderDiskId, Frame request) {
                handshakeCount += request.type() == FrameType.HELLO ? 1 : 0;
              }
            });
  }

  private void assertWritesAreSaved(int durationMillis) {
    List<CompletableFuture<Outcome[]>> writes = new ArrayList<>();
    for (int millis = 0; millis < durationMillis; millis += 10) {
      writes.add(startWrite(createRecord(streamValueBytes)));
      cluster.getSimulation().runFor(MILLISECONDS.toNanos(10));
    }
    assertThat(writes.stream().map(write -> cluster.join(write)[0]).distinct())
        .containsExactly(Outcome.SAVED);
  }

  private RecordList createRecord(int valueBytes) {
    byte[] key = (Meters.UNTRACKED_KEY_PREFIX + keyCount++).getBytes(UTF_8);
    return new RecordList().add(key, 1, new byte[valueBytes]);
  }

  /** Holds the next copy for {@code node}, and so all later frames of its connection. */
  private void stallConnection(Address source, SimulatedNode node) {
    stallConnection(source, node, FrameType::isReplication);
  }

  private void stallConnection(
      Address source, SimulatedNode node, Predicate<FrameType> typeFilter) {
    var heldFrame = new AtomicReference<Frame>();
    Predicate<Frame> filter =
        frame -> {
          if (typeFilter.test(frame.type())) {
            heldFrame.compareAndSet(null, frame.copy());
          }
          return frame.equals(heldFrame.get());
        };
    cluster.getNetwork().addRule(FrameRule.holdFrames(source, node.getAddress(), filter));
  }
}
