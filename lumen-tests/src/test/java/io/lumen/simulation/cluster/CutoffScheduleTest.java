package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.protocol.FrameType;
import io.lumen.ring.Cutoff;
import io.lumen.ring.CutoffRequest.Kind;
import io.lumen.ring.CutoffSchedule;
import io.lumen.simulation.FrameRule;
import io.lumen.simulation.SimulatedDisk;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Invariant: every day of a schedule gets its cut-off, through any single ordinary fault. */
class CutoffScheduleTest {
  private final CutoffScript script = new CutoffScript();
  private final SimulatedCluster cluster = script.cluster;

  /** Sets a schedule whose first cut-off is three hours ahead. */
  private void setSchedule() {
    script.time += HOURS.toSeconds(3);
    assertThat(script.requestSchedule(HOURS.toSeconds(1), 2)).isEmpty();
    script.runFor(2000);
  }

  private void closeAndExpect(Map<String, String> expected) {
    script.advanceWallClock(HOURS.toSeconds(1));
    script.runUntil(() -> script.hasState(Cutoff.State.CLOSED));
    assertThat(script.scan("*")).isEqualTo(expected);
  }

  private void passTimeAndExpect(Map<String, String> expected) {
    script.advanceWallClock(1);
    script.writeKeys(100, 9, "after");
    closeAndExpect(expected);
  }

  /**
   * Each day has one fault, from two hours before the cut-off's time to after its closing time. The
   * days include a change of daylight saving time, which skips or repeats 02:30.
   */
  @ParameterizedTest(name = "firstTime={0}, seed={1}")
  @CsvSource({
    "2027-03-24T02:30+01:00, 1",
    "2027-03-26T00:00+01:00, 2",
    "2027-10-27T02:30+02:00, 3",
    "2027-10-29T00:00+02:00, 4"
  })
  void takesTheCutoffOfEveryDayThroughFaults(OffsetDateTime firstTime, long seed) {
    ZoneId zone = ZoneId.of("Europe/Berlin");
    LocalTime timeOfDay = firstTime.toLocalTime();
    script.time = firstTime.toEpochSecond();
    script.advanceWallClock(-HOURS.toSeconds(5));
    assertThat(script.requestSchedule(new CutoffSchedule(timeOfDay, zone, 3600, 2))).isEmpty();
    List<Supplier<Runnable>> faults =
        new ArrayList<>(
            List.of(
                this::stopAllNodes,
                this::stopFirstProposer,
                this::partitionFirstProposer,
                this::stallReplacement,
                this::setWrongClock,
                () -> () -> script.replaceDisk(script.b),
                () -> () -> {}));
    Collections.shuffle(faults, new Random(seed));
    List<Long> times = new ArrayList<>();

    for (int day = 0; day < faults.size(); day++) {
      script.time =
          firstTime.toLocalDate().plusDays(day).atTime(timeOfDay).atZone(zone).toEpochSecond();
      times.add(script.time);
      script.advanceWallClock(-HOURS.toSeconds(2));
      script.runFor(15_000);
      Map<String, String> expected = script.writeKeys(100, 3L * day, "day " + day);
      Runnable faultEnd = faults.get(day).get();
      for (long offsetSeconds : List.of(-1800L, 1L, 4000L)) {
        script.advanceWallClock(offsetSeconds);
        script.runFor(6000);
        if (offsetSeconds == 1 && !cluster.getRunningNodes().isEmpty()) {
          script.writeKeys(80, 3L * day + 1, "during the fault");
        }
      }
      faultEnd.run();
      cluster.waitUntilStable();
      script.writeKeys(90, 3L * day + 2, "after the fault");
      closeAndExpect(expected);
    }

    script.runFor(2000);
    assertThat(cluster.getRings().getLatest().getCutoffs().cutoffs())
        .filteredOn(cutoff -> !cutoff.isUnclosed())
        .extracting(Cutoff::time)
        .isEqualTo(times.subList(times.size() - 2, times.size()));
  }

  // Each of these starts a fault, and returns the action that ends it.

  private Runnable stopAllNodes() {
    cluster.getNodes().forEach(SimulatedNode::powerOff);
    return () -> {
      cluster.getNodes().forEach(SimulatedNode::start);
      cluster.waitUntilStable();
      script.runFor(2000);
      // The closing delay runs again after an outage.
      script.advanceWallClock(script.getNow() - script.time + HOURS.toSeconds(1));
    };
  }

  private Runnable stopFirstProposer() {
    script.a.powerOff();
    return script.a::start;
  }

  private Runnable partitionFirstProposer() {
    cluster
        .getNetwork()
        .partition(
            List.of(script.a.getAddress()), List.of(script.b.getAddress(), script.c.getAddress()));
    return cluster.getNetwork()::heal;
  }

  private Runnable stallReplacement() {
    List<FrameRule> rules = script.dropRepair();
    script.c.powerOff();
    cluster.getDurability().loseDisk(script.c, SimulatedDisk::erase);
    script.c.start();
    script.runUntil(() -> !cluster.getRings().getLatest().isStable());
    return () -> script.holds.release(rules);
  }

  private Runnable setWrongClock() {
    script.a.setClockOffsetMillis(DAYS.toMillis(365));
    return () -> script.a.setClockOffsetMillis(0);
  }

