package io.lumen.storage;

import io.lumen.protocol.Limits;
import io.lumen.protocol.Positions;
import io.lumen.storage.Entries.AgeFilter;
import io.lumen.storage.Entries.ChangeFilter;
import java.nio.ByteBuffer;
import java.util.BitSet;
import org.agrona.UnsafeApi;

/**
 * The hash table of the keys of one partition whose hashes share their top {@code depth} bits,
 * which is an interval of {@link Positions}. A slot has 16 bytes: a key hash and an {@link Entries
 * entry}.
 *
 * <p>A key's home slot is the first of a cache line, given by the low bits of its hash, and
 * collisions probe linearly. The top bits would not do, because copies and imports insert keys in
 * the order of their positions. Keys are never removed one by one, and at least one slot is always
 * empty.
 */
final class SubTable {
  /** Receives occupied slots, and returns whether to continue. */
  @FunctionalInterface
  interface SlotVisitor {
    boolean visit(SubTable subTable, int slot, long entry);
  }

  static final int SLOT_BYTES = 16;
  static final int ENTRY_OFFSET = 8;
  static final int MIN_SLOT_BITS = 2;

  /** Chunks of a power of two are aligned, so this many slots share each cache line. */
  static final int SLOTS_PER_LINE = 1 << MIN_SLOT_BITS;

  /** The most slots that fit in one buffer. */
  private static final int MAX_SLOT_BITS = 26;

  /** With ordinary keys, a bucket of {@link #bucketKeyCounts} stays far below a full position. */
  private static final int SLOTS_PER_BUCKET = 64;

  private static final byte[] NO_BUCKETS = {};
  private static final byte[] ZEROS = new byte[4096];

  private final PartitionSummaries summaries;
  private final long start;
  private final int depth;
  private long address;
  private ByteBuffer buffer;
  private int baseOffset;

  /** The first slot in the process's memory, which saves the buffer's checks; 0 on the heap. */
  private long nativeAddress;

  private final int slotBits;
  private int recordCount;
  private long recordBytes;

  /** Whether {@link #recordBytes} and the digest are valid. A split leaves them unknown. */
  private boolean hasTotals;

  /**
   * The keys by the low bits of their positions, which bounds the count of each position. A count
   * saturates. It is empty if no position can be full.
   */
  private final byte[] bucketKeyCounts;

  /**
   * Includes each cache line with an entry of a commit below {@link #markedEndCommit}, so that one
   * scan serves two passes of the cleaner. That commit is at most the open one.
   */
  private final BitSet oldLines;

  private long markedEndCommit;

  SubTable(
      SlabAllocator allocator, PartitionSummaries summaries, long start, int depth, int slotBits) {
    this.summaries = summaries;
    this.start = start;
    this.depth = depth;
    this.slotBits = slotBits;
    bucketKeyCounts =
        getSlotCount() > Limits.MAX_KEYS_PER_POSITION
            ? new byte[getSlotCount() / SLOTS_PER_BUCKET]
            : NO_BUCKETS;
    oldLines = new BitSet(getSlotCount() / SLOTS_PER_LINE);
    allocateSlots(allocator);
    for (int offset = 0, end = getSlotCount() * SLOT_BYTES; offset < end; offset += ZEROS.length) {
      buffer.put(baseOffset + offset, ZEROS, 0, Math.min(ZEROS.length, end - offset));
    }
  }

  long getStart() {
    return start;
  }

  long getEnd() {
    return start + (1L << (Positions.HASH_BITS - depth));
  }

  int getDepth() {
    return depth;
  }

  long getAddress() {
    return address;
  }

  int getSlotBits() {
    return slotBits;
  }

  int getSlotCount() {
    return 1 << slotBits;
  }

  int getRecordCount() {
    return recordCount;
  }

  boolean hasTotals() {
    return hasTotals;
  }

