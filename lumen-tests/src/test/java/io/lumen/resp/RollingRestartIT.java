package io.lumen.resp;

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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Cluster clients with the manual's settings, and no retries of their callers, under load. */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RollingRestartIT {
  private static final int CLUSTER_SIZE = 10;
  private static final int KEYS_PER_CALLER = 50;
  private static final Duration CALL_INTERVAL = Duration.ofMillis(5);

  private final Queue<String> errors = new ConcurrentLinkedQueue<>();
  private volatile boolean isStopped;

  @Test
  void clientsHaveNoErrorWhileEveryNodeRestarts(@TempDir Path directory) throws Exception {
    var options = ClusterOptions.onFreePorts(CLUSTER_SIZE).withSmallProfile();
    try (var cluster = LocalCluster.start(directory, options);
        var lettuce = connect(Library.LETTUCE, cluster);
        var jedis = connect(Library.JEDIS, cluster);
        var redisPy = connect(Library.REDIS_PY, cluster);
        var executor = Executors.newCachedThreadPool()) {
      List<Future<Integer>> writeCounts = new ArrayList<>();
      writeCounts.add(executor.submit(() -> writeAndRead(redisPy, "caller")));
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

  private void checkReply(StockClient client, String command, String expected) {
    String reply = client.call(command);
    if (!reply.equals(expected)) {
      errors.add(command + ": " + reply);
    }
  }
}
