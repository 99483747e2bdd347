package io.lumen.simulation.cluster;

import static io.lumen.protocol.Outcome.OVERLOADED;
import static io.lumen.protocol.Outcome.SAVED;
import static io.lumen.protocol.Outcome.TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.lumen.client.RecordList;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Outcome;
import io.lumen.simulation.FrameRule;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A write's own time takes the place of its receive time, on every copy. */
class WriterTimeTest extends RawRecordFixture {
  private static final byte[] KEY = (Meters.UNTRACKED_KEY_PREFIX + "timed").getBytes(UTF_8);

  private long startSeconds;

  @BeforeEach
  void startNodes() {
    startCluster(3);
    startSeconds = cluster.getSimulation().getUnixMillis() / 1000;
  }

  private RecordList createReading(long generation, long leadSeconds, String value) {
    return new RecordList()
        .add(
            KEY,
            generation,
            1,
            Instant.ofEpochSecond(startSeconds + leadSeconds),
            value.getBytes(UTF_8));
  }

  @ParameterizedTest(name = "generation={0}, leadSeconds={1}")
  @CsvSource({"0, 55", "7, -86400", "1700000000000, -31536000"})
  void timeSurvivesCatchUpAndReplay(long generation, long leadSeconds) {
    getNode(2).kill();
    assertThat(writeRecords(createReading(generation, leadSeconds, "a"))).containsExactly(SAVED);
    getNode(2).start();
    cluster.waitUntilStable();
    getNode(0).kill();
    getNode(0).start();
    cluster.waitUntilStable();

    assertThat(listHomes(KEY))
        .extracting(home -> inspectRecord(home, KEY))
        .allSatisfy(
            record -> {
              assertThat(record.getVersion(0)).isEqualTo(new KeyVersion(generation, 1, false));
              assertThat(record.getWriterTime(0)).isEqualTo(startSeconds + leadSeconds);
            });
    assertThat(readRecords(List.of(KEY)).getReceiveTime(0)).isEqualTo(startSeconds + leadSeconds);
  }

  @Test
  void valueThatArrivedFirstStaysAlthoughTheOtherHasAnEarlierTime() {
    storeRecords(getNode(0), createReading(0, -10, "first"));
    runForSeconds(2);
    storeRecords(getNode(1), createReading(0, -5000, "second"));
    storeRecords(getNode(2), createReading(0, -9000, "third"));

    runForSeconds(60);

    assertThat(listHomes(KEY))
        .extracting(home -> listValues(inspectRecord(home, KEY)))
        .containsOnly(List.of("first"));
  }

  @Test
  void routerRefusesATimeOverAMinuteAhead() {
    assertThat(client.router().write(createReading(0, 62, "a")))
        .failsWithin(0, TimeUnit.SECONDS)
        .withThrowableOfType(ExecutionException.class)
        .withMessageContaining("at most 60 s ahead");
  }

  /** Returns the outcomes of a write through the gateway of node 0. */
  private List<Outcome> writeThroughGateway(RecordList records) {
    var gateway = getNode(0).getGateway();
    return List.of(
        cluster.join(
            CompletableFuture.completedFuture(records)
                .thenComposeAsync(gateway.router()::write, gateway.thread()::execute)));
  }

  @Test
  void gatewayWhoseClockIsBehindTakesThePresentTimeAndGeneration() {
    getNode(0).setClockOffsetMillis(-TimeUnit.DAYS.toMillis(2));

    assertThat(writeThroughGateway(createReading(1000 * startSeconds, 0, "a")))
        .containsExactly(SAVED);
    assertThatThrownBy(() -> writeThroughGateway(createReading(0, 70, "b")))
        .hasMessageContaining("at most 60 s ahead");
  }

  /** Leaves node 0 with only the clock of node 1. */
  private void restartBesideADeadHome(int wrongNodeIndex, long clockOffsetHours) {
    getNode(2).kill();
    restartNodes(List.of(getNode(0), getNode(1)));
    getNode(wrongNodeIndex).setClockOffsetMillis(TimeUnit.HOURS.toMillis(clockOffsetHours));
    runForSeconds(25);
  }

