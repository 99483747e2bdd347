package io.lumen.storage;

import io.lumen.network.WorkerThreads;
import io.lumen.network.WorkerThreads.Job;
import io.lumen.protocol.RecordBatch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.BufferUtil;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/**
 * Loads replayed records into off-heap tables on several threads, and copies each once. The caller
 * copies a group of records from the log into new chunks, while the workers put the previous
 * group's chunks into the indexes. The next group reuses the chunks that they replace. See
 * journal/decisions/replay-pipeline.md.
 *
 * <p>Invariants: each partition belongs to one {@link ShardLoader}, which takes its records in log
 * order, so the tables have the content that one thread would load. Compaction runs only while
 * every chunk in use is in an index.
 */
final class ParallelLoader implements RecordLoader {
  private static final int MAX_GROUP_BYTES = 32 << 20;

  /** Each shard has an equal part of this, which bounds the heap to about 20 MiB. */
  private static final int MAX_GROUP_RECORDS = 1 << 17;

  /** With more shards, the caller's thread would be the limit. */
  private static final int MAX_SHARD_COUNT = 16;

  private final WorkerThreads workers;
  private final SlabAllocator allocator;
  private final TableCompactor compactor;
  private final long maxGroupBytes;
  private final ChunkCache chunks;
  private final List<ShardLoader> shards;
  private final RecordBatch batch = new NativeRecordBatch();
  private final long[] addresses = new long[RecordBatch.MAX_RECORDS];

  /** The tables that have had records since the last flush. */
  private final List<RecordTable> tables = new ArrayList<>();

  /** Takes the records of format 1, which are converted on the heap. */
  private final SerialLoader serialLoader;

  /** The records of the group that the caller fills, by shard. */
  private StagedRecords[] openGroup;

  private int openBytes;
  private StagedRecords[] sealedGroup;

  /** Indexes {@link #sealedGroup}. */
  private @Nullable Job job;

  ParallelLoader(
      WorkerThreads workers, SlabAllocator allocator, TableCompactor compactor, int pageBytes) {
    this.workers = workers;
    this.allocator = allocator;
    this.compactor = compactor;
    // The chunks that the last two groups replace stay free, and should not cause a compaction.
    maxGroupBytes =
        Math.clamp(compactor.getMaxReplayedFreeBytes() * 2 / 5, pageBytes, MAX_GROUP_BYTES);
    chunks = new ChunkCache(allocator);
    serialLoader = new SerialLoader(_ -> true, compactor::compactNearlyFullTable);
    int shardCount =
        Math.min(Integer.highestOneBit(4 * workers.getWorkerCount() + 3), MAX_SHARD_COUNT);
    shards =
        Stream.generate(() -> new ShardLoader(allocator, shardCount)).limit(shardCount).toList();
    openGroup = Stream.generate(StagedRecords::new).limit(shardCount).toArray(StagedRecords[]::new);
    sealedGroup =
        Stream.generate(StagedRecords::new).limit(shardCount).toArray(StagedRecords[]::new);
  }

  @Override
  public void loadRecords(RecordTable table, ByteBuffer records, long commit, boolean isMerge) {
    if (!records.isDirect()) {
      flush();
      serialLoader.loadRecords(table, records, commit, isMerge);
      return;
    }
    for (int offset = 0; offset < records.limit(); ) {
      if (!tables.contains(table)) {
        tables.add(table);
      }
      offset = batch.wrapPrefix(records, offset, records.limit(), 0);
      copyBatch();
      stageBatch(commit, StagedRecords.encodeOrigin(tables.indexOf(table), isMerge));
      if (isGroupFull()) {
        finishGroup();
        if (compactor.isCompactionDue()) {
          flush();
        } else {
          startGroup();
        }
      }
    }
  }

  @Override
  public void flush() {
    if (!tables.isEmpty()) {
      finishGroup();
      startGroup();
      finishGroup();
      chunks.releaseChunks();
      tables.clear();
      shards.forEach(ShardLoader::clearViews);
      compactor.compactNearlyFullTable();
    }
  }

  /** Waits for the workers, so that the caller may release the tables also after a failure. */
  @Override
  public void close() {
    finishGroup();
  }

  /** Copies the batch's records into new chunks, and fills {@link #addresses}. */
  private void copyBatch() {
    for (int i = 0; i < batch.getCount(); i++) {
      addresses[i] = chunks.allocate(batch.getSize(i));
    }
    long source = BufferUtil.address(batch.getBuffer());
    for (int i = 0; i < batch.getCount(); i++) {
      long target = allocator.getNativeAddress(addresses[i]);
      UnsafeApi.copyMemory(source + batch.getOffset(i), target, batch.getSize(i));
    }
  }

  private void stageBatch(long commit, int origin) {
    long source = BufferUtil.address(batch.getBuffer());
    for (int i = 0; i < batch.getCount(); i++) {
      long record = source + batch.getOffset(i);
      openGroup[Shards.getShard(batch.getPartition(i), openGroup.length)].addRecord(
          batch.getKeyHash(i),
          Entries.create(addresses[i], commit),
          NativeRecords.computeDigest(batch.getKeyHash(i), record),
          UnsafeApi.getInt(record),
          batch.getPartition(i),
          origin);
    }
    openBytes += batch.getByteCount();
  }

  private boolean isGroupFull() {
    int maxCount = 0;
    for (StagedRecords records : openGroup) {
      maxCount = Math.max(maxCount, records.getCount());
    }
    return openBytes >= maxGroupBytes || maxCount >= MAX_GROUP_RECORDS / openGroup.length;
  }

  private void startGroup() {
    StagedRecords[] group = openGroup;
    openGroup = sealedGroup;
    sealedGroup = group;
    openBytes = 0;
    List<RecordTable> groupTables = List.copyOf(tables);
    job =
        workers.startTasks(
            group.length, group.length, it -> shards.get(it).indexRecords(groupTables, group[it]));
  }

  private void finishGroup() {
    Job startedJob = job;
    if (startedJob != null) {
      job = null;
      startedJob.join();
      chunks.releaseChunks();
      shards.forEach(shard -> shard.mergeChanges(tables, chunks));
    }
  }
}
