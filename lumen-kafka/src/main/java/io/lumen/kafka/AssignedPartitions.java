package io.lumen.kafka;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.toSet;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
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
 * supplied, and only for the topic ID of that time. The consumer's own position proves nothing:
 * Connect can omit {@code open} and drop a poll, and the position outlives a deleted topic. It also
 * survives an election of a leader whose log lacks its epoch, so a commit checks the epochs.
 */
final class AssignedPartitions {
  private static final Logger LOG = LoggerFactory.getLogger(AssignedPartitions.class);
  private static final long RETRY_INTERVAL_NANOS = SECONDS.toNanos(1);

  private final SinkTaskContext context;
  private final LeaderEpochs leaderEpochs;
  private final TopicCatalog catalog;
  private final LongSupplier clock;
  private final Map<TopicPartition, PartitionBacklog> backlogs = new HashMap<>();

  /** The start offsets to which the consumer seeks before its next poll. */
  private final Map<TopicPartition, Long> pendingStartOffsets = new HashMap<>();

  /** The seeks that Connect makes before its next poll, to be repeated after it with an epoch. */
  private final Map<TopicPartition, OffsetAndMetadata> unvalidatedSeeks = new HashMap<>();

  private long nextAttemptNanos;

  AssignedPartitions(
      SinkTaskContext context,
      LeaderEpochs leaderEpochs,
      TopicCatalog catalog,
      LongSupplier clock) {
    this.leaderEpochs = leaderEpochs;
    this.context = context;
    this.catalog = catalog;
    this.clock = clock;
    nextAttemptNanos = clock.getAsLong();
  }

  /** Returns the started partitions. The records of any other must be ignored. */
  Map<TopicPartition, PartitionBacklog> getBacklogs() {
    return backlogs;
  }

  /** Returns whether the last {@link #startPartitions} started any partition. */
  boolean hasPendingSeeks() {
    return !pendingStartOffsets.isEmpty();
  }

  /** Moves a started partition. Connect must know the offset, but its own seek omits the epoch. */
  void requestSeek(TopicPartition partition, long offset) {
    context.offset(partition, offset);
    int epoch = requireNonNull(backlogs.get(partition)).getCursor().getHistory().getLastEpoch();
    if (epoch != LeaderEpochs.UNKNOWN_EPOCH) {
      unvalidatedSeeks.put(partition, new OffsetAndMetadata(offset, Optional.of(epoch), ""));
    }
  }

