package io.lumen.routing;

import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.protocol.ConflictMarkers;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import io.lumen.protocol.ValueLimits;
import io.lumen.quorum.RequestMetrics;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One caller's records, whose results arrive batch by batch. */
abstract sealed class Request {
  /** Who asked this router. */
  enum Origin {
    CALLER,
    FORWARDED,
    RELAYED
  }

  /** Takes single records of requests. */
  interface Sink {
    void addRecord(Request request, int index);
  }

  /** The order of one write's records among the other writes of their keys. */
  interface Order {
    boolean isHeld(int index);

    boolean isChained(int index);

    void markSent(int index);

    /** Takes the verdict of a chained record, which ends later by {@link Write#setOutcome}. */
    void recordVerdict(int index, Outcome verdict);

    /** Called once the record at {@code index} has its outcome. */
    void onRecordFinished(int index);
  }

  /** Decides records of one write by reading their keys. */
  interface Resolver {
    /** Takes a record that lacks a quorum, and may have to be sent again. */
    void addUndecided(int index);

    /** Takes a record that has a quorum, but no outcome. */
    void addAcknowledged(int index);
  }

  /** The offset, the outcome and the key hash of a record. */
  private static final int RETAINED_BYTES_PER_RECORD = 12;

  final Origin origin;
  final int recordCount;
  final long startNanos;
  final long deadlineNanos;

  /** Runs when the last record has its result. */
  Runnable completionListener = () -> {};

  /** Whether a node has forbidden a frame with one of its records. The rest is then not sent. */
  boolean isForbidden;

  /** See {@link SequentialWriteDetector}. */
  boolean isAwaited;

  private final boolean[] finishedFlags;
  private RecordList records;
  private int remainingCount;

  /** The number of records that {@link #records} still has. */
  private int retainedCount;

  private int retainedBytes;

  Request(RecordList records, Origin origin, long startNanos, long timeoutNanos) {
    this.records = records;
    this.origin = origin;
    this.startNanos = startNanos;
    deadlineNanos = startNanos + timeoutNanos;
    recordCount = records.size();
    remainingCount = recordCount;
    retainedCount = recordCount;
    retainedBytes = records.getByteCount();
    finishedFlags = new boolean[recordCount];
  }

  /** Returns the outcome of a finished record for another router, or null to omit it. */
  abstract @Nullable Outcome findForwardedOutcome(int index);

  /** Ends the record at {@code index} with an outcome. */
  abstract void finishRecord(int index, Outcome outcome);

  abstract void recordMetrics(RequestMetrics metrics, int latencyMicros);

  /** An abandoned attempt may have applied the record, so it can only fail as TIMEOUT. */
  void markIndeterminate(int index) {}

  /** An attempt with the record is about to be sent. */
  void markSent(int index) {}

  /**
   * Returns whether the record has ended without a verdict, which its sender must get by a read.
   */
  boolean isUndecided(int index) {
    return false;
  }

  /** Returns whether the record waits for an earlier write of its key. */
  boolean isHeld(int index) {
    return false;
  }

  /** Returns whether the record is in a {@link WriteChain}, which may have held it. */
  boolean isChained(int index) {
    return false;
  }

  final boolean isWrite() {
    return this instanceof Write;
  }

  /** Returns a list that has each record without a result at its index. */
  final RecordList getRecords() {
    return records;
  }

  final int getRecordSize(int index) {
    return Records.getSize(records.getBuffer(), records.getOffset(index));
  }

  final int getRemainingCount() {
    return remainingCount;
  }

  final boolean isFinished(int index) {
    return finishedFlags[index];
  }

  /** Replaces the list by a copy of the records without a result, if those are at most half. */
  final boolean tryShrink() {
    if (remainingCount == 0 || remainingCount > retainedCount / 2) {
      return false;
    }
    int[] indexes = IntStream.range(0, recordCount).filter(it -> !finishedFlags[it]).toArray();
    var copy = new RecordList(recordCount, Arrays.stream(indexes).map(this::getRecordSize).sum());
    for (int index : indexes) {
      copy.set(index, records.getBuffer(), records.getOffset(index));
    }
    records = copy;
    retainedCount = remainingCount;
    retainedBytes =
        Math.min(retainedBytes, copy.getByteCount() + recordCount * RETAINED_BYTES_PER_RECORD);
    return true;
  }

  final int getRetainedBytes() {
    return retainedBytes;
  }

  final void countRecord(int index) {
    finishedFlags[index] = true;
    if (--remainingCount == 0) {
      completionListener.run();
    }
  }

  final void failAll(Outcome outcome) {
    for (int index = 0, count = remainingCount; index < count; index++) {
      finishRecord(index, outcome);
    }
  }

  static final class Write extends Request {
    private static final Outcome[] OUTCOMES = Outcome.values();

    /** Null unless the {@link WriteSequencer} orders it. */
    @Nullable Order order;

    /** Set before any record is sent. */
    @Nullable Resolver resolver;

    private final Outcome[] outcomes;

