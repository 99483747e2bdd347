package io.lumen.kafka;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.toMap;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsSpec;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** Asks the brokers with Kafka's admin client. */
final class AdminTopicCatalog implements TopicCatalog, AutoCloseable {
  /** The longest that one request blocks the task. */
  private static final long TIMEOUT_SECONDS = 10;

  private final Admin admin;
  private final String groupId;

  AdminTopicCatalog(KafkaClientSettings clientSettings) {
    Map<String, Object> settings = clientSettings.getAdminSettings();
    groupId = requireNonNull(settings.get("group.id")).toString().trim();
    admin = Admin.create(settings);
  }

  @Override
  public Map<String, Uuid> fetchTopicIds(Set<String> topics) {
    Map<String, Uuid> topicIds = new HashMap<>();
    admin
        .describeTopics(topics)
        .topicNameValues()
        .forEach((topic, description) -> topicIds.put(topic, awaitTopicId(description)));
    return topicIds;
  }

  private static Uuid awaitTopicId(KafkaFuture<TopicDescription> description) {
    try {
      return awaitResult(description).topicId();
    } catch (UnknownTopicOrPartitionException e) {
      return Uuid.ZERO_UUID;
    }
  }

  @Override
  public Map<TopicPartition, OffsetAndMetadata> fetchCommittedOffsets(
      Set<TopicPartition> partitions) {
    var request = Map.of(groupId, new ListConsumerGroupOffsetsSpec().topicPartitions(partitions));
    return awaitResult(
        admin.listConsumerGroupOffsets(request).partitionsToOffsetAndMetadata(groupId));
  }

  @Override
  public Map<TopicPartition, Long> fetchEarliestOffsets(Set<TopicPartition> partitions) {
    Map<TopicPartition, OffsetSpec> request =
        partitions.stream().collect(toMap(it -> it, unused -> OffsetSpec.earliest()));
    return awaitResult(admin.listOffsets(request).all()).entrySet().stream()
        .collect(toMap(Map.Entry::getKey, entry -> entry.getValue().offset()));
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }

  private static <T> T awaitResult(KafkaFuture<T> future) {
    try {
      return future.get(TIMEOUT_SECONDS, SECONDS);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof KafkaException cause ? cause : new KafkaException(e.getCause());
    } catch (TimeoutException e) {
      throw new KafkaException("No answer within %d s".formatted(TIMEOUT_SECONDS), e);
    } catch (InterruptedException e) {
      throw new InterruptException(e);
    }
  }
}