  void setTotals(long newRecordBytes, long digest) {
    recordBytes = newRecordBytes;
    summaries.setDigest(start, getEnd(), digest);
    hasTotals = true;
  }

  long getRecordBytes() {
    return recordBytes;
  }

  long getDigest() {
    return summaries.getDigest(start, getEnd());
  }

  /** Reads a field in each cache line of this object, and returns a meaningless value. */
  int loadFields() {
    return depth + (int) recordBytes + (hasTotals ? slotBits : recordCount);
  }

  int getHomeSlot(long keyHash) {
    return wrapSlot((int) keyHash * SLOTS_PER_LINE);
  }

  int wrapSlot(int slot) {
    return slot & (getSlotCount() - 1);
  }

  long getKeyHash(int slot) {
    return getWord(slot * SLOT_BYTES);
  }

  long getPosition(int slot) {
    return Positions.compute(Positions.getPartition(start), getKeyHash(slot));
  }

  long getEntry(int slot) {
    return getWord(slot * SLOT_BYTES + ENTRY_OFFSET);
  }

  void setEntry(int slot, long entry) {
    setWord(slot * SLOT_BYTES + ENTRY_OFFSET, entry);
  }

  /** Returns the first slot from {@code slot} on that is empty or holds {@code keyHash}. */
  int probe(int slot, long keyHash) {
    while (getKeyHash(slot) != keyHash && getEntry(slot) != Entries.NONE) {
      slot = wrapSlot(slot + 1);
    }
    return slot;
  }

  /**
   * Adds an absent key in the empty slot at which its probe ends. The caller then checks {@link
   * #isOverloaded}.
   */
  void insert(int slot, long keyHash, long entry) {
    setWord(slot * SLOT_BYTES, keyHash);
    setEntry(slot, entry);
    recordCount++;
    long position = Positions.compute(0, keyHash);
    if (bucketKeyCounts.length > 0 && getBucketKeyCount(position) < Byte.MAX_VALUE) {
      bucketKeyCounts[getBucket(position)]++;
    }
  }

  /** Fills this empty sub-table with the keys in the first {@code count} of {@code slots}. */
  void insertAll(SubTable source, int[] slots, int count) {
    // Counting the occupied slots of each line avoids a mispredicted probe for each key.
    byte[] lineKeyCounts = new byte[getSlotCount() / SLOTS_PER_LINE];
    for (int index = 0; index < count; index++) {
      long keyHash = source.getKeyHash(slots[index]);
      int line = getHomeSlot(keyHash) / SLOTS_PER_LINE;
      while (lineKeyCounts[line] == SLOTS_PER_LINE) {
        line = (line + 1) & (lineKeyCounts.length - 1);
      }
      insert(line * SLOTS_PER_LINE + lineKeyCounts[line]++, keyHash, source.getEntry(slots[index]));
    }
  }

  /** Returns an upper bound of the keys at {@code position}, or {@link Byte#MAX_VALUE}. */
  int getBucketKeyCount(long position) {
    return bucketKeyCounts.length == 0 ? 0 : bucketKeyCounts[getBucket(position)];
  }

  boolean isPositionFull(long position) {
    return getBucketKeyCount(position) >= Math.min(Byte.MAX_VALUE, Limits.MAX_KEYS_PER_POSITION)
        && collectSlots(position, position + 1, new int[recordCount + 1])
            >= Limits.MAX_KEYS_PER_POSITION;
  }

  void addRecordBytes(long byteCount) {
    recordBytes += byteCount;
  }

  /**
   * The highest load is 5/8 to 3/4, depending on the interval. Sub-tables fill at the same rate,
   * and would otherwise all ask for new memory at the same moment.
   */
  boolean isOverloaded() {
    long intervalNumber = start >>> (Positions.HASH_BITS - depth);
    return recordCount > getSlotCount() * (192 - intervalNumber % 32) / 256;
  }

  boolean canGrow() {
    return slotBits < MAX_SLOT_BITS;
  }

