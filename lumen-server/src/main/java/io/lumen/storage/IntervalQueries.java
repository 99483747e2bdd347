package io.lumen.storage;

import io.lumen.protocol.Positions;
import io.lumen.protocol.Records;
import io.lumen.storage.Entries.AgeFilter;
import io.lumen.storage.PartitionIndex.SlotVisitor;
import java.nio.ByteBuffer;
import java.util.Objects;

/**
 * Summarizes and traverses intervals of {@link Positions} in a table. A visitor must not start
 * another query.
 */
final class IntervalQueries {
  /** The totals of an interval. */
  static final class Summary {
    long recordCount;
    long recordBytes;
    long digest;
  }

  /** Receives the part of an interval in one partition, relative to the partition's start. */
  @FunctionalInterface
  private interface PartVisitor {
    void visit(PartitionIndex index, long from, long to);
  }

  private static final long PARTITION_WIDTH = Positions.getStart(1);
  private static final int LIMIT_STEP_SLOTS = 64;

  private final RecordTable table;

  // The occupied slots that a scan has found and not yet visited.
  private final int[] foundSlots = new int[FastPath.KEY_COUNT];
  private final long[] foundEntries = new long[FastPath.KEY_COUNT];
  private int foundCount;

  IntervalQueries(RecordTable table) {
    this.table = table;
  }

  Summary summarize(long from, long to) {
    Summary summary = new Summary();
    SlotVisitor addRecord =
        (index, slot, entry) -> {
          ByteBuffer buffer = table.getBuffer(entry);
          int offset = RecordTable.getOffset(entry);
          summary.recordCount++;
          summary.recordBytes += Records.getSize(buffer, offset);
          summary.digest ^= RecordTable.computeDigest(index.getKeyHash(slot), buffer, offset);
          return true;
        };
    visitParts(
        from,
        to,
        (index, partFrom, partTo) -> {
          if (partTo - partFrom == PARTITION_WIDTH) {
            summary.recordCount += index.getRecordCount();
            summary.recordBytes += index.getRecordBytes();
            summary.digest ^= index.getDigest();
          } else {
            scanRecords(index, partFrom, partTo, addRecord);
          }
        });
    return summary;
  }

  void visit(long from, long to, long openCommit, RecordVisitor visitor) {
    SlotVisitor visitSlot =
        (_, _, entry) -> {
          long commit = Entries.getRequiredCommit(entry, openCommit);
          visitor.visit(table.getBuffer(entry), RecordTable.getOffset(entry), commit);
          return true;
        };
    visitParts(
        from, to, (index, partFrom, partTo) -> scanRecords(index, partFrom, partTo, visitSlot));
  }

  /** Counts from the indexes alone, with no access to the records. */
  long countRecords(long from, long to) {
    Summary summary = new Summary();
    SlotVisitor countRecord =
        (_, _, _) -> {
          summary.recordCount++;
          return true;
        };
    visitParts(
        from,
        to,
        (index, partFrom, partTo) -> {
          if (partTo - partFrom == PARTITION_WIDTH) {
            summary.recordCount += index.getRecordCount();
          } else {
            index.scan(partFrom, partTo, AgeFilter.ALL, countRecord);
          }
        });
    return summary.recordCount;
  }

  /** Visits the slots in groups, so that the cache misses on their records overlap. */
  private void scanRecords(PartitionIndex index, long from, long to, SlotVisitor visitor) {
    foundCount = 0;
    index.scan(
        from,
        to,
        AgeFilter.ALL,
        (_, slot, entry) -> {
          foundSlots[foundCount] = slot;
          foundEntries[foundCount++] = entry;
          if (foundCount == foundSlots.length) {
            visitFoundSlots(index, visitor);
          }
          return true;
        });
    visitFoundSlots(index, visitor);
  }

  private void visitFoundSlots(PartitionIndex index, SlotVisitor visitor) {
    table.prefetchHeaders(foundEntries, foundCount);
    for (int foundIndex = 0; foundIndex < foundCount; foundIndex++) {
      visitor.visit(index, foundSlots[foundIndex], foundEntries[foundIndex]);
    }
    foundCount = 0;
  }

  /** Extends the interval by whole partitions, then by steps that halve when one does not fit. */
  long limit(long from, long to, long maxRecords, long maxBytes) {
    long end = from;
    long recordCount = 0;
    long recordBytes = 0;
    long maxStep = PARTITION_WIDTH;
    while (end < to) {
      int partition = table.findUsedPartition(Positions.getPartition(end));
      if (partition < 0 || Positions.getStart(partition) >= to) {
        return to;
      }
      long partitionStart = Positions.getStart(partition);
      end = Math.max(end, partitionStart);
      long stepEnd = Math.min(to, partitionStart + PARTITION_WIDTH);
      long slotWidth = Objects.requireNonNull(table.getIndex(partition)).getPositionsPerSlot();
      if (stepEnd - end < PARTITION_WIDTH || maxStep < PARTITION_WIDTH) {
        stepEnd = Math.min(stepEnd, end + Math.min(maxStep, LIMIT_STEP_SLOTS * slotWidth));
      }
      Summary step = summarize(end, stepEnd);
      boolean fits =
          recordCount + step.recordCount <= maxRecords
              && recordBytes + step.recordBytes <= maxBytes;
      if (fits) {
        recordCount += step.recordCount;
        recordBytes += step.recordBytes;
        end = stepEnd;
      } else if (recordCount > 0 && (step.recordCount == 1 || stepEnd - end <= slotWidth)) {
        return end;
      } else if (step.recordCount == 1 || stepEnd - end == 1) {
        return stepEnd;
      } else {
        maxStep = (stepEnd - end) / 2;
      }
    }
    return to;
  }

  private void visitParts(long from, long to, PartVisitor visitor) {
    int partition = table.findUsedPartition(Positions.getPartition(from));
    while (from < to && partition >= 0 && Positions.getStart(partition) < to) {
      long start = Positions.getStart(partition);
      PartitionIndex index = Objects.requireNonNull(table.getIndex(partition));
      visitor.visit(index, Math.max(from - start, 0), Math.min(to - start, PARTITION_WIDTH));
      partition = table.findUsedPartition(partition + 1);
    }
  }
}
