package io.lumen.kafka;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lumen.client.LumenClient;
import io.lumen.protocol.Outcome;
import java.util.List;

/**
 * The unacknowledged records of one poll that share a topic partition and a replica set, in offset
 * order. It keeps its size current in the {@link SinkBuffer}, and is finished once it is empty.
 */
final class PendingBatch {
  /** An estimate of the heap of a batch and of the client's objects for its call. */
  private static final int OVERHEAD_BYTES = 1024;

  private static final long MIN_BACKOFF_NANOS = MILLISECONDS.toNanos(50);
  private static final long MAX_BACKOFF_NANOS = MILLISECONDS.toNanos(2_000);

  private final PartitionBacklog backlog;
  private final SinkBuffer buffer;

  /** Lumen's partition of one record, which identifies the replica set in any ring. */
  private final int ringPartition;

  /** Whether a task that must fail waits for this batch without a time limit. */
  private final boolean isRequired;

  private List<PendingRecord> records;
  private long heapBytes;
  private boolean isStalled;
  private long backoffNanos;
  private long retryNanos;
  private int promptRefusalCount;
  private long firstAttemptNanos;

  /** The outcome of each record in the last attempt, if at least two attempts have failed. */
  private List<Outcome> lastOutcomes = List.of();

  PendingBatch(
      PartitionBacklog backlog,
      SinkBuffer buffer,
      List<PendingRecord> records,
      boolean isRequired) {
    this.isRequired = isRequired;
    buffer.addRequiredBatchCount(isRequired ? 1 : 0);
    this.backlog = backlog;
    this.buffer = buffer;
    this.records = records;
    ringPartition = LumenClient.computePartition(records.get(0).key());
    backlog.addBatch(this);
    retainRecords(records);
  }

  List<PendingRecord> getRecords() {
    return records;
  }

  int getRingPartition() {
    return ringPartition;
  }

  /** Returns a new batch of the same topic partition. */
  PendingBatch createSibling(List<PendingRecord> siblingRecords) {
    return new PendingBatch(backlog, buffer, siblingRecords, isRequired);
  }

  boolean isFinished() {
    return records.isEmpty();
  }

  boolean isInWindow() {
    return !isStalled && !isFinished();
  }

  private boolean isBlocked() {
    return backoffNanos == MAX_BACKOFF_NANOS && !isFinished();
  }

  void retainRecords(List<PendingRecord> remainingRecords) {
    long newHeapBytes = remainingRecords.isEmpty() ? 0 : OVERHEAD_BYTES;
    for (PendingRecord record : remainingRecords) {
      newHeapBytes += record.heapBytes();
    }
    if (isStalled) {
      buffer.addStalledBytes(ringPartition, newHeapBytes - heapBytes);
    } else {
      buffer.addWindowBytes(newHeapBytes - heapBytes);
    }
    if (isBlocked() && remainingRecords.isEmpty()) {
      buffer.removeBlockedBatch(this);
    }
    if (isRequired && !isFinished() && remainingRecords.isEmpty()) {
      buffer.addRequiredBatchCount(-1);
    }
    heapBytes = newHeapBytes;
    records = remainingRecords;
    if (isFinished()) {
      backlog.removeBatch(this);
    }
  }

  /** Moves the batch from the shared window to the share of its replica set. */
  void markStalled() {
    if (!isStalled) {
      isStalled = true;
      buffer.addWindowBytes(-heapBytes);
      buffer.addStalledBytes(ringPartition, heapBytes);
    }
  }

  /**
   * Call it before {@link #countFailure}. Returns whether a record that had failed repeatedly, and
   * last without an answer of its homes, is now stored or refused. If so, marks its set recovered.
   */
  boolean detectRecovery(List<Outcome> outcomes) {
    for (int index = 0; index < Math.min(lastOutcomes.size(), outcomes.size()); index++) {
      if (isUnanswered(lastOutcomes.get(index)) && !isUnanswered(outcomes.get(index))) {
        buffer.markRecovered(ringPartition);
        return true;
      }
    }
    return false;
  }

  /**
   * Call it once for each attempt. Returns whether the replica set has finished a record that was
   * sent with or after this batch's first attempt, so that a prompt TIMEOUT is no sign of a stall.
   */
  boolean checkSetResponsive(long startNanos) {
    if (backoffNanos == 0) {
      firstAttemptNanos = startNanos;
    }
    return buffer.hasAcknowledgedSince(ringPartition, firstAttemptNanos);
  }

