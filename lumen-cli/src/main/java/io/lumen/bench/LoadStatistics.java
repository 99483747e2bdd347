package io.lumen.bench;

import io.lumen.protocol.Outcome;
import java.util.Map;
import org.HdrHistogram.Histogram;

/** The outcomes and latencies of a set of operations. Not thread-safe. */
public final class LoadStatistics {
  private static final int SIGNIFICANT_DIGITS = 2;
  private static final long NANOS_PER_UNIT = 1000;
  private static final double UNITS_PER_MILLISECOND = 1000;

  /** The statistics of either writes or reads. */
  public static final class Operations {
    private final Histogram latencies = new Histogram(SIGNIFICANT_DIGITS);
    private final long[] outcomeCounts = new long[Outcome.values().length];

    void record(Outcome outcome, long latencyNanos, long count) {
      outcomeCounts[outcome.ordinal()] += count;
      latencies.recordValueWithCount(latencyNanos / NANOS_PER_UNIT, count);
    }

    public long getCount() {
      return latencies.getTotalCount();
    }

    public long getCount(Outcome outcome) {
      return outcomeCounts[outcome.ordinal()];
    }

    public long getSuccessCount() {
      return getCount(Outcome.SAVED) + getCount(Outcome.SUPERSEDED);
    }

    /** Returns a latency percentile, misses included. */
    public double getPercentileMillis(double percentile) {
      return latencies.getValueAtPercentile(percentile) / UNITS_PER_MILLISECOND;
    }

    private void add(Operations other) {
      latencies.add(other.latencies);
      for (int index = 0; index < outcomeCounts.length; index++) {
        outcomeCounts[index] += other.outcomeCounts[index];
      }
    }

    private void describeLatency(String prefix, Map<String, Object> report) {
      report.put(prefix + "p50_ms", getPercentileMillis(50));
      report.put(prefix + "p99_ms", getPercentileMillis(99));
      report.put(prefix + "p999_ms", getPercentileMillis(99.9));
      report.put(prefix + "max_ms", getPercentileMillis(100));
    }
  }

  private final Operations writes = new Operations();
  private final Operations reads = new Operations();

  public Operations getWrites() {
    return writes;
  }

  public Operations getReads() {
    return reads;
  }

  public long getErrorCount() {
    return writes.getCount() + reads.getCount() - getSuccessCount();
  }

  public long getSuccessCount() {
    return writes.getSuccessCount() + reads.getSuccessCount();
  }

  /** Records the final results of the batch's records that were due in {@code [start, end)}. */
  void record(LoadBatch batch, long startNanos, long endNanos, long timeoutNanos) {
    Operations operations = batch.isWrite ? writes : reads;
    for (int index = 0; index < batch.records.size(); index++) {
      long dueNanos = batch.scheduledNanos[index];
      if (dueNanos - startNanos >= 0 && dueNanos - endNanos < 0 && batch.isFinal(index)) {
        operations.record(batch.getOutcome(index), batch.getLatencyNanos(index, timeoutNanos), 1);
      }
    }
  }

  void add(LoadStatistics other) {
    writes.add(other.writes);
    reads.add(other.reads);
  }

  void describeLatency(String prefix, Map<String, Object> report) {
    writes.describeLatency(prefix + "write_", report);
    reads.describeLatency(prefix + "read_", report);
  }
}
