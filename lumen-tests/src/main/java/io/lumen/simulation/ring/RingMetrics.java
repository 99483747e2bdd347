package io.lumen.simulation.ring;

import io.lumen.protocol.Partitions;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The quality of an ownership table, computed independently of the allocator. */
public record RingMetrics(
    double minLoadRatio,
    double maxLoadRatio,
    double meanCoReplicas,
    int maxCoReplicas,
    int replicaSetCount,
    int rangeCount) {

  /** Measures {@code owners}, and fails if an owner is not a node of its rack. */
  public static RingMetrics measure(long[][] owners, List<List<Long>> nodesByRack) {
    Map<Long, Integer> loads = new HashMap<>();
    Map<Long, Set<Long>> homesByNode = new HashMap<>();
    Set<List<Long>> replicaSets = new HashSet<>();
    int rangeCount = 0;
    int first = 0;
    for (int end = 1; end <= Partitions.COUNT; end++) {
      if (end == Partitions.COUNT || isBoundary(owners, end)) {
        List<Long> homes = Arrays.asList(owners[0][first], owners[1][first], owners[2][first]);
        replicaSets.add(homes);
        rangeCount++;
        for (Long home : homes) {
          loads.merge(home, end - first, Integer::sum);
          homesByNode.computeIfAbsent(home, key -> new HashSet<>()).addAll(homes);
        }
        first = end;
      }
    }
    double minLoadRatio = 1;
    double maxLoadRatio = 1;
    for (List<Long> nodes : nodesByRack) {
      IntSummaryStatistics rackLoads =
          nodes.stream().mapToInt(node -> loads.getOrDefault(node, 0)).summaryStatistics();
      if (rackLoads.getSum() != Partitions.COUNT) {
        throw new AssertionError("A rack's nodes own %d partitions".formatted(rackLoads.getSum()));
      }
      minLoadRatio = Math.min(minLoadRatio, computeRatio(rackLoads.getMin(), nodes.size()));
      maxLoadRatio = Math.max(maxLoadRatio, computeRatio(rackLoads.getMax(), nodes.size()));
    }
    IntSummaryStatistics coReplicas =
        homesByNode.values().stream().mapToInt(homes -> homes.size() - 1).summaryStatistics();
    return new RingMetrics(
        minLoadRatio,
        maxLoadRatio,
        coReplicas.getAverage(),
        coReplicas.getMax(),
        replicaSets.size(),
        rangeCount);
  }

  private static double computeRatio(int load, int nodeCount) {
    return (double) load * nodeCount / Partitions.COUNT;
  }

  private static boolean isBoundary(long[][] owners, int partition) {
    for (long[] rackOwners : owners) {
      if (rackOwners[partition] != rackOwners[partition - 1]) {
        return true;
      }
    }
    return false;
  }
}
