package io.lumen.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.lumen.cluster.ClusterOptions;
import io.lumen.cluster.LocalCluster;
import io.lumen.cluster.LocalNode;
import io.lumen.network.Address;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "start",
    description = {
      "Start detached nodes, create the ring, and wait until all vote.",
      "Node i is node-i, in rack-(i mod 3), with its log in D/node-i.log. On an existing D, this"
          + " reuses the first options and starts the nodes that are not running."
    },
    sortOptions = false,
    footer = {
      "%nExamples:",
      "  lumen cluster start --directory data --nodes 9",
      "  lumen cluster start --directory data --only node-4",
      "  lumen cluster start --directory data --nodes 40 --first-index 40 --total-nodes 120 \\",
      "      --host 10.0.0.2 --seeds 10.0.0.1:7400 --credentials credentials"
    })
final class ClusterStartCommand implements Runnable {
  private static final List<String> LAYOUT_OPTIONS =
      List.of(
          "--nodes",
          "--port",
          "--host-per-node",
          "--profile",
          "--host",
          "--first-index",
          "--total-nodes",
          "--seeds",
          "--rack",
          "--node-option",
          "--credentials",
          "--plaintext");

  @Spec CommandSpec command;

  @Option(
      names = "--directory",
      required = true,
      paramLabel = "D",
      description = "Holds the data directories, the logs and cluster.json.")
  Path directory;

  @Option(names = "--nodes", paramLabel = "N", description = "The node count. Default: 3.")
  int nodeCount = 3;

  @Option(
      names = "--port",
      paramLabel = "P",
      description = "Node i has the peer port P+3i, RESP on the next, then HTTP. Default: 7400.")
  int port = 7400;

  @Option(names = "--host-per-node", description = "Give each node its own 127.1.y.z address.")
  boolean isHostPerNode;

  @Option(
      names = "--profile",
      paramLabel = "PROFILE",
      description = "default, or small for hundreds of lightly loaded nodes on one machine.")
  String profile = ClusterOptions.DEFAULT_PROFILE;

  @Option(names = "--only", paramLabel = "NAME", description = "Start only this node; may repeat.")
  List<String> selectedNames = List.of();

  @Option(names = "--no-wait", description = "Do not wait until the nodes vote.")
  boolean isWaitSkipped;

  @Option(
      names = "--node-option",
      paramLabel = "OPTION",
      description = "Pass an option to every node, as in --node-option=--eviction-delay=10m.")
  List<String> nodeArguments = List.of();

  @Option(
      names = "--host",
      paramLabel = "H",
      converter = HostConverter.class,
      description = "The nodes' address. Default: loopback.")
  String host = ClusterOptions.DEFAULT_HOST;

  @Option(
      names = "--total-nodes",
      paramLabel = "N",
      description =
          "Start one share of a cluster of N nodes. The share with node-0 creates the ring.")
  @Nullable Integer totalCount;

  @Option(
      names = "--first-index",
      paramLabel = "I",
      description = "The index of this share's first node, which has port P. Default: 0.")
  int firstIndex;

  @Option(
      names = "--seeds",
      paramLabel = "HOST:PORT",
      split = ",",
      description = "Peer ports of nodes in other shares.")
  List<Address> seeds = List.of();

  @Option(names = "--rack", paramLabel = "R", description = "The rack of all nodes of this share.")
  @Nullable String rack;

  @Mixin CredentialOptions credentials;
  @Mixin WaitOptions waitOptions;
  @Mixin Output output;

  @Override
  public void run() {
    LocalCluster cluster = LocalCluster.exists(directory) ? openCluster() : createCluster();
    cluster.setProgress(output::printProgress);
    cluster.setTimeout(waitOptions.timeout);
    String[] names = selectedNames.toArray(String[]::new);
    cluster.startNodes(names);
    cluster.initializeRing();
    if (!isWaitSkipped) {
      cluster.waitUntilVoting(names);
    }
    printSummary(cluster);
  }

  private LocalCluster openCluster() {
    List<String> ignoredOptions =
        LAYOUT_OPTIONS.stream()
            .filter(command.commandLine().getParseResult()::hasMatchedOption)
            .toList();
    if (!ignoredOptions.isEmpty()) {
      output.printProgress(
          "%s exists and keeps its first options; ignoring %s"
              .formatted(directory, String.join(", ", ignoredOptions)));
    }
    return LocalCluster.open(directory);
  }

  private LocalCluster createCluster() {
    if (!selectedNames.isEmpty()) {
      throw new CommandException(
          "--only needs an existing cluster, but " + directory + " has none");
    }
    if (totalCount == null && (firstIndex != 0 || !seeds.isEmpty() || rack != null)) {
      throw new CommandException("--first-index, --seeds and --rack require --total-nodes");
    }
    ClusterOptions.Share share =
        totalCount == null ? null : new ClusterOptions.Share(firstIndex, totalCount, seeds, rack);
    credentials.loadForClient(); // A wrong directory must not be stored with the cluster.
    String profileName = profile.toLowerCase(Locale.ROOT);
    return LocalCluster.create(
        directory,
        new ClusterOptions(nodeCount, host, port, isHostPerNode, profileName, share, nodeArguments)
            .withCredentials(credentials.directory, credentials.isPlaintext));
  }

  private void printSummary(LocalCluster cluster) {
    List<LocalNode> nodes = cluster.getNodes();
    List<LocalNode> running = nodes.stream().filter(LocalNode::isRunning).toList();
    LocalNode seed = (running.isEmpty() ? nodes : running).getFirst();
    Path credentialsDirectory = cluster.getOptions().findCredentialsDirectory();
    boolean isTls = credentialsDirectory != null && !cluster.getOptions().usesPlaintext();
    ObjectNode json =
        Output.createObject()
            .put("directory", cluster.getDirectory().toString())
            .put("node_count", nodes.size())
            .put("running_count", running.size())
            .put("seed", seed.getAddress().toString());
    output.printResult(
        json,
        () ->
            """
            %d of %d nodes are running in %s.
              Seed:         --seed %s%s
              RESP:         redis-cli -h %s -p %d%s
              Status page:  %s://%s/"""
                .formatted(
                    running.size(),
                    nodes.size(),
                    cluster.getDirectory(),
                    seed.getAddress(),
                    credentialsDirectory == null
                        ? ""
                        : " --credentials " + credentialsDirectory + (isTls ? "" : " --plaintext"),
                    seed.host(),
                    seed.respPort(),
                    (isTls ? " --tls --cacert " + credentialsDirectory + "/ca.crt" : "")
                        + (credentialsDirectory == null ? "" : " --askpass"),
                    isTls ? "https" : "http",
                    new Address(seed.host(), seed.httpPort())));
  }
}
