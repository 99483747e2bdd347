package io.lumen.cli;

import io.lumen.cluster.FreePorts;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;

/**
 * The run whose classes and method profiles {@code bin/create-aot-cache} stores: nodes, the load
 * generator and the short commands. Its arguments are a credentials directory and a scratch one.
 */
public final class AotTraining {
  private static final Duration LOAD_DURATION = Duration.ofSeconds(12);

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
      WarmUp.runBench(cluster, "--write-rate=60000");
      WarmUp.runLoad(cluster, System.nanoTime() + LOAD_DURATION.toNanos());
    }
    System.exit(0);
  }
}
