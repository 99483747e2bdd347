package io.lumen.status;

/**
 * The progress of a node's catch-up, or of its copy for a ring change.
 *
 * @param plannedPartitionCount the partitions that the work covers; it stays after the work ends
 * @param pendingPartitions the remaining work, which is 0 only once all of it is durable
 */
public record CatchUpProgress(int plannedPartitionCount, double pendingPartitions) {
  public int getPendingPartitionCount() {
    return (int) Math.ceil(pendingPartitions);
  }
}
