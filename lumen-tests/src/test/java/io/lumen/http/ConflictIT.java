package io.lumen.http;

import static io.lumen.cli.CommandResult.runLumen;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.lumen.cli.CommandResult;
import io.lumen.client.KeyResult;
import io.lumen.client.LumenClient;
import io.lumen.client.LumenException;
import io.lumen.client.Reading;
import io.lumen.client.RecordList;
import io.lumen.cluster.ClusterOptions;
import io.lumen.cluster.LocalCluster;
import io.lumen.cluster.LocalNode;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ConflictMarkers;
import io.lumen.protocol.Outcome;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.CommandArguments;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.util.SafeEncoder;

/** The key "tied" has a conflict marker, and each interface still serves the keys "a" and "b". */
class ConflictIT {
  private static final byte[] TIED_KEY = "tied".getBytes(UTF_8);
  private static final List<Reading> OTHER_READINGS =
      List.of(new Reading("a", 1, new byte[] {'v'}), new Reading("b", 1, new byte[] {'w'}));

  @TempDir static Path directory;
  private static LocalCluster cluster;
  private static LocalNode node;
  private static LumenClient client;

  @BeforeAll
  static void startCluster() {
    cluster = LocalCluster.start(directory.resolve("cluster"), ClusterOptions.onFreePorts(3));
    node = cluster.getNode("node-0");
    client = LumenClient.connect(cluster.getClientOptions());
    var encoded = new ByteSink();
    ConflictMarkers.append(encoded, new RecordList().add(TIED_KEY, 7, new byte[1]).getBuffer(), 0);
    var marker = new RecordList();
    marker.addRecord(encoded.getBuffer(), 0);
    assertThat(client.putVersions(marker)).containsOnly(Outcome.SAVED);
    assertThat(client.putAll(OTHER_READINGS)).containsOnly(Outcome.SAVED);
  }

  @AfterAll
  static void stopCluster() {
    client.close();
    cluster.close();
  }

  @Test
  void javaClientFailsOnlyThatKey() {
    byte[] otherKey = OTHER_READINGS.getFirst().key();
    assertThatThrownBy(() -> client.get(TIED_KEY)).hasMessageMatching("CONFLICT .*=tied");
    assertThat(client.getEach(List.of(TIED_KEY, otherKey)))
        .extracting(KeyResult::getFailure)
        .containsExactly(Optional.of(Outcome.CONFLICT), Optional.empty());

    RecordList records = client.getAll(new RecordList().addKey(TIED_KEY).addKey(otherKey));
    assertThat(records.isConflict(0)).isTrue();
    assertThat(records.getReading(1)).isEqualTo(OTHER_READINGS.getFirst());
    assertThatThrownBy(() -> client.putAll(records)).hasMessageStartingWith("CONFLICT");

    List<Reading> scanned = new ArrayList<>();
    assertThatThrownBy(() -> client.scan().forEach(scanned::add))
        .isInstanceOf(LumenException.class)
        .hasMessageContaining("keyCount=1, keys=[tied]");
    assertThat(scanned).containsExactlyInAnyOrderElementsOf(OTHER_READINGS);
  }

  @Test
  void respRepliesWithAnErrorForThatElement() {
    assertThatThrownBy(() -> sendResp("GET tied")).hasMessageStartingWith("CONFLICT");
    assertThatThrownBy(() -> sendResp("METER.GET tied")).hasMessageStartingWith("CONFLICT");
    assertThat(sendResp("MGET a tied b")).matches("\\[v, \\S+Exception: CONFLICT .*, w]");
    assertThat(sendResp("METER.MGET tied b")).matches("\\[\\S+Exception: CONFLICT .*, \\[1, w]]");
    assertThat(sendResp("METER.VERSION tied")).isEqualTo("0:7");
    assertThat(sendResp("EXISTS a tied")).isEqualTo("2");
    assertThat(sendResp("DBSIZE")).isEqualTo("3");
    assertThat(sendResp("METER.SCAN 0 COUNT 100"))
        .containsPattern("\\[tied, 7, \\S+Exception: CONFLICT")
        .contains("[a, 1, v]", "[b, 1, w]");
  }

  @Test
  void httpGivesThatElementAnOutcomeAndNoValue() throws Exception {
    var http = NodeHttpClient.forPlaintext(node);
    NodeHttpClient.Reply single = http.get("/v1/meters/tied");
    assertThat(single.status()).isEqualTo(409);
    assertThat(single.getJson().get("outcome").asText()).isEqualTo("CONFLICT");

    for (NodeHttpClient.Reply reply :
        List.of(
            http.post("/v1/meters:batchGet", "{\"keys\":[\"a\",\"tied\",\"b\"]}"),
            http.get("/v1/meters"))) {
      JsonNode records = reply.getJson().get("records");
      assertThat(records)
          .extracting(it -> it.get("key").asText() + it.path("outcome").asText())
          .containsExactlyInAnyOrder("a", "b", "tiedCONFLICT");
      assertThat(records).allMatch(it -> it.has("outcome") != it.has("value_base64"));
    }
  }

  @Test
  void commandsWriteTheRestAndFail() throws Exception {
    assertThat(runCommand("get", "a", "tied").assertFailure("CONFLICT").output())
        .isEqualTo("a\t1\tv\ntied\t(CONFLICT)\n");

    assertThat(runCommand("locate", "tied").assertSuccess().output()).contains("7 (value unknown)");

    Path file = directory.resolve("all.csv");
    assertExportOmitsTiedKey(runCommand("export", file), file);
    Path keyFile = Files.writeString(directory.resolve("keys"), "a\ntied\nb\n");
    Path listedFile = directory.resolve("listed.csv");
    assertExportOmitsTiedKey(runCommand("export", "--keys", keyFile, listedFile), listedFile);
  }

  /** A restarted node votes only once it holds every record. */
  @Test
  void exportOfADirectoryOmitsItsMarker() {
    cluster.killNodes("node-2");
    cluster.startNodes("node-2");
    cluster.waitUntilVoting("node-2");
    cluster.killNodes("node-2");
    Path dataPath = cluster.getNode("node-2").getDataPath();
    Path file = directory.resolve("directory.csv");

    assertExportOmitsTiedKey(runLumen("export", "--directory", dataPath, file), file);
  }

  private static void assertExportOmitsTiedKey(CommandResult result, Path file) {
    assertThat(result.assertFailure("CONFLICT tied\n", "keyCount=1").exitCode()).isEqualTo(1);
    assertThat(file).content().contains("\na,1,", "\nb,1,", "end:2:").doesNotContain("tied");
  }

  private static CommandResult runCommand(Object... arguments) {
    return runLumen(
        Stream.concat(Stream.of(arguments), Stream.of("--seed", node.getAddress())).toArray());
  }

  private static String sendResp(String command) {
    List<String> words = List.of(command.split(" ", -1));
    CommandArguments arguments =
        new CommandArguments(() -> words.getFirst().getBytes(UTF_8))
            .addObjects(words.subList(1, words.size()));
    try (var jedis = new Jedis("127.0.0.1", node.respPort(), 60_000)) {
      return SafeEncoder.encodeObject(jedis.getConnection().executeCommand(arguments)).toString();
    }
  }
}
