package io.lumen.storage;

import static org.agrona.UnsafeApi.getInt;

import io.lumen.protocol.Records;
import java.nio.ByteBuffer;

/**
 * Selects the slots whose record is a tombstone, or has a time at or before a cutoff.
 *
 * <p>Each record is a cache miss, and most do not match. So one loop computes addresses, one only
 * loads, and one selects without a branch. See journal/decisions/silent-counts.md.
 */
final class SilenceScanner {
  private static final int GROUP_SIZE = 256;

  private final SlabAllocator allocator;
  private final long[] addresses = new long[GROUP_SIZE];
  private final int[] descriptors = new int[GROUP_SIZE];
  private final int[] times = new int[GROUP_SIZE];

  SilenceScanner(SlabAllocator allocator) {
    this.allocator = allocator;
  }

  /**
   * Moves the matches among the first {@code slotCount} of {@code slots} to the start of that
   * array, and returns their number. {@code cutoff} is in Unix seconds.
   */
  int filterSlots(SubTable subTable, int[] slots, int slotCount, long cutoff) {
    int matchCount = 0;
    for (int start = 0; start < slotCount; start += GROUP_SIZE) {
      int count = Math.min(GROUP_SIZE, slotCount - start);
      if (allocator.isOffHeap()) {
        computeAddresses(subTable, slots, start, count);
        loadNativeHeaders(count);
      } else {
        loadHeapHeaders(subTable, slots, start, count);
      }
      matchCount = appendMatches(slots, start, count, cutoff, matchCount);
    }
    return matchCount;
  }

  private void computeAddresses(SubTable subTable, int[] slots, int start, int count) {
    for (int index = 0; index < count; index++) {
      long entry = subTable.getEntry(slots[start + index]);
      addresses[index] = allocator.getNativeAddress(Entries.getAddress(entry));
    }
  }

  private void loadNativeHeaders(int count) {
    for (int index = 0; index < count; index++) {
      descriptors[index] = getInt(addresses[index]);
      times[index] = getInt(addresses[index] + Records.RECEIVE_TIME_OFFSET);
    }
  }

  private void loadHeapHeaders(SubTable subTable, int[] slots, int start, int count) {
    for (int index = 0; index < count; index++) {
      long address = Entries.getAddress(subTable.getEntry(slots[start + index]));
      ByteBuffer buffer = allocator.getBuffer(address);
      int offset = SlabAllocator.getOffset(address);
      descriptors[index] = buffer.getInt(offset);
      times[index] = buffer.getInt(offset + Records.RECEIVE_TIME_OFFSET);
    }
  }

  private int appendMatches(int[] slots, int start, int count, long cutoff, int matchCount) {
    for (int index = 0; index < count; index++) {
      slots[matchCount] = slots[start + index];
      int isOld = (int) ((Integer.toUnsignedLong(times[index]) - cutoff - 1) >>> (Long.SIZE - 1));
      matchCount += isOld | (mayHideSilentVersion(descriptors[index]) ? 1 : 0);
    }
    return matchCount;
  }

  /** A delete that timed out on this home alone leaves the reading on another. */
  private static boolean mayHideSilentVersion(int descriptor) {
    return Records.decodeTombstone(descriptor);
  }
}
