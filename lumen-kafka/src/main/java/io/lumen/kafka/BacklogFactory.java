package io.lumen.kafka;

import io.lumen.kafka.TopicCatalog.EpochEnd;
import io.lumen.kafka.TopicCatalog.LogState;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.connect.errors.ConnectException;
import org.jspecify.annotations.Nullable;

/**
 * Decides where a topic partition starts: at its committed offset, or where the leader's log
 * diverges from the log of that offset (journal/decisions/kafka-leader-epochs.md).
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
    // Until a leader supplies the log's start, an offset of no topic stands for a missing one.
    OffsetAndMetadata start =
        committed != null && isInScope(partition, committed, scope)
            ? committed
            : new OffsetScope(scope.clusterId(), Uuid.ZERO_UUID)
                .createOffset(0, new EpochHistory(0));
    long nextOffset = OffsetScope.parseNextOffset(start);
    // An operator's offset, or a missing one, asks for whatever the log retains from there.
    boolean isLossPossible = scope.equals(OffsetScope.parseMetadata(start));
    if (state == null
        || (isLossPossible
            && state.startOffset() > nextOffset
            && !expiredRecords.reportOffsets(partition, nextOffset, state.startOffset()))) {
      return new PartitionBacklog(scope, new EpochHistory(start.offset()), null, start);
    }
    EpochHistory history = OffsetScope.parseHistory(start);
    long committedEndOffset = history.getEndOffset();
    history.truncateToLog(state.leaderEpoch(), epoch -> catalog.fetchEpochEnd(partition, epoch));
    if (history.getEndOffset() < committedEndOffset) {
      nextOffset = history.getEndOffset();
    }
    if (history.getEndOffset() < state.startOffset()) {
      history = new EpochHistory(state.startOffset());
    }
    EpochEnd previousEpochEnd =
        state.leaderEpoch() > 0
            ? catalog.fetchEpochEnd(partition, state.leaderEpoch() - 1)
            : new EpochEnd(EpochHistory.UNKNOWN_EPOCH, 0);
    history.assignEpochs(state.leaderEpoch(), previousEpochEnd);
    return new PartitionBacklog(
        scope,
        history,
        new LeaderLog(state.leaderEpoch(), previousEpochEnd),
        scope.createOffset(Math.max(nextOffset, state.startOffset()), history));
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
