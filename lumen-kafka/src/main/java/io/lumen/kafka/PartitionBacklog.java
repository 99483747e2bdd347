package io.lumen.kafka;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/**
 * The unacknowledged records of one assigned topic partition.
 *
 * <p>Invariant: every consumed record is in one of the batches, or in a gap of the cursor, or is
 * durable in Lumen, or was reported to the dead letter queue.
 */
final class PartitionBacklog {
  private final Set<PendingBatch> batches = new HashSet<>();
  private final PartitionCursor cursor;
  private final OffsetScope scope;

  /** The leader epoch of the last check of the log, or null if it had no leader at the start. */
  private @Nullable Integer checkedLeaderEpoch;

  /** The epochs of the last record before that check, and of the runs delivered since. */
  private final Set<Integer> deliveredEpochs = new HashSet<>();

  /** The last committable offset below which the consumer has skipped no record. */
  private OffsetAndMetadata checkedOffset;

  PartitionBacklog(OffsetScope scope, EpochHistory history, @Nullable Integer leaderEpoch) {
    this.scope = scope;
    cursor = new PartitionCursor(history);
    checkedLeaderEpoch = leaderEpoch;
    checkedOffset = scope.createOffset(history.getEndOffset(), history);
    addDeliveredEpoch(history.getLastEpoch());
  }

  void addDeliveredEpoch(int epoch) {
    if (epoch != LeaderEpochs.UNKNOWN_EPOCH) {
      deliveredEpochs.add(epoch);
    }
  }

  /** Returns the epochs that the log of the leader of {@code leaderEpoch} must contain. */
  Set<Integer> getUncheckedEpochs(int leaderEpoch) {
    return deliveredEpochs.size() > 1 || !Objects.equals(checkedLeaderEpoch, leaderEpoch)
        ? Set.copyOf(deliveredEpochs)
        : Set.of();
  }

  /** Call it if the log contains all {@link #getUncheckedEpochs} of {@code leaderEpoch}. */
  void markEpochsChecked(int leaderEpoch) {
    checkedLeaderEpoch = leaderEpoch;
    deliveredEpochs.retainAll(Set.of(cursor.getHistory().getLastEpoch()));
  }

  OffsetScope getScope() {
    return scope;
  }

  PartitionCursor getCursor() {
    return cursor;
  }

  void addBatch(PendingBatch batch) {
    batches.add(batch);
  }

  void removeBatch(PendingBatch batch) {
    batches.remove(batch);
  }

  /** Forgets all batches, because the topic partition's next owner consumes them again. */
  void discardBatches() {
    List.copyOf(batches).forEach(batch -> batch.retainRecords(List.of()));
  }

  /**
   * Returns the offset of the last {@link #updateCheckedOffset}, at most {@code consumedOffset}.
   */
  OffsetAndMetadata getCommittableOffset(long consumedOffset) {
    return new OffsetAndMetadata(
        Math.min(consumedOffset, checkedOffset.offset()), checkedOffset.metadata());
  }

  /**
   * Makes {@code consumedOffset} committable, or the offset of the first unacknowledged record if
   * it is lower. Does nothing while a change of the epoch is unchecked, because a partition's start
   * validates only the last epoch.
   */
  void updateCheckedOffset(long consumedOffset) {
    if (deliveredEpochs.size() > 1) {
      return;
    }
    long offset = Math.min(consumedOffset, cursor.getFirstSkippedOffset());
    for (PendingBatch batch : batches) {
      offset = Math.min(offset, batch.getRecords().get(0).source().originalKafkaOffset());
    }
    checkedOffset = scope.createOffset(offset, cursor.getHistory());
  }
}
