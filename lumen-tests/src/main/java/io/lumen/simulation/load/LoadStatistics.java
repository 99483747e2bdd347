package io.lumen.simulation.load;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.lumen.protocol.Outcome;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import org.HdrHistogram.Histogram;

/**
 * What one {@link LoadStream} got in one or more seconds. Goodput and shares count a record in the
 * second of its answer. Outcomes and latencies count it in the second in which its call was due.
 */
public final class LoadStatistics {
  private static final int SIGNIFICANT_DIGITS = 2;

  private final int secondCount;
  private final long[] savedCountsByGateway;
  private final long[] writeCounts = new long[Outcome.values().length];
  private final Histogram writeLatencyMicros = new Histogram(SIGNIFICANT_DIGITS);
  private final Histogram readLatencyMicros = new Histogram(SIGNIFICANT_DIGITS);
  private long failedReadCount;

  LoadStatistics(int secondCount, int gatewayCount) {
    this.secondCount = secondCount;
    savedCountsByGateway = new long[gatewayCount];
  }

  void recordGoodput(int gatewayIndex, int savedCount) {
    savedCountsByGateway[gatewayIndex] += savedCount;
  }

  void recordWrite(Outcome outcome, long latencyNanos) {
    writeCounts[outcome.ordinal()]++;
    if (outcome.isAcknowledged()) {
      writeLatencyMicros.recordValue(NANOSECONDS.toMicros(latencyNanos));
    }
  }

  void recordRead(long latencyNanos) {
    readLatencyMicros.recordValue(NANOSECONDS.toMicros(latencyNanos));
  }

  void recordFailedRead() {
    failedReadCount++;
  }

  void addAll(LoadStatistics other) {
    Arrays.setAll(
        savedCountsByGateway,
        index -> savedCountsByGateway[index] + other.savedCountsByGateway[index]);
    Arrays.setAll(writeCounts, index -> writeCounts[index] + other.writeCounts[index]);
    writeLatencyMicros.add(other.writeLatencyMicros);
    readLatencyMicros.add(other.readLatencyMicros);
    failedReadCount += other.failedReadCount;
  }

  /** Returns the SAVED answers per second. */
  public double getGoodput() {
    return (double) Arrays.stream(savedCountsByGateway).sum() / secondCount;
  }

  /** Returns the gateways' goodputs, each divided by their mean. */
  public DoubleSummaryStatistics getShares() {
    double meanCount = Arrays.stream(savedCountsByGateway).average().orElseThrow();
    return Arrays.stream(savedCountsByGateway)
        .mapToDouble(count -> count == 0 ? 0 : count / meanCount)
        .summaryStatistics();
  }

  public long getWriteCount() {
    return Arrays.stream(writeCounts).sum();
  }

  public long getWriteCount(Outcome outcome) {
    return writeCounts[outcome.ordinal()];
  }

  /** Returns how many keys were read successfully. */
  public long getReadCount() {
    return readLatencyMicros.getTotalCount();
  }

  public long getFailedReadCount() {
    return failedReadCount;
  }

  /** Returns the writes that were not acknowledged plus the keys that could not be read. */
  public long getFailureCount() {
    return getWriteCount() - writeLatencyMicros.getTotalCount() + failedReadCount;
  }

  /** Returns a percentile over the acknowledged records, each with the latency of its call. */
  public double getWriteLatencyMillis(double percentile) {
    return writeLatencyMicros.getValueAtPercentile(percentile) / 1000.0;
  }

  public double getReadLatencyMillis(double percentile) {
    return readLatencyMicros.getValueAtPercentile(percentile) / 1000.0;
  }
}
