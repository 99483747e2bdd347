package io.lumen.storage;

import io.lumen.protocol.Positions;

/** Frees the chunks of one removed partition, slot by slot. */
final class IndexReleaser {
  private final SlabAllocator allocator;
  private final PartitionIndex index;

  /** The start of the current sub-table, relative to its partition. */
  private long position;

  private int slot;
  private boolean isComplete;

  IndexReleaser(SlabAllocator allocator, PartitionIndex index) {
    this.allocator = allocator;
    this.index = index;
  }

  boolean isComplete() {
    return isComplete;
  }

  void freeAllSlots() {
    while (!isComplete) {
      freeNextSlot();
    }
  }

  void freeNextSlot() {
    SubTable subTable = index.getSubTable(position);
    long entry = subTable.getEntry(slot++);
    if (entry != Entries.NONE) {
      allocator.free(Entries.getAddress(entry));
    }
    if (slot == subTable.getSlotCount()) {
      allocator.free(subTable.getAddress());
      slot = 0;
      position = subTable.getEnd() % Positions.getStart(1);
      isComplete = position == 0;
    }
  }
}