    /** Until this is set, every outcome is SAVED, which so costs no reference store per record. */
    private boolean hasOtherOutcomes;

    private @Nullable BitSet undecidedIndexes;
    private int @Nullable [] supersedingFingerprints;

    Write(
        RecordList records, Outcome[] outcomes, Origin origin, long startNanos, long timeoutNanos) {
      super(records, origin, startNanos, timeoutNanos);
      this.outcomes = outcomes;
      Arrays.fill(outcomes, 0, recordCount, Outcome.SAVED);
    }

    @Override
    boolean isHeld(int index) {
      return order != null && order.isHeld(index);
    }

    @Override
    boolean isChained(int index) {
      return order != null && order.isChained(index);
    }

    @Override
    void markSent(int index) {
      if (order != null) {
        order.markSent(index);
      }
    }

    @Override
    void finishRecord(int index, Outcome verdict) {
      if (order != null && order.isChained(index)) {
        order.recordVerdict(index, verdict);
      } else {
        setOutcome(index, verdict);
      }
    }

    /** Ends the record at {@code index} with its outcome in the order of the calls. */
    void setOutcome(int index, Outcome outcome) {
      if (hasOtherOutcomes || outcome != Outcome.SAVED) {
        hasOtherOutcomes = true;
        outcomes[index] =
            outcome.isRefusal() && outcomes[index] == Outcome.TIMEOUT ? Outcome.TIMEOUT : outcome;
      }
      countRecord(index);
      if (order != null) {
        order.onRecordFinished(index);
      }
    }

    /**
     * Returns the verdict for the record at {@code index} of a home that holds the record at {@code
     * storedIndex}, or null if that has a lower version.
     */
    @Nullable Outcome findImpliedOutcome(int index, RecordList stored, int storedIndex) {
      ByteBuffer buffer = getRecords().getBuffer();
      int offset = getRecords().getOffset(index);
      ByteBuffer storedBuffer = stored.getBuffer();
      int storedOffset = stored.getOffset(storedIndex);
      int versionOrder = Records.compareIgnoringValues(buffer, offset, storedBuffer, storedOffset);
      if (versionOrder < 0) {
        return Records.compareGenerations(buffer, offset, storedBuffer, storedOffset) < 0
            ? Outcome.STALE_GENERATION
            : Outcome.SUPERSEDED;
      } else if (versionOrder == 0) {
        return Records.isDuplicate(buffer, offset, storedBuffer, storedOffset)
            ? Outcome.SAVED
            : Outcome.CONFLICT;
      }
      return null;
    }

    /** Passes a record that only a read can decide to its resolver, or ends it for its sender. */
    void markUndecided(int index) {
      if (origin == Origin.CALLER) {
        markIndeterminate(index);
        Objects.requireNonNull(resolver).addUndecided(index);
        return;
      }
      if (undecidedIndexes == null) {
        undecidedIndexes = new BitSet();
      }
      undecidedIndexes.set(index);
      finishRecord(index, Outcome.TIMEOUT);
    }

    /** Passes a record that a quorum has acknowledged with different outcomes to its resolver. */
    void markAcknowledged(int index) {
      markIndeterminate(index);
      Objects.requireNonNull(resolver).addAcknowledged(index);
    }

    /** Keeps the first, because later votes more often name a later write of the same router. */
    void recordSupersedingFingerprint(int index, int fingerprint) {
      if (supersedingFingerprints == null) {
        supersedingFingerprints = new int[recordCount];
      }
      if (supersedingFingerprints[index] == 0) {
        supersedingFingerprints[index] = fingerprint;
      }
    }

    /** Returns the fingerprint of a record that has superseded the one at {@code index}, or 0. */
    int getSupersedingFingerprint(int index) {
      return supersedingFingerprints == null ? 0 : supersedingFingerprints[index];
    }

    Outcome[] getOutcomes() {
      return outcomes;
    }

    @Override
    boolean isUndecided(int index) {
      return undecidedIndexes != null && undecidedIndexes.get(index);
    }

    boolean isAllSaved() {
      return !hasOtherOutcomes;
    }

    @Override
    Outcome findForwardedOutcome(int index) {
      return outcomes[index];
    }

    @Override
    void markIndeterminate(int index) {
      hasOtherOutcomes = true;
      outcomes[index] = Outcome.TIMEOUT;
    }

    @Override
    void recordMetrics(RequestMetrics metrics, int latencyMicros) {
      if (!hasOtherOutcomes) {
        metrics.recordEvents(RequestMetrics.Event.SAVED, recordCount, latencyMicros);
        return;
      }
      int[] counts = new int[OUTCOMES.length];
      for (int index = 0; index < recordCount; index++) {
        counts[outcomes[index].ordinal()]++;
      }
      for (Outcome outcome : OUTCOMES) {
        metrics.recordEvents(
            RequestMetrics.Event.forWrite(outcome), counts[outcome.ordinal()], latencyMicros);
      }
    }
  }

  static final class Read extends Request {
    static final int TYPICAL_RECORD_BYTES = 256;

