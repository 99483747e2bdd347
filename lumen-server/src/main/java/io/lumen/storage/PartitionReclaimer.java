package io.lumen.storage;

import io.lumen.network.Scheduler;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/** Frees the chunks of removed partitions, in bounded steps on the event loop. */
final class PartitionReclaimer {
  private static final int STEP_SLOTS = 4096;
  private static final long STEP_DELAY_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  private final SlabAllocator allocator;
  private final Scheduler eventLoop;

  /** A step is scheduled while this is not empty. */
  private final ArrayDeque<IndexReleaser> releasers = new ArrayDeque<>();

  PartitionReclaimer(SlabAllocator allocator, Scheduler eventLoop) {
    this.allocator = allocator;
    this.eventLoop = eventLoop;
  }

  void addIndex(PartitionIndex index) {
    if (isIdle()) {
      eventLoop.schedule(STEP_DELAY_NANOS, this::runStep);
    }
    releasers.addLast(new IndexReleaser(allocator, index));
  }

  boolean isIdle() {
    return releasers.isEmpty();
  }

  /** Leaves the remaining chunks to {@link SlabAllocator#close}. */
  void close() {
    releasers.clear();
  }

  private void runStep() {
    long minMemoryBytes = allocator.getMemoryBytes() - SlabAllocator.MAX_STEP_RELEASE_BYTES;
    for (int count = 0;
        count < STEP_SLOTS && !isIdle() && allocator.getMemoryBytes() > minMemoryBytes;
        count++) {
      releasers.getFirst().freeNextSlot();
      if (releasers.getFirst().isComplete()) {
        releasers.removeFirst();
      }
    }
    if (!isIdle()) {
      eventLoop.schedule(STEP_DELAY_NANOS, this::runStep);
    }
  }
}
