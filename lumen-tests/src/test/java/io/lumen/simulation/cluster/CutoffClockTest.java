package io.lumen.simulation.cluster;

import static io.lumen.simulation.cluster.CutoffScript.KEY;
import static io.lumen.simulation.cluster.CutoffScript.toBytes;
import static java.util.concurrent.TimeUnit.DAYS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Outcome;
import io.lumen.ring.Cutoff;
import io.lumen.ring.CutoffRequest.Kind;
import io.lumen.simulation.FrameRule;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cut-offs during and after large errors of the nodes' clocks. */
class CutoffClockTest {
  private static final long CLOCK_OFFSET_MILLIS = DAYS.toMillis(365);

  private final CutoffScript script = new CutoffScript();

  @ParameterizedTest(name = "wrongClockCount={0}")
  @ValueSource(ints = {1, 2})
  void takesTheDailyCutoffOfMetersThatDoNotReportAgain(int wrongClockCount) {
    List<SimulatedNode> homes = List.of(script.c, script.b).subList(0, wrongClockCount);
    homes.forEach(it -> it.setClockOffsetMillis(CLOCK_OFFSET_MILLIS));
    // A home follows two wrong clocks once it knows them, and a detected step causes handshakes.
    homes.forEach(it -> it.getNode().getPauseDetector().takePause(it.getContext().scheduler));
    Map<String, String> expected = script.writeKeys(1500, 1, "before");
    script.runFor(2000);
    homes.forEach(it -> it.setClockOffsetMillis(0));
    script.time += 1800;

    assertThat(script.requestSchedule(0, 1)).isEmpty();
    script.runFor(60_000);

    assertThat(script.cluster.getNodes())
        .allMatch(it -> it.getContext().store.getHighestTime().getUnixSeconds() <= script.getNow());
    script.advanceWallClock(1);
    script.writeKeys(100, 2, "after");
    script.runUntil(() -> script.hasState(Cutoff.State.CLOSED));
    assertThat(script.scan("*")).isEqualTo(expected);
  }

  @Test
  void homeVotesAgainOnceItsClockAndItsRecordsAreCorrected() {
    script.c.setClockOffsetMillis(CLOCK_OFFSET_MILLIS);
    script.time += 1800;
    script.writeKeys(100, 1, "wrong time");
    List<FrameRule> rules = script.holds.drop(script.c, FrameType.INSPECT);
    assertThat(script.requestSchedule(3600, 1)).isEmpty();
    script.runFor(5000);
    assertThat(script.c.getNode().getCutoffs().measureUsage().getFirst().abstentionCause())
        .contains("later reading");
    script.c.setClockOffsetMillis(0);
    script.holds.release(rules);
    Map<String, String> expected = script.writeKeys(100, 2, "before");
    script.runFor(60_000);

    script.advanceWallClock(1);
    script.writeKeys(100, 3, "after");
    script.replaceDisk(script.a);
    script.closeCutoff();

    assertThat(script.scan("*")).isEqualTo(expected);
  }

  /** The step counts as an outage, which postpones each closing by its delay. */
  @Test
  void clocksThatAreBrieflyAheadCloseNoCutoffWithADelay() {
    script.time += 1800;
    assertThat(script.requestSchedule(3600, 1)).isEmpty();
    script.runFor(5000);
    script.cluster.getNodes().forEach(it -> it.setClockOffsetMillis(DAYS.toMillis(4)));
    script.runFor(30_000);
    script.cluster.getNodes().forEach(it -> it.setClockOffsetMillis(0));
    script.runFor(15_000);

    assertThat(script.cluster.getRings().getRingsFrom(1))
        .flatMap(ring -> ring.getCutoffs().cutoffs())
        .noneMatch(Cutoff::hasResult);
  }

  @Test
  void proposerWithTheRightClockPostponesTheClosingAfterAStepOfTheMedian() {
    script.time += 1800;
    assertThat(script.requestSchedule(60, 1)).isEmpty();
    script.runFor(70_000);
    for (int step = 0; step < 2; step++) {
      List.of(script.b, script.c).forEach(it -> it.setClockOffsetMillis(DAYS.toMillis(1)));
      script.runFor(25_000);
      List.of(script.b, script.c).forEach(it -> it.setClockOffsetMillis(0));
      script.runFor(70_000);
    }

    assertThat(script.cluster.getRings().getRingsFrom(1))
        .flatMap(ring -> ring.getCutoffs().cutoffs())
        .noneMatch(Cutoff::hasResult);
  }

  @Test
  void clocksThatAreAheadDisplaceNoKeptCutoff() {
    script.time += 1800;
    assertThat(script.requestSchedule(0, 1)).isEmpty();
    Map<String, String> expected = script.writeKeys(100, 1, "before");
    script.advanceWallClock(1);
    script.runUntil(() -> script.hasState(Cutoff.State.CLOSED));
    script.cluster.getNodes().forEach(it -> it.setClockOffsetMillis(DAYS.toMillis(4)));
    script.runFor(30_000);
    script.cluster.getNodes().forEach(it -> it.setClockOffsetMillis(0));
    script.runFor(15_000);

    assertThat(script.scan("*")).isEqualTo(expected);
  }

