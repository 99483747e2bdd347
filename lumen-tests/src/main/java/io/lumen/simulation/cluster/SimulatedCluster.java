package io.lumen.simulation.cluster;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import io.lumen.allocation.RingChanges;
import io.lumen.allocation.TokenAllocator;
import io.lumen.network.Address;
import io.lumen.protocol.Frame;
import io.lumen.protocol.Versions;
import io.lumen.repair.CatchUp;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import io.lumen.routing.RemoteDirectory;
import io.lumen.routing.Router;
import io.lumen.routing.RouterConfig;
import io.lumen.simulation.SimulatedEndpoint;
import io.lumen.simulation.SimulatedNetwork;
import io.lumen.simulation.SimulatedProcess;
import io.lumen.simulation.SimulatedThread;
import io.lumen.simulation.Simulation;
import io.lumen.storage.RecordStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Production nodes and clients on one simulated network, with the checks that observe them. */
public final class SimulatedCluster {
  /** The tokens per node of a ring that release 0.1.0 created. Its replica sets overlap. */
  public static final int OVERLAPPING_TOKEN_COUNT = 4;

  private static final int PEER_PORT = 7400;
  private static final int MAX_SEEDS = 12;
  private static final RouterConfig FORWARDING_CONFIG = RouterConfig.DEFAULT.withMaxDirectLinks(0);
  private static final long POLL_NANOS = MILLISECONDS.toNanos(50);
  private static final long LIVENESS_TIMEOUT_NANOS = MINUTES.toNanos(2);

  private final ClusterSettings settings;
  private final Simulation simulation;
  private final SimulatedNetwork network;
  private final List<SimulatedNode> nodes = new ArrayList<>();
  private final List<Gateway> clients = new ArrayList<>();
  private final Map<Gateway, Supplier<List<Address>>> knownAddresses = new HashMap<>();
  private final Map<Gateway, RemoteDirectory> directories = new HashMap<>();
  private final List<NodeListener> listeners = new ArrayList<>();
  private final Meters meters = new Meters();
  private final RingHistory rings;
  private final DurabilityChecker durability;
  private final ReplicaChecker replicas;
  private final AvailabilityChecker availability;
  private final SavedValueChecker savedValues = new SavedValueChecker(this);
  private final CapacityObserver capacity = new CapacityObserver(this);
  private final CheckedRequests requests;
  private final Operator operator;
  private final Map<String, Long> counters = new TreeMap<>();
  private final List<RecordStore> offHeapStores = new ArrayList<>();
  private int minSplitRecordCount = CatchUp.MIN_SPLIT_RECORD_COUNT;
  private int addressCount;
  private int inboundHandshakeCount;
  private boolean rotatesSeeds;
  private int minDeferralClientCount = RouterConfig.DEFAULT.minDeferralClientCount();

  /** Starts {@code nodeCount} nodes, initializes their ring, and returns once all vote. */
  public SimulatedCluster(long seed, int nodeCount, ClusterSettings settings) {
    this(seed, nodeCount, settings, TokenAllocator.TOKENS_PER_NODE);
  }

  /** The same, with {@code tokensPerNode} replica sets for each node of the first ring. */
  public SimulatedCluster(long seed, int nodeCount, ClusterSettings settings, int tokensPerNode) {
    this(seed, nodeCount, settings, tokensPerNode, Versions.CURRENT.supportedFeatureLevel());
  }

  /** The same, with first nodes that support at most {@code featureLevel}. */
  SimulatedCluster(
      long seed, int nodeCount, ClusterSettings settings, int tokensPerNode, int featureLevel) {
    this.settings = settings;
    simulation = new Simulation(seed);
    network = new SimulatedNetwork(simulation);
    if (settings.storage().isOffHeap()) {
      network.useDirectReceiveBuffer();
    }
    var evictions = new EvictionChecker(this);
    rings = new RingHistory(this, evictions);
    durability = new DurabilityChecker(this);
    replicas = new ReplicaChecker(this);
    availability = new AvailabilityChecker(this);
    requests = new CheckedRequests(this);
    operator = new Operator(this);
    listeners.addAll(List.of(capacity, evictions, rings, replicas, savedValues, availability));
    if (settings.isTraced()) {
      listeners.add(new RequestTracer());
    }
    for (int index = 0; index < nodeCount; index++) {
      addNode("rack-" + index % Ring.RACK_COUNT).setSupportedFeatureLevel(featureLevel);
    }
    nodes.forEach(SimulatedNode::start);
    if (tokensPerNode == TokenAllocator.TOKENS_PER_NODE) {
      operator.initialize(nodeCount);
    } else {
      List<Member> members =
          nodes.stream().map(it -> new Member(it.getName(), it.getRack(), it.getDiskId())).toList();
      operator.announceFirstRing(RingChanges.create(members, tokensPerNode, featureLevel));
    }
    waitUntilStable();
  }

