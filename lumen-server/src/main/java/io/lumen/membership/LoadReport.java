package io.lumen.membership;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

/** A node's own account of its progress, sent with every heartbeat. */
record LoadReport(long eventLoopLagNanos, long pendingCommitAgeNanos, long queuedBytes) {
  /**
   * Returns the worse of the two delays. Queued bytes do not count: they also grow on the healthy
   * peers of a stalled node, and would spread BUSY from it.
   */
  long getLagNanos() {
    return Math.max(eventLoopLagNanos, pendingCommitAgeNanos);
  }

  String describe() {
    return "it reports eventLoopLagMillis=%d, pendingCommitAgeMillis=%d, queuedBytes=%d"
        .formatted(
            NANOSECONDS.toMillis(eventLoopLagNanos),
            NANOSECONDS.toMillis(pendingCommitAgeNanos),
            queuedBytes);
  }
}
