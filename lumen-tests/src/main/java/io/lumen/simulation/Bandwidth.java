package io.lumen.simulation;

/**
 * The queue of a disk, or of one direction of a link, that moves a limited number of bytes a
 * second.
 *
 * <p>A transfer reserves one slice at a time. So concurrent transfers get equal shares, and a new
 * rate applies to those in progress.
 */
public final class Bandwidth {
  /** The rate at which transfers take no time. */
  public static final long UNLIMITED = Long.MAX_VALUE;

  private static final int SLICES_PER_SECOND = 500;
  private static final int MIN_SLICE_BYTES = 1500;

  private long bytesPerSecond = UNLIMITED;
  private long idleFromNanos = Long.MIN_VALUE;

  Bandwidth() {}

  void setBytesPerSecond(long newBytesPerSecond) {
    if (newBytesPerSecond < 1) {
      throw new IllegalArgumentException(
          "bytesPerSecond must be positive, but is " + newBytesPerSecond);
    }
    bytesPerSecond = newBytesPerSecond;
  }

  boolean isLimited() {
    return bytesPerSecond != UNLIMITED;
  }

  long getSliceBytes() {
    return Math.max(MIN_SLICE_BYTES, bytesPerSecond / SLICES_PER_SECOND);
  }

  /** Queues {@code byteCount} bytes, and returns the nanoseconds until they have been moved. */
  long reserveBytes(long nowNanos, long byteCount) {
    if (!isLimited()) {
      return 0;
    }
    idleFromNanos = Math.max(idleFromNanos, nowNanos) + byteCount * 1_000_000_000 / bytesPerSecond;
    return idleFromNanos - nowNanos;
  }

  /** Returns how long a new reservation would wait for the earlier ones. */
  long getQueuedNanos(long nowNanos) {
    return Math.max(idleFromNanos, nowNanos) - nowNanos;
  }

  /** Discards the reservations, so that later ones may use another clock. */
  void clearQueue() {
    idleFromNanos = Long.MIN_VALUE;
  }
}
