package io.lumen.storage;

import io.lumen.network.WorkerThreads;
import io.lumen.protocol.ConflictRule;
import io.lumen.protocol.RecordBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Applies a group of client writes on several threads. Each {@link ShardWriter} takes the plain
 * overwrites of its partitions, and after the join the {@link RecordApplier} takes the rest. See
 * journal/decisions/node-threads.md.
 *
 * <p>Invariant: the records of one key are applied and logged in their order of arrival, so the
 * results and the table equal those of one thread. Only the log's order among keys varies.
 */
final class ParallelApplier {
  /** With fewer records, a thread's wake-up takes about as long as its work. */
  private static final int MIN_RECORDS_PER_THREAD = 512;

  /** A thread that starts late takes fewer shards. */
  private static final int SHARDS_PER_THREAD = 4;

  private final RecordTable table;
  private final SlabAllocator allocator;
  private final CommitLog log;
  private final RecordApplier applier;
  private final HighestTime highestTime;
  private final WorkerThreads workers;
  private final List<ShardWriter> writers = new ArrayList<>();
  private final GatheredBatch deferredBatch = new GatheredBatch();
  private final WriteResult[] deferredResults = new WriteResult[FastPath.KEY_COUNT];

  ParallelApplier(
      RecordTable table,
      SlabAllocator allocator,
      CommitLog log,
      RecordApplier applier,
      HighestTime highestTime,
      WorkerThreads workers) {
    this.table = table;
    this.allocator = allocator;
    this.log = log;
    this.applier = applier;
    this.highestTime = highestTime;
    this.workers = workers;
  }

  /** Returns a number that ascends in the order of the group's records. */
  static int encodeRecordId(int batchIndex, int index) {
    return batchIndex * RecordBatch.MAX_RECORDS + index;
  }

  /** Returns whether a group of {@code recordCount} records keeps more than one thread busy. */
  boolean isWorthwhile(int recordCount) {
    return computeThreadCount(recordCount) > 1;
  }

  private int computeThreadCount(int recordCount) {
    return Math.min(recordCount / MIN_RECORDS_PER_THREAD, workers.getWorkerCount() + 1);
  }

  /** Applies the writes, whose records take {@code byteCount}, and sets their results. */
  void applyGroup(List<BatchWrite> writes, int recordCount, int byteCount, int receiveTime) {
    int threadCount = computeThreadCount(recordCount);
    while (writers.size() < threadCount) {
      writers.add(new ShardWriter(table.createView(allocator)));
    }
    var group =
        new ShardWriter.Group(
            writes.stream().map(BatchWrite::getBatch).toList(),
            Integer.highestOneBit(2 * SHARDS_PER_THREAD * threadCount - 1),
            log.getOpenCommit(),
            receiveTime,
            applier.getHook(),
            log.getOpenBuffer().startConcurrentAppend(byteCount));
    var nextShard = new AtomicInteger();
    WorkerThreads.Job job =
        workers.startTasks(
            threadCount,
            threadCount - 1,
            index -> {
              for (int shard; (shard = nextShard.getAndIncrement()) < group.shardCount(); ) {
                writers.get(index).writeShard(group, shard);
              }
            });
    workers.startDeferredJob();
    job.join();
    applier.addAppliedBytes(group.log().finishAppend());
    highestTime.addTime(group.log().getHighestTime());
    writes.forEach(BatchWrite::markAllApplied);
    applyDeferredRecords(writes, takeDeferredIds(), receiveTime);
  }

  private int[] takeDeferredIds() {
    int[] ids = new int[writers.stream().mapToInt(it -> it.getDeferredIds().size()).sum()];
    int count = 0;
    for (ShardWriter writer : writers) {
      for (int index = 0; index < writer.getDeferredIds().size(); index++) {
        ids[count++] = writer.getDeferredIds().getInt(index);
      }
      writer.getDeferredIds().clear();
    }
    Arrays.sort(ids);
    return ids;
  }

  private void applyDeferredRecords(List<BatchWrite> writes, int[] ids, int receiveTime) {
    for (int start = 0, end = 0; start < ids.length; start = end) {
      for (; end < ids.length && !deferredBatch.isFull(); end++) {
        RecordBatch batch = writes.get(ids[end] / RecordBatch.MAX_RECORDS).getBatch();
        deferredBatch.addRecord(batch, ids[end] % RecordBatch.MAX_RECORDS);
      }
      deferredBatch.indexRecords();
      applier.applyBatch(
          deferredBatch, receiveTime, ConflictRule.EARLIER_RECEIVE_TIME, deferredResults);
      highestTime.addTime(applier.getHighestTimeOfBatch());
      for (int index = start; index < end; index++) {
        writes
            .get(ids[index] / RecordBatch.MAX_RECORDS)
            .setResult(ids[index] % RecordBatch.MAX_RECORDS, deferredResults[index - start]);
      }
    }
  }
}
