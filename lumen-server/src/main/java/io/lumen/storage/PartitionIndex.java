package io.lumen.storage;

import io.lumen.protocol.Positions;
import io.lumen.protocol.Records;
import java.nio.ByteBuffer;
import java.util.Arrays;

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

  private final SlabAllocator allocator;
  private final PartitionSummaries summaries;

  /** A sub-table of a lower depth than the directory's fills several consecutive elements. */
  private SubTable[] directory;

  private int depth;
  private long recordCount;
  private long tombstoneCount;
  private long recordBytes;
  private long slotCount;

  PartitionIndex(SlabAllocator allocator, PartitionSummaries summaries, int partition) {
    this.allocator = allocator;
    this.summaries = summaries;
    directory = new SubTable[1];
    addSubTable(Positions.getStart(partition), 0, 0);
  }

  long getRecordCount() {
    return recordCount;
  }

  long getTombstoneCount() {
    return tombstoneCount;
  }

  void addTombstones(int count) {
    tombstoneCount += count;
  }

  long getRecordBytes() {
    return recordBytes;
  }

  long getSlotCount() {
    return slotCount;
  }

  /** Returns the sub-table of a position, whose partition is ignored. */
  SubTable getSubTable(long position) {
    return directory[getDirectoryIndex(position)];
  }

  void addRecordBytes(SubTable subTable, int byteCount) {
    subTable.addRecordBytes(byteCount);
    recordBytes += byteCount;
  }

  void insert(SubTable subTable, long keyHash, long entry) {
    subTable.insert(keyHash, entry);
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
    slotCount += subTable.getSlotCount();
    subTable.grow(allocator);
    return true;
  }

  /** Reads the records of the upper half only; the totals of the lower half are the remainder. */
  private boolean split(SubTable parent) {
    if (parent.getDepth() == depth) {
      doubleDirectory();
    }
    long middle = (parent.getStart() + parent.getEnd()) >>> 1;
    int[] upperSlots = new int[parent.getRecordCount() + 1];
    int upperCount = parent.collectSlots(middle, parent.getEnd(), upperSlots);
    long upperBytes = sumRecordBytes(parent, upperSlots, upperCount);
    long upperDigest = computeDigest(parent, upperSlots, upperCount);
    summaries.setDigest(parent.getStart(), middle, parent.getDigest() ^ upperDigest);
    summaries.setDigest(middle, parent.getEnd(), upperDigest);

    int childDepth = parent.getDepth() + 1;
    SubTable lower =
        addSubTable(parent.getStart(), childDepth, parent.getRecordCount() - upperCount);
    SubTable upper = addSubTable(middle, childDepth, upperCount);
    lower.addRecordBytes(parent.getRecordBytes() - upperBytes);
    upper.addRecordBytes(upperBytes);
    for (int slot = 0; slot < parent.getSlotCount(); slot++) {
      if (parent.getEntry(slot) != Entries.NONE) {
        SubTable child = parent.getPosition(slot) < middle ? lower : upper;
        child.insert(parent.getKeyHash(slot), parent.getEntry(slot));
      }
    }
    slotCount -= parent.getSlotCount();
    allocator.free(parent.getAddress());
    return expand(lower) && expand(upper);
  }

  /** A loop of its own, short enough for the cache misses on the records to overlap. */
  private long sumRecordBytes(SubTable subTable, int[] slots, int slotCount) {
    long byteCount = 0;
    for (int index = 0; index < slotCount; index++) {
      long address = Entries.getAddress(subTable.getEntry(slots[index]));
      byteCount += Records.getSize(allocator.getBuffer(address), SlabAllocator.getOffset(address));
    }
    return byteCount;
  }

  private long computeDigest(SubTable subTable, int[] slots, int slotCount) {
    long digest = 0;
    for (int index = 0; index < slotCount; index++) {
      long address = Entries.getAddress(subTable.getEntry(slots[index]));
      long keyHash = subTable.getKeyHash(slots[index]);
      ByteBuffer buffer = allocator.getBuffer(address);
      digest ^= RecordTable.computeDigest(keyHash, buffer, SlabAllocator.getOffset(address));
    }
    return digest;
  }

  /** Creates a sub-table with at least two slots for each of {@code keyCount} keys, if it may. */
  private SubTable addSubTable(long start, int subTableDepth, int keyCount) {
    int slotBits =
        Math.clamp(
            Integer.SIZE - Integer.numberOfLeadingZeros(2 * keyCount),
            SubTable.MIN_SLOT_BITS,
            SPLIT_SLOT_BITS);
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
