package io.lumen.kafka;

import static java.util.Objects.requireNonNull;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * The unacknowledged records of one assigned topic partition, in the log of one leader epoch.
 *
 * <p>Invariant: every record of that log below {@code unreadOffset} is in one of the batches, or is
 * durable in Lumen, or was filtered or reported to the dead letter queue. A consumer skips expired
 * records as silently as compacted or aborted ones. So {@code unreadOffset} passes an offset that
 * was not delivered only once the leader has confirmed that it had not expired, or once its expiry
 * was reported.
 */
final class PartitionBacklog {
  private final Set<PendingBatch> batches = new HashSet<>();
  private final PartitionCursor cursor = new PartitionCursor();
  private final OffsetScope scope;

  /** Ends with the highest delivered record, or at first with the start offset. */
  private final EpochHistory history;

  /** Null if the delivered records cannot be attributed to one log, so that every check fails. */
  private @Nullable LeaderLog log;

  private long unreadOffset;

  /** The consumer's position after the last poll. */
  private long position;

  /** The {@link #position} of the last {@link #takeCheckRequest} that returned true. */
  private long requestedPosition;

  /** The committable offset as of the last successful {@link #checkLog}. */
  private OffsetAndMetadata checkedOffset;

  /** Whether {@link #checkedOffset} stays, because the task must fail for records after it. */
  private boolean isOffsetFrozen;

  /** Creates a backlog that starts at the end of {@code history}. */
  PartitionBacklog(
      OffsetScope scope,
      EpochHistory history,
      @Nullable LeaderLog log,
      OffsetAndMetadata checkedOffset) {
    this.scope = scope;
    this.history = history;
    this.log = log;
    this.checkedOffset = checkedOffset;
    unreadOffset = OffsetScope.parseNextOffset(checkedOffset);
    position = history.getEndOffset();
  }

  OffsetScope getScope() {
    return scope;
  }

  PartitionCursor getCursor() {
    return cursor;
  }

  long getPosition() {
    return position;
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

  /** Call it for the ascending records of one poll, before the cursor advances to them. */
  void beginRun(long firstOffset, long lastOffset, int recordCount, int lastLeaderEpoch) {
    if (log != null && !log.canContain(lastOffset, lastLeaderEpoch)) {
      log = null;
    }
    if (cursor.beginRun(firstOffset, lastOffset)) {
      history.addRun(firstOffset, lastOffset, lastLeaderEpoch);
    }
    position = lastOffset + 1;
    if (firstOffset <= unreadOffset) {
      unreadOffset = position - firstOffset == recordCount ? position : firstOffset;
    }
  }

  /** Call it after each poll, once records have been skipped or evicted. */
  void finishPoll(long newPosition) {
    position = newPosition;
    if (cursor.hasGaps()) {
      unreadOffset = Math.min(unreadOffset, cursor.getFirstSkippedOffset());
    }
  }

  /** Returns true, once for each position, if {@link #checkLog} would advance the unread offset. */
  boolean takeCheckRequest() {
    if (position == requestedPosition || findReadEndOffset() <= unreadOffset) {
      return false;
    }
    requestedPosition = position;
    return true;
  }

  /** Makes {@code offset} the committable offset for good. */
  void freezeOffset(OffsetAndMetadata offset) {
    checkedOffset = offset;
    isOffsetFrozen = true;
  }

  /**
   * Reports and forgets the deferred records that have expired. Unlike a new start, that keeps the
   * position, which may be a whole retention ahead of them. Call it before {@link #checkLog}.
   */
  void removeExpiredGaps(
      TopicPartition partition, TopicCatalog.LogState state, ExpiredRecords expiredRecords) {
    if (!isSameLog(state) || !cursor.hasGaps() || state.startOffset() <= unreadOffset) {
      return;
    }
    if (expiredRecords.isSkipEnabled()) {
      expiredRecords.reportOffsets(partition, unreadOffset, state.startOffset());
    } else {
      freezeOffset(checkedOffset);
      expiredRecords.reportOffsets(
          partition, OffsetScope.parseNextOffset(checkedOffset), state.startOffset());
    }
    cursor.removeGapsBelow(state.startOffset());
    unreadOffset = state.startOffset();
  }

  private boolean isSameLog(TopicCatalog.LogState state) {
    return log != null && log.leaderEpoch() == state.leaderEpoch();
  }

  /**
   * Returns false if the leader epoch has changed, or unread offsets have expired. Otherwise it
   * advances the committable offset. The {@code state} must be newer than the last poll.
   */
  boolean checkLog(TopicCatalog.LogState state) {
    if (!isSameLog(state) || state.startOffset() > unreadOffset) {
      return false;
    }
    unreadOffset = findReadEndOffset();
    if (isOffsetFrozen) {
      return true;
    }
    long offset = unreadOffset;
    for (PendingBatch batch : batches) {
      offset = Math.min(offset, batch.getRecords().get(0).source().originalKafkaOffset());
    }
    history.addUndeliveredEpoch(requireNonNull(log).getEpochBefore(offset), offset);
    checkedOffset = scope.createOffset(offset, history);
    return true;
  }

  private long findReadEndOffset() {
    return Math.min(Math.max(unreadOffset, position), cursor.getFirstSkippedOffset());
  }

  /** Connect ignores an offset above {@code consumedOffset}, and commits one without metadata. */
  OffsetAndMetadata getCommittableOffset(long consumedOffset) {
    return new OffsetAndMetadata(
        Math.min(consumedOffset, checkedOffset.offset()), checkedOffset.metadata());
  }
}
