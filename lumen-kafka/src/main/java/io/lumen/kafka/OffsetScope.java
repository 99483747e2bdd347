package io.lumen.kafka;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * The metadata of a committed offset: the records before it are those of this topic, and are stored
 * in this Lumen cluster.
 *
 * <p>The metadata also has the leader epoch. In the offset's own field, it would make Connect's
 * rebalance wait for the partition's leader, and would outlive a deleted topic.
 */
record OffsetScope(long clusterId, Uuid topicId) {
  private static final Pattern METADATA =
      Pattern.compile("lumen\\.cluster=([0-9a-f]{16}) topic=([\\w-]{22}) epoch=(-?\\d{1,9})");

  /** Returns null for an offset that an operator, or a sink before release 0.3.0, has set. */
  static @Nullable OffsetScope parseMetadata(OffsetAndMetadata offset) {
    Matcher matcher = METADATA.matcher(offset.metadata());
    return matcher.matches()
        ? new OffsetScope(
            Long.parseUnsignedLong(matcher.group(1), 16), Uuid.fromString(matcher.group(2)))
        : null;
  }

  static int parseLeaderEpoch(OffsetAndMetadata offset) {
    Matcher matcher = METADATA.matcher(offset.metadata());
    return matcher.matches() ? Integer.parseInt(matcher.group(3)) : LeaderEpochs.UNKNOWN_EPOCH;
  }

  OffsetAndMetadata createOffset(long offset, int leaderEpoch) {
    return new OffsetAndMetadata(
        offset, "lumen.cluster=%016x topic=%s epoch=%s".formatted(clusterId, topicId, leaderEpoch));
  }
}
