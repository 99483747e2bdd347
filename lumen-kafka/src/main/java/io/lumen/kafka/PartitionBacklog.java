package io.lumen.kafka;

import java.util.HashSet;
import java.util.List;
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

  /** The committable offset at that check. */
  private OffsetAndMetadata checkedOffset;

  PartitionBacklog(OffsetScope scope, EpochHistory history, @Nullable Integer leaderEpoch) {
    this.scope = scope;
    cursor = new PartitionCursor(history);
    checkedLeaderEpoch = leaderEpoch;
    checkedOffset = scope.createOffset(history.getEndOffset(), history);
  }

  @Nullable Integer getCheckedLeaderEpoch() {
    return checkedLeaderEpoch;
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
   * Call it if the consumer has skipped no record of the log of {@code leaderEpoch}. Makes {@code
   * consumedOffset} committable, or the offset of the first unacknowledged record if it is lower.
   */
  void updateCheckedOffset(long consumedOffset, int leaderEpoch) {
    long offset = Math.min(consumedOffset, cursor.getFirstSkippedOffset());
    for (PendingBatch batch : batches) {
      offset = Math.min(offset, batch.getRecords().get(0).source().originalKafkaOffset());
    }
    checkedOffset = scope.createOffset(offset, cursor.getHistory());
    checkedLeaderEpoch = leaderEpoch;
  }
}
