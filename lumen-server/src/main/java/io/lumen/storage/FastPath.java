package io.lumen.storage;

import static org.agrona.UnsafeApi.copyMemory;
import static org.agrona.UnsafeApi.getByte;
import static org.agrona.UnsafeApi.getInt;
import static org.agrona.UnsafeApi.getLong;
import static org.agrona.UnsafeApi.putLong;

import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import org.agrona.BufferUtil;

/**
 * The table's fast path for nearly every write of a meter: a higher sequence, for a stored key,
 * with the same size. It works on native addresses without bounds checks, and leaves every other
 * case to {@link RecordTable#store}. See journal/speed.md.
 *
 * <p>Java has no prefetch instruction, and a load blocks the reorder buffer until it completes. So
 * {@link #prefetch} first computes addresses, and then loads from them in a loop with nothing else
 * in it, where their cache misses overlap.
 *
 * <p>Invariants: the batch was validated by {@link RecordBatch}; a prefetched slot address is used
 * only while no index has grown; and a record is overwritten only by one of the same size.
 */
final class FastPath {
  /** The number of keys that one prefetch covers. */
  static final int KEY_COUNT = 64;

  private static final int CACHE_LINE_BYTES = 64;

  /** A write reads only the stored header and key; its stores need not wait for the other lines. */
  static final int HEADER_PREFETCH_BYTES = 48;

  /** Beyond this, the hardware prefetcher follows a read's copy by itself. */
  private static final int READ_PREFETCH_BYTES = 4 * CACHE_LINE_BYTES;

  private final RecordTable table;
  private final SlabAllocator allocator;
  private final PartitionSummaries summaries;

  /** The slot with the hash of each prefetched key, or 0 if there is none. */
  private final long[] slotAddresses = new long[KEY_COUNT];

  private final long[] loadAddresses = new long[KEY_COUNT * countLines(READ_PREFETCH_BYTES)];
  private int prefetchStart;
  private int prefetchEnd;
  private long prefetchedSlotCount;

  /** Storing the loaded values keeps the compiler from removing the loads. */
  @SuppressWarnings("UnusedVariable")
  private int sink;

  FastPath(RecordTable table, SlabAllocator allocator, PartitionSummaries summaries) {
    this.table = table;
    this.allocator = allocator;
    this.summaries = summaries;
  }

  /**
   * Overwrites the records from {@code start} on, up to the first that needs the general path, and
   * returns that one's index. The calls for one batch start at 0 and ascend.
   */
  int overwrite(RecordBatch batch, int start, long commit) {
    if (start == batch.getCount()) {
      return start;
    } else if (!batch.getBuffer().isDirect()) {
      prefetchIfDue(batch, start, HEADER_PREFETCH_BYTES);
      return start;
    }
    long batchAddress = BufferUtil.address(batch.getBuffer());
    int index = start;
    while (index < batch.getCount()) {
      prefetchIfDue(batch, index, HEADER_PREFETCH_BYTES);
      if (table.getSlotCount() != prefetchedSlotCount) {
        break;
      }
      index = overwritePrefetched(batch, batchAddress, index, commit);
      if (index < prefetchEnd) {
        break;
      }
    }
    return index;
  }

  private int overwritePrefetched(RecordBatch batch, long batchAddress, int start, long commit) {
    for (int index = start; index < prefetchEnd; index++) {
      long slot = slotAddresses[index - prefetchStart];
      if (slot == 0) {
        return index;
      }
      long chunk = Entries.getAddress(getLong(slot + PartitionIndex.ENTRY_OFFSET));
      long stored = allocator.getNativeAddress(chunk);
      long record = batchAddress + batch.getOffset(index);
      if (getLong(record + Records.SEQUENCE_OFFSET) <= getLong(stored + Records.SEQUENCE_OFFSET)
          || !tryReplace(batch, index, record, stored, slot, commit)) {
        return index;
      }
    }
    return prefetchEnd;
  }

  /**
   * Replaces a record by one with a higher sequence. The JIT compiler profiles the caller while the
   * table is first filled, when this is never reached, and would inline none of these calls there.
   */
  private boolean tryReplace(
      RecordBatch batch, int index, long record, long stored, long slot, long commit) {
    int lengths = getInt(record);
    if (lengths != getInt(stored)
        || !haveSameKey(record, stored, lengths & Records.KEY_LENGTH_MASK)) {
      return false;
    }
    long keyHash = batch.getKeyHash(index);
    summaries.changeDigest(
        batch.getPartition(index), computeDigest(keyHash, record) ^ computeDigest(keyHash, stored));
    long entryAddress = slot + PartitionIndex.ENTRY_OFFSET;
    putLong(entryAddress, Entries.create(Entries.getAddress(getLong(entryAddress)), commit));
    copyMemory(record, stored, batch.getOffset(index + 1) - batch.getOffset(index));
    return true;
  }

