package io.lumen.health;

import static io.lumen.health.SlownessDetector.WINDOW_NANOS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.membership.LocalProblems;
import io.lumen.membership.Problem;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class SlownessDetectorTest {
  private static final CopyWindow COMPLETE = new CopyWindow(1_000, 990, 0, WINDOW_NANOS);
  private static final CopyWindow BEHIND = new CopyWindow(1_000, 989, 0, WINDOW_NANOS);
  private static final CopyWindow OVERLOADED = new CopyWindow(1_000, 500, 1_000, WINDOW_NANOS);

  private long nowNanos;

  @Property(tries = 200, seed = "1")
  void isSlowOnlyAfterTenWindowsBehindAndAlwaysAfterTenInARow(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    var problems = new LocalProblems("node");
    var detector = new SlownessDetector(problems, nowNanos);
    int uncancelledBehindCount = 0;
    for (int phaseIndex = 0; phaseIndex < 10; phaseIndex++) {
      CopyWindow window = List.of(COMPLETE, BEHIND, OVERLOADED).get(random.nextInt(3));
      int windowCount = random.nextInt(1, 12);
      boolean wasSlow = !problems.getProblems().isEmpty();
      recordWindows(detector, window, false, windowCount);
      if (window.equals(COMPLETE)) {
        uncancelledBehindCount = Math.max(0, uncancelledBehindCount - 3 * windowCount);
      }
      uncancelledBehindCount += window.equals(BEHIND) ? windowCount : 0;

      if (window.equals(BEHIND) && windowCount >= 10) {
        assertThat(problems.getProblems()).containsExactly(Problem.SLOW_NETWORK);
      } else if ((!window.equals(BEHIND) && windowCount >= 3)
          || (!wasSlow && uncancelledBehindCount < 10)) {
        assertThat(problems.getProblems()).isEmpty();
      }
    }
  }

  @Example
  void isSlowAlthoughEveryEighthWindowIsComplete() {
    var problems = new LocalProblems("node");
    var detector = new SlownessDetector(problems, nowNanos);

    recordWindows(detector, new CopyWindow(1_000, 500, 0, WINDOW_NANOS), false, 7);
    recordWindows(detector, COMPLETE, false, 1);
    recordWindows(detector, new CopyWindow(1_000, 500, 0, WINDOW_NANOS), false, 6);

    assertThat(problems.getProblems()).containsExactly(Problem.SLOW_NETWORK);
  }

  @Example
  void ignoresReportedDropsThatTheCountsDoNotConfirm() {
    var problems = new LocalProblems("node");

    recordWindows(new SlownessDetector(problems, nowNanos), COMPLETE, true, 100);

    assertThat(problems.getProblems()).isEmpty();
  }

  @Example
  void isSlowAfterThirtySecondsAlthoughItsWindowsEndLate() {
    var problems = new LocalProblems("node");
    var detector = new SlownessDetector(problems, 0);

    for (int second = 5; second <= 30; second += 5) {
      assertThat(problems.getProblems()).isEmpty();
      detector.recordDelays(
          new DelayEvidence.Sample(SECONDS.toNanos(2), 0, 0, false), SECONDS.toNanos(second));
      detector.recordWindow(BEHIND, false, SECONDS.toNanos(second));
    }

    assertThat(problems.getProblems()).containsExactly(Problem.SLOW_CPU);
  }

  @Example
  void isSlowWhileItMissesEveryBurstAndRecoversOnceWritesEnd() {
    var problems = new LocalProblems("node");
    var detector = new SlownessDetector(problems, nowNanos);

    for (int burstIndex = 0; burstIndex < 6; burstIndex++) {
      recordWindows(detector, BEHIND, false, 1);
      // The reports of the burst's dropped copies arrive with the next few writes.
      recordWindows(detector, new CopyWindow(10, 10, 0, WINDOW_NANOS), true, 1);
      recordWindows(detector, new CopyWindow(10, 10, 0, WINDOW_NANOS), false, 3);
      assertThat(problems.getProblems()).hasSize(burstIndex < 2 ? 0 : 1);
    }
    recordWindows(detector, CopyWindow.EMPTY, false, 4);

    assertThat(problems.getProblems()).isEmpty();
  }

  @Example
  void isSlowIfItMissesEveryBurstWithNoWritesBetween() {
    var problems = new LocalProblems("node");
    var detector = new SlownessDetector(problems, nowNanos);

    for (int burstIndex = 0; burstIndex < 6; burstIndex++) {
      recordWindows(detector, BEHIND, false, 1);
      recordWindows(detector, CopyWindow.EMPTY, false, 4);
      assertThat(problems.getProblems()).hasSize(burstIndex < 2 ? 0 : 1);
    }
  }

  @Example
  void isNotSlowIfItMissesOnlyEverySecondBurst() {
    var problems = new LocalProblems("node");
    var detector = new SlownessDetector(problems, nowNanos);

    for (int burstIndex = 0; burstIndex < 40; burstIndex++) {
      recordWindows(detector, burstIndex % 2 == 0 ? BEHIND : COMPLETE, false, 1);
      assertThat(problems.getProblems()).isEmpty();
      recordWindows(detector, CopyWindow.EMPTY, false, 4);
    }
  }

  @Example
  void isNotSlowIfWritesEndBeforeThirtySeconds() {
    var problems = new LocalProblems("node");
    var detector = new SlownessDetector(problems, nowNanos);

    recordWindows(detector, BEHIND, false, 9);

    for (int windowIndex = 0; windowIndex < 10; windowIndex++) {
      recordWindows(detector, CopyWindow.EMPTY, false, 1);
      assertThat(problems.getProblems()).isEmpty();
    }
  }

  /** The windows of simulator seed 160231, which ended in a verdict 11 s after the last stall. */
  @Example
  void isNotSlowAfterStallsIdleTimeAndAFewLateCopies() {
    var problems = new LocalProblems("node");
    var detector = new SlownessDetector(problems, nowNanos);

    recordWindows(detector, new CopyWindow(201, 201, 0, WINDOW_NANOS), true, 2);
    recordWindows(detector, new CopyWindow(196, 0, 0, WINDOW_NANOS), false, 5);
    recordWindows(detector, new CopyWindow(192, 192, 0, WINDOW_NANOS), true, 1);
    recordWindows(detector, CopyWindow.EMPTY, false, 2);
    recordWindows(detector, new CopyWindow(12, 8, 0, WINDOW_NANOS), false, 1);

    assertThat(problems.getProblems()).isEmpty();
  }

  private void recordWindows(
      SlownessDetector detector, CopyWindow window, boolean hasReportedDrops, int windowCount) {
    for (int index = 0; index < windowCount; index++) {
      nowNanos += WINDOW_NANOS;
      detector.recordDelays(new DelayEvidence.Sample(0, 0, 0, false), nowNanos);
      detector.recordWindow(window, hasReportedDrops, nowNanos);
    }
  }
}
