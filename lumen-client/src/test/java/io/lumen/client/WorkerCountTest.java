package io.lumen.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WorkerCountTest {
  private final WorkerCount workerCount = new WorkerCount(4);
  private int count = 1;

  @Test
  void followsTheLoadWithHysteresisAndIgnoresOneBusySample() {
    assertThat(applyLoad(1, 1)).isEqualTo(1);
    assertThat(applyLoad(0.6, 50)).isEqualTo(1);
    assertThat(applyLoad(1.8, 50)).isEqualTo(3);
    assertThat(applyLoad(1.65, 50)).isEqualTo(3);
    assertThat(applyLoad(1, 50)).isEqualTo(2);
    assertThat(applyLoad(10, 50)).isEqualTo(4);
    assertThat(applyLoad(0.3, 50)).isEqualTo(1);
  }

  private int applyLoad(double coreCount, int sampleCount) {
    for (int sample = 0; sample < sampleCount; sample++) {
      count = workerCount.recordLoad(Math.min(1, coreCount / count));
    }
    return count;
  }
}
