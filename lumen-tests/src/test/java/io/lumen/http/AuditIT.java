package io.lumen.http;

import static io.lumen.cli.CommandResult.runLumen;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.lumen.bench.NodeMetricsClient;
import io.lumen.cli.CommandResult;
import io.lumen.client.AuthenticationException;
import io.lumen.client.LumenClient;
import io.lumen.client.RecordList;
import io.lumen.cluster.ClusterOptions;
import io.lumen.cluster.LocalCluster;
import io.lumen.cluster.LocalNode;
import io.lumen.credentials.NamedTokenEditor;
import io.lumen.network.NettyNetwork;
import io.lumen.network.NettyScheduler;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Role;
import io.lumen.ring.PartitionRange;
import io.lumen.routing.RemoteDirectory;
import io.lumen.routing.Router;
import io.lumen.routing.RouterConfig;
import io.lumen.security.CredentialFiles;
import io.lumen.security.Credentials;
import io.netty.channel.EventLoop;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Named tokens and the audit log, on real nodes with TLS. Each test has its own principals. */
class AuditIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final String VALUE = "confidential-reading";
  private static final long GENERATION = System.currentTimeMillis();

  @TempDir static Path directory;
  private static Path nodeDirectory;
  private static LocalCluster cluster;
  private static LocalNode node;
  private static NodeHttpClient http;

  @BeforeAll
  static void startCluster() throws Exception {
    nodeDirectory = directory.resolve("credentials");
    runLumen("credentials", "create", "--directory", nodeDirectory).assertSuccess();
    cluster =
        LocalCluster.start(
            directory.resolve("cluster"),
            ClusterOptions.onFreePorts(6).withSmallProfile().withCredentials(nodeDirectory, false));
    node = cluster.getNode("node-0");
    http = NodeHttpClient.forTls(node, nodeDirectory.resolve("ca.crt"));
  }

  @AfterAll
  static void stopClusterAndCheckForSecrets() throws IOException {
    cluster.close();
    assertThat(readEntries().toString()).doesNotContain(VALUE, "lumen_");
    // Only the node that a client talks to logs its request.
    assertThat(readActions("peer"))
        .filteredOn(action -> !action.startsWith("peer raise-generation swapped-forwarded "))
        .containsOnly("peer auth OK");
  }

  /**
   * Returns the token, which all nodes accept. Its client's directory is {@code directory/name}.
   */
  private static String addToken(String name, String role) throws Exception {
    runLumen(
            "credentials",
            "add-token",
            name,
            "--role",
            role,
            "--directory",
            nodeDirectory,
            "--output",
            directory.resolve(name))
        .assertSuccess();
    reloadNodes("add-token", name);
    return readToken(name);
  }

  private static String readToken(String name) throws IOException {
    var files = new CredentialFiles(directory.resolve(name));
    return Files.readString(files.getSecretFile(files.findClientRole())).strip();
  }

  private static void reloadNodes(String action, String name) throws Exception {
    for (LocalNode each : cluster.getNodes()) {
      CommandResult.runProcess(CommandResult.createProcess("sh", "-c", "kill -HUP " + each.pid()))
          .assertSuccess();
    }
    String expected = "local %s %s OK".formatted(action, name);
    await()
        .atMost(TIMEOUT)
        .until(() -> countActions("local", expected) == cluster.getNodes().size());
  }

  private static List<JsonNode> readEntries() throws IOException {
    List<JsonNode> entries = new ArrayList<>();
    for (LocalNode each : cluster.getNodes()) {
      String text = Files.readString(directory.resolve("cluster/" + each.name() + ".audit.log"));
      for (String line : text.substring(0, text.lastIndexOf('\n') + 1).lines().toList()) {
        entries.add(NodeHttpClient.MAPPER.readTree(line));
      }
    }
    return entries;
  }

  /** Returns {@code INTERFACE ACTION [KEY or TARGET] RESULT} for each entry of a principal. */
  private static List<String> readActions(String principal) throws IOException {
    return readEntries().stream()
        .filter(entry -> entry.get("principal").asText().equals(principal))
        .map(
            entry ->
                String.join(
                    " ",
                    Stream.of("interface", "action", "key", "target", "result")
                        .filter(entry::has)
                        .map(field -> entry.get(field).asText())
                        .toList()))
        .toList();
  }

  private static long countActions(String principal, String action) throws IOException {
    return readActions(principal).stream().filter(action::equals).count();
  }

  private static void waitForActions(String principal, String... expected) {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() -> assertThat(readActions(principal)).contains(expected));
  }

  private static CommandResult runCommand(String principal, Object... arguments) {
    Stream<String> options =
        Stream.of("--seed=" + node.getAddress(), "--credentials=" + directory.resolve(principal));
    return runLumen(Stream.concat(Stream.of(arguments), options).toArray());
  }

  private static String runRedisCli(String username, String token, String command)
      throws Exception {
    Stream<Object> options =
        Stream.of(
            "redis-cli",
            "--tls",
            "--cacert",
            nodeDirectory.resolve("ca.crt"),
            "-p",
            node.respPort(),
            "--user",
            username);
    ProcessBuilder builder =
        CommandResult.createProcess(
            Stream.concat(options, Stream.of(command.split(" "))).toArray());
    builder.environment().put("REDISCLI_AUTH", token);
    CommandResult result = CommandResult.runProcess(builder);
    return result.errors() + result.output();
  }

  private static NodeHttpClient.Reply sendHttp(String token, String method, String path)
      throws Exception {
    boolean isReset = path.endsWith(":reset");
    return http.sendRequest(
        method,
        path,
        method.equals("PUT") ? VALUE.getBytes(UTF_8) : new byte[0],
        "Authorization",
        "Bearer " + token,
        isReset ? "Lumen-Generation" : "Lumen-Sequence",
        isReset ? Long.toString(GENERATION) : "5");
  }

  private static String fetchMetrics() throws Exception {
    String token = Files.readString(nodeDirectory.resolve("read.token")).strip();
    return sendHttp(token, "GET", "/metrics").getText();
  }

  private static LumenClient connectClient(String principal) {
    return LumenClient.connect(
        cluster.getClientOptions().withCredentials(Credentials.load(directory.resolve(principal))));
  }

  @Test
  void logsTheChangeFeed() throws Exception {
    String token = addToken("standby", "read");

    runRedisCli("standby", token, "METER.CHANGES 0");
    try (LumenClient client = connectClient("standby")) {
      client.pollChanges("0");
    }

    waitForActions("standby", "resp watch OK", "peer watch OK");
  }

  @Test
  void logsRespCommands() throws Exception {
    String token = addToken("head-end", "write");
    for (String command :
        List.of(
            "METER.MPUT r1 5 " + VALUE + " r2 5 " + VALUE,
            "METER.GET r1",
            "METER.DELETE r1 5",
            "METER.DELETE r2 4",
            "METER.RESET r1 " + GENERATION,
            "METER.RESET r2 " + 2 * GENERATION,
            "METER.SILENT 0 0")) {
      runRedisCli("head-end", token, command);
    }
    runRedisCli("default", token, "SCAN 0");

    assertThat(runRedisCli("billing", token, "PING")).contains("WRONGPASS the username");
    waitForActions(
        "head-end",
        "resp auth OK",
        "resp delete r1 SAVED",
        "resp delete r2 SUPERSEDED",
        "resp reset r1 SAVED",
        "resp reset r2 REFUSED",
        "resp silent OK",
        "resp scan OK",
        "resp auth WRONG_USERNAME");
    assertThat(fetchMetrics()).contains("lumen_principal_writes_total{principal=\"head-end\"} 5.0");
  }

  @Test
  void logsHttpRequestsAndOneAuthenticationForEachConnection() throws Exception {
    String token = addToken("portal", "write");
    sendHttp(token, "PUT", "/v1/meters/h%201");
    sendHttp(token, "GET", "/v1/meters/h%201");
    assertThat(fetchMetrics())
        .contains(
            "lumen_principal_writes_total{principal=\"portal\"} 1.0",
            "lumen_principal_reads_total{principal=\"portal\"} 1.0");
    sendHttp(token, "DELETE", "/v1/meters/h%201");
    sendHttp(token, "POST", "/v1/meters/h%201:reset");
    sendHttp(token, "GET", "/v1/meters:silent?seconds=0");
    sendHttp(token, "GET", "/v1/meters");

    waitForActions(
        "portal",
        "http delete h 1 SAVED",
        "http reset h 1 SAVED",
        "http silent OK",
        "http scan OK");
    // The request for the metrics has changed the connection's principal once.
    assertThat(countActions("portal", "http auth OK")).isEqualTo(2);
    waitForActions("read", "http auth OK");
  }

  @ParameterizedTest
  @ValueSource(strings = {"direct", "forwarded", "relayed"})
  void logsTombstonesOnEachPathOfTheJavaClient(String path) throws Exception {
    addToken(path, "write");
    RouterConfig forwarded = RouterConfig.DEFAULT.withMaxDirectLinks(0);
    RouterConfig config =
        switch (path) {
          case "direct" -> RouterConfig.DEFAULT;
          case "forwarded" -> forwarded;
          default -> forwarded.withMinRelaySetCount(0);
        };
    var records = new RecordList();
    List<String> expected = new ArrayList<>();
    for (int index = 0; index < 50; index++) {
      records.add((path + "-p" + index).getBytes(UTF_8), 5, VALUE.getBytes(UTF_8));
      records.addDeletion((path + "-d" + index).getBytes(UTF_8), 0, 5);
      records.addReset((path + "-r" + index).getBytes(UTF_8), GENERATION);
      expected.add("peer delete %s-d%d SAVED".formatted(path, index));
      expected.add("peer reset %s-r%d SAVED".formatted(path, index));
    }

    assertThat(writeRecords(path, config, records)).containsOnly(Outcome.SAVED);

    waitForActions(path, expected.toArray(String[]::new));
    if (path.equals("direct")) {
      // Each home logs its own vote.
      await().atMost(TIMEOUT).until(() -> countActions(path, expected.getFirst()) >= 2);
    }
    assertThat(readActions(path)).noneMatch(action -> action.contains(path + "-p"));
  }

  /** Only a home knows the stored generation, and it sees a forwarding node as the principal. */
  @ParameterizedTest
  @ValueSource(strings = {"direct", "forwarded"})
  void logsAReadingThatErasesOneOfALowerGeneration(String path) throws Exception {
    String name = "swapped-" + path;
    addToken(name, "write");
    boolean isDirect = path.equals("direct");
    RouterConfig config =
        isDirect ? RouterConfig.DEFAULT : RouterConfig.DEFAULT.withMaxDirectLinks(0);
    byte[] key = name.getBytes(UTF_8);
    byte[] value = VALUE.getBytes(UTF_8);

    assertThat(writeRecords(name, config, new RecordList().add(key, 5, value)))
        .containsOnly(Outcome.SAVED);
    assertThat(writeRecords(name, config, new RecordList().add(key, GENERATION, 1, value)))
        .containsOnly(Outcome.SAVED);

    String pattern = "peer raise-generation " + name + (isDirect ? "" : " node-\\d") + " SAVED";
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(readActions(isDirect ? name : "peer"))
                    .anyMatch(it -> it.matches(pattern)));
  }

  @Test
  void logsAnExportOfListedKeys() throws Exception {
    addToken("lister", "write");
    runCommand("lister", "put", "listed", 5, VALUE).assertSuccess();
    Path keys = Files.writeString(directory.resolve("keys.txt"), "listed\n");

    runCommand("lister", "export", "--keys", keys, directory.resolve("listed.csv")).assertSuccess();

    waitForActions("lister", "peer export OK");
  }

  private static Outcome[] writeRecords(String principal, RouterConfig config, RecordList records) {
    EventLoop loop = NettyNetwork.startEventLoop("test-client");
    try {
      var scheduler = new NettyScheduler(loop);
      var network =
          new NettyNetwork(loop, loop, null, Credentials.load(directory.resolve(principal)));
      var random = new SplittableRandom(1);
      RemoteDirectory ring =
          CompletableFuture.supplyAsync(
                  () ->
                      new RemoteDirectory(
                          scheduler,
                          network,
                          random,
                          List.of(node.getAddress()),
                          TIMEOUT.toNanos()),
                  loop)
              .join();
      await().atMost(TIMEOUT).until(() -> loop.submit(() -> ring.getRing() != null).get());
      return CompletableFuture.supplyAsync(
              () -> Router.forClient(scheduler, network, ring, config, random), loop)
          .thenComposeAsync(router -> router.write(records), loop)
          .join();
    } finally {
      NettyNetwork.stopEventLoop(loop);
    }
  }

  @Test
  void logsCommandsAndTellsAnExportFromAScan() throws Exception {
    addToken("backup", "read");
    addToken("operator", "admin");
    runCommand("operator", "put", "c1", 5, VALUE).assertSuccess();
    runCommand("backup", "export", directory.resolve("export.csv")).assertSuccess();
    runCommand("operator", "delete", "c1").assertSuccess();
    runCommand("operator", "delete", "absent").assertSuccess();
    runCommand("operator", "silent", "--for=0s").assertSuccess();
    runCommand("operator", "maintenance", "node-1", "--for=10m").assertSuccess();
    runCommand("operator", "maintenance", "node-1", "--end").assertSuccess();
    runCommand("operator", "remove", "node-9").assertFailure("node-9");
    try (LumenClient client = connectClient("operator")) {
      assertThat(client.scan()).noneMatch(reading -> new String(reading.key(), UTF_8).equals("c1"));
    }

    waitForActions(
        "operator",
        "peer delete c1 SAVED",
        "peer delete absent SAVED",
        "peer silent OK",
        "peer scan OK",
        "peer maintenance node-1 OK",
        "peer maintenance node-1 --end OK",
        "peer remove node-9 REFUSED");
    waitForActions("admin", "peer init OK");
    assertThat(readActions("backup")).containsOnly("peer auth OK", "peer export OK");
    assertThat(countActions("backup", "peer export OK")).as("lines for 128 ranges").isLessThan(40);
  }

  @ParameterizedTest
  @ValueSource(strings = {"scan", "silent"})
  void logsEachListingOfAPartitionRange(String action) throws Exception {
    String principal = "range-" + action;
    addToken(principal, "read");
    var range = new PartitionRange(5, 5);
    try (LumenClient client = connectClient(principal)) {
      for (int index = 0; index < 20; index++) {
        Stream<?> keys =
            action.equals("scan")
                ? client.scan(range)
                : client.scanSilent(Duration.ofDays(1), "*", range);
        assertThat(keys).doesNotContainNull();
      }
    }

    // A quorum of two homes answers each listing.
    await().atMost(TIMEOUT).until(() -> countActions(principal, "peer " + action + " OK") >= 40);
  }

  @Test
  void logsWhatARoleForbidsOnEachInterface() throws Exception {
    String token = addToken("analyst", "read");

    assertThat(runRedisCli("analyst", token, "METER.DELETE f1 5")).contains("NOPERM");
    assertThat(runRedisCli("analyst", token, "METER.RESET f1 " + GENERATION)).contains("NOPERM");
    assertThat(sendHttp(token, "DELETE", "/v1/meters/f2").status()).isEqualTo(403);
    assertThat(sendHttp(token, "POST", "/v1/meters/f2:reset").status()).isEqualTo(403);
    try (LumenClient client = connectClient("analyst")) {
      assertThatThrownBy(() -> client.delete("f3", 5)).hasMessageContaining("requires the role");
      assertThatThrownBy(() -> client.delete("absent")).hasMessageContaining("requires the role");
    }
    runCommand("analyst", "maintenance", "node-1", "--end").assertFailure("requires the role");

    waitForActions(
        "analyst",
        "resp delete f1 FORBIDDEN",
        "resp reset f1 FORBIDDEN",
        "http delete f2 FORBIDDEN",
        "http reset f2 FORBIDDEN",
        "peer delete f3 FORBIDDEN",
        "peer delete absent FORBIDDEN",
        "peer maintenance FORBIDDEN");
  }

  @Test
  void logsUnknownTokensOnEachInterface() throws Exception {
    String token = "lumen_read_" + "x".repeat(43);
    Path unknown = Files.createDirectory(directory.resolve("unknown"));
    Files.copy(nodeDirectory.resolve("ca.crt"), unknown.resolve("ca.crt"));
    Files.writeString(unknown.resolve("read.token"), token);

    // The username is not logged either, because it may be a misplaced token.
    assertThat(runRedisCli(token, token, "PING")).contains("WRONGPASS");
    assertThat(sendHttp(token, "GET", "/v1/status").status()).isEqualTo(401);
    assertThat(http.get("/v1/status").status()).isEqualTo(401);
    runCommand("unknown", "status").assertFailure("not valid");

    waitForActions(
        "anonymous",
        "resp auth INVALID_TOKEN",
        "http auth INVALID_TOKEN",
        "http auth MISSING_TOKEN",
        "peer auth INVALID_TOKEN");
  }

  @ParameterizedTest
  @ValueSource(strings = {"revoked", "expired"})
  void tokenStopsWorkingOnOpenConnections(String name) throws Exception {
    String otherToken = addToken("beside-" + name, "read");
    boolean isRevoked = name.equals("revoked");
    Instant expiry =
        Instant.ofEpochSecond(Instant.now().getEpochSecond() + (isRevoked ? 3600 : 15));
    new NamedTokenEditor(nodeDirectory).addToken(name, Role.WRITE, expiry, directory.resolve(name));
    reloadNodes("add-token", name);
    String token = readToken(name);
    try (LumenClient client = connectClient(name);
        Socket socket = connectResp(token);
        Socket otherSocket = connectResp(otherToken)) {
      assertThat(client.put(name, 1, new byte[1])).isEqualTo(Outcome.SAVED);
      assertThat(sendHttp(token, "GET", "/v1/meters/" + name).status()).isEqualTo(200);
      assertThat(fetchMetrics())
          .contains(
              "lumen_token_expiry_timestamp_seconds{principal=\"%s\"} %s"
                  .formatted(name, (double) expiry.getEpochSecond()));

      if (isRevoked) {
        runLumen("credentials", "revoke-token", name, "--directory", nodeDirectory).assertSuccess();
        reloadNodes("revoke-token", name);
      }

      assertThat(socket.getInputStream().read()).isEqualTo(-1);
      assertThat(sendHttp(token, "GET", "/v1/meters/" + name).getText()).contains(name, "error");
      assertThat(runRedisCli(name, token, "PING")).contains("WRONGPASS", name);
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () ->
                  assertThatThrownBy(() -> client.put(name, 2, new byte[1]))
                      .isInstanceOf(AuthenticationException.class)
                      .hasMessageContaining(name));
      assertThat(sendCommand(otherSocket, "PING")).isEqualTo("+PONG");
    }
    String result = isRevoked ? "REVOKED_TOKEN" : "EXPIRED_TOKEN";
    waitForActions(name, "resp auth " + result, "http auth " + result, "peer auth " + result);
  }

  private static Socket connectResp(String token) throws IOException {
    Socket socket =
        NodeMetricsClient.createTlsContext(nodeDirectory.resolve("ca.crt"))
            .getSocketFactory()
            .createSocket("127.0.0.1", node.respPort());
    socket.setSoTimeout((int) TIMEOUT.toMillis());
    assertThat(sendCommand(socket, "AUTH " + token)).isEqualTo("+OK");
    return socket;
  }

  private static String sendCommand(Socket socket, String command) throws IOException {
    socket.getOutputStream().write((command + "\r\n").getBytes(UTF_8));
    return new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8)).readLine();
  }
}
