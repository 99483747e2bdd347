package io.lumen.storage;

import io.lumen.protocol.RecordBatch;
import java.lang.foreign.ValueLayout;

/**
 * Loads the slots and records that a batch will need into the cache, so that their misses overlap.
 *
 * <p>Java has no prefetch instruction, and a load blocks the reorder buffer until it completes. So
 * each stage first computes addresses, and then loads from them in a loop with nothing else in it.
 * See journal/storage-table.md.
 */
final class Prefetcher {
  /** The number of keys that one call covers. */
  static final int KEY_COUNT = 64;

  private static final int CACHE_LINE_BYTES = 64;

  /** Beyond this, the hardware prefetcher follows the copy by itself. */
  private static final int MAX_RECORD_BYTES = 4 * CACHE_LINE_BYTES;

  private static final int LOADS_PER_RECORD = MAX_RECORD_BYTES / CACHE_LINE_BYTES + 1;

  private final RecordTable table;
  private final SlabAllocator allocator;

  /** Native addresses, each inside a page of the allocator. */
  private final long[] addresses = new long[KEY_COUNT * LOADS_PER_RECORD];

  /** Storing the loaded values keeps the compiler from removing the loads. */
  @SuppressWarnings("UnusedVariable")
  private int sink;

  Prefetcher(RecordTable table, SlabAllocator allocator) {
    this.table = table;
    this.allocator = allocator;
  }

  /** Loads what the {@link #KEY_COUNT} keys from {@code start} on will need. */
  void prefetch(RecordBatch batch, int start) {
    int end = Math.min(start + KEY_COUNT, batch.getCount());
    load(collectSlots(batch, start, end));
    load(collectRecords(batch, start, end));
  }

  private int collectSlots(RecordBatch batch, int start, int end) {
    int count = 0;
    for (int i = start; i < end; i++) {
      PartitionIndex index = table.getIndex(batch.getPartition(i));
      if (index != null) {
        addresses[count++] = index.getNativeAddress(index.getHomeSlot(batch.getKeyHash(i)));
      }
    }
    return count;
  }

  private int collectRecords(RecordBatch batch, int start, int end) {
    int count = 0;
    for (int i = start; i < end; i++) {
      PartitionIndex index = table.getIndex(batch.getPartition(i));
      long keyHash = batch.getKeyHash(i);
      long entry =
          index == null
              ? Entries.NONE
              : index.getEntry(index.probe(index.getHomeSlot(keyHash), keyHash));
      if (entry != Entries.NONE) {
        long address = Entries.getAddress(entry);
        long first = allocator.getNativeAddress(address);
        long last = first + Math.min(allocator.getChunkBytesAt(address), MAX_RECORD_BYTES) - 1;
        for (int line = 0; line < LOADS_PER_RECORD; line++) {
          addresses[count++] = Math.min(first + (long) line * CACHE_LINE_BYTES, last);
        }
      }
    }
    return count;
  }

  private void load(int count) {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += Memory.ADDRESS_SPACE.get(ValueLayout.JAVA_BYTE, addresses[i]);
    }
    sink = sum;
  }
}