  /** Call it before {@link #retainRecords} if an attempt has finished any record. */
  void reportProgress(long startNanos) {
    buffer.recordAcknowledgement(ringPartition, startNanos);
    if (isBlocked()) {
      buffer.markAccepting(ringPartition);
    }
  }

  private static boolean isUnanswered(Outcome outcome) {
    return outcome == Outcome.TIMEOUT || outcome == Outcome.UNAVAILABLE;
  }

  /**
   * Counts consecutive prompt refusals: a full home refuses at once, and a stalled one does not.
   *
   * @param failedOutcomes the outcomes of the retained records
   */
  void countFailure(boolean isPromptRefusal, List<Outcome> failedOutcomes) {
    promptRefusalCount = isPromptRefusal ? promptRefusalCount + 1 : 0;
    lastOutcomes = backoffNanos > 0 ? failedOutcomes : List.of();
  }

  /** Sets the time of the next attempt, with exponential backoff. */
  void scheduleRetry(long nowNanos) {
    markStalled();
    boolean wasBlocked = isBlocked();
    backoffNanos = Math.min(Math.max(2 * backoffNanos, MIN_BACKOFF_NANOS), MAX_BACKOFF_NANOS);
    if (isBlocked() && !wasBlocked) {
      buffer.addBlockedBatch(this);
    }
    retryNanos = nowNanos + backoffNanos;
  }

  /** Sets the time of the next attempt, and keeps the backoff. */
  void scheduleClockCheck(long nowNanos) {
    markStalled();
    retryNanos = nowNanos + MAX_BACKOFF_NANOS;
  }

  boolean exceedsRefusedBytesLimit() {
    return buffer.getStalledBytes(buffer.getSetIndex(ringPartition))
        > buffer.getRefusedBytesLimit();
  }

  /**
   * Leaves the records in Kafka until the Unix time {@code requeueMillis}, and returns their
   * number. One record of a replica set's only stalled batch stays, so that a single record needs
   * no replay.
   */
  int evictEarlyRecords(long requeueMillis) {
    int keptCount = buffer.getStalledBytes(buffer.getSetIndex(ringPartition)) == heapBytes ? 1 : 0;
    List<PendingRecord> evictedRecords = records.subList(keptCount, records.size());
    for (PendingRecord record : evictedRecords) {
      backlog
          .getCursor()
          .addEarlyOffset(
              buffer.findSetIndex(record.key()),
              record.source().originalKafkaOffset(),
              requeueMillis);
    }
    retainRecords(List.copyOf(records.subList(0, keptCount)));
    return evictedRecords.size();
  }

  /**
   * Call it when every record may have been refused for lack of room. Full nodes refuse new keys
   * for hours but take overwrites, so such records must not fill their replica set. Those of a
   * blocked batch are left in Kafka beyond a limit. Beyond twice that limit, so are those that were
   * promptly refused twice beside a blocked batch. One record of the set's oldest blocked batch
   * stays, and its success starts the replay.
   *
   * @return the number of evicted records
   */
  int evictRefusedRecords() {
    int setIndex = buffer.getSetIndex(ringPartition);
    long blockedCount = buffer.getBlockedBatchCount(setIndex);
    long limitBytes = (isBlocked() ? 1 : 2) * buffer.getRefusedBytesLimit();
    if (blockedCount == 0
        || !(isBlocked() || promptRefusalCount >= 2)
        || buffer.getStalledBytes(setIndex) <= limitBytes) {
      return 0;
    }
    int keptCount = isBlocked() && buffer.isOldestBlockedBatch(this) ? 1 : 0;
    List<PendingRecord> evictedRecords = records.subList(keptCount, records.size());
    for (PendingRecord record : evictedRecords) {
      backlog
          .getCursor()
          .addEvictedOffset(
              buffer.findSetIndex(record.key()),
              record.source().originalKafkaOffset(),
              promptRefusalCount > 0);
    }
    retainRecords(List.copyOf(records.subList(0, keptCount)));
    lastOutcomes = List.copyOf(lastOutcomes.subList(0, keptCount));
    return evictedRecords.size();
  }

  long getRetryNanos() {
    return retryNanos;
  }
}
