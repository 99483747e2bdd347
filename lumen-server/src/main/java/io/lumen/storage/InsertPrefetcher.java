package io.lumen.storage;

import io.lumen.protocol.Positions;
import io.lumen.protocol.RecordBatch;

/**
 * Loads the objects that the insertion of absent keys will update into the cache. Each loop follows
 * one more reference than the previous one, so that its cache misses overlap.
 */
final class InsertPrefetcher {
  private final RecordTable table;

  InsertPrefetcher(RecordTable table) {
    this.table = table;
  }

  /** Takes the first {@code count} records in {@code indexes}, whose partitions have records. */
  void loadObjects(RecordBatch batch, int[] indexes, int count) {
    int sum = 0;
    for (int next = 0; next < count; next++) {
      sum += table.getIndex(batch.getPartition(indexes[next])).loadFields();
    }
    for (int next = 0; next < count; next++) {
      sum += table.getIndex(batch.getPartition(indexes[next])).getDirectoryLength();
    }
    for (int next = 0; next < count; next++) {
      sum += table.getSubTable(getPosition(batch, indexes[next])).loadFields();
    }
    for (int next = 0; next < count; next++) {
      long position = getPosition(batch, indexes[next]);
      sum += table.getSubTable(position).getBucketKeyCount(position);
    }
    Prefetcher.consume(sum);
  }

  private static long getPosition(RecordBatch batch, int index) {
    return Positions.compute(batch.getPartition(index), batch.getKeyHash(index));
  }
}