  private void restartNodes(List<SimulatedNode> nodes) {
    nodes.forEach(SimulatedNode::kill);
    nodes.forEach(SimulatedNode::start);
  }

  /** Node 1 knows the clock of the dead home, and passes the median on through each restart. */
  @ParameterizedTest(name = "wrongNodeIndex={0}, offsetSeconds={1}")
  @CsvSource({"0, -45", "0, -172800", "1, -45", "1, 45"})
  void restartsInTurnBesideADeadHomeKeepTheMedianClock(int wrongNodeIndex, long offsetSeconds) {
    getNode(2).kill();
    for (int index = 0; index < 3; index++) {
      restartNodes(List.of(getNode(index % 2)));
      assertWithinSeconds(10, getNode(index % 2)::isVoting);
    }
    getNode(wrongNodeIndex).setClockOffsetMillis(1000 * offsetSeconds);
    runForSeconds(10);

    assertNodeZeroUsesCorrectTime();
  }

  @ParameterizedTest(name = "lagSeconds={0}")
  @ValueSource(longs = {45, 172800})
  void restartOfBothHomesBesideADeadOneKeepsTheLagOfAClock(long lagSeconds) {
    getNode(0).setClockOffsetMillis(-1000 * lagSeconds);
    runForSeconds(3);
    getNode(2).kill();
    restartNodes(List.of(getNode(0), getNode(1)));
    runForSeconds(25);

    assertNodeZeroUsesCorrectTime();
  }

  private void assertNodeZeroUsesCorrectTime() {
    startSeconds = cluster.getSimulation().getUnixMillis() / 1000;
    assertThat(writeRecords(createReading(0, 0, "a"))).containsExactly(SAVED);
    saveRecords(new RecordList().addDeletion(KEY, 1));
    assertThat(inspectRecord(getNode(0), KEY).getReceiveTime(0))
        .isBetween(startSeconds - 1, startSeconds + 2);
  }

