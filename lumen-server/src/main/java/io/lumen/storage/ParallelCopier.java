package io.lumen.storage;

import io.lumen.network.WorkerThreads;
import io.lumen.protocol.ConflictRule;
import io.lumen.protocol.ProtocolException;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import io.lumen.storage.Admission.Purpose;
import io.lumen.storage.Admission.Verdict;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import org.agrona.collections.IntArrayList;

/**
 * Stores the copies of several fetch replies on several threads. The event loop forks and joins
 * them. See journal/decisions/parallel-catch-up.md.
 *
 * <p>Invariant: a thread holds a partition's lock from its first access to the table until it has
 * reserved those records' range of the log. So the log has each key's versions in the table's
 * order.
 */
public final class ParallelCopier {
  /** The records of one reply. Its methods run on the thread that stores it. */
  public interface Input {
    ByteBuffer getRecords();

    /** Receives the successive parts of the records, and how many of their bytes were logged. */
    void onStored(RecordBatch part, WriteResult[] results, int loggedBytes);
  }

  /** The size of each thread's native buffer. Larger replies do not overlap. */
  static final int MAX_INPUT_BYTES = 2 * BackgroundBudget.MAX_OVERLAPPING_STEP_BYTES;

  private static final int LOCK_COUNT = 1024;

  private final RecordTable table;
  private final SlabAllocator allocator;
  private final CommitLog log;
  private final RecordApplier applier;
  private final Admission admission;
  private final LogCleaner cleaner;
  private final HighestTime highestTime;
  private final WorkerThreads workers;
  private final List<ThreadCopier> copiers = new ArrayList<>();
  private final List<ReentrantLock> partitionLocks = new ArrayList<>();

  ParallelCopier(
      RecordTable table,
      SlabAllocator allocator,
      CommitLog log,
      RecordApplier applier,
      Admission admission,
      LogCleaner cleaner,
      HighestTime highestTime,
      WorkerThreads workers) {
    this.table = table;
    this.allocator = allocator;
    this.log = log;
    this.applier = applier;
    this.admission = admission;
    this.cleaner = cleaner;
    this.highestTime = highestTime;
    this.workers = workers;
  }

  /**
   * Stores a prefix of each input, as {@link RecordStore#writeAdmitted} would. The rest needs that
   * method: all records if any might not fit, or if there is an {@link ApplyHook}.
   */
  public void writeCopies(List<? extends Input> inputs, Purpose purpose, ConflictRule rule) {
    int byteCount = inputs.stream().mapToInt(it -> it.getRecords().limit()).sum();
    if (byteCount == 0
        || applier.getHook() != null
        || !admission.fitsAsNewKeys(byteCount / Records.HEADER_BYTES, byteCount, purpose)
        || admission.admitOverwrites(byteCount, purpose) != Verdict.ADMITTED) {
      return;
    }
    int threadCount = Math.min(inputs.size(), workers.getWorkerCount() + 1);
    while (copiers.size() < threadCount) {
      copiers.add(new ThreadCopier());
    }
    while (partitionLocks.size() < LOCK_COUNT) {
      partitionLocks.add(new ReentrantLock());
    }
    copiers.forEach(it -> it.threadApplier.setCopying(purpose == Purpose.COPY));
    CommitBuffer.ConcurrentAppend append = log.getOpenBuffer().startConcurrentAppend(byteCount);
    var nextIndex = new AtomicInteger();
    workers.runTasks(
        threadCount,
        threadCount,
        threadIndex -> {
          for (int index; (index = nextIndex.getAndIncrement()) < inputs.size(); ) {
            copiers.get(threadIndex).storeInput(inputs.get(index), rule, append);
          }
        });
    int loggedBytes = append.finishAppend();
    applier.addAppliedBytes(loggedBytes);
    highestTime.addTime(append.getHighestTime());
    copiers.forEach(ThreadCopier::mergeChanges);
    cleaner.deferSteps(loggedBytes);
    cleaner.runDeferredSteps();
  }

  /** The state of one thread. */
  private final class ThreadCopier {
    private final ChunkCache chunks = new ChunkCache(allocator);
    private final RecordTable view = table.createView(chunks);
    private final IntArrayList deletePartitions = new IntArrayList();
    private final RecordApplier threadApplier =
        new RecordApplier(view, log, deletePartitions::addInt);
    private final RecordBatch batch = new NativeRecordBatch();
    private final RecordBatch part = new RecordBatch();
    private final WriteResult[] results = new WriteResult[RecordBatch.MAX_RECORDS];
    private final ByteBuffer buffer =
        ByteBuffer.allocateDirect(MAX_INPUT_BYTES).order(ByteOrder.LITTLE_ENDIAN);

    void storeInput(Input input, ConflictRule rule, CommitBuffer.ConcurrentAppend append) {
      ByteBuffer records = input.getRecords();
      if (records.limit() > MAX_INPUT_BYTES) {
        return;
      }
      buffer.put(0, records, 0, records.limit());
      for (int offset = 0; offset < records.limit(); ) {
        try {
          offset = batch.wrapPrefix(buffer, offset, records.limit(), 0);
        } catch (ProtocolException e) {
          return; // The event loop reports it.
        }
        for (int start = 0, end = 0; start < batch.getCount(); start = end) {
          while (end < batch.getCount() && batch.getPartition(end) == batch.getPartition(start)) {
            end++;
          }
          part.selectRange(batch, start, end);
          input.onStored(part, results, storePart(rule, append));
        }
      }
    }

    /** Stores {@link #part}, which has one partition, and returns the logged bytes. */
    private int storePart(ConflictRule rule, CommitBuffer.ConcurrentAppend append) {
      CommitBuffer.Range range;
      int loggedBytes;
      ReentrantLock lock = partitionLocks.get(part.getPartition(0) % LOCK_COUNT);
      lock.lock();
      try {
        threadApplier.storeBatch(part, RecordTable.KEEP_RECEIVE_TIME, rule, results);
        loggedBytes = CommitBuffer.countBytes(part, threadApplier.getUnstoredIndexes());
        synchronized (append) {
          range = append.reserveRange(loggedBytes);
        }
      } finally {
        lock.unlock();
      }
      range.appendRecords(part, threadApplier.getUnstoredIndexes(), RecordTable.KEEP_RECEIVE_TIME);
      return loggedBytes;
    }

    void mergeChanges() {
      table.mergeView(view);
      chunks.releaseChunks();
      deletePartitions.forEachInt(applier.getDeleteListener());
      deletePartitions.clear();
    }
  }
}
