package io.lumen.storage;

import io.lumen.protocol.Partitions;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import io.lumen.storage.ParallelLoader.Run;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import org.agrona.BufferUtil;

/**
 * One task of a {@link ParallelLoader}: stores the records of a subset of the partitions. A stable
 * sort by partition makes consecutive records find their index objects in the cache.
 */
final class ShardLoader {
  private static final int OFFSET_SHIFT = 32;
  private static final int RUN_SHIFT = 16;

  private final int shard;
  private final int shardCount;
  private final ChunkCache chunks;
  private final IdentityHashMap<RecordTable, RecordTable> viewsByTable = new IdentityHashMap<>();
  private final GatheredBatch gatheredBatch = new GatheredBatch();
  private final int[] gatheredRunIndexes = new int[FastPath.KEY_COUNT];
  private final Prefetcher prefetcher = new Prefetcher(FastPath.KEY_COUNT);
  private final int[] selectedIndexes = new int[RecordBatch.MAX_RECORDS];
  private final int[] partitionStarts = new int[Partitions.COUNT + 1];

  /** Two words for each record: its key hash; its offset, the index of its run, its partition. */
  private long[] sortedWords = new long[0];

  ShardLoader(SlabAllocator allocator, int shard, int shardCount) {
    this.shard = shard;
    this.shardCount = shardCount;
    chunks = new ChunkCache(allocator);
  }

  /** Stores this shard's part of {@code runs}, whose records are in the direct {@code buffer}. */
  void loadRuns(RecordTable table, List<Run> runs, ByteBuffer buffer) {
    RecordTable view = viewsByTable.computeIfAbsent(table, _ -> table.createView(chunks));
    int recordCount = sortRecords(runs);
    for (int start = 0; start < recordCount; ) {
      start = gatherRecords(buffer, start, Math.min(start + FastPath.KEY_COUNT, recordCount));
      view.prefetchEntries(gatheredBatch);
      for (int index = 0; index < gatheredBatch.getCount(); index++) {
        Run run = runs.get(gatheredRunIndexes[index]);
        view.replayRecord(gatheredBatch, index, run.commit(), run.isMerge());
      }
    }
  }

  /** Makes the totals of the tables and of the allocator exact. No shard may be running. */
  void mergeChanges() {
    viewsByTable.forEach(RecordTable::mergeView);
    chunks.releaseChunks();
  }

  /** Fills {@link #sortedWords} by a counting sort, and returns the number of records. */
  private int sortRecords(List<Run> runs) {
    Arrays.fill(partitionStarts, 0);
    runs.forEach(run -> countRecords(run.batch()));
    for (int partition = 0; partition < Partitions.COUNT; partition++) {
      partitionStarts[partition + 1] += partitionStarts[partition];
    }
    int recordCount = partitionStarts[Partitions.COUNT];
    if (sortedWords.length < 2 * recordCount) {
      sortedWords = new long[2 * recordCount + recordCount / 4];
    }
    for (int runIndex = 0; runIndex < runs.size(); runIndex++) {
      scatterRecords(runs.get(runIndex).batch(), runIndex);
    }
    return recordCount;
  }

  private void countRecords(RecordBatch batch) {
    int selectedCount = Shards.selectRecords(batch, shard, shardCount, selectedIndexes);
    for (int selected = 0; selected < selectedCount; selected++) {
      partitionStarts[batch.getPartition(selectedIndexes[selected]) + 1]++;
    }
  }

  private void scatterRecords(RecordBatch batch, int runIndex) {
    int selectedCount = Shards.selectRecords(batch, shard, shardCount, selectedIndexes);
    for (int selected = 0; selected < selectedCount; selected++) {
      int index = selectedIndexes[selected];
      int partition = batch.getPartition(index);
      int wordIndex = 2 * partitionStarts[partition]++;
      sortedWords[wordIndex] = batch.getKeyHash(index);
      sortedWords[wordIndex + 1] =
          (long) batch.getOffset(index) << OFFSET_SHIFT | (long) runIndex << RUN_SHIFT | partition;
    }
  }

  /** Copies a prefix of the sorted records {@code [start, end)}, and returns the prefix's end. */
  private int gatherRecords(ByteBuffer buffer, int start, int end) {
    prefetchRecords(buffer, start, end);
    int next = start;
    for (; next < end && !gatheredBatch.isFull(); next++) {
      long location = sortedWords[2 * next + 1];
      int offset = (int) (location >>> OFFSET_SHIFT);
      int size = Records.getSize(buffer, offset);
      int index =
          gatheredBatch.addRecord(buffer, offset, size, (char) location, sortedWords[2 * next]);
      gatheredRunIndexes[index] = (char) (location >>> RUN_SHIFT);
    }
    gatheredBatch.indexRecords();
    return next;
  }

  /** Loads each record as far as the first one reaches. */
  private void prefetchRecords(ByteBuffer buffer, int start, int end) {
    long address = BufferUtil.address(buffer);
    int size = Records.getSize(buffer, (int) (sortedWords[2 * start + 1] >>> OFFSET_SHIFT));
    int byteCount = Math.min(size + Prefetcher.ALIGNMENT_BYTES, Prefetcher.MAX_RANGE_BYTES);
    int maxOffset = buffer.capacity() - byteCount;
    for (int next = start; next < end; next++) {
      long offset = Math.min(sortedWords[2 * next + 1] >>> OFFSET_SHIFT, maxOffset);
      prefetcher.setRange(next - start, address + offset, byteCount);
    }
    prefetcher.loadRanges(end - start);
  }
}
