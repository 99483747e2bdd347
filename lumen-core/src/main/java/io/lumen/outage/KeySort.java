package io.lumen.outage;

import io.lumen.client.RecordList;
import io.lumen.protocol.Records;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * A total order of keys that is cheap to sort by: the high bits of their hashes, then their bytes.
 */
final class KeySort {
  /** A list has at most 2 GiB, and so fewer records than this many bits can count. */
  private static final int INDEX_BITS = 27;

  private KeySort() {}

  /** Returns a sorted copy, in the least memory. */
  static RecordList sortRecords(RecordList records) {
    int[] indexes =
        IntStream.range(0, records.size())
            .mapToLong(index -> getHashBits(records, index) << INDEX_BITS | index)
            .sorted()
            .mapToInt(word -> (int) word & (1 << INDEX_BITS) - 1)
            .toArray();
    // An insertion sort, which moves only the keys with equal hash bits.
    for (int end = 1; end < indexes.length; end++) {
      int index = indexes[end];
      int position = end;
      for (;
          position > 0 && compareKeys(records, indexes[position - 1], records, index) > 0;
          position--) {
        indexes[position] = indexes[position - 1];
      }
      indexes[position] = index;
    }
    return records.copyRecords(indexes);
  }

  static int compareKeys(RecordList left, int leftIndex, RecordList right, int rightIndex) {
    int order = Long.compare(getHashBits(left, leftIndex), getHashBits(right, rightIndex));
    return order != 0
            || Records.haveSameKey(
                left.getBuffer(),
                left.getOffset(leftIndex),
                right.getBuffer(),
                right.getOffset(rightIndex))
        ? order
        : Arrays.compare(left.getKey(leftIndex), right.getKey(rightIndex));
  }

  private static long getHashBits(RecordList records, int index) {
    return Records.hashKey(records.getBuffer(), records.getOffset(index)) >> INDEX_BITS;
  }
}
