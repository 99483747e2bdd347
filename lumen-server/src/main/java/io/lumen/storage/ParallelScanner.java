package io.lumen.storage;

import io.lumen.network.WorkerThreads;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.KeyedHash;
import io.lumen.protocol.Positions;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The scans that read every record of an interval. The event loop forks them to its workers and
 * joins them, so the table does not change meanwhile. See journal/decisions/whole-table-speed.md.
 */
final class ParallelScanner {
  /** With fewer records, a thread's wake-up takes about as long as its work. */
  private static final int MIN_RECORDS_PER_THREAD = 1024;

  private final RecordTable table;
  private final SlabAllocator allocator;
  private final WorkerThreads workers;
  private final @Nullable ThreadScanner[] scanners;

  ParallelScanner(RecordTable table, SlabAllocator allocator, WorkerThreads workers) {
    this.table = table;
    this.allocator = allocator;
    this.workers = workers;
    scanners = new ThreadScanner[Math.min(workers.getWorkerCount() + 1, Positions.FANOUT)];
  }

  int getThreadCount() {
    return scanners.length;
  }

  /** The interval has about {@code recordCount} records. */
  long[] computeKeyedDigests(long from, long to, long recordCount, KeyedHash hash) {
    long[] digests = new long[Positions.FANOUT];
    scanParts(
        digests.length,
        recordCount,
        (scanner, index) ->
            digests[index] =
                scanner.computeDigest(
                    Positions.getChildStart(from, to, index),
                    Positions.getChildStart(from, to, index + 1),
                    hash));
    return digests;
  }

  /** See {@link RecordStore#visitSilent}. */
  void visitSilent(
      long[] bounds,
      long recordCount,
      long cutoff,
      long openCommit,
      RecordVisitor visitor,
      IntPredicate partListener) {
    long[][] entriesByPart = new long[bounds.length - 1][];
    scanParts(
        entriesByPart.length,
        recordCount,
        (scanner, index) ->
            entriesByPart[index] =
                scanner.findSilentEntries(bounds[index], bounds[index + 1], cutoff));
    for (int index = 0; index < entriesByPart.length; index++) {
      getScanner(0).visitEntries(entriesByPart[index], openCommit, visitor);
      if (!partListener.test(index)) {
        return;
      }
    }
  }

  /** See {@link RecordStore#scanChanges}. */
  void scanChanges(
      List<? extends Consumer<ChangeReader>> scans,
      Function<IntervalQueries, ChangeReader> readerFactory) {
    runParts(
        scans.size(),
        scans.size(),
        (scanner, index) -> scans.get(index).accept(readerFactory.apply(scanner.queries)));
  }

  private void scanParts(int partCount, long recordCount, ObjIntConsumer<ThreadScanner> task) {
    runParts(partCount, Math.clamp(recordCount / MIN_RECORDS_PER_THREAD, 1, scanners.length), task);
  }

  private void runParts(int partCount, int maxThreadCount, ObjIntConsumer<ThreadScanner> task) {
    int threadCount = Math.min(maxThreadCount, Math.min(partCount, scanners.length));
    var nextPart = new AtomicInteger();
    workers.runTasks(
        threadCount,
        threadCount,
        scannerIndex -> {
          for (int index; (index = nextPart.getAndIncrement()) < partCount; ) {
            task.accept(getScanner(scannerIndex), index);
          }
        });
  }

  private ThreadScanner getScanner(int index) {
    ThreadScanner scanner = scanners[index];
    if (scanner == null) {
      scanner = new ThreadScanner();
      scanners[index] = scanner;
    }
    return scanner;
  }

  /** The buffers of one thread. */
  private final class ThreadScanner {
    private final RecordTable view = table.createView(allocator);
    private final IntervalQueries queries = new IntervalQueries(table);
    private final SilenceScanner silenceScanner = new SilenceScanner(allocator);
    private final ByteSink hashBuffer = new ByteSink();
    private final long[] groupEntries = new long[FastPath.KEY_COUNT];
    private int[] slots = new int[0];

    long computeDigest(long from, long to, KeyedHash hash) {
      long digest = 0;
      for (long position = table.skipEmptyPartitions(from); position < to; ) {
        SubTable subTable = table.getSubTable(position);
        int slotCount = collectSlots(subTable, from, to);
        for (int start = 0; start < slotCount; start += groupEntries.length) {
          int groupCount = Math.min(groupEntries.length, slotCount - start);
          for (int index = 0; index < groupCount; index++) {
            groupEntries[index] = subTable.getEntry(slots[start + index]);
          }
          digest ^= hashGroup(groupCount, hash);
        }
        position = table.skipEmptyPartitions(subTable.getEnd());
      }
      return digest;
    }

    private long hashGroup(int groupCount, KeyedHash hash) {
      view.prefetchRecords(groupEntries, groupCount, Prefetcher.MAX_RANGE_BYTES);
      long digest = 0;
      for (int index = 0; index < groupCount; index++) {
        long entry = groupEntries[index];
        digest ^= hash.hashRecord(table.getBuffer(entry), RecordTable.getOffset(entry), hashBuffer);
      }
      return digest;
    }

    long[] findSilentEntries(long from, long to, long cutoff) {
      LongStream.Builder entries = LongStream.builder();
      for (long position = table.skipEmptyPartitions(from); position < to; ) {
        SubTable subTable = table.getSubTable(position);
        int slotCount = collectSlots(subTable, from, to);
        int matchCount = silenceScanner.filterSlots(subTable, slots, slotCount, cutoff);
        for (int index = 0; index < matchCount; index++) {
          entries.add(subTable.getEntry(slots[index]));
        }
        position = table.skipEmptyPartitions(subTable.getEnd());
      }
      return entries.build().toArray();
    }

    /** Even a version needs the end of its record, where the trailer is. */
    void visitEntries(long[] entries, long openCommit, RecordVisitor visitor) {
      for (int start = 0; start < entries.length; start += groupEntries.length) {
        int groupCount = Math.min(groupEntries.length, entries.length - start);
        System.arraycopy(entries, start, groupEntries, 0, groupCount);
        view.prefetchRecords(groupEntries, groupCount, Prefetcher.MAX_RANGE_BYTES);
        for (int index = 0; index < groupCount; index++) {
          long entry = groupEntries[index];
          long commit = Entries.getRequiredCommit(entry, openCommit);
          visitor.visit(table.getBuffer(entry), RecordTable.getOffset(entry), commit);
        }
      }
    }

    private int collectSlots(SubTable subTable, long from, long to) {
      if (slots.length < subTable.getSlotCount()) {
        slots = new int[subTable.getSlotCount()];
      }
      return subTable.collectSlots(from, to, slots);
    }
  }
}
