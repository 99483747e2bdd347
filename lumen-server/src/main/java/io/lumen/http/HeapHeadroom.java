package io.lumen.http;

import io.lumen.client.LumenException;
import io.lumen.protocol.Outcome;

/**
 * Admits the two copies of a large body, as JSON and as records. One upload is exempt from the
 * input quota, and a small heap cannot reserve 40 MiB for it beside every other quota.
 */
final class HeapHeadroom {
  /** Smaller buffers fit in the input quota. */
  private static final int MIN_CHECKED_BYTES = 4 << 20;

  /** The young generation, which takes no large array, and the largest write of another port. */
  private static final long KEPT_BYTES = 40 << 20;

  private HeapHeadroom() {}

  /** Throws {@link LumenException} unless the heap has {@code byteCount} to spare. */
  static void checkAllocation(long byteCount) {
    if (byteCount < MIN_CHECKED_BYTES || byteCount <= getSpareBytes()) {
      return;
    }
    System.gc(); // The allocation would soon cause a full collection anyway.
    long spareBytes = getSpareBytes();
    if (byteCount > spareBytes) {
      throw new LumenException(
          Outcome.OVERLOADED,
          "the heap is too full for this body; retry, or send smaller batches: requiredBytes=%d, spareBytes=%d"
              .formatted(byteCount, Math.max(0, spareBytes)));
    }
  }

  private static long getSpareBytes() {
    Runtime runtime = Runtime.getRuntime();
    return runtime.maxMemory() - (runtime.totalMemory() - runtime.freeMemory()) - KEPT_BYTES;
  }
}
