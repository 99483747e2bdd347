package io.lumen.mirror;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.lumen.client.ChangePage;
import io.lumen.client.LumenClient;
import io.lumen.cluster.ClusterOptions;
import io.lumen.cluster.LocalCluster;
import io.lumen.cluster.LocalNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.commands.ProtocolCommand;
import redis.clients.jedis.util.SafeEncoder;

/** The commands of docs/clients/dashboards.md, and the feed through each interface. */
class DashboardIT {
  private static final Instant OLD_TIME = Instant.ofEpochSecond(1_700_000_000);
  private static final byte[] VALUE = "230.1 V".getBytes(UTF_8);

  @TempDir static Path directory;
  private static LocalCluster cluster;
  private static LumenClient client;

  @BeforeAll
  static void startCluster() {
    cluster = LocalCluster.start(directory.resolve("cluster"), ClusterOptions.onFreePorts(3));
    client = LumenClient.connect(cluster.getClientOptions());
  }

  @AfterAll
  static void stopCluster() {
    client.close();
    cluster.close();
  }

  private static GuideCommand startCommand(String prefix) throws IOException {
    LocalNode node = cluster.getNode("node-0");
    return new GuideCommand(
        directory,
        "clients/dashboards.md",
        prefix,
        Map.of(
            ":7402",
            ":" + node.httpPort(),
            " watch ",
            " watch --seed " + node.getAddress() + " ",
            " silent ",
            " silent --seed " + node.getAddress() + " "));
  }

  @Test
  void outageIsCountedAndReported() throws IOException {
    client.put("f018-1", 0, 7, OLD_TIME, VALUE);
    client.put("f018-\n2", 0, 7, OLD_TIME, VALUE);
    try (GuideCommand count = startCommand("lumen silent");
        GuideCommand httpCount = startCommand("curl 'http");
        GuideCommand watch = startCommand("lumen watch --silent-for");
        GuideCommand stream = startCommand("curl -N");
        GuideCommand secondStream = startCommand("curl -N")) {
      count.waitForOutput("f018\t2\n");
      httpCount.waitForOutput("{\"count\":2,\"prefixes\":[{\"prefix\":\"f018\",\"count\":2}]}");
      List<GuideCommand> viewers = List.of(watch, stream, secondStream);
      for (GuideCommand viewer : viewers) {
        viewer.waitForOutput(
            "{\"event\":\"silent\",\"key\":\"f018-1\",\"version\":\"0:7\",\"time\":1700000000}\n");
        viewer.waitForOutput("{\"event\":\"silent\",\"key\":\"f018-\\n2\"");
      }

      client.put("f018-1", 8, VALUE);
      client.delete("f018-\n2", 8);

      for (GuideCommand viewer : viewers) {
        viewer.waitForOutput("{\"event\":\"returned\",\"key\":\"f018-1\",\"version\":\"0:8\"");
        viewer.waitForOutput("{\"event\":\"removed\",\"key\":\"f018-\\n2\"}");
      }
      assertThat(stream.readOutput()).contains("event: removed\ndata: {");
    }
  }

  /** The reader of the pipe reads nothing for several rounds. */
  @Test
  void cursorDoesNotPassTheLinesInAPipe() throws Exception {
    client.put("f019-1", 7, VALUE);
    Path cursorFile = directory.resolve("f019.cursor");
    String line =
        "lumen watch --seed %s --match 'f019-*' --cursor-file %s"
            .formatted(cluster.getNode("node-0").getAddress(), cursorFile);
    Process watch = GuideCommand.createBuilder(line).start();
    try {
      InputStream output = watch.getInputStream();
      await().atMost(Duration.ofSeconds(90)).until(() -> output.available() > 0);
      Callable<Boolean> isRoundStored =
          () -> FeedProgress.readFile(cursorFile).orElseThrow().findCoveredMillis() > 0;
      await().during(Duration.ofSeconds(4)).until(() -> !isRoundStored.call());

      assertThat(new String(output.readNBytes(output.available()), UTF_8)).contains("f019-1");

      await().atMost(Duration.ofSeconds(60)).until(isRoundStored);
    } finally {
      watch.destroyForcibly().waitFor();
    }
  }

  @Test
  void watchResumesFromItsCursorFile() throws IOException {
    client.put("f017-1", 7, VALUE);
    try (GuideCommand watch = startCommand("lumen watch --match")) {
      watch.waitForOutput(
          "{\"key\":\"f017-1\",\"version\":\"0:7\",\"time\":", "\"value\":\"230.1 V\"}\n");
      long printedMillis = System.currentTimeMillis();
      await()
          .atMost(Duration.ofSeconds(60))
          .until(
              () ->
                  FeedProgress.readFile(directory.resolve("f017.cursor"))
                          .orElseThrow()
                          .findCoveredMillis()
                      > printedMillis);
    }
    client.delete("f017-2", 3);

    try (GuideCommand watch = startCommand("lumen watch --match")) {
      watch.waitForOutput("{\"key\":\"f017-2\",\"version\":\"0:3:deleted\"", "\"value\":null}\n");
      assertThat(watch.readOutput()).doesNotContain("f017-1");
    }
  }

  @Test
  void cursorIsValidOnEveryNodeAndInterface() throws Exception {
    client.put("any", 1, VALUE);
    ChangePage page =
        client.pollChanges(ChangePage.FIRST_CURSOR, LumenClient.ALL_PARTITIONS, "any", 100);
    while (!page.isRoundEnded()) {
      page = client.pollChanges(page.cursor(), LumenClient.ALL_PARTITIONS, "any", 100);
    }
    Instant time = Instant.now();
    client.put("any", 0, 2, time, VALUE);

    try (var jedis = new Jedis("127.0.0.1", cluster.getNode("node-1").respPort(), 60_000);
        HttpClient http = HttpClient.newHttpClient()) {
      ProtocolCommand command = () -> "METER.CHANGES".getBytes(UTF_8);
      assertThat(
              SafeEncoder.encodeObject(jedis.sendCommand(command, page.cursor(), "MATCH", "any"))
                  .toString())
          .endsWith(", [[any, 0:2, %d, 230.1 V]], 1]".formatted(time.getEpochSecond()));
      String cursor = page.cursor();
      assertThatThrownBy(() -> jedis.sendCommand(command, cursor))
          .hasMessageContaining("another pattern");
      URI uri =
          URI.create(
              "http://127.0.0.1:%d/v1/meters:changes?match=any"
                  .formatted(cluster.getNode("node-2").httpPort()));
      assertThat(
              http.send(
                      HttpRequest.newBuilder(uri)
                          .POST(HttpRequest.BodyPublishers.ofString(cursor))
                          .build(),
                      HttpResponse.BodyHandlers.ofString())
                  .body())
          .endsWith(
              "\"round_ended\":true,\"records\":[{\"key\":\"any\",\"version\":\"0:2\",\"time\":%d,\"value_base64\":\"MjMwLjEgVg==\"}]}"
                  .formatted(time.getEpochSecond()));
    }
  }
}
