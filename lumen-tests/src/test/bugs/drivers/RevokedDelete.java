import static java.nio.charset.StandardCharsets.UTF_8;

import io.lumen.client.AdminClient;
import io.lumen.client.ClientOptions;
import io.lumen.client.LumenClient;
import io.lumen.client.Reading;
import io.lumen.security.Credentials;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Deletes distinct keys from several threads until a line arrives on stdin, and then reads the keys
 * whose delete threw RefusedException. Arguments: seed, credentials directory, the writer's token,
 * and the sequence of the readings.
 */
public class RevokedDelete {
  private static final int KEY_COUNT = 200_000;
  private static final int THREAD_COUNT = 32;

  public static void main(String[] arguments) throws Exception {
    Path directory = Path.of(arguments[1]);
    ClientOptions options = ClientOptions.forSeeds(arguments[0]);
    Credentials writerCredentials = Credentials.forTls(directory.resolve("ca.crt"), arguments[2]);
    try (var admin = LumenClient.connect(options.withCredentials(Credentials.load(directory)));
        var writer = LumenClient.connect(options.withCredentials(writerCredentials))) {
      List<Reading> readings = new ArrayList<>();
      for (int index = 0; index < KEY_COUNT; index++) {
        readings.add(new Reading("meter-" + index, Long.parseLong(arguments[3]), new byte[20]));
      }
      while (!admin.putAll(readings).stream().allMatch(outcome -> outcome.isAcknowledged())) {}

      var nextIndex = new AtomicInteger();
      var isStopped = new AtomicBoolean();
      Map<String, Integer> resultCounts = new ConcurrentHashMap<>();
      Queue<byte[]> refusedKeys = new ConcurrentLinkedQueue<>();
      Runnable deleteKeys =
          () -> {
            for (int index;
                !isStopped.get() && (index = nextIndex.getAndIncrement()) < KEY_COUNT; ) {
              byte[] key = ("meter-" + index).getBytes(UTF_8);
              try {
                resultCounts.merge(writer.delete(key).name(), 1, Integer::sum);
              } catch (AdminClient.RefusedException e) {
                resultCounts.merge(e.getClass().getSimpleName(), 1, Integer::sum);
                refusedKeys.add(key);
              }
            }
          };
      List<Thread> threads = new ArrayList<>();
      for (int index = 0; index < THREAD_COUNT; index++) {
        threads.add(new Thread(deleteKeys));
        threads.get(index).start();
      }
      while (nextIndex.get() < 2000) {
        Thread.sleep(10);
      }
      System.out.println("RUNNING");
      System.in.read();
      isStopped.set(true);
      for (Thread thread : threads) {
        thread.join();
      }
      System.out.println("Results of delete(key): " + new TreeMap<>(resultCounts));
      long deletedCount =
          admin.getAll(List.copyOf(refusedKeys)).stream().filter(Optional::isEmpty).count();
      System.out.println("COUNTS " + refusedKeys.size() + " " + deletedCount);
    }
  }
}
