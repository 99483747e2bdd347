package io.lumen.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lumen.cli.CommandResult;
import io.lumen.client.ClientOptions;
import io.lumen.client.LumenClient;
import io.lumen.client.Reading;
import io.lumen.client.RecordList;
import io.lumen.client.SilenceEvent;
import io.lumen.client.SilentCount;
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
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.CommandArguments;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Pipeline;
import redis.clients.jedis.util.SafeEncoder;

/** Swaps, deletes, resets and silent keys through every interface of a cluster with credentials. */
class LifeCycleIT {
  private static final byte[] VALUE = {'v'};
  private static final long GENERATION = 1_700_000_000_000L;

  @TempDir static Path directory;
  private static CredentialFiles files;
  private static LocalCluster cluster;
  private static LocalNode node;
  private static LumenClient client;

  @BeforeAll
  static void startCluster() throws Exception {
    files = new CredentialFiles(directory.resolve("credentials"));
    new CredentialsWriter(files.directory(), List.of(), Duration.ofDays(1)).createCluster();
    cluster =
        LocalCluster.start(
            directory.resolve("cluster"),
            ClusterOptions.onFreePorts(3).withCredentials(files.directory(), true));
    node = cluster.getNode("node-0");
    client = connectClient(Role.WRITE);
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
      assertThatThrownBy(() -> reader.reset(key, GENERATION)).hasMessageContaining("role WRITE");
      assertThatThrownBy(() -> reader.delete(key)).hasMessageContaining("role WRITE");
      assertThat(reader.get(key).orElseThrow().receivedAt().getEpochSecond())
          .isBetween(startSeconds, Instant.now().getEpochSecond());
      assertThat(reader.scanSilent(Duration.ZERO, "java*", LumenClient.ALL_PARTITIONS))
          .extracting(SilentKey::getSequence)
          .containsExactly(9L);

      assertThat(writer.delete(key)).isEqualTo(Outcome.SAVED);
      assertThat(reader.get(key)).isEmpty();
      assertThat(writer.reset(key, GENERATION)).isEqualTo(Outcome.SAVED);
      RecordList batch =
          new RecordList()
              .add(key, GENERATION, 1, VALUE)
              .addDeletion(key, GENERATION, 1)
              .add(key, GENERATION, 2, VALUE)
              .add(key, 10, VALUE);
      assertThat(writer.putAllAsync(batch).join())
          .containsExactly(Outcome.SAVED, Outcome.SAVED, Outcome.SAVED, Outcome.STALE_GENERATION);
      assertThat(reader.get(key)).contains(new Reading(key, 2, VALUE));
    }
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
        .hasMessageStartingWith("ERR version must be");
    assertThatThrownBy(() -> sendResp(Role.WRITE, "METER.DELETE resp"))
        .hasMessageContaining("send METER.DELETE key [generation:]sequence");
    assertThat(sendResp(Role.WRITE, "METER.DELETE resp 9")).isEqualTo("SAVED");
    assertThat(sendResp(Role.READ, "EXISTS resp")).isEqualTo("0");
    assertThat(sendResp(Role.WRITE, "METER.PUT resp 9 v")).isEqualTo("SUPERSEDED");

