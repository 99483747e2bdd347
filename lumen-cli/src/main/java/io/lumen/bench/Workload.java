package io.lumen.bench;

import io.lumen.protocol.Limits;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** The parameters of a load run, with their defaults. They must not change once it has started. */
public final class Workload {
  /** The fleet's ratio of reads to writes. */
  private static final double READS_PER_WRITE = 4.0 / 27;

  private static final double OPERATIONS_PER_THREAD = 500_000;
  private static final int MAX_BATCH_SIZE = 10_000;
  private static final int MAX_METERS = 1_000_000_000;
  private static final double MAX_SECONDS = 1e7;
  private static final double MAX_RATE = 1e9;

  @Option(names = "--meters", paramLabel = "M", description = "Keys in all shares together.")
  public int meterCount = 100_000;

  @Option(names = "--write-rate", paramLabel = "W", description = "Writes a second; 0 saturates.")
  public double writeRate = 10_000;

  @Option(names = "--read-rate", paramLabel = "R", description = "Reads a second; -1 is 4/27 of W.")
  public double readRate = -1;

  @Option(names = "--duration", paramLabel = "SECONDS", description = "The measured interval.")
  public double durationSeconds = 10;

  @Option(names = "--warmup", paramLabel = "SECONDS", description = "Load before the interval.")
  public double warmupSeconds = 0;

  @Option(
      names = "--ramp-up",
      paramLabel = "SECONDS",
      description = "The first part of the warm-up, in which the rates rise from 0.")
  public double rampUpSeconds = 0;

  @Option(names = "--batch-size", paramLabel = "B", description = "The most records in a request.")
  public int batchSize = 256;

  @Option(names = "--value-size", paramLabel = "BYTES", description = "The size of each value.")
  public int valueSize = 200;

  @Option(names = "--first-meter", paramLabel = "N", description = "The number of the first key.")
  public int firstMeter = 0;

  @Option(
      names = "--share-count",
      paramLabel = "N",
      description = "Processes that split the meters. Rates are for each process.")
  public int shareCount = 1;

  @Option(names = "--share-index", paramLabel = "I", description = "This process's share, from 0.")
  public int shareIndex = 0;

  @Option(
      names = "--share-by-partition",
      description = "Give each share an arc of the ring, so that it talks to few nodes.")
  public boolean isSharedByPartition;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Load threads, each with its own client; 0 chooses by the rate.")
  public int threadCount = 0;

  @Option(
      names = "--window",
      paramLabel = "RECORDS",
      description = "With W = 0, the unanswered records of each thread.")
  public int windowRecords = 16_384;

  @Option(
      names = "--silent-percent",
      paramLabel = "P",
      description = "Meters that stop writing. Half of them are never read either.")
  public double silentPercent = 2;

  @Option(
      names = "--silent-after",
      paramLabel = "SECONDS",
      description = "When they stop, from the start; never before their first write.")
  public double silentAfterSeconds = 0;

  @Option(
      names = "--silent-spread",
      paramLabel = "SECONDS",
      description = "They stop one by one over this long.")
  public double silentSpreadSeconds = 0;

  @Option(names = "--duplicate-percent", paramLabel = "P", description = "Writes that repeat one.")
  public double duplicatePercent = 1;

  @Option(
      names = "--reorder-percent",
      paramLabel = "P",
      description = "Writes sent after the meter's next reading.")
  public double reorderPercent = 1;

  @Option(names = "--zipf-exponent", paramLabel = "S", description = "Read skew; 0 is uniform.")
  public double zipfExponent = 0.99;

  @Option(
      names = "--retries",
      paramLabel = "N",
      description = "Repeats of a failed request, with exponential backoff from 10 ms.")
  public int retryLimit = 0;

  @Option(names = "--random-seed", paramLabel = "N", description = "Seeds every random choice.")
  public long randomSeed = 1;

  /** Throws {@link IllegalArgumentException}, naming the option, if a value is out of range. */
  public void validate() {
    checkRange("--meters", meterCount, 1, MAX_METERS);
    checkRange("--first-meter", firstMeter, 0, MAX_METERS);
    checkRange("--write-rate", writeRate, 0, MAX_RATE);
    checkRange("--read-rate", readRate, -1, MAX_RATE);
    checkRange("--duration", durationSeconds, 0.001, MAX_SECONDS);
    checkRange("--warmup", warmupSeconds, 0, MAX_SECONDS);
    checkRange("--ramp-up", rampUpSeconds, 0, warmupSeconds);
    checkRange("--batch-size", batchSize, 1, MAX_BATCH_SIZE);
    checkRange("--value-size", valueSize, 0, Limits.MAX_VALUE_BYTES);
    checkRange("--share-count", shareCount, 1, meterCount);
    checkRange("--share-index", shareIndex, 0, shareCount - 1);
    checkRange("--threads", threadCount, 0, Math.min(256, getShare().count()));
    checkRange("--window", windowRecords, 1, 1_000_000);
    checkRange("--silent-percent", silentPercent, 0, 99);
    checkRange("--silent-after", silentAfterSeconds, 0, MAX_SECONDS);
    checkRange("--silent-spread", silentSpreadSeconds, 0, MAX_SECONDS);
    checkRange("--duplicate-percent", duplicatePercent, 0, 45);
    checkRange("--reorder-percent", reorderPercent, 0, 45);
    checkRange("--zipf-exponent", zipfExponent, 0, 10);
    checkRange("--retries", retryLimit, 0, 1000);
  }

  /** Throws {@link IllegalArgumentException} unless {@code min <= value <= max}. */
  public static void checkRange(String option, Number value, Number min, Number max) {
    if (!(value.doubleValue() >= min.doubleValue() && value.doubleValue() <= max.doubleValue())) {
      throw new IllegalArgumentException(
          "%s must be from %s to %s, but is %s".formatted(option, min, max, value));
    }
  }

  /** Returns the keys of this process's share. */
  public Stream<String> streamKeys() {
    MeterRange share = getShare();
    return IntStream.range(0, share.count()).map(share::getMeter).mapToObj(MeterData::formatKey);
  }

  MeterRange getShare() {
    var all = new MeterRange(firstMeter, meterCount);
    return isSharedByPartition
        ? all.getPartByPartition(shareIndex, shareCount)
        : all.getPart(shareIndex, shareCount);
  }

  boolean isSaturating() {
    return writeRate == 0;
  }

  /** Returns the reads that are due after {@code seconds} in which this many writes were sent. */
  double computeDueReads(double seconds, long writeCount, int workerCount) {
    return isSaturating() && readRate < 0
        ? writeCount * READS_PER_WRITE
        : seconds * getReadRate() / workerCount;
  }

  double getReadRate() {
    return readRate < 0 ? writeRate * READS_PER_WRITE : readRate;
  }

  int computeThreadCount() {
    if (threadCount > 0) {
      return threadCount;
    }
    // Each thread has a client with an I/O thread of its own.
    int coreLimit = Math.max(1, Runtime.getRuntime().availableProcessors() / 2);
    int demand = isSaturating() ? 4 : (int) ((writeRate + getReadRate()) / OPERATIONS_PER_THREAD);
    return Math.clamp(
        isSaturating() ? demand : demand + 1, 1, Math.min(coreLimit, getShare().count()));
  }

  /** Converts seconds to nanoseconds. */
  public static long toNanos(double seconds) {
    return (long) (seconds * 1e9);
  }
}
