package io.lumen.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lumen.cli.CommandResult;
import io.lumen.client.AdminClient;
import io.lumen.client.ClientOptions;
import io.lumen.client.LumenClient;
import io.lumen.client.Reading;
import io.lumen.client.RecordList;
import io.lumen.client.SilentKey;
import io.lumen.cluster.ClusterOptions;
import io.lumen.cluster.LocalCluster;
import io.lumen.cluster.LocalNode;
import io.lumen.credentials.CredentialsWriter;
import io.lumen.http.NodeHttpClient.Reply;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Role;
import io.lumen.security.CredentialFiles;
import io.lumen.security.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.util.SafeEncoder;

/**
 * Delete, reset, silent and their backups through every interface of a cluster with credentials.
 */
class LifeCycleIT {
  private static final byte[] VALUE = {'v'};

  @TempDir static Path directory;
  private static CredentialFiles files;
  private static LocalCluster cluster;
  private static LocalNode node;
  private static LumenClient client;

  @BeforeAll
  static void startCluster() throws Exception {
    files = new CredentialFiles(directory.resolve("credentials"));
    new CredentialsWriter(files.directory(), List.of(), Duration.ofDays(1)).createCluster();
    cluster = startCluster("cluster");
    node = cluster.getNode("node-0");
    client = connectClient(Role.ADMIN);
  }

  private static LocalCluster startCluster(String name) {
    return LocalCluster.start(
        directory.resolve(name),
        ClusterOptions.onFreePorts(3).withCredentials(files.directory(), true));
  }

  @AfterAll
  static void stopCluster() {
    client.close();
    cluster.close();
  }

  @Test
  void javaClientDeletesAndResetsWithinItsRole() {
    long startSeconds = Instant.now().getEpochSecond();
    byte[] key = "java\nkey".getBytes(UTF_8);
    try (LumenClient writer = connectClient(Role.WRITE);
        LumenClient reader = connectClient(Role.READ)) {
      writer.put(key, 9, VALUE);
      assertThatThrownBy(() -> writer.reset(key, 1_700_000_000_000L))
          .isInstanceOf(AdminClient.RefusedException.class)
          .hasMessageContaining("role ADMIN");
      assertThatThrownBy(() -> reader.delete(key)).hasMessageContaining("role WRITE");
      assertThat(reader.get(key).orElseThrow().receivedAt().getEpochSecond())
          .isBetween(startSeconds, Instant.now().getEpochSecond());
      assertThat(reader.scanSilent(Duration.ZERO, "java*", LumenClient.ALL_PARTITIONS))
          .extracting(SilentKey::getSequence)
          .containsExactly(9L);

      assertThat(writer.delete(key)).isEqualTo(Outcome.SAVED);
      assertThat(reader.get(key)).isEmpty();
      client.reset(key, 1_700_000_000_000L);
      RecordList batch = new RecordList().add(key, 1, VALUE).addDeletion(key, 1).add(key, 2, VALUE);
      assertThat(writer.putAllAsync(batch).join()).containsOnly(Outcome.SAVED);
      assertThat(reader.get(key)).contains(new Reading(key, 2, VALUE));
    }
    assertThat(cluster.getNodes())
        .anySatisfy(
            home ->
                assertThat(home.getLogPath())
                    .content()
                    .contains("has reset a key: key=java%0Akey, generation=1"));
  }

