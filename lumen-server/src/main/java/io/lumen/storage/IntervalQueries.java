package io.lumen.storage;

import io.lumen.protocol.Positions;
import io.lumen.protocol.Records;
import io.lumen.storage.Entries.ChangeFilter;
import java.util.Arrays;
import java.util.function.LongToIntFunction;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Summarizes and traverses intervals of {@link Positions} in a table. A visitor must not start
 * another query.
 *
 * <p>Whole partitions and sub-tables have stored totals, so a summary scans only the two sub-tables
 * at the ends of its interval, and once each that has just split.
 */
final class IntervalQueries {
  /** The totals of the part of an interval that ends at {@code end}. */
  private static final class Part {
    long end;
    long recordCount;
    long recordBytes;
    long digest;

    void setTotals(long newEnd, long newRecordCount, long newRecordBytes, long newDigest) {
      end = newEnd;
      recordCount = newRecordCount;
      recordBytes = newRecordBytes;
      digest = newDigest;
    }
  }

  /** 4 MiB of index, which takes about half a millisecond. */
  private static final int MAX_CHANGE_SCAN_SLOTS = 1 << 18;

  private final RecordTable table;
  private final ChangePage changePage;
  private final Part part = new Part();
  private final long[] prefetchedEntries = new long[FastPath.KEY_COUNT];

  /** The result of {@link #collectSlots}. */
  private int[] slots = new int[0];

  /** What {@link #slots} holds. A sub-table's keys keep their slots while its count is the same. */
  private record SlotQuery(SubTable subTable, int recordCount, long from, long to) {}

  private @Nullable SlotQuery slotQuery;
  private int collectedCount;

  IntervalQueries(RecordTable table) {
    this.table = table;
    changePage = table.createChangePage();
  }

  long computeDigest(long from, long to) {
    long digest = 0;
    for (long position = from; findPart(position, to, true); position = part.end) {
      digest ^= part.digest;
    }
    return digest;
  }

  long countRecords(long from, long to) {
    long recordCount = 0;
    for (long position = from; findPart(position, to, false); position = part.end) {
      recordCount += part.recordCount;
    }
    return recordCount;
  }

  long countRecordBytes(long from, long to) {
    long recordBytes = 0;
    for (long position = from; findPart(position, to, true); position = part.end) {
      recordBytes += part.recordBytes;
    }
    return recordBytes;
  }

  /** Scans a sub-table that spans several children only once. */
  long[] computeChildDigests(long from, long to) {
    long[] starts = new long[Positions.FANOUT + 1];
    Arrays.setAll(starts, child -> Positions.getChildStart(from, to, child));
    long[] digests = new long[Positions.FANOUT];
    if (Positions.getPartition(from) != Positions.getPartition(to - 1)
        || estimateSubTableCount(from, to) >= Positions.FANOUT) {
      Arrays.setAll(digests, child -> computeDigest(starts[child], starts[child + 1]));
      return digests;
    }
    visitInterval(
        from,
        to,
        (subTable, slot) -> {
          int child = 0;
          while (starts[child + 1] <= subTable.getPosition(slot)) {
            child++;
          }
          digests[child] ^= computeRecordDigest(subTable, slot);
        });
    return digests;
  }

  /** See {@link RecordStore#getCoveringDigests}. */
  long[] computeCoveringDigests(long from, long to) {
    long[] digests = new long[Positions.FANOUT];
    for (int child = 0; child < Positions.FANOUT; child++) {
      long start = table.skipEmptyPartitions(Positions.getChildStart(from, to, child));
      long end = Positions.getChildStart(from, to, child + 1);
      if (start < end) {
        boolean isEndStored = table.skipEmptyPartitions(end - 1) < end;
        digests[child] =
            computeDigest(
                table.getSubTable(start).getStart(),
                isEndStored ? table.getSubTable(end - 1).getEnd() : end);
      }
    }
    return digests;
  }

  /** See {@link RecordStore#countCoveringDigestReads}. */
  long countCoveringDigestReads(long from, long to) {
    long readCount = 0;
    if (Positions.getPartition(from) == Positions.getPartition(to - 1)) {
      for (long position = table.skipEmptyPartitions(from); position < to; ) {
        SubTable subTable = table.getSubTable(position);
        readCount += subTable.hasTotals() ? 1 : subTable.getRecordCount();
        position = subTable.getEnd();
      }
    }
    return readCount;
  }

  /** Extrapolates from the first {@link Positions#FANOUT} sub-tables of a part of one partition. */
  private long estimateSubTableCount(long from, long to) {
    long position = table.skipEmptyPartitions(from);
    int count = 0;
    for (; position < to && count < Positions.FANOUT; count++) {
      position = table.getSubTable(position).getEnd();
    }
    return position >= to ? count : count * (to - from) / (position - from);
  }

