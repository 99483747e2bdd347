package io.lumen.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PacketBudgetTest {
  private final PacketBudget budget = new PacketBudget(0);

  @ParameterizedTest(name = "utilization={0}, cpuShare={1}, senderCount={2}")
  @CsvSource({
    "0.4, 1, 1000, 0",
    "0.7, 1, 101, 25",
    "0.7, 0.25, 101, 100",
    "1, 1, 1, 0",
    "1, 1, 3, 2",
    "1, 0.1, 1000, 500"
  })
  void intervalGrowsWithTheLoadAndTheSenders(
      double utilization, double cpuShare, int senderCount, long expectedMillis) {
    recordSamples(30, utilization, cpuShare);

    assertThat(NANOSECONDS.toMillis(budget.getIntervalNanos(senderCount) + 500_000))
        .isEqualTo(expectedMillis);
  }

  @Test
  void intervalOutlastsOneIdleSampleButNotTheOverload() {
    recordSamples(10, 1, 1);

    recordSamples(1, 0.1, 1);
    assertThat(budget.getIntervalNanos(101)).isGreaterThan(MILLISECONDS.toNanos(70));

    recordSamples(20, 0.1, 1);
    assertThat(budget.getIntervalNanos(101)).isLessThan(MILLISECONDS.toNanos(1));
  }

  private void recordSamples(int sampleCount, double utilization, double cpuShare) {
    for (int index = 0; index < sampleCount; index++) {
      budget.recordSample(utilization, cpuShare);
    }
  }
}
