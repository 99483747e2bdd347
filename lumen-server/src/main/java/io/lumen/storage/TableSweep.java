package io.lumen.storage;

import io.lumen.protocol.Positions;
import io.lumen.storage.Entries.AgeFilter;
import io.lumen.storage.PartitionIndex.SlotVisitor;
import java.util.Objects;

/**
 * One incremental pass over a table that keeps changing.
 *
 * <p>Invariant: every key that is present throughout the pass is visited at least once. The cursor
 * is a position, not a slot, so that it stays valid when an index grows.
 */
final class TableSweep {
  private static final int STEP_SLOTS = 1024;

  private final RecordTable table;
  private final SlotVisitor visitor;
  private long cursor;

  /** The slots that the pass may still scan; negative after a step that exceeded it. */
  private long slotBudget;

  TableSweep(RecordTable table, SlotVisitor visitor) {
    this.table = table;
    this.visitor = visitor;
  }

  /**
   * Scans about {@code slotCount} more slots, and returns whether the pass is complete. If the
   * visitor stops a step, the next call repeats that step.
   */
  boolean advance(long slotCount, AgeFilter filter) {
    slotBudget = Math.min(slotBudget, 0) + slotCount;
    while (true) {
      int partition = table.findUsedPartition(Positions.getPartition(cursor));
      if (partition < 0) {
        return true;
      }
      if (slotBudget <= 0) {
        return false;
      }
      PartitionIndex index = Objects.requireNonNull(table.getIndex(partition));
      long start = Positions.getStart(partition);
      long from = Math.max(cursor - start, 0);
      long to = Math.min(from + STEP_SLOTS * index.getPositionsPerSlot(), Positions.getStart(1));
      if (!index.scan(from, to, filter, visitor)) {
        return false;
      }
      cursor = start + to;
      slotBudget -= Math.min(STEP_SLOTS, index.getSlotCount());
    }
  }
}
