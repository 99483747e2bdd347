package io.lumen.peer;

import io.lumen.protocol.TrafficClass;
import io.lumen.routing.RouterConfig;

/**
 * How long a node may take to answer all that it has granted credit for: a twentieth of the default
 * deadline, and more for a disk whose commits are slow even when they are small. Less credit would
 * not make such a disk answer sooner, but only store less.
 */
public final class QueueTime {
  private static final long MIN_NANOS = RouterConfig.DEFAULT.timeoutNanos() / 20;

  /** A write waits for the commit in flight and for its own. The third lets the credit grow. */
  private static final int COMMITS_PER_QUEUE_TIME = 3;

  private static final long MAX_COMMIT_LATENCY_NANOS = 2 * MIN_NANOS;

  /** The latency takes at most this fraction of a commit that has reached its limit. */
  private static final int COMMIT_TARGET_PER_LATENCY = 8;

  private static final int MAX_LIMIT_PER_TARGET = 16;

  /** Two commits must differ this much in size to tell latency from bandwidth. */
  private static final double MIN_SIZE_RATIO = 1.5;

  /** Keeps the padding of a commit small, and lets commits differ enough to show their latency. */
  private static final long MIN_COMMIT_LIMIT_BYTES = 128 << 10;

  /** The part of a commit's duration that does not depend on its size. */
  private long commitLatencyNanos;

  private long referenceBytes;
  private long referenceNanos;
  private long commitLimitBytes = 2 * MIN_COMMIT_LIMIT_BYTES;

  /**
   * Extrapolates two commits to size 0. A wrong result changes the credit, and so the size of the
   * next commits, which corrects it.
   */
  public void recordCommit(long byteCount, long durationNanos) {
    if ((double) Math.max(byteCount, referenceBytes)
        > MIN_SIZE_RATIO * (double) Math.min(byteCount, referenceBytes)) {
      double nanosPerByte =
          (double) (durationNanos - referenceNanos) / (double) (byteCount - referenceBytes);
      long interceptNanos =
          Math.clamp(
              durationNanos - (long) (nanosPerByte * (double) byteCount),
              0,
              Math.min(referenceNanos, MAX_COMMIT_LATENCY_NANOS));
      commitLatencyNanos = (commitLatencyNanos + interceptNanos) / 2;
      referenceBytes = byteCount;
      referenceNanos = durationNanos;
    }
    commitLatencyNanos -= Math.max(0, commitLatencyNanos - durationNanos) / 2;
    updateCommitLimit(byteCount, durationNanos);
  }

  /**
   * A commit that outlasts its target lowers the limit towards what the disk stores in that time.
   * It does so in steps, because the cause may be one slow fsync. A shorter one can only raise it.
   */
  private void updateCommitLimit(long byteCount, long durationNanos) {
    long targetNanos = MIN_NANOS / 4 + COMMIT_TARGET_PER_LATENCY * commitLatencyNanos;
    long targetBytes = byteCount * targetNanos / Math.max(1, durationNanos);
    if (durationNanos > targetNanos) {
      commitLimitBytes = Math.min(commitLimitBytes * 3 / 4, MAX_LIMIT_PER_TARGET * targetBytes);
    }
    commitLimitBytes = Math.max(commitLimitBytes, Math.max(targetBytes, MIN_COMMIT_LIMIT_BYTES));
  }

  /**
   * Returns the size from which a commit takes no further writes. The answers to a commit leave
   * together, so a long one delays them all, and makes a {@link CreditPool} overestimate the rate.
   */
  long getCommitLimitBytes() {
    return commitLimitBytes;
  }

  /** Returns whether the size of a commit accounts for over three quarters of its duration. */
  boolean isBandwidthBound(long durationNanos) {
    return durationNanos > 4 * commitLatencyNanos;
  }

  /**
   * A forwarded request waits for its coordinator's credit, and then for the homes. Writes still
   * get no more time: a sender may hold the credit of several coordinators for the same homes.
   */
  public long getNanos(TrafficClass trafficClass) {
    return (trafficClass.isForwarded() && trafficClass != TrafficClass.FORWARDED_WRITE ? 2 : 1)
            * MIN_NANOS
        + COMMITS_PER_QUEUE_TIME * commitLatencyNanos;
  }
}
