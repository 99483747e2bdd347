package io.lumen.peer;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchingPolicyTest {
  private static final long COMMIT_NANOS = MICROSECONDS.toNanos(500);
  private static final long MIN_CYCLE_NANOS = MICROSECONDS.toNanos(750);
  private static final double HIGH_BYTES_PER_NANO = 0.25;
  private static final double LOW_BYTES_PER_NANO = 0.0065;

  private final BatchingPolicy policy = new BatchingPolicy(0);
  private long nowNanos;
  private int commitCount;
  private long maxCycleNanos;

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
      commitCount++;
      maxCycleNanos = Math.max(maxCycleNanos, cycleNanos);
    }
    return totalBytes / (double) (nowNanos - startNanos);
  }

  /**
   * Models a sender that waits for each commit, and then for {@code thinkNanos}; returns the
   * fraction of its writes that the policy has delayed.
   */
  private double runSequentialSender(int seconds, long thinkNanos, int writeBytes) {
    long endNanos = nowNanos + SECONDS.toNanos(seconds);
    int writeCount = 0;
    int delayedCount = 0;
    for (; nowNanos < endNanos; writeCount++) {
      delayedCount += policy.getIntervalNanos() > COMMIT_NANOS + thinkNanos ? 1 : 0;
      nowNanos += Math.max(COMMIT_NANOS + thinkNanos, policy.getIntervalNanos());
      policy.recordCommit(nowNanos - COMMIT_NANOS, nowNanos, writeBytes, 0);
    }
    return (double) delayedCount / writeCount;
  }

  @Test
  void savesMostCommitsOfSteadyStreamAtLowRate() {
    runSender(10, LOW_BYTES_PER_NANO, Integer.MAX_VALUE);
    commitCount = 0;

    runSender(60, LOW_BYTES_PER_NANO, Integer.MAX_VALUE);

    assertThat(SECONDS.toNanos(60) / commitCount)
        .isBetween(BatchingPolicy.MAX_INTERVAL_NANOS * 9 / 10, BatchingPolicy.MAX_INTERVAL_NANOS);
  }

  /** The manual states this bound, so it does not follow the policy's constant. */
  @ParameterizedTest
  @ValueSource(doubles = {0.0001, LOW_BYTES_PER_NANO, HIGH_BYTES_PER_NANO})
  void delaysNoCommitBeyondTenMilliseconds(double bytesPerNano) {
    runSender(60, bytesPerNano, Integer.MAX_VALUE);

    assertThat(maxCycleNanos).isLessThanOrEqualTo(MICROSECONDS.toNanos(10_000));
  }

  @Test
  void addsNoDelayToAwaitedWriteAtLowRate() {
    runSender(10, LOW_BYTES_PER_NANO, Integer.MAX_VALUE);

    assertThat(policy.getAwaitedIntervalNanos()).isZero();
  }

  @Test
  void reachesIntervalOfHighRateAndReturnsToZero() {
    runSender(1, HIGH_BYTES_PER_NANO, Integer.MAX_VALUE);
    assertThat(policy.getIntervalNanos()).isEqualTo(BatchingPolicy.MIN_INTERVAL_NANOS);
    assertThat(policy.getAwaitedIntervalNanos()).isEqualTo(BatchingPolicy.MIN_INTERVAL_NANOS);
    assertThat(policy.isRateLow()).isFalse();

    runSender(1, 0.0001, Integer.MAX_VALUE);

    assertThat(policy.getIntervalNanos()).isZero();
    assertThat(policy.getAwaitedIntervalNanos()).isZero();
  }

  @Test
  void pollsLessOftenOnlyAtModerateRate() {
    runSender(3, HIGH_BYTES_PER_NANO, Integer.MAX_VALUE);
    assertThat(policy.getPollIntervalNanos()).isEqualTo(BatchingPolicy.MIN_POLL_INTERVAL_NANOS);

    runSender(3, HIGH_BYTES_PER_NANO / 4, Integer.MAX_VALUE);
    assertThat(policy.getPollIntervalNanos()).isEqualTo(BatchingPolicy.MAX_POLL_INTERVAL_NANOS);

    runSender(3, LOW_BYTES_PER_NANO, Integer.MAX_VALUE);
    assertThat(policy.getPollIntervalNanos()).isEqualTo(BatchingPolicy.MIN_POLL_INTERVAL_NANOS);
  }

  @ParameterizedTest
  @ValueSource(longs = {200, 1000, 4000})
  void rarelyDelaysSequentialSender(long thinkMicros) {
    assertThat(runSequentialSender(60, MICROSECONDS.toNanos(thinkMicros), 5000)).isLessThan(0.002);
  }

  @Test
  void neverDelaysInfrequentWrites() {
    assertThat(runSequentialSender(60, MICROSECONDS.toNanos(6000), 5000)).isZero();
  }

  /** The sender's writes are not awaited, and it replaces the stream at the same rate. */
  @Test
  void stopsDelayingSequentialSenderThatFollowsStream() {
    runSender(30, LOW_BYTES_PER_NANO, Integer.MAX_VALUE);
    int writeBytes = (int) (LOW_BYTES_PER_NANO * BatchingPolicy.MAX_INTERVAL_NANOS);

    runSequentialSender(7, MIN_CYCLE_NANOS, writeBytes);

    assertThat(runSequentialSender(60, MIN_CYCLE_NANOS, writeBytes)).isLessThan(0.002);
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
