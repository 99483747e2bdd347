package io.lumen.simulation.load;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.routing.RouterConfig;
import io.lumen.simulation.CpuCosts;
import io.lumen.simulation.cluster.ClusterSettings;
import io.lumen.simulation.cluster.Gateway;
import io.lumen.simulation.cluster.SimulatedCluster;
import io.lumen.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * A cluster under open-loop load, measured second by second. The caller adds streams, and changes
 * their rates and the nodes' limits between calls of {@link #runUntilSecond}.
 */
public final class LoadScenario {
  private final SimulatedCluster cluster;
  private final int batchSize;
  private final Map<String, LoadStream> streams = new LinkedHashMap<>();
  private final Map<SimulatedNode, long[]> lastCounts = new HashMap<>();

  /** The increase of each {@link NodeCounter} in each past second. */
  private final List<long[]> countsBySecond = new ArrayList<>();

  private long startNanos;

  /** Starts the nodes. Every call of the load will have {@code batchSize} records or keys. */
  public LoadScenario(long seed, int nodeCount, int batchSize) {
    this(new SimulatedCluster(seed, nodeCount, ClusterSettings.FOR_LOAD), batchSize);
  }

  LoadScenario(SimulatedCluster cluster, int batchSize) {
    this.cluster = cluster;
    this.batchSize = batchSize;
  }

  public SimulatedCluster getCluster() {
    return cluster;
  }

  /** Returns the nodes in the order of their replica sets, so the first three share their keys. */
  public List<SimulatedNode> getNodes() {
    return cluster.getRings().getLatest().getReplicaSets().stream()
        .flatMap(set -> set.homes().stream())
        .map(cluster::getNode)
        .distinct()
        .toList();
  }

  /** Starts clients with default settings. That takes time, so it must precede the first stream. */
  public List<Gateway> addClients(int clientCount) {
    return Stream.generate(cluster::addDirectClient).limit(clientCount).toList();
  }

  /** Adds a stream with rates of 0. Second 0 begins with the first one. */
  public LoadStream addStream(String name, List<Gateway> gateways, LoadKeys keys) {
    return addStream(name, gateways, keys, batchSize);
  }

  LoadStream addStream(String name, List<Gateway> gateways, LoadKeys keys, int recordsPerCall) {
    if (streams.isEmpty()) {
      startNanos = cluster.getSimulation().getNanos();
      sampleCounters();
    }
    var stream = new LoadStream(cluster, startNanos, gateways, keys, recordsPerCall);
    streams.put(name, stream);
    return stream;
  }

  /** Returns a filter for the partitions of which {@code node} is a home. */
  public IntPredicate selectPartitions(SimulatedNode node) {
    return partition ->
        cluster.getRings().getLatest().getReplicaSet(partition).findHome(node.getDiskId()) >= 0;
  }

  /**
   * Limits one resource to what {@code writesPerSecond} copies need, with nothing left for reads or
   * repair. For the CPU, each call counts as one packet in each direction.
   */
  public void limitCapacity(SimulatedNode node, Resource resource, double writesPerSecond) {
    long bytesPerSecond = Math.round(writesPerSecond * LoadKeys.RECORD_BYTES);
    switch (resource) {
      case DISK -> node.setDiskBandwidth(bytesPerSecond);
      case LINK -> node.setLinkBandwidth(bytesPerSecond);
      case CPU -> {
        long callNanos = CpuCosts.estimateRequestNanos(batchSize * LoadKeys.RECORD_BYTES);
        node.setCpuShare(writesPerSecond / batchSize * callNanos / 1e9);
      }
    }
  }

  /** Runs until the beginning of {@code second}. */
  public void runUntilSecond(int second) {
    while (countsBySecond.size() < second) {
      long endNanos = startNanos + SECONDS.toNanos(countsBySecond.size() + 1L);
      cluster.getSimulation().runFor(Math.max(0, endNanos - cluster.getSimulation().getNanos()));
      countsBySecond.add(sampleCounters());
    }
  }

  /** Stops all streams, and runs until every call has passed its deadline. */
  public void drainStreams() {
    for (LoadStream stream : streams.values()) {
      stream.setWriteRate(0);
      stream.setReadRate(0);
    }
    int timeoutSeconds = (int) NANOSECONDS.toSeconds(RouterConfig.DEFAULT.timeoutNanos());
    runUntilSecond(countsBySecond.size() + timeoutSeconds + 1);
  }

  /**
   * Returns the counter's increase on all nodes in the seconds {@code [firstSecond, endSecond)}.
   */
  public long getCount(NodeCounter counter, int firstSecond, int endSecond) {
    return countsBySecond.subList(firstSecond, endSecond).stream()
        .mapToLong(counts -> counts[counter.ordinal()])
        .sum();
  }

  /** Returns a table for each stream, with a row for each {@code intervalSeconds}. */
  public String formatTables(int intervalSeconds) {
    var text = new StringBuilder();
    streams.forEach(
        (name, stream) -> {
          text.append("%n%s%n%s%n".formatted(name, LoadTable.formatHeader()));
          for (int second = 0; second < countsBySecond.size(); second += intervalSeconds) {
            int endSecond = Math.min(countsBySecond.size(), second + intervalSeconds);
            text.append("%s%n".formatted(LoadTable.formatRow(this, stream, second, endSecond)));
          }
        });
    return text.toString();
  }

  private long[] sampleCounters() {
    long[] increases = new long[NodeCounter.values().length];
    for (SimulatedNode node : cluster.getRunningNodes()) {
      long[] counts = lastCounts.computeIfAbsent(node, _ -> new long[increases.length]);
      for (NodeCounter counter : NodeCounter.values()) {
        long count = counter.getCount(node);
        // A restart resets the node's counters.
        increases[counter.ordinal()] += Math.max(0, count - counts[counter.ordinal()]);
        counts[counter.ordinal()] = count;
      }
    }
    return increases;
  }
}
