package io.lumen.bench;

import io.lumen.protocol.Limits;
import java.time.Duration;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/**
 * The parameters of a load run. They must not change once it has started. Where an option has a
 * {@code defaultValue}, that applies to {@code bench}, and the field's initializer to other
 * callers.
 */
public final class Workload {
  /** The fleet's ratio of reads to writes. */
  static final double READS_PER_WRITE = 4.0 / 27;

  private static final double OPERATIONS_PER_THREAD = 500_000;
  private static final int MAX_BATCH_SIZE = 10_000;
  private static final int MAX_METERS = 1_000_000_000;
  private static final double MAX_SECONDS = 1e7;
  private static final double MAX_RATE = 1e9;

  /** A later start would exceed the range of {@link Serials}. */
  private static final double MAX_UNIX_SECONDS = 4e9;

  private static final int MAX_CLIENTS = 1000;
  private static final long MIN_BATCH_DELAY_NANOS = 250_000;

  /** Bounds the wake-ups of all load threads together to 40,000 a second. */
  private static final long BATCH_DELAY_NANOS_PER_CLIENT = 25_000;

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
      names = "--start-at",
      paramLabel = "UNIX_SECONDS",
      description = "When the load starts, so that several machines start together; 0 is at once.")
  public double startUnixSeconds = 0;

  @Option(
      names = "--jitter",
      paramLabel = "SECONDS",
      defaultValue = "1",
      description = "A meter reports at a random time within an interval of this length.")
  public double jitterSeconds = 0;

  @Option(
      names = "--burst",
      paramLabel = "SECONDS",
      description =
          "Send each period's writes within this long, aligned to the wall clock; 0 is steady.")
  public double burstSeconds = 0;

  @Option(names = "--burst-period", paramLabel = "SECONDS", description = "From burst to burst.")
  public double burstPeriodSeconds = 15;

  @Option(names = "--batch-size", paramLabel = "B", description = "The most records in a request.")
  public int batchSize = 256;

  @Option(
      names = "--batch-delay",
      paramLabel = "DURATION",
      defaultValue = Option.NULL_VALUE,
      showDefaultValue = Visibility.NEVER,
      description =
          "The longest wait for a request to fill; it counts as latency. Default: 0.25 ms; 0.025 ms"
              + " for each client if that is more; 2 ms for resp_batch and http.")
  public @Nullable Duration batchDelay = Duration.ofNanos(500_000);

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
      names = {"--clients", "--threads"},
      paramLabel = "N",
      description =
          "Independent clients, each with its own thread and meters; 0 chooses by the rate.")
  public int clientCount = 0;

  @Option(
      names = "--window",
      paramLabel = "RECORDS",
      description =
          "With W = 0, the unanswered records of each client; 0 relies on its backpressure.")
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

  @Option(
      names = "--hot-percent",
      paramLabel = "P",
      defaultValue = "1",
      description = "Writes that come from 16 meters of each client.")
  public double hotPercent = 0;

  @Option(
      names = "--generations",
      description =
          "Give every record a time as its generation. Later runs on"
              + " these meters need it too.")
  public boolean isGenerationNamed;

  @Option(
      names = "--swap-percent",
      paramLabel = "P",
      description =
          "Writes that swap a meter, whose old reading is resent 1 s later. Implies --generations.")
  public double swapPercent = 0;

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
    checkRange("--start-at", startUnixSeconds, 0, MAX_UNIX_SECONDS);
    checkRange("--jitter", jitterSeconds, 0, MAX_SECONDS);
    checkRange("--burst-period", burstPeriodSeconds, 0.01, MAX_SECONDS);
    checkRange("--burst", burstSeconds, 0, burstPeriodSeconds);
    if (burstSeconds > 0 && isSaturating()) {
      throw new IllegalArgumentException("--burst requires a --write-rate above 0");
    }
    checkRange("--batch-size", batchSize, 1, MAX_BATCH_SIZE);
    checkRange("--value-size", valueSize, 0, Limits.MAX_VALUE_BYTES);
    checkRange("--share-count", shareCount, 1, meterCount);
    checkRange("--share-index", shareIndex, 0, shareCount - 1);
    checkRange("--clients", clientCount, 0, MAX_CLIENTS);
    checkRange("--window", windowRecords, 0, 1_000_000);
    checkRange("--silent-percent", silentPercent, 0, 99);
    checkRange("--silent-after", silentAfterSeconds, 0, MAX_SECONDS);
    checkRange("--silent-spread", silentSpreadSeconds, 0, MAX_SECONDS);
    checkRange("--duplicate-percent", duplicatePercent, 0, 45);
    checkRange("--reorder-percent", reorderPercent, 0, 45);
    checkRange("--swap-percent", swapPercent, 0, 10);
    checkRange(
        "--hot-percent", hotPercent, 0, 100 - duplicatePercent - reorderPercent - swapPercent);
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

  public boolean hasGenerations() {
    return isGenerationNamed || swapPercent > 0;
  }

  boolean isSaturating() {
    return writeRate == 0;
  }

  /** Returns the part of each period in which its writes are due. */
  double getBurstFraction() {
    return burstSeconds == 0 ? 1 : burstSeconds / burstPeriodSeconds;
  }

  /** Returns the first time from {@code nowUnixMillis} on at which the load may start. */
  long computeStartUnixMillis(long nowUnixMillis) {
    long startMillis = startUnixSeconds == 0 ? nowUnixMillis : Math.round(startUnixSeconds * 1e3);
    if (startMillis < nowUnixMillis) {
      throw new IllegalArgumentException(
          "--start-at passed %d ms before the clients were ready"
              .formatted(nowUnixMillis - startMillis));
    }
    long alignmentMillis = burstSeconds == 0 ? 1 : Math.round(burstPeriodSeconds * 1e3);
    return Math.ceilDiv(startMillis, alignmentMillis) * alignmentMillis;
  }

  long computeBatchDelayNanos(int actualClientCount) {
    return batchDelay != null
        ? batchDelay.toNanos()
        : Math.max(MIN_BATCH_DELAY_NANOS, actualClientCount * BATCH_DELAY_NANOS_PER_CLIENT);
  }

  double getReadRate() {
    return readRate < 0 ? writeRate * READS_PER_WRITE : readRate;
  }

  int computeClientCount(int shareMeterCount) {
    checkRange(
        "The meter count of this share", shareMeterCount, Math.max(1, clientCount), MAX_METERS);
    if (clientCount > 0) {
      return clientCount;
    }
    // Each client has a load thread and an I/O thread.
    int coreLimit = Math.max(1, Runtime.getRuntime().availableProcessors() / 2);
    int demand = isSaturating() ? 4 : (int) ((writeRate + getReadRate()) / OPERATIONS_PER_THREAD);
    return Math.clamp(
        isSaturating() ? demand : demand + 1, 1, Math.min(coreLimit, shareMeterCount));
  }

  /** Converts seconds to nanoseconds. */
  public static long toNanos(double seconds) {
    return (long) (seconds * 1e9);
  }
}
