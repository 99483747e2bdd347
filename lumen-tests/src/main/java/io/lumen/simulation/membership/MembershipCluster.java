package io.lumen.simulation.membership;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.allocation.RingChanges;
import io.lumen.membership.KernelProbe;
import io.lumen.membership.MembershipConfig;
import io.lumen.membership.NodeState;
import io.lumen.network.Address;
import io.lumen.ring.Ring;
import io.lumen.simulation.SimulatedNetwork;
import io.lumen.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Simulated nodes that run the production membership classes and nothing else. */
public final class MembershipCluster {
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(20);
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final int SEED_COUNT = 3;

  private final MembershipConfig config;
  private final UnaryOperator<KernelProbe> probeDecorator;
  private final Simulation simulation;
  private final SimulatedNetwork network;
  private final RandomGenerator random;
  private final List<MembershipNode> nodes = new ArrayList<>();

  public MembershipCluster(long seed, MembershipConfig config) {
    this(seed, config, UnaryOperator.identity());
  }

  public MembershipCluster(
      long seed, MembershipConfig config, UnaryOperator<KernelProbe> probeDecorator) {
    this.config = config;
    this.probeDecorator = probeDecorator;
    this.simulation = new Simulation(seed);
    this.network = new SimulatedNetwork(simulation);
    this.random = simulation.createRandom();
  }

  /** Returns a cluster with default settings and a ring, in which every node sees all as ALIVE. */
  public static MembershipCluster createRunning(long seed, int nodeCount) {
    MembershipCluster cluster = new MembershipCluster(seed, MembershipConfig.DEFAULT);
    cluster.formRing(nodeCount);
    return cluster;
  }

  /** Starts the nodes, lets them meet, gives one the first ring, and waits until all is quiet. */
  public void formRing(int nodeCount) {
    startNodes(addNodes(nodeCount));
    waitUntilAllAlive();
    nodes.getFirst().setRing(createRing(nodes));
    waitUntilEvery(node -> node.getEpoch() == 1);
    runFor(Duration.ofSeconds(10));
    waitUntilAllAlive();
  }

  /** Adds stopped nodes. Node {@code i} is in rack {@code i mod 3}. */
  public List<MembershipNode> addNodes(int count) {
    int firstIndex = nodes.size();
    for (int index = firstIndex; index < firstIndex + count; index++) {
      String rack = "rack-" + index % Ring.RACK_COUNT;
      Address address = new Address("10.0.%d.%d".formatted(index / 250, index % 250 + 1), 7400);
      nodes.add(new MembershipNode(this, "node-" + index, rack, address, drawId()));
    }
    return List.copyOf(nodes.subList(firstIndex, nodes.size()));
  }

  /** Starts the nodes at random times during one second, with the first three nodes as seeds. */
  public void startNodes(List<MembershipNode> stoppedNodes) {
    for (MembershipNode node : stoppedNodes) {
      simulation.schedule(random.nextLong(SECONDS.toNanos(1)), () -> node.start(getSeeds()));
    }
    runFor(Duration.ofSeconds(1));
  }

  public Ring createRing(List<MembershipNode> members) {
    return RingChanges.create(members.stream().map(MembershipNode::toMember).toList());
  }

  public List<Address> getSeeds() {
    return getAddresses(nodes.subList(0, Math.min(SEED_COUNT, nodes.size())));
  }

  public static List<Address> getAddresses(Collection<MembershipNode> nodes) {
    return nodes.stream().map(MembershipNode::getAddress).toList();
  }

  public List<MembershipNode> getNodes() {
    return nodes;
  }

  public List<MembershipNode> selectNodes(Predicate<MembershipNode> filter) {
    return nodes.stream().filter(filter).toList();
  }

  public List<MembershipNode> getRack(int rackIndex) {
    return selectNodes(node -> node.getRack().equals("rack-" + rackIndex));
  }

  public MembershipNode drawNode() {
    return nodes.get(random.nextInt(nodes.size()));
  }

  public Simulation getSimulation() {
    return simulation;
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  public void runFor(Duration duration) {
    simulation.runFor(duration.toNanos());
  }

  /** Pauses the processes, runs for {@code duration}, and resumes them. */
  public void pauseNodes(Collection<MembershipNode> pausedNodes, Duration duration) {
    pausedNodes.forEach(node -> node.getProcess().pause());
    runFor(duration);
    pausedNodes.forEach(node -> node.getProcess().resume());
  }

  /** Runs until the condition holds on every running, unpaused node; returns how long it took. */
  public Duration waitUntilEvery(Predicate<MembershipNode> condition) {
    long startNanos = simulation.getNanos();
    while (true) {
      Duration elapsed = Duration.ofNanos(simulation.getNanos() - startNanos);
      MembershipNode pendingNode =
          nodes.stream()
              .filter(node -> node.isRunning() && !node.getProcess().isPaused())
              .filter(condition.negate())
              .findFirst()
              .orElse(null);
      if (pendingNode == null) {
        return elapsed;
      }
      if (elapsed.compareTo(TIMEOUT) > 0) {
        throw new IllegalStateException(
            "Condition is still false: node=%s, timeout=%s, %s"
                .formatted(pendingNode, TIMEOUT, simulation));
      }
      simulation.runFor(POLL_INTERVAL_NANOS);
    }
  }

  public Duration waitUntilState(MembershipNode subject, NodeState state) {
    return waitUntilEvery(node -> node.findState(subject) == state);
  }

  /** Runs until every running node sees every running node as ALIVE. */
  public Duration waitUntilAllAlive() {
    List<MembershipNode> running = selectNodes(MembershipNode::isRunning);
    return waitUntilEvery(
        node -> running.stream().allMatch(other -> node.findState(other) == NodeState.ALIVE));
  }

  /** Returns the sum of the running nodes' DOWN verdict counters. */
  public long countDownVerdicts() {
    return selectNodes(MembershipNode::isRunning).stream()
        .mapToLong(node -> node.getMembership().getDownVerdictCount())
        .sum();
  }

  /** Returns the datagram bytes that all nodes have sent in their current runs. */
  public long sumSentBytes() {
    return nodes.stream().mapToLong(node -> node.getMembership().getSentByteCount()).sum();
  }

  /** Returns a random non-zero disk, run or cluster ID. */
  public long drawId() {
    long id = random.nextLong();
    return id == 0 ? 1 : id;
  }

  MembershipConfig getConfig() {
    return config;
  }

  KernelProbe decorateProbe(KernelProbe probe) {
    return probeDecorator.apply(probe);
  }

  @Nullable MembershipNode findRunningNode(Address address) {
    return nodes.stream()
        .filter(node -> node.isRunning() && node.getAddress().equals(address))
        .findFirst()
        .orElse(null);
  }
}