  /** Starts a cluster whose first nodes support at most {@code featureLevel}. */
  static SimulatedCluster startAtFeatureLevel(long seed, int nodeCount, int featureLevel) {
    return new SimulatedCluster(
        seed, nodeCount, ClusterSettings.DEFAULT, TokenAllocator.TOKENS_PER_NODE, featureLevel);
  }

  /** Adds a node with an empty disk, and does not start it. */
  public SimulatedNode addNode(String rack) {
    String name = "node-" + nodes.size();
    nodes.add(new SimulatedNode(this, name, rack, createAddress(name)));
    return nodes.getLast();
  }

  /** Lists a new machine with the name of {@code node} instead of it; {@code node} may run on. */
  SimulatedNode addReplacement(SimulatedNode node) {
    var replacement =
        new SimulatedNode(this, node.getName(), node.getRack(), createAddress(node.getName()));
    nodes.set(nodes.indexOf(node), replacement);
    return replacement;
  }

  /**
   * Starts a client. Every second one forwards all its requests, as a client of a large cluster
   * does.
   */
  public Gateway addClient() {
    return clients.size() % 2 == 0 ? addDirectClient() : addForwardingClient();
  }

  public Gateway addDirectClient() {
    return addClient(RouterConfig.DEFAULT);
  }

  public Gateway addForwardingClient() {
    return addClient(FORWARDING_CONFIG);
  }

  /** Starts a client process, and returns once it knows the ring. */
  Gateway addClient(RouterConfig config) {
    RemoteDirectory directory = startClient(config);
    waitUntil("the client knows a ring", () -> directory.getRing() != null);
    return clients.getLast();
  }

  /** Starts a client that the workload, the faults and the availability check do not use. */
  Gateway startUnlistedClient(RouterConfig config) {
    startClient(config);
    return clients.removeLast();
  }

  /** Starts a new client in place of one whose process has ended, and does not wait for it. */
  void replaceClient(Gateway client, boolean isDirect) {
    clients.remove(client);
    startClient(isDirect ? RouterConfig.DEFAULT : FORWARDING_CONFIG);
  }

  /** Replaces {@link CatchUp#MIN_SPLIT_RECORD_COUNT} for the nodes that start later. */
  void setMinSplitRecordCount(int recordCount) {
    minSplitRecordCount = recordCount;
  }

  int getMinSplitRecordCount() {
    return minSplitRecordCount;
  }

  /** Sets {@link RouterConfig#minDeferralClientCount} for the clients that start later. */
  public void setMinDeferralClientCount(int clientCount) {
    minDeferralClientCount = clientCount;
  }

  /** Spreads the clients that start later over the seeds, as a Java client's random order does. */
  public void enableSeedRotation() {
    rotatesSeeds = true;
  }

  /** Makes every node report this many handshakes in progress. Simulated ones take no time. */
  public void setInboundHandshakeCount(int handshakeCount) {
    inboundHandshakeCount = handshakeCount;
  }

  int getInboundHandshakeCount() {
    return inboundHandshakeCount;
  }

  private RemoteDirectory startClient(RouterConfig config) {
    SimulatedProcess process = network.startProcess(createAddress("client-" + clients.size()));
    SimulatedThread thread = process.createThread("event-loop");
    SimulatedEndpoint endpoint = process.createEndpoint(thread);
    List<Address> seeds = new ArrayList<>(getSeeds());
    Collections.rotate(seeds, rotatesSeeds ? clients.size() : 0);
    var directory =
        new RemoteDirectory(
            thread, endpoint, simulation.createRandom(), seeds, config.timeoutNanos());
    var router =
        Router.forClient(
            thread,
            endpoint,
            directory,
            settings.applyTo(config).withMinDeferralClientCount(minDeferralClientCount),
            simulation.createRandom());
    registerClient(new Gateway(router, thread), directory);
    return directory;
  }

