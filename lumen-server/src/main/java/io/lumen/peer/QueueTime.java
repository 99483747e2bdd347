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

  /** Two commits must differ this much in size to tell latency from bandwidth. */
  private static final double MIN_SIZE_RATIO = 1.5;

  /** Leaves the commits room to differ in size, or their latency could not be estimated. */
  private static final long MIN_WRITE_LIMIT_BYTES = 64 << 10;

  /** The part of a commit's duration that does not depend on its size. */
  private long commitLatencyNanos;

  private long referenceBytes;
  private long referenceNanos;
  private long writeLimitBytes = Long.MAX_VALUE;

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
    commitLatencyNanos = Math.min(commitLatencyNanos, durationNanos);
    updateWriteLimit(byteCount, durationNanos);
  }

  /**
   * The answers to a commit leave together. If it outlasts the time constant of a {@link
   * CreditPool}, the pool overestimates the rate, and grants an even longer commit. So such a
   * commit sets the limit to what the disk stores in one time constant. A shorter one can only
   * raise it.
   */
  private void updateWriteLimit(long byteCount, long durationNanos) {
    long timeConstantNanos =
        CreditPool.TIME_CONSTANT_PER_QUEUE_TIME * getNanos(TrafficClass.REPLICA_WRITE);
    writeLimitBytes =
        Math.max(
            byteCount * timeConstantNanos / Math.max(1, durationNanos),
            durationNanos > timeConstantNanos ? MIN_WRITE_LIMIT_BYTES : writeLimitBytes);
  }

  /** Returns the limit that the disk sets on the sum of the grants of {@code trafficClass}. */
  long getLimitBytes(TrafficClass trafficClass) {
    return trafficClass == TrafficClass.REPLICA_WRITE ? writeLimitBytes : Long.MAX_VALUE;
  }

  /** A forwarded request waits for its coordinator's credit, and then for the homes. */
  public long getNanos(TrafficClass trafficClass) {
    return (trafficClass.isForwarded() ? 2 : 1) * MIN_NANOS
        + COMMITS_PER_QUEUE_TIME * commitLatencyNanos;
  }
}
