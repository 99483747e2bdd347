package io.lumen.resp;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.cluster.ClusterOptions;
import io.lumen.cluster.LocalCluster;
import io.lumen.cluster.LocalNode;
import io.lumen.resp.StockClient.Library;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.BuilderFactory;
import redis.clients.jedis.CommandArguments;
import redis.clients.jedis.CommandObject;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.RedisClusterClient;
import redis.clients.jedis.Response;
import redis.clients.jedis.exceptions.JedisConnectionException;

/**
 * Cluster clients under load, with the manual's settings and no retries but those that it requires.
 */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RollingRestartIT {
  private static final int CLUSTER_SIZE = 10;
  private static final int KEYS_PER_CALLER = 50;
  private static final Duration CALL_INTERVAL = Duration.ofMillis(5);
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);
  private static final int MAX_ATTEMPTS = 120;

  private final Queue<String> errors = new ConcurrentLinkedQueue<>();
  private volatile boolean isStopped;

  @Test
  void clientsHaveNoErrorWhileEveryNodeRestarts(@TempDir Path directory) throws Exception {
    ClientScripts.installNodePackages();
    var options = ClusterOptions.onFreePorts(CLUSTER_SIZE).withSmallProfile();
    try (var cluster = LocalCluster.start(directory, options);
        var lettuce = connect(Library.LETTUCE, cluster);
        var jedis = connect(Library.JEDIS, cluster);
        var redisPy = connect(Library.REDIS_PY, cluster);
        var nodeRedis = connect(Library.NODE_REDIS, cluster);
        var pipelinedJedis =
            RedisClusterClient.create(
                new HostAndPort("127.0.0.1", cluster.getNode("node-0").respPort()));
        var executor = Executors.newCachedThreadPool()) {
      List<Future<Integer>> writeCounts = new ArrayList<>();
      writeCounts.add(executor.submit(() -> writeAndRead(redisPy, "caller")));
      writeCounts.add(executor.submit(() -> writeAndRead(addRetries(nodeRedis), "caller")));
      writeCounts.add(executor.submit(() -> writePipelines(pipelinedJedis)));
      for (int index = 0; index < 20; index++) {
        StockClient client = index < 16 ? lettuce : jedis;
        String callerName = "caller" + index;
        writeCounts.add(executor.submit(() -> writeAndRead(client, callerName)));
      }

      try {
        for (LocalNode node : cluster.getNodes()) {
          cluster.restartNode(node.name());
        }
      } finally {
        isStopped = true;
      }

      for (Future<Integer> writeCount : writeCounts) {
        assertThat(writeCount.get()).isPositive();
      }
      assertThat(errors).isEmpty();
    }
  }

  /** Returns after a first reply, because a driver process connects to the seed asynchronously. */
  private StockClient connect(Library library, LocalCluster cluster) throws Exception {
    var client = StockClient.connect(library, true, cluster.getNode("node-0").respPort());
    checkReply(client, "METER.GET absent", "null");
    return client;
  }

  /** Returns the number of writes. */
  private int writeAndRead(StockClient client, String callerName) throws InterruptedException {
    int sequence = 0;
    while (!isStopped) {
      sequence++;
      String key = "%s-%s-%d".formatted(client, callerName, sequence % KEYS_PER_CALLER);
      checkReply(client, "METER.PUT %s %d v".formatted(key, sequence), "SAVED");
      checkReply(client, "METER.GET " + key, sequence + " v");
      Thread.sleep(CALL_INTERVAL);
    }
    return sequence;
  }

  private static StockClient addRetries(StockClient client) {
    return new StockClient(
        client.name(),
        words -> {
          String reply = client.sender().apply(words);
          for (int attempt = 1; attempt < MAX_ATTEMPTS && reply.startsWith("error: "); attempt++) {
            LockSupport.parkNanos(RETRY_DELAY.toNanos());
            reply = client.sender().apply(words);
          }
          return reply;
        },
        client.closer());
  }

  /** Returns the number of pipelines. */
  private int writePipelines(RedisClusterClient client) throws InterruptedException {
    int sequence = 0;
    while (!isStopped) {
      sequence++;
      List<CommandObject<String>> commands = new ArrayList<>();
      for (int index = 0; index < KEYS_PER_CALLER; index++) {
        var put = new CommandArguments(() -> "METER.PUT".getBytes(UTF_8));
        put.key("pipelined-" + index).add(sequence).add("v");
        commands.add(new CommandObject<>(put, BuilderFactory.STRING));
      }
      executeBatch(client, commands).stream()
          .filter(reply -> !reply.equals("SAVED"))
          .forEach(reply -> errors.add("Jedis pipeline: " + reply));
      Thread.sleep(CALL_INTERVAL);
    }
    return sequence;
  }

  private static List<String> executeBatch(
      RedisClusterClient client, List<CommandObject<String>> commands) {
    try (var pipeline = client.pipelined()) {
      var responses = commands.stream().map(pipeline::executeCommand).toList();
      pipeline.sync();
      return responses.stream().map(Response::get).toList();
    } catch (JedisConnectionException | IllegalStateException e) {
      return commands.stream().map(client::executeCommand).toList();
    }
  }

  private void checkReply(StockClient client, String command, String expected) {
    String reply = client.call(command);
    if (!reply.equals(expected)) {
      errors.add(command + ": " + reply);
    }
  }
}
