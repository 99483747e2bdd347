package io.lumen.kafka;

import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/** What a task asks the brokers. Each call blocks, and throws {@link KafkaException} on failure. */
interface TopicCatalog {
  /** Returns the ID of each topic, which is {@link Uuid#ZERO_UUID} if it does not exist. */
  Map<String, Uuid> fetchTopicIds(Set<String> topics);

  /** Returns the offsets of the connector's group; a partition without one maps to null. */
  Map<TopicPartition, OffsetAndMetadata> fetchCommittedOffsets(Set<TopicPartition> partitions);

  Map<TopicPartition, Long> fetchEarliestOffsets(Set<TopicPartition> partitions);
}