  @ParameterizedTest
  @CsvSource({"0, -1", "1, -1", "0, 9000", "1, 9000"})
  void twoHomesOfWhichOneHasAWrongClockTakeThePresentTime(int wrongNodeIndex, long offsetHours) {
    restartBesideADeadHome(wrongNodeIndex, offsetHours);

    assertThat(writeThroughGateway(createReading(1000 * startSeconds, 0, "a")))
        .containsExactly(SAVED);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void twoHomesRefuseTheTimeOfOneClockThatIsFarAhead(int wrongNodeIndex) {
    restartBesideADeadHome(wrongNodeIndex, 9000);

    assertThat(writeThroughGateway(createReading(0, 3600 * 9000, "a")))
        .containsAnyOf(OVERLOADED, TIMEOUT);
    assertThat(inspectRecord(getNode(0), KEY).getVersion(0)).isEqualTo(KeyVersion.NEVER_WRITTEN);
  }

  /** To node 0, this looks like a clock of node 1 that is far ahead. */
  @Test
  void gatewayThatKnowsOnlyOneOtherClockDoesNotCallItsTimeInvalid() {
    restartBesideADeadHome(0, -9000);

    assertThat(writeThroughGateway(createReading(0, 0, "a"))).containsAnyOf(OVERLOADED, TIMEOUT);
  }

  @Test
  void homeWhoseClockIsAheadRefusesWhatTheOthersRefuse() {
    long leadSeconds = TimeUnit.DAYS.toSeconds(365);
    getNode(0).setClockOffsetMillis(1000 * leadSeconds);
    // The step makes the node repeat its start-up check.
    runForSeconds(1);
    assertThat(getNode(0).isVoting()).isTrue();

    assertThat(writeThroughGateway(createReading(1000 * (startSeconds + leadSeconds), 0, "a")))
        .containsExactly(OVERLOADED);
    assertThat(writeThroughGateway(createReading(0, leadSeconds, "b"))).containsExactly(OVERLOADED);
    assertThat(inspectRecord(getNode(0), KEY).getVersion(0)).isEqualTo(KeyVersion.NEVER_WRITTEN);
  }

  /** A cut-off takes the earliest time that any home has for a version. */
  @Test
  void homeWhoseClockIsBehindDoesNotBackdateADeletion() {
    getNode(0).setClockOffsetMillis(-45_000);
    runForSeconds(1);

    saveRecords(new RecordList().addDeletion(KEY, 1));

    assertThat(listHomes(KEY))
        .extracting(home -> inspectRecord(home, KEY).getReceiveTime(0))
        .allSatisfy(time -> assertThat(time).isBetween(startSeconds, startSeconds + 2));
  }

  @Test
  void correctedClocksOfCoReplicasCountWithoutAHandshake() {
    List<SimulatedNode> coReplicas = List.of(getNode(1), getNode(2));
    coReplicas.forEach(node -> node.setClockOffsetMillis(TimeUnit.HOURS.toMillis(1)));
    getNode(0).getProcess().resetConnections();
    runForSeconds(5);
    assertThat(getNode(0).getContext().clocks.getUnixMillis() / 1000)
        .isGreaterThan(startSeconds + 3600);

    coReplicas.forEach(node -> node.setClockOffsetMillis(0));
    runForSeconds(5);

    assertThat(getNode(0).getContext().clocks.getUnixMillis())
        .isCloseTo(cluster.getSimulation().getUnixMillis(), within(1000L));
  }

  /** Release 0.4.0 replies to a path check without its clock. */
  @Test
  void staleClocksOfAnOlderReleaseLimitNoTime() {
    for (SimulatedNode node : List.of(getNode(1), getNode(2))) {
      cluster
          .getNetwork()
          .addRule(
              FrameRule.rewriteFrames(
                  node.getAddress(),
                  getNode(0).getAddress(),
                  frame -> isPathCheckReply(frame, node),
                  WriterTimeTest::removeClock));
    }
    List.of(getNode(1), getNode(2)).forEach(node -> node.setClockOffsetMillis(-600_000));
    getNode(0).getProcess().resetConnections();
    runForSeconds(5);

    for (SimulatedNode node : List.of(getNode(1), getNode(2))) {
      node.setClockOffsetMillis(0);
      // Release 0.4.0 does not reconnect after a step.
      node.getNode().getPauseDetector().takePause(node.getContext().scheduler);
    }
    runForSeconds(5);

    assertThat(getNode(0).getContext().clocks.getUnixMillis())
        .isCloseTo(cluster.getSimulation().getUnixMillis(), within(1000L));
  }

  private static boolean isPathCheckReply(Frame frame, SimulatedNode sender) {
    ByteBuffer body = frame.body();
    long unixMillis = sender.getContext().scheduler.getUnixMillis();
    return frame.type() == FrameType.REPLY
        && body.remaining() == 2 * Long.BYTES
        && Math.abs(body.getLong(body.position() + Long.BYTES) - unixMillis) < 1000;
  }

  private static Frame removeClock(Frame reply) {
    ByteBuffer body = reply.body();
    return new Frame(
        reply.type(),
        reply.status(),
        reply.requestId(),
        reply.epoch(),
        reply.requiredEpoch(),
        reply.durableCommit(),
        body.slice(body.position(), Long.BYTES).order(body.order()));
  }

  @Test
  void homesRefuseTheTimeOfAClientWhoseClockIsAhead() {
    client.thread().getProcess().setClockOffsetMillis(TimeUnit.HOURS.toMillis(1));

    assertThat(writeRecords(createReading(0, 3600, "a"))).containsExactly(OVERLOADED);
    assertThat(writeRecords(createReading(0, 0, "b"))).containsExactly(SAVED);
  }
}
