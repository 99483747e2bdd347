package io.lumen.cluster;

import static java.util.Objects.requireNonNull;
import static java.util.function.Predicate.not;
import static java.util.stream.Collectors.joining;

import io.lumen.client.AdminClient;
import io.lumen.client.ClientOptions;
import io.lumen.client.LumenException;
import io.lumen.network.Address;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Node processes on this machine, with their data, logs and {@code cluster.json} in one directory.
 *
 * <pre>{@code
 * try (var cluster = LocalCluster.start(directory, ClusterOptions.onFreePorts(3));
 *     var client = LumenClient.connect(cluster.getClientOptions())) {
 *   cluster.killNodes("node-1");
 *   cluster.startNodes("node-1");
 *   cluster.waitUntilVoting();
 * }
 * }</pre>
 *
 * <p>Methods that take names act on every node when given none. The processes are detached, and
 * outlive this JVM unless they are stopped. Thread-safe: all state is in {@code cluster.json}.
 * Failures throw {@link ClusterException}.
 */
public final class LocalCluster implements AutoCloseable {
  /** How long a wait may make no progress before it fails. */
  public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(120);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  static final int MAX_STARTING_COUNT =
      Math.max(Ring.RACK_COUNT, Runtime.getRuntime().availableProcessors());

  private final Path directory;
  private final ClusterFile file;
  private final ClusterOptions options;
  private final Thread exitHook = new Thread(this::killOnExit, "lumen-cluster-exit");
  private volatile boolean isExiting;
  private volatile boolean isTemporary;
  private volatile Consumer<String> progress = message -> {};
  private volatile Duration timeout = DEFAULT_TIMEOUT;

  private LocalCluster(Path directory) {
    this.directory = directory;
    file = new ClusterFile(directory);
    options = file.read().options();
  }

  /**
   * Starts a cluster that ends with {@link #close} or with this JVM, and waits until all nodes
   * vote. If that fails, the nodes are killed.
   */
  public static LocalCluster start(Path directory, ClusterOptions options) {
    return start(create(directory, options));
  }

  /** As {@link #start}, but the directory is deleted when the cluster ends. */
  public static LocalCluster startTemporary(Path directory, ClusterOptions options) {
    LocalCluster cluster = create(directory, options);
    cluster.isTemporary = true;
    return start(cluster);
  }

  private static LocalCluster start(LocalCluster cluster) {
    Runtime.getRuntime().addShutdownHook(cluster.exitHook);
    try {
      cluster.startNodes();
      cluster.initializeRing();
      cluster.waitUntilVoting();
      return cluster;
    } catch (RuntimeException e) {
      cluster.close();
      throw e;
    }
  }

