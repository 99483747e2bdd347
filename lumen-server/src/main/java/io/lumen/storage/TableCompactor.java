package io.lumen.storage;

import io.lumen.network.Scheduler;
import io.lumen.storage.Entries.AgeFilter;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Releases the sparse pages that changed value sizes and dropped partitions leave behind. */
final class TableCompactor {
  private static final int STEP_SLOTS = 4096;
  private static final long STEP_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** Above this fraction of the memory limit, compaction is thorough. */
  private static final double NEARLY_FULL_FRACTION = 3.0 / 4;

  /** The fraction of the memory limit that free chunks may take in a nearly full table. */
  private static final double MAX_FREE_FRACTION = 1.0 / 16;

  /** The same after a replay, whose threads and order leave other free chunks than the writes. */
  private static final double MAX_REPLAYED_FREE_FRACTION = 1.0 / 256;

  private final SpaceTables tables;
  private final SlabAllocator allocator;
  private final PartitionReclaimer reclaimer;
  private final long memoryLimitBytes;
  private final Scheduler eventLoop;
  private @Nullable SpaceSweep sweep;
  private boolean isStepScheduled;
  private boolean isClosed;

  /** The table's memory at which the current step ends. */
  private long minMemoryBytes;

  TableCompactor(
      SpaceTables tables,
      SlabAllocator allocator,
      PartitionReclaimer reclaimer,
      long memoryLimitBytes,
      Scheduler eventLoop) {
    this.tables = tables;
    this.allocator = allocator;
    this.reclaimer = reclaimer;
    this.memoryLimitBytes = memoryLimitBytes;
    this.eventLoop = eventLoop;
  }

  /** Does a bounded amount of work, if there is any, and schedules the rest. */
  void runStep() {
    allocator.promotePages();
    if ((advanceSweep(MAX_FREE_FRACTION) || !reclaimer.isIdle()) && !isStepScheduled) {
      isStepScheduled = true;
      eventLoop.schedule(STEP_DELAY_NANOS, this::runScheduledStep);
    }
  }

  /** Returns whether a nearly full table has too many free chunks. */
  boolean isCompactionDue() {
    long freeBytes = allocator.getMemoryBytes() - allocator.getAllocatedBytes();
    return isNearlyFull() && freeBytes > memoryLimitBytes * MAX_FREE_FRACTION;
  }

  /** Returns the size of the free chunks that {@link #compactReplayedTable} always tolerates. */
  long getMaxReplayedFreeBytes() {
    return (long) (memoryLimitBytes * MAX_REPLAYED_FREE_FRACTION);
  }

  /** Runs whole sweeps, if a replay could otherwise exceed the memory limit. */
  void compactNearlyFullTable() {
    if (isNearlyFull()) {
      compactTable(MAX_FREE_FRACTION);
    }
  }

  /** Runs whole sweeps, so that a restart does not make the table full. */
  void compactReplayedTable() {
    compactTable(MAX_REPLAYED_FREE_FRACTION);
  }

  /** Runs whole sweeps for as long as they release memory. */
  private void compactTable(double maxFreeFraction) {
    long previousBytes = Long.MAX_VALUE;
    while (allocator.getMemoryBytes() < previousBytes) {
      previousBytes = allocator.getMemoryBytes();
      do {
        advanceSweep(maxFreeFraction);
      } while (sweep != null);
    }
  }

  void close() {
    isClosed = true;
  }

  private void runScheduledStep() {
    isStepScheduled = false;
    if (!isClosed) {
      runStep();
    }
  }

  private boolean isNearlyFull() {
    return allocator.getMemoryBytes() > memoryLimitBytes * NEARLY_FULL_FRACTION;
  }

  private boolean startEvacuation(double maxFreeFraction) {
    // A catch-up can take the table beyond its limit.
    long sizeBytes = Math.max(memoryLimitBytes, allocator.getMemoryBytes());
    return (isNearlyFull() && allocator.startFullEvacuation((long) (sizeBytes * maxFreeFraction)))
        || allocator.startEvacuation();
  }

  /** Returns whether there was work. */
  private boolean advanceSweep(double maxFreeFraction) {
    minMemoryBytes = allocator.getMemoryBytes() - SlabAllocator.MAX_STEP_RELEASE_BYTES;
    if (sweep == null && reclaimer.isIdle() && startEvacuation(maxFreeFraction)) {
      sweep = new SpaceSweep(tables, this::evacuateSlot);
    }
    if (sweep == null) {
      return false;
    }
    if (sweep.scanSlots(STEP_SLOTS, AgeFilter.ALL)) {
      sweep = null;
    }
    return true;
  }

  private boolean evacuateSlot(
      int spaceId, RecordTable table, SubTable subTable, int slot, long entry) {
    if (allocator.isEvacuating(subTable.getAddress())) {
      subTable.move(allocator);
    }
    table.evacuateRecord(subTable, slot, entry);
    return allocator.getMemoryBytes() > minMemoryBytes;
  }
}
