package io.lumen.resp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lumen.client.AdminClient;
import io.lumen.client.ClientOptions;
import io.lumen.cluster.ClusterOptions;
import io.lumen.cluster.LocalCluster;
import io.lumen.cluster.LocalNode;
import io.lumen.resp.StockClient.Library;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;

/** Unmodified cluster clients against a cluster that is large enough for maps of one rack. */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RackMapsIT {
  private static final int CLUSTER_SIZE = 9;
  private static final int KEY_COUNT = 24;

  /** One rack, the node of slot 0, and the seed. */
  private static final int MAX_DESTINATION_COUNT = CLUSTER_SIZE / 3 + 2;

  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @Test
  void clientsUseOneRackAndSurviveItsLoss(@TempDir Path directory) throws Exception {
    ClientScripts.installNodePackages();
    List<StockClient> clients = new ArrayList<>();
    var options = ClusterOptions.onFreePorts(CLUSTER_SIZE).withSmallProfile();
    try (var cluster = LocalCluster.start(directory, options)) {
      // The seed may hear later than the launcher that the others vote.
      try (var admin =
          new AdminClient(
              ClientOptions.forSeeds(List.of(cluster.getNode("node-0").getAddress())))) {
        await().atMost(TIMEOUT).until(() -> !admin.getStatus().contains("\"voting\":false"));
      }
      int seedPort = cluster.getNode("node-0").respPort();
      for (Library library : Library.values()) {
        try (var client = StockClient.connect(library, true, seedPort)) {
          writeKeys(List.of(client), 1);
          assertThat(countNodesWithClients(cluster))
              .as("%s", client)
              .isBetween(CLUSTER_SIZE / 3, MAX_DESTINATION_COUNT);
        }
        await().atMost(TIMEOUT).until(() -> countNodesWithClients(cluster) == 0);
      }

      for (Library library : Library.values()) {
        for (int index = 0; index < 3; index++) {
          clients.add(StockClient.connect(library, true, seedPort, "collector-" + index));
        }
      }
      writeKeys(clients, 2);
      assertThat(countNodesWithClients(cluster)).isEqualTo(CLUSTER_SIZE);

      // This is also the rack that Lettuce gets for 127.0.0.1.
      cluster.killNodes("node-2", "node-5", "node-8");
      writeKeys(clients, 3);
    } finally {
      clients.forEach(StockClient::close);
    }
  }

  private static void writeKeys(List<StockClient> clients, int sequence) {
    clients.stream()
        .map(
            client ->
                CompletableFuture.runAsync(
                    () -> writeKeys(client, sequence), Thread.ofPlatform()::start))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private static void writeKeys(StockClient client, int sequence) {
    for (int index = 0; index < KEY_COUNT; index++) {
      String command = "METER.PUT key-%d %d v".formatted(index, sequence);
      await(client + ": " + command)
          .pollDelay(Duration.ZERO)
          .atMost(TIMEOUT)
          .until(() -> client.call(command), "SAVED"::equals);
    }
  }

  private static int countNodesWithClients(LocalCluster cluster) {
    return (int) cluster.getNodes().stream().filter(RackMapsIT::hasOtherClient).count();
  }

  private static boolean hasOtherClient(LocalNode node) {
    try (var jedis = new Jedis(node.host(), node.respPort(), (int) TIMEOUT.toMillis())) {
      return !jedis.info().contains("connected_clients:1\r");
    }
  }
}
