package io.lumen.storage;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.storage.Identity.CleanStop;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Lets a copy of a cleanly stopped directory commit erasures, and still declare a move afterwards.
 * Until its disk is verified, it has acknowledged nothing, and marks each commit as unverified.
 *
 * <p>Invariant: witnesses never see the number of a marked commit, which would hide from them that
 * the original has run since the copy.
 */
final class LateMove {
  private static final String METADATA_KEY = "unverified-commits";

  private final MetadataTable metadata;
  private final long recoveredCommit;
  private volatile long lastMarkedCommit;
  private OptionalLong originalDiskId;

  LateMove(MetadataTable metadata, long lastCommit, @Nullable CleanStop original) {
    this.metadata = metadata;
    recoveredCommit = findLastUnmarkedCommit(metadata, lastCommit);
    lastMarkedCommit = lastCommit;
    originalDiskId =
        original != null && original.commit() == recoveredCommit
            ? OptionalLong.of(original.diskId())
            : OptionalLong.empty();
  }

  /** {@code metadata} must be replayed through {@code lastCommit}. */
  static long findLastUnmarkedCommit(MetadataTable metadata, long lastCommit) {
    byte[] value = metadata.get(METADATA_KEY);
    if (value == null) {
      return lastCommit;
    }
    var source = new ByteSource(value);
    // Cleaning repeats the value in later commits.
    return source.getLong() == lastCommit ? source.getLong() : lastCommit;
  }

  OptionalLong findOriginalDiskId() {
    return originalDiskId;
  }

  void disableMove() {
    originalDiskId = OptionalLong.empty();
  }

  long getRecoveredCommit() {
    return recoveredCommit;
  }

  /** Callable from any thread. */
  long getPublishedCommit(long durableCommit) {
    return durableCommit <= lastMarkedCommit ? recoveredCommit : durableCommit;
  }

  /** Marks the open commit, whose number is {@code commit}, if a move can still be declared. */
  void markCommit(long commit) {
    if (originalDiskId.isPresent()) {
      lastMarkedCommit = commit;
      metadata.put(METADATA_KEY, new ByteSink().putLong(commit).putLong(recoveredCommit).toArray());
    }
  }
}
