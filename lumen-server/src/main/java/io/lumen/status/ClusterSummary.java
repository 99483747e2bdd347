package io.lumen.status;

import io.lumen.protocol.Partitions;

/** The state of the keys and the cluster's totals, as a node knows them without a survey. */
public record ClusterSummary(
    int degradedPartitionCount,
    int unavailablePartitionCount,
    long recordCount,
    long writesPerSecond,
    long readsPerSecond) {
  /** The summary before the first ring. */
  public static final ClusterSummary EMPTY = new ClusterSummary(0, Partitions.COUNT, 0, 0, 0);
}
