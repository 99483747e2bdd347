package io.lumen.storage;

import io.lumen.protocol.Positions;
import io.lumen.protocol.Records;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.agrona.UnsafeApi;

/**
 * The index of one partition, by extendible hashing: a directory maps the top {@code depth} bits of
 * a key hash to a {@link SubTable}. A full sub-table splits in two, so that no operation depends on
 * the size of the partition. See journal/decisions/storage-sub-tables.md.
 */
final class PartitionIndex {
  /** A sub-table of this size splits instead of growing. */
  private static final int SPLIT_SLOT_BITS = 11;

  /** Bounds the directory. Beyond about 80 M keys in one partition, the sub-tables grow instead. */
  private static final int MAX_DEPTH = 16;

  /**
   * Up to this depth, a split leaves the totals of its halves to the first query. A query then
   * reads the records of at most 8 sub-tables in each partition.
   */
  private static final int MAX_DEPTH_WITHOUT_TOTALS = 3;

  private final SlabAllocator allocator;
  private final PartitionSummaries summaries;

  /** A sub-table of a lower depth than the directory's fills several consecutive elements. */
  private SubTable[] directory;

  private int depth;
  private long recordCount;
  private long readingCount;
  private long keyDigest;
  private long recordBytes;
  private long slotCount;

  /** Its first sub-table has the size that it would reach with {@code keyCount} keys. */
  PartitionIndex(
      SlabAllocator allocator, PartitionSummaries summaries, int partition, long keyCount) {
    this.allocator = allocator;
    this.summaries = summaries;
    directory = new SubTable[1];
    int slotBits = Long.SIZE - Long.numberOfLeadingZeros(keyCount * 4 / 3);
    addSubTable(
            Positions.getStart(partition),
            0,
            Math.clamp(slotBits, SubTable.MIN_SLOT_BITS, SPLIT_SLOT_BITS))
        .setTotals(0, 0);
  }

  long getRecordCount() {
    return recordCount;
  }

  long getReadingCount() {
    return readingCount;
  }

  /**
   * Returns the sum of the hashes of the keys with a reading. Nodes compare it, so it is protocol.
   */
  long getKeyDigest() {
    return keyDigest;
  }

  /** {@code count} is 1 if the key has gained a reading, -1 if it has lost it, and otherwise 0. */
  void addReadings(long keyHash, int count) {
    readingCount += count;
    keyDigest += count * keyHash;
  }

  long getRecordBytes() {
    return recordBytes;
  }

  long getSlotCount() {
    return slotCount;
  }

  /** Reads a field in each cache line of this object, and returns a meaningless value. */
  int loadFields() {
    return depth + (int) (recordCount + slotCount);
  }

  int getDirectoryLength() {
    return directory.length;
  }

  /** Returns the sub-table of a position, whose partition is ignored. */
  SubTable getSubTable(long position) {
    return directory[getDirectoryIndex(position)];
  }

  void addRecordBytes(SubTable subTable, int byteCount) {
    subTable.addRecordBytes(byteCount);
    recordBytes += byteCount;
  }

  void insert(SubTable subTable, int slot, long keyHash, long entry) {
    subTable.insert(slot, keyHash, entry);
    recordCount++;
  }

  /** Grows or splits {@code subTable} if it is overloaded. Returns false if it can do neither. */
  boolean expand(SubTable subTable) {
    if (!subTable.isOverloaded()) {
      return true;
    } else if (subTable.getSlotBits() >= SPLIT_SLOT_BITS && subTable.getDepth() < MAX_DEPTH) {
      return split(subTable);
    } else if (!subTable.canGrow()) {
      return false;
    }
    grow(subTable);
    return true;
  }