  void visit(long from, long to, long openCommit, RecordVisitor visitor) {
    visitInterval(from, to, createSlotVisitor(openCommit, visitor));
  }

  /**
   * See {@link RecordStore#collectChanges}. Chunk sizes count toward {@code maxBytes}, so it reads
   * no record.
   */
  ChangePage collectChanges(
      long from, long to, ChangeFilter filter, long pendingCommit, long maxRecords, long maxBytes) {
    changePage.clear(filter.openCommit());
    part.setTotals(to, 0, 0, 0);
    long position = table.skipEmptyPartitions(from);
    for (long slotCount = 0; position < part.end && slotCount < MAX_CHANGE_SCAN_SLOTS; ) {
      int partition = Positions.getPartition(position);
      if (table.pollLastChangeCommit(partition, pendingCommit) <= filter.afterCommit()) {
        position = table.skipEmptyPartitions(Positions.getStart(partition + 1));
        continue;
      }
      SubTable subTable = table.getSubTable(position);
      int count = collectChangedSlots(subTable, position, to, filter);
      long visitedCount = part.recordCount;
      long visitedBytes = part.recordBytes;
      part.recordCount += count;
      for (int index = 0; index < count; index++) {
        part.recordBytes += table.getChunkBytes(subTable.getEntry(slots[index]));
      }
      if (!isPartWithin(maxRecords, maxBytes)) {
        part.end =
            limitCollectedSlots(
                subTable,
                count,
                position,
                Math.min(to, subTable.getEnd()),
                maxRecords - visitedCount,
                maxBytes - visitedBytes,
                visitedCount == 0,
                table::getChunkBytes);
        count = collectChangedSlots(subTable, position, part.end, filter);
      }
      changePage.addSlots(subTable, slots, count);
      slotCount += subTable.getSlotCount();
      position = table.skipEmptyPartitions(subTable.getEnd());
    }
    changePage.setEnd(Math.min(position, part.end));
    return changePage;
  }

  private ObjIntConsumer<SubTable> createSlotVisitor(long openCommit, RecordVisitor visitor) {
    return (subTable, slot) -> {
      long entry = subTable.getEntry(slot);
      long commit = Entries.getRequiredCommit(entry, openCommit);
      visitor.visit(table.getBuffer(entry), RecordTable.getOffset(entry), commit);
    };
  }

  private void visitInterval(long from, long to, ObjIntConsumer<SubTable> slotVisitor) {
    for (long position = table.skipEmptyPartitions(from); position < to; ) {
      SubTable subTable = table.getSubTable(position);
      visitSlots(subTable, collectSlots(subTable, from, to), slotVisitor);
      position = table.skipEmptyPartitions(subTable.getEnd());
    }
  }

  /** Extends the interval by partitions, then by sub-tables, and then by records. */
  long limit(long from, long to, long maxRecords, long maxBytes) {
    long recordCount = 0;
    long recordBytes = 0;
    for (long position = table.skipEmptyPartitions(from);
        findPart(position, to, false);
        position = table.skipEmptyPartitions(part.end)) {
      if (!isPartWithin(maxRecords - recordCount, maxBytes - recordBytes)) {
        SubTable subTable = table.getSubTable(position);
        long end = Math.min(to, subTable.getEnd());
        findPart(position, end, false);
        findPart(position, end, part.recordCount <= maxRecords - recordCount);
        if (!isPartWithin(maxRecords - recordCount, maxBytes - recordBytes)) {
          return limitCollectedSlots(
              subTable,
              collectSlots(subTable, position, end),
              position,
              end,
              maxRecords - recordCount,
              maxBytes - recordBytes,
              recordCount == 0,
              this::getRecordSize);
        }
      }
      recordCount += part.recordCount;
      recordBytes += part.recordBytes;
    }
    return to;
  }

  private boolean isPartWithin(long maxRecords, long maxBytes) {
    return part.recordCount <= maxRecords && part.recordBytes <= maxBytes;
  }

