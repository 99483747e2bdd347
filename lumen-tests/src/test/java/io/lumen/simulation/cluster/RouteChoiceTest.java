package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.client.ScanPage;
import io.lumen.network.Address;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.SilenceFilter;
import io.lumen.ring.PartitionRange;
import io.lumen.ring.ReplicaSet;
import io.lumen.routing.Router;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sender's route follows what it knows of each home. */
class RouteChoiceTest extends RawRecordFixture {
  private static final byte[] KEY = (Meters.UNTRACKED_KEY_PREFIX + "key").getBytes(UTF_8);

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void idleSenderRefusesAWriteAfterTheLossOfAQuorum(long seed) {
    startCluster(seed, 6, new ClusterSettings(Duration.ofSeconds(90), false));
    List<SimulatedNode> homes = listHomes(KEY);
    client =
        cluster.getNodes().stream()
            .filter(it -> !homes.contains(it))
            .findFirst()
            .orElseThrow()
            .getGateway();
    saveRecords(new RecordList().add(KEY, 1, new byte[1]));
    runForSeconds(1);
    homes.subList(0, 2).forEach(home -> home.getProcess().pause());
    runForSeconds(10);

    assertThat(writeRecords(new RecordList().add(KEY, 2, new byte[1])))
        .containsExactly(Outcome.UNAVAILABLE);
  }

  @ParameterizedTest(name = "pausedIndex={0}")
  @ValueSource(ints = {0, 1, 2})
  void readsAvoidAHomeThatMissedCopiesInAPause(int pausedIndex) {
    startCluster(1, 3, ClusterSettings.FOR_LOAD);
    client = cluster.addDirectClient();
    saveRecords(new RecordList().add(KEY, 1, new byte[1]));
    SimulatedNode pausedNode = getNode(pausedIndex);
    pausedNode.getProcess().pause();
    long resumeNanos = cluster.getSimulation().getNanos() + MILLISECONDS.toNanos(1500);
    for (int sequence = 2; cluster.getSimulation().getNanos() < resumeNanos; sequence++) {
      saveRecords(new RecordList().add(KEY, sequence, new byte[10_000]));
      cluster.getSimulation().runFor(MILLISECONDS.toNanos(10));
    }
    pausedNode.getProcess().resume();
    for (int second = 0; second < 12; second++) {
      runForSeconds(1);
      saveRecords(new RecordList().add(KEY, 1000 + second, new byte[1]));
    }
    List<SimulatedNode> readNodes = new ArrayList<>();
    cluster
        .getListeners()
        .add(
            new NodeListener() {
              @Override
              public void onRequest(SimulatedNode node, long senderDiskId, Frame request) {
                if (request.type() == FrameType.READ_RECORDS) {
                  readNodes.add(node);
                }
              }
            });

    RecordList records = callRouter(() -> client.router().read(new RecordList().addKey(KEY)));

    assertThat(records.getSequence(0)).isEqualTo(1011);
    assertThat(readNodes).hasSize(ReplicaSet.QUORUM_SIZE).doesNotContain(pausedNode);
  }

  @Test
  void scanAndSilentListingNeedOnlyOneLink() {
    startCluster(3);
    saveRecords(new RecordList().add(KEY, 7, new byte[1]));
    List<Address> blockedAddresses = List.of(getNode(0).getAddress(), getNode(1).getAddress());
    cluster.getNetwork().partition(List.of(client.getAddress()), blockedAddresses);
    runForSeconds(5);

    Router router = client.router();
    var filter = new SilenceFilter(1, null);
    ScanPage page = callRouter(() -> router.scan(0, PartitionRange.ALL, 10));
    ScanPage silentPage =
        callRouter(() -> router.getLifeCycle().scanSilent(0, PartitionRange.ALL, 10, filter));

    for (RecordList records : List.of(page.records(), silentPage.records())) {
      assertThat(records.size()).isOne();
      assertThat(records.getKey(0)).isEqualTo(KEY);
      assertThat(records.getSequence(0)).isEqualTo(7);
    }
  }
}
