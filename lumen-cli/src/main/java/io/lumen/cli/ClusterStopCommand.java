package io.lumen.cli;

import io.lumen.cluster.LocalCluster;
import io.lumen.cluster.LocalNode;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "stop",
    description = "Stop the nodes of a directory gracefully, and keep their data.",
    footer = {"%nExample:", "  lumen cluster stop --directory data"})
final class ClusterStopCommand implements Runnable {
  @Mixin Output output;
  @Mixin WaitOptions waitOptions;

  @Option(
      names = "--directory",
      required = true,
      paramLabel = "D",
      description = "The directory given to 'cluster start'.")
  Path directory;

  @Option(names = "--only", paramLabel = "NAME", description = "Stop only this node; may repeat.")
  List<String> selectedNames = List.of();

  @Override
  public void run() {
    LocalCluster cluster = LocalCluster.open(directory);
    cluster.setProgress(output::printProgress);
    cluster.setTimeout(waitOptions.timeout);
    String[] names = selectedNames.toArray(String[]::new);
    long runningCount = cluster.getNodes(names).stream().filter(LocalNode::isRunning).count();
    cluster.stopNodes(names);
    output.printResult(
        Output.createObject().put("stopped_count", runningCount),
        () -> "Stopped %d nodes; the data stays in %s.".formatted(runningCount, directory));
  }
}
