package io.lumen.membership;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Partitions;

/**
 * The keys and request rates of the cluster, or one node's share of them. Each key and each request
 * is in exactly one node's share.
 *
 * @param partitionCount the partitions that {@code recordCount} covers
 */
public record ClusterTotals(
    int partitionCount,
    long recordCount,
    float writesPerSecond,
    float readsPerSecond,
    float failedWritesPerSecond,
    float failedReadsPerSecond) {
  public static final ClusterTotals ZERO = new ClusterTotals(0, 0, 0, 0, 0, 0);

  /** Returns the record count, extrapolated to the partitions that no answering node counted. */
  public long estimateRecordCount() {
    return partitionCount == 0 ? 0 : recordCount * Partitions.COUNT / partitionCount;
  }

  ClusterTotals addShare(ClusterTotals share) {
    return new ClusterTotals(
        partitionCount + share.partitionCount,
        recordCount + share.recordCount,
        writesPerSecond + share.writesPerSecond,
        readsPerSecond + share.readsPerSecond,
        failedWritesPerSecond + share.failedWritesPerSecond,
        failedReadsPerSecond + share.failedReadsPerSecond);
  }

  static ClusterTotals decode(ByteSource source) {
    return new ClusterTotals(
        source.getInt(),
        source.getLong(),
        Float.intBitsToFloat(source.getInt()),
        Float.intBitsToFloat(source.getInt()),
        Float.intBitsToFloat(source.getInt()),
        Float.intBitsToFloat(source.getInt()));
  }

  void encode(ByteSink sink) {
    sink.putInt(partitionCount).putLong(recordCount);
    sink.putInt(Float.floatToIntBits(writesPerSecond)).putInt(Float.floatToIntBits(readsPerSecond));
    sink.putInt(Float.floatToIntBits(failedWritesPerSecond));
    sink.putInt(Float.floatToIntBits(failedReadsPerSecond));
  }
}
