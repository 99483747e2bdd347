package io.lumen.storage;

import io.lumen.protocol.Limits;
import io.lumen.protocol.Positions;
import io.lumen.storage.Entries.AgeFilter;
import io.lumen.storage.Entries.ChangeFilter;
import java.nio.ByteBuffer;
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

  /** Counting keys by the low bits of their positions bounds the count of each position. */
  private static final int POSITION_BUCKET_COUNT = 256;

  private final PartitionSummaries summaries;
  private final long start;
  private final int depth;
  private long address;
  private ByteBuffer buffer;
  private int baseOffset;

  /** The first slot in the process's memory, which saves the buffer's checks; 0 on the heap. */
  private long nativeAddress;

  private int slotBits;
  private int recordCount;
  private long recordBytes;

  /** No position is full while the record count is below this. */
  private int nextCheckRecordCount = Limits.MAX_KEYS_PER_POSITION;

  SubTable(
      SlabAllocator allocator, PartitionSummaries summaries, long start, int depth, int slotBits) {
    this.summaries = summaries;
    this.start = start;
    this.depth = depth;
    allocateSlots(allocator, slotBits);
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

  long getRecordBytes() {
    return recordBytes;
  }

  long getDigest() {
    return summaries.getDigest(start, getEnd());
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

  /** Adds a key that is absent. The caller then checks {@link #isOverloaded}. */
  void insert(long keyHash, long entry) {
    fillEmptySlot(keyHash, entry);
    recordCount++;
  }

  /** With ordinary keys, this scans the slots only about once in 100 insertions. */
  boolean isPositionFull(long position) {
    if (recordCount < nextCheckRecordCount) {
      return false;
    }
    int[] bucketCounts = new int[POSITION_BUCKET_COUNT];
    int maxBucketCount = 0;
    int keyCount = 0;
    for (int slot = 0; slot < getSlotCount(); slot++) {
      if (getEntry(slot) != Entries.NONE) {
        int bucketIndex = (int) (getPosition(slot) % POSITION_BUCKET_COUNT);
        maxBucketCount = Math.max(maxBucketCount, ++bucketCounts[bucketIndex]);
        keyCount += getPosition(slot) == position ? 1 : 0;
      }
    }
    nextCheckRecordCount = recordCount + Limits.MAX_KEYS_PER_POSITION - maxBucketCount;
    return keyCount >= Limits.MAX_KEYS_PER_POSITION;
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
    allocateSlots(allocator, slotBits);
    buffer.put(baseOffset, oldBuffer, oldStart, getSlotCount() * SLOT_BYTES);
    allocator.free(oldAddress);
  }

  /** Doubles the number of slots. */
  void grow(SlabAllocator allocator) {
    long oldAddress = address;
    ByteBuffer oldBuffer = buffer;
    int oldStart = baseOffset;
    int oldEnd = baseOffset + getSlotCount() * SLOT_BYTES;
    allocateSlots(allocator, slotBits + 1);
    for (int offset = oldStart; offset < oldEnd; offset += SLOT_BYTES) {
      long entry = oldBuffer.getLong(offset + ENTRY_OFFSET);
      if (entry != Entries.NONE) {
        fillEmptySlot(oldBuffer.getLong(offset), entry);
      }
    }
    allocator.free(oldAddress);
  }

  /**
   * Writes the first slots from {@code startSlot} on whose entry passes the filter to {@code
   * slots}, and returns their number. It is below the array's length only if there are no more.
   */
  int collectAcceptedSlots(int startSlot, AgeFilter filter, int[] slots) {
    if (startSlot == 0) {
      prefetchSlots();
    }
    int count = 0;
    for (int slot = startSlot; count < slots.length; slot++) {
      slot = findAcceptedSlot(slot, filter);
      if (slot == getSlotCount()) {
        break;
      }
      slots[count++] = slot;
    }
    return count;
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
    int changedCount = 0;
    for (int slot = 0, slotCount = getSlotCount(); slot < slotCount; slot++) {
      slots[changedCount] = slot;
      changedCount += filter.countMatch(getEntry(slot));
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

  /** A loop with no call in it, so that the compiler keeps the fields in registers. */
  private int findAcceptedSlot(int startSlot, AgeFilter filter) {
    int slot = startSlot;
    int slotCount = getSlotCount();
    while (slot < slotCount && !filter.accepts(getEntry(slot))) {
      slot++;
    }
    return slot;
  }

  private void prefetchSlots() {
    if (nativeAddress != 0) {
      Prefetcher.loadRegion(nativeAddress, nativeAddress + (getSlotCount() - 1L) * SLOT_BYTES);
    }
  }

  private void fillEmptySlot(long keyHash, long entry) {
    int slot = getHomeSlot(keyHash);
    while (getEntry(slot) != Entries.NONE) {
      slot = wrapSlot(slot + 1);
    }
    setSlot(slot, keyHash, entry);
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

  private void setSlot(int slot, long keyHash, long entry) {
    setWord(slot * SLOT_BYTES, keyHash);
    setEntry(slot, entry);
  }

  private void allocateSlots(SlabAllocator allocator, int newSlotBits) {
    slotBits = newSlotBits;
    address = allocator.allocate(SLOT_BYTES << newSlotBits);
    buffer = allocator.getBuffer(address);
    baseOffset = SlabAllocator.getOffset(address);
    nativeAddress = allocator.isOffHeap() ? allocator.getNativeAddress(address) : 0;
    summaries.setSlots(start, getEnd(), nativeAddress, slotBits);
    for (int slot = 0; slot < getSlotCount(); slot++) {
      setSlot(slot, 0, Entries.NONE);
    }
  }
}
