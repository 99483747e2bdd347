package io.lumen.faults;

import static io.lumen.cli.CommandResult.runLumen;
import static io.lumen.cli.CommandResult.runProcess;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.cli.CommandResult;
import io.lumen.cli.LumenCommand;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Arguments, settings and output that a command must take exactly, or refuse. */
class ArgumentsIT extends ClusterTestBase {
  /** Runs the command with {@code suffix} appended in a shell. */
  private static CommandResult runInShell(String suffix, Object... arguments) throws Exception {
    ProcessBuilder builder = createLumenProcess(arguments);
    builder.command().addAll(0, List.of("sh", "-c", "exec \"$@\" " + suffix, "sh"));
    builder.environment().put("LC_ALL", "C.UTF-8");
    return runProcess(builder);
  }

  @Test
  void refusesAnArgumentThatIsNotUtf8ButNotTheReplacementCharacter() throws Exception {
    runInShell("\"$(printf 'M\\374ller')\"", "get", "--help").assertFailure("not valid UTF-8");
    runInShell("\"$(printf 'M\\357\\277\\275ller')\"", "get", "--help").assertSuccess();
  }

  @Test
  void failsIfItsOutputCannotBeWritten() throws Exception {
    runInShell(">/dev/full", "credentials", "create", "--directory", directory.resolve("new"))
        .assertFailure("output is incomplete");
  }

  @Test
  void exportToDevStdoutKeepsTheFileThatTheShellAppendsTo() throws Exception {
    startCluster(3);
    Path file = Files.writeString(directory.resolve("exports.csv"), "earlier export\n");
    String seed = "--seed=" + cluster.getNode("node-0").getAddress();

    runInShell(">>'" + file + "'", "export", "/dev/stdout", "--format=csv", seed).assertSuccess();

    assertThat(file).content().startsWith("earlier export\nkey,sequence,value");
  }

  @Test
  void exportToDevStdoutRefusesTheJsonSummary() throws Exception {
    // If --json were accepted, the missing --format would end the command before it connects.
    runInShell(">'" + directory.resolve("output") + "'", "export", "/dev/stdout", "--json")
        .assertFailure("--json needs a FILE");
  }

  @Test
  void refusesAnEmptyDataDirectory() throws Exception {
    // The invalid name ends the command if the empty path is accepted.
    Path config =
        Files.writeString(directory.resolve("lumen.conf"), "name=.\nrack=a\ndata-directory=\n");

    CommandResult result =
        runLumen("node", "--config", config).assertFailure("--data-directory", "path is empty");

    assertThat(result.exitCode()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"moved", "plaintext"})
  void switchThatIsAlsoInTheFileIsOn(String name) throws Exception {
    Path config =
        Files.writeString(
            directory.resolve("lumen.conf"),
            "name=a\nrack=a\ndata-directory=data\n" + name + "=true\n");

    var parsed =
        LumenCommand.createCommandLine()
            .parseArgs("node", "--config", config.toString(), "--" + name);

    assertThat(parsed.subcommand().matchedOptionValue("--" + name, false)).isTrue();
  }
}
