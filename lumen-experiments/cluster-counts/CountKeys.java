import io.lettuce.core.ScanIterator;
import io.lettuce.core.api.sync.RedisKeyCommands;
import java.util.ArrayList;
import java.util.function.LongSupplier;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.RedisClient;
import redis.clients.jedis.RedisClusterClient;
import redis.clients.jedis.UnifiedJedis;

/** Prints DBSIZE and the length of a scan. Arguments: jedis|lettuce standalone|cluster PORT. */
public class CountKeys {
  public static void main(String[] arguments) {
    boolean isCluster = arguments[1].equals("cluster");
    var address = new HostAndPort("127.0.0.1", Integer.parseInt(arguments[2]));
    String uri = "redis://" + address;
    if (arguments[0].equals("jedis")) {
      UnifiedJedis client = isCluster ? RedisClusterClient.create(address) : RedisClient.create(address);
      printCount(client::dbSize);
      printCount(() -> client.scanIteration(100, "*").collect(new ArrayList<>()).size());
    } else if (isCluster) {
      var commands = io.lettuce.core.cluster.RedisClusterClient.create(uri).connect().sync();
      printLettuceCounts(commands::dbsize, commands);
    } else {
      var commands = io.lettuce.core.RedisClient.create(uri).connect().sync();
      printLettuceCounts(commands::dbsize, commands);
    }
  }

  private static void printLettuceCounts(LongSupplier size, RedisKeyCommands<String, String> commands) {
    printCount(size);
    printCount(() -> ScanIterator.scan(commands).stream().count());
  }

  private static void printCount(LongSupplier counter) {
    try {
      System.out.println(counter.getAsLong());
    } catch (RuntimeException e) {
      System.out.println(String.valueOf(e.getMessage()).contains("REFUSED") ? "refused" : e.getClass().getSimpleName());
    }
  }
}
