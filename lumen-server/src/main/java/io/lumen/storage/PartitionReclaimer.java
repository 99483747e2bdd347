package io.lumen.storage;

import io.lumen.network.Scheduler;
import io.lumen.protocol.Positions;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/** Frees the chunks of removed partitions, in bounded steps on the event loop. */
final class PartitionReclaimer {
  private static final int STEP_SLOTS = 4096;
  private static final long STEP_DELAY_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  private final SlabAllocator allocator;
  private final Scheduler eventLoop;

  /** A step is scheduled while this is not empty. */
  private final ArrayDeque<PartitionIndex> indexes = new ArrayDeque<>();

  /** The start of the current sub-table of the first index, relative to its partition. */
  private long position;

  private int slot;

  PartitionReclaimer(SlabAllocator allocator, Scheduler eventLoop) {
    this.allocator = allocator;
    this.eventLoop = eventLoop;
  }

  void addIndex(PartitionIndex index) {
    if (isIdle()) {
      eventLoop.schedule(STEP_DELAY_NANOS, this::runStep);
    }
    indexes.addLast(index);
  }

  /** Frees the chunks of {@code index} before it returns. */
  void freeIndex(PartitionIndex index) {
    indexes.addLast(index);
    while (!isIdle()) {
      freeNextSlot();
    }
  }

  boolean isIdle() {
    return indexes.isEmpty();
  }

  /** Leaves the remaining chunks to {@link SlabAllocator#close}. */
  void close() {
    indexes.clear();
  }

  private void runStep() {
    long minMemoryBytes = allocator.getMemoryBytes() - SlabAllocator.MAX_STEP_RELEASE_BYTES;
    for (int count = 0;
        count < STEP_SLOTS && !isIdle() && allocator.getMemoryBytes() > minMemoryBytes;
        count++) {
      freeNextSlot();
    }
    if (!isIdle()) {
      eventLoop.schedule(STEP_DELAY_NANOS, this::runStep);
    }
  }

  private void freeNextSlot() {
    SubTable subTable = indexes.getFirst().getSubTable(position);
    long entry = subTable.getEntry(slot++);
    if (entry != Entries.NONE) {
      allocator.free(Entries.getAddress(entry));
    }
    if (slot == subTable.getSlotCount()) {
      allocator.free(subTable.getAddress());
      slot = 0;
      position = subTable.getEnd() % Positions.getStart(1);
      if (position == 0) {
        indexes.removeFirst();
      }
    }
  }
}