  @Test
  void survivesAnOutageOfAllNodesAcrossItsTime() {
    setSchedule();
    Map<String, String> expected = script.writeKeys(100, 1, "before");
    Runnable outageEnd = stopAllNodes();
    script.advanceWallClock(600);
    outageEnd.run();

    passTimeAndExpect(expected);
  }

  @Test
  void survivesARingChangeThatLastsTheHoursBeforeItsTime() {
    setSchedule();
    Map<String, String> expected = script.writeKeys(100, 1, "before");
    Runnable stallEnd = stallReplacement();
    script.advanceWallClock(1);
    script.writeKeys(100, 2, "after");
    assertThat(cluster.getRings().getLatest().isStable()).isFalse();
    stallEnd.run();

    closeAndExpect(expected);
  }

  @Test
  void refusesToDropADailyCutoffBeforeItsTime() {
    setSchedule();
    Map<String, String> expected = script.writeKeys(100, 1, "before");
    script.advanceWallClock(-1800);
    script.runUntil(() -> script.hasState(Cutoff.State.OPEN));

    assertThat(script.request(Kind.DROP)).contains("lumen cutoff schedule --end");

    passTimeAndExpect(expected);
    assertThat(script.request(Kind.DROP)).isEmpty();
  }

  @ParameterizedTest(name = "isDaily={0}")
  @CsvSource({"true", "false"})
  void takesACutoffWhoseTimeFollowsARecovery(boolean isDaily) {
    script.time += 1800;
    assertThat(isDaily ? script.requestSchedule(3600, 1) : script.request(Kind.CREATE)).isEmpty();
    Map<String, String> expected = script.writeKeys(100, 1, "before");
    script.runFor(2000);
    Stream.of(script.a, script.b)
        .forEach(it -> cluster.getDurability().loseDisk(it, SimulatedDisk::erase));
    cluster.getNodes().forEach(SimulatedNode::start);
    script.runFor(20_000);
    cluster.getOperator().recover();
    cluster.waitUntilStable();

    script.runUntil(() -> script.hasState(Cutoff.State.OPEN));

    passTimeAndExpect(expected);
  }

  /** The seed's clock would otherwise decide which cut-offs are past, and which to skip. */
  @ParameterizedTest(name = "clockOffsetDays={0}")
  @CsvSource({"365", "-365"})
  void seedWithAWrongClockChangesNoCutoff(long clockOffsetDays) {
    setSchedule();
    Map<String, String> expected = script.writeKeys(100, 1, "before");
    script.advanceWallClock(-60);
    script.runUntil(() -> script.hasState(Cutoff.State.OPEN));
    passTimeAndExpect(expected);
    script.a.setClockOffsetMillis(DAYS.toMillis(clockOffsetDays));
    cluster
        .getNetwork()
        .partition(
            List.of(cluster.getOperator().getAddress()),
            List.of(script.b.getAddress(), script.c.getAddress()));

    String refusal = script.requestSchedule(HOURS.toSeconds(1), 3);

    script.a.setClockOffsetMillis(0);
    assertThat(script.scan("*")).isEqualTo(expected);
    script.time += DAYS.toSeconds(1);
    script.advanceWallClock(-60);
    script.runUntil(() -> script.hasState(Cutoff.State.OPEN));
    assertThat(refusal).contains("clock");
  }

  private void refuseReports(List<SimulatedNode> proposers, List<SimulatedNode> homes) {
    for (SimulatedNode proposer : proposers) {
      for (SimulatedNode home : homes) {
        cluster
            .getNetwork()
            .addRule(
                FrameRule.rewriteFrames(
                    proposer.getAddress(),
                    home.getAddress(),
                    frame -> frame.type() == FrameType.GET_CUTOFF_REPORT,
                    CutoffScript::clearEpoch));
      }
    }
  }

  /** The first two proposers are alive, but get no reports. */
  @Test
  void thirdProposerClosesACutoff() {
    script.createCutoff();
    Map<String, String> expected = script.writeKeys(100, 1, "before");
    refuseReports(List.of(script.a, script.b), cluster.getNodes());

    closeAndExpect(expected);
  }

  /** Another node is ready to join at the end of each ring change, and C sends no report. */
  @Test
  void closesBetweenConsecutiveRingChanges() {
    script.createCutoff();
    Map<String, String> expected = script.writeKeys(100, 1, "before");
    script.runPastTime();
    refuseReports(cluster.getNodes(), List.of(script.c));
    List<FrameRule> rules = List.of();
    for (int joinCount = 0; !script.hasState(Cutoff.State.CLOSED); joinCount++) {
      assertThat(joinCount).isLessThan(6);
      SimulatedNode joiner = cluster.addNode(script.a.getRack());
      List<FrameRule> joinerRules = script.blockFetches(List.of(joiner), script.b);
      joinerRules.addAll(script.holds.drop(joiner, FrameType.FETCH_RECORDS));
      joiner.start();
      script.runFor(5000);
      script.holds.release(rules);
      script.runUntil(() -> cluster.getRings().getLatest().findMember(joiner.getDiskId()) != null);
      script.advanceWallClock(3600);
      rules = joinerRules;
    }

    assertThat(script.scan("*")).isEqualTo(expected);
  }
}
