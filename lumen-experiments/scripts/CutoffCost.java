import io.lumen.client.AdminClient;
import io.lumen.client.ClientOptions;
import io.lumen.client.LumenClient;
import io.lumen.security.Credentials;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.HistogramLogReader;

/**
 * The steps of measure_cutoff. Usage, with LUMEN_SEED and LUMEN_CREDENTIALS set: {@code java -cp
 * 'lib/*' CutoffCost.java create|close|scan|drop UNIX_SECONDS}, or {@code p99 FILE NAME:START:END...}
 * for the write p99 of {@code bench --histogram} between these Unix seconds.
 */
public class CutoffCost {
  public static void main(String[] arguments) throws Exception {
    if (arguments[0].equals("p99")) {
      for (int index = 2; index < arguments.length; index++) {
        printWriteLatency(arguments[1], arguments[index].split(":"));
      }
      return;
    }
    var options =
        ClientOptions.forSeeds(System.getenv("LUMEN_SEED"))
            .withCredentials(Credentials.load(Path.of(System.getenv("LUMEN_CREDENTIALS"))));
    Instant time = Instant.ofEpochSecond(Long.parseLong(arguments[1]));
    try (var admin = new AdminClient(options);
        var client = LumenClient.connect(options)) {
      switch (arguments[0]) {
        case "create" -> repeatRequest(() -> admin.requestCutoff(time, Duration.ofHours(1)));
        case "drop" -> repeatRequest(() -> admin.requestCutoffDrop(time));
        case "close" ->
            printDuration(
                "close",
                () -> {
                  repeatRequest(() -> admin.requestCutoffClose(time));
                  return admin.listCutoffs().get(0).recordCount();
                });
        default -> {
          for (String pattern : new String[] {"*", "*[02468]0", "*", "*[02468]0"}) {
            printDuration(
                "scan " + pattern,
                () -> client.getCutoff(time).scan(pattern, LumenClient.ALL_PARTITIONS).count());
          }
        }
      }
    }
  }

  private static void repeatRequest(Supplier<String> request) {
    while (!request.get().isEmpty()) {
      LockSupport.parkNanos(100_000_000);
    }
  }

  private static void printDuration(String name, LongSupplier action) {
    long startNanos = System.nanoTime();
    long recordCount = action.getAsLong();
    System.out.printf(
        "%s: %.2f s, %d records%n", name, (System.nanoTime() - startNanos) / 1e9, recordCount);
  }

  private static void printWriteLatency(String file, String[] window) throws Exception {
    var sum = new Histogram(3);
    try (var reader = new HistogramLogReader(file)) {
      while (reader.nextAbsoluteIntervalHistogram(0, Double.MAX_VALUE) instanceof Histogram interval) {
        long seconds = (interval.getStartTimeStamp() + interval.getEndTimeStamp()) / 2000;
        if (interval.getTag().startsWith("measured/write/")
            && seconds >= Long.parseLong(window[1])
            && seconds < Long.parseLong(window[2])) {
          sum.add(interval);
        }
      }
    }
    System.out.printf(
        "%s: writes=%d, p50=%.1f ms, p99=%.1f ms%n",
        window[0],
        sum.getTotalCount(),
        sum.getValueAtPercentile(50) / 1000.0,
        sum.getValueAtPercentile(99) / 1000.0);
  }
}
