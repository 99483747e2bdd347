package io.lumen.kafka;

import io.lumen.kafka.TopicCatalog.EpochEnd;
import io.lumen.kafka.TopicCatalog.LogState;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.jspecify.annotations.Nullable;

/**
 * Decides where a topic partition starts: at its committed offset, or where the leader's log
 * diverges from the log of that offset (journal/decisions/kafka-leader-epochs.md).
 *
 * <p>Invariant: a log that starts above that offset is reported to {@link ExpiredRecords}, whoever
 * committed the offset. A missing offset is 0, because Kafka also deletes a stopped group's
 * offsets.
 */
final class BacklogFactory {
  private final TopicCatalog catalog;
  private final ExpiredRecords expiredRecords;

  BacklogFactory(TopicCatalog catalog, ExpiredRecords expiredRecords) {
    this.catalog = catalog;
    this.expiredRecords = expiredRecords;
  }

  /**
   * Returns a backlog whose position is the start offset.
   *
   * @param state null if no leader answers
   * @throws ConnectException if {@code committed} belongs to another cluster than {@code scope}
   */
  PartitionBacklog createBacklog(
      TopicPartition partition,
      OffsetScope scope,
      @Nullable OffsetAndMetadata committed,
      @Nullable LogState state) {
    OffsetAndMetadata start =
        committed != null && isInScope(partition, committed, scope)
            ? committed
            : scope.createOffset(0, new EpochHistory(0));
    if (state == null) {
      return new PartitionBacklog(scope, new EpochHistory(start.offset()), null, start);
    }
    EpochHistory history = OffsetScope.parseHistory(start);
    long nextOffset =
        truncateHistory(partition, history, OffsetScope.parseNextOffset(start), state);
    boolean hasExpiredRecords = nextOffset < state.startOffset();
    if (hasExpiredRecords) {
      expiredRecords.reportOffsets(partition, nextOffset, state.startOffset());
    }
    if (history.getEndOffset() < state.startOffset()) {
      history = new EpochHistory(state.startOffset());
    }
    EpochEnd previousEpochEnd =
        state.leaderEpoch() > 0
            ? catalog.fetchEpochEnd(partition, state.leaderEpoch() - 1)
            : new EpochEnd(EpochHistory.UNKNOWN_EPOCH, 0);
    var log = new LeaderLog(state.leaderEpoch(), previousEpochEnd);
    nextOffset = Math.max(nextOffset, state.startOffset());
    history.assignEpochs(log.getEpochBefore(nextOffset), previousEpochEnd);
    history.addUndeliveredEpoch(log.getEpochBefore(nextOffset), nextOffset);
    var backlog =
        new PartitionBacklog(scope, history, log, scope.createOffset(nextOffset, history));
    if (hasExpiredRecords && !expiredRecords.isSkipEnabled()) {
      backlog.freezeOffset(start);
    }
    return backlog;
  }

  /**
   * Truncates {@code history} to the leader's log, and returns the first offset of that log that
   * may be unread, which is at most {@code nextOffset}.
   */
  private long truncateHistory(
      TopicPartition partition, EpochHistory history, long nextOffset, LogState state) {
    long committedEndOffset = history.getEndOffset();
    int committedEpoch = history.getLastEpoch();
    history.truncateToLog(state.leaderEpoch(), epoch -> catalog.fetchEpochEnd(partition, epoch));
    long commonEndOffset = nextOffset;
    if (history.getEndOffset() < committedEndOffset) {
      commonEndOffset = history.getEndOffset();
    } else if (committedEndOffset < nextOffset
        && committedEpoch != EpochHistory.UNKNOWN_EPOCH
        && committedEpoch < state.leaderEpoch()) {
      EpochEnd end = catalog.fetchEpochEnd(partition, committedEpoch);
      commonEndOffset = end.epoch() == committedEpoch ? end.endOffset() : committedEndOffset;
    }
    if (commonEndOffset >= nextOffset) {
      return nextOffset;
    }
    // The leader reports the log's start for every earlier divergence.
    return commonEndOffset > state.startOffset() ? commonEndOffset : 0;
  }

  private static boolean isInScope(
      TopicPartition partition, OffsetAndMetadata committed, OffsetScope expectedScope) {
    OffsetScope scope = OffsetScope.parseMetadata(committed);
    if (scope != null && scope.clusterId() != expectedScope.clusterId()) {
      throw new ConnectException(
          "Offset %d of %s was committed for the Lumen cluster %016x, but the seeds belong to %016x. %s"
              .formatted(
                  committed.offset(),
                  partition,
                  scope.clusterId(),
                  expectedScope.clusterId(),
                  BatchWriter.REWIND_ADVICE));
    }
    return scope == null || scope.equals(expectedScope);
  }
}
