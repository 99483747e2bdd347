package io.lumen.cli;

import static io.lumen.cli.CommandResult.runLumen;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.cluster.FreePorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** Help texts, and the failures that need no cluster. */
class UsageTest {
  @TempDir Path directory;

  static Stream<String> listCommandNames() {
    return listCommands(LumenCommand.createCommandLine())
        .map(command -> command.getCommandSpec().qualifiedName());
  }

  private static Stream<CommandLine> listCommands(CommandLine command) {
    return Stream.concat(
        Stream.of(command),
        command.getSubcommands().values().stream().flatMap(UsageTest::listCommands));
  }

  private static CommandResult runLine(String line) {
    return runLumen((Object[]) line.strip().split(" +"));
  }

  @ParameterizedTest
  @MethodSource("listCommandNames")
  void showsHelpWithExample(String name) {
    CommandResult result = runLine(name.substring("lumen".length()) + " --help").assertSuccess();

    assertThat(result.output())
        .startsWith("Usage: " + name)
        .containsPattern("(?s)Example.*" + name);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          stats                                                    | Did you mean: lumen status
          cluster                                                  | Missing required subcommand
          status --seed nowhere                                    | address must be HOST:PORT
          put meter-1 one 1                                        | VERSION must be SEQUENCE or GENERATION:SEQUENCE
          init --nodes 2                                           | --nodes must be at least 3
          recover                                                  | --accept-data-loss
          remove node-1 --timeout soon                             | but got 'soon'
          cluster stop --directory DIR                             | holds no cluster.json
          cluster stop --directory DIR/missing                     | no such file or directory
          cluster start --directory DIR --nodes 2                  | its node count is 2
          cluster start --directory DIR --port 65530               | --port 65530
          cluster start --directory DIR --profile tiny             | but is 'tiny'
          cluster start --directory DIR --only node-1              | --only needs an existing
          cluster start --directory DIR --first-index 3            | require --total-nodes
          cluster start --directory DIR --first-index 3 --total-nodes 6 | requires --seeds
          cluster start --directory DIR --nodes 20000 --port 1100  | too small for 20000 nodes
          node --rack r --data-directory DIR                       | --name
          node --name ../a --rack r --data-directory DIR           | --name must be 1 to 63
          node --name a --rack r/1 --data-directory DIR            | --rack must be 1 to 63
          node --name a --rack r --data-directory DIR --port 65534 | --port must be 1 to 65533
          node --name a --rack r --data-directory DIR --memory-limit 1x | but got '1x'
          node --name a --rack r --data-directory DIR --memory-limit 200g | at most 131072m
          node --name a --rack r --data-directory DIR --host [::1]:7400 | without a port
          node --name a --rack r --data-directory DIR --bind [::1  | but is '[::1'
          status --seed [::1:7400                                  | but is '[::1'
          node --config DIR/missing                                | no such file or directory
          """)
  void refusesBadInputAndCreatesNothing(String line, String expectedMessage) {
    CommandResult result = runLine(line.replace("DIR", directory.toString()));

    assertThat(result.assertFailure(expectedMessage).output()).isEmpty();
    assertThat(directory).isEmptyDirectory();
  }

  @ParameterizedTest
  @ValueSource(strings = {"status", "verify", "remove node-1", "get meter-1"})
  void namesUnreachableSeed(String line) {
    String seed = "127.0.0.1:" + FreePorts.reserve(1);

    CommandResult result = runLine(line + " --json --seed " + seed);

    assertThat(result.assertFailure(seed, "refused").errors()).hasLineCount(1);
    assertThat(result.output()).isEmpty();
  }

  @Test
  void waitsForTheSeedOfANewClusterUntilTheTimeout() {
    String seed = "127.0.0.1:" + FreePorts.reserve(1);

    CommandResult result = runLine("init --nodes 3 --timeout 1s --json --seed " + seed);

    assertThat(result.assertFailure("no progress for 1 s", seed, "refused").output()).isEmpty();
  }

  @Test
  void startsNothingWhenPortIsTaken() throws IOException {
    int port = FreePorts.reserve(9);
    try (var _ = new ServerSocket(port + 7, 1, InetAddress.getLoopbackAddress())) {
      runLumen("cluster", "start", "--directory", directory, "--port", port)
          .assertFailure("node-2 cannot listen on 127.0.0.1:" + (port + 7));
    }

    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void readsConfigFileBelowCommandLine() throws IOException {
    Path file = directory.resolve("lumen.conf");
    Files.writeString(
        file,
        """
        \uFEFF# A comment.\r
        name = from-file \r
        rack=rack-1
        data-directory = /var/lib/lumen
        seeds = 127.0.0.1:1, 127.0.0.1:2
        memory-limit = 1.5GiB
        eviction-delay = 90s
        port = 1
        """);
    CommandLine parser = LumenCommand.createCommandLine();

    parser.parseArgs("node", "--port", "9", "--config", file.toString());

    NodeCommand node = parser.getSubcommands().get("node").getCommand();
    assertThat(node.name).isEqualTo("from-file");
    assertThat(node.port).isEqualTo(9);
    assertThat(node.seeds).hasSize(2);
    assertThat(node.memoryLimitBytes).isEqualTo(3L << 29);
    assertThat(node.evictionDelay).isEqualTo(Duration.ofSeconds(90));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "node --name a --rack r --data-directory d --host",
        "node --name a --rack r --data-directory d --bind",
        "cluster start --directory d --host",
        "credentials create --host"
      })
  void removesBracketsOfIpv6Host(String line) {
    String[] arguments = (line + " [fd00::2]").split(" ", -1);

    List<CommandLine> commands =
        LumenCommand.createCommandLine().parseArgs(arguments).asCommandLineList();

    Object value =
        commands.getLast().getCommandSpec().findOption(arguments[arguments.length - 2]).getValue();
    assertThat(value).isIn("fd00::2", List.of("fd00::2"));
  }

  @Test
  void refusesUnknownSetting() throws IOException {
    Path file = Files.writeString(directory.resolve("lumen.conf"), "memory_limit = 1g\n");

    runLumen("node", "--config", file).assertFailure("unknown setting 'memory_limit'");
  }

  @Test
  void refusesVariableReferenceInSetting() throws IOException {
    Path file = Files.writeString(directory.resolve("lumen.conf"), "data-directory = d${x}\n");

    runLumen("node", "--config", file).assertFailure("'data-directory'", "not expanded");
  }
}
