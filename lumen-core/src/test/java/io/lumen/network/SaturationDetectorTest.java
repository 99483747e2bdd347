package io.lumen.network;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SaturationDetectorTest {
  private long nowNanos;
  private final SaturationDetector detector = new SaturationDetector(() -> nowNanos);

  /** Returns the verdict at the end of the last busy period. */
  private boolean runTurns(int turnCount, long sleepMicros, long busyMicros) {
    for (int count = 0; count < turnCount; count++) {
      detector.setSleeping(true);
      nowNanos += MICROSECONDS.toNanos(sleepMicros);
      detector.setSleeping(false);
      nowNanos += MICROSECONDS.toNanos(busyMicros);
    }
    return detector.isSaturated();
  }

  @Test
  void ignoresAModerateLoadAndShortBursts() {
    assertThat(runTurns(1000, 200, 800)).isFalse();
    assertThat(runTurns(1000, 3000, 3000)).isFalse();
    assertThat(runTurns(1000, 5000, 15_000)).isFalse();
  }

  @Test
  void reportsAHighLoadUntilItEnds() {
    assertThat(runTurns(100, 100, 900)).isTrue();
    assertThat(runTurns(1, 2000, 0)).isTrue();
    assertThat(runTurns(20, 500, 500)).isFalse();
  }

  @Test
  void usesNoWorkersWhileTheLoopWaitsForACpu() {
    detector.recordCpuShare(0.5);
    assertThat(runTurns(100, 0, 1000)).isFalse();
    detector.recordCpuShare(0.9);
    assertThat(runTurns(1, 0, 1000)).isTrue();
  }

  @Test
  void reportsTheBacklogOfOneStallOnly() {
    assertThat(runTurns(1, 0, 1_000_000)).isTrue();
    assertThat(runTurns(1, 5000, 100)).isFalse();
  }
}
