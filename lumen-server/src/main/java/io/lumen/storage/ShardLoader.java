package io.lumen.storage;

import io.lumen.protocol.Partitions;
import io.lumen.protocol.RecordBatch;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.LongArrayList;

/**
 * One task of a {@link ParallelLoader}: indexes the records of a subset of the partitions. A stable
 * sort by partition makes consecutive records find their index objects in the cache.
 */
final class ShardLoader {
  private final SlabAllocator allocator;
  private final int shardCount;
  private final int[] partitionStarts;
  private final StagedRecords sortedRecords = new StagedRecords();
  private final RecordBatch singleRecord = new RecordBatch();
  private final LongArrayList unusedChunks = new LongArrayList();
  private RecordTable[] views = {};

  ShardLoader(SlabAllocator allocator, int shardCount) {
    this.allocator = allocator;
    this.shardCount = shardCount;
    partitionStarts = new int[Partitions.COUNT / shardCount + 1];
  }

  /** Indexes and removes {@code records}. Until {@link #clearViews}, {@code tables} only grows. */
  void indexRecords(List<RecordTable> tables, StagedRecords records) {
    int viewCount = views.length;
    views = Arrays.copyOf(views, tables.size());
    for (int index = viewCount; index < views.length; index++) {
      views[index] = tables.get(index).createView(allocator);
    }
    sortRecords(records);
    records.resize(0);
    new ChunkIndexer(allocator, views, sortedRecords, singleRecord, unusedChunks).indexRecords();
  }

  /** Makes the totals of the tables exact, and frees the unused chunks. No shard may be running. */
  void mergeChanges(List<RecordTable> tables, ChunkSource chunks) {
    for (int index = 0; index < views.length; index++) {
      tables.get(index).mergeView(views[index]);
    }
    unusedChunks.forEachOrderedLong(chunks::free);
    unusedChunks.clear();
  }

  void clearViews() {
    views = new RecordTable[0];
  }

  /** Fills {@link #sortedRecords} by a counting sort. */
  private void sortRecords(StagedRecords records) {
    int count = records.getCount();
    sortedRecords.resize(count);
    Arrays.fill(partitionStarts, 0);
    for (int index = 0; index < count; index++) {
      partitionStarts[Shards.getIndexInShard(records.getPartition(index), shardCount) + 1]++;
    }
    for (int index = 1; index < partitionStarts.length; index++) {
      partitionStarts[index] += partitionStarts[index - 1];
    }
    for (int index = 0; index < count; index++) {
      int indexInShard = Shards.getIndexInShard(records.getPartition(index), shardCount);
      sortedRecords.copyRecord(partitionStarts[indexInShard]++, records, index);
    }
  }
}
