package io.lumen.kafka;

import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/** What a task asks the brokers. Each call blocks, and throws {@link KafkaException} on failure. */
interface TopicCatalog {
  /** A leader epoch of a log, and the offset after its last record. */
  record EpochEnd(int epoch, long endOffset) {}

  /** The current leader epoch of a topic partition, and the first offset that it retains. */
  record LogState(int leaderEpoch, long startOffset) {}

  /** Returns the ID of each topic, which is {@link Uuid#ZERO_UUID} if it does not exist. */
  Map<String, Uuid> fetchTopicIds(Set<String> topics);

  /** Returns those topics that exist and whose {@code cleanup.policy} includes {@code compact}. */
  Set<String> fetchCompactedTopics(Set<String> topics);

  /** Returns the offsets of the connector's group; a partition without one maps to null. */
  Map<TopicPartition, OffsetAndMetadata> fetchCommittedOffsets(Set<TopicPartition> partitions);

  /** Returns 0 if the topic does not exist. */
  int fetchPartitionCount(String topic);

  /** Returns the state of each log, without the partitions for which no leader answers. */
  Map<TopicPartition, LogState> fetchLogStates(Set<TopicPartition> partitions);

  /**
   * Returns the highest epoch in the leader's log that is at most {@code maxEpoch}. If there is
   * none, it returns {@code maxEpoch} with the first offset of the log's first epoch.
   */
  EpochEnd fetchEpochEnd(TopicPartition partition, int maxEpoch);
}
