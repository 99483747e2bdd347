package io.lumen.storage;

import io.lumen.protocol.RecordBatch;

/** Divides the partitions among the threads that change a table at the same time. */
final class Shards {
  /** A shard has runs of 2^3 partitions, so that few cache lines of their summaries are shared. */
  private static final int PARTITION_RUN_BITS = 3;

  private Shards() {}

  /** {@code shardCount} is a power of two. */
  static int getShard(int partition, int shardCount) {
    return (partition >>> PARTITION_RUN_BITS) & (shardCount - 1);
  }

  /**
   * Writes the indexes of the shard's records to {@code indexes}, and returns their number. {@code
   * shardCount} is a power of two. A branch on the shard would often be mispredicted.
   */
  static int selectRecords(RecordBatch batch, int shard, int shardCount, int[] indexes) {
    int selectedCount = 0;
    for (int index = 0, count = batch.getCount(); index < count; index++) {
      indexes[selectedCount] = index;
      int difference = getShard(batch.getPartition(index), shardCount) ^ shard;
      selectedCount += (difference - 1) >>> (Integer.SIZE - 1);
    }
    return selectedCount;
  }
}
