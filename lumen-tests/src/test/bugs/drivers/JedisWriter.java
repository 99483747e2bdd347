import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import redis.clients.jedis.BuilderFactory;
import redis.clients.jedis.CommandArguments;
import redis.clients.jedis.CommandObject;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.RedisClusterClient;

/**
 * Writes 30 keys per round until standard input has a byte. Arguments: HOST, pipeline or single.
 */
public class JedisWriter {
  private static final int KEY_COUNT = 30;

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Map<String, Integer> countsByResult = new TreeMap<>();
    try (var client = RedisClusterClient.create(new HostAndPort(arguments[0], 7401))) {
      System.out.println("ready");
      for (long sequence = 1; System.in.available() == 0; sequence++) {
        try {
          for (Supplier<String> reply :
              sendRound(client, sequence, arguments[1].equals("pipeline"))) {
            countsByResult.merge(reply.get(), 1, Integer::sum);
          }
        } catch (RuntimeException e) {
          countsByResult.merge(e.toString(), 1, Integer::sum);
        }
        Thread.sleep(20);
      }
    }
    countsByResult.forEach((result, count) -> System.out.println(count + " " + result));
  }

  private static List<Supplier<String>> sendRound(
      RedisClusterClient client, long sequence, boolean isPipelined) {
    List<Supplier<String>> replies = new ArrayList<>();
    try (var pipeline = isPipelined ? client.pipelined() : null) {
      for (int index = 0; index < KEY_COUNT; index++) {
        var put =
            new CommandArguments("METER.PUT"::getBytes)
                .key("meter-" + index)
                .add(sequence)
                .add("7.5");
        var command = new CommandObject<>(put, BuilderFactory.STRING);
        if (isPipelined) {
          replies.add(pipeline.executeCommand(command));
        } else {
          String reply = client.executeCommand(command);
          replies.add(() -> reply);
        }
      }
    }
    return replies;
  }
}
