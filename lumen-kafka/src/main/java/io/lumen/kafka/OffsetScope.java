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
      Pattern.compile(
          "lumen\\.cluster=([0-9a-f]{16}) topic=([\\w-]{22}) epoch=(-?\\d{1,9}) end=(\\d{1,18})");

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

  /** Returns the highest offset up to the committed one for which the leader epoch is valid. */
  static long parseStartOffset(OffsetAndMetadata offset) {
    Matcher matcher = METADATA.matcher(offset.metadata());
    return matcher.matches() && parseLeaderEpoch(offset) != LeaderEpochs.UNKNOWN_EPOCH
        ? Math.min(offset.offset(), Long.parseLong(matcher.group(4)))
        : offset.offset();
  }

  OffsetAndMetadata createOffset(long offset, int leaderEpoch, long epochEndOffset) {
    return new OffsetAndMetadata(
        offset,
        "lumen.cluster=%016x topic=%s epoch=%s end=%s"
            .formatted(clusterId, topicId, leaderEpoch, epochEndOffset));
  }
}