  /** Expected to fail: passes while this known issue exists. The previous test is the control. */
  @Test
  void clocksThatAreBrieflyAheadDisplaceAKeptCutoffWithTheLeastMemory() {
    script.time += 1800;
    script.writeKeys(500, 1, "%1000d".formatted(1));
    script.setMemoryLimit(script.cluster.getNodes(), script.computeMemoryLimit(4.5));
    assertThat(script.requestSchedule(3600, 1)).isEmpty();
    script.runFor(5000);
    script.advanceWallClock(1);
    script.closeCutoff();
    script.cluster.getNodes().forEach(it -> it.setClockOffsetMillis(DAYS.toMillis(4)));
    script.runFor(30_000);

    assertThat(script.hasState(Cutoff.State.CLOSED)).isFalse();
  }

  @Test
  void acceptsASingleCutoffAtTheSecondAttempt() {
    script.c.setClockOffsetMillis(CLOCK_OFFSET_MILLIS);
    script.writeKeys(100, 1, "before");
    script.runFor(2000);
    script.c.setClockOffsetMillis(0);
    script.time += 1800;

    script.request(Kind.CREATE);
    script.runFor(15_000);

    assertThat(script.request(Kind.CREATE)).isEmpty();
  }

  /** Expected to fail: the third home follows both clocks. The previous test is the control. */
  @Test
  void refusesCutoffsAfterTwoDetectedClockSteps() {
    List<SimulatedNode> homes = List.of(script.c, script.b);
    homes.forEach(it -> it.setClockOffsetMillis(CLOCK_OFFSET_MILLIS));
    script.runFor(2000);
    script.writeKeys(100, 1, "before");
    script.runFor(2000);
    homes.forEach(it -> it.setClockOffsetMillis(0));
    script.time += 1800;

    script.request(Kind.CREATE);
    script.runFor(15_000);

    assertThat(script.request(Kind.CREATE)).contains("has stored a later reading");
  }

  /** Returns the readings from before the error of the clocks. */
  private Map<String, String> runWithAllClocksAhead() {
    script.time += 1800;
    assertThat(script.requestSchedule(0, 1)).isEmpty();
    Map<String, String> expected = script.writeKeys(100, 1, "before");
    script.cluster.getNodes().forEach(it -> it.setClockOffsetMillis(DAYS.toMillis(4)));
    script.runFor(30_000);
    script.cluster.getNodes().forEach(it -> it.setClockOffsetMillis(0));
    script.runFor(15_000);
    return expected;
  }

  @Test
  void takesCutoffsAgainAfterAllClocksWereAhead() {
    Map<String, String> expected = runWithAllClocksAhead();

    assertThat(script.hasState(Cutoff.State.OPEN)).isTrue();
    script.advanceWallClock(1);
    script.runUntil(() -> script.hasState(Cutoff.State.CLOSED));
    script.runFor(5000);

    assertThat(script.scan("*")).isEqualTo(expected);
  }

  /** Expected to fail: passes while this known issue exists. It ends with the alert's remedy. */
  @Test
  void keepsACutoffThatClocksAheadHaveClosedEarly() {
    runWithAllClocksAhead();
    script.time += DAYS.toSeconds(3);
    script.advanceWallClock(-600);
    script.runFor(30_000);

    assertThat(script.hasState(Cutoff.State.CLOSED)).isTrue();
    assertThat(script.a.getRing().getCutoffs().isNextDailyCutoffOpen(script.getNow())).isFalse();

    assertThat(script.request(Kind.SCHEDULE)).isEmpty();
    assertThat(script.request(Kind.DROP)).isEmpty();
    assertThat(script.requestSchedule(0, 1)).isEmpty();
    script.runUntil(() -> script.hasState(Cutoff.State.OPEN));
  }

  @ParameterizedTest(name = "closeAfterSeconds={0}")
  @ValueSource(ints = {0, 10})
  void takesTheDailyCutoffAlthoughAllProposersHaveSlowClocks(int closeAfterSeconds) {
    IntStream.range(0, 4).forEach(index -> script.cluster.addNode("rack-" + index % 3).start());
    script.cluster.waitUntilStable();
    script.time = script.getNow() + 1800;
    assertThat(script.requestSchedule(closeAfterSeconds, 1)).isEmpty();
    Map<String, String> expected = script.writeKeys(100, 1, "before");
    List.of(script.a, script.b, script.c)
        .forEach(it -> it.setClockOffsetMillis(-CLOCK_OFFSET_MILLIS));

    script.time += DAYS.toSeconds(2);
    script.advanceWallClock(-600);
    script.runUntil(() -> script.hasState(Cutoff.State.OPEN));
    script.advanceWallClock(1);
    script.runUntil(() -> script.hasState(Cutoff.State.CLOSED));

    assertThat(script.scan("*")).isEqualTo(expected);
  }

  /** Expected to fail: passes while this known issue exists. */
  @Test
  void refusesCutoffsUntilAKeyWithOnlyFutureTimesIsOverwritten() {
    script.c.setClockOffsetMillis(CLOCK_OFFSET_MILLIS);
    RecordList record = new RecordList().add(toBytes(KEY), 1, toBytes("timed out"));
    assertThat(script.writeOnlyTo(record, script.c)).isEqualTo(Outcome.TIMEOUT);
    script.c.setClockOffsetMillis(0);
    script.cluster.getReplicas().waitUntilConverged();
    script.runUntil(
        () ->
            script.cluster.getNodes().stream()
                .allMatch(it -> it.getContext().store.getRecordCount() == 1));
    script.time = script.getNow() + 1800;
    assertThat(script.requestSchedule(0, 1)).isEmpty();
    script.runFor(60_000);

    assertThat(script.getCutoff().failure()).contains("had stored a later reading");

    script.write(script.client, new RecordList().add(toBytes(KEY), 2, toBytes("again")));
    script.runUntil(() -> script.hasState(Cutoff.State.OPEN));
  }
}
