package io.lumen.faults;

import static io.lumen.cli.CommandResult.runProcess;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.cli.CommandResult;
import io.lumen.cli.Facility;
import io.lumen.cli.LumenCommand;
import io.lumen.cluster.FreePorts;
import io.lumen.cluster.LocalNode;
import io.lumen.protocol.Outcome;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Floods of connections, host names and exit codes. Names come from a private hosts file. */
class ConnectionFaultIT extends ClusterTestBase {
  private static final Path CHECKOUT = Path.of(System.getProperty("lumen.checkout"));
  private static final int FLOOD_CONNECTION_COUNT = 1_100;

  /** Exits with 0 if one JVM reaches a seed whose name has changed from a dead address. */
  static final class AddressChangeProgram {
    private static final int MAX_ATTEMPT_COUNT = 10;

    public static void main(String[] arguments) throws Exception {
      Path hostsFile = Path.of(System.getenv("HOSTS_FILE"));
      assertThat(LumenCommand.createCommandLine().execute(arguments)).isNotZero();
      Files.writeString(hostsFile, "127.0.0.1 moving.test\n");
      for (int count = 0; count < MAX_ATTEMPT_COUNT; count++) {
        Thread.sleep(1_000);
        if (LumenCommand.createCommandLine().execute(arguments) == 0) {
          return;
        }
      }
      throw new AssertionError("The old address is still in use");
    }
  }

  static final class HeapExhaustionProgram {
    public static void main(String[] arguments) {
      System.out.println(new long[1 << 30].length);
    }
  }

  private ProcessBuilder createProcess(String hosts, Object... arguments) throws IOException {
    Path hostsFile = Files.writeString(Files.createTempFile(directory, "hosts", ""), hosts);
    ProcessBuilder builder = createLumenProcess(arguments);
    builder.command().add(2, "-Djdk.net.hosts.file=" + hostsFile);
    builder.environment().put("HOSTS_FILE", hostsFile.toString());
    return builder;
  }

  private static ProcessBuilder replaceMain(
      ProcessBuilder builder, Class<?> type, String... options) {
    Collections.replaceAll(builder.command(), LumenCommand.class.getName(), type.getName());
    builder.command().addAll(2, List.of(options));
    return builder;
  }