  @Test
  void respDeletesResetsAndListsSilentKeys() throws IOException {
    assertThat(sendResp(Role.WRITE, "METER.PUT resp 9 v")).isEqualTo("SAVED");
    long receivedAt = client.get("resp").orElseThrow().receivedAt().getEpochSecond();
    assertThat(sendResp(Role.READ, "METER.SILENT 0 0 MATCH resp* PARTITIONS 0 16383 COUNT 9"))
        .isIn(
            LongStream.rangeClosed(receivedAt - 1, receivedAt + 1)
                .mapToObj("[0, [[resp, 9, %d]]]"::formatted)
                .toList());
    assertThat(sendResp(Role.READ, "METER.SILENT 0 3600 MATCH resp*")).isEqualTo("[0, []]");

    assertThat(sendResp(Role.WRITE, "METER.DELETE resp 8")).isEqualTo("SUPERSEDED");
    assertThatThrownBy(() -> sendResp(Role.WRITE, "METER.DELETE resp -1"))
        .hasMessageStartingWith("ERR sequence must be");
    assertThatThrownBy(() -> sendResp(Role.WRITE, "METER.DELETE resp"))
        .hasMessageContaining("send METER.DELETE key sequence");
    assertThat(sendResp(Role.WRITE, "METER.DELETE resp 9")).isEqualTo("SAVED");
    assertThat(sendResp(Role.READ, "EXISTS resp")).isEqualTo("0");
    assertThat(sendResp(Role.WRITE, "METER.PUT resp 9 v")).isEqualTo("SUPERSEDED");

    assertThat(sendResp(Role.READ, "METER.VERSION resp")).isEqualTo("0:9:deleted");
    assertThatThrownBy(() -> sendResp(Role.ADMIN, "METER.RESET resp 0:8"))
        .hasMessageStartingWith("ERR the key has version 0:9:deleted, not 0:8");
    assertThatThrownBy(() -> sendResp(Role.WRITE, "METER.RESET resp 0:9:deleted"))
        .hasMessageStartingWith("NOPERM");
    assertThat(sendResp(Role.ADMIN, "METER.RESET resp 0:9:deleted")).isEqualTo("OK");
    assertThat(sendResp(Role.WRITE, "METER.PUT resp 1 w")).isEqualTo("SAVED");
    assertThat(sendResp(Role.ADMIN, "METER.RESET resp 0:9:deleted")).isEqualTo("OK");
    assertThat(sendResp(Role.READ, "METER.GET resp")).isEqualTo("[1, w]");

    IntStream.range(1, 31).forEach(_ -> client.reset("resp", 1_700_000_000_000L));
    assertThatThrownBy(() -> sendResp(Role.ADMIN, "METER.RESET resp 31:none"))
        .hasMessageStartingWith("ERR the key has been reset 31 times");
  }

  @Test
  void httpDeletesResetsAndListsSilentKeys() throws Exception {
    String path = "/v1/meters/http%C3%A9";
    client.put("httpé", 9, VALUE);
    assertThat(
            sendHttp(Role.READ, "GET", path)
                .headers()
                .firstValueAsLong("Lumen-Received-At")
                .orElseThrow())
        .isPositive();
    assertThat(sendHttp(Role.READ, "GET", "/v1/meters:silent?seconds=0&match=h*%C3%A9").getText())
        .matches(
            "\\Q{\"cursor\":\"0\",\"records\":[{\"key\":\"httpé\",\"sequence\":\"9\",\"received_at\":\\E\\d{10}}]}");
    assertThat(sendHttp(Role.READ, "GET", "/v1/meters:silent").status()).isEqualTo(400);

    assertThat(sendHttp(Role.WRITE, "DELETE", path + "?sequence=8").status()).isEqualTo(400);
    assertThat(sendHttp(Role.WRITE, "DELETE", path, "Lumen-Sequence", "8").getText())
        .contains("SUPERSEDED");
    assertThat(sendHttp(Role.READ, "DELETE", path).status()).isEqualTo(403);
    assertThat(sendHttp(Role.WRITE, "DELETE", path).getText())
        .contains("the header Lumen-Sequence is required");
    assertThat(sendHttp(Role.READ, "GET", path).headers().firstValue("Lumen-Version"))
        .hasValue("0:9");
    assertThat(sendHttp(Role.WRITE, "DELETE", path, "Lumen-Sequence", "9").getText())
        .contains("SAVED");
    assertThat(sendHttp(Role.READ, "GET", path).status()).isEqualTo(404);

    assertThat(sendHttp(Role.WRITE, "POST", path + ":reset").status()).isEqualTo(403);
    assertThat(sendHttp(Role.ADMIN, "POST", path + ":reset").status()).isEqualTo(400);
    assertThat(sendHttp(Role.ADMIN, "POST", path + ":reset", "Lumen-Version", "0:9").status())
        .isEqualTo(409);
    String version =
        sendHttp(Role.READ, "GET", path).headers().firstValue("Lumen-Version").orElseThrow();
    for (int sequence = 1; sequence <= 2; sequence++) {
      assertThat(sendHttp(Role.ADMIN, "POST", path + ":reset", "Lumen-Version", version).status())
          .isEqualTo(200);
      assertThat(client.get("httpé").isPresent()).isEqualTo(sequence > 1);
      assertThat(client.put("httpé", sequence, VALUE)).isEqualTo(Outcome.SAVED);
    }
  }

