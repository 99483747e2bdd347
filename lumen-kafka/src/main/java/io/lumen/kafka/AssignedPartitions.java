package io.lumen.kafka;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.toSet;

import io.lumen.kafka.TopicCatalog.LogState;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkTaskContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The backlogs of a task's topic partitions, and the offsets at which they start.
 *
 * <p>Invariant: a partition has a backlog only from a seek to a start offset that the brokers
 * supplied, and only for the topic ID and the leader epoch of that time. The consumer's position
 * before that seek proves nothing: Connect can omit {@code open} and drop a poll, and the position
 * outlives a deleted topic and a truncated log. A replay changes nothing in Lumen, so a partition
 * whose log has changed starts again from its committed offset.
 */
final class AssignedPartitions {
  private static final Logger LOG = LoggerFactory.getLogger(AssignedPartitions.class);

  /** The interval of retries, and the shortest one of log checks between commits. */
  private static final long REQUEST_INTERVAL_NANOS = SECONDS.toNanos(1);

  private final SinkTaskContext context;
  private final ConsumerState consumer;
  private final TopicCatalog catalog;
  private final ExpiredRecords expiredRecords;
  private final CompactedTopics compactedTopics;
  private final BacklogFactory backlogFactory;
  private final LongSupplier clock;
  private final Map<TopicPartition, PartitionBacklog> backlogs = new HashMap<>();
  private boolean hasPendingSeeks;
  private long nextAttemptNanos;
  private long nextCheckNanos;

  AssignedPartitions(
      SinkTaskContext context,
      ConsumerState consumer,
      TopicCatalog catalog,
      ExpiredRecords expiredRecords,
      CompactedTopics compactedTopics,
      LongSupplier clock) {
    this.context = context;
    this.consumer = consumer;
    this.catalog = catalog;
    this.expiredRecords = expiredRecords;
    this.compactedTopics = compactedTopics;
    this.clock = clock;
    backlogFactory = new BacklogFactory(catalog, expiredRecords);
    nextAttemptNanos = clock.getAsLong();
    nextCheckNanos = nextAttemptNanos;
  }

  /** Returns the started partitions. The records of any other must be ignored. */
  Map<TopicPartition, PartitionBacklog> getBacklogs() {
    return backlogs;
  }

  /** Returns whether the last {@link #finishPoll} started any partition. */
  boolean hasPendingSeeks() {
    return hasPendingSeeks;
  }

  void removePartitions(Collection<TopicPartition> partitions) {
    for (TopicPartition partition : partitions) {
      PartitionBacklog backlog = backlogs.remove(partition);
      if (backlog != null) {
        backlog.discardBatches();
      }
    }
  }

  /**
   * Call it after each poll. Notes the consumer's positions, starts the assigned partitions that
   * have no backlog, and returns whether all have one.
   *
   * @throws ConnectException if an offset was committed for another cluster than {@code clusterId}
   */
  boolean finishPoll(long clusterId) {
    hasPendingSeeks = false;
    Set<TopicPartition> assignment = context.assignment();
    removePartitions(backlogs.keySet().stream().filter(it -> !assignment.contains(it)).toList());
    backlogs.forEach(
        (partition, backlog) ->
            backlog.finishPoll(consumer.findPosition(partition).orElse(backlog.getPosition())));
    if (clock.getAsLong() - nextCheckNanos >= 0) {
      checkUndeliveredOffsets();
    }
    if (assignment.size() == backlogs.size()) {
      return true;
    }
    if (clock.getAsLong() - nextAttemptNanos < 0) {
      return false;
    }
    Set<TopicPartition> partitions = new HashSet<>(assignment);
    partitions.removeAll(backlogs.keySet());
    try {
      startPartitions(partitions, clusterId);
      return true;
    } catch (ConnectException e) {
      throw e;
    } catch (KafkaException e) {
      LOG.warn(
          "Cannot fetch the start offsets: partitions={}, cause={}. Retrying.",
          partitions,
          e.toString());
      nextAttemptNanos = clock.getAsLong() + REQUEST_INTERVAL_NANOS;
      return false;
    }
  }

  /** By the next commit, a filtered record or a marker may have expired, and look like a loss. */
  private void checkUndeliveredOffsets() {
    Set<TopicPartition> partitions =
        backlogs.entrySet().stream()
            .filter(entry -> entry.getValue().takeCheckRequest())
            .map(Map.Entry::getKey)
            .collect(toSet());
    if (!partitions.isEmpty()) {
      try {
        checkLogs(catalog.fetchLogStates(partitions));
      } catch (KafkaException e) {
        LOG.warn("Cannot fetch the log states: partitions={}, cause={}", partitions, e.toString());
      }
      nextCheckNanos = clock.getAsLong() + REQUEST_INTERVAL_NANOS;
    }
  }