  /** Starts a Java client with several workers, and returns once it knows the ring. */
  Gateway addJavaClient() {
    var process =
        new JavaClientProcess(
            this, network.startProcess(createAddress("client-" + clients.size())));
    registerClient(process.getGateway(), process.client.getDirectory());
    return clients.getLast();
  }

  private void registerClient(Gateway client, RemoteDirectory directory) {
    clients.add(client);
    directories.put(client, directory);
    List<Address> seeds = getSeeds();
    knownAddresses.put(
        client,
        () ->
            Stream.concat(
                    seeds.stream(),
                    Stream.ofNullable(directory.getRing())
                        .flatMap(it -> it.getMembers().stream())
                        .map(it -> directory.findAddress(it.diskId())))
                .toList());
  }

  /** Returns whether the client has had a healthy link to a node whose address it knows. */
  boolean reachesKnownNode(Gateway client, long sinceNanos) {
    List<Address> known = requireNonNull(knownAddresses.get(client)).get();
    return getRunningNodes().stream()
        .map(SimulatedNode::getAddress)
        .anyMatch(
            it ->
                known.contains(it) && network.isHealthySince(client.getAddress(), it, sinceNanos));
  }

  boolean knowsRing(Gateway client) {
    return requireNonNull(directories.get(client)).getRing() != null;
  }

  /**
   * Replaces each client that cannot find the cluster, because no node runs at any of its seeds or
   * at any address in its ring, and returns their number.
   */
  long replaceOrphanedClients() {
    List<Address> live = getRunningNodes().stream().map(SimulatedNode::getAddress).toList();
    List<Gateway> orphans =
        clients.stream()
            .filter(it -> Collections.disjoint(live, requireNonNull(knownAddresses.get(it)).get()))
            .toList();
    for (Gateway orphan : orphans) {
      availability.checkOrphanedClient(orphan);
      orphan.thread().getProcess().kill();
      clients.remove(orphan);
      addClient();
    }
    return orphans.size();
  }

  /** Unmaps the off-heap tables of all runs, after which the cluster must not be used. */
  void releaseMemory() {
    offHeapStores.forEach(RecordStore::close);
  }

  /** A killed node keeps its table until {@link #releaseMemory}, because checks may read it. */
  void addOffHeapStore(RecordStore store) {
    offHeapStores.add(store);
  }

  /** Returns an address that was never used. */
  public Address createAddress(String host) {
    return new Address(host, PEER_PORT + addressCount++);
  }

  /** Runs until {@code condition} holds at one of the polls, or else fails LIVENESS. */
  public void waitUntil(String description, BooleanSupplier condition) {
    if (!pollUntil(condition, LIVENESS_TIMEOUT_NANOS)) {
      Invariant.LIVENESS.check(false, "timed out until %s; %s", description, describeNodes());
    }
  }

  /** Runs until {@code condition} holds at one of the polls; returns false after the timeout. */
  public boolean pollUntil(BooleanSupplier condition, long timeoutNanos) {
    long deadlineNanos = simulation.getNanos() + timeoutNanos;
    while (!condition.getAsBoolean()) {
      if (simulation.getNanos() >= deadlineNanos) {
        return false;
      }
      simulation.runFor(POLL_NANOS);
    }
    return true;
  }

  /** Runs until a request is answered, and returns the answer. */
  public <T> T join(CompletableFuture<T> future) {
    boolean isAnswered = simulation.runUntil(future::isDone, LIVENESS_TIMEOUT_NANOS);
    Invariant.LIVENESS.check(isAnswered, "a request has no answer");
    return future.join();
  }

  public void waitUntilStable() {
    waitUntil("every node votes in a stable ring", this::isStable);
  }

  /** Returns whether the ring is stable, its members are the nodes, and all vote in it. */
  public boolean isStable() {
    if (rings.isEmpty() || !rings.getLatest().isStable() || !operator.isIdle()) {
      return false;
    }
    List<SimulatedNode> active = getActiveNodes();
    return active.size() == rings.getLatest().getMembers().size()
        && active.stream().allMatch(this::isVotingInLatestRing);
  }

