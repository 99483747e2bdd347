package io.lumen.storage;

import io.lumen.protocol.Positions;
import io.lumen.storage.Entries.AgeFilter;
import java.nio.ByteBuffer;
import org.agrona.UnsafeApi;

/**
 * The hash index of one partition: 16-byte slots of key hash and {@link Entries entry}.
 *
 * <p>A key's home slot is given by the top bits of its hash, and collisions probe linearly, so an
 * interval of {@link Positions} is nearly a range of slots. Keys are never removed one by one, and
 * at least one slot is always empty.
 */
final class PartitionIndex {
  /** Receives the occupied slots of a scan, and returns whether to continue. */
  @FunctionalInterface
  interface SlotVisitor {
    boolean visit(PartitionIndex index, int slot, long entry);
  }

  static final int SLOT_BYTES = 16;
  static final int ENTRY_OFFSET = 8;
  private static final int MIN_SLOT_BITS = 2;

  /** The largest index that fits in one buffer. */
  private static final int MAX_SLOT_BITS = 26;

  private final PartitionSummaries summaries;
  private final int partition;
  private long address;
  private ByteBuffer buffer;
  private int baseOffset;

  /** The first slot in the process's memory, which saves the buffer's checks; 0 on the heap. */
  private long nativeAddress;

  private int slotBits;
  private int recordCount;
  private long recordBytes;

  PartitionIndex(SlabAllocator allocator, PartitionSummaries summaries, int partition) {
    this.summaries = summaries;
    this.partition = partition;
    allocateSlots(allocator, MIN_SLOT_BITS);
  }

  long getAddress() {
    return address;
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
    return summaries.getDigest(partition);
  }

  /** Returns how many positions share one home slot. */
  long getPositionsPerSlot() {
    return 1L << (Positions.HASH_BITS - slotBits);
  }

  int getHomeSlot(long keyHash) {
    return (int) (keyHash >>> (Long.SIZE - slotBits));
  }

  int wrapSlot(int slot) {
    return slot & (getSlotCount() - 1);
  }

  long getKeyHash(int slot) {
    return getWord(slot * SLOT_BYTES);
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

  /** Fills an empty slot. The caller then checks {@link #isOverloaded}. */
  void insert(int slot, long keyHash, long entry) {
    setSlot(slot, keyHash, entry);
    recordCount++;
  }

  void updateSummary(int addedBytes, long digestChange) {
    recordBytes += addedBytes;
    summaries.changeDigest(partition, digestChange);
  }

  /**
   * The highest load is 5/8 to 3/4, depending on the partition. Partitions fill at the same rate,
   * and would otherwise all ask for new memory at the same moment.
   */
  boolean isOverloaded() {
    return recordCount > (long) getSlotCount() * (192 - partition % 32) / 256;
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
        long keyHash = oldBuffer.getLong(offset);
        int slot = getHomeSlot(keyHash);
        while (getEntry(slot) != Entries.NONE) {
          slot = wrapSlot(slot + 1);
        }
        setSlot(slot, keyHash, entry);
      }
    }
    allocator.free(oldAddress);
  }

  /**
   * Visits the keys whose position, relative to the start of the partition, is in the non-empty
   * interval {@code [from, to)} and whose entry passes the filter. Returns false if the visitor
   * stopped the scan.
   */
  boolean scan(long from, long to, AgeFilter filter, SlotVisitor visitor) {
    int firstSlot = (int) (from >>> (Positions.HASH_BITS - slotBits));
    int lastHomeSlot = (int) ((to - 1) >>> (Positions.HASH_BITS - slotBits));
    int slotCount = getSlotCount();
    if (nativeAddress != 0) {
      Prefetcher.loadRegion(getNativeAddress(firstSlot), getNativeAddress(lastHomeSlot));
    }
    for (int unwrappedSlot = firstSlot; unwrappedSlot < firstSlot + slotCount; unwrappedSlot++) {
      unwrappedSlot = skipRejectedSlots(unwrappedSlot, lastHomeSlot, filter);
      int slot = unwrappedSlot & (slotCount - 1);
      long entry = getEntry(slot);
      if (filter.accepts(entry)) {
        long position = Positions.compute(0, getKeyHash(slot));
        if (position >= from && position < to && !visitor.visit(this, slot, entry)) {
          return false;
        }
      } else if (unwrappedSlot >= lastHomeSlot && entry == Entries.NONE) {
        break;
      }
    }
    return true;
  }

  /** A loop with no call in it, so that the compiler keeps the fields in registers. */
  private int skipRejectedSlots(int startSlot, int endSlot, AgeFilter filter) {
    int slot = startSlot;
    while (slot < endSlot && !filter.accepts(getEntry(slot))) {
      slot++;
    }
    return slot;
  }

  private long getNativeAddress(int slot) {
    return nativeAddress + (long) slot * SLOT_BYTES;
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
    summaries.setSlots(partition, nativeAddress, slotBits);
    for (int slot = 0; slot < getSlotCount(); slot++) {
      setSlot(slot, 0, Entries.NONE);
    }
  }
}
