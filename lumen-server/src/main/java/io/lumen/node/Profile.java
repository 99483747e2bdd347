package io.lumen.node;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.membership.MembershipConfig;
import io.lumen.storage.StorageConfig;

/**
 * A node's intervals, and the upper bounds of its {@link ResourcePlan}. No profile weakens a
 * promise.
 */
@SuppressWarnings("ImmutableEnumChecker") // The fields are records of primitives.
public enum Profile {
  DEFAULT(
      StorageConfig.DEFAULT,
      MembershipConfig.DEFAULT,
      MICROSECONDS.toNanos(750),
      0,
      64 << 20,
      MILLISECONDS.toNanos(100),
      SECONDS.toNanos(15)),

  /** For hundreds of nodes on one machine: small buffers, few wake-ups and few fsyncs. */
  SMALL(
      StorageConfig.SMALL,
      MembershipConfig.SMALL,
      MILLISECONDS.toNanos(10),
      MILLISECONDS.toNanos(50),
      2 << 20,
      MILLISECONDS.toNanos(500),
      SECONDS.toNanos(60));

  /** The smallest commit buffer that takes the largest step of repair. */
  private static final int FULL_STEP_BUFFER_BYTES = 8 << 20;

  final StorageConfig storage;
  final MembershipConfig membership;
  final long minSendIntervalNanos;
  final long minCommitIntervalNanos;
  final int maxQueuedBytes;
  final long tickNanos;
  final long repairIntervalNanos;

  Profile(
      StorageConfig storage,
      MembershipConfig membership,
      long minSendIntervalNanos,
      long minCommitIntervalNanos,
      int maxQueuedBytes,
      long tickNanos,
      long repairIntervalNanos) {
    this.storage = storage;
    this.membership = membership;
    this.minSendIntervalNanos = minSendIntervalNanos;
    this.minCommitIntervalNanos = minCommitIntervalNanos;
    this.maxQueuedBytes = maxQueuedBytes;
    this.tickNanos = tickNanos;
    this.repairIntervalNanos = repairIntervalNanos;
  }

  /** A step of repair fills an eighth of the buffer, and must keep P8 for {@code tableBytes}. */
  public int getMaxCommitBufferBytes(long tableBytes) {
    return tableBytes > storage.memoryLimitBytes()
        ? Math.max(storage.commitBufferBytes(), FULL_STEP_BUFFER_BYTES)
        : storage.commitBufferBytes();
  }

  public long getMaxMemoryLimitBytes() {
    return storage.getMaxMemoryLimitBytes();
  }
}
