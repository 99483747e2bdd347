package io.lumen.resp;

import static io.lumen.resp.ClientScripts.runProgram;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.lumen.cluster.ClusterOptions;
import io.lumen.cluster.LocalCluster;
import io.lumen.cluster.LocalNode;
import io.lumen.resp.StockClient.Library;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import redis.clients.jedis.CommandArguments;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.RedisClient;
import redis.clients.jedis.RedisClusterClient;

/** Unmodified Redis clients against real node processes. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StockClientsIT {
  private static final int KEY_COUNT = 30;

  private static LocalCluster cluster;
  private static int port;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    ClientScripts.installNodePackages();
    cluster = LocalCluster.start(directory, ClusterOptions.onFreePorts(3));
    port = cluster.getNode("node-0").respPort();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  static Stream<Arguments> provideClients() {
    return Stream.of(Library.values())
        .flatMap(library -> Stream.of(Arguments.of(library, false), Arguments.of(library, true)));
  }

  @ParameterizedTest(name = "{0}, cluster mode: {1}")
  @MethodSource("provideClients")
  void runsEveryMeterCommand(Library library, boolean isCluster) throws IOException {
    try (var client = StockClient.connect(library, isCluster, port)) {
      String key = client + "-a";
      String other = client + "-b";

      assertThat(client.call("METER.GET " + key)).isEqualTo("null");
      assertThat(client.call("METER.PUT " + key + " 9007199254740993 x")).isEqualTo("SAVED");
      assertThat(client.call("METER.PUT " + key + " 1 x")).isEqualTo("SUPERSEDED");
      assertThat(client.call("METER.MPUT " + key + " 9007199254740993 y " + other + " 2 z"))
          .isEqualTo("CONFLICT SAVED");
      assertThat(client.call("METER.PUT " + key + " 9007199254740993 y"))
          .startsWith("error: CONFLICT");
      assertThat(client.call("METER.MGET " + key + " " + other))
          .isEqualTo("9007199254740993 x 2 z");
      assertThat(client.call("GET " + key)).isEqualTo("x");
      assertThat(client.call("EXISTS " + key)).isEqualTo("1");
      assertThat(client.call("METER.LOCATE " + other)).containsPattern("node-. 2.* node-. 2");
      assertThat(client.call("METER.PUT " + key + " 1700000000000:1 new")).isEqualTo("SAVED");
      assertThat(client.call("METER.PUT " + key + " 9007199254740993 x"))
          .startsWith("error: STALE_GENERATION")
          .endsWith("1700000000000:1");
      assertThat(client.call("METER.SILENT 0 3600 COUNT 10000")).matches("\\d+ ?");
      assertThat(client.call("METER.SCAN 0 PARTITIONS 0 0")).startsWith("0");
      assertThat(client.call("SET " + key + " v")).startsWith("error:").contains("METER.PUT");
    }
  }

  @Test
  void lettuceClusterClientGetsNoMultipliedCount() {
    try (var client =
        io.lettuce.core.cluster.RedisClusterClient.create("redis://127.0.0.1:" + port)) {
      var commands = client.connect().sync();

      assertThatThrownBy(commands::dbsize).hasStackTraceContaining("use a standalone client");
      assertThatThrownBy(commands::scan).hasStackTraceContaining("use a standalone client");
    }
  }

  @Test
  void onlyAStandaloneClientScansEachKeyOnce() {
    var address = new HostAndPort("127.0.0.1", port);
    try (var standalone = RedisClient.create(address);
        var clustered = RedisClusterClient.create(address)) {
      standalone.executeCommand(
          new CommandArguments(() -> "METER.PUT".getBytes(UTF_8)).key("scanned").add(1).add("v"));

      assertThat(standalone.scanIteration(2000, "scanned").collect(new ArrayList<>())).hasSize(1);
      assertThatThrownBy(() -> clustered.scanIteration(2000, "scanned").collect(new ArrayList<>()))
          .hasMessageContaining("use a standalone client");
      assertThatThrownBy(clustered::dbSize).hasStackTraceContaining("use a standalone client");
    }
  }

  @Test
  void keepsAcknowledgedWritesThroughARingChangeAndANodeFailure(@TempDir Path directory)
      throws Exception {
    List<StockClient> clients = new ArrayList<>();
    try (var changing = LocalCluster.start(directory, ClusterOptions.onFreePorts(3))) {
      for (Library library : Library.values()) {
        clients.add(StockClient.connect(library, false, changing.getNode("node-0").respPort()));
        clients.add(StockClient.connect(library, true, changing.getNode("node-0").respPort()));
      }
      int sequence = 1;
      writeAndRead(clients, sequence++, Duration.ZERO);

      LocalNode added = changing.addNode();
      Thread joining = Thread.ofVirtual().start(() -> changing.waitUntilVoting(added.name()));
      do {
        writeAndRead(clients, sequence++, Duration.ZERO);
      } while (joining.isAlive());
      changing.waitUntilVoting();
      writeAndRead(clients, sequence++, Duration.ZERO);

      changing.killNodes("node-1");
      writeAndRead(clients, sequence, Duration.ofSeconds(60));
      assertThat(runRedisCli(added.respPort(), "", "DBSIZE"))
          .isEqualTo(clients.size() * KEY_COUNT + "\n");
      String nodes = runRedisCli(added.respPort(), "", "CLUSTER", "NODES");
      assertThat(nodes).contains(":" + added.httpPort() + "@");
    } finally {
      clients.forEach(StockClient::close);
    }
  }

  /** A write may fail for {@code retryTimeout}; a successful reply must always be right. */
  private static void writeAndRead(List<StockClient> clients, int sequence, Duration retryTimeout) {
    for (StockClient client : clients) {
      for (int index = 0; index < KEY_COUNT; index++) {
        String key = client + "-" + index;
        if (sequence > 1) {
          assertThat(callWithRetries(client, "METER.GET " + key, retryTimeout))
              .as(key)
              .isEqualTo("%d v%d", sequence - 1, sequence - 1);
        }
        String write = "METER.PUT %s %d v%d".formatted(key, sequence, sequence);
        assertThat(callWithRetries(client, write, retryTimeout)).as(key).isEqualTo("SAVED");
      }
    }
  }

  private static String callWithRetries(StockClient client, String command, Duration timeout) {
    String reply = client.call(command);
    return timeout.isZero() || !reply.startsWith("error:")
        ? reply
        : await(client + ": " + reply)
            .atMost(timeout)
            .until(() -> client.call(command), retried -> !retried.startsWith("error:"));
  }

  private static String runRedisCli(int respPort, String input, String... arguments)
      throws Exception {
    Stream<String> command = Stream.of("redis-cli", "-p", Integer.toString(respPort));
    return runProgram(input, Stream.concat(command, Stream.of(arguments)).toArray(String[]::new));
  }

  @Test
  void loadsAndScansThroughRedisCli() throws Exception {
    List<String> keys = IntStream.range(0, 3000).mapToObj(index -> "pipe-" + index).toList();
    String commands = keys.stream().map(key -> "METER.PUT " + key + " 1 v\r\n").collect(joining());

    assertThat(runRedisCli(port, commands, "--pipe")).contains("errors: 0, replies: 3000");

    for (LocalNode node : cluster.getNodes()) {
      assertThat(runRedisCli(node.respPort(), "", "--scan", "--pattern", "pipe-*").lines().sorted())
          .isEqualTo(keys.stream().sorted().toList());
    }
    assertThat(runRedisCli(port, "", "-3", "METER.GET", "pipe-7")).isEqualTo("1\nv\n");
  }

  @Test
  void appliesPipelinedCommandsOfOneKeyInOrder() throws Exception {
    var commands = new StringBuilder();
    var expected = new StringBuilder();
    for (int index = 100; index < 1000; index++) {
      String key = "ordered-" + index % 20;
      commands.append("METER.PUT %s %d %d\r\n".formatted(key, index, index));
      commands.append("METER.PUT %s %d x\r\nGET %s\r\n".formatted(key, index - 1, key));
      expected.append("+SAVED\r\n+SUPERSEDED\r\n$3\r\n%d\r\n".formatted(index));
    }

    try (var socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      socket.getOutputStream().write(commands.toString().getBytes(UTF_8));
      socket.shutdownOutput();

      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .isEqualTo(expected.toString());
    }
  }

  /** The delay fills the socket buffers, so that the node has to wait for writability. */
  @ParameterizedTest(name = "readDelayMillis={0}")
  @ValueSource(longs = {0, 1000})
  void sendsLargeRepliesToAClientThatHasClosedItsSendingSide(long readDelayMillis)
      throws Exception {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      String commands =
          "METER.PUT half 1 " + "v".repeat(65_536) + "\r\n" + "GET half\r\n".repeat(400);
      socket.getOutputStream().write(commands.getBytes(UTF_8));
      socket.shutdownOutput();
      Thread.sleep(readDelayMillis);

      assertThat(socket.getInputStream().transferTo(OutputStream.nullOutputStream()))
          .isEqualTo("+SAVED\r\n".length() + 400 * ("$65536\r\n".length() + 65_536 + 2));
    }
  }

  @Test
  void servesOthersWhileAClientDoesNotReadItsReplies() throws Exception {
    try (var client = StockClient.connect(Library.JEDIS, false, port);
        var stalled = new Socket(InetAddress.getLoopbackAddress(), port)) {
      client.call("METER.PUT large 1 " + "v".repeat(65_536));
      // The replies would be 320 MB.
      stalled.getOutputStream().write("GET large\r\n".repeat(5000).getBytes(UTF_8));
      await().atMost(Duration.ofSeconds(60)).until(() -> getBufferedByteCount() >= 32 << 20);

      for (int sequence = 0; sequence < 200; sequence++) {
        assertThat(client.call("METER.PUT busy " + sequence + " v")).isEqualTo("SAVED");
        assertThat(client.call("METER.GET busy")).isEqualTo(sequence + " v");
      }

      assertThat(getBufferedByteCount()).isLessThan(128 << 20);
      stalled.getInputStream().skipNBytes(5000L * ("$65536\r\n".length() + 65_536 + 2));
    }
  }

  private static long getBufferedByteCount() throws Exception {
    return Long.parseLong(findGroup("client_buffer_bytes:(\\d+)", runRedisCli(port, "", "INFO")));
  }

  private static String findGroup(String regex, String text) {
    Matcher matcher = Pattern.compile(regex, Pattern.DOTALL).matcher(text);
    assertThat(matcher.find()).as(regex).isTrue();
    return matcher.group(1);
  }

  @Test
  void runsTheExamplesOfTheManual(@TempDir Path directory) throws Exception {
    String java = ProcessHandle.current().info().command().orElseThrow();
    String classPath = System.getProperty("java.class.path");

    assertThat(runProgram(readExample("redis-cli"), "sh")).isEqualTo("SAVED\n42\n7.5\n");
    assertThat(runProgram(readExample("Swapping a meter"), "sh"))
        .matches("SAVED\nSAVED\nSTALE_GENERATION .* 1767225600000:1\\s+");
    assertThat(runProgram(readExample("redis-py"), StockClient.PYTHON)).contains("42 7.5");
    assertThat(runProgram(readExample("node-redis"), "node", "--input-type=module"))
        .contains("42 7.5");
    for (String heading : List.of("Jedis", "Lettuce")) {
      Path source = Files.writeString(directory.resolve(heading + ".java"), readExample(heading));
      assertThat(runProgram("", java, "-cp", classPath, source.toString())).contains("42, 7.5");
    }
  }

  /** Returns the code under the heading, with this cluster's port and a key of its own. */
  private static String readExample(String heading) throws IOException {
    String manual = Files.readString(Path.of("../docs/clients/resp.md"));
    return findGroup("## " + heading + "\n.*?```\\w+\n(.*?)```", manual)
        .replace("7401", Integer.toString(port))
        .replace("meter-1", "example-" + heading.replace(' ', '-'));
  }
}