  private void startPartitions(Set<TopicPartition> partitions, long clusterId) {
    // The IDs come first, so that the next commit notices any later recreation of a topic.
    Map<String, Uuid> topicIds = fetchTopicIds(partitions);
    compactedTopics.checkTopics(topicIds.keySet());
    Map<TopicPartition, OffsetAndMetadata> committedOffsets =
        catalog.fetchCommittedOffsets(partitions);
    Map<TopicPartition, LogState> states = catalog.fetchLogStates(partitions);
    for (TopicPartition partition : partitions) {
      var scope = new OffsetScope(clusterId, requireNonNull(topicIds.get(partition.topic())));
      PartitionBacklog backlog =
          backlogFactory.createBacklog(
              partition, scope, committedOffsets.get(partition), states.get(partition));
      backlogs.put(partition, backlog);
      context.offset(partition, backlog.getPosition());
      hasPendingSeeks = true;
    }
    // An offset that had no leader epoch gets one before the next election.
    context.requestCommit();
  }

  /** The assignment has the partitions of a deleted topic until the next rebalance. */
  private boolean isDeleted(TopicPartition partition, Map<TopicPartition, LogState> states) {
    return !states.containsKey(partition)
        && partition.partition() >= catalog.fetchPartitionCount(partition.topic());
  }

  /**
   * Returns an offset for each of the partitions or for none, because Connect adds an unchecked
   * offset for a partition that the result omits. It also does so for a revoked partition, if a
   * wakeup interrupted that revocation.
   */
  Map<TopicPartition, OffsetAndMetadata> getCommittableOffsets(
      Map<TopicPartition, OffsetAndMetadata> consumedOffsets) {
    try {
      removeRecreatedTopics();
      if (!backlogs.keySet().containsAll(consumedOffsets.keySet())
          || !compactedTopics.checkTopics(getTopics(backlogs.keySet()))) {
        return Map.of();
      }
      Map<TopicPartition, LogState> states = catalog.fetchLogStates(backlogs.keySet());
      if (backlogs.keySet().stream().anyMatch(it -> isDeleted(it, states))) {
        return Map.of(); // A rebalance would retry the failing commit until its timeout.
      }
      Map<TopicPartition, PartitionBacklog> startedBacklogs = Map.copyOf(backlogs);
      checkLogs(states);
      Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
      consumedOffsets.forEach(
          (partition, consumed) ->
              offsets.put(
                  partition,
                  requireNonNull(startedBacklogs.get(partition))
                      .getCommittableOffset(consumed.offset())));
      return offsets;
    } catch (KafkaException e) {
      LOG.warn(
          "Cannot fetch the topic IDs, cleanup policies or leader epochs, so no offset is committed: cause={}",
          e.toString());
      return Map.of();
    }
  }

  /** The batches of a removed backlog are still retried, because Kafka may no longer have them. */
  private void checkLogs(Map<TopicPartition, LogState> states) {
    states.forEach(
        (partition, state) -> {
          PartitionBacklog backlog = requireNonNull(backlogs.get(partition));
          backlog.removeExpiredGaps(partition, state, expiredRecords);
          if (!backlog.checkLog(state)) {
            LOG.info(
                "The log has changed, and is read again from the committed offset: partition={},"
                    + " leaderEpoch={}, startOffset={}",
                partition,
                state.leaderEpoch(),
                state.startOffset());
            backlogs.remove(partition);
          }
        });
  }

  private void removeRecreatedTopics() {
    Map<String, Uuid> topicIds = fetchTopicIds(backlogs.keySet());
    for (TopicPartition partition : Set.copyOf(backlogs.keySet())) {
      Uuid oldTopicId = requireNonNull(backlogs.get(partition)).getScope().topicId();
      Uuid newTopicId = topicIds.get(partition.topic());
      if (!oldTopicId.equals(newTopicId)) {
        LOG.warn(
            "The topic was deleted or recreated, and is read from its start: partition={},"
                + " oldTopicId={}, newTopicId={}",
            partition,
            oldTopicId,
            newTopicId);
        backlogs.remove(partition);
      }
    }
  }

  private Map<String, Uuid> fetchTopicIds(Set<TopicPartition> partitions) {
    return catalog.fetchTopicIds(getTopics(partitions));
  }

  private static Set<String> getTopics(Set<TopicPartition> partitions) {
    return partitions.stream().map(TopicPartition::topic).collect(toSet());
  }
}
