import io.lumen.client.*;
import java.time.Duration;
import java.util.stream.IntStream;

/**
 * Reads 500 keys in one call of an otherwise idle client. Arguments: seed, linger in milliseconds.
 */
public class LingerRead {
  public static void main(String[] arguments) {
    var options =
        ClientOptions.forSeeds(arguments[0])
            .withLinger(Duration.ofMillis(Long.parseLong(arguments[1])));
    var keys = IntStream.range(0, 500).mapToObj(index -> ("meter-" + index).getBytes()).toList();
    try (var client = LumenClient.connect(options)) {
      client.get("meter-0");
      long startNanos = System.nanoTime();
      var failures =
          client.getEach(keys).stream().flatMap(result -> result.getFailure().stream()).toList();
      long failedCount = failures.size();
      System.out.println("outcomes " + new java.util.TreeSet<>(failures));
      System.out.println(
          "RESULT " + failedCount + " " + (System.nanoTime() - startNanos) / 1_000_000);
    }
  }
}
