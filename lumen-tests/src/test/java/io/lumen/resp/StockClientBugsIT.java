package io.lumen.resp;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.lumen.cluster.ClusterOptions;
import io.lumen.cluster.LocalCluster;
import io.lumen.resp.StockClient.Library;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.CommandArguments;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.RedisClusterClient;
import redis.clients.jedis.exceptions.JedisConnectionException;

/**
 * Expected-to-fail tests of the known issues in Redis cluster clients. Each asserts the bug, so it
 * fails once a library's upgrade has fixed that: remove the entry and the test then.
 */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StockClientBugsIT {
  private static final String FAILED_NODE = "node-1";
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(60);

  /** Enough keys that the slot map names each of the three nodes for one. */
  private static final List<String> KEYS =
      IntStream.range(0, 30).mapToObj(index -> "meter-" + index).toList();

  private LocalCluster cluster;
  private int seedPort;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws Exception {
    ClientScripts.installNodePackages();
    cluster = LocalCluster.start(directory, ClusterOptions.onFreePorts(3).withSmallProfile());
    seedPort = cluster.getNode("node-0").respPort();
    waitUntilFailedNodeIsMapped(true);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void jedisPipelineThrowsAfterANodeStops() {
    try (var client = RedisClusterClient.create(new HostAndPort("127.0.0.1", seedPort))) {
      writePipeline(client);

      cluster.stopNodes(FAILED_NODE);
      waitUntilFailedNodeIsMapped(false);

      assertThatThrownBy(() -> writePipeline(client))
          .isInstanceOfAny(JedisConnectionException.class, IllegalStateException.class);
      KEYS.forEach(key -> client.executeCommand(createPut(key)));
      writePipeline(client);
    }
  }

  @Test
  void nodeRedisRejectsACommandAfterANodeStops() throws Exception {
    try (var client = StockClient.connect(Library.NODE_REDIS, true, seedPort);
        var control = StockClient.connect(Library.REDIS_PY, true, seedPort)) {
      assertThat(writeKeys(client)).containsOnly("SAVED");
      assertThat(writeKeys(control)).containsOnly("SAVED");

      // node-redis refreshes its map some seconds after the close, so it writes during the stop.
      var stop = CompletableFuture.runAsync(() -> cluster.stopNodes(FAILED_NODE));
      await()
          .atMost(RECOVERY_TIMEOUT)
          .until(() -> KEYS.stream().anyMatch(key -> writeKey(client, key).startsWith("error: ")));
      stop.get();

      assertThat(writeKeys(control)).containsOnly("SAVED");
    }
  }

  @Test
  void glideKeepsTimingOutOnAFrozenNode() throws Exception {
    try (var client = StockClient.connectGlide(seedPort)) {
      await().atMost(RECOVERY_TIMEOUT).until(() -> writeKeys(client), StockClientBugsIT::areSaved);

      cluster.pauseNodes(FAILED_NODE);
      waitUntilFailedNodeIsMapped(false);
      try (var control = StockClient.connect(Library.JEDIS, true, seedPort)) {
        assertThat(writeKeys(control)).containsOnly("SAVED");
      }

      // Each timeout lasts two refresh intervals, so the first pass spans about 20 refreshes.
      writeKeys(client);
      assertThat(KEYS).anyMatch(key -> writeKey(client, key).equals("error: TimeoutError"));
    }
  }

  private void waitUntilFailedNodeIsMapped(boolean isMapped) {
    String seedAddress = "127.0.0.1\n" + cluster.getNode("node-0").httpPort();
    String failedAddress = "127.0.0.1\n" + cluster.getNode(FAILED_NODE).httpPort();
    await()
        .atMost(RECOVERY_TIMEOUT)
        .until(
            () -> ClientScripts.runProgram("CLUSTER SLOTS", "redis-cli", "-p", "" + seedPort),
            slots -> slots.contains(seedAddress) && slots.contains(failedAddress) == isMapped);
  }

  private static boolean areSaved(List<String> replies) {
    return replies.stream().allMatch("SAVED"::equals);
  }

  private static List<String> writeKeys(StockClient client) {
    return KEYS.stream().map(key -> writeKey(client, key)).toList();
  }

  private static String writeKey(StockClient client, String key) {
    return client.call("METER.PUT " + key + " 1 v");
  }

  private static void writePipeline(RedisClusterClient client) {
    try (var pipeline = client.pipelined()) {
      var responses = KEYS.stream().map(key -> pipeline.sendCommand(createPut(key))).toList();
      pipeline.sync();
      for (var response : responses) {
        assertThat((byte[]) response.get()).asString(UTF_8).isEqualTo("SAVED");
      }
    }
  }

  private static CommandArguments createPut(String key) {
    return new CommandArguments(() -> "METER.PUT".getBytes(UTF_8)).key(key).add(1).add("v");
  }
}