    assertThat(sendResp(Role.READ, "METER.VERSION resp")).isEqualTo("0:9:deleted");
    assertThatThrownBy(() -> sendResp(Role.WRITE, "METER.RESET resp 0:9:deleted"))
        .hasMessageContaining("send METER.RESET key generation");
    String reset = "METER.RESET resp " + GENERATION;
    assertThatThrownBy(() -> sendResp(Role.READ, reset)).hasMessageStartingWith("NOPERM");
    assertThat(sendResp(Role.WRITE, reset)).isEqualTo("OK");
    assertThat(sendResp(Role.WRITE, "METER.PUT resp " + GENERATION + ":1 w")).isEqualTo("SAVED");
    assertThat(sendResp(Role.WRITE, reset)).isEqualTo("OK");
    assertThat(sendResp(Role.READ, "METER.GET resp")).isEqualTo("[1, w]");
  }

  @Test
  void anOldReadingThatIsResentAfterASwapIsStaleOverRespAndHttp() throws Exception {
    String path = "/v1/meters/swapped";
    String version = GENERATION + ":1";
    assertThat(sendResp(Role.WRITE, "METER.PUT swapped 9000 old")).isEqualTo("SAVED");
    assertThat(sendResp(Role.WRITE, "METER.PUT swapped " + version + " new")).isEqualTo("SAVED");

    for (String command :
        List.of("PUT swapped 9000 old", "DELETE swapped 9000", "RESET swapped 32")) {
      assertThatThrownBy(() -> sendResp(Role.WRITE, "METER." + command))
          .hasMessageStartingWith("STALE_GENERATION")
          .hasMessageEndingWith(version);
    }
    assertThat(sendResp(Role.WRITE, "METER.MPUT swapped 9001 old")).isEqualTo("[STALE_GENERATION]");
    for (String method : List.of("PUT", "DELETE")) {
      Reply reply = sendHttp(Role.WRITE, method, path, "Lumen-Sequence", "9000");
      assertThat(reply.status()).isEqualTo(409);
      assertThat(reply.headers().firstValue("Lumen-Version")).hasValue(version);
    }
    assertThat(sendHttp(Role.READ, "GET", path).getText()).isEqualTo("new");
    assertThat(sendResp(Role.READ, "METER.LOCATE swapped VERSIONS")).contains(version);
    assertThat(sendResp(Role.READ, "METER.SILENT 0 0 MATCH swapped COUNT 10000 VERSIONS"))
        .contains(version);

    assertThat(sendHttp(Role.WRITE, "DELETE", path, "Lumen-Sequence", GENERATION + ":9").status())
        .isEqualTo(200);
    assertThat(sendResp(Role.READ, "METER.VERSION swapped")).isEqualTo(GENERATION + ":9:deleted");
  }

  /** Each round swaps the meter, by a write or by a reset, and then resends older readings. */
  @Test
  void aPipelineOfSwapsAndResendsGetsTheRepliesOfSequentialExecution() throws IOException {
    List<String> commands = new ArrayList<>();
    List<String> expected = new ArrayList<>();
    BiConsumer<String, String> addCommand =
        (command, reply) -> {
          commands.add(command);
          expected.add(reply);
        };
    for (long generation = 20; generation < 60; generation++) {
      if (generation > 31 && generation % 4 == 0) {
        addCommand.accept("METER.RESET piped " + generation, "OK");
        addCommand.accept("EXISTS piped", "0");
      }
      addCommand.accept("METER.PUT piped %d:2 v%<d".formatted(generation), "SAVED");
      addCommand.accept(
          "METER.PUT piped %d:9000 old".formatted(generation - 1), "STALE_GENERATION");
      addCommand.accept("METER.PUT piped %d:1 late".formatted(generation), "SUPERSEDED");
      addCommand.accept("GET piped", "v" + generation);
      addCommand.accept("METER.PUT piped %d:3 w".formatted(generation), "SAVED");
      if (generation % 8 == 0) {
        addCommand.accept("METER.DELETE piped %d:3".formatted(generation), "SAVED");
      }
    }

    try (Jedis jedis = connectResp(Role.WRITE)) {
      Pipeline pipeline = jedis.pipelined();
      commands.forEach(command -> pipeline.sendCommand(splitCommand(command)));

      assertThat(pipeline.syncAndReturnAll())
          .map(
              reply ->
                  reply instanceof Exception error
                      ? error.getMessage().split(" ", 2)[0]
                      : SafeEncoder.encodeObject(reply).toString())
          .isEqualTo(expected);
    }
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

    assertThat(sendHttp(Role.READ, "POST", path + ":reset").status()).isEqualTo(403);
    assertThat(
            sendHttp(Role.WRITE, "POST", path + ":reset", "Lumen-Version", "0:9:deleted").status())
        .isEqualTo(400);
    for (int sequence = 1; sequence <= 2; sequence++) {
      assertThat(
              sendHttp(Role.WRITE, "POST", path + ":reset", "Lumen-Generation", "" + GENERATION)
                  .status())
          .isEqualTo(200);
      assertThat(client.get("httpé").isPresent()).isEqualTo(sequence > 1);
      assertThat(
              sendHttp(Role.WRITE, "PUT", path, "Lumen-Sequence", GENERATION + ":" + sequence)
                  .getText())
          .contains("SAVED");
    }
  }

  @Test
  void commandLineDeletesResetsAndListsSilentKeys() throws IOException {
    client.put("cli", 9, VALUE);
    assertThat(runCommand(Role.READ, "silent", "--for=0s", "--match=cli*").output())
        .startsWith("cli\t9\t2");
    assertThat(runCommand(Role.READ, "silent", "--for=1d", "--match=cli*", "--count").output())
        .isEqualTo("0\n");

    assertThat(runCommand(Role.WRITE, "delete", "cli", 8).output()).isEqualTo("SUPERSEDED\n");
    assertThat(runCommand(Role.WRITE, "delete", "cli").output()).isEqualTo("SAVED\n");
    assertThat(runCommand(Role.READ, "locate", "cli").output()).contains("deleted up to 9");

    runCommand(Role.READ, "reset", "cli", GENERATION).assertFailure("role WRITE");
    assertThat(runCommand(Role.WRITE, "reset", "cli", GENERATION).output()).isEqualTo("OK\n");
    assertThat(runCommand(Role.WRITE, "put", "cli", GENERATION + ":1", "v").output())
        .isEqualTo("SAVED\n");
    runCommand(Role.WRITE, "put", "cli", 9000, "v").assertFailure("STALE_GENERATION");
  }

  @Test
  void everyInterfaceCountsSilentKeysByPrefix() throws IOException {
    Instant time = Instant.now().minus(Duration.ofDays(3));
    client.put("feeder-a1", 0, 1, time, VALUE);
    assertThat(
            sendResp(Role.WRITE, "METER.PUTAT feeder-a2 1 %d v".formatted(time.getEpochSecond())))
        .isEqualTo("SAVED");
    runCommand(Role.WRITE, "put", "--time=" + time, "feeder-b1", 1, "v").assertSuccess();
    client.put("feeder-b2", 1, VALUE);

    assertThat(client.countSilent(Duration.ofDays(2), "feeder-*", 8))
        .containsExactly(
            new SilentCount("feeder-a".getBytes(UTF_8), 2),
            new SilentCount("feeder-b".getBytes(UTF_8), 1));
    assertThat(sendResp(Role.READ, "METER.SILENTCOUNT 172800 MATCH feeder-* PREFIX 8"))
        .isEqualTo("[[feeder-a, 2], [feeder-b, 1]]");
    assertThat(sendResp(Role.READ, "METER.SILENTCOUNT 172800 MATCH none")).isEqualTo("[[, 0]]");
    assertThat(
            runCommand(
                    Role.READ,
                    "silent",
                    "--for=2d",
                    "--match=feeder-*",
                    "--count",
                    "--prefix-length=8")
                .output())
        .isEqualTo("feeder-a\t2\nfeeder-b\t1\n");
  }

  @Test
  void javaWatchReportsASilentKeyAndItsReturn() {
    client.put("watched", 0, 1, Instant.ofEpochSecond(1_700_000_000), VALUE);
    try (Stream<SilenceEvent> stream = client.watchSilent(Duration.ofDays(2), "watched")) {
      Iterator<SilenceEvent> events = stream.iterator();

      assertThat(events.next())
          .isInstanceOfSatisfying(
              SilenceEvent.Silent.class,
              event -> assertThat(event.time().getEpochSecond()).isEqualTo(1_700_000_000));
      client.put("watched", 2, VALUE);
      assertThat(events.next())
          .isInstanceOfSatisfying(
              SilenceEvent.Returned.class,
              event -> assertThat(event.version().sequence()).isEqualTo(2));
    }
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

  private static Jedis connectResp(Role role) throws IOException {
    var jedis = new Jedis("127.0.0.1", node.respPort(), 60_000);
    jedis.auth(readToken(role));
    return jedis;
  }

  private static CommandArguments splitCommand(String command) {
    List<String> words = List.of(command.split(" ", -1));
    return new CommandArguments(() -> words.getFirst().getBytes(UTF_8))
        .addObjects(words.subList(1, words.size()));
  }

  private static String sendResp(Role role, String command) throws IOException {
    try (Jedis jedis = connectResp(role)) {
      return SafeEncoder.encodeObject(jedis.getConnection().executeCommand(splitCommand(command)))
          .toString();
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
  private static CommandResult runCommand(Role role, Object... arguments) throws IOException {
    var roleFiles = new CredentialFiles(Files.createDirectories(directory.resolve(role.name())));
    Files.copy(
        files.getSecretFile(role),
        roleFiles.getSecretFile(role),
        StandardCopyOption.REPLACE_EXISTING);
    Stream<String> options =
        Stream.of(
            "--seed=" + node.getAddress(), "--credentials=" + roleFiles.directory(), "--plaintext");
    return CommandResult.runLumen(Stream.concat(Stream.of(arguments), options).toArray());
  }
}
