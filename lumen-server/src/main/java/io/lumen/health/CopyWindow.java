package io.lumen.health;

import io.lumen.membership.CopyComparison;
import java.util.List;

/**
 * What this home and its co-replicas received in one interval. A copy counts once for each
 * co-replica that it is shared with. Everything is relative to the copies, so a burst is judged
 * like a steady load of its rate.
 *
 * @param expectedCount the copies that the co-replicas received
 * @param receivedCount the copies that this home received
 * @param saturatedCount the copies that the co-replicas received while they were saturated
 * @param activeNanos the part of the interval that had writes
 */
record CopyWindow(long expectedCount, long receivedCount, long saturatedCount, long activeNanos) {
  static final CopyWindow EMPTY = new CopyWindow(0, 0, 0, 0);

  /** The rate of a burst is at least this multiple of the rate between bursts. */
  static final int MIN_BURST_RATE_MULTIPLE = 4;

  private static final double MAX_MISSED_FRACTION = 0.01;

  /** Below a half, so that one saturated co-replica of two is enough. */
  private static final double MIN_SATURATED_FRACTION = 0.4;

  /** The least throughput of a healthy home, relative to that of its saturated co-replicas. */
  private static final double MIN_HEALTHY_SPEED_RATIO = 0.5;

  /** Returns the interval between two heartbeats of one run of a co-replica. */
  static CopyWindow computeBetween(CopyComparison first, CopyComparison last) {
    long expectedCount = last.peerReport().copyCount() - first.peerReport().copyCount();
    long receivedCount = last.ownCopyCount() - first.ownCopyCount();
    long durationNanos = last.arrivalNanos() - first.arrivalNanos();
    if (first.peerRunId() != last.peerRunId() || expectedCount < 0 || receivedCount < 0) {
      return new CopyWindow(0, 0, 0, durationNanos);
    }
    // A sender's report adds the time since its last one, which can be several intervals.
    long saturatedNanos = last.peerReport().saturatedNanos() - first.peerReport().saturatedNanos();
    long intervalCount =
        saturatedNanos > 0 ? Math.max(1, saturatedNanos / Math.max(1, durationNanos)) : 0;
    return new CopyWindow(
        expectedCount, receivedCount, intervalCount * expectedCount, durationNanos);
  }

  /** Returns the window of one co-replica's results of {@link #computeBetween}. */
  static CopyWindow joinIntervals(List<CopyWindow> intervals) {
    CopyWindow sum = intervals.stream().reduce(EMPTY, CopyWindow::appendWindow);
    double minActiveRate = sum.computeActiveRate() / MIN_BURST_RATE_MULTIPLE;
    // A surplus over a co-replica that misses copies itself must not hide a deficit elsewhere.
    return new CopyWindow(
        sum.expectedCount,
        Math.min(sum.receivedCount, sum.expectedCount),
        Math.min(sum.saturatedCount, sum.expectedCount),
        intervals.stream()
            .filter(it -> it.computeActiveRate() > minActiveRate)
            .mapToLong(CopyWindow::activeNanos)
            .sum());
  }

  static boolean exceedsMissedLimit(long missedCount, long expectedCount) {
    return missedCount > MAX_MISSED_FRACTION * expectedCount;
  }

  /** Adds the window of another co-replica for the same time. */
  CopyWindow addWindow(CopyWindow other) {
    return addCounts(other, Math.max(activeNanos, other.activeNanos));
  }

  CopyWindow appendWindow(CopyWindow next) {
    return addCounts(next, activeNanos + next.activeNanos);
  }

  private CopyWindow addCounts(CopyWindow other, long totalActiveNanos) {
    return new CopyWindow(
        expectedCount + other.expectedCount,
        receivedCount + other.receivedCount,
        saturatedCount + other.saturatedCount,
        totalActiveNanos);
  }

  boolean hasMissedCopies() {
    return exceedsMissedLimit(expectedCount - receivedCount, expectedCount);
  }

  boolean hasMissedAllCopies() {
    return receivedCount == 0 && expectedCount > 0;
  }

  /**
   * Returns whether a healthy home could have missed these copies. Saturated co-replicas run at
   * their full speed, which the slowest of three healthy homes does not quite reach.
   */
  boolean isExplainedByOverload() {
    return saturatedCount > MIN_SATURATED_FRACTION * expectedCount
        && receivedCount >= MIN_HEALTHY_SPEED_RATIO * expectedCount;
  }

  double computeMissedFraction() {
    return (double) (expectedCount - receivedCount) / (double) expectedCount;
  }

  /** Returns the co-replicas' copies per nanosecond with writes. */
  double computeActiveRate() {
    return (double) expectedCount / (double) Math.max(1, activeNanos);
  }
}
