package io.lumen.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.lumen.network.Address;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Starts {@code lumen node} processes on this JVM's runtime and class path. */
final class NodeLauncher {
  private static final String MAIN_CLASS = "io.lumen.cli.LumenCommand";
  private static final int LOG_TAIL_BYTES = 4096;
  private static final int LOG_TAIL_LINES = 10;

  private final ClusterOptions options;
  private final List<String> javaCommand = new ArrayList<>();

  NodeLauncher(ClusterOptions options) {
    this.options = options;
    javaCommand.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    javaCommand.addAll(readJvmOptions("common"));
    javaCommand.addAll(readJvmOptions("node-" + options.profile()));
    javaCommand.add("-Djava.library.path=" + System.getProperty("java.library.path"));
    // Nodes share this JVM's class path, and so its AOT cache.
    ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
        .filter(option -> option.matches("(-XX:AOTCache|--add-modules)=.*"))
        .forEach(javaCommand::add);
    Pattern.compile("\\s+")
        .splitAsStream(System.getenv().getOrDefault("LUMEN_JAVA_OPTIONS", ""))
        .filter(option -> !option.isEmpty())
        .forEach(javaCommand::add);
    javaCommand.addAll(List.of("-cp", System.getProperty("java.class.path"), MAIN_CLASS));
  }

  private static List<String> readJvmOptions(String name) {
    String resource = "/jvm/" + name + ".options";
    try (InputStream input = NodeLauncher.class.getResourceAsStream(resource)) {
      String text = new String(requireNonNull(input, resource).readAllBytes(), UTF_8);
      return text.lines()
          .filter(line -> line.startsWith("-"))
          .map(line -> line.replace("\"", ""))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Starts the node in a session of its own, so that it outlives this process and its terminal. */
  LocalNode startProcess(LocalNode node, List<Address> seeds) {
    // setsid does not fork unless it leads a process group, so the pid is that of the JVM.
    List<String> command = new ArrayList<>(List.of("setsid"));
    command.addAll(javaCommand);
    command.addAll(List.of("node", "--name", node.name(), "--rack", node.rack()));
    command.addAll(List.of("--data-directory", node.dataDirectory()));
    command.addAll(List.of("--host", node.host(), "--port", Integer.toString(node.peerPort())));
    command.addAll(List.of("--seeds", seeds.stream().map(Address::toString).collect(joining(","))));
    command.addAll(List.of("--profile", options.profile()));
    command.addAll(options.nodeArguments());
    var builder =
        new ProcessBuilder(command)
            .redirectInput(new File("/dev/null"))
            .redirectOutput(Redirect.appendTo(node.getLogPath().toFile()))
            .redirectErrorStream(true);
    if (options.findCredentialsDirectory() != null) {
      // Each node needs its own file, so an inherited value must not apply.
      builder.environment().put("LUMEN_AUDIT_LOG", node.dataDirectory() + ".audit.log");
    }
    if (options.nodeCount() > LocalCluster.MAX_STARTING_COUNT) {
      // Nodes that outnumber the cores would have to warm up one group after another.
      builder.environment().putIfAbsent("LUMEN_WARM_UP", "0");
    }
    try {
      return node.withProcess(builder.start().pid());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the node's log file name and last lines, for an error message. */
  static String describeLogTail(LocalNode node) {
    try (InputStream input = Files.newInputStream(node.getLogPath())) {
      input.skipNBytes(Math.max(0, Files.size(node.getLogPath()) - LOG_TAIL_BYTES));
      List<String> lines = new String(input.readAllBytes(), UTF_8).lines().toList();
      return lines.stream()
          .skip(Math.max(0, lines.size() - LOG_TAIL_LINES))
          .collect(joining("\n  ", node.getLogPath() + " ends with:\n  ", ""));
    } catch (IOException e) {
      return "its log is unreadable: " + e;
    }
  }
}
