package io.lumen.bench;

import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.protocol.Limits;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Batches, sends, retries and checks the operations of one range of meters. One thread owns all its
 * state; the transport's thread only stamps an answer with its time and queues it.
 */
final class LoadWorker {
  /** Beyond this many unanswered bytes nothing is retried, and RESP and HTTP send nothing. */
  static final int MAX_PENDING_BYTES = 128 << 20;

  private static final int MAX_WINDOW_BYTES = 16 << 20;
  private static final int MAX_BATCH_BYTES = 1 << 20;
  private static final int MAX_SPARE_BATCHES = 1024;
  private static final long FIRST_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long REFUSAL_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int MAX_BACKOFF_DOUBLINGS = 6;
  private static final long DRAIN_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private final int clientIndex;
  private final Workload workload;
  private final int maxBatchRecords;
  private final MeterLedger ledger;
  private final MeterFleet fleet;
  private final MeterData data;
  private final Transport transport;
  private final List<BatchListener> listeners;
  private final Violations violations;
  private final SplittableRandom backoffRandom;

  private final ArrayDeque<LoadBatch> spareBatches = new ArrayDeque<>();
  private final Queue<LoadBatch> completions = new ConcurrentLinkedQueue<>();
  private final Queue<LoadBatch> retries =
      new PriorityQueue<>((left, right) -> Long.signum(left.sendNanos - right.sendNanos));

  /** Operations that were generated and have no final result yet. */
  private long pendingCount;

  private long backoffEndNanos = System.nanoTime();
  private LoadBatch openWrites;
  private LoadBatch openReads;

  LoadWorker(
      int clientIndex,
      int clientCount,
      Workload workload,
      MeterLedger ledger,
      Transport transport,
      List<BatchListener> listeners,
      Violations violations) {
    this.clientIndex = clientIndex;
    this.workload = workload;
    this.ledger = ledger;
    this.transport = transport;
    this.listeners = listeners;
    this.violations = violations;
    maxBatchRecords = Math.min(workload.batchSize, Math.ceilDiv(MAX_BATCH_BYTES, getRecordBytes()));
    fleet = new MeterFleet(workload, clientCount, ledger);
    data = new MeterData(Limits.MAX_VALUE_BYTES);
    backoffRandom = new SplittableRandom(workload.randomSeed + clientIndex);
    openWrites = createBatch(true, 0);
    openReads = createBatch(false, 0);
  }

  /** Returns how many more records fit in the window of a saturating run. */
  long getWindowSpace() {
    if (workload.windowRecords == 0) {
      return Long.MAX_VALUE;
    }
    // A refusal frees its window at once; refilling it at once would be a busy loop of refusals.
    if (System.nanoTime() - backoffEndNanos < 0) {
      return 0;
    }
    return Math.min(workload.windowRecords, MAX_WINDOW_BYTES / getRecordBytes()) - pendingCount;
  }

  private int getRecordBytes() {
    return Records.HEADER_BYTES + workload.valueSize;
  }

  void addWrite(long dueNanos, double elapsedSeconds) {
    int slot = fleet.chooseWrite(elapsedSeconds);
    append(openWrites, slot, fleet.getSerial(), dueNanos);
    openWrites = sendIfAtLeast(openWrites, maxBatchRecords);
  }

  void addRead(long dueNanos) {
    append(openReads, fleet.chooseRead(), Records.ABSENT, dueNanos);
    openReads = sendIfAtLeast(openReads, maxBatchRecords);
  }

  private void append(LoadBatch batch, int slot, long serial, long dueNanos) {
    int meter = ledger.getRange().getMeter(slot);
    int keyLength = data.encodeKey(meter);
    if (batch.isWrite) {
      long generation = ledger.getGeneration(serial);
      long sequence = ledger.getSequence(serial);
      ByteBuffer value = data.encodeValue(meter, sequence, workload.valueSize);
      batch.records.add(
          data.getKey(), 0, keyLength, generation, sequence, value, 0, workload.valueSize);
    } else {
      batch.records.addKey(data.getKey(), 0, keyLength);
    }
    batch.trackLastRecord(slot, serial, dueNanos);
    pendingCount++;
  }

  private LoadBatch createBatch(boolean isWrite, int attemptIndex) {
    LoadBatch batch = spareBatches.isEmpty() ? new LoadBatch() : spareBatches.pop();
    batch.records.clear();
    batch.clientIndex = clientIndex;
    batch.isWrite = isWrite;
    batch.attemptIndex = attemptIndex;
    return batch;
  }

  /** Sends the batches that are not full. */
  void flush() {
    openWrites = sendIfAtLeast(openWrites, 1);
    openReads = sendIfAtLeast(openReads, 1);
  }

