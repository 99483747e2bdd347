package io.lumen.health;

import io.lumen.membership.CopyComparison;

/**
 * What this home and its co-replicas received in one interval. A copy counts once for each
 * co-replica that it is shared with.
 *
 * @param expectedCount the copies that the co-replicas received
 * @param receivedCount the copies that this home received
 * @param keepingUpMargin the co-replicas that kept up with their senders, less those that did not
 */
record CopyWindow(long expectedCount, long receivedCount, int keepingUpMargin) {
  static final CopyWindow EMPTY = new CopyWindow(0, 0, 0);

  private static final double MAX_MISSED_FRACTION = 0.01;

  /** A home that limits its senders for more than this part of a window does not keep up. */
  private static final double MAX_SATURATED_FRACTION = 0.5;

  /** The least throughput of a healthy home, relative to that of its saturated co-replicas. */
  private static final double MIN_HEALTHY_SPEED_RATIO = 0.5;

  /** Returns the window between two heartbeats of one co-replica. */
  static CopyWindow computeBetween(CopyComparison first, CopyComparison last) {
    long expectedCount = last.peerReport().copyCount() - first.peerReport().copyCount();
    long receivedCount = last.ownCopyCount() - first.ownCopyCount();
    if (first.peerRunId() != last.peerRunId() || expectedCount <= 0 || receivedCount < 0) {
      return EMPTY;
    }
    long durationNanos = last.arrivalNanos() - first.arrivalNanos();
    long saturatedNanos = last.peerReport().saturatedNanos() - first.peerReport().saturatedNanos();
    // A surplus over a co-replica that misses copies itself must not hide a deficit elsewhere.
    return new CopyWindow(
        expectedCount,
        Math.min(receivedCount, expectedCount),
        saturatedNanos > MAX_SATURATED_FRACTION * durationNanos ? -1 : 1);
  }

  static boolean exceedsMissedLimit(long missedCount, long expectedCount) {
    return missedCount > MAX_MISSED_FRACTION * expectedCount;
  }

  CopyWindow addWindow(CopyWindow other) {
    return new CopyWindow(
        expectedCount + other.expectedCount,
        receivedCount + other.receivedCount,
        keepingUpMargin + other.keepingUpMargin);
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
    return keepingUpMargin <= 0 && receivedCount >= MIN_HEALTHY_SPEED_RATIO * expectedCount;
  }

  long computeMissedPercent() {
    return Math.round(100.0 * (expectedCount - receivedCount) / expectedCount);
  }
}
