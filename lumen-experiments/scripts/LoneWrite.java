import io.lumen.client.ClientOptions;
import io.lumen.client.LumenClient;
import io.lumen.protocol.Outcome;
import io.lumen.security.Credentials;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Prints the median latency of single writes, 15 ms apart, before and after the JIT compiler has
 * compiled the client, and the mean of the sequential writes in between. Usage: {@code java -cp lumen-client.jar LoneWrite.java SEED
 * CREDENTIALS_DIRECTORY}
 */
public class LoneWrite {
  private static final int SAMPLE_COUNT = 150;
  private static final int INTERVAL_MILLIS = 15;
  private static final long WARM_UP_NANOS = 3_000_000_000L;

  public static void main(String[] arguments) throws Exception {
    var credentials = Credentials.load(Path.of(arguments[1]));
    var options = ClientOptions.forSeeds(arguments[0]).withCredentials(credentials);
    try (LumenClient client = LumenClient.connect(options)) {
      double coldMillis = measureMedianMillis(client);
      int writeCount = 0;
      for (long startNanos = System.nanoTime(); System.nanoTime() - startNanos < WARM_UP_NANOS; ) {
        measureWriteNanos(client);
        writeCount++;
      }
      System.out.printf(
          "cold_p50=%.2f sequential_mean=%.2f p50=%.2f%n",
          coldMillis, WARM_UP_NANOS / 1e6 / writeCount, measureMedianMillis(client));
    }
  }

  private static double measureMedianMillis(LumenClient client) throws InterruptedException {
    long[] samples = new long[SAMPLE_COUNT];
    for (int index = 0; index < SAMPLE_COUNT; index++) {
      Thread.sleep(INTERVAL_MILLIS);
      samples[index] = measureWriteNanos(client);
    }
    Arrays.sort(samples);
    return samples[SAMPLE_COUNT / 2] / 1e6;
  }

  private static long measureWriteNanos(LumenClient client) {
    String key = "lumen-lone:" + UUID.randomUUID();
    byte[] value = new byte[200];
    ThreadLocalRandom.current().nextBytes(value);
    long startNanos = System.nanoTime();
    Outcome outcome = client.put(key, 1, value);
    if (outcome != Outcome.SAVED) {
      throw new IllegalStateException("Write failed: key=" + key + ", outcome=" + outcome);
    }
    return System.nanoTime() - startNanos;
  }
}