  /** A restarted node must also have refreshed the open cut-offs. */
  public boolean isVotingInLatestRing(SimulatedNode node) {
    return node.isVoting()
        && node.getNode().hasRefreshed()
        && node.getContext().currentRing.getEpoch() == rings.getLatest().getEpoch();
  }

  private String describeNodes() {
    return getActiveNodes().stream()
        .limit(2 * MAX_SEEDS)
        .map(
            node ->
                node.isRunning()
                    ? "%s: %s in %s".formatted(node, node.getNode().getActivity(), node.getRing())
                    : node + ": not running")
        .collect(Collectors.joining("; "));
  }

  /** Prints a line with the virtual time, if tracing is on. */
  @SuppressWarnings("AnnotateFormatMethod") // The annotation would be another dependency.
  public void trace(String format, @Nullable Object... arguments) {
    if (settings.isTraced()) {
      System.err.printf("%11.6f %s%n", simulation.getNanos() / 1e9, format.formatted(arguments));
    }
  }

  /** Returns the addresses of the nodes and the clients. */
  public List<Address> getAddresses() {
    return Stream.concat(
            getActiveNodes().stream().map(SimulatedNode::getAddress),
            clients.stream().map(Gateway::getAddress))
        .toList();
  }

  List<Address> getSeeds() {
    return getActiveNodes().stream().limit(MAX_SEEDS).map(SimulatedNode::getAddress).toList();
  }

  /** Returns every node that was ever added, in that order. */
  public List<SimulatedNode> getNodes() {
    return nodes;
  }

  /** Returns the nodes that have not left for good. */
  public List<SimulatedNode> getActiveNodes() {
    return nodes.stream().filter(node -> !node.isRetired()).toList();
  }

  public List<SimulatedNode> getRunningNodes() {
    return nodes.stream().filter(SimulatedNode::isRunning).toList();
  }

  /** Returns the node that has, or had, this member's disk. */
  public SimulatedNode getNode(Member member) {
    return nodes.get(Integer.parseInt(member.name().substring("node-".length())));
  }

  /** Returns the three old homes of a meter in the latest ring. */
  public List<Member> getHomes(Meter meter) {
    return rings.getLatest().getReplicaSet(meter.partition).homes().subList(0, Ring.RACK_COUNT);
  }

  public List<Gateway> getClients() {
    return clients;
  }

  /** Returns how often each path was exercised, by a name that the seeds' totals show. */
  Map<String, Long> getCounters() {
    return counters;
  }

  void incrementCounter(String name) {
    counters.merge(name, 1L, Long::sum);
  }

  List<NodeListener> getListeners() {
    return listeners;
  }

  /** Returns a time that no node's clock is behind. */
  long getEarliestUnixMillis() {
    return simulation.getUnixMillis() - settings.maxClockSkew().toMillis();
  }

  /** Returns a time that no node's clock is ahead of. */
  long getLatestUnixMillis() {
    return simulation.getUnixMillis() + settings.maxClockSkew().toMillis();
  }

  public ClusterSettings getSettings() {
    return settings;
  }

  public Simulation getSimulation() {
    return simulation;
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  public Meters getMeters() {
    return meters;
  }

  public RingHistory getRings() {
    return rings;
  }

  public DurabilityChecker getDurability() {
    return durability;
  }

  public ReplicaChecker getReplicas() {
    return replicas;
  }

  public AvailabilityChecker getAvailability() {
    return availability;
  }

  CapacityObserver getCapacity() {
    return capacity;
  }

  SavedValueChecker getSavedValues() {
    return savedValues;
  }

  public CheckedRequests getRequests() {
    return requests;
  }

  public Operator getOperator() {
    return operator;
  }

  private final class RequestTracer implements NodeListener {
    @Override
    public void onRequest(SimulatedNode node, long senderDiskId, Frame request) {
      trace(
          "  %s receives %s: senderDiskId=%016x, epoch=%d, requiredEpoch=%d",
          node, request.type(), senderDiskId, request.epoch(), request.requiredEpoch());
    }
  }
}
