package io.lumen.bench;

import io.lumen.client.RecordList;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One reusable request: writes or reads of any keys. Times are those of {@link System#nanoTime}.
 */
public final class LoadBatch {
  private static final int INITIAL_CAPACITY = 4;

  final RecordList records = new RecordList();
  int[] slots = new int[INITIAL_CAPACITY];
  long[] serials = new long[INITIAL_CAPACITY];
  long[] scheduledNanos = new long[INITIAL_CAPACITY];

  /** The ledger's lower bound for each record, taken when the batch was sent. */
  long[] lowerBounds = new long[INITIAL_CAPACITY];

  int clientIndex;
  boolean isWrite;
  int attemptIndex;
  boolean isLastAttempt;
  long sendNanos;
  long completionNanos;
  Outcome[] outcomes = {};
  @Nullable RecordList answers;
  @Nullable Throwable failure;

  /** Stores the bookkeeping of the record that was last added to {@link #records}. */
  void trackLastRecord(int slot, long serial, long dueNanos) {
    int index = records.size() - 1;
    if (index == slots.length) {
      slots = Arrays.copyOf(slots, 2 * index);
      serials = Arrays.copyOf(serials, 2 * index);
      scheduledNanos = Arrays.copyOf(scheduledNanos, 2 * index);
      lowerBounds = new long[2 * index];
    }
    slots[index] = slot;
    serials[index] = serial;
    scheduledNanos[index] = dueNanos;
  }

  void fillOutcomes(Outcome outcome) {
    outcomes = new Outcome[records.size()];
    Arrays.fill(outcomes, outcome);
  }

  /** Returns the records that were written, or the keys that were read. */
  public RecordList getRecords() {
    return records;
  }

  /** Returns the answers of a read that succeeded. */
  public RecordList getAnswers() {
    return Objects.requireNonNull(answers);
  }

  public boolean isWrite() {
    return isWrite;
  }

  public int getClientIndex() {
    return clientIndex;
  }

  public long getSendNanos() {
    return sendNanos;
  }

  public long getCompletionNanos() {
    return completionNanos;
  }

  /** Returns the outcome of a record; {@code SAVED} stands for the success of a read. */
  public Outcome getOutcome(int index) {
    return outcomes[index];
  }

  int computePartition(int index) {
    return Records.computePartition(records.getBuffer(), records.getOffset(index));
  }

  /** Returns false also for STALE_GENERATION, which is the right answer to an old meter. */
  boolean hasFailed(int index) {
    return !getOutcome(index).isAcknowledged() && getOutcome(index) != Outcome.STALE_GENERATION;
  }

  /** Returns whether the record has its final result, and is not going to be retried. */
  boolean isFinal(int index) {
    return isLastAttempt || !hasFailed(index);
  }

  /** Returns the time since the record was due; a failure is a miss, and counts as the timeout. */
  long getLatencyNanos(int index, long timeoutNanos) {
    long latencyNanos = Math.max(0, completionNanos - scheduledNanos[index]);
    return hasFailed(index) ? Math.max(latencyNanos, timeoutNanos) : latencyNanos;
  }
}
