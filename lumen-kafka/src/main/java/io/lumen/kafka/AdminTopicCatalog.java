package io.lumen.kafka;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;
import static org.apache.kafka.common.config.TopicConfig.CLEANUP_POLICY_COMPACT;
import static org.apache.kafka.common.config.TopicConfig.CLEANUP_POLICY_CONFIG;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsSpec;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks the brokers with Kafka's admin client, and for the end of an epoch with a consumer. */
final class AdminTopicCatalog implements TopicCatalog, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(AdminTopicCatalog.class);

  /** The longest that one request blocks the task. */
  private static final long TIMEOUT_SECONDS = 10;

  /** Below {@link #TIMEOUT_SECONDS}, so that an unreachable leader fails only its partitions. */
  private static final int LEADER_TIMEOUT_MILLIS = 5_000;

  private final Admin admin;
  private final String groupId;
  private final Map<String, Object> consumerSettings;

  /**
   * The partitions whose leader has not answered since a failed request. The admin's thread removes
   * them.
   */
  private final Set<TopicPartition> unresponsivePartitions = ConcurrentHashMap.newKeySet();

  /** Lives until the next {@link #fetchLogStates}, so that its metadata is no older. */
  private @Nullable Consumer<?, ?> epochConsumer;

  AdminTopicCatalog(KafkaClientSettings clientSettings) {
    this(clientSettings.getAdminSettings(), Admin::create);
  }

  AdminTopicCatalog(
      Map<String, Object> settings, Function<Map<String, Object>, Admin> adminFactory) {
    groupId = requireNonNull(settings.get("group.id")).toString().trim();
    consumerSettings = new HashMap<>(settings);
    consumerSettings
        .keySet()
        .removeAll(
            List.of("group.id", "group.instance.id", "group.protocol", "interceptor.classes"));
    consumerSettings.put("client.id", settings.get("client.id") + "-epochs");
    consumerSettings.put("auto.offset.reset", "none");
    consumerSettings.put("allow.auto.create.topics", "false");
    admin = adminFactory.apply(settings);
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
  public Set<String> fetchCompactedTopics(Set<String> topics) {
    return admin
        .describeConfigs(
            topics.stream().map(it -> new ConfigResource(ConfigResource.Type.TOPIC, it)).toList())
        .values()
        .entrySet()
        .stream()
        .filter(entry -> awaitCleanupPolicy(entry.getValue()).contains(CLEANUP_POLICY_COMPACT))
        .map(entry -> entry.getKey().name())
        .collect(toSet());
  }

  private static String awaitCleanupPolicy(KafkaFuture<Config> config) {
    try {
      return awaitResult(config).get(CLEANUP_POLICY_CONFIG).value();
    } catch (UnknownTopicOrPartitionException e) {
      return "";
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
  public Map<TopicPartition, LogState> fetchLogStates(Set<TopicPartition> partitions) {
    closeEpochConsumer();
    // A request for a partition without a leader would block the task until its timeout.
    Set<TopicPartition> partitionsWithLeader = new HashSet<>();
    admin
        .describeTopics(partitions.stream().map(TopicPartition::topic).collect(toSet()))
        .topicNameValues()
        .forEach(
            (topic, description) -> {
              for (TopicPartitionInfo info : awaitPartitions(description)) {
                var partition = new TopicPartition(topic, info.partition());
                if (partitions.contains(partition)
                    && info.leader() != null
                    && !info.leader().isEmpty()) {
                  partitionsWithLeader.add(partition);
                }
              }
            });
    Set<TopicPartition> awaitedPartitions = new HashSet<>(partitionsWithLeader);
    awaitedPartitions.removeAll(unresponsivePartitions);
    // Only the answer for the latest offset has the current leader epoch.
    ListOffsetsResult latest = requestOffsets(awaitedPartitions, OffsetSpec.latest());
    ListOffsetsResult earliest = requestOffsets(awaitedPartitions, OffsetSpec.earliest());
    Map<TopicPartition, LogState> states = new HashMap<>();
    for (TopicPartition partition : awaitedPartitions) {
      try {
        Optional<Integer> epoch = awaitResult(latest.partitionResult(partition)).leaderEpoch();
        long startOffset = awaitResult(earliest.partitionResult(partition)).offset();
        states.put(partition, new LogState(epoch.orElse(EpochHistory.UNKNOWN_EPOCH), startOffset));
      } catch (RetriableException e) {
        unresponsivePartitions.add(partition);
        LOG.warn(
            "Cannot fetch the leader epoch, so the committed offset may not advance: partition={}, cause={}",
            partition,
            e.toString());
      }
    }
    partitionsWithLeader.removeAll(states.keySet());
    probeLeaders(partitionsWithLeader);
    return states;
  }

  /** Does not block, so that an unreachable leader delays the task once, not in every commit. */
  @SuppressWarnings("FutureReturnValueIgnored") // The next call repeats a failed probe.
  private void probeLeaders(Set<TopicPartition> partitions) {
    ListOffsetsResult result = requestOffsets(partitions, OffsetSpec.latest());
    for (TopicPartition partition : partitions) {
      result
          .partitionResult(partition)
          .whenComplete(
              (offset, failure) -> {
                if (failure == null) {
                  unresponsivePartitions.remove(partition);
                }
              });
    }
  }

  private ListOffsetsResult requestOffsets(Set<TopicPartition> partitions, OffsetSpec spec) {
    return admin.listOffsets(
        partitions.stream().collect(toMap(it -> it, unused -> spec)),
        new ListOffsetsOptions().timeoutMs(LEADER_TIMEOUT_MILLIS));
  }

  @Override
  public int fetchPartitionCount(String topic) {
    return awaitPartitions(
            requireNonNull(admin.describeTopics(Set.of(topic)).topicNameValues().get(topic)))
        .size();
  }

  private static List<TopicPartitionInfo> awaitPartitions(
      KafkaFuture<TopicDescription> description) {
    try {
      return awaitResult(description).partitions();
    } catch (UnknownTopicOrPartitionException e) {
      return List.of();
    }
  }

  /** Kafka's API reveals the end of an epoch only as the truncation of a position beyond it. */
  @Override
  public EpochEnd fetchEpochEnd(TopicPartition partition, int maxEpoch) {
    if (epochConsumer == null) {
      epochConsumer =
          new KafkaConsumer<>(
              consumerSettings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    }
    Consumer<?, ?> consumer = epochConsumer;
    Duration timeout = Duration.ofSeconds(TIMEOUT_SECONDS);
    try {
      consumer.assign(List.of(partition));
      // Loads the metadata, without which the consumer validates no position.
      consumer.endOffsets(List.of(partition), timeout);
      consumer.seek(partition, new OffsetAndMetadata(Long.MAX_VALUE, Optional.of(maxEpoch), ""));
      consumer.position(partition, timeout);
    } catch (LogTruncationException e) {
      OffsetAndMetadata end = e.divergentOffsets().get(partition);
      if (end != null) {
        return new EpochEnd(end.leaderEpoch().orElse(EpochHistory.UNKNOWN_EPOCH), end.offset());
      }
    }
    throw new KafkaException(
        "The leader of %s reported no end offset for the leader epoch %d"
            .formatted(partition, maxEpoch));
  }

  private void closeEpochConsumer() {
    Utils.closeQuietly(epochConsumer, "the consumer that fetches leader epochs");
    epochConsumer = null;
  }

  @Override
  public void close() {
    closeEpochConsumer();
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
