package io.lumen.status;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.ring.PartitionRange;
import io.lumen.storage.RecordStore;
import java.util.List;
import java.util.stream.IntStream;

/** The record count and record bytes that one home holds in each partition of a replica set. */
public final class HomeUsage {
  private static final int PARTITION_BYTES = Integer.BYTES + Long.BYTES;

  final long totalRecordCount;
  final boolean mayRefuseLargerValues;

  /** In the order of the set's partitions. Both are empty for a home of release 0.2.0. */
  final int[] recordCounts;

  final long[] recordBytes;

  /** Decodes the output of {@link #appendPartitions}; {@code source} is empty for release 0.2.0. */
  public HomeUsage(long totalRecordCount, ByteSource source) {
    this.totalRecordCount = totalRecordCount;
    mayRefuseLargerValues = source.hasRemaining() && source.getBoolean();
    var entries = source.getRemainder();
    recordCounts = new int[entries.remaining() / PARTITION_BYTES];
    recordBytes = new long[recordCounts.length];
    var entrySource = new ByteSource(entries);
    for (int index = 0; index < recordCounts.length; index++) {
      recordCounts[index] = entrySource.getInt();
      recordBytes[index] = entrySource.getLong();
    }
  }

  /** Appends the stored totals of each partition of {@code ranges}. It reads no record. */
  public static void appendPartitions(
      ByteSink sink, RecordStore store, List<PartitionRange> ranges) {
    sink.putBoolean(store.mayRefuseLargerValues());
    ranges.stream()
        .flatMapToInt(range -> IntStream.rangeClosed(range.first(), range.last()))
        .limit(PartitionRange.ALL.getSize())
        .mapToObj(partition -> new PartitionRange(partition, partition))
        .forEach(
            it ->
                sink.putInt((int) store.countRecords(it.getStartPosition(), it.getEndPosition()))
                    .putLong(store.countRecordBytes(it.getStartPosition(), it.getEndPosition())));
  }
}
