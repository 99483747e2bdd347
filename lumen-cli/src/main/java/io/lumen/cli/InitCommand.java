package io.lumen.cli;

import io.lumen.client.AdminClient;
import io.lumen.cluster.LocalCluster;
import io.lumen.ring.Ring;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "init",
    description = {
      "Create the first ring, once.",
      "Waits until exactly N nodes in three racks have met. Later nodes join by starting."
    },
    footer = {"%nExample:", "  lumen init --nodes 9 --seed 127.0.0.1:7400"})
final class InitCommand implements Runnable {
  @Mixin ConnectionOptions connection;
  @Mixin Output output;
  @Mixin WaitOptions waitOptions;

  @Option(names = "--nodes", required = true, paramLabel = "N", description = "The node count.")
  int nodeCount;

  @Override
  public void run() {
    if (nodeCount < Ring.RACK_COUNT) {
      throw new CommandException("--nodes must be at least 3, but is " + nodeCount);
    }
    try (AdminClient admin = connection.connectAdmin()) {
      waitOptions.pollRequest(output, () -> requestRing(admin));
    }
    output.printResult(
        Output.createObject().put("node_count", nodeCount),
        () -> "Created the ring with " + nodeCount + " nodes.");
  }

  private String requestRing(AdminClient admin) {
    try {
      admin.initialize(nodeCount);
      return "";
    } catch (AdminClient.RefusedException e) {
      if (LocalCluster.findRing(admin).isPresent()) {
        throw e;
      }
      return String.valueOf(e.getMessage());
    }
  }
}