    private final RecordList result;
    private final int maxResultBytes;
    private final Map<Integer, LumenException> failures = new HashMap<>();
    private @Nullable LumenException lastFailure;
    private int releasedBytes;

    /** Null unless this read is relayed; the others reserve their results before they start. */
    private @Nullable ResultQuota quota;

    private int chargedBytes;

    Read(RecordList keys, Origin origin, long startNanos, long timeoutNanos, int maxResultBytes) {
      this(
          keys,
          origin,
          startNanos,
          timeoutNanos,
          maxResultBytes,
          keys.size() * TYPICAL_RECORD_BYTES);
    }

    private Read(
        RecordList keys,
        Origin origin,
        long startNanos,
        long timeoutNanos,
        int maxResultBytes,
        int capacity) {
      super(keys, origin, startNanos, timeoutNanos);
      this.maxResultBytes = maxResultBytes;
      result = RecordList.createPooled(keys.size(), capacity);
    }

    /** See {@link PlainOperations#readForComparison}. The result never grows. */
    static Read createForComparison(RecordList records, long startNanos, long timeoutNanos) {
      var keys = new RecordList();
      for (int index = 0; index < records.size(); index++) {
        keys.addKey(records.getKey(index));
        int valueLength = Records.getValueLength(records.getBuffer(), records.getOffset(index));
        ValueLimits.setLimit(keys.getBuffer(), keys.getOffset(index), valueLength + 1);
      }
      int resultBytes = records.getByteCount() + records.size() * (1 + Records.TRAILER_BYTES);
      return new Read(keys, Origin.CALLER, startNanos, timeoutNanos, resultBytes, resultBytes);
    }

    /** Charges the result to {@code resultQuota} until {@link #releaseRecords}. */
    void setQuota(ResultQuota resultQuota) {
      quota = resultQuota;
    }

    private void updateQuota() {
      if (quota != null) {
        int capacity = result.getBuffer().capacity();
        quota.addBytes(capacity - chargedBytes);
        chargedBytes = capacity;
      }
    }

    ReadResult getResult() {
      return new ReadResult(result, failures);
    }

    /** Returns whether the remaining keys fail as OVERLOADED, whatever their records. */
    boolean isTooLarge() {
      return releasedBytes + result.getByteCount() > maxResultBytes;
    }

    /** Frees the records that have arrived so far. They still count toward the result's limit. */
    void releaseRecords() {
      releasedBytes += result.getByteCount();
      result.release();
      updateQuota();
    }

    void setResult(int index, ByteBuffer source, int offset) {
      int valueLimit =
          ValueLimits.getLimit(getRecords().getBuffer(), getRecords().getOffset(index));
      if (Records.getValueLength(source, offset) > valueLimit) {
        setResult(index, Records.copyTruncated(source, offset, valueLimit), 0);
        return;
      }
      if (isTooLarge()) {
        finishRecord(index, Outcome.OVERLOADED);
        return;
      }
      int size = Records.getSize(source, offset);
      if (size > result.getBuffer().capacity() - result.getByteCount()) {
        // The other records are probably as large; doubling would copy the result once more.
        int spaceBytes = Math.max(size, Math.min(getRemainingCount() * size, maxResultBytes / 8));
        if (quota != null && !quota.hasRoom(result.getByteCount() + spaceBytes)) {
          finishRecord(index, Outcome.OVERLOADED);
          return;
        }
        result.ensureSpace(spaceBytes);
        updateQuota();
      }
      result.set(index, source, offset);
      if (ConflictMarkers.isMarker(source, offset)) {
        failures.put(index, getFailure(Outcome.CONFLICT));
      }
      countRecord(index);
    }

    @Override
    @Nullable Outcome findForwardedOutcome(int index) {
      LumenException failure = failures.isEmpty() ? null : failures.get(index);
      if (failure == null) {
        return Outcome.SAVED;
      }
      return failure.getOutcome() == Outcome.OVERLOADED && isTooLarge()
          ? null
          : failure.getOutcome();
    }

    /** Keys that fail alike share one exception, because filling in a stack trace is slow. */
    private LumenException getFailure(Outcome outcome) {
      if (lastFailure == null || lastFailure.getOutcome() != outcome) {
        lastFailure =
            outcome == Outcome.OVERLOADED && isTooLarge()
                ? ReadResult.createSizeFailure(maxResultBytes)
                : ReadResult.createFailure(outcome);
      }
      return lastFailure;
    }

    @Override
    void finishRecord(int index, Outcome outcome) {
      failures.put(index, getFailure(outcome));
      result.set(index, getRecords().getBuffer(), getRecords().getOffset(index));
      countRecord(index);
    }

    @Override
    void recordMetrics(RequestMetrics metrics, int latencyMicros) {
      metrics.recordEvents(RequestMetrics.Event.READ, recordCount - failures.size(), latencyMicros);
      metrics.recordEvents(RequestMetrics.Event.FAILED_READ, failures.size(), 0);
    }
  }
}
