package io.lumen.topology;

import io.lumen.protocol.ByteSource;
import io.lumen.ring.Member;
import io.lumen.ring.RingCodec;
import io.lumen.storage.DirectoryReader;
import org.jspecify.annotations.Nullable;

/** Decides whether the data directory of a stopped node lacks records because of a damaged log. */
public final class DirectoryDamage {
  private DirectoryDamage() {}

  /**
   * Describes the damage, or returns null. Damage that a start has found counts until the disk ID
   * that the node took for it is a member, which has copied its partitions.
   */
  public static @Nullable String findUnrepairedDamage(DirectoryReader reader) {
    if (reader.findDamage() == null && reader.hasKnownDamage() && !hasJoined(reader)) {
      return "an earlier start has found them, and the node has not rejoined the ring: diskId=%016x"
          .formatted(reader.getDiskId());
    }
    return reader.findDamage();
  }

  private static boolean hasJoined(DirectoryReader reader) {
    byte[] ring = reader.getMetadata(RingLearner.METADATA_KEY);
    Member self =
        ring == null ? null : RingCodec.decode(new ByteSource(ring)).findMember(reader.getDiskId());
    return self != null && !self.isJoining();
  }
}
