package io.lumen.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.lumen.client.AdminClient;
import io.lumen.cluster.ClusterOptions;
import io.lumen.cluster.FreePorts;
import io.lumen.cluster.LocalCluster;
import io.lumen.credentials.CredentialsWriter;
import java.io.IOException;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A real Prometheus, with the manual's configuration, follows a ring with TLS and tokens. */
class TargetDiscoveryIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final Path MANUAL = Path.of("../docs/operations/monitoring.md");
  private static final Path ALERTS = Path.of("../monitoring/alerts.yml");
  private static final String NOT_SCRAPED_ALERT = "ALERTS{alertname='LumenMembersNotScraped'}";

  private final String prometheusAddress = "127.0.0.1:" + FreePorts.reserve(1);
  private final NodeHttpClient prometheusClient =
      new NodeHttpClient(
          HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build(),
          "http://" + prometheusAddress);

  @TempDir Path directory;

  @Test
  void prometheusScrapesTheMembersAsTheyJoinFailAndLeave() throws Exception {
    Path credentials = directory.resolve("credentials");
    new CredentialsWriter(credentials, List.of(), Duration.ofDays(1)).createCluster();
    ClusterOptions options = ClusterOptions.onFreePorts(4).withCredentials(credentials, false);
    try (LocalCluster cluster = LocalCluster.create(directory.resolve("cluster"), options)) {
      cluster.startNodes("node-0");
      var http = NodeHttpClient.forTls(cluster.getNode("node-0"), credentials.resolve("ca.crt"));
      String bearer = "Bearer " + Files.readString(credentials.resolve("read.token")).strip();
      await()
          .atMost(TIMEOUT)
          .ignoreExceptionsInstanceOf(IOException.class)
          .until(() -> http.get("/v1/prometheus/targets").status() == 401);
      assertThat(http.get("/v1/prometheus/targets", "Authorization", bearer).status())
          .isEqualTo(503);
      cluster.startNodes();
      cluster.initializeRing();

      Process prometheus = startPrometheus(cluster, credentials);
      try {
        checkTargets(cluster);
      } finally {
        prometheus.destroyForcibly().waitFor();
      }
    }
  }

  private void checkTargets(LocalCluster cluster) {
    waitForNodes("lumen_in_ring == 1", "node-0", "node-1", "node-2", "node-3");
    waitForNodes("max(lumen_silent_meters) == 0", "");
    cluster.addNode();
    waitForNodes("lumen_in_ring == 1", "node-0", "node-1", "node-2", "node-3", "node-4");
    waitForNodes("lumen_build_info{rack='rack-1', version=~'[0-9].+'}", "node-1", "node-4");
    waitForNodes(NOT_SCRAPED_ALERT);

    cluster.killNodes("node-3");
    waitForNodes("up == 0", "node-3");
    waitForNodes(NOT_SCRAPED_ALERT, "");

    try (var admin = new AdminClient(cluster.getClientOptions())) {
      await().atMost(TIMEOUT).until(() -> admin.requestRemoval("node-3").isEmpty());
    }
    waitForNodes("up{job='lumen'}", "node-0", "node-1", "node-2", "node-4");
    waitForNodes(NOT_SCRAPED_ALERT);
  }

  /** Only the addresses, the paths and the intervals differ from the manual. */
  private Process startPrometheus(LocalCluster cluster, Path credentials) throws IOException {
    Matcher example = Pattern.compile("(?s)```yaml\n(.*?)```").matcher(Files.readString(MANUAL));
    assertThat(example.find()).isTrue();
    String configuration =
        example
            .group(1)
            .replace("10.0.0.1:7402", "127.0.0.1:" + cluster.getNode("node-0").httpPort())
            .replace("10.0.1.1:7402", "127.0.0.1:" + cluster.getNode("node-1").httpPort())
            .replace("/etc/prometheus/lumen", credentials.toString())
            .replace("refresh_interval: 30s", "refresh_interval: 1s");
    assertThat(configuration).doesNotContainPattern("//(?!127\\.0\\.0\\.1:)");
    Path file = directory.resolve("prometheus.yml");
    Files.writeString(
        file, "global: {scrape_interval: 2s, evaluation_interval: 1s}\n" + configuration);
    Files.copy(ALERTS, directory.resolve("alerts.yml"));
    return new ProcessBuilder(
            "prometheus",
            "--config.file=" + file,
            "--storage.tsdb.path=" + directory.resolve("tsdb"),
            "--web.listen-address=" + prometheusAddress)
        .redirectErrorStream(true)
        .redirectOutput(directory.resolve("prometheus.log").toFile())
        .start();
  }

  /** Waits until the series of {@code query} have these values of the label {@code node}. */
  private void waitForNodes(String query, String... expectedNames) {
    await()
        .atMost(TIMEOUT)
        .ignoreExceptionsInstanceOf(IOException.class)
        .untilAsserted(
            () -> {
              JsonNode response =
                  prometheusClient
                      .get("/api/v1/query?query=" + URLEncoder.encode(query, UTF_8))
                      .getJson();
              assertThat(response.path("status").asText()).isEqualTo("success");
              assertThat(response.at("/data/result"))
                  .as(query)
                  .map(series -> series.at("/metric/node").asText())
                  .containsExactlyInAnyOrder(expectedNames);
            });
  }
}
