package io.lumen.cli;

import io.lumen.bench.GatewayCredentials;
import io.lumen.client.AdminClient;
import io.lumen.client.ClientOptions;
import io.lumen.cluster.LocalCluster;
import io.lumen.credentials.CredentialsWriter;
import io.lumen.network.Address;
import io.lumen.node.ListenerConfig;
import io.lumen.node.NodeConfig;
import io.lumen.node.NodeProcess;
import io.lumen.node.Profile;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Five nodes inside this JVM, whose data is deleted at the end. They listen on random loopback
 * addresses and know only each other, so they meet no real cluster. They have their own tokens.
 */
final class ScratchCluster implements AutoCloseable {
  /** The second round of each cycle also has clients of the gateways. */
  static final int ROUNDS_PER_CYCLE = 2;

  private static final Duration START_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  /** The fewest nodes that have three replica sets, which relaying needs. */
  private static final List<String> RACKS = List.of("a", "b", "c", "a", "a");

  private static final Duration HALF_ROUND = Duration.ofMillis(450);

  /** Long enough for hedges and partial replies. */
  private static final Duration STALL = Duration.ofMillis(120);

  private final Path directory;
  private final @Nullable Path nodeCredentialsDirectory;
  private final CredentialOptions credentials = new CredentialOptions();
  private final List<Address> addresses;
  private final List<NodeProcess> nodes = new ArrayList<>();

  ScratchCluster(Path directory, int port, CredentialOptions nodeCredentials) {
    this.directory = directory;
    nodeCredentialsDirectory = nodeCredentials.directory;
    credentials.isPlaintext = nodeCredentials.isPlaintext;
    var random = ThreadLocalRandom.current();
    String subnet = "127." + random.nextInt(128, 255) + "." + random.nextInt(256) + ".";
    addresses =
        IntStream.rangeClosed(1, RACKS.size())
            .mapToObj(number -> new Address(subnet + number, port))
            .toList();
  }

  /** Starts the nodes, creates their ring, and waits until they vote. */
  void startNodes() throws IOException {
    if (nodeCredentialsDirectory != null) {
      credentials.directory = directory.resolve("credentials");
      CredentialsWriter.createScratchCluster(nodeCredentialsDirectory, credentials.directory);
    }
    while (nodes.size() < addresses.size()) {
      nodes.add(startNode(nodes.size()));
    }
    long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
    var options = ClientOptions.forSeeds(addresses).withCredentials(credentials.loadForClient());
    try (var admin = new AdminClient(options)) {
      while (!tryInitialize(admin)) {
        waitForNextPoll(deadlineNanos);
      }
    }
    while (!nodes.stream().allMatch(NodeProcess::isVoting)) {
      waitForNextPoll(deadlineNanos);
    }
  }

  private NodeProcess startNode(int index) throws IOException {
    Address address = addresses.get(index);
    String name = "scratch-" + index;
    var config =
        new NodeConfig(
            name,
            RACKS.get(index),
            address,
            addresses,
            Profile.DEFAULT,
            false,
            false,
            NodeConfig.DEFAULT_EVICTION_DELAY,
            0);
    var listener =
        new ListenerConfig(
            address.host(), address.port(), credentials.directory, credentials.isPlaintext, null);
    // One node gets the code of the parallel phases compiled, if a real one can use it.
    int workerCount = index == 0 && Runtime.getRuntime().availableProcessors() > 1 ? 1 : 0;
    return NodeProcess.startScratch(config, listener, directory.resolve(name), workerCount);
  }

  /** Restarts the node with workers, which replays its log and catches up in the background. */
  void restartFirstNode() throws IOException {
    nodes.getFirst().close();
    nodes.set(0, startNode(0));
  }

  private boolean tryInitialize(AdminClient admin) {
    try {
      admin.initialize(addresses.size());
      return true;
    } catch (AdminClient.RefusedException notAllMet) {
      return false;
    }
  }

  private static void waitForNextPoll(long deadlineNanos) {
    if (System.nanoTime() - deadlineNanos > 0) {
      throw new CommandException(
          "the scratch nodes did not vote within " + START_TIMEOUT.toSeconds() + " s");
    }
    LockSupport.parkNanos(POLL_INTERVAL.toNanos());
  }

  /** Runs a {@link ScratchLoad} for about one second, in which one node stalls. */
  void runLoadRound(int round) throws IOException {
    try (var load = new ScratchLoad(round)) {
      load.startRouters(addresses, credentials.loadForClient());
      if (round % ROUNDS_PER_CYCLE == 1) {
        load.startGatewayClients(
            addresses,
            credentials.directory == null
                ? null
                : new GatewayCredentials(credentials.directory, credentials.isPlaintext));
      }
      LockSupport.parkNanos(HALF_ROUND.toNanos());
      nodes.get(round % nodes.size()).blockEventLoop(STALL);
      LockSupport.parkNanos(HALF_ROUND.toNanos());
    }
  }

  /** Runs a command against these nodes, and discards its output; throws if it fails. */
  void runCommand(Object command, String... arguments) {
    List<String> allArguments = new ArrayList<>(List.of(arguments));
    allArguments.add("--seed=" + addresses.getFirst());
    allArguments.add("--plaintext=" + credentials.isPlaintext);
    if (credentials.directory != null) {
      allArguments.add("--credentials=" + credentials.directory);
    }
    var errors = new StringWriter();
    int exitCode =
        LumenCommand.createCommandLine(command)
            .setOut(new PrintWriter(Writer.nullWriter()))
            .setErr(new PrintWriter(errors))
            .execute(allArguments.toArray(String[]::new));
    if (exitCode != 0) {
      throw new CommandException(errors.toString().strip());
    }
  }

  @Override
  public void close() {
    nodes.forEach(NodeProcess::close);
    LocalCluster.deleteTree(directory);
  }
}
