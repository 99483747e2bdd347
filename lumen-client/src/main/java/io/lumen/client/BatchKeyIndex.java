package io.lumen.client;

import io.lumen.protocol.Records;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds the records of a large batch by their 64-bit key hash, with 12 bytes for each. Immutable.
 */
final class BatchKeyIndex {
  /** A hash map of fewer keys is small, and quick to fill on an I/O thread. */
  static final int MIN_RECORD_COUNT = 100_000;

  private static final long HIGH_BITS = -1L << Integer.SIZE;

  /** In ascending order: the high half of a record's hash, and then its index. */
  private final long[] entries;

  private final int[] lowHashBitsByIndex;

  private BatchKeyIndex(RecordList batch) {
    entries = new long[batch.size()];
    lowHashBitsByIndex = new int[batch.size()];
    for (int index = 0; index < entries.length; index++) {
      long keyHash = hashKey(batch, index);
      entries[index] = (keyHash & HIGH_BITS) | index;
      lowHashBitsByIndex[index] = (int) keyHash;
    }
    Arrays.sort(entries);
  }

  /**
   * Returns null for a small batch. It can take seconds, so the thread of the write's caller runs
   * it.
   */
  static @Nullable BatchKeyIndex createIfLarge(RecordList batch) {
    return batch.size() < MIN_RECORD_COUNT ? null : new BatchKeyIndex(batch);
  }

  /** Returns the index of the last record with {@code keyHash}, or -1. */
  int findLastIndex(long keyHash) {
    long highBits = keyHash & HIGH_BITS;
    int position = -Arrays.binarySearch(entries, highBits | Integer.MAX_VALUE) - 2;
    for (; position >= 0 && (entries[position] & HIGH_BITS) == highBits; position--) {
      int index = (int) entries[position];
      if (lowHashBitsByIndex[index] == (int) keyHash) {
        return index;
      }
    }
    return -1;
  }

  static long hashKey(RecordList records, int index) {
    return Records.hashKey(records.getBuffer(), records.getOffset(index));
  }
}
