package io.lumen.storage;

import io.lumen.storage.Entries.AgeFilter;
import java.util.Map;

/** A {@link TableSweep} over each of the {@link SpaceTables} in turn, with the same invariant. */
final class SpaceSweep {
  /** Receives a slot of the table with this ID, and returns false to stop at it. */
  interface Visitor {
    boolean visit(int spaceId, RecordTable table, SubTable subTable, int slot, long entry);
  }

  private final SpaceTables tables;
  private final Visitor visitor;
  private int spaceId = SpaceTables.LIVE_ID;
  private TableSweep sweep;

  SpaceSweep(SpaceTables tables, Visitor visitor) {
    this.tables = tables;
    this.visitor = visitor;
    sweep = createSweep(tables.getLiveTable());
  }

  /** See {@link TableSweep#scanSlots}. */
  boolean scanSlots(long slotCount, AgeFilter filter) {
    while (sweep.scanSlots(slotCount, filter)) {
      Map.Entry<Integer, KeySpace> next = tables.findSpaceAfter(spaceId);
      if (next == null) {
        return true;
      }
      spaceId = next.getKey();
      sweep = createSweep(next.getValue().table);
    }
    return false;
  }

  private TableSweep createSweep(RecordTable table) {
    return new TableSweep(
        table, (subTable, slot, entry) -> visitor.visit(spaceId, table, subTable, slot, entry));
  }
}
