package io.lumen.storage;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Partitions;
import java.util.Arrays;

/**
 * An upper bound of the last commit that deleted or reset a key, for each partition. Only the
 * highest is stored, and after a restart it is the bound of all partitions.
 */
final class DeleteCommits {
  private static final String METADATA_KEY = "last-delete";

  private final MetadataTable metadata;
  private final long[] commitsByPartition = new long[Partitions.COUNT];
  private long highestCommit;

  DeleteCommits(MetadataTable metadata) {
    this.metadata = metadata;
    byte[] stored = metadata.get(METADATA_KEY);
    highestCommit = stored == null ? 0 : new ByteSource(stored).getLong();
    Arrays.fill(commitsByPartition, highestCommit);
  }

  long getCommit(int partition) {
    return commitsByPartition[partition];
  }

  long getHighestCommit() {
    return highestCommit;
  }

  void recordDelete(int partition, long commit) {
    commitsByPartition[partition] = commit;
    if (commit > highestCommit) {
      highestCommit = commit;
      metadata.put(METADATA_KEY, new ByteSink(Long.BYTES).putLong(commit).toArray());
    }
  }
}
