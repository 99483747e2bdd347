package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.protocol.Outcome;
import io.lumen.ring.Cutoff;
import io.lumen.ring.CutoffRequest;
import io.lumen.ring.CutoffRequest.Kind;
import io.lumen.ring.ReplicaSet;
import io.lumen.simulation.FrameRule;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Invariant: an outage consumes neither the delay of a closing nor the time for an export. */
class CutoffOutageTest {
  private static final long CLOSE_AFTER_SECONDS = 40;
  private static final long DAY_SECONDS = DAYS.toSeconds(1);

  enum Outage {
    POWER_LOSS,
    TWO_HOMES_STOPPED,
    NETWORK_PARTITION,
    PAUSE,
    SUSPENSION,
    ONE_OF_MANY_REPLICA_SETS
  }

  private final CutoffScript script = new CutoffScript();
  private final SimulatedCluster cluster = script.cluster;

  private void createCutoff() {
    script.time = script.getNow() + 20;
    var request = new CutoffRequest(Kind.CREATE, script.time, CLOSE_AFTER_SECONDS, null);
    assertThat(cluster.join(cluster.getOperator().changeCutoffs(request))).isEmpty();
    script.write(1, -900, "earlier");
  }

  @ParameterizedTest
  @EnumSource(Outage.class)
  void cutoffHasTheBacklogOfAnOutageAcrossItsCloseTime(Outage outage) {
    if (outage == Outage.ONE_OF_MANY_REPLICA_SETS) {
      IntStream.range(0, 3)
          .forEach(index -> cluster.addNode(cluster.getNodes().get(index).getRack()).start());
      cluster.waitUntilStable();
    }
    createCutoff();

    runOutage(outage, (script.time + CLOSE_AFTER_SECONDS + 2 - script.getNow()) * 1000);
    script.runFor(30_000);

    assertThat(script.write(2, -1, "due")).isEqualTo(Outcome.SAVED);
    script.runUntil(() -> script.hasState(Cutoff.State.CLOSED));
    cluster.waitUntilStable();
    assertThat(script.read()).isEqualTo("due");
  }

  private void runOutage(Outage outage, long millis) {
    List<SimulatedNode> nodes = cluster.getNodes();
    switch (outage) {
      case POWER_LOSS -> stopNodes(nodes, millis);
      case TWO_HOMES_STOPPED -> stopNodes(List.of(script.b, script.c), millis);
      case ONE_OF_MANY_REPLICA_SETS -> stopNodes(findTwoHomesThatProposeLast(), millis);
      case NETWORK_PARTITION -> {
        for (int index = 0; index < nodes.size(); index++) {
          SimulatedNode next = nodes.get((index + 1) % nodes.size());
          cluster
              .getNetwork()
              .partition(List.of(nodes.get(index).getAddress()), List.of(next.getAddress()));
        }
        script.runFor(millis);
        cluster.getNetwork().heal();
      }
      case PAUSE -> {
        nodes.forEach(it -> it.getProcess().pause());
        script.runFor(millis);
        nodes.forEach(it -> it.getProcess().resume());
      }
      case SUSPENSION ->
          cluster
              .getSimulation()
              .advanceWallClock(cluster.getSimulation().getUnixMillis() + millis);
    }
  }

  private List<SimulatedNode> findTwoHomesThatProposeLast() {
    ReplicaSet set = cluster.getRings().getLatest().getReplicaSets().getLast();
    return cluster.getNodes().reversed().stream()
        .filter(it -> set.findHome(it.getDiskId()) >= 0)
        .limit(ReplicaSet.QUORUM_SIZE)
        .toList();
  }

  private void stopNodes(List<SimulatedNode> nodes, long millis) {
    nodes.forEach(SimulatedNode::powerOff);
    script.runFor(millis);
    nodes.forEach(SimulatedNode::start);
  }

  @Test
  void restartOfTheFirstProposerPostponesNoClosing() {
    createCutoff();
    script.runFor((script.time + CLOSE_AFTER_SECONDS - 10 - script.getNow()) * 1000);

    stopNodes(List.of(script.a), 1000);
    script.runFor(20_000);

    assertThat(script.hasState(Cutoff.State.CLOSED)).isTrue();
  }

  private Map<String, String> writeKeys(long sequence) {
    return script.writeKeys(500, sequence, "%1000d".formatted(sequence));
  }

  /** Returns the days of the cut-offs in this state, from that of {@code firstTime}. */
  private List<Long> findDays(Cutoff.State state, long firstTime) {
    return cluster.getRings().getLatest().getCutoffs().cutoffs().stream()
        .filter(it -> it.storedState() == state)
        .map(it -> (it.time() - firstTime) / DAY_SECONDS)
        .toList();
  }

  private void limitMemory(double copyCount) {
    script.setMemoryLimit(cluster.getNodes(), script.computeMemoryLimit(copyCount));
  }

  /** The outage ends an hour after the second cut-off. A limit of 4.3 copies is about the least. */
  @ParameterizedTest(name = "copyCount={0}, offsetHours={1}")
  @CsvSource({"20, 1, 2", "4.5, 1, 2", "4.5, 23, 1"})
  void cutoffsThatCloseTogetherStayUnlessTheNextNeedsTheirMemory(
      double copyCount, long offsetHours, int expectedCount) {
    script.time += HOURS.toSeconds(1);
    Map<String, String> expected = writeKeys(1);
    limitMemory(copyCount);
    assertThat(script.requestSchedule(0, 1)).isEmpty();
    script.runFor(5000);

    cluster.getNodes().forEach(SimulatedNode::powerOff);
    script.advanceWallClock(DAY_SECONDS + HOURS.toSeconds(offsetHours));
    cluster.getNodes().forEach(SimulatedNode::start);
    script.runFor(60_000);

    assertThat(findDays(Cutoff.State.CLOSED, script.time)).hasSize(expectedCount).endsWith(1L);
    if (expectedCount == 2) {
      assertThat(script.scan("*")).isEqualTo(expected);
      script.advanceWallClock(DAY_SECONDS + HOURS.toSeconds(offsetHours + 13));
      script.runFor(15_000);
      assertThat(findDays(Cutoff.State.CLOSED, script.time)).containsExactly(1L);
    }
  }

