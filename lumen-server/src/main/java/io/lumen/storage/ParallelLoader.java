package io.lumen.storage;

import io.lumen.network.WorkerThreads;
import io.lumen.network.WorkerThreads.Job;
import io.lumen.protocol.RecordBatch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Loads replayed records on several threads. While the caller reads the next group of records from
 * the log, the workers store the previous one. See journal/decisions/table-growth-and-replay.md.
 *
 * <p>Invariant: each partition belongs to one {@link ShardLoader}, which takes its records in log
 * order. So the tables equal those that one thread would load.
 */
final class ParallelLoader implements RecordLoader {
  private static final int MAX_GROUP_BYTES = 32 << 20;
  private static final int MAX_GROUP_RUNS = 512;

  /** Enough for several GB/s. Each shard passes over the partition numbers of all records. */
  private static final int MAX_SHARD_COUNT = 16;

  /** Up to {@link RecordBatch#MAX_RECORDS} records of one commit and table. */
  record Run(
      RecordTable table, long commit, boolean isMerge, RecordBatch batch, int start, int end) {}

  /** Copies of consecutive runs. */
  private static final class Group {
    final List<Run> runs = new ArrayList<>();
    final List<RecordBatch> batches = new ArrayList<>();
    ByteBuffer buffer = Memory.MAPPED.allocate(MAX_GROUP_BYTES + Memory.HUGE_PAGE_BYTES, true);

    int getByteCount() {
      return runs.isEmpty() ? 0 : runs.getLast().end();
    }

    void addRun(
        RecordTable table,
        long commit,
        boolean isMerge,
        ByteBuffer records,
        int offset,
        int length) {
      int start = getByteCount();
      buffer = Memory.MAPPED.ensureCapacity(buffer, start + length, start);
      buffer.put(start, records, offset, length);
      if (batches.size() == runs.size()) {
        batches.add(new NativeRecordBatch());
      }
      runs.add(new Run(table, commit, isMerge, batches.get(runs.size()), start, start + length));
    }

    void indexRun(int index) {
      Run run = runs.get(index);
      run.batch().wrapPrefix(buffer, run.start(), run.end(), 0);
    }
  }

  private final WorkerThreads workers;
  private final Runnable compaction;
  private final List<ShardLoader> shards;

  /** Finds and validates the records of a run, and leaves their hashes to the workers. */
  private final RecordBatch parser =
      new RecordBatch() {
        @Override
        protected void hashKeys(int[] partitions, long[] keyHashes) {}
      };

  private Group openGroup = new Group();
  private Group sealedGroup = new Group();

  /** Stores {@link #sealedGroup}. */
  private @Nullable Job job;

  /** {@code compaction} runs after each group, while no worker does. */
  ParallelLoader(WorkerThreads workers, SlabAllocator allocator, Runnable compaction) {
    this.workers = workers;
    this.compaction = compaction;
    int shardCount =
        Math.min(Integer.highestOneBit(4 * workers.getWorkerCount() + 3), MAX_SHARD_COUNT);
    shards =
        IntStream.range(0, shardCount)
            .mapToObj(shard -> new ShardLoader(allocator, shard, shardCount))
            .toList();
  }

  @Override
  public void loadRecords(RecordTable table, ByteBuffer records, long commit, boolean isMerge) {
    for (int offset = 0; offset < records.limit(); ) {
      int end = parser.wrapPrefix(records, offset, records.limit(), 0);
      openGroup.addRun(table, commit, isMerge, records, offset, end - offset);
      offset = end;
      if (openGroup.getByteCount() >= MAX_GROUP_BYTES || openGroup.runs.size() == MAX_GROUP_RUNS) {
        startGroup();
      }
    }
  }

  @Override
  public void flush() {
    if (!openGroup.runs.isEmpty()) {
      startGroup();
    }
    finishGroup();
  }

  /** Waits for the workers, so that the caller may release the tables also after a failure. */
  @Override
  public void close() {
    try {
      finishGroup();
    } finally {
      Memory.MAPPED.free(openGroup.buffer);
      Memory.MAPPED.free(sealedGroup.buffer);
    }
  }

  private void startGroup() {
    Group group = openGroup;
    workers.runTasks(group.runs.size(), shards.size(), group::indexRun);
    finishGroup();
    openGroup = sealedGroup;
    openGroup.runs.clear();
    sealedGroup = group;
    // The order of the tables decides the memory in use, which a seed must repeat.
    Map<RecordTable, List<Run>> runsByTable =
        group.runs.stream()
            .collect(Collectors.groupingBy(Run::table, LinkedHashMap::new, Collectors.toList()));
    IntConsumer task =
        shard ->
            runsByTable.forEach(
                (table, runs) -> shards.get(shard).loadRuns(table, runs, group.buffer));
    job = workers.startTasks(shards.size(), shards.size(), task);
  }

  private void finishGroup() {
    Job startedJob = job;
    if (startedJob != null) {
      job = null;
      startedJob.join();
      shards.forEach(ShardLoader::mergeChanges);
      compaction.run();
    }
  }
}
