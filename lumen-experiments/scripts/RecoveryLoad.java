import io.lumen.client.ClientOptions;
import io.lumen.client.LumenClient;
import io.lumen.client.RecordList;
import io.lumen.protocol.Outcome;
import io.lumen.routing.RouterConfig;
import io.lumen.security.Credentials;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import jdk.internal.misc.Unsafe;
import org.HdrHistogram.Recorder;

/**
 * The writer of measure_recovery. Arguments: {@code SEEDS CREDENTIALS_DIRECTORY FIRST_KEY KEY_COUNT
 * VALUE_BYTES WRITES_PER_SECOND}. With a rate of 0 it saves each key once. Otherwise it overwrites
 * the keys in turn, open-loop, and prints each second's Unix time, p99 in ms and error count.
 */
public class RecoveryLoad {
  private static final int FILL_BATCH_SIZE = 2000;
  private static final int FILL_WINDOW_BATCHES = 16;
  private static final long BATCH_INTERVAL_NANOS = 1_000_000;

  private static final int TAG_COUNT = Integer.getInteger("tags", 0);

  private static long firstKey;
  private static long keyCount;
  private static int valueBytes;

  public static void main(String[] arguments) throws Exception {
    if (Boolean.parseBoolean(System.getProperty("forwarded"))) {
      disableDirectLinks();
    }
    var options =
        ClientOptions.forSeeds(arguments[0])
            .withCredentials(Credentials.load(Path.of(arguments[1])));
    firstKey = Long.parseLong(arguments[2]);
    keyCount = Long.parseLong(arguments[3]);
    valueBytes = Integer.parseInt(arguments[4]);
    int writesPerSecond = Integer.parseInt(arguments[5]);
    try (LumenClient client = LumenClient.connect(options)) {
      if (writesPerSecond == 0) {
        saveKeys(client);
      } else {
        overwriteKeys(client, Math.max(1, writesPerSecond / 1000));
      }
    }
  }

  /** No public option selects the forwarded path, which a cluster of three nodes never needs. */
  private static void disableDirectLinks() {
    Unsafe unsafe = Unsafe.getUnsafe();
    long offset = unsafe.objectFieldOffset(RouterConfig.class, "maxDirectLinks");
    unsafe.putInt(RouterConfig.DEFAULT, offset, 0);
  }

  private static void saveKeys(LumenClient client) throws InterruptedException {
    var window = new Semaphore(FILL_WINDOW_BATCHES);
    for (long index = 0; index < keyCount; index += FILL_BATCH_SIZE) {
      window.acquire();
      saveBatch(
          client, createBatch(index, (int) Math.min(FILL_BATCH_SIZE, keyCount - index)), window);
    }
    window.acquire(FILL_WINDOW_BATCHES);
  }

  private static void saveBatch(LumenClient client, RecordList batch, Semaphore window) {
    client
        .putAllAsync(batch)
        .thenAccept(
            outcomes -> {
              if (outcomes.stream().allMatch(Outcome.SAVED::equals)) {
                window.release();
              } else {
                Thread.startVirtualThread(() -> saveBatch(client, batch, window));
              }
            });
  }

  private static void overwriteKeys(LumenClient client, int batchSize) {
    var latencyMicros = new Recorder(2);
    var errorCount = new AtomicLong();
    Thread.startVirtualThread(
        () -> {
          while (true) {
            LockSupport.parkNanos(1_000_000_000L);
            System.out.printf(
                "%.3f %.2f %d%n",
                System.currentTimeMillis() / 1e3,
                latencyMicros.getIntervalHistogram().getValueAtPercentile(99) / 1e3,
                errorCount.getAndSet(0));
          }
        });
    long startNanos = System.nanoTime();
    for (long batchIndex = 0; ; batchIndex++) {
      long dueNanos = startNanos + batchIndex * BATCH_INTERVAL_NANOS;
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      client
          .putAllAsync(createBatch(batchIndex * batchSize, batchSize))
          .thenAccept(
              outcomes -> {
                latencyMicros.recordValue(Math.max(0, System.nanoTime() - dueNanos) / 1000);
                errorCount.addAndGet(outcomes.stream().filter(it -> it != Outcome.SAVED).count());
              });
    }
  }

  /** The sequence is the time, so that it rises across processes too. */
  private static RecordList createBatch(long startIndex, int count) {
    var batch = new RecordList();
    byte[] value = new byte[valueBytes];
    long sequence = System.currentTimeMillis();
    for (long index = startIndex; index < startIndex + count; index++) {
      ThreadLocalRandom.current().nextBytes(value);
      String key = createKey(firstKey + index % keyCount);
      batch.add(key.getBytes(StandardCharsets.US_ASCII), sequence, value);
    }
    return batch;
  }

  private static String createKey(long number) {
    return TAG_COUNT == 0
        ? "r:" + (100_000_000_000L + number)
        : "{" + (100 + number % TAG_COUNT) + "}" + (100_000_000L + number);
  }
}