  /** Closes {@code keepCount} cut-offs with about the least memory, and ends an outage. */
  private void runOutageAfterKeptCutoffs(int keepCount, int outageDayCount) {
    script.time += HOURS.toSeconds(1);
    writeKeys(1);
    limitMemory(keepCount + 3.5);
    assertThat(script.requestSchedule(CLOSE_AFTER_SECONDS, keepCount)).isEmpty();
    for (int day = 0; day < keepCount; day++) {
      script.runFor(5000);
      script.advanceWallClock(CLOSE_AFTER_SECONDS);
      script.closeCutoff();
      script.advanceWallClock(HOURS.toSeconds(13));
      script.time += DAY_SECONDS;
    }
    script.runFor(15_000);
    cluster.getNodes().forEach(SimulatedNode::powerOff);
    script.advanceWallClock((outageDayCount - 1) * DAY_SECONDS + HOURS.toSeconds(2));
    cluster.getNodes().forEach(SimulatedNode::start);
    script.runFor(15_000);
  }

  @ParameterizedTest(name = "keepCount={0}, outageDayCount={1}")
  @CsvSource({"1, 2", "2, 2", "2, 3"})
  void postponedCutoffsTakeTheMemoryOfThoseThatTheyDisplace(int keepCount, int outageDayCount) {
    runOutageAfterKeptCutoffs(keepCount, outageDayCount);

    assertThat(findDays(Cutoff.State.CLOSED, script.time)).allMatch(day -> day < 0);
    writeKeys(2);
    script.runFor(90_000);

    for (int day = 0; day < outageDayCount; day++) {
      assertThat(script.hasState(Cutoff.State.CLOSED)).as("day=%d", day).isTrue();
      assertThat(script.scan("*")).hasSize(500).containsValue("%1000d".formatted(1));
      script.time += DAY_SECONDS;
    }
  }

  /** Expected to fail: passes while this known issue exists. The previous test is the control. */
  @Test
  void oldestCutoffIsDroppedIfThePostponedOnesExceedTheMemory() {
    runOutageAfterKeptCutoffs(1, 3);
    writeKeys(2);
    script.runFor(90_000);

    assertThat(cluster.getRings().getRingsFrom(1))
        .flatMap(ring -> ring.getCutoffs().cutoffs())
        .noneMatch(it -> it.storedState() == Cutoff.State.FAILED);
    assertThat(findDays(Cutoff.State.CLOSED, script.time)).containsExactly(1L, 2L);
  }

  @Test
  void raisingTheClosingDelayDropsNoCutoffThatHasJustClosed() {
    script.time += HOURS.toSeconds(1);
    assertThat(script.requestSchedule(0, 1)).isEmpty();
    script.runFor(5000);
    script.advanceWallClock(DAY_SECONDS + HOURS.toSeconds(2));
    script.runFor(30_000);

    assertThat(script.requestSchedule(HOURS.toSeconds(18), 1)).isEmpty();
    script.runFor(15_000);

    assertThat(findDays(Cutoff.State.CLOSED, script.time)).containsExactly(0L, 1L);
  }

  /** A restarts after the first cut-off's time, and C stops for 4 days before A has refreshed. */
  private Map<String, String> runDaysWithABlockedClosing(double copyCount) {
    script.time += HOURS.toSeconds(1);
    Map<String, String> expected = writeKeys(1);
    limitMemory(copyCount);
    assertThat(script.requestSchedule(600, 1)).isEmpty();
    script.runFor(5000);
    script.advanceWallClock(1);
    writeKeys(2);
    List<FrameRule> rules = script.blockFetchesTo(script.c);
    stopNodes(List.of(script.a), 0);
    cluster.waitUntilStable();
    script.c.powerOff();
    script.holds.release(rules);
    for (int day = 0; day < 5; day++) {
      script.advanceWallClock(day * DAY_SECONDS + 300);
      writeKeys(3 + day);
      script.advanceWallClock(day * DAY_SECONDS + 600);
      script.runFor(20_000);
    }
    return expected;
  }

  @Test
  void blockedClosingDelaysNoLaterCutoff() {
    Map<String, String> expected = runDaysWithABlockedClosing(6.5);

    assertThat(findDays(Cutoff.State.CLOSING, script.time)).containsExactly(0L);
    assertThat(findDays(Cutoff.State.CLOSED, script.time)).containsExactly(4L);
    assertThat(findDays(Cutoff.State.FAILED, script.time)).isEmpty();
    script.c.start();
    script.runFor(60_000);
    assertThat(script.scan("*")).isEqualTo(expected);
  }

  /** Expected to fail: passes while this known issue exists. The previous test is the control. */
  @Test
  void blockedClosingFailsLaterCutoffsWithTheLeastMemory() {
    runDaysWithABlockedClosing(4.5);

    assertThat(findDays(Cutoff.State.FAILED, script.time)).isNotEmpty();
  }
}
