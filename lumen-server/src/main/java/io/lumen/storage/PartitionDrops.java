package io.lumen.storage;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import java.util.BitSet;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Logs which partitions a commit drops, and at which offset in its records.
 *
 * <p>Invariant: the log is retired in order, so a replay that reads a dropped record also reads its
 * drop.
 */
final class PartitionDrops {
  private static final String METADATA_KEY = "dropped-partitions";

  private final SortedMap<Integer, BitSet> partitionsByOffset = new TreeMap<>();

  /** Returns the partitions that {@code commit} drops, by offset. Its metadata must be replayed. */
  static SortedMap<Integer, BitSet> readDrops(MetadataTable metadata, long commit) {
    SortedMap<Integer, BitSet> drops = new TreeMap<>();
    byte[] value = metadata.get(METADATA_KEY);
    if (value != null) {
      var source = new ByteSource(value);
      // Cleaning repeats the value in later commits.
      boolean isOfCommit = source.getLong() == commit;
      while (isOfCommit && source.hasRemaining()) {
        drops.put(source.getInt(), BitSet.valueOf(source.getBytes()));
      }
    }
    return drops;
  }

  /** Adds a drop after {@code offset} record bytes of the open commit. */
  void addDrop(int partition, int offset) {
    partitionsByOffset.computeIfAbsent(offset, _ -> new BitSet()).set(partition);
  }

  boolean isEmpty() {
    return partitionsByOffset.isEmpty();
  }

  /** Moves the added drops into the metadata of the open commit, whose number is {@code commit}. */
  void flushDrops(MetadataTable metadata, long commit) {
    if (!isEmpty()) {
      var sink = new ByteSink().putLong(commit);
      partitionsByOffset.forEach(
          (offset, partitions) -> sink.putInt(offset).putBytes(partitions.toByteArray()));
      metadata.put(METADATA_KEY, sink.toArray());
      partitionsByOffset.clear();
    }
  }
}
