package io.lumen.kafka;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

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

  PartitionBacklog(OffsetScope scope, PartitionCursor cursor) {
    this.cursor = cursor;
    this.scope = scope;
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
   * Returns {@code consumedOffset}, or the offset of the first unacknowledged record if it is
   * lower.
   */
  OffsetAndMetadata getCommittableOffset(long consumedOffset) {
    long offset = Math.min(consumedOffset, cursor.getFirstSkippedOffset());
    for (PendingBatch batch : batches) {
      offset = Math.min(offset, batch.getRecords().get(0).source().originalKafkaOffset());
    }
    return scope.createOffset(offset, cursor.getLeaderEpoch(), cursor.getEpochEndOffset());
  }
}
