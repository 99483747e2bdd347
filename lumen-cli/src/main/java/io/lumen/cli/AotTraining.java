package io.lumen.cli;

import io.lumen.cluster.FreePorts;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/**
 * The run whose classes and method profiles {@code bin/create-aot-cache} stores: nodes, the load
 * generator and the short commands. Its arguments are a credentials directory and a scratch one.
 */
public final class AotTraining {
  private static final Duration LOAD_DURATION = Duration.ofSeconds(12);
  private static final Duration CATCH_UP_DURATION = Duration.ofSeconds(3);
  private static final Duration CUTOFF_LEAD = Duration.ofSeconds(20);
  private static final List<String> PROTOCOLS = List.of("java", "resp", "resp_batch", "http");
  private static final int EXPORT_ROUND_COUNT = 3;

  private AotTraining() {}

  public static void main(String[] arguments) throws IOException {
    var credentials = new CredentialOptions();
    credentials.directory = Path.of(arguments[0]);
    LumenCommand.createCommandLine().getUsageMessage();
    try (var cluster =
        new ScratchCluster(Path.of(arguments[1]), FreePorts.reserve(3), credentials)) {
      cluster.startNodes();
      cluster.runCommand(new PutCommand(), "key", "1", "value");
      cluster.runCommand(new GetCommand(), "key");
      cluster.runCommand(new StatusCommand());
      long time = Instant.now().plus(CUTOFF_LEAD).getEpochSecond();
      boolean hasCutoff = tryCommand(cluster, new CutoffCommand.Create(), "--at=" + time);
      PROTOCOLS.forEach(protocol -> runBench(cluster, protocol));
      WarmUp.runLoad(cluster, System.nanoTime() + LOAD_DURATION.toNanos());
      if (hasCutoff) {
        trainCutoff(cluster, time, Path.of(arguments[1], "export.csv").toString());
      }
      cluster.restartFirstNode();
      WarmUp.runLoad(cluster, System.nanoTime() + CATCH_UP_DURATION.toNanos());
    }
    System.exit(0);
  }

  /**
   * Without these branches in the profiles, every node would recompile its write path at the time
   * of its first cut-off.
   */
  private static void trainCutoff(ScratchCluster cluster, long time, String exportFile) {
    do {
      runBench(cluster, "java");
    } while (Instant.now().getEpochSecond() <= time + 1);
    if (tryCommand(cluster, new CutoffCommand.Close(), Long.toString(time))) {
      for (int round = 0; round < EXPORT_ROUND_COUNT; round++) {
        cluster.runCommand(new ExportCommand(), "--cutoff=" + time, exportFile);
        cluster.runCommand(new ExportCommand(), "--match=*[0-8]", exportFile);
      }
    }
  }

  /** Runs {@code lumen bench} for one second. */
  private static void runBench(ScratchCluster cluster, String protocol) {
    cluster.runCommand(
        new BenchCommand(),
        "--protocol=" + protocol,
        "--write-rate=60000",
        "--duration=1",
        "--jitter=0",
        "--meters=4000");
  }

  /** A slow or small machine may refuse the cut-off, and then gets a cache without its profiles. */
  private static boolean tryCommand(ScratchCluster cluster, Object command, String... arguments) {
    try {
      cluster.runCommand(command, arguments);
      return true;
    } catch (CommandException e) {
      System.err.println("Training without a cut-off: " + e.getMessage());
      return false;
    }
  }
}
