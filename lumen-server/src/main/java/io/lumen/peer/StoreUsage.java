package io.lumen.peer;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.storage.RecordStore;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;

/** An estimate of the memory and disk space that a number of records need. */
public record StoreUsage(long recordCount, long memoryBytes, long recordBytes) {
  public static final StoreUsage ZERO = new StoreUsage(0, 0, 0);

  /** Measures a whole store. The result always fits a node with the same memory limit. */
  public static StoreUsage measure(RecordStore store) {
    return new StoreUsage(
        store.getRecordCount(),
        Math.min(store.getLiveMemoryBytes(), store.getMemoryLimitBytes()),
        store.getRecordBytes() + store.getSpaces().getRecordBytes());
  }

  /** Merges the sources' estimates: the highest record count, at the lowest cost per record. */
  public static StoreUsage merge(List<StoreUsage> estimates) {
    long recordCount = estimates.stream().mapToLong(StoreUsage::recordCount).max().orElse(0);
    return estimates.stream()
        .filter(estimate -> estimate.recordCount > 0)
        .map(estimate -> estimate.scaleTo(recordCount))
        .min(Comparator.comparingLong(StoreUsage::memoryBytes))
        .orElse(ZERO);
  }

  public StoreUsage scaleTo(long newRecordCount) {
    double factor = (double) newRecordCount / Math.max(1, recordCount);
    return new StoreUsage(
        newRecordCount, (long) (memoryBytes * factor), (long) (recordBytes * factor));
  }

  public StoreUsage add(StoreUsage other) {
    return new StoreUsage(
        recordCount + other.recordCount,
        memoryBytes + other.memoryBytes,
        recordBytes + other.recordBytes);
  }

  public static StoreUsage decode(ByteSource source) {
    return new StoreUsage(source.getLong(), source.getLong(), source.getLong());
  }

  public ByteBuffer encode() {
    return new ByteSink().putLong(recordCount).putLong(memoryBytes).putLong(recordBytes).toBuffer();
  }
}
