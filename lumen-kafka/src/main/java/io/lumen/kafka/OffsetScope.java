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
 * <p>The metadata also has the {@link EpochHistory}. In the offset's own field, an epoch would make
 * Connect's rebalance wait for the partition's leader, and would outlive a deleted topic. Its
 * {@code next} is the first offset whose expiry is a loss. Connect commits no offset beyond its
 * last record, so that is higher than the committed offset after a transaction marker.
 */
record OffsetScope(long clusterId, Uuid topicId) {
  private static final Pattern METADATA =
      Pattern.compile(
          "lumen\\.cluster=([0-9a-f]{16}) topic=([\\w-]{22}) epochs=(%s)(?: next=(\\d{1,18}))?"
              .formatted(EpochHistory.FORMAT));

  /** Returns null for an offset that an operator, or a sink before release 0.3.0, has set. */
  static @Nullable OffsetScope parseMetadata(OffsetAndMetadata offset) {
    Matcher matcher = METADATA.matcher(offset.metadata());
    return matcher.matches()
        ? new OffsetScope(
            Long.parseUnsignedLong(matcher.group(1), 16), Uuid.fromString(matcher.group(2)))
        : null;
  }

  /** Returns a history that ends at the committed offset, or before the last filtered records. */
  static EpochHistory parseHistory(OffsetAndMetadata offset) {
    Matcher matcher = METADATA.matcher(offset.metadata());
    if (matcher.matches()) {
      EpochHistory history = EpochHistory.parseEntries(matcher.group(3));
      history.removeOffsetsFrom(offset.offset());
      return history;
    }
    return new EpochHistory(offset.offset());
  }

  /** Returns the first offset that may be a record which is not stored. */
  static long parseNextOffset(OffsetAndMetadata offset) {
    Matcher matcher = METADATA.matcher(offset.metadata());
    return matcher.matches() && matcher.group(4) != null
        ? Long.parseLong(matcher.group(4))
        : offset.offset();
  }

  OffsetAndMetadata createOffset(long nextOffset, EpochHistory history) {
    return new OffsetAndMetadata(
        nextOffset,
        "lumen.cluster=%016x topic=%s epochs=%s next=%d"
            .formatted(clusterId, topicId, history.formatEntries(), nextOffset));
  }
}
