package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Limits;
import io.lumen.protocol.Outcome;
import io.lumen.routing.RouterConfig;
import io.lumen.simulation.FrameRule;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A healthy home gets its copy from a sender that is not connected to it yet. */
class ThirdCopyTest extends RawRecordFixture {
  private static final int IDLE_SECONDS = 40;

  private final List<byte[]> keys =
      IntStream.range(0, 20).mapToObj(index -> ("#" + index).getBytes(UTF_8)).toList();
  private final RecordList records = createRecords(keys, 7, "saved");

  @BeforeEach
  void startClusterWithoutRepair() {
    startCluster(3);
    client = cluster.addDirectClient();
    for (SimulatedNode node : cluster.getNodes()) {
      new FrameHolds(cluster).drop(node, FrameType.FETCH_RECORDS);
    }
  }

  @Test
  void idleNodeSendsItsOwnHomeACopy() {
    client = getNode(0).getGateway();
    saveRecords(createRecords(keys, 1, "old"));
    runForSeconds(IDLE_SECONDS);

    saveRecords(records);

    assertHomesHold(records);
  }

  @ParameterizedTest(name = "wasConnected={0}")
  @ValueSource(booleans = {false, true})
  void copiesFollowALateHandshakeInTheirOrder(boolean wasConnected) {
    if (wasConnected) {
      saveRecords(createRecords(keys, 1, "old"));
      runForSeconds(IDLE_SECONDS);
    }
    FrameRule rule = holdHandshake(getNode(2));

    long startNanos = cluster.getSimulation().getNanos();
    assertThat(writeRecords(records)).containsOnly(Outcome.SAVED);
    assertThat(cluster.getSimulation().getNanos() - startNanos)
        .as("simulated latency")
        .isLessThan(MILLISECONDS.toNanos(100));
    assertThat(writeRecords(createRecords(keys, 7, "rejected"))).containsOnly(Outcome.CONFLICT);
    runForSeconds(2);
    cluster.getNetwork().removeRule(rule);
    runForSeconds(1);

    assertThat(rule.hasMatched()).isTrue();
    assertHomesHold(records);
  }

  @Test
  void senderWhoseLastAttemptFailedReconnectsForItsCopy() {
    getNode(2).kill();
    saveRecords(createRecords(List.of("#other".getBytes(UTF_8)), 1, "old"));
    getNode(2).start();
    runForSeconds(1);

    saveRecords(records);

    assertHomesHold(records);
  }

  @Test
  void drainWaitsForAQueuedCopy() {
    FrameRule rule = holdHandshake(getNode(2));
    assertThat(writeRecords(records)).containsOnly(Outcome.SAVED);
    client
        .thread()
        .schedule(MILLISECONDS.toNanos(400), () -> cluster.getNetwork().removeRule(rule));

    assertThat(callRouter(client.router()::drain)).isTrue();

    assertHomesHold(records);
  }

  @Test
  void newHomeOfARingChangeGetsTheFirstWriteOfASender() {
    SimulatedNode joiner = cluster.addNode(getNode(0).getRack());
    stallCopies(joiner);
    new FrameHolds(cluster).drop(joiner, FrameType.FETCH_RECORDS);
    joiner.start();
    waitUntilJoint();
    runForSeconds(1);
    client = cluster.addDirectClient();
    FrameRule rule = holdHandshake(joiner);

    saveRecords(records);
    cluster.getNetwork().removeRule(rule);
    runForSeconds(1);

    assertThat(rule.hasMatched()).isTrue();
    assertHomesHold(records);
  }

  @Test
  void stalledHandshakeRetainsBoundedCopies() {
    FrameRule rule = holdHandshake(getNode(2));
    saveRecords(records);
    runForSeconds(1);
    long limitBytes = RouterConfig.DEFAULT.maxQueuedBytes() / 16;
    long storedBytes = getNode(2).getContext().store.getAppliedBytes();

    for (int index = 0; index < 2 * limitBytes / Limits.MAX_VALUE_BYTES; index++) {
      var record =
          new RecordList().add(keys.getFirst(), 8 + index, new byte[Limits.MAX_VALUE_BYTES]);
      assertThat(writeRecords(record)).containsOnly(Outcome.SAVED);
    }
    cluster.getNetwork().removeRule(rule);
    runForSeconds(2);

    assertThat(getNode(2).getContext().store.getAppliedBytes() - storedBytes)
        .isBetween(limitBytes / 2, limitBytes + 2L * Limits.MAX_VALUE_BYTES);
  }

  /** Two homes refuse the last keys, because one position takes no more. */
  @Test
  void refusedRecordIsNotSentLater() {
    List<byte[]> collisions = EqualHashTest.createCollisions(0, Limits.MAX_KEYS_PER_POSITION + 1);
    RecordList stored = createRecords(collisions.subList(1, collisions.size()), 1, "stored");
    storeRecords(getNode(0), stored);
    storeRecords(getNode(1), stored);
    FrameRule rule = holdHandshake(getNode(2));

    assertThat(writeRecords(createRecords(collisions.subList(0, 1), 1, "refused")))
        .containsExactly(Outcome.OVERLOADED);
    cluster.getNetwork().removeRule(rule);
    runForSeconds(1);

    assertThat(getNode(2).getContext().store.getRecordCount()).isZero();
  }

  private FrameRule holdHandshake(SimulatedNode home) {
    return cluster
        .getNetwork()
        .addRule(FrameRule.holdFrames(home.getAddress(), client.getAddress(), _ -> true));
  }
}
