package io.lumen.storage;

import io.lumen.storage.Entries.AgeFilter;
import org.jspecify.annotations.Nullable;

/** Releases the sparse pages that changed value sizes and dropped partitions leave behind. */
final class TableCompactor {
  private static final int STEP_SLOTS = 4096;

  private final RecordTable table;
  private final SlabAllocator allocator;
  private @Nullable TableSweep sweep;

  TableCompactor(RecordTable table, SlabAllocator allocator) {
    this.table = table;
    this.allocator = allocator;
  }

  /** Does a bounded amount of work, if there is any. */
  void advance() {
    allocator.promotePages();
    if (sweep == null && allocator.startEvacuation()) {
      sweep = new TableSweep(table, this::evacuateSlot);
    }
    if (sweep != null && sweep.advance(STEP_SLOTS, AgeFilter.ALL)) {
      sweep = null;
    }
  }

  private boolean evacuateSlot(PartitionIndex index, int slot, long entry) {
    if (allocator.isEvacuating(index.getAddress())) {
      index.move(allocator);
    }
    table.evacuateRecord(index, slot, entry);
    return true;
  }
}
