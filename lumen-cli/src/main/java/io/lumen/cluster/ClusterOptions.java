package io.lumen.cluster;

import io.lumen.network.Address;
import io.lumen.ring.Ring;
import io.lumen.security.Credentials;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The layout of a {@link LocalCluster}. It is stored with the cluster and reused on every start.
 *
 * @param nodeCount the number of nodes that the first start creates on this machine
 * @param port the peer port of the first node; each node takes three consecutive ports
 * @param hostPerNode whether each node gets its own loopback address instead of {@code host}
 * @param profile {@code default} or {@code small}
 * @param share this machine's part of a larger cluster, or null if it runs all nodes
 * @param nodeArguments further arguments of every {@code lumen node} process
 */
public record ClusterOptions(
    int nodeCount,
    String host,
    int port,
    boolean hostPerNode,
    String profile,
    @Nullable Share share,
    List<String> nodeArguments) {
  public static final String DEFAULT_HOST = "127.0.0.1";
  public static final String DEFAULT_PROFILE = "default";
  public static final String SMALL_PROFILE = "small";

  static final int PORTS_PER_NODE = 3;
  private static final String CREDENTIALS_ARGUMENT = "--credentials=";
  private static final String PLAINTEXT_ARGUMENT = "--plaintext";
  private static final int MAX_PORT = 65_535;
  private static final int HOSTS_PER_SUBNET = 250;

  /** How many nodes can be added to a cluster on free ports without leaving its reservation. */
  private static final int SPARE_NODE_COUNT = 16;

  /**
   * One machine's part of a larger cluster. The share with {@code firstIndex} 0 creates the ring.
   *
   * @param seeds peer ports of the cluster; if empty, the first nodes of this share
   * @param rack the rack of every node of this share, or null to assign racks by index
   */
  public record Share(int firstIndex, int totalCount, List<Address> seeds, @Nullable String rack) {}

  /** Checks the options. */
  public ClusterOptions {
    nodeArguments = List.copyOf(nodeArguments);
    int firstIndex = share == null ? 0 : share.firstIndex();
    int totalCount = share == null ? nodeCount : share.totalCount();
    checkOption(nodeCount >= 1, "--nodes must be positive, but is %d", nodeCount);
    checkOption(
        totalCount >= Ring.RACK_COUNT,
        "a cluster needs at least one node in each of 3 racks, but its node count is %d",
        totalCount);
    checkOption(
        firstIndex >= 0 && (long) firstIndex + nodeCount <= totalCount,
        "--first-index %d and --nodes %d must lie within --total-nodes %d",
        firstIndex,
        nodeCount,
        totalCount);
    checkOption(
        share == null || firstIndex == 0 || !share.seeds().isEmpty(),
        "--first-index %d requires --seeds",
        firstIndex);
    checkOption(
        port >= 1 && port + (long) PORTS_PER_NODE * nodeCount - 1 <= MAX_PORT,
        "--port %d and --nodes %d need ports outside 1 to 65535; each node takes 3",
        port,
        nodeCount);
    checkOption(
        profile.equals(DEFAULT_PROFILE) || profile.equals(SMALL_PROFILE),
        "--profile must be default or small, but is '%s'",
        profile);
    checkOption(
        !hostPerNode || host.equals(DEFAULT_HOST), "--host-per-node excludes --host %s", host);
  }

  private static void checkOption(boolean isValid, String format, Object... values) {
    if (!isValid) {
      throw new IllegalArgumentException(format.formatted(values));
    }
  }

  /** Returns options for a whole cluster on loopback, with the default profile. */
  public static ClusterOptions onPort(int nodeCount, int port) {
    return new ClusterOptions(
        nodeCount, DEFAULT_HOST, port, false, DEFAULT_PROFILE, null, List.of());
  }

  /** As {@link #onPort}, on free ports that stay reserved while this JVM runs. */
  public static ClusterOptions onFreePorts(int nodeCount) {
    return onPort(nodeCount, FreePorts.reserve(PORTS_PER_NODE * (nodeCount + SPARE_NODE_COUNT)));
  }

  public ClusterOptions withHostPerNode() {
    return new ClusterOptions(nodeCount, host, port, true, profile, share, nodeArguments);
  }

  public ClusterOptions withSmallProfile() {
    return new ClusterOptions(
        nodeCount, host, port, hostPerNode, SMALL_PROFILE, share, nodeArguments);
  }

  /** Returns a copy that passes these arguments to every node, such as its eviction delay. */
  public ClusterOptions withNodeArguments(String... arguments) {
    return new ClusterOptions(
        nodeCount, host, port, hostPerNode, profile, share, List.of(arguments));
  }

  /** Returns a copy whose nodes have these credentials, if any. Call it after the other methods. */
  public ClusterOptions withCredentials(@Nullable Path directory, boolean isPlaintext) {
    List<String> arguments = new ArrayList<>(nodeArguments);
    if (directory != null) {
      arguments.add(CREDENTIALS_ARGUMENT + directory.toAbsolutePath());
      if (isPlaintext) {
        arguments.add(PLAINTEXT_ARGUMENT);
      }
    }
    return withNodeArguments(arguments.toArray(String[]::new));
  }

  public @Nullable Path findCredentialsDirectory() {
    return nodeArguments.stream()
        .filter(argument -> argument.startsWith(CREDENTIALS_ARGUMENT))
        .map(argument -> Path.of(argument.substring(CREDENTIALS_ARGUMENT.length())))
        .findFirst()
        .orElse(null);
  }

  public boolean usesPlaintext() {
    return nodeArguments.contains(PLAINTEXT_ARGUMENT);
  }

  @Nullable Credentials loadClientCredentials() {
    Path directory = findCredentialsDirectory();
    return directory == null ? null : Credentials.load(directory, usesPlaintext());
  }

  /** Returns the description of this machine's node number {@code localIndex}, not yet started. */
  LocalNode describeNode(int localIndex, String directory) {
    int index = localIndex + (share == null ? 0 : share.firstIndex());
    String name = "node-" + index;
    String rack =
        share != null && share.rack() != null ? share.rack() : "rack-" + index % Ring.RACK_COUNT;
    // No node gets 127.0.0.1, the source address of clients, so packet filters can tell them apart.
    String nodeHost =
        hostPerNode
            ? "127.1.%d.%d".formatted(index / HOSTS_PER_SUBNET, index % HOSTS_PER_SUBNET + 1)
            : host;
    var address = new Address(nodeHost, port + PORTS_PER_NODE * localIndex);
    return new LocalNode(name, rack, directory + "/" + name, address, 0, "");
  }
}
