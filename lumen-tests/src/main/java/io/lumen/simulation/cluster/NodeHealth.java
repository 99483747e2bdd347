package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * When each node and client was last impaired. It samples the simulated machine and not the fault
 * schedule, so it covers every kind of fault, and it ignores what the failure detectors believe.
 */
final class NodeHealth {
  private static final long SAMPLE_NANOS = MILLISECONDS.toNanos(100);

  private final SimulatedCluster cluster;
  private final Map<SimulatedNode, Long> lastImpairedNanos = new HashMap<>();
  private final Map<SimulatedNode, Long> lastNotVotingNanos = new HashMap<>();
  private final Map<Gateway, Long> firstRingNanos = new HashMap<>();

  /** The start of each client's last recovery interval with a healthy link to a known node. */
  private final Map<Gateway, Long> lastContactNanos = new HashMap<>();

  /** The epoch of each node, by the time of the first sample that showed it. */
  private final Map<SimulatedNode, TreeMap<Long, Integer>> epochHistories = new HashMap<>();

  NodeHealth(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  void startSampling() {
    Long nowNanos = cluster.getSimulation().getNanos();
    for (SimulatedNode node : cluster.getNodes()) {
      if (isImpaired(node)) {
        lastImpairedNanos.put(node, nowNanos);
      }
      if (node.isRunning()) {
        int epoch = node.getContext().currentRing.getEpoch();
        if (epoch != getEpochAt(node, nowNanos)) {
          epochHistories.computeIfAbsent(node, _ -> new TreeMap<>()).put(nowNanos, epoch);
        }
      }
      if (!node.isVoting()) {
        lastNotVotingNanos.put(node, nowNanos);
      }
    }
    cluster.getClients().stream()
        .filter(cluster::knowsRing)
        .forEach(client -> firstRingNanos.putIfAbsent(client, nowNanos));
    long sinceNanos = nowNanos - AvailabilityChecker.RECOVERY_NANOS;
    cluster.getClients().stream()
        .filter(it -> isHealthySince(it, sinceNanos) && cluster.reachesKnownNode(it, sinceNanos))
        .forEach(client -> lastContactNanos.put(client, sinceNanos));
    cluster.getSimulation().schedule(SAMPLE_NANOS, this::startSampling);
  }

  /** Returns whether one process has run since then at full speed, with a working disk. */
  boolean isHealthySince(SimulatedNode node, long sinceNanos) {
    return !isImpaired(node)
        && node.getRun().eventLoop.isUnimpairedSince(sinceNanos)
        && lastImpairedNanos.getOrDefault(node, Long.MIN_VALUE) < sinceNanos
        && node.getRun().startNanos < sinceNanos;
  }

  /** A node must also have voted since then, and a client must have known some ring. */
  boolean isHealthySince(Gateway gateway, long sinceNanos) {
    for (SimulatedNode node : cluster.getRunningNodes()) {
      if (node.getGateway().equals(gateway)) {
        return isHealthySince(node, sinceNanos) && isVotingSince(node, sinceNanos);
      }
    }
    return gateway.thread().isUnimpairedSince(sinceNanos)
        && firstRingNanos.getOrDefault(gateway, Long.MAX_VALUE) < sinceNanos;
  }

  /**
   * Returns the time whose ring and addresses {@code gateway} must know. A client can learn later
   * ones only from a node that it knows.
   */
  long getTopologyNanos(Gateway gateway) {
    return cluster.getClients().contains(gateway)
        ? lastContactNanos.getOrDefault(gateway, Long.MIN_VALUE)
        : Long.MAX_VALUE;
  }

  boolean isVotingSince(SimulatedNode node, long sinceNanos) {
    return node.isVoting() && lastNotVotingNanos.getOrDefault(node, Long.MIN_VALUE) < sinceNanos;
  }

  int getEpochAt(SimulatedNode node, long nanos) {
    TreeMap<Long, Integer> history = epochHistories.get(node);
    Map.Entry<Long, Integer> entry = history == null ? null : history.floorEntry(nanos);
    return entry == null ? 0 : entry.getValue();
  }

  private boolean isImpaired(SimulatedNode node) {
    return !node.isRunning()
        || node.getDisk().isImpaired()
        || cluster.getNetwork().isLinkLimited(node.getAddress());
  }
}