  @Test
  void commandLineDeletesResetsAndListsSilentKeys() throws IOException {
    client.put("cli", 9, VALUE);
    assertThat(runCommand(cluster, Role.READ, "silent", "--for=0s", "--match=cli*").output())
        .startsWith("cli\t9\t2");
    assertThat(
            runCommand(cluster, Role.READ, "silent", "--for=1d", "--match=cli*", "--count")
                .output())
        .isEqualTo("0\n");

    assertThat(runCommand(cluster, Role.WRITE, "delete", "cli", 8).output())
        .isEqualTo("SUPERSEDED\n");
    assertThat(runCommand(cluster, Role.WRITE, "delete", "cli").output()).isEqualTo("SAVED\n");
    assertThat(runCommand(cluster, Role.READ, "locate", "cli").output())
        .contains("deleted up to 9");

    runCommand(cluster, Role.WRITE, "reset", "cli").assertFailure("role ADMIN");
    var replay = new RecordList().add("cli".getBytes(UTF_8), 9000, VALUE);

    assertThat(runCommand(cluster, Role.ADMIN, "reset", "cli").output()).isEqualTo("OK\n");
    assertThat(client.put("cli", 1, VALUE)).isEqualTo(Outcome.SAVED);
    assertThat(client.putAllAsync(replay).join()).containsExactly(Outcome.SUPERSEDED);
  }

  @Test
  void backupCarriesTombstonesAndReceiveTimesAndRevivesNothing() throws IOException {
    Path before =
        Files.writeString(
            directory.resolve("before.csv"),
            "key,sequence,value,lumen_received_at\nb-old,9,v,1000\nb-deleted,9,v,1000\nb-reset,9,v,1000\nb-renewed,9,v,1000\n");
    Path after = directory.resolve("after.jsonl");
    runCommand(cluster, Role.WRITE, "import", before).assertSuccess();
    client.delete("b-deleted");
    client.reset("b-reset", 1_700_000_000_000L);
    client.reset("b-renewed", 1_700_000_000_000L);
    client.put("b-renewed", 1, VALUE);
    runCommand(cluster, Role.READ, "export", after).assertSuccess();

    assertThat(runCommand(cluster, Role.ADMIN, "import", before).output())
        .contains("1 saved, 3 superseded");
    assertThat(runCommand(cluster, Role.ADMIN, "import", after).output()).contains(" 0 superseded");
    runCommand(cluster, Role.WRITE, "import", after).assertSuccess();
    assertThat(client.get("b-renewed").orElseThrow().sequence()).isOne();

    try (LocalCluster target = startCluster("target")) {
      runCommand(target, Role.ADMIN, "import", after).assertSuccess();
      assertThat(runCommand(target, Role.READ, "silent", "--for=1d", "--json").parseJson())
          .hasToString(
              "{\"records\":[{\"key\":\"b-old\",\"sequence\":9,\"received_at\":1000}],\"count\":1}");
      assertThat(runCommand(target, Role.WRITE, "put", "b-deleted", 9, "v").output())
          .isEqualTo("SUPERSEDED\n");
      assertThat(runCommand(target, Role.READ, "get", "b-reset", "b-renewed").output())
          .isEqualTo("b-reset\t(not found)\nb-renewed\t1\tv\n");
      Path restored = directory.resolve("restored.jsonl");
      runCommand(target, Role.READ, "export", restored).assertSuccess();
      assertThat(readResetTimes(restored)).isNotEmpty().isEqualTo(readResetTimes(after));
    }
  }

