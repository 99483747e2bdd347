package io.lumen.storage;

/** Divides the partitions among the threads that change a table at the same time. */
final class Shards {
  /** A shard has runs of 2^3 partitions, so that few cache lines of their summaries are shared. */
  private static final int PARTITION_RUN_BITS = 3;

  private Shards() {}

  /** {@code shardCount} is a power of two. */
  static int getShard(int partition, int shardCount) {
    return (partition >>> PARTITION_RUN_BITS) & (shardCount - 1);
  }

  /** Numbers the partitions of each shard from 0. {@code shardCount} is a power of two. */
  static int getIndexInShard(int partition, int shardCount) {
    int runIndex = partition >>> (PARTITION_RUN_BITS + Integer.numberOfTrailingZeros(shardCount));
    return (runIndex << PARTITION_RUN_BITS) | (partition & ((1 << PARTITION_RUN_BITS) - 1));
  }
}