  private Process startProcess(ProcessBuilder builder) throws IOException {
    Process process =
        builder
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("process.log").toFile())
            .start();
    closeAfterTest((AutoCloseable) () -> process.destroyForcibly().waitFor());
    return process;
  }

  private static String exchangeLine(Socket socket, String request) throws IOException {
    socket.setSoTimeout((int) TIMEOUT.toMillis());
    socket.getOutputStream().write(toBytes(request));
    return new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8)).readLine();
  }

  @Test
  void nodeServesPeersAndStorageWithMoreConnectionsThanDescriptors() throws Exception {
    startCluster(3);
    LocalNode node = cluster.getNode("node-0");
    cluster.stopNodes(node.name());
    ProcessBuilder builder =
        createLumenProcess(
            "node",
            "--name=" + node.name(),
            "--rack=" + node.rack(),
            "--port=" + node.peerPort(),
            "--data-directory=" + node.dataDirectory());
    builder.command().addAll(0, List.of("sh", "-c", "ulimit -n 1024 && exec \"$@\"", "sh"));
    Process process = startProcess(builder);
    waitUntil(() -> Files.readString(directory.resolve("process.log")).contains("is voting"));

    List<Socket> respSockets = new ArrayList<>();
    for (int count = 0; count < FLOOD_CONNECTION_COUNT; count++) {
      respSockets.add(closeAfterTest(new Socket(node.host(), node.respPort())));
      closeAfterTest(new Socket(node.host(), node.peerPort()));
    }

    assertThat(exchangeLine(respSockets.getFirst(), "PING\r\n")).isEqualTo("+PONG");
    assertThat(exchangeLine(respSockets.getLast(), "")).contains("max number of clients");
    Socket httpSocket = closeAfterTest(new Socket(node.host(), node.httpPort()));
    assertThat(exchangeLine(httpSocket, "GET /health/ready HTTP/1.1\r\nHost: localhost\r\n\r\n"))
        .contains("200");
    cluster.killNodes("node-2");
    cluster.restartNode("node-1");
    writeKeys(1);
    // 40 MiB, which need new log segments.
    for (int sequence = 0; sequence < 640; sequence++) {
      assertThat(client.put("large", sequence, new byte[1 << 16])).isEqualTo(Outcome.SAVED);
    }
    assertThat(process.isAlive()).isTrue();
  }

  @Test
  void clientsAndNodesUseEveryAddressOfASeedName() throws Exception {
    startCluster(3);
    String hosts = "127.0.0.201 seeds.test\n127.0.0.202 seeds.test\n127.0.0.1 seeds.test\n";
    String seed = "seeds.test:" + cluster.getNode("node-0").peerPort();

    runProcess(createProcess(hosts, "status", "--seed=" + seed)).assertSuccess();
    startProcess(
        createProcess(
            hosts,
            "node",
            "--name=node-3",
            "--rack=rack-0",
            "--port=" + FreePorts.reserve(3),
            "--seeds=" + seed,
            "--data-directory=" + directory.resolve("node-3")));
    waitForMembers("node-0", "node-1", "node-2", "node-3");
  }

  private ProcessBuilder createAddressChangeProcess() throws IOException {
    startCluster(3);
    String seed = "moving.test:" + cluster.getNode("node-0").peerPort();
    ProcessBuilder builder = createProcess("127.0.0.201 moving.test\n", "status", "--seed=" + seed);
    return replaceMain(builder, AddressChangeProgram.class);
  }

  @Test
  void lumenProcessFollowsAChangedAddress() throws Exception {
    runProcess(createAddressChangeProcess()).assertSuccess();
  }

  /** The system's resolver reads the hosts file, which is mounted in a private namespace. */
  @Test
  void applicationFollowsAChangedAddressDespiteTheDefaultNameCache() throws Exception {
    ProcessBuilder check = CommandResult.createProcess("sh", "-c", "unshare -rm true");
    Facility.MOUNTS.assumeSuccess(runProcess(check));
    ProcessBuilder builder = createAddressChangeProcess();
    builder
        .command()
        .replaceAll(it -> it.startsWith("-Djdk.net.hosts") ? "-Dsun.net.inetaddr.ttl=30" : it);
    String script = "mount --bind \"$HOSTS_FILE\" /etc/hosts && exec \"$@\"";
    builder.command().addAll(0, List.of("unshare", "-rm", "sh", "-c", script, "sh"));

    runProcess(builder).assertSuccess();
  }

  @Test
  void serviceRestartsANodeWhoseHostDoesNotResolve() throws Exception {
    ProcessBuilder builder =
        createProcess(
            "", "node", "--name=a", "--rack=a", "--host=a.test", "--data-directory=" + directory);

    assertRestarted(runProcess(builder).assertFailure("cannot be resolved"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"default", "small"})
  void serviceRestartsANodeWhoseHeapIsExhausted(String profile) throws Exception {
    Path options =
        CHECKOUT.resolve("lumen-cli/src/main/resources/jvm/node-" + profile + ".options");

    CommandResult result =
        runProcess(replaceMain(createLumenProcess(), HeapExhaustionProgram.class, "@" + options));

    assertThat(result.output()).contains("OutOfMemoryError");
    assertRestarted(result);
  }

  private static void assertRestarted(CommandResult result) throws IOException {
    assertThat(Files.readAllLines(CHECKOUT.resolve("packaging/lumen.service")))
        .contains("Restart=on-failure", "SuccessExitStatus=143", "RestartPreventExitStatus=2 3");
    assertThat(result.exitCode()).isNotIn(0, 143, 2, 3);
  }
}
