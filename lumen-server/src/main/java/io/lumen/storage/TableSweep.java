package io.lumen.storage;

import io.lumen.protocol.Positions;
import io.lumen.storage.Entries.AgeFilter;
import io.lumen.storage.SubTable.SlotVisitor;
import org.jspecify.annotations.Nullable;

/**
 * One incremental pass over a table that keeps changing.
 *
 * <p>Invariant: every key that is present throughout the pass is visited at least once. The cursor
 * is a position, not a slot, so that it stays valid when a sub-table grows or splits.
 */
final class TableSweep {
  private final RecordTable table;
  private final SlotVisitor visitor;
  private long cursor;

  /** The slots that the pass may still scan; negative after a step that exceeded it. */
  private long slotBudget;

  /** Where the visitor stopped. Keys keep their slots until the sub-table grows or splits. */
  private record Stop(SubTable subTable, int slotCount, int slot) {
    int getStartSlot(SubTable current) {
      return current.equals(subTable) && current.getSlotCount() == slotCount ? slot : 0;
    }
  }

  private @Nullable Stop stop;

  TableSweep(RecordTable table, SlotVisitor visitor) {
    this.table = table;
    this.visitor = visitor;
  }

  /**
   * Scans about {@code slotCount} more slots, and returns whether the pass is complete. If the
   * visitor stops, the next call repeats that slot.
   */
  boolean scanSlots(long slotCount, AgeFilter filter) {
    slotBudget += slotCount;
    while (true) {
      cursor = table.skipEmptyPartitions(cursor);
      if (cursor == Positions.END) {
        return true;
      }
      SubTable subTable = table.getSubTable(cursor);
      if (slotBudget <= 0) {
        return false;
      }
      int slot =
          subTable.visitSlots(stop == null ? 0 : stop.getStartSlot(subTable), filter, visitor);
      if (slot < subTable.getSlotCount()) {
        stop = new Stop(subTable, subTable.getSlotCount(), slot);
        slotBudget = Math.min(slotBudget, subTable.getSlotCount());
        return false;
      }
      cursor = subTable.getEnd();
      slotBudget -= subTable.getSlotCount();
    }
  }
}
