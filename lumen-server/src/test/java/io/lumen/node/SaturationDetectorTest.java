package io.lumen.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SaturationDetectorTest {
  private long nowNanos;
  private long loopNanos;
  private long workerNanos;
  private final SaturationDetector detector =
      new SaturationDetector(() -> nowNanos, () -> loopNanos, () -> workerNanos);

  /** Returns the verdict after the last sample. */
  private boolean runSamples(int sampleCount, double loopLoad, double workerLoad) {
    boolean isSaturated = false;
    for (int count = 0; count < sampleCount; count++) {
      nowNanos += SaturationDetector.SAMPLE_NANOS;
      loopNanos += (long) (loopLoad * (double) SaturationDetector.SAMPLE_NANOS);
      workerNanos += (long) (workerLoad * (double) SaturationDetector.SAMPLE_NANOS);
      isSaturated = detector.getAsBoolean();
    }
    return isSaturated;
  }

  @Test
  void ignoresAModerateLoadAndOneBusySample() {
    assertThat(runSamples(20, 0.7, 0)).isFalse();
    assertThat(runSamples(20, 0.3, 0)).isFalse();
    assertThat(runSamples(1, 1, 0)).isFalse();
  }

  @Test
  void staysSaturatedUntilTheLoopCouldDoAllTheWork() {
    assertThat(runSamples(4, 1, 0)).isTrue();
    assertThat(runSamples(20, 0.6, 1)).isTrue();
    assertThat(runSamples(4, 0.6, 0.4)).isFalse();
  }
}