  /** Makes {@link SubTable#hasTotals} true, by reading the records if necessary. */
  void computeTotals(SubTable subTable) {
    if (!subTable.hasTotals()) {
      int[] slots = new int[subTable.getRecordCount() + 1];
      int count = subTable.collectSlots(subTable.getStart(), subTable.getEnd(), slots);
      long byteCount = 0;
      long digest = 0;
      for (int index = 0; index < count; index++) {
        if (index % FastPath.KEY_COUNT == 0) {
          prefetchHeaders(subTable, slots, index, Math.min(index + FastPath.KEY_COUNT, count));
        }
        long address = Entries.getAddress(subTable.getEntry(slots[index]));
        long keyHash = subTable.getKeyHash(slots[index]);
        if (allocator.isOffHeap()) { // Each buffer object would be another cache miss.
          long record = allocator.getNativeAddress(address);
          byteCount += Records.decodeSize(UnsafeApi.getInt(record));
          digest ^= NativeRecords.computeDigest(keyHash, record);
        } else {
          ByteBuffer buffer = allocator.getBuffer(address);
          int offset = SlabAllocator.getOffset(address);
          byteCount += Records.getSize(buffer, offset);
          digest ^= RecordTable.computeDigest(keyHash, buffer, offset);
        }
      }
      subTable.setTotals(byteCount, digest);
    }
  }

  private void grow(SubTable previous) {
    int[] slots = new int[previous.getRecordCount() + 1];
    SubTable next =
        addSubTable(previous.getStart(), previous.getDepth(), previous.getSlotBits() + 1);
    next.insertAll(previous, slots, previous.collectSlots(next.getStart(), next.getEnd(), slots));
    if (previous.hasTotals()) {
      next.setTotals(previous.getRecordBytes(), previous.getDigest());
    }
    freeSubTable(previous);
  }

  private boolean split(SubTable parent) {
    if (parent.getDepth() == depth) {
      doubleDirectory();
    }
    long parentDigest = parent.getDigest();
    long middle = (parent.getStart() + parent.getEnd()) >>> 1;
    SubTable lower = addHalf(parent, parent.getStart(), middle);
    SubTable upper = addHalf(parent, middle, parent.getEnd());
    freeSubTable(parent);
    if (lower.getDepth() > MAX_DEPTH_WITHOUT_TOTALS) {
      computeTotals(upper);
      if (parent.hasTotals()) {
        lower.setTotals(
            parent.getRecordBytes() - upper.getRecordBytes(), parentDigest ^ upper.getDigest());
      }
      computeTotals(lower);
    }
    return expand(lower) && expand(upper);
  }

  /** Gives the half {@code [start, end)} at least two slots for each key, if it may have them. */
  private SubTable addHalf(SubTable parent, long start, long end) {
    int[] slots = new int[parent.getRecordCount() + 1];
    int keyCount = parent.collectSlots(start, end, slots);
    int slotBits =
        Math.clamp(
            Integer.SIZE - Integer.numberOfLeadingZeros(2 * keyCount),
            SubTable.MIN_SLOT_BITS,
            SPLIT_SLOT_BITS);
    SubTable half = addSubTable(start, parent.getDepth() + 1, slotBits);
    half.insertAll(parent, slots, keyCount);
    return half;
  }

  private void freeSubTable(SubTable subTable) {
    slotCount -= subTable.getSlotCount();
    allocator.free(subTable.getAddress());
  }

  /** Loads the record headers of {@code slots[start, end)}, which can span two cache lines. */
  private void prefetchHeaders(SubTable subTable, int[] slots, int start, int end) {
    if (allocator.isOffHeap()) {
      long[] addresses = new long[2 * (end - start)];
      for (int index = start; index < end; index++) {
        long address = Entries.getAddress(subTable.getEntry(slots[index]));
        long record = allocator.getNativeAddress(address);
        addresses[2 * (index - start)] = record;
        addresses[2 * (index - start) + 1] = record + Records.RECEIVE_TIME_OFFSET;
      }
      Prefetcher.loadLines(addresses, addresses.length);
    }
  }

  private SubTable addSubTable(long start, int subTableDepth, int slotBits) {
    var subTable = new SubTable(allocator, summaries, start, subTableDepth, slotBits);
    int endIndex = getDirectoryIndex(subTable.getEnd() - 1) + 1;
    Arrays.fill(directory, getDirectoryIndex(start), endIndex, subTable);
    slotCount += subTable.getSlotCount();
    return subTable;
  }

  private void doubleDirectory() {
    SubTable[] previous = directory;
    directory = new SubTable[2 * previous.length];
    Arrays.setAll(directory, index -> previous[index / 2]);
    depth++;
    summaries.doubleDirectory(Positions.getPartition(directory[0].getStart()));
  }

  private int getDirectoryIndex(long position) {
    return (int) (position >>> (Positions.HASH_BITS - depth)) & (directory.length - 1);
  }
}
