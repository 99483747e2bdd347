package io.lumen.kafka;

import java.util.Set;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.connect.errors.ConnectException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Refuses compacted topics. Compaction keeps a key's last record instead of its highest version,
 * and removes deletions. To a {@code read_committed} consumer, its gaps look like aborted records.
 */
final class CompactedTopics {
  private static final Logger LOG = LoggerFactory.getLogger(CompactedTopics.class);

  private final TopicCatalog catalog;
  private final boolean isSkipEnabled;
  private @Nullable ConnectException failure;

  CompactedTopics(TopicCatalog catalog, boolean isSkipEnabled) {
    this.catalog = catalog;
    this.isSkipEnabled = isSkipEnabled;
  }

  /** Returns whether offsets may be committed. Once false, it stays false. */
  boolean checkTopics(Set<String> topics) {
    if (!isSkipEnabled && failure == null) {
      try {
        Set<String> compactedTopics = catalog.fetchCompactedTopics(topics);
        if (!compactedTopics.isEmpty()) {
          failure =
              new ConnectException(
                  describeFailure(
                      "The cleanup.policy includes compact: topics=" + compactedTopics,
                      "Set cleanup.policy=delete, and resend what may have been compacted"));
        }
      } catch (AuthorizationException e) {
        failure =
            new ConnectException(
                describeFailure(
                    "Cannot read the cleanup.policy: topics=" + topics,
                    "Allow the operation DescribeConfigs to the consumer's principal"),
                e);
      }
      if (failure != null) {
        LOG.warn(
            "{}. The task commits no offset, and fails once Lumen has stored its buffered records.",
            failure.getMessage());
      }
    }
    return failure == null;
  }

  /** Returns the exception with which the task must fail, or null. */
  @Nullable ConnectException findFailure() {
    return failure;
  }

  private static String describeFailure(String cause, String remedy) {
    return ("%s. Compaction removes unread deletions, and a newer reading if an older one is resent"
            + " after it. %s, or accept that loss with %s=true")
        .formatted(cause, remedy, SinkConfig.SKIP_COMPACTED);
  }
}
