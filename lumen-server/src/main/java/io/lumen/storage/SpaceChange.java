package io.lumen.storage;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * One change of a {@link KeySpace} in a commit: it stores the commit's records at the offsets
 * {@code [start, end)}, and then drops partitions. All other records of a commit are live ones.
 *
 * @param isMerge whether a stored value of the same version stays. It can have been in the {@link
 *     SpaceBacklog} when these records were logged.
 */
record SpaceChange(int spaceId, int start, int end, boolean isMerge, BitSet droppedPartitions) {
  private static final String METADATA_KEY = "space-changes";

  /** Returns the changes of {@code commit}, in order. Its metadata must be replayed. */
  static List<SpaceChange> readChanges(MetadataTable metadata, long commit) {
    List<SpaceChange> changes = new ArrayList<>();
    byte[] value = metadata.get(METADATA_KEY);
    if (value != null) {
      var source = new ByteSource(value);
      // Cleaning repeats the value in later commits.
      boolean isOfCommit = source.getLong() == commit;
      while (isOfCommit && source.hasRemaining()) {
        changes.add(
            new SpaceChange(
                source.getInt(),
                source.getInt(),
                source.getInt(),
                source.getBoolean(),
                BitSet.valueOf(source.getBytes())));
      }
    }
    return changes;
  }

  /** Adds {@code changes} to the metadata of the open commit, whose number is {@code commit}. */
  static void writeChanges(MetadataTable metadata, long commit, List<SpaceChange> changes) {
    var sink = new ByteSink().putLong(commit);
    for (SpaceChange change : changes) {
      sink.putInt(change.spaceId)
          .putInt(change.start)
          .putInt(change.end)
          .putBoolean(change.isMerge);
      sink.putBytes(change.droppedPartitions.toByteArray());
    }
    metadata.put(METADATA_KEY, sink.toArray());
  }
}
