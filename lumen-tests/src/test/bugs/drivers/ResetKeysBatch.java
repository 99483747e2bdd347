import static java.nio.charset.StandardCharsets.UTF_8;

import io.lumen.client.LumenClient;
import io.lumen.client.Reading;
import io.lumen.client.RecordList;
import io.lumen.protocol.Outcome;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Saves large values, and then writes one batch of small values and one of deletions to the same
 * keys. Arguments: seed, and whether the keys are reset first.
 */
public class ResetKeysBatch {
  private static final int KEY_COUNT = 1000;
  private static final int RESET_BATCH_SIZE = 20;
  private static final int LARGE_VALUE_BYTES = 65_536;

  public static void main(String[] arguments) {
    List<byte[]> keys =
        IntStream.range(0, KEY_COUNT)
            .mapToObj(index -> ("meter-" + index).getBytes(UTF_8))
            .toList();
    try (LumenClient client = LumenClient.connect(arguments[0])) {
      if (Boolean.parseBoolean(arguments[1])) {
        // All resets at once could exceed their deadline on a busy machine.
        for (int start = 0; start < KEY_COUNT; start += RESET_BATCH_SIZE) {
          var batch = keys.subList(start, start + RESET_BATCH_SIZE);
          batch.stream().map(client::resetAsync).toList().forEach(future -> future.join());
        }
      }
      saveLargeValues(client, keys, 1);
      var readings = new RecordList();
      keys.forEach(key -> readings.add(key, 2, new byte[200]));
      writeBatch(client, readings);

      saveLargeValues(client, keys, 3);
      var deletions = new RecordList();
      keys.forEach(key -> deletions.addDeletion(key, 3));
      writeBatch(client, deletions);
    }
  }

  private static void saveLargeValues(LumenClient client, List<byte[]> keys, long sequence) {
    byte[] value = new byte[LARGE_VALUE_BYTES];
    List<Reading> readings = keys.stream().map(key -> new Reading(key, sequence, value)).toList();
    while (!client.putAll(readings).stream().allMatch(Outcome::isAcknowledged)) {}
  }

  private static void writeBatch(LumenClient client, RecordList records) {
    long startNanos = System.nanoTime();
    Map<Outcome, Integer> outcomeCounts = new TreeMap<>();
    client.putAllAsync(records).join().forEach(each -> outcomeCounts.merge(each, 1, Integer::sum));
    System.out.printf(
        "BATCH %s after %d ms%n", outcomeCounts, (System.nanoTime() - startNanos) / 1_000_000);
  }
}