  /** Moves the slots to a new chunk. Every key keeps its slot. */
  void move(SlabAllocator allocator) {
    long oldAddress = address;
    ByteBuffer oldBuffer = buffer;
    int oldStart = baseOffset;
    allocateSlots(allocator);
    buffer.put(baseOffset, oldBuffer, oldStart, getSlotCount() * SLOT_BYTES);
    allocator.free(oldAddress);
  }

  /**
   * Writes the first slots from {@code startSlot} on whose entry passes the filter to {@code
   * slots}, and returns their number. It is below the array's length only if there are no more.
   */
  int collectAcceptedSlots(int startSlot, AgeFilter filter, int[] slots) {
    if (filter.minAge() == 0) {
      return collectOccupiedSlots(startSlot, slots);
    } else if (filter.getEndCommit() > markedEndCommit) {
      markOldLines(filter.getNextFilter());
    } else if (startSlot == 0) {
      prefetchOldLines();
    }
    int count = 0;
    for (int line = oldLines.nextSetBit(startSlot / SLOTS_PER_LINE);
        line >= 0;
        line = oldLines.nextSetBit(line + 1)) {
      int endSlot = (line + 1) * SLOTS_PER_LINE;
      for (int slot = Math.max(startSlot, line * SLOTS_PER_LINE); slot < endSlot; slot++) {
        if (filter.accepts(getEntry(slot))) {
          slots[count++] = slot;
          if (count == slots.length) {
            return count;
          }
        }
      }
    }
    return count;
  }

  private int collectOccupiedSlots(int startSlot, int[] slots) {
    int count = 0;
    for (int slot = startSlot; slot < getSlotCount() && count < slots.length; slot++) {
      slots[count] = slot;
      count += getEntry(slot) == Entries.NONE ? 0 : 1;
    }
    return count;
  }

  private void markOldLines(AgeFilter filter) {
    prefetchSlots();
    oldLines.clear();
    for (int slot = findAcceptedSlot(0, filter);
        slot < getSlotCount();
        slot = findAcceptedSlot(slot + 1, filter)) {
      oldLines.set(slot / SLOTS_PER_LINE);
    }
    markedEndCommit = filter.getEndCommit();
  }

  /** Reports a stored entry. Those of the open commit need no report. */
  void recordCommit(int slot, long commit) {
    if (commit < markedEndCommit) {
      oldLines.set(slot / SLOTS_PER_LINE);
    }
  }

  private void prefetchOldLines() {
    int sum = 0;
    for (int line = -1; (line = oldLines.nextSetBit(line + 1)) >= 0; ) {
      sum += (int) getEntry(line * SLOTS_PER_LINE);
    }
    Prefetcher.consume(sum);
  }

  /**
   * Writes the slots of the keys with a position in {@code [from, to)} to {@code slots}, which is
   * longer than the record count, and returns their number.
   */
  int collectSlots(long from, long to, int[] slots) {
    prefetchSlots();
    int count = 0;
    for (int slot = 0; slot < getSlotCount(); slot++) {
      long position = getPosition(slot);
      long entry = getEntry(slot);
      slots[count] = slot;
      // Sign bits instead of branches, which would be mispredicted half of the time.
      long isMatch = ~(position - from) & (position - to) & (entry | -entry);
      count += (int) (isMatch >>> (Long.SIZE - 1));
    }
    return count;
  }

