package io.lumen.cli;

import static io.lumen.cli.CommandResult.runLumen;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.lumen.client.LumenClient;
import io.lumen.client.Reading;
import io.lumen.cluster.ClusterOptions;
import io.lumen.cluster.FreePorts;
import io.lumen.cluster.LocalCluster;
import io.lumen.cluster.LocalNode;
import io.lumen.protocol.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands, against real node processes. */
class CommandLineIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @TempDir Path directory;

  private final int port = FreePorts.reserve(18);

  @AfterEach
  void killNodes() throws IOException {
    try (Stream<Path> children = Files.list(directory)) {
      Stream.concat(Stream.of(directory), children)
          .filter(LocalCluster::exists)
          .forEach(path -> LocalCluster.open(path).close());
    }
  }

  private CommandResult runCluster(String action, Object... options) {
    return runLumen(
        Stream.concat(Stream.of("cluster", action, "--directory", directory), Stream.of(options))
            .toArray());
  }

  private LocalCluster startCluster(int nodeCount) {
    runCluster("start", "--nodes", nodeCount, "--port", port).assertSuccess();
    return LocalCluster.open(directory);
  }

  private CommandResult runOnSeed(Object... arguments) {
    return runLumen(
        Stream.concat(Stream.of(arguments), Stream.of("--seed", "127.0.0.1:" + port)).toArray());
  }

  private static List<Reading> createReadings(int keyCount, long sequence) {
    return IntStream.range(0, keyCount)
        .mapToObj(index -> new Reading("meter-" + index, sequence, new byte[] {(byte) sequence}))
        .toList();
  }

  @Test
  void writesReadsAndReports() throws IOException {
    LocalCluster cluster = startCluster(3);

    assertThat(runOnSeed("put", "zähler", 7, "@a\tb").assertSuccess().output())
        .isEqualTo("SAVED\n");
    JsonNode stale = runOnSeed("put", "zähler", 6, "old", "--json").assertSuccess().parseJson();
    assertThat(stale.path("outcome").asText()).isEqualTo("SUPERSEDED");
    await().atMost(TIMEOUT).until(() -> runOnSeed("verify").exitCode() == 0);
    runOnSeed("put", "zähler", 7, "other").assertFailure("CONFLICT");
    runOnSeed("put", "k".repeat(257), 1, "v").assertFailure("256", "257");
    runOnSeed("put", "zähler", -1, "v")
        .assertFailure("VERSION must be SEQUENCE or GENERATION:SEQUENCE");

    try (var client = LumenClient.connect(cluster.getClientOptions())) {
      assertThat(client.put("binary", 1, new byte[] {0, -1})).isEqualTo(Outcome.SAVED);
    }
    assertThat(runOnSeed("get", "zähler", "absent", "binary").assertSuccess().output())
        .isEqualTo("zähler\t7\t@a\\x09b\nabsent\t(not found)\nbinary\t1\t\\x00\\xff\n");
    JsonNode records = runOnSeed("get", "zähler", "absent", "binary", "--json").parseJson();
    assertThat(records.at("/records/0/value").asText()).isEqualTo("@a\tb");
    assertThat(records.at("/records/1/sequence").isNull()).isTrue();
    assertThat(records.at("/records/2/value_base64").asText()).isEqualTo("AP8=");

    JsonNode status = runOnSeed("status", "--json").assertSuccess().parseJson();
    assertThat(status.path("nodes").findValuesAsText("rack"))
        .containsExactlyInAnyOrder("rack-0", "rack-1", "rack-2");
    assertThat(runOnSeed("status").assertSuccess().output())
        .contains("epoch 1")
        .containsPattern("node-1 +rack-1 +127.0.0.1:" + (port + 3) + " .* 100.0%");
    runOnSeed("init", "--nodes", 3).assertFailure("already");

    cluster.killNodes("node-2");
    JsonNode homes = runOnSeed("locate", "zähler", "--json").assertSuccess().parseJson();
    assertThat(homes.findValuesAsText("sequence")).containsExactly("7", "7", "null");
    assertThat(runOnSeed("locate", "zähler").output())
        .containsPattern("node-2 +rack-2 +UNREACHABLE");
    JsonNode report = runOnSeed("verify", "--json").assertFailure("1 homes").parseJson();
    assertThat(report.path("unreachable_homes").findValuesAsText("name")).containsExactly("node-2");

    cluster.killNodes("node-1");
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() -> runOnSeed("put", "late", 1, "v").assertFailure("UNAVAILABLE"));
  }

  @Test
  void restartsOnlyStoppedNodesAndKeepsData() throws IOException {
    LocalCluster cluster = startCluster(3);
    runOnSeed("put", "meter-1", 1, "kept").assertSuccess();
    JsonNode entry = new ObjectMapper().readTree(directory.resolve("cluster.json").toFile());
    assertThat(entry.at("/nodes/1/data_directory").asText()).isEqualTo(directory + "/node-1");
    assertThat(entry.at("/nodes/1/http_port").asInt()).isEqualTo(port + 5);
    assertThat(Files.readString(Path.of("/proc", entry.at("/nodes/1/pid").asText(), "cmdline")))
        .contains("--name\0node-1\0");

    LocalNode survivor = cluster.getNode("node-0");
    cluster.killNodes("node-1", "node-2");
    runCluster("start", "--only", "node-9").assertFailure("no node named 'node-9'");
    runCluster("start", "--only", "node-1").assertSuccess();
    assertThat(cluster.getNodes())
        .extracting(LocalNode::isRunning)
        .containsExactly(true, true, false);
    assertThat(cluster.getNode("node-0")).isEqualTo(survivor);

    cluster.pauseNodes("node-1");
    JsonNode stopped = runCluster("stop", "--json").assertSuccess().parseJson();
    assertThat(stopped.path("stopped_count").asInt()).isEqualTo(2);
    assertThat(cluster.getNodes()).noneMatch(LocalNode::isRunning);

    CommandResult restarted = runCluster("start", "--nodes", 9, "--json").assertSuccess();
    assertThat(restarted.errors()).contains("ignoring --nodes");
    assertThat(restarted.parseJson().path("running_count").asInt()).isEqualTo(3);
    assertThat(runOnSeed("get", "meter-1").output()).isEqualTo("meter-1\t1\tkept\n");
  }

  @Test
  void reportsNodeThatDiesAtStartWithItsLog() throws IOException {
    Files.writeString(directory.resolve("node-1"), "not a directory");

    runCluster("start", "--port", port)
        .assertFailure("node-1 is not running", "node-1.log ends with", "lumen node: ");
  }

  @Test
  void createsRingByHandAndFromShares() throws IOException {
    runLumen(
            "cluster",
            "start",
            "--directory",
            directory.resolve("second"),
            "--nodes",
            2,
            "--first-index",
            1,
            "--total-nodes",
            3,
            "--port",
            port + 3,
            "--seeds",
            "127.0.0.1:" + port,
            "--no-wait")
        .assertSuccess();
    runLumen("init", "--nodes", 3, "--timeout", "1s", "--seed", "127.0.0.1:" + (port + 3))
        .assertFailure("no progress for 1 s");
    var first = new ClusterOptions.Share(0, 3, List.of(), null);
    LocalCluster.create(
            directory.resolve("first"),
            new ClusterOptions(1, "127.0.0.1", port, false, "default", first, List.of()))
        .startNodes();
    assertThat(runOnSeed("status").assertSuccess().output()).startsWith("No ring yet");

    runOnSeed("init", "--nodes", 3, "--json").assertSuccess().parseJson();

    runLumen("cluster", "start", "--directory", directory.resolve("first")).assertSuccess();
    runLumen("cluster", "start", "--directory", directory.resolve("second")).assertSuccess();
    assertThat(runOnSeed("status", "--json").parseJson().path("epoch").asInt()).isEqualTo(1);
    runOnSeed("put", "meter-1", 1, "v").assertSuccess();
  }

  @Test
  void removesTheSeedNodeForGood() throws IOException {
    LocalCluster cluster = startCluster(4);
    runOnSeed("put", "meter-1", 1, "kept").assertSuccess();
    runOnSeed("remove", "node-9").assertFailure("node-9");
    runOnSeed("remove", "node-1").assertFailure("rack-1");

    JsonNode removal = runOnSeed("remove", "node-0", "--json").assertSuccess().parseJson();

    assertThat(removal.path("removed").asText()).isEqualTo("node-0");
    await().atMost(TIMEOUT).until(() -> !cluster.getNode("node-0").isRunning());
    assertThat(runCluster("start").assertSuccess().errors()).contains("node-0 was removed");
    assertThat(
            runLumen("get", "meter-1", "--seed", cluster.getNode("node-3").getAddress()).output())
        .isEqualTo("meter-1\t1\tkept\n");

    cluster.stopNodes();
    cluster.eraseNode("node-0");
    assertThat(runCluster("start").assertSuccess().errors()).contains("node-0 was removed");
    assertThat(cluster.getNode("node-0").isRunning()).isFalse();
  }

  @Test
  void removalSucceedsOnlyWithThreeCopies() throws IOException {
    LocalCluster cluster = startCluster(4);
    assertThat(runOnSeed("abort-change").assertSuccess().output()).contains("No ring change");
    assertSeedPrecedesOtherMembers(cluster);
    cluster.killNodes("node-1");

    // On a loaded machine, the timeout may expire before the removal is final.
    await()
        .atMost(TIMEOUT)
        .until(
            () -> {
              var result = runOnSeed("remove", "node-3", "--timeout", "3s");
              result.assertFailure("no progress");
              return result.errors().contains("is final");
            });
    runOnSeed("remove", "node-3", "--timeout", "3s").assertFailure("no progress");

    cluster.startNodes("node-1");
    runOnSeed("remove", "node-3").assertSuccess();
  }

  private static void assertSeedPrecedesOtherMembers(LocalCluster cluster) throws IOException {
    var connection = new ConnectionOptions();
    LumenCommand.createCommandLine(connection)
        .parseArgs("--seed=" + cluster.getNode("node-2").getAddress());
    var members = cluster.getNodes().stream().map(LocalNode::getAddress).toList();
    try (var admin = connection.connectAdminToMajority(members)) {
      assertThat(new ObjectMapper().readTree(admin.getStatus()).path("name").asText())
          .isEqualTo("node-2");
    }
  }

  @Test
  void recoversAfterLosingTwoDisks() throws IOException {
    LocalCluster cluster = startCluster(3);
    runOnSeed("put", "meter-1", 1, "kept").assertSuccess();
    await().atMost(TIMEOUT).until(() -> runOnSeed("verify").exitCode() == 0);
    cluster.eraseNode("node-1");
    cluster.eraseNode("node-2");
    runCluster("start", "--no-wait").assertSuccess();
    runOnSeed("get", "meter-1").assertFailure("lumen get: ");

    runOnSeed("recover", "--accept-data-loss", "--json").assertSuccess().parseJson();

    cluster.waitUntilVoting();
    assertThat(runOnSeed("get", "meter-1").output()).isEqualTo("meter-1\t1\tkept\n");
  }

  @Test
  void verifiesEqualWhileWritesContinue() throws IOException {
    LocalCluster cluster = startCluster(3);
    var isDone = new AtomicBoolean();
    try (var client = LumenClient.connect(cluster.getClientOptions())) {
      client.putAll(createReadings(2000, 1));
      CompletableFuture<Long> lastSequence =
          CompletableFuture.supplyAsync(
              () -> {
                long sequence = 1;
                while (!isDone.get()) {
                  client.putAll(createReadings(500, ++sequence));
                }
                return sequence;
              });
      try {
        for (int run = 0; run < 3; run++) {
          JsonNode report = runOnSeed("verify", "--json").assertSuccess().parseJson();
          assertThat(report.path("equal").asBoolean()).isTrue();
        }
      } finally {
        isDone.set(true);
      }
      assertThat(lastSequence.join()).isGreaterThan(1);
    }
  }
}
