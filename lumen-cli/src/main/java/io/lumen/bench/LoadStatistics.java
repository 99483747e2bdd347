package io.lumen.bench;

import io.lumen.protocol.Outcome;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.PackedHistogram;

/** The outcomes and latencies of a set of operations. Not thread-safe. */
public final class LoadStatistics {
  static final double UNITS_PER_MILLISECOND = 1000;

  private static final int SIGNIFICANT_DIGITS = 2;
  private static final long NANOS_PER_UNIT = 1000;

  /** The statistics of either writes or reads. */
  public static final class Operations {
    /** Latencies in microseconds; {@code SAVED} stands for the success of a read. */
    final Map<Outcome, Histogram> histograms = new EnumMap<>(Outcome.class);

    void record(Outcome outcome, long latencyNanos, long count) {
      histograms
          .computeIfAbsent(outcome, _ -> new Histogram(SIGNIFICANT_DIGITS))
          .recordValueWithCount(latencyNanos / NANOS_PER_UNIT, count);
    }

    /** Sums are kept for the entire run, so they use the slower but smaller representation. */
    void addHistogram(Outcome outcome, Histogram histogram) {
      histograms
          .computeIfAbsent(outcome, _ -> new PackedHistogram(SIGNIFICANT_DIGITS))
          .add(histogram);
    }

    public long getCount() {
      return histograms.values().stream().mapToLong(Histogram::getTotalCount).sum();
    }

    public long getCount(Outcome outcome) {
      Histogram histogram = histograms.get(outcome);
      return histogram == null ? 0 : histogram.getTotalCount();
    }

    public long getSuccessCount() {
      return getCount(Outcome.SAVED) + getCount(Outcome.SUPERSEDED);
    }

    /** Returns a latency percentile, misses included. */
    public double getPercentileMillis(double percentile) {
      var sum = new Histogram(SIGNIFICANT_DIGITS);
      histograms.values().forEach(sum::add);
      return sum.getValueAtPercentile(percentile) / UNITS_PER_MILLISECOND;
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

  Operations getOperations(boolean isWrite) {
    return isWrite ? writes : reads;
  }

  /** Returns the writes that got STALE_GENERATION, which are neither successes nor errors. */
  public long getStaleCount() {
    return writes.getCount(Outcome.STALE_GENERATION);
  }

  public long getErrorCount() {
    return writes.getCount() + reads.getCount() - getSuccessCount() - getStaleCount();
  }

  public long getSuccessCount() {
    return writes.getSuccessCount() + reads.getSuccessCount();
  }

  /** Records the result at {@code index} of the batch, unless it is going to be retried. */
  void record(LoadBatch batch, int index, long timeoutNanos) {
    if (batch.isFinal(index)) {
      getOperations(batch.isWrite)
          .record(batch.getOutcome(index), batch.getLatencyNanos(index, timeoutNanos), 1);
    }
  }

  void add(LoadStatistics other) {
    other.writes.histograms.forEach(writes::addHistogram);
    other.reads.histograms.forEach(reads::addHistogram);
  }

  void describeErrors(String prefix, Map<String, Object> report) {
    for (Outcome outcome : List.of(Outcome.UNAVAILABLE, Outcome.OVERLOADED, Outcome.TIMEOUT)) {
      report.put(
          prefix + outcome.name().toLowerCase(Locale.ROOT) + "_count",
          writes.getCount(outcome) + reads.getCount(outcome));
    }
  }

  void describeLatency(String prefix, Map<String, Object> report) {
    writes.describeLatency(prefix + "write_", report);
    reads.describeLatency(prefix + "read_", report);
  }
}
