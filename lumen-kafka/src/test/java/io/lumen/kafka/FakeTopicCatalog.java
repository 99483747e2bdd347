package io.lumen.kafka;

import static java.util.stream.Collectors.toMap;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.TimeoutException;

/** Brokers on which every topic has the same ID and the same earliest offset. */
final class FakeTopicCatalog implements TopicCatalog {
  final Map<TopicPartition, OffsetAndMetadata> committedOffsets = new HashMap<>();
  Uuid topicId = new Uuid(1, 1);
  long earliestOffset;
  boolean isAvailable = true;
  boolean hasLeader = true;
  int partitionCount = Integer.MAX_VALUE;
  private final FakeTaskContext context;

  FakeTopicCatalog(FakeTaskContext context) {
    this.context = context;
  }

  @Override
  public Map<String, Uuid> fetchTopicIds(Set<String> topics) {
    if (!isAvailable) {
      throw new TimeoutException("no broker answers");
    }
    return topics.stream().collect(toMap(topic -> topic, _ -> topicId));
  }

  @Override
  public Map<TopicPartition, OffsetAndMetadata> fetchCommittedOffsets(
      Set<TopicPartition> partitions) {
    return committedOffsets;
  }

  @Override
  public Map<TopicPartition, Long> fetchEarliestOffsets(Set<TopicPartition> partitions) {
    if (partitions.stream().anyMatch(partition -> partition.partition() >= partitionCount)) {
      throw new TimeoutException("a partition does not exist");
    }
    return partitions.stream().collect(toMap(partition -> partition, _ -> earliestOffset));
  }

  @Override
  public Map<TopicPartition, Integer> fetchLeaderEpochs(Set<TopicPartition> partitions) {
    return partitions.stream()
        .filter(partition -> hasLeader && partition.partition() < partitionCount)
        .collect(toMap(partition -> partition, _ -> context.leaderEpoch));
  }

  @Override
  public int fetchPartitionCount(String topic) {
    return partitionCount;
  }

  @Override
  public EpochEnd fetchEpochEnd(TopicPartition partition, int maxEpoch) {
    return context.findEpochEnd(maxEpoch);
  }
}
