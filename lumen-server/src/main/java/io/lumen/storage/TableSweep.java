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
  private final int[] slots = new int[FastPath.KEY_COUNT];
  private final long[] entries = new long[FastPath.KEY_COUNT];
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
      int slot = visitSlots(subTable, stop == null ? 0 : stop.getStartSlot(subTable), filter);
      if (slot < subTable.getSlotCount()) {
        stop = new Stop(subTable, subTable.getSlotCount(), slot);
        slotBudget = Math.min(slotBudget, subTable.getSlotCount());
        return false;
      }
      cursor = subTable.getEnd();
      slotBudget -= subTable.getSlotCount();
    }
  }

  /**
   * Visits slots in groups, so that the cache misses on their records overlap. Returns the slot at
   * which the visitor stopped, or else the slot count.
   */
  private int visitSlots(SubTable subTable, int startSlot, AgeFilter filter) {
    for (int nextSlot = startSlot; ; nextSlot = slots[slots.length - 1] + 1) {
      int count = subTable.collectAcceptedSlots(nextSlot, filter, slots);
      for (int index = 0; index < count; index++) {
        entries[index] = subTable.getEntry(slots[index]);
      }
      table.prefetchRecords(entries, count, Prefetcher.MAX_RANGE_BYTES);
      for (int index = 0; index < count; index++) {
        if (!visitor.visit(subTable, slots[index], entries[index])) {
          return slots[index];
        }
      }
      if (count < slots.length) {
        return subTable.getSlotCount();
      }
    }
  }
}