  /** Creates a cluster with no node running. A directory that has one keeps its first options. */
  public static LocalCluster create(Path directory, ClusterOptions options) {
    try {
      Path realDirectory = Files.createDirectories(directory).toRealPath();
      var file = new ClusterFile(realDirectory);
      if (!file.exists()) {
        ClusterFile.Content content = file.describeCluster(options);
        MachineCapacity.checkMachine(realDirectory, options.profile(), content.nodes());
        file.createIfAbsent(content);
      }
      return new LocalCluster(realDirectory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Opens the cluster of an existing directory. */
  public static LocalCluster open(Path directory) {
    try {
      return new LocalCluster(directory.toRealPath());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns whether the directory holds a cluster. */
  public static boolean exists(Path directory) {
    return new ClusterFile(directory).exists();
  }

  /** Sets the receiver of progress messages during waits; by default they are discarded. */
  public void setProgress(Consumer<String> progress) {
    this.progress = progress;
  }

  /** Sets how long a wait may make no progress before it fails. */
  public void setTimeout(Duration timeout) {
    this.timeout = timeout;
  }

  public Path getDirectory() {
    return directory;
  }

  public ClusterOptions getOptions() {
    return options;
  }

  /** Returns the named nodes, running or not, with their current pids. */
  public List<LocalNode> getNodes(String... names) {
    List<LocalNode> nodes = file.read().nodes();
    return names.length == 0
        ? nodes
        : Stream.of(names).distinct().map(name -> findNode(nodes, name)).toList();
  }

  public LocalNode getNode(String name) {
    return getNodes(name).getFirst();
  }

  private LocalNode findNode(List<LocalNode> nodes, String name) {
    return nodes.stream()
        .filter(node -> node.name().equals(name))
        .findFirst()
        .orElseThrow(() -> new ClusterException(directory + " has no node named '" + name + "'"));
  }

  /** Returns settings whose seeds are all nodes, the running ones first. */
  public ClientOptions getClientOptions() {
    List<LocalNode> nodes = getNodes();
    return ClientOptions.forSeeds(
            Stream.concat(nodes.stream().filter(LocalNode::isRunning), nodes.stream())
                .map(LocalNode::getAddress)
                .distinct()
                .toList())
        .withCredentials(options.loadClientCredentials());
  }

  /**
   * Starts those of the nodes that are not running, and waits until their peer ports listen. A
   * removed node whose directory was deleted would join again, so it starts only if it is named.
   */
  public void startNodes(String... names) {
    List<LocalNode> stopped = getNodes(names).stream().filter(not(LocalNode::isRunning)).toList();
    MachineCapacity.checkMachine(directory, options.profile(), stopped);
    List<LocalNode> empty =
        names.length == 0 && file.read().initialized()
            ? stopped.stream().filter(not(LocalCluster::hasDataFiles)).toList()
            : List.of();
    launchNodes(stopped.stream().filter(not(empty::contains)).toList());
    if (!empty.isEmpty()) {
      try (var admin = new AdminClient(getClientOptions())) {
        Optional<Ring> ring = findRing(admin);
        launchNodes(
            empty.stream()
                .filter(node -> ring.filter(it -> isRemoved(it, node.name())).isEmpty())
                .toList());
      }
    }
  }

  private static boolean hasDataFiles(LocalNode node) {
    String[] fileNames = node.getDataPath().toFile().list();
    return fileNames != null && fileNames.length > 0;
  }

  private void launchNodes(List<LocalNode> stopped) {
    var launcher = new NodeLauncher(options);
    Deque<LocalNode> queued = new ArrayDeque<>(stopped);
    List<LocalNode> starting = new ArrayList<>();
    List<LocalNode> exited = new ArrayList<>();
    // Starting more JVMs at once than there are cores would starve the heartbeats of the others.
    pollUntilDone(
        () -> {
          starting.removeIf(
              node -> node.isRunning() ? NodeProbes.isListening(node) : exited.add(node));
          List<String> batch = new ArrayList<>();
          while (!queued.isEmpty() && starting.size() + batch.size() < MAX_STARTING_COUNT) {
            batch.add(queued.remove().name());
          }
          if (!batch.isEmpty()) {
            file.update(content -> startProcesses(content, batch, launcher));
            starting.addAll(getNodes(batch.toArray(String[]::new)));
          }
          int listeningCount = stopped.size() - queued.size() - starting.size();
          return starting.isEmpty()
              ? ""
              : "%d of %d nodes started".formatted(listeningCount, stopped.size());
        });
    exited.forEach(this::checkRemoved);
  }

  private ClusterFile.Content startProcesses(
      ClusterFile.Content content, List<String> names, NodeLauncher launcher) {
    if (isExiting) {
      throw new ClusterException("the JVM is exiting; no node was started");
    }
    List<Address> seeds = selectSeeds(content.nodes());
    List<LocalNode> nodes = new ArrayList<>(content.nodes());
    nodes.replaceAll(
        node ->
            names.contains(node.name()) && !node.isRunning()
                ? launcher.startProcess(node, seeds)
                : node);
    return content.withNodes(nodes);
  }

  /** Returns the configured seeds, the first node of each rack, and some nodes that are running. */
  private List<Address> selectSeeds(List<LocalNode> nodes) {
    ClusterOptions.Share share = options.share();
    Stream<LocalNode> localSeeds =
        Stream.concat(
            nodes.stream().limit(Ring.RACK_COUNT),
            nodes.stream().filter(LocalNode::isRunning).limit(Ring.RACK_COUNT));
    return Stream.concat(
            share == null ? Stream.empty() : share.seeds().stream(),
            localSeeds.map(LocalNode::getAddress))
        .distinct()
        .toList();
  }

  /** Starts one more node, in the next rack; it joins by itself, and may not vote yet. */
  public synchronized LocalNode addNode() {
    LocalNode node = options.describeNode(getNodes().size(), directory.toString());
    file.update(
        content ->
            content.withNodes(Stream.concat(content.nodes().stream(), Stream.of(node)).toList()));
    startNodes(node.name());
    return getNode(node.name());
  }

  /** Creates the first ring once all nodes have met, unless there was one or another share does. */
  public void initializeRing() {
    ClusterOptions.Share share = options.share();
    ClusterFile.Content content = file.read();
    if (content.initialized() || (share != null && share.firstIndex() > 0)) {
      return;
    }
    int nodeCount = share == null ? content.nodes().size() : share.totalCount();
    try (var admin = new AdminClient(getClientOptions())) {
      pollUntilDone(
          () -> {
            content.nodes().stream().filter(not(LocalNode::isRunning)).forEach(this::checkRemoved);
            try {
              if (findRing(admin).isEmpty()) {
                admin.initialize(nodeCount);
              }
              return "";
            } catch (AdminClient.RefusedException | LumenException e) {
              return "creating the ring: " + e.getMessage();
            }
          });
    }
    file.update(latest -> new ClusterFile.Content(latest.nodes(), latest.options(), true));
  }

  /** Returns the ring, if one of the first seeds that answer has it. */
  public static Optional<Ring> findRing(AdminClient admin) {
    try {
      return Optional.of(admin.getTopology().ring());
    } catch (AdminClient.RefusedException | LumenException noRing) {
      return Optional.empty();
    }
  }

  /** Waits until the nodes vote. One that is not running is a failure, unless it was removed. */
  public void waitUntilVoting(String... names) {
    List<LocalNode> pending = new ArrayList<>(getNodes(names));
    int nodeCount = pending.size();
    try (var admin = new AdminClient(getClientOptions())) {
      pollUntilDone(
          () -> {
            List<LocalNode> exited = pending.stream().filter(not(LocalNode::isRunning)).toList();
            exited.forEach(this::checkRemoved);
            pending.removeAll(exited);
            Map<LocalNode, CompletableFuture<String>> reasons = new HashMap<>();
            pending.forEach(node -> reasons.put(node, NodeProbes.askReadiness(admin, node)));
            pending.removeIf(node -> requireNonNull(reasons.get(node)).join().isEmpty());
            return pending.isEmpty()
                ? ""
                : "%d of %d nodes vote; %s: %s"
                    .formatted(
                        nodeCount - pending.size(),
                        nodeCount,
                        pending.getFirst().name(),
                        requireNonNull(reasons.get(pending.getFirst())).join());
          });
    }
  }

  /** Throws, with the end of its log, unless the node exited because an operator removed it. */
  private void checkRemoved(LocalNode node) {
    try (var admin = new AdminClient(getClientOptions())) {
      if (findRing(admin).filter(ring -> isRemoved(ring, node.name())).isEmpty()) {
        throw new ClusterException(
            node.name() + " is not running; " + NodeLauncher.describeLogTail(node));
      }
    }
    progress.accept(node.name() + " was removed from the cluster, and stays stopped");
  }

  private static boolean isRemoved(Ring ring, String name) {
    return ring.getMembers().stream().noneMatch(member -> member.name().equals(name))
        && ring.getFormerMembers().stream()
            .filter(member -> member.transition() == Member.Transition.REMOVING)
            .anyMatch(member -> member.name().equals(name));
  }

  /**
   * Stops nodes gracefully with SIGTERM, paused ones included, and waits until they have exited.
   */
  public void stopNodes(String... names) {
    List<LocalNode> nodes = getNodes(names);
    Processes.sendSignal("TERM", nodes);
    Processes.sendSignal("CONT", nodes);
    waitUntilExited(nodes);
  }

  /** Sends SIGKILL to all the nodes at once, and waits until they have exited. */
  public void killNodes(String... names) {
    List<LocalNode> nodes = getNodes(names);
    Processes.sendSignal("KILL", nodes);
    waitUntilExited(nodes);
  }

  /** Freezes nodes with SIGSTOP. */
  public void pauseNodes(String... names) {
    Processes.sendSignal("STOP", getNodes(names));
  }

  /** Wakes paused nodes with SIGCONT. */
  public void resumeNodes(String... names) {
    Processes.sendSignal("CONT", getNodes(names));
  }

  /** Stops a node gracefully, starts it, and waits until it votes. */
  public void restartNode(String name) {
    stopNodes(name);
    startNodes(name);
    waitUntilVoting(name);
  }

  /** Kills a node and deletes its data directory; {@link #startNodes} then starts it empty. */
  public void eraseNode(String name) {
    killNodes(name);
    deleteTree(getNode(name).getDataPath());
  }

  /** Deletes a directory and its content, if it exists. Symbolic links are not followed. */
  public static void deleteTree(Path root) {
    if (!Files.exists(root)) {
      return;
    }
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void waitUntilExited(List<LocalNode> nodes) {
    pollUntilDone(
        () -> {
          List<LocalNode> running = nodes.stream().filter(LocalNode::isRunning).toList();
          return running.isEmpty() ? "" : "waiting for " + describeNames(running) + " to exit";
        });
  }

  private static String describeNames(Collection<LocalNode> nodes) {
    int shownCount = 3;
    return nodes.stream().limit(shownCount).map(LocalNode::name).collect(joining(", "))
        + (nodes.size() > shownCount ? " and " + (nodes.size() - shownCount) + " more" : "");
  }

  private void pollUntilDone(Supplier<String> operation) {
    new ProgressPoller(POLL_INTERVAL, timeout, progress).pollUntilDone(operation);
  }

  private void killOnExit() {
    isExiting = true;
    if (file.exists()) {
      // The update waits for a start in progress to record its pids.
      file.update(content -> content);
      close();
    }
  }

  /** Kills every node and keeps the data unless it is temporary. Safe in a shutdown hook. */
  @Override
  public synchronized void close() {
    if (file.exists()) {
      killNodes();
      if (isTemporary) {
        deleteTree(directory);
      }
    }
  }
}
