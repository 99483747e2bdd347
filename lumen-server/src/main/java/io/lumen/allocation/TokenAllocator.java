package io.lumen.allocation;

import io.lumen.protocol.Partitions;
import io.lumen.ring.Ring;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;

/**
 * Decides which node of each rack owns each partition. Owners are disk IDs, indexed as {@code
 * [rack][partition]}. Results depend only on the arguments.
 *
 * <p>No node's load exceeds {@link #MAX_LOAD_RATIO} times the mean of its rack (the mean rounded up
 * in a fresh ring). While rack sizes differ by at most a factor of 2, no node has more than {@link
 * #MAX_CO_REPLICAS} co-replicas; beyond that, the limit of the smaller racks grows in proportion.
 * The options and measurements are in journal/decisions/ring.md.
 */
public final class TokenAllocator {
  public static final double MAX_LOAD_RATIO = 1.25;
  public static final int MAX_CO_REPLICAS = 32;

  /**
   * The ranges of each node in a fresh ring. The comparison is in journal/decisions/token-count.md.
   */
  public static final int TOKENS_PER_NODE = 1;

  private static final int BASE_RANGE_LIMIT = 256;
  private static final int RANGE_LIMIT_PER_NODE = 6;

  private TokenAllocator() {}

  /** Returns the limit on the number of ranges of consecutive partitions with the same homes. */
  public static int getMaxRanges(int nodeCount) {
    return BASE_RANGE_LIMIT + RANGE_LIMIT_PER_NODE * nodeCount;
  }

  /** Returns a fresh ring with {@link #TOKENS_PER_NODE} tokens for each node. */
  public static long[][] allocate(List<List<Long>> nodesByRack) {
    return allocate(nodesByRack, TOKENS_PER_NODE);
  }

  /**
   * Returns a fresh ring. Each rack's nodes appear {@code tokensPerNode} times, in a different
   * order in each round. Token positions depend only on the rack's size, so equal racks align.
   */
  public static long[][] allocate(List<List<Long>> nodesByRack, int tokensPerNode) {
    validateNodes(nodesByRack);
    Random random = new Random(0);
    long[][] owners = new long[Ring.RACK_COUNT][Partitions.COUNT];
    for (int rack = 0; rack < Ring.RACK_COUNT; rack++) {
      List<Long> nodes = new ArrayList<>(nodesByRack.get(rack));
      int rangeSize = Partitions.COUNT / (tokensPerNode * nodes.size());
      int first = 0;
      for (int round = 1; round <= tokensPerNode; round++) {
        Collections.shuffle(nodes, random);
        for (int index = 0; index < nodes.size(); index++) {
          // The last round takes the whole remainder, so that loads differ by at most 1.
          int size =
              round < tokensPerNode
                  ? rangeSize
                  : (Partitions.COUNT - first) / (nodes.size() - index);
          Arrays.fill(owners[rack], first, first + size, nodes.get(index));
          first += size;
        }
      }
    }
    return owners;
  }

  /**
   * Returns the ownership after any number of joins and removals, without modifying {@code owners}.
   * Partitions move between nodes that stay, or in an unchanged rack, only to restore a bound.
   */
  public static long[][] reallocate(long[][] owners, List<List<Long>> nodesByRack) {
    return reallocate(owners, nodesByRack, Set.of());
  }

  /**
   * The same, but the nodes in {@code pinnedDiskIds} keep exactly their partitions. The load bounds
   * then apply to the mean of each rack's other nodes, of which there must be one.
   */
  public static long[][] reallocate(
      long[][] owners, List<List<Long>> nodesByRack, Set<Long> pinnedDiskIds) {
    validateNodes(nodesByRack);
    OwnershipGraph graph = new OwnershipGraph(owners);
    // The search is a heuristic. A fresh ring meets every bound, at the cost of moving all data.
    return new Rebalancer(graph, nodesByRack, pinnedDiskIds).tryRebalance()
            || !pinnedDiskIds.isEmpty()
        ? graph.toOwners()
        : allocate(nodesByRack);
  }

  private static void validateNodes(List<List<Long>> nodesByRack) {
    List<Integer> rackSizes = nodesByRack.stream().map(List::size).toList();
    if (rackSizes.size() != Ring.RACK_COUNT
        || Collections.min(rackSizes) < 1
        || Collections.max(rackSizes) > Partitions.COUNT) {
      throw new IllegalArgumentException(
          "nodesByRack must have %d racks of 1 to %d nodes, but has rack sizes %s"
              .formatted(Ring.RACK_COUNT, Partitions.COUNT, rackSizes));
    }
    Set<Long> diskIds = new HashSet<>();
    for (List<Long> nodes : nodesByRack) {
      for (Long diskId : nodes) {
        if (!diskIds.add(diskId)) {
          throw new IllegalArgumentException("nodesByRack repeats diskId=" + diskId);
        }
      }
    }
  }
}
