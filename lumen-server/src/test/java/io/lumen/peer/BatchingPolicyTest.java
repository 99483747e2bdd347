package io.lumen.peer;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BatchingPolicyTest {
  private static final long COMMIT_NANOS = MICROSECONDS.toNanos(500);
  private static final long MIN_CYCLE_NANOS = MICROSECONDS.toNanos(750);
  private static final double HIGH_BYTES_PER_NANO = 0.25;

  private final BatchingPolicy policy = new BatchingPolicy(0);
  private long nowNanos;

  /** Models a sender that writes at most {@code windowBytes} per commit; returns its mean rate. */
  private double runSender(int seconds, double bytesPerNano, int windowBytes) {
    long startNanos = nowNanos;
    double totalBytes = 0;
    while (nowNanos - startNanos < SECONDS.toNanos(seconds)) {
      long cycleNanos = Math.max(MIN_CYCLE_NANOS, policy.getIntervalNanos());
      int cycleBytes = (int) Math.min(windowBytes, bytesPerNano * (double) cycleNanos);
      int earlyBytes =
          (int) Math.min(windowBytes, bytesPerNano * (double) (cycleNanos - COMMIT_NANOS));
      nowNanos += cycleNanos;
      policy.recordCommit(nowNanos - COMMIT_NANOS, nowNanos, cycleBytes, cycleBytes - earlyBytes);
      totalBytes += cycleBytes;
    }
    return totalBytes / (double) (nowNanos - startNanos);
  }

  @Test
  void addsNoDelayAtLowRate() {
    runSender(10, 0.0065, Integer.MAX_VALUE);

    assertThat(policy.getIntervalNanos()).isZero();
  }

  @Test
  void reachesMaximumAtHighRateAndReturnsToZero() {
    runSender(1, HIGH_BYTES_PER_NANO, Integer.MAX_VALUE);
    assertThat(policy.getIntervalNanos()).isEqualTo(BatchingPolicy.MAX_INTERVAL_NANOS);

    runSender(1, 0.0001, Integer.MAX_VALUE);

    assertThat(policy.getIntervalNanos()).isZero();
  }

  @Test
  void keepsMostOfTheRateOfSenderWithWindow() {
    for (int windowBytes = 200_000; windowBytes < 2_000_000; windowBytes += 50_000) {
      assertThat(runSender(20, HIGH_BYTES_PER_NANO, windowBytes))
          .as("windowBytes=%d", windowBytes)
          .isGreaterThan(0.95 * HIGH_BYTES_PER_NANO);
    }
  }
}
