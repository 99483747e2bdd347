package io.lumen.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.ring.Cutoff;
import io.lumen.ring.CutoffRequest.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Invariant: cut-offs that were accepted never fail for their own size. */
class CutoffCapacityTest {
  private static final long HOUR_SECONDS = 3600;
  private static final long DAY_SECONDS = 24 * HOUR_SECONDS;
  private static final int KEY_COUNT = 1000;

  private final CutoffScript script = new CutoffScript();
  private long sequence;

  private Map<String, String> overwriteKeys() {
    sequence++;
    return script.writeKeys(KEY_COUNT, sequence, "%1000d".formatted(sequence));
  }

  private void limitMemory(double copyCount) {
    script.setMemoryLimit(script.cluster.getNodes(), script.computeMemoryLimit(copyCount));
  }

  private String createCutoffAfter(long offsetSeconds) {
    script.time += offsetSeconds;
    String refusal = script.request(Kind.CREATE);
    script.time -= offsetSeconds;
    return refusal;
  }

  /** Every key changes on each day, so each open space and each result is a whole copy. */
  @ParameterizedTest(name = "closeAfterHours={0}, keepCount={1}, singleCount={2}")
  @CsvSource({"1, 2, 0, 5", "24, 1, 0, 5", "49, 1, 0, 6", "1, 1, 2, 6"})
  void takesEveryCutoffWithTheLeastMemoryThatIsAccepted(
      long closeAfterHours, int keepCount, int singleCount, int expectedCopyCount) {
    long firstTime = script.getNow() + HOUR_SECONDS;
    script.time = firstTime;
    overwriteKeys();
    // The single cut-offs are due to close together, and just before a daily one.
    for (int index = 1; index <= singleCount; index++) {
      assertThat(createCutoffAfter(2 * DAY_SECONDS - index)).isEmpty();
    }
    double copyCount = expectedCopyCount - 0.1;
    limitMemory(copyCount);
    while (!script.requestSchedule(closeAfterHours * HOUR_SECONDS, keepCount).isEmpty()) {
      copyCount += 0.05;
      limitMemory(copyCount);
    }
    assertThat(copyCount).isBetween(expectedCopyCount - 0.01, expectedCopyCount + 0.3);

    List<Map<String, String>> expectedByDay = new ArrayList<>();
    int delayDays = (int) (closeAfterHours / 24);
    for (int day = 0; day < 5; day++) {
      script.time = firstTime + day * DAY_SECONDS;
      script.advanceWallClock(-60);
      script.runFor(2000);
      expectedByDay.add(overwriteKeys());
      script.advanceWallClock(1);
      overwriteKeys();
      script.advanceWallClock(HOUR_SECONDS);
      if (day >= delayDays) {
        script.time -= delayDays * DAY_SECONDS;
        script.runUntil(() -> !script.getCutoff().isUnclosed());
        script.cluster.waitUntilStable(); // A node that lacks the new ring answers "closing".
        assertThat(script.getCutoff().failure()).isEmpty();
        assertThat(script.scan("*")).isEqualTo(expectedByDay.get(day - delayDays));
      }
    }
    assertThat(script.cluster.getRings().getRingsFrom(1))
        .flatMap(ring -> ring.getCutoffs().cutoffs())
        .noneMatch(cutoff -> cutoff.storedState() == Cutoff.State.FAILED);
  }

  @Test
  void refusesASingleCutoffThatLeavesTheScheduleTooLittleMemory() {
    script.time += HOUR_SECONDS;
    overwriteKeys();
    limitMemory(5.5);
    assertThat(script.requestSchedule(HOUR_SECONDS, 2)).isEmpty();

    assertThat(createCutoffAfter(30 * DAY_SECONDS + 1)).contains("lacks the memory");
  }

  @Test
  void chargesKeptCutoffsWithThePresentSizeOfTheTable() {
    script.time += HOUR_SECONDS;
    assertThat(script.requestSchedule(0, 1)).isEmpty();
    script.runUntil(() -> script.hasState(Cutoff.State.OPEN));
    script.advanceWallClock(1);
    script.runUntil(() -> script.hasState(Cutoff.State.CLOSED));
    overwriteKeys();
    limitMemory(4.5);

    assertThat(script.requestSchedule(0, 2)).contains("lacks the memory");
  }

  @Test
  void homeReportsThatItLacksTheCapacityToCopyAClosedCutoff() {
    script.time += HOUR_SECONDS;
    overwriteKeys();
    script.createCutoff();
    script.setMemoryLimit(List.of(script.c), script.computeMemoryLimit(1.7));
    script.advanceWallClock(1);
    script.closeCutoff();
    script.runFor(15_000);
    assertThat(script.c.getNode().getCutoffs().lacksRecords()).isTrue();

    assertThat(script.c.getContext().statistics.lacksCutoffCapacity.getAsBoolean()).isTrue();

    limitMemory(4);
    script.runFor(15_000);
    assertThat(script.c.getContext().statistics.lacksCutoffCapacity.getAsBoolean()).isFalse();
  }

  /** The table has outgrown the schedule, but few keys change, so the cut-off still fits. */
  @Test
  void takesADailyCutoffThatFitsAlthoughTheEstimateDoesNot() {
    script.time += 2 * HOUR_SECONDS;
    assertThat(script.requestSchedule(0, 1)).isEmpty();
    Map<String, String> expected = overwriteKeys();
    assertThat(script.a.getContext().statistics.lacksCutoffCapacity.getAsBoolean()).isFalse();
    limitMemory(2.5);
    assertThat(script.a.getContext().statistics.lacksCutoffCapacity.getAsBoolean()).isTrue();
    script.advanceWallClock(-60);
    script.runFor(5000);
    script.advanceWallClock(1);

    script.runUntil(() -> script.hasState(Cutoff.State.CLOSED));

    assertThat(script.scan("*")).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"6, true", "12, false"})
  void refusesARemovalAfterWhichTheCutoffsDoNotFit(double copyCount, boolean isRefused) {
    List<SimulatedNode> joiners =
        List.of(script.a, script.b, script.c).stream()
            .map(it -> script.cluster.addNode(it.getRack()))
            .toList();
    joiners.forEach(SimulatedNode::start);
    script.cluster.waitUntilStable();
    script.time += HOUR_SECONDS;
    overwriteKeys();
    limitMemory(copyCount);
    assertThat(script.requestSchedule(HOUR_SECONDS, 2)).isEmpty();

    String refusal =
        script.cluster.join(script.cluster.getOperator().requestRemoval(joiners.getFirst()));

    assertThat(refusal).matches(isRefused ? ".*node-0 lacks the memory for .* copies.*" : "");
    assertThat(script.cluster.getRings().getLatest().getMembers()).hasSize(isRefused ? 6 : 5);
  }
}
