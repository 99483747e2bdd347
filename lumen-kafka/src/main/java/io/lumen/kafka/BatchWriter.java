package io.lumen.kafka;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.lumen.client.ClusterChangedException;
import io.lumen.client.LumenClient;
import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.protocol.Outcome;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.LongSupplier;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.DataException;

/**
 * Writes any number of batches concurrently, and repeats each record until it is acknowledged or
 * rejected for good. Order does not matter, because Lumen keeps the highest version.
 *
 * <p>Not thread-safe: the client's I/O thread touches only {@code completedAttempts}.
 */
final class BatchWriter {
  static final String REWIND_ADVICE =
      "The new cluster lacks readings whose offsets are committed, so rewind the connector instead"
          + " of only restarting it; see 'After a restore' in docs/clients/kafka.md";

  /** At least the bytes that a record takes in a {@link RecordList} besides its key and value. */
  private static final int ENCODING_OVERHEAD_BYTES = 40;

  private static final long MAX_REFUSAL_NANOS = Duration.ofSeconds(1).toNanos();

  /**
   * The longest that a record waits for the clock, and delays its partition's offset. It is twice
   * the lead that Kafka 4 allows a timestamp by default ({@code message.timestamp.after.max.ms}).
   */
  private static final Duration MAX_CLOCK_WAIT = Duration.ofHours(2);

  /** The resolution and the minimum of the delay before evicted early records are replayed. */
  private static final Duration CLOCK_WAIT_STEP = Duration.ofSeconds(10);

  private enum Readiness {
    READY,

    /** Valid by its timestamp, so that a replay would store it. It counts as {@code OVERLOADED}. */
    AHEAD_OF_CLOCK
  }

  private record RecordGroup(
      Readiness readiness, List<PendingRecord> records, RecordList encodedRecords) {
    RecordGroup(Readiness readiness, int recordCapacity, int byteCapacity) {
      this(
          readiness, new ArrayList<>(recordCapacity), new RecordList(recordCapacity, byteCapacity));
    }
  }

  private record Attempt(
      PendingBatch batch, long startNanos, CompletableFuture<List<Outcome>> outcomes) {}

  /** A batch that is still in the window at {@code nanos} is stalled. */
  private record StallDeadline(PendingBatch batch, long nanos) {}

  private final SinkClient client;
  private final DeadLetterQueue deadLetters;
  private final SinkMetrics metrics;
  private final LongSupplier clock;
  private final long stallTimeoutNanos;
  private final RecordWarning retryWarning;
  private final BlockingQueue<Attempt> completedAttempts = new LinkedBlockingQueue<>();

  /** Oldest first. Batches that have left the window are removed when they reach the head. */
  private final Queue<StallDeadline> stallDeadlines = new ArrayDeque<>();

  private final Queue<PendingBatch> retries =
      new PriorityQueue<>(
          (left, right) -> Long.signum(left.getRetryNanos() - right.getRetryNanos()));

  /** When a stall of a replica set last ended. */
  private long recoveryNanos;

  BatchWriter(
      SinkClient client,
      DeadLetterQueue deadLetters,
      SinkMetrics metrics,
      LongSupplier clock,
      Duration stallTimeout) {
    this.client = client;
    this.deadLetters = deadLetters;
    this.metrics = metrics;
    this.clock = clock;
    recoveryNanos = clock.getAsLong();
    stallTimeoutNanos = stallTimeout.toNanos();
    retryWarning = new RecordWarning("Retrying writes until they are acknowledged", clock);
  }

  /**
   * Sends the batch without its invalid records, as one batch for each {@link Readiness}, because
   * the client refuses a call as a whole.
   */
  void sendBatch(PendingBatch batch) {
    int byteCapacity = 0;
    for (PendingRecord record : batch.getRecords()) {
      byteCapacity += record.getPayloadBytes() + ENCODING_OVERHEAD_BYTES;
    }
    var ready = new RecordGroup(Readiness.READY, batch.getRecords().size(), byteCapacity);

    var early = new RecordGroup(Readiness.AHEAD_OF_CLOCK, 0, 0);
    for (PendingRecord record : batch.getRecords()) {
      try {
        RecordGroup group = getReadiness(record) == Readiness.READY ? ready : early;
        encodeRecord(record, group.encodedRecords());
        group.records().add(record);
      } catch (IllegalArgumentException e) {
        reportInvalidRecord(record, new DataException(e.getMessage(), e));
      }
    }
    // The first group that has records keeps the batch, and so its backoff.
    RecordGroup first = ready.records().isEmpty() ? early : ready;
    if (!ready.records().isEmpty() && !early.records().isEmpty()) {
      startAttempt(batch.createSibling(early.records()), early);
    }
    batch.retainRecords(first.records());
    startAttempt(batch, first);
  }

