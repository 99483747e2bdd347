package io.lumen.storage;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Counts the readings that a lower version keeps out although they are much later than the stored
 * one. A late packet is earlier than the stored reading, or finds a recent one, so it does not
 * count. It is thread-safe.
 */
public final class BlockedWrites {
  static final Duration MIN_STORED_AGE = Duration.ofHours(1);

  private final AtomicLongArray countsByResult = new AtomicLongArray(WriteResult.values().length);

  /** The times are in Unix seconds. */
  void recordLowerVersion(WriteResult result, long incomingTime, long storedTime) {
    if (incomingTime - storedTime > MIN_STORED_AGE.toSeconds()) {
      countsByResult.incrementAndGet(result.ordinal());
    }
  }

  public long getCount(WriteResult result) {
    return countsByResult.get(result.ordinal());
  }
}