  private static long computeDigest(long keyHash, long record) {
    return RecordTable.computeDigest(
        keyHash,
        getLong(record + Records.SEQUENCE_OFFSET),
        getLong(record + Records.VALUE_HASH_OFFSET));
  }

  /** Reads words backwards from the end of the key, and shifts header bytes out of the last one. */
  private static boolean haveSameKey(long left, long right, int keyLength) {
    long difference = 0;
    int offset = Records.HEADER_BYTES + keyLength - Long.BYTES;
    for (; offset > Records.HEADER_BYTES; offset -= Long.BYTES) {
      difference |= getLong(left + offset) ^ getLong(right + offset);
    }
    long head = getLong(left + offset) ^ getLong(right + offset);
    return (difference | head >>> (Byte.SIZE * (Records.HEADER_BYTES - offset))) == 0;
  }

  /**
   * Returns the first entry with the hash of a key to read, or {@link Entries#NONE}. The calls for
   * one batch start at 0 and ascend, with no write between them.
   */
  long findCandidate(RecordBatch keys, int index) {
    prefetchIfDue(keys, index, READ_PREFETCH_BYTES);
    return getPrefetchedEntry(index);
  }

  /**
   * Returns the first entry with the hash of the record at which {@link #overwrite} stopped, or
   * {@link Entries#NONE} if it is not known.
   */
  long getPrefetchedEntry(int index) {
    long slot = slotAddresses[index - prefetchStart];
    return slot == 0 || table.getSlotCount() != prefetchedSlotCount
        ? Entries.NONE
        : getLong(slot + PartitionIndex.ENTRY_OFFSET);
  }

  private void prefetchIfDue(RecordBatch batch, int index, int recordBytes) {
    if (index == 0 || index >= prefetchEnd) {
      prefetch(batch, index, recordBytes);
    }
  }

  private void prefetch(RecordBatch batch, int start, int recordBytes) {
    prefetchStart = start;
    prefetchEnd = Math.min(start + KEY_COUNT, batch.getCount());
    prefetchedSlotCount = table.getSlotCount();
    load(collectHomeSlots(batch));
    load(collectRecords(batch, recordBytes));
  }

  private int collectHomeSlots(RecordBatch batch) {
    int count = 0;
    for (int index = prefetchStart; index < prefetchEnd; index++) {
      long slots = summaries.getSlots(batch.getPartition(index));
      if (slots != 0) {
        loadAddresses[count++] =
            PartitionSummaries.getSlotAddress(slots, batch.getKeyHash(index), 0);
      }
    }
    return count;
  }

  private int collectRecords(RecordBatch batch, int recordBytes) {
    int count = 0;
    for (int index = prefetchStart; index < prefetchEnd; index++) {
      long slot = findSlot(summaries.getSlots(batch.getPartition(index)), batch.getKeyHash(index));
      slotAddresses[index - prefetchStart] = slot;
      if (slot != 0) {
        count = collectLines(getLong(slot + PartitionIndex.ENTRY_OFFSET), recordBytes, count);
      }
    }
    return count;
  }

  /** Loads the first {@code recordBytes} of up to {@link #KEY_COUNT} records into the cache. */
  void prefetchRecords(long[] entries, int entryCount, int recordBytes) {
    int count = 0;
    for (int index = 0; index < entryCount; index++) {
      count = collectLines(entries[index], recordBytes, count);
    }
    load(count);
  }

  /** Adds the record's addresses after the first {@code count}, and returns the new count. */
  private int collectLines(long entry, int recordBytes, int count) {
    long chunk = Entries.getAddress(entry);
    long first = allocator.getNativeAddress(chunk);
    long last = first + Math.min(allocator.getChunkBytesAt(chunk), recordBytes) - 1;
    int lineCount = countLines(recordBytes);
    for (int line = 0; line < lineCount; line++) {
      loadAddresses[count + line] = Math.min(first + (long) line * CACHE_LINE_BYTES, last);
    }
    return count + lineCount;
  }

  /** Returns how many cache lines an unaligned range can touch. */
  private static int countLines(int byteCount) {
    return Math.ceilDiv(byteCount, CACHE_LINE_BYTES) + 1;
  }

  /** Returns the address of the first occupied slot with this key hash, or 0. */
  private static long findSlot(long slots, long keyHash) {
    if (slots == 0) {
      return 0;
    }
    for (int distance = 0; ; distance++) {
      long slot = PartitionSummaries.getSlotAddress(slots, keyHash, distance);
      if (getLong(slot + PartitionIndex.ENTRY_OFFSET) == Entries.NONE) {
        return 0;
      } else if (getLong(slot) == keyHash) {
        return slot;
      }
    }
  }

  private void load(int count) {
    int sum = 0;
    for (int index = 0; index < count; index++) {
      sum += getByte(loadAddresses[index]);
    }
    sink = sum;
  }
}