  /** Like {@link #collectSlots}, for the entries that pass {@code filter}. */
  int collectChangedSlots(long from, long to, ChangeFilter filter, int[] slots) {
    prefetchSlots();
    // The lines take the last quarter of the array, which the slots reach only after them.
    int firstIndex = getSlotCount() - getSlotCount() / SLOTS_PER_LINE;
    int endIndex = collectRecentLines(filter, slots, firstIndex);
    int changedCount = 0;
    for (int index = firstIndex; index < endIndex; index++) {
      int firstSlot = slots[index];
      for (int slot = firstSlot; slot < firstSlot + SLOTS_PER_LINE; slot++) {
        slots[changedCount] = slot;
        changedCount += filter.countMatch(getEntry(slot));
      }
    }
    int count = 0;
    for (int index = 0; index < changedCount; index++) {
      long position = getPosition(slots[index]);
      if (position >= from && position < to) {
        slots[count++] = slots[index];
      }
    }
    return count;
  }

  /**
   * Writes the first slot of each cache line that may pass {@code filter} to {@code lines}, from
   * {@code index} on, and returns the next index. This takes half as long as the exact test.
   */
  private int collectRecentLines(ChangeFilter filter, int[] lines, int index) {
    long firstEntry = Entries.create(0, filter.afterCommit() + 1);
    long commitCount = filter.openCommit() - filter.afterCommit();
    for (int slot = 0, slotCount = getSlotCount(); slot < slotCount; slot += SLOTS_PER_LINE) {
      long isRecent =
          (Entries.subtractCommits(getEntry(slot), firstEntry) - commitCount)
              | (Entries.subtractCommits(getEntry(slot + 1), firstEntry) - commitCount)
              | (Entries.subtractCommits(getEntry(slot + 2), firstEntry) - commitCount)
              | (Entries.subtractCommits(getEntry(slot + 3), firstEntry) - commitCount);
      lines[index] = slot;
      index += (int) (isRecent >>> (Long.SIZE - 1));
    }
    return index;
  }

  /** A loop with no call in it, so that the compiler keeps the fields in registers. */
  private int findAcceptedSlot(int startSlot, AgeFilter filter) {
    int slot = startSlot;
    int slotCount = getSlotCount();
    if (nativeAddress != 0 && filter.hasYoungRange()) {
      return skipYoungSlots(startSlot, filter.getFirstYoungEntry(), filter.getLastYoungEntry());
    }
    while (slot < slotCount && !filter.accepts(getEntry(slot))) {
      slot++;
    }
    return slot;
  }

  /** Two unsigned comparisons, both of which fail for empty slots and for young entries. */
  private int skipYoungSlots(int startSlot, long firstYoungEntry, long lastYoungEntry) {
    long entryAddress = nativeAddress + ENTRY_OFFSET;
    int slot = startSlot;
    for (int slotCount = getSlotCount(); slot < slotCount; slot++) {
      long entry = UnsafeApi.getLong(entryAddress + (long) slot * SLOT_BYTES);
      if (Long.compareUnsigned(entry - 1, firstYoungEntry - 1) < 0
          || Long.compareUnsigned(entry, lastYoungEntry) > 0) {
        break;
      }
    }
    return slot;
  }

  private void prefetchSlots() {
    if (nativeAddress != 0) {
      Prefetcher.loadRegion(nativeAddress, nativeAddress + (getSlotCount() - 1L) * SLOT_BYTES);
    }
  }

  private int getBucket(long position) {
    return (int) position & (bucketKeyCounts.length - 1);
  }

  private long getWord(int offset) {
    return nativeAddress != 0
        ? UnsafeApi.getLong(nativeAddress + offset)
        : buffer.getLong(baseOffset + offset);
  }

  private void setWord(int offset, long value) {
    if (nativeAddress != 0) {
      UnsafeApi.putLong(nativeAddress + offset, value);
    } else {
      buffer.putLong(baseOffset + offset, value);
    }
  }

  private void allocateSlots(SlabAllocator allocator) {
    address = allocator.allocate(SLOT_BYTES << slotBits);
    buffer = allocator.getBuffer(address);
    baseOffset = SlabAllocator.getOffset(address);
    nativeAddress = allocator.isOffHeap() ? allocator.getNativeAddress(address) : 0;
    summaries.setSlots(start, getEnd(), nativeAddress, slotBits);
  }
}