  @Test
  void rowFromAfterAResetWinsInAnotherCluster() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("two-exports.csv"),
            "key,sequence,value,lumen_received_at,lumen_generation\nb-twice,9000,old,1000,\nb-twice,5,new,2000,1:00000000000000aa\n");

    // The reset has no time, so it may have been cancelled.
    assertThat(runCommand(cluster, Role.ADMIN, "import", file).assertFailure("CONFLICT").output())
        .contains("1 saved, 0 superseded by a higher sequence, 1 in conflict");

    assertThat(client.get("b-twice").orElseThrow().sequence()).isEqualTo(5);
  }

  private static List<String> readResetTimes(Path export) throws IOException {
    return Pattern.compile(":[0-9a-f]{16}:([0-9]+)")
        .matcher(Files.readString(export))
        .results()
        .map(match -> match.group(1))
        .sorted()
        .toList();
  }

  /** The two rows of the key are in different batches. */
  @Test
  void earlierRowFromBeforeAResetDoesNotReplaceALiveReading() throws IOException {
    client.put("b-live", 6, VALUE);
    Path file =
        Files.writeString(
            directory.resolve("live.csv"),
            "key,sequence,value,lumen_received_at,lumen_generation\n"
                + "b-live,9000,old,1700001000,\n".repeat(40_000)
                + "b-live,5,new,1700002000,1:00000000000000aa:1700001500000\n");

    runCommand(cluster, Role.ADMIN, "import", file).assertSuccess();

    assertThat(client.get("b-live").orElseThrow().sequence()).isEqualTo(6);
  }

  /** The rows from before and after the second reset are in different batches. */
  @Test
  void rowFromBetweenTwoResetsDoesNotReplaceALiveReading() throws IOException {
    client.put("b-between", 7, VALUE);
    Path file =
        Files.writeString(
            directory.resolve("between.csv"),
            "key,sequence,value,lumen_received_at,lumen_generation\n"
                + "b-between,9000,old,1700001000,1:00000000000000aa:1700000500000\n".repeat(40_000)
                + "b-between,5,new,1700002000,2:00000000000000aa:1700001500000\n");

    runCommand(cluster, Role.ADMIN, "import", file).assertSuccess();

    assertThat(client.get("b-between").orElseThrow().sequence()).isEqualTo(7);
  }

  private static CommandResult importEarlyAndLateKeys(long sequence, String versionCells)
      throws IOException {
    String cells = ",%d,v,%s\n".formatted(sequence, versionCells);
    Path file =
        Files.writeString(
            directory.resolve("untimed.csv"),
            "key,sequence,value,lumen_received_at,lumen_generation\nb-early"
                + cells
                + "b-late"
                + cells);
    return runCommand(cluster, Role.ADMIN, "import", file);
  }

  @Test
  void deleteOfAResetKeyNamesItsGeneration() throws Exception {
    client.reset("named", 1_700_000_000_000L);
    client.put("named", 1, VALUE);
    assertThatThrownBy(() -> sendResp(Role.WRITE, "METER.DELETE named 9"))
        .hasMessageContaining("as 1:9");
    assertThatThrownBy(() -> sendResp(Role.WRITE, "METER.DELETE named 1:none"))
        .hasMessageContaining("must have a sequence");
    String path = "/v1/meters/named";
    assertThat(sendHttp(Role.WRITE, "DELETE", path, "Lumen-Sequence", "9").status()).isEqualTo(409);
    assertThat(sendHttp(Role.READ, "GET", path).body()).isEqualTo(VALUE);

    assertThat(sendResp(Role.WRITE, "METER.DELETE named 1:1")).isEqualTo("SAVED");
    assertThat(sendHttp(Role.WRITE, "DELETE", path, "Lumen-Sequence", "1:9").status())
        .isEqualTo(200);
    assertThat(sendResp(Role.READ, "METER.VERSION named")).isEqualTo("1:9:deleted");
  }

  @Test
  void importRefusesTheReadRoleByName() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("read-role.csv"),
            "key,sequence,value,lumen_received_at\nb-refused,1,v,1000\n");

    runCommand(cluster, Role.READ, "import", file, "--timeout=5s")
        .assertFailure("requires the role WRITE");
  }

  @Test
  void silentListingFitsTheSmallestBackpressureLimit() {
    client.put("limited".getBytes(UTF_8), 1, VALUE);
    try (LumenClient reader =
        LumenClient.connect(createClientOptions(Role.READ).withBackpressure(1, Duration.ZERO))) {
      assertThat(reader.scanSilent(Duration.ZERO, "limited", LumenClient.ALL_PARTITIONS))
          .hasSize(1);
    }
  }

  private static LumenClient connectClient(Role role) {
    return LumenClient.connect(createClientOptions(role));
  }

  private static ClientOptions createClientOptions(Role role) {
    return ClientOptions.forSeeds(List.of(node.getAddress()))
        .withCredentials(Credentials.load(files, role, true));
  }

  private static String readToken(Role role) throws IOException {
    return Files.readString(files.getSecretFile(role)).strip();
  }

  private static String sendResp(Role role, String command) throws IOException {
    String[] words = command.split(" ", -1);
    try (var jedis = new Jedis("127.0.0.1", node.respPort(), 60_000)) {
      jedis.auth(readToken(role));
      Object reply =
          jedis.sendCommand(
              () -> words[0].getBytes(UTF_8), Arrays.copyOfRange(words, 1, words.length));
      return SafeEncoder.encodeObject(reply).toString();
    }
  }

  private static Reply sendHttp(Role role, String method, String path, String... headers)
      throws Exception {
    String[] allHeaders =
        Stream.concat(Stream.of("Authorization", "Bearer " + readToken(role)), Stream.of(headers))
            .toArray(String[]::new);
    return NodeHttpClient.forPlaintext(node).sendRequest(method, path, new byte[0], allHeaders);
  }

  /** Runs a command whose credentials directory has only the token of {@code role}. */
  private static CommandResult runCommand(LocalCluster target, Role role, Object... arguments)
      throws IOException {
    var roleFiles = new CredentialFiles(Files.createDirectories(directory.resolve(role.name())));
    Files.copy(
        files.getSecretFile(role),
        roleFiles.getSecretFile(role),
        StandardCopyOption.REPLACE_EXISTING);
    Stream<String> options =
        Stream.of(
            "--seed=" + target.getNode("node-0").getAddress(),
            "--credentials=" + roleFiles.directory(),
            "--plaintext");
    return CommandResult.runLumen(Stream.concat(Stream.of(arguments), options).toArray());
  }
}
