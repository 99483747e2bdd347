package io.lumen.storage;

import io.lumen.protocol.Positions;
import io.lumen.protocol.RecordBatch;

/**
 * The records of one of a store's {@link KeySpaces}, for reading. Intervals are {@code [from, to)}
 * in {@link Positions}, and the methods equal those of {@link RecordStore}.
 */
public final class KeySpace {
  final RecordTable table;
  private final IntervalQueries intervals;

  KeySpace(SlabAllocator allocator) {
    table = new RecordTable(allocator);
    intervals = new IntervalQueries(table);
  }

  public long getRecordCount() {
    return table.getRecordCount();
  }

  public long getRecordBytes() {
    return table.getRecordBytes();
  }

  public long countReadings(int partition) {
    return table.countReadings(partition);
  }

  public long getDigest(int partition) {
    return table.getDigest(partition);
  }

  public long limitInterval(long from, long to, int maxRecords, int maxBytes) {
    return intervals.limit(from, to, maxRecords, maxBytes);
  }

  /** The visitor's commit numbers have no meaning. */
  public void visit(long from, long to, RecordVisitor visitor) {
    intervals.visit(from, to, 0, visitor);
  }

  /** The visitor's commit numbers have no meaning. */
  public void lookUp(RecordBatch keys, LookupVisitor visitor) {
    for (int index = 0; index < keys.getCount(); index++) {
      long entry = table.findNextEntry(keys, index);
      if (entry == Entries.NONE) {
        visitor.visit(index, null, 0, 0);
      } else {
        visitor.visit(index, table.getBuffer(entry), RecordTable.getOffset(entry), 0);
      }
    }
  }
}