  /** Returns whether the next poll must deliver no record, since it could miss a truncation. */
  boolean hasUnvalidatedSeeks() {
    return !unvalidatedSeeks.isEmpty();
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
   * Call it after each poll. Starts the assigned partitions that have no backlog, and returns
   * whether all have one.
   *
   * @throws ConnectException if an offset was committed for another cluster than {@code clusterId}
   */
  boolean startPartitions(long clusterId) {
    pendingStartOffsets.clear();
    Set<TopicPartition> assignment = context.assignment();
    if (assignment.equals(backlogs.keySet()) && unvalidatedSeeks.isEmpty()) {
      return true;
    }
    removePartitions(backlogs.keySet().stream().filter(it -> !assignment.contains(it)).toList());
    if (clock.getAsLong() - nextAttemptNanos < 0) {
      return false;
    }
    Set<TopicPartition> partitions = new HashSet<>(assignment);
    try {
      validateSeeks();
      partitions.removeAll(backlogs.keySet());
      if (!partitions.isEmpty()) {
        seekToStartOffsets(partitions, clusterId);
      }
      return true;
    } catch (ConnectException e) {
      throw e;
    } catch (KafkaException e) {
      LOG.warn(
          "Cannot fetch the start offsets: partitions={}, cause={}. Retrying.",
          partitions,
          e.toString());
      nextAttemptNanos = clock.getAsLong() + RETRY_INTERVAL_NANOS;
      return false;
    }
  }

  private void validateSeeks() {
    if (!unvalidatedSeeks.isEmpty()) {
      // With a deleted topic's epoch, the consumer would ignore the new topic's leader.
      removeRecreatedTopics();
      unvalidatedSeeks.keySet().retainAll(backlogs.keySet());
      unvalidatedSeeks.forEach(leaderEpochs::seekWithEpoch);
      unvalidatedSeeks.clear();
    }
  }

  private void seekToStartOffsets(Set<TopicPartition> partitions, long clusterId) {
    // The IDs come first, so that the next commit notices any later recreation of a topic.
    Map<String, Uuid> topicIds = fetchTopicIds(partitions);
    Map<TopicPartition, OffsetAndMetadata> committedOffsets =
        catalog.fetchCommittedOffsets(partitions);
    Map<TopicPartition, Integer> currentEpochs = catalog.fetchLeaderEpochs(partitions);
    Map<TopicPartition, EpochHistory> histories = new HashMap<>();
    Set<TopicPartition> unreadPartitions = new HashSet<>();
    for (TopicPartition partition : partitions) {
      Uuid topicId = requireNonNull(topicIds.get(partition.topic()));
      OffsetAndMetadata committed = committedOffsets.get(partition);
      if (committed != null && isInScope(partition, committed, clusterId, topicId)) {
        EpochHistory history = OffsetScope.parseHistory(committed);
        Integer currentEpoch = currentEpochs.get(partition);
        if (currentEpoch != null && currentEpoch != LeaderEpochs.UNKNOWN_EPOCH) {
          history.removeLostEpochs(currentEpoch, epoch -> catalog.fetchEpochEnd(partition, epoch));
        }
        if (history.getEndOffset() < committed.offset()) {
          unreadPartitions.add(partition); // The records from there may have expired.
        }
        histories.put(partition, history);
      } else {
        histories.put(partition, new EpochHistory(0));
        unreadPartitions.add(partition);
      }
    }
    // Only a leader answers. Without one, auto.offset.reset replaces an expired start offset.
    unreadPartitions.retainAll(currentEpochs.keySet());
    catalog
        .fetchEarliestOffsets(unreadPartitions)
        .forEach(
            (partition, offset) -> {
              if (offset > requireNonNull(histories.get(partition)).getEndOffset()) {
                histories.put(partition, new EpochHistory(offset));
              }
            });
    histories.forEach(
        (partition, history) -> {
          var scope = new OffsetScope(clusterId, requireNonNull(topicIds.get(partition.topic())));
          backlogs.put(
              partition, new PartitionBacklog(scope, history, currentEpochs.get(partition)));
          requestSeek(partition, history.getEndOffset());
          pendingStartOffsets.put(partition, history.getEndOffset());
        });
  }

  /** The assignment has the partitions of a deleted topic until the next rebalance. */
  private boolean isDeleted(TopicPartition partition, Map<TopicPartition, Integer> currentEpochs) {
    return !currentEpochs.containsKey(partition)
        && partition.partition() >= catalog.fetchPartitionCount(partition.topic());
  }

  private static boolean isInScope(
      TopicPartition partition, OffsetAndMetadata committed, long clusterId, Uuid topicId) {
    OffsetScope scope = OffsetScope.parseMetadata(committed);
    if (scope != null && scope.clusterId() != clusterId) {
      throw new ConnectException(
          "Offset %d of %s was committed for the Lumen cluster %016x, but the seeds belong to %016x. %s"
              .formatted(
                  committed.offset(),
                  partition,
                  scope.clusterId(),
                  clusterId,
                  BatchWriter.REWIND_ADVICE));
    }
    return scope == null || scope.topicId().equals(topicId);
  }

  /**
   * Returns an offset for each of the partitions or for none, because Connect adds an unchecked
   * offset for a partition that the result omits.
   */
  Map<TopicPartition, OffsetAndMetadata> getCommittableOffsets(
      Map<TopicPartition, OffsetAndMetadata> consumedOffsets) {
    try {
      removeRecreatedTopics();
      Set<TopicPartition> assignment = context.assignment();
      if (consumedOffsets.keySet().stream()
          .anyMatch(it -> assignment.contains(it) && !backlogs.containsKey(it))) {
        return Map.of();
      }
      Map<TopicPartition, Integer> currentEpochs = catalog.fetchLeaderEpochs(backlogs.keySet());
      if (backlogs.keySet().stream().anyMatch(it -> isDeleted(it, currentEpochs))) {
        return Map.of(); // A rebalance would retry the failing commit until its timeout.
      }
      Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
      consumedOffsets.forEach(
          (partition, consumed) -> {
            PartitionBacklog backlog = backlogs.get(partition);
            if (backlog != null) {
              long offset = pendingStartOffsets.getOrDefault(partition, consumed.offset());
              Integer currentEpoch = currentEpochs.get(partition);
              if (currentEpoch != null) {
                checkElections(partition, backlog, currentEpoch);
              }
              if (backlogs.containsKey(partition)) {
                backlog.updateCheckedOffset(offset);
              }
              offsets.put(partition, backlog.getCommittableOffset(offset));
            }
          });
      return offsets;
    } catch (KafkaException e) {
      LOG.warn(
          "Cannot fetch the topic IDs or leader epochs, so no offset is committed: cause={}",
          e.toString());
      return Map.of();
    }
  }

  /**
   * If the log contains the epochs of the delivered records, the consumer has detected each
   * truncation. Otherwise the backlog is removed, so the partition starts again. Other epochs prove
   * nothing, because Kafka also removes an epoch without records after a clean election.
   */
  private void checkElections(
      TopicPartition partition, PartitionBacklog backlog, int currentEpoch) {
    for (int epoch : backlog.getUncheckedEpochs(currentEpoch)) {
      if (epoch != currentEpoch && catalog.fetchEpochEnd(partition, epoch).epoch() != epoch) {
        LOG.info(
            "The leader's log may have diverged, and is read again from the committed offset:"
                + " partition={}, missingEpoch={}, leaderEpoch={}",
            partition,
            epoch,
            currentEpoch);
        backlogs.remove(partition);
        return;
      }
    }
    backlog.markEpochsChecked(currentEpoch);
  }

  /** The batches of a removed backlog are still retried, because Kafka no longer has them. */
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
    return catalog.fetchTopicIds(partitions.stream().map(TopicPartition::topic).collect(toSet()));
  }
}
