package io.lumen.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.LumenClient;
import io.lumen.client.RecordList;
import io.lumen.cluster.ClusterOptions;
import io.lumen.cluster.LocalCluster;
import io.lumen.protocol.Outcome;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The count of silent meters in the metrics, and on the status page in Chromium. */
class SilentCountIT {
  @AutoClose private LocalCluster cluster;
  private NodeHttpClient http;

  @BeforeEach
  void startCluster(@TempDir Path directory) {
    cluster = LocalCluster.start(directory.resolve("cluster"), ClusterOptions.onFreePorts(3));
    http = NodeHttpClient.forPlaintext(cluster.getNode("node-0"));
    writeMeters("f1-", 1200, Duration.ofMinutes(30));
    writeMeters("f\u00fc-", 34, Duration.ofHours(2));
    writeMeters("f3-", 500, Duration.ZERO);
  }

  @Test
  void pageShowsTheCountOfTheSelectedDurationOrAnError() throws Exception {
    try (var browser = new Browser()) {
      browser.openPage(http.baseUrl() + "/");
      browser.waitForText("#silent-count b", "1,234");
      browser.saveScreenshot("silent-count");

      browser.clickElement("#silence [value='3600']");
      browser.waitForText("#silent-count", "counted within");
      assertThat(browser.getText("#silent-count b")).isEqualTo("34");

      cluster.killNodes("node-1", "node-2");
      browser.waitForText("#silent-count", "The count failed: 16,384 partitions are unavailable");
      assertThat(browser.getText("#silent-count b")).isEqualTo("unknown");
      browser.setWidth(390);
      browser.saveScreenshot("silent-count-failed");

      cluster.startNodes();
      cluster.waitUntilVoting();
      browser.waitForText("#silent-count", "counted within");
      assertThat(browser.getText("#silent-count b")).isEqualTo("34");
    }
  }

  @Test
  void nodesShareOneCountForTheirMetricsAndFailWithoutAQuorum() throws Exception {
    String path = "/metrics/silent?seconds=900&prefix_length=2&max_age=";
    assertThat(http.get(path + 3600).getText())
        .contains(
            "\nlumen_silent_meters 1234.0\n",
            "\nlumen_silent_meters_by_prefix{prefix=\"f1\"} 1200.0\n",
            "\nlumen_silent_meters_by_prefix{prefix=\"f%C3\"} 34.0\n");

    writeMeters("f4-", 1, Duration.ofHours(1));

    assertThat(NodeHttpClient.forPlaintext(cluster.getNode("node-1")).get(path + 3600).getText())
        .contains("\nlumen_silent_meters 1234.0\n");
    assertThat(http.get(path + 0).getText()).contains("\nlumen_silent_meters 1235.0\n");
    assertThat(http.get(path + 3601).status()).isEqualTo(400);
    assertThat(http.get("/metrics/silent").status()).isEqualTo(400);

    cluster.killNodes("node-1", "node-2");

    assertThat(http.get(path + 0).status()).isIn(503, 504);
    assertThat(http.get("/metrics").status()).isEqualTo(200);
  }

  private void writeMeters(String prefix, int meterCount, Duration age) {
    var records = new RecordList();
    for (int index = 0; index < meterCount; index++) {
      records.add((prefix + index).getBytes(UTF_8), 0, 1, Instant.now().minus(age), new byte[1]);
    }
    try (var client = LumenClient.connect(cluster.getClientOptions())) {
      assertThat(client.putAll(records)).containsOnly(Outcome.SAVED);
    }
  }
}
