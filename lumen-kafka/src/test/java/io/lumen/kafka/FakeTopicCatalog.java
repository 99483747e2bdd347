package io.lumen.kafka;

import static java.util.stream.Collectors.toMap;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicAuthorizationException;

/** Brokers on which every topic has the same ID and the same earliest offset. */
final class FakeTopicCatalog implements TopicCatalog {
  final Map<TopicPartition, OffsetAndMetadata> committedOffsets = new HashMap<>();
  Uuid topicId = new Uuid(1, 1);
  long earliestOffset;
  int logStateRequestCount;
  boolean isAvailable = true;
  boolean isCompacted;
  boolean isDescribeConfigsAllowed = true;
  final Set<TopicPartition> leaderlessPartitions = new HashSet<>();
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
  public Set<String> fetchCompactedTopics(Set<String> topics) {
    if (!isDescribeConfigsAllowed) {
      throw new TopicAuthorizationException(topics);
    }
    return isCompacted ? topics : Set.of();
  }

  @Override
  public Map<TopicPartition, OffsetAndMetadata> fetchCommittedOffsets(
      Set<TopicPartition> partitions) {
    return committedOffsets;
  }

  @Override
  public Map<TopicPartition, LogState> fetchLogStates(Set<TopicPartition> partitions) {
    logStateRequestCount++;
    return partitions.stream()
        .filter(this::hasLeader)
        .collect(
            toMap(partition -> partition, _ -> new LogState(context.leaderEpoch, earliestOffset)));
  }

  private boolean hasLeader(TopicPartition partition) {
    return !leaderlessPartitions.contains(partition) && partition.partition() < partitionCount;
  }

  @Override
  public int fetchPartitionCount(String topic) {
    return partitionCount;
  }

  @Override
  public EpochEnd fetchEpochEnd(TopicPartition partition, int maxEpoch) {
    // Kafka removes the epochs that end at or before the log's start.
    EpochEnd end = context.findEpochEnd(maxEpoch);
    return earliestOffset > 0 && end.endOffset() <= earliestOffset
        ? new EpochEnd(maxEpoch, earliestOffset)
        : end;
  }
}
