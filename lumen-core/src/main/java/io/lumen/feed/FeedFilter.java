package io.lumen.feed;

import io.lumen.protocol.GlobPattern;
import io.lumen.ring.PartitionRange;
import org.jspecify.annotations.Nullable;

/** Selects the keys of a feed. */
@SuppressWarnings("ArrayRecordComponent")
public record FeedFilter(PartitionRange partitions, byte[] pattern) {
  private static final byte[] ANY_KEY = {'*'};

  /** Throws {@link IllegalArgumentException} if an argument is out of range. */
  public FeedFilter {
    partitions.checkBounds();
    GlobPattern.checkLength(pattern);
  }

  /** A null {@code pattern} matches every key. */
  public static FeedFilter create(PartitionRange partitions, byte @Nullable [] pattern) {
    return new FeedFilter(partitions, pattern == null ? ANY_KEY : pattern.clone());
  }
}
