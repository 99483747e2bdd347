package io.lumen.storage;

import io.lumen.protocol.RecordBatch;
import java.util.Arrays;

/** The records or keys of several batches in one buffer, with a stable order by shard. */
final class ShardedRecords {
  static final int CAPACITY = 8 * RecordBatch.MAX_RECORDS;

  private final int shardCount;
  private final RecordBatch records = new RecordBatch(CAPACITY);
  private final int[] sortedIndexes = new int[CAPACITY];

  /** After {@link #sortByShard}, element {@code i} is the first rank of shard {@code i}. */
  private final int[] shardStarts;

  /** {@code shardCount} is a power of two. */
  ShardedRecords(int shardCount) {
    this.shardCount = shardCount;
    shardStarts = new int[shardCount + 2];
  }

  /** Returns the records in the order of their addition. */
  RecordBatch getRecords() {
    return records;
  }

  int getCount() {
    return records.getCount();
  }

  boolean hasCapacity(RecordBatch batch) {
    return getCount() + batch.getCount() <= CAPACITY;
  }

  /** Makes a counting sort, which gives each record a rank. */
  void sortByShard() {
    int count = getCount();
    Arrays.fill(shardStarts, 0);
    for (int index = 0; index < count; index++) {
      shardStarts[Shards.getShard(records.getPartition(index), shardCount) + 2]++;
    }
    for (int shard = 2; shard < shardStarts.length; shard++) {
      shardStarts[shard] += shardStarts[shard - 1];
    }
    for (int index = 0; index < count; index++) {
      int shard = Shards.getShard(records.getPartition(index), shardCount);
      sortedIndexes[shardStarts[shard + 1]++] = index;
    }
  }

  /** Returns the number of records in the shards below {@code shard}. */
  int getFirstRank(int shard) {
    return shardStarts[shard];
  }

  int getIndex(int rank) {
    return sortedIndexes[rank];
  }

  /** Makes {@code target} index as many of the ranks {@code [start, end)} as it can. */
  void selectRanks(int start, int end, RecordBatch target) {
    target.selectRecords(
        records, sortedIndexes, start, Math.min(end, start + RecordBatch.MAX_RECORDS));
  }
}
