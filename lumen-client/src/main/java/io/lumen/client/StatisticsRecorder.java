package io.lumen.client;

import io.lumen.protocol.Outcome;
import io.lumen.routing.ReadResult;
import org.HdrHistogram.Histogram;

/** Accumulates the {@link RequestStatistics} of one kind of call. Thread-safe. */
final class StatisticsRecorder {
  private static final int SIGNIFICANT_DIGITS = 2;

  private final Histogram latencyNanos = new Histogram(SIGNIFICANT_DIGITS);
  private final long[] outcomeCounts = new long[Outcome.values().length];
  private long recordCount;

  synchronized void recordWrite(long startNanos, Outcome[] outcomes) {
    recordRequest(startNanos, outcomes.length);
    for (Outcome outcome : outcomes) {
      outcomeCounts[outcome.ordinal()]++;
    }
  }

  synchronized void recordRead(long startNanos, ReadResult result) {
    recordRequest(startNanos, result.records().size());
    result.failures().values().forEach(failure -> outcomeCounts[failure.getOutcome().ordinal()]++);
  }

  synchronized RequestStatistics getStatistics() {
    return new RequestStatistics(latencyNanos.copy(), recordCount, outcomeCounts.clone());
  }

  private void recordRequest(long startNanos, int requestRecordCount) {
    latencyNanos.recordValue(System.nanoTime() - startNanos);
    recordCount += requestRecordCount;
  }
}