  /**
   * @throws IllegalArgumentException if the record cannot be written within {@link #MAX_CLOCK_WAIT}
   */
  private Readiness getReadiness(PendingRecord record) {
    try {
      LumenClient.checkClock(record.generation(), record.time(), client.getUnixMillis());
      return Readiness.READY;
    } catch (IllegalArgumentException e) {
      if (isWritableAfter(record, MAX_CLOCK_WAIT)) {
        retryWarning.logWarning(record.source(), "cause=" + e.getMessage());
        return Readiness.AHEAD_OF_CLOCK;
      }
      throw e;
    }
  }

  private boolean isWritableAfter(PendingRecord record, Duration delay) {
    try {
      LumenClient.checkClock(
          record.generation(), record.time(), client.getUnixMillis() + delay.toMillis());
      return true;
    } catch (IllegalArgumentException e) {
      return false;
    }
  }

  private static void encodeRecord(PendingRecord record, RecordList target) {
    if (record.value() == null) {
      target.addDeletion(record.key(), record.generation(), record.sequence(), record.time());
    } else if (record.time() != 0) {
      target.add(
          record.key(),
          record.generation(),
          record.sequence(),
          Instant.ofEpochSecond(record.time()),
          record.value());
    } else {
      target.add(record.key(), record.generation(), record.sequence(), record.value());
    }
  }

