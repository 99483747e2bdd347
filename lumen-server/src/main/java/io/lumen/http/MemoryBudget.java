package io.lumen.http;

import io.lumen.client.LumenException;
import io.lumen.protocol.Outcome;

/**
 * Bounds the body bytes that all HTTP connections of a node hold. The last quarter is kept for
 * small exchanges, so that large or stalled ones cannot lock them out. Event loop only.
 */
final class MemoryBudget {
  private static final int SMALL_EXCHANGE_BYTES = 128 << 10;

  private final long limitBytes;
  private long usedBytes;

  MemoryBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** The bytes of one request and its response. */
  final class Account {
    private long heldBytes;

    /** Throws an {@code OVERLOADED} {@link LumenException} if the bytes do not fit. */
    void reserve(long byteCount) {
      long limit = heldBytes + byteCount <= SMALL_EXCHANGE_BYTES ? limitBytes : limitBytes / 4 * 3;
      if (usedBytes + byteCount > limit) {
        throw new LumenException(
            Outcome.OVERLOADED,
            "HTTP buffers are full: requiredBytes=%d, usedBytes=%d, limitBytes=%d"
                .formatted(heldBytes + byteCount, usedBytes, limit));
      }
      heldBytes += byteCount;
      usedBytes += byteCount;
    }

    void releaseAll() {
      usedBytes -= heldBytes;
      heldBytes = 0;
    }
  }
}
