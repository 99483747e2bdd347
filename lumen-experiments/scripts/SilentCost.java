import io.lumen.client.ClientOptions;
import io.lumen.client.LumenClient;
import io.lumen.ring.PartitionRange;
import io.lumen.security.Credentials;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.HistogramLogReader;

/**
 * Measures an outage dashboard. Usage, with LUMEN_SEED and LUMEN_CREDENTIALS set: {@code java -cp
 * 'lumen-cli/target/lib/*' SilentCost.java MODE}
 *
 * <ul>
 *   <li>{@code poll SILENCE_SECONDS DURATION_SECONDS} lists the silent keys every 5 s, in every
 *       second phase of 10 s of the wall clock.
 *   <li>{@code scan PARTITION_COUNT} scans that many partitions, for the bytes of a full scan.
 *   <li>{@code p99 FILE...} prints the write p99 of {@code bench --histogram} in each kind of phase.
 * </ul>
 */
public class SilentCost {
  private static final long POLL_MILLIS = 5000;
  private static final long PHASE_MILLIS = 10_000;
  private static final Pattern BYTE_COUNT = Pattern.compile("bytes_(?:acked|received):(\\d+)");

  public static void main(String[] arguments) throws Exception {
    if (arguments[0].equals("p99")) {
      printLatencies(Arrays.copyOfRange(arguments, 1, arguments.length));
      return;
    }
    var credentials = Credentials.load(Path.of(System.getenv("LUMEN_CREDENTIALS")));
    var options = ClientOptions.forSeeds(System.getenv("LUMEN_SEED")).withCredentials(credentials);
    try (LumenClient client = LumenClient.connect(options)) {
      if (arguments[0].equals("scan")) {
        var partitions = new PartitionRange(0, Integer.parseInt(arguments[1]) - 1);
        measureQuery("scan", () -> client.scan(partitions).count());
      } else {
        pollSilentKeys(client, Duration.ofSeconds(Long.parseLong(arguments[1])), Long.parseLong(arguments[2]));
      }
    }
  }

  private static void pollSilentKeys(LumenClient client, Duration silence, long durationSeconds) throws Exception {
    long endMillis = System.currentTimeMillis() + 1000 * durationSeconds;
    while (System.currentTimeMillis() < endMillis) {
      Thread.sleep(POLL_MILLIS - System.currentTimeMillis() % POLL_MILLIS);
      if (isPollingPhase(System.currentTimeMillis())) {
        measureQuery("silent", () -> client.scanSilent(silence).count());
      }
    }
  }

  private static boolean isPollingPhase(long unixMillis) {
    return unixMillis / PHASE_MILLIS % 2 == 0;
  }

  private static void measureQuery(String name, LongSupplier query) throws Exception {
    long startBytes = countTcpBytes();
    long startNanos = System.nanoTime();
    long keyCount = query.getAsLong();
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    System.out.printf("%s keys=%d seconds=%.3f bytes=%d%n", name, keyCount, seconds, countTcpBytes() - startBytes);
  }

  /** Returns what the open connections of this process have sent and received. */
  private static long countTcpBytes() throws Exception {
    String owner = "pid=" + ProcessHandle.current().pid() + ",";
    try (var sockets = new ProcessBuilder("ss", "-tinpO").start().inputReader()) {
      return sockets
          .lines()
          .filter(line -> line.contains(owner))
          .flatMap(line -> BYTE_COUNT.matcher(line).results())
          .mapToLong(match -> Long.parseLong(match.group(1)))
          .sum();
    }
  }

  private static void printLatencies(String[] fileNames) throws Exception {
    var polling = new Histogram(3);
    var baseline = new Histogram(3);
    for (String fileName : fileNames) {
      try (var reader = new HistogramLogReader(fileName)) {
        while (reader.nextAbsoluteIntervalHistogram(0, Double.MAX_VALUE) instanceof Histogram next) {
          if (next.getTag().startsWith("measured/write/")) {
            long middleMillis = (next.getStartTimeStamp() + next.getEndTimeStamp()) / 2;
            (isPollingPhase(middleMillis) ? polling : baseline).add(next);
          }
        }
      }
    }
    System.out.printf(
        "write_p99_ms baseline=%.2f polling=%.2f%n",
        baseline.getValueAtPercentile(99) / 1e3, polling.getValueAtPercentile(99) / 1e3);
  }
}