  private void reportInvalidRecord(PendingRecord record, DataException cause) {
    metrics.countInvalidRecord();
    deadLetters.reportRecord(record.source(), cause);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The queued attempt carries any failure.
  private void startAttempt(PendingBatch batch, RecordGroup group) {
    if (batch.isFinished()) {
      return;
    }
    if (group.readiness() == Readiness.AHEAD_OF_CLOCK) {
      deferEarlyBatch(batch);
      return;
    }
    long nowNanos = clock.getAsLong();
    stallDeadlines.add(new StallDeadline(batch, nowNanos + stallTimeoutNanos));
    CompletableFuture<List<Outcome>> result = client.writeRecords(group.encodedRecords());
    var attempt = new Attempt(batch, nowNanos, result);
    result.whenComplete((outcomes, failure) -> completedAttempts.add(attempt));
  }

  /**
   * Defers a batch that is ahead of the clock. That says nothing about its replica set, so it does
   * not become blocked, and the replay of its evicted records depends only on the clock.
   */
  private void deferEarlyBatch(PendingBatch batch) {
    batch.getRecords().forEach(unused -> metrics.countOutcome(Outcome.OVERLOADED));
    batch.scheduleClockCheck(clock.getAsLong());
    if (batch.exceedsRefusedBytesLimit()) {
      long requeueMillis = client.getUnixMillis() + computeClockWait(batch.getRecords()).toMillis();
      metrics.countDeferredRecords(batch.evictEarlyRecords(requeueMillis));
    }
    if (!batch.isFinished()) {
      retries.add(batch);
    }
  }

  /** Returns the lowest multiple of {@link #CLOCK_WAIT_STEP} after which any record is writable. */
  private Duration computeClockWait(List<PendingRecord> records) {
    Duration wait = MAX_CLOCK_WAIT;
    for (PendingRecord record : records) {
      while (wait.compareTo(CLOCK_WAIT_STEP) > 0
          && isWritableAfter(record, wait.minus(CLOCK_WAIT_STEP))) {
        wait = wait.minus(CLOCK_WAIT_STEP);
      }
    }
    return wait;
  }

  /** Applies the outcomes that have arrived, and sends the retries that are due. Never blocks. */
  void processOutcomes() {
    while (!completedAttempts.isEmpty()) {
      finishAttempt(completedAttempts.remove());
    }
    long nowNanos = clock.getAsLong();
    while (hasStallDeadline() && stallDeadlines.element().nanos() - nowNanos <= 0) {
      stallDeadlines.remove().batch().markStalled();
    }
    while (!retries.isEmpty() && retries.element().getRetryNanos() - nowNanos <= 0) {
      sendBatch(retries.remove());
    }
  }

  /** Blocks until an attempt completes or a batch stalls, unless the window is empty. */
  void waitForAttempt() {
    if (!hasStallDeadline()) {
      return;
    }
    try {
      long timeoutNanos = stallDeadlines.element().nanos() - clock.getAsLong();
      Attempt completed = completedAttempts.poll(timeoutNanos, NANOSECONDS);
      if (completed == null) {
        stallDeadlines.remove().batch().markStalled();
      } else {
        finishAttempt(completed);
      }
    } catch (InterruptedException e) {
      throw new InterruptException(e);
    }
  }

  private boolean hasStallDeadline() {
    while (!stallDeadlines.isEmpty() && !stallDeadlines.element().batch().isInWindow()) {
      stallDeadlines.remove();
    }
    return !stallDeadlines.isEmpty();
  }

  private void finishAttempt(Attempt attempt) {
    if (!attempt.batch().isFinished()) {
      applyOutcomes(attempt.batch(), getOutcomes(attempt), attempt.startNanos());
    }
  }

  /** No retry removes the failure of a whole call, such as a revoked token. */
  private static List<Outcome> getOutcomes(Attempt attempt) {
    try {
      return attempt.outcomes().join();
    } catch (CompletionException e) {
      Throwable cause = LumenException.unwrap(e);

      String remedy = cause instanceof ClusterChangedException ? ". " + REWIND_ADVICE : "";
      throw new ConnectException("Lumen refused a write: " + cause.getMessage() + remedy, cause);
    }
  }

  private void applyOutcomes(PendingBatch batch, List<Outcome> outcomes, long startNanos) {
    long nowNanos = clock.getAsLong();
    if (batch.detectRecovery(outcomes)) {
      recoveryNanos = nowNanos;
    }
    List<Outcome> failedOutcomes = new ArrayList<>();
    List<PendingRecord> failedRecords = new ArrayList<>();
    boolean isRefusedForRoom = true;
    for (int index = 0; index < outcomes.size(); index++) {
      Outcome outcome = outcomes.get(index);
      PendingRecord record = batch.getRecords().get(index);
      if (finishRecord(record, outcome)) {
        continue;
      }
      if (failedRecords.isEmpty()) {
        retryWarning.logWarning(
            record.source(), "outcome=" + outcome + " (" + outcome.getDescription() + ")");
      }
      failedRecords.add(record);
      failedOutcomes.add(outcome);
      // Full homes cause TIMEOUT for a key that only one of them stores.
      isRefusedForRoom &= outcome != Outcome.UNAVAILABLE;
    }
    if (failedRecords.size() < outcomes.size()) {
      batch.reportProgress(startNanos);
    }
    batch.retainRecords(failedRecords);
    boolean isSetResponsive = batch.checkSetResponsive(startNanos);
    boolean isPromptRefusal =
        nowNanos - startNanos < MAX_REFUSAL_NANOS
            && (isSetResponsive || !outcomes.contains(Outcome.TIMEOUT));
    batch.countFailure(isPromptRefusal, failedOutcomes);
    // An attempt from before the end of a stall is repeated: its records would miss the replay.
    if (!batch.isFinished()
        && isRefusedForRoom
        && (isPromptRefusal || startNanos - recoveryNanos >= 0)) {
      metrics.countDeferredRecords(batch.evictRefusedRecords());
    }
    if (!batch.isFinished()) {
      batch.scheduleRetry(clock.getAsLong());
      retries.add(batch);
    }
  }

  /** Counts the outcome, reports a rejected record, and returns whether the outcome is final. */
  private boolean finishRecord(PendingRecord record, Outcome outcome) {
    if (outcome == Outcome.STALE_GENERATION) {
      if (record.hasGeneration()) {
        metrics.countOutcome(Outcome.SUPERSEDED);
      } else {
        // It may be a new meter's reading, from a producer that omits the generation.
        String remedy =
            ", and the record names none. Send the header '%s', or set %s"
                .formatted(ReadingConverter.GENERATION_HEADER, SinkConfig.GENERATION_NAME);
        reportInvalidRecord(record, new DataException(describeOutcome(record, outcome) + remedy));
      }
      return true;
    }
    metrics.countOutcome(outcome);
    if (outcome == Outcome.CONFLICT) {
      deadLetters.reportRecord(
          record.source(), new DataException(describeOutcome(record, outcome)));
      return true;
    }
    return outcome.isAcknowledged();
  }

  private static String describeOutcome(PendingRecord record, Outcome outcome) {
    return "%s for generation=%d, sequence=%d: %s"
        .formatted(outcome, record.generation(), record.sequence(), outcome.getDescription());
  }
}