  /** Returns the batch to fill next: this one, or a new one if this one was sent. */
  private LoadBatch sendIfAtLeast(LoadBatch batch, int minRecordCount) {
    if (batch.records.size() < minRecordCount) {
      return batch;
    }
    send(batch);
    return createBatch(batch.isWrite, 0);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback only stores the result.
  private void send(LoadBatch batch) {
    for (int index = 0; index < batch.records.size(); index++) {
      int slot = batch.slots[index];
      batch.lowerBounds[index] =
          batch.isWrite ? ledger.getAcknowledged(slot) : ledger.getHighWaterMark(slot);
    }
    batch.sendNanos = System.nanoTime();
    listeners.forEach(listener -> listener.onSend(batch));
    CompletableFuture<?> result =
        batch.isWrite
            ? transport
                .write(batch.records)
                .thenAccept(outcomes -> batch.outcomes = outcomes.toArray(Outcome[]::new))
            : transport.read(batch.records).thenAccept(answers -> batch.answers = answers);
    result.whenComplete(
        (_, failure) -> {
          batch.completionNanos = System.nanoTime();
          batch.failure = failure;
          completions.add(batch);
        });
  }

  /** Checks the answers that have arrived, and sends the retries that are due. */
  void poll() {
    for (LoadBatch batch = completions.poll(); batch != null; batch = completions.poll()) {
      complete(batch);
    }
    while (!retries.isEmpty() && retries.element().sendNanos - System.nanoTime() <= 0) {
      send(retries.remove());
    }
  }

  /** Sends what is left, and waits for every answer. */
  void drain() {
    flush();
    for (poll(); pendingCount > 0; poll()) {
      LockSupport.parkNanos(DRAIN_POLL_NANOS);
    }
  }

  private void complete(LoadBatch batch) {
    int recordCount = batch.records.size();
    if (batch.failure != null) {
      if (!(LumenException.unwrap(batch.failure) instanceof LumenException cause)) {
        throw new IllegalStateException("The transport failed", batch.failure);
      }
      batch.fillOutcomes(cause.getOutcome());
    } else if (!batch.isWrite) {
      batch.fillOutcomes(Outcome.SAVED);
    }
    if (batch.isWrite) {
      checkWrites(batch);
    } else if (batch.failure == null) {
      checkReads(batch);
    }
    if (batch.hasFailed(0)) {
      backoffEndNanos = batch.completionNanos + REFUSAL_BACKOFF_NANOS;
    }
    batch.isLastAttempt =
        batch.attemptIndex == workload.retryLimit
            || pendingCount * getRecordBytes() > MAX_PENDING_BYTES;
    listeners.forEach(listener -> listener.onCompletion(batch));
    pendingCount -= recordCount;
    if (!batch.isLastAttempt) {
      scheduleRetry(batch);
    }
    batch.answers = null;
    if (spareBatches.size() < MAX_SPARE_BATCHES) {
      spareBatches.push(batch);
    }
  }

  private void checkWrites(LoadBatch batch) {
    for (int index = 0; index < batch.records.size(); index++) {
      int slot = batch.slots[index];
      long serial = batch.serials[index];
      String violation =
          ledger.checkWrite(slot, serial, batch.lowerBounds[index], batch.getOutcome(index));
      if (violation != null) {
        violations.add(
            "write", ledger.getRange().getMeter(slot), ledger.getSequence(serial), violation);
      }
    }
  }

  private void checkReads(LoadBatch batch) {
    RecordList answers = batch.getAnswers();
    for (int index = 0; index < batch.records.size(); index++) {
      int slot = batch.slots[index];
      String violation =
          ledger.checkRead(
              slot, batch.lowerBounds[index], answers.getBuffer(), answers.getOffset(index));
      if (violation != null) {
        int meter = ledger.getRange().getMeter(slot);
        violations.add("read", meter, answers.getSequence(index), violation);
      }
    }
  }

  private void scheduleRetry(LoadBatch failed) {
    LoadBatch retry = null;
    for (int index = 0; index < failed.records.size(); index++) {
      if (failed.isFinal(index)) {
        continue;
      }
      if (retry == null) {
        retry = createBatch(failed.isWrite, failed.attemptIndex + 1);
      }
      int slot = failed.slots[index];
      long serial = failed.serials[index];
      ledger.recordRepeat(slot, serial);
      append(retry, slot, serial, failed.scheduledNanos[index]);
    }
    if (retry != null) {
      long backoff = FIRST_BACKOFF_NANOS << Math.min(failed.attemptIndex, MAX_BACKOFF_DOUBLINGS);
      retry.sendNanos = failed.completionNanos + backoffRandom.nextLong(backoff / 2, backoff);
      retries.add(retry);
    }
  }
}
