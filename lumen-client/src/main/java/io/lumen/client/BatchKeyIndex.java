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
    return scanEntries(
        keyHash, countEntriesBelow((keyHash & HIGH_BITS) | Integer.MAX_VALUE) - 1, -1);
  }

  /** Returns the index of the first record with {@code keyHash}, or -1. */
  int findFirstIndex(long keyHash) {
    return scanEntries(keyHash, countEntriesBelow(keyHash & HIGH_BITS), 1);
  }

  private int countEntriesBelow(long entry) {
    int position = Arrays.binarySearch(entries, entry);
    return position >= 0 ? position : -position - 1;
  }

  private int scanEntries(long keyHash, int startPosition, int step) {
    for (int position = startPosition;
        position >= 0 && position < entries.length;
        position += step) {
      int index = (int) entries[position];
      if (((entries[position] ^ keyHash) & HIGH_BITS) != 0) {
        break;
      } else if (lowHashBitsByIndex[index] == (int) keyHash) {
        return index;
      }
    }
    return -1;
  }

  static long hashKey(RecordList records, int index) {
    return Records.hashKey(records.getBuffer(), records.getOffset(index));
  }
}