  /**
   * Returns the position of the first record in {@link #slots} that exceeds a limit, or {@code to}.
   *
   * @param includesFirst whether the records of the first position are exempt from the limits
   */
  private long limitCollectedSlots(
      SubTable subTable,
      int slotCount,
      long from,
      long to,
      long maxRecords,
      long maxBytes,
      boolean includesFirst,
      LongToIntFunction entrySize) {
    int slotBits = subTable.getSlotBits();
    // Only a narrow sub-table has many slots, so an offset and a slot fit in one word.
    long[] offsetsAndSlots = new long[slotCount];
    Arrays.setAll(
        offsetsAndSlots,
        index -> (subTable.getPosition(slots[index]) - from) << slotBits | slots[index]);
    Arrays.sort(offsetsAndSlots);
    long recordBytes = 0;
    for (int index = 0; index < offsetsAndSlots.length; index++) {
      long offset = offsetsAndSlots[index] >>> slotBits;
      long entry = subTable.getEntry(subTable.wrapSlot((int) offsetsAndSlots[index]));
      recordBytes += entrySize.applyAsInt(entry);
      boolean isExempt = includesFirst && offset == offsetsAndSlots[0] >>> slotBits;
      if ((index >= maxRecords || recordBytes > maxBytes) && !isExempt) {
        return from + offset;
      }
    }
    return to;
  }

  /**
   * Sets {@link #part} to the first partition, sub-table or piece of a sub-table in the interval.
   * Returns false if there is none.
   *
   * @param readsRecords if false, a part without stored totals gets no digest, and {@link
   *     Long#MAX_VALUE} bytes
   */
  private boolean findPart(long from, long to, boolean readsRecords) {
    long start = table.skipEmptyPartitions(from);
    if (start >= to) {
      return false;
    }
    int partition = Positions.getPartition(start);
    PartitionIndex index = table.getIndex(partition);
    long partitionEnd = Positions.getStart(partition + 1);
    if (start == Positions.getStart(partition) && to >= partitionEnd) {
      part.setTotals(
          partitionEnd, index.getRecordCount(), index.getRecordBytes(), table.getDigest(partition));
      return true;
    }
    SubTable subTable = index.getSubTable(start);
    if (start == subTable.getStart() && to >= subTable.getEnd()) {
      if (readsRecords) {
        index.computeTotals(subTable);
      }
      part.setTotals(
          subTable.getEnd(),
          subTable.getRecordCount(),
          subTable.hasTotals() ? subTable.getRecordBytes() : Long.MAX_VALUE,
          subTable.getDigest());
      return true;
    }
    int recordCount = collectSlots(subTable, start, to);
    part.setTotals(
        Math.min(to, subTable.getEnd()), recordCount, readsRecords ? 0 : Long.MAX_VALUE, 0);
    if (readsRecords) {
      visitSlots(subTable, recordCount, this::addToPart);
    }
    return true;
  }

  private void addToPart(SubTable subTable, int slot) {
    part.recordBytes += getRecordSize(subTable.getEntry(slot));
    part.digest ^= computeRecordDigest(subTable, slot);
  }

  private int getRecordSize(long entry) {
    return Records.getSize(table.getBuffer(entry), RecordTable.getOffset(entry));
  }

  private long computeRecordDigest(SubTable subTable, int slot) {
    long entry = subTable.getEntry(slot);
    return RecordTable.computeDigest(
        subTable.getKeyHash(slot), table.getBuffer(entry), RecordTable.getOffset(entry));
  }

  /** Callers limit, count and visit the same interval in turn, which takes only one scan. */
  private int collectSlots(SubTable subTable, long from, long to) {
    ensureSlotCapacity(subTable);
    var query = new SlotQuery(subTable, subTable.getRecordCount(), from, to);
    if (!query.equals(slotQuery)) {
      slotQuery = query;
      collectedCount = subTable.collectSlots(from, to, slots);
    }
    return collectedCount;
  }

  private int collectChangedSlots(SubTable subTable, long from, long to, ChangeFilter filter) {
    ensureSlotCapacity(subTable);
    slotQuery = null;
    return subTable.collectChangedSlots(from, to, filter, slots);
  }

  private void ensureSlotCapacity(SubTable subTable) {
    if (slots.length < subTable.getSlotCount()) {
      slots = new int[subTable.getSlotCount()];
    }
  }

  /**
   * Visits the collected slots in groups, so that the cache misses on their records overlap. Even a
   * version needs the end of its record, where the trailer is.
   */
  private void visitSlots(SubTable subTable, int slotCount, ObjIntConsumer<SubTable> visitor) {
    for (int start = 0; start < slotCount; start += prefetchedEntries.length) {
      int groupCount = Math.min(prefetchedEntries.length, slotCount - start);
      for (int index = 0; index < groupCount; index++) {
        prefetchedEntries[index] = subTable.getEntry(slots[start + index]);
      }
      table.prefetchRecords(prefetchedEntries, groupCount, Prefetcher.MAX_RANGE_BYTES);
      for (int index = 0; index < groupCount; index++) {
        visitor.accept(subTable, slots[start + index]);
      }
    }
  }
}
