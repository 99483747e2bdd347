package io.lumen.routing;

import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import io.lumen.quorum.RequestMetrics;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One caller's records, whose results arrive batch by batch. */
abstract sealed class Request {
  final RecordList records;
  final long startNanos;
  final long deadlineNanos;
  int remainingCount;

  /** Runs when the last record has its result. */
  Runnable completionListener = () -> {};

  Request(RecordList records, long startNanos, long timeoutNanos) {
    this.records = records;
    this.startNanos = startNanos;
    deadlineNanos = startNanos + timeoutNanos;
    remainingCount = records.size();
  }

  /** Ends the record at {@code index} with an outcome. */
  abstract void finishRecord(int index, Outcome outcome);

  abstract void recordMetrics(RequestMetrics metrics, int latencyMicros);

  /** An abandoned attempt may have applied the record, so it can only fail as TIMEOUT. */
  void markIndeterminate(int index) {}

  final void countRecord() {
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

    private final Outcome[] outcomes;

    /** Until this is set, every outcome is SAVED, which so costs no reference store per record. */
    private boolean hasOtherOutcomes;

    Write(RecordList records, Outcome[] outcomes, long startNanos, long timeoutNanos) {
      super(records, startNanos, timeoutNanos);
      this.outcomes = outcomes;
      Arrays.fill(outcomes, 0, records.size(), Outcome.SAVED);
    }

    @Override
    void finishRecord(int index, Outcome outcome) {
      if (hasOtherOutcomes || outcome != Outcome.SAVED) {
        hasOtherOutcomes = true;
        boolean isRefusal = outcome == Outcome.UNAVAILABLE || outcome == Outcome.OVERLOADED;
        outcomes[index] =
            isRefusal && outcomes[index] == Outcome.TIMEOUT ? Outcome.TIMEOUT : outcome;
      }
      countRecord();
    }

    @Override
    void markIndeterminate(int index) {
      hasOtherOutcomes = true;
      outcomes[index] = Outcome.TIMEOUT;
    }

    @Override
    void recordMetrics(RequestMetrics metrics, int latencyMicros) {
      if (!hasOtherOutcomes) {
        metrics.recordEvents(RequestMetrics.Event.SAVED, records.size(), latencyMicros);
        return;
      }
      int[] counts = new int[OUTCOMES.length];
      for (int index = 0; index < records.size(); index++) {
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

    Read(RecordList keys, long startNanos, long timeoutNanos, int maxResultBytes) {
      super(keys, startNanos, timeoutNanos);
      this.maxResultBytes = maxResultBytes;
      result = RecordList.createPooled(keys.size(), keys.size() * TYPICAL_RECORD_BYTES);
    }

    ReadResult getResult() {
      return new ReadResult(result, failures);
    }

    /** Returns whether the remaining keys fail as OVERLOADED, whatever their records. */
    boolean isTooLarge() {
      return result.getByteCount() > maxResultBytes;
    }

    void setResult(int index, ByteBuffer source, int offset) {
      if (isTooLarge()) {
        finishRecord(index, Outcome.OVERLOADED);
        return;
      }
      int size = Records.getSize(source, offset);
      if (size > result.getBuffer().capacity() - result.getByteCount()) {
        // The other records are probably as large; doubling would copy the result once more.
        result.ensureSpace(Math.min(remainingCount * size, maxResultBytes / 8));
      }
      result.set(index, source, offset);
      countRecord();
    }

    /** Keys that fail alike share one exception, because filling in a stack trace is slow. */
    @Override
    void finishRecord(int index, Outcome outcome) {
      if (lastFailure == null || lastFailure.getOutcome() != outcome) {
        lastFailure =
            outcome == Outcome.OVERLOADED && isTooLarge()
                ? new LumenException(
                    outcome,
                    "the result exceeds %d bytes; read fewer keys in one request"
                        .formatted(maxResultBytes))
                : new LumenException(outcome);
      }
      failures.put(index, lastFailure);
      result.set(index, records.getBuffer(), records.getOffset(index));
      countRecord();
    }

    @Override
    void recordMetrics(RequestMetrics metrics, int latencyMicros) {
      metrics.recordEvents(
          RequestMetrics.Event.READ, records.size() - failures.size(), latencyMicros);
      metrics.recordEvents(RequestMetrics.Event.FAILED_READ, failures.size(), 0);
    }
  }
}
