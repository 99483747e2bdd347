package io.lumen.allocation;

import static java.util.Comparator.comparingDouble;
import static java.util.Comparator.comparingInt;

import io.lumen.allocation.OwnershipGraph.Node;
import io.lumen.allocation.OwnershipGraph.Segment;
import io.lumen.protocol.Partitions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Restores the bounds of {@link TokenAllocator} after joins and removals, by greedy local changes.
 *
 * <p>Whole segments move where possible, because that keeps tokens aligned across racks and adds no
 * range. A growing cluster splits segments. A shrinking one prefers recipients that own an adjacent
 * segment, so that ranges coalesce with no extra movement. A forced merge does move extra data,
 * possibly in an unchanged rack, so it happens only when a bound is exceeded.
 */
final class Rebalancer {
  /** A node under this fraction of the mean load, such as a new one, is filled to the mean. */
  private static final double MIN_LOAD_RATIO = 0.6;

  /** The error in a load, as a fraction of the mean, that is accepted to avoid a split. */
  private static final double MAX_TOLERANCE = 0.11;

  /** Small racks get a lower tolerance: there an overloaded node is much of the capacity. */
  private static final double TOLERANCE_PER_NODE = 0.01;

  /** The part of the mean load that a new node takes from one donor, unless its excess is more. */
  private static final double SPLIT_RATIO = 0.2;

  // Weights in the choice of a donor or a recipient, in units of the mean load.
  private static final double NEW_CO_REPLICA_COST = 0.15;
  private static final double ADJACENCY_BONUS = 0.25;
  private static final double CO_REPLICA_LIMIT_COST = 1;

  // Weights in the choice of a merge, relative to one partition moved in a changed rack.
  private static final double UNCHANGED_RACK_COST = 3;
  private static final double LOAD_VIOLATION_COST = 2;

  /** The value of one range fewer, relative to one co-replica fewer. */
  private static final double RANGE_BENEFIT = 0.25;

  private static final Comparator<Node> BY_LOAD = comparingInt(node -> node.load);
  private static final Comparator<Segment> BY_SIZE = comparingInt(segment -> segment.size);

  /** The unpinned nodes that a rack has after the change, and their limits, in partitions. */
  private static final class Rack {
    final List<Node> nodes;
    final double meanLoad;
    final int tolerance;
    final int minLoad;
    final int maxLoad;

    /** The most that a recipient is given; the margin to {@code maxLoad} absorbs later joins. */
    final int maxRecipientLoad;

    final int maxCoReplicas;
    boolean isChanged;

    Rack(List<Node> allNodes, Set<Long> pinnedDiskIds, int largestRackSize) {
      nodes = allNodes.stream().filter(it -> !pinnedDiskIds.contains(it.diskId)).toList();
      int pinnedLoad =
          allNodes.stream()
              .filter(it -> pinnedDiskIds.contains(it.diskId))
              .mapToInt(it -> it.load)
              .sum();
      meanLoad = (double) (Partitions.COUNT - pinnedLoad) / nodes.size();
      tolerance = (int) (meanLoad * Math.min(MAX_TOLERANCE, TOLERANCE_PER_NODE * nodes.size()));
      minLoad = Math.max(1, (int) (meanLoad * MIN_LOAD_RATIO));
      int roundedMean = (int) Math.ceil(meanLoad);
      maxLoad = Math.max(roundedMean, (int) (meanLoad * TokenAllocator.MAX_LOAD_RATIO));
      maxRecipientLoad = Math.min(maxLoad, roundedMean + 2 * tolerance);
      double skew = Math.max(1, largestRackSize / (2.0 * allNodes.size()));
      maxCoReplicas = (int) (TokenAllocator.MAX_CO_REPLICAS * skew);
    }
  }

  private record Transfer(Segment segment, int count, double cost) {}

  private final OwnershipGraph graph;
  private final List<Rack> racks = new ArrayList<>();
  private final List<Node> members = new ArrayList<>();
  private final Set<Long> pinnedDiskIds;

  Rebalancer(OwnershipGraph graph, List<List<Long>> nodesByRack, Set<Long> pinnedDiskIds) {
    this.graph = graph;
    this.pinnedDiskIds = pinnedDiskIds;
    int largestRackSize = Collections.max(nodesByRack, comparingInt(List::size)).size();
    for (List<Long> diskIds : nodesByRack) {
      List<Node> nodes = diskIds.stream().map(id -> graph.getNode(id, racks.size())).toList();
      racks.add(new Rack(nodes, pinnedDiskIds, largestRackSize));
      members.addAll(nodes);
    }
  }

  /** Changes the graph until every bound holds. Returns false if the search does not converge. */
  boolean tryRebalance() {
    Set<Node> memberSet = new HashSet<>(members);
    for (Node node : graph.getNodes()) {
      while (!memberSet.contains(node) && node.load > 0) {
        Segment segment = Collections.max(node.segments, BY_SIZE);
        giveAwayPartitions(segment, segment.size, node);
      }
    }
    balanceLoads(members);
    int maxMergeCount = 2 * graph.getSegmentCount();
    for (int mergeCount = 0; mergeCount < maxMergeCount; mergeCount++) {
      Node node = findFragmentedNode();
      if (node == null) {
        return true;
      }
      if (!tryMergeCheapestSegment(node)) {
        return false;
      }
    }
    return false;
  }

  /** Restores the load bounds of these nodes, without breaking those of any other. */
  private void balanceLoads(List<Node> allNodes) {
    List<Node> nodes = allNodes.stream().filter(it -> !pinnedDiskIds.contains(it.diskId)).toList();
    for (Node node : nodes) {
      if (node.load < racks.get(node.rack).minLoad) {
        fillNode(node);
      }
    }
    for (Node node : nodes) {
      Rack rack = racks.get(node.rack);
      while (node.load > rack.maxLoad) {
        int excess = node.load - rack.maxRecipientLoad;
        Segment segment = findClosestSegment(node, excess);
        giveAwayPartitions(
            segment,
            Math.min(segment.size, node.load - (int) rack.meanLoad + rack.tolerance),
            node);
      }
    }
  }

  /** Moves partitions to the node until it has the mean load. */
  private void fillNode(Node node) {
    Rack rack = racks.get(node.rack);
    while (node.load < (int) rack.meanLoad - rack.tolerance) {
      Transfer transfer = findCheapestTransfer(node);
      graph.transferPartitions(transfer.segment(), transfer.count(), node);
    }
    rack.isChanged = true;
  }

  /**
   * Prefers a loaded donor, and few pairs of co-replicas. So a new node takes the segments that new
   * nodes of the other racks took, and an evicted node that rejoins takes back its former ones.
   */
  private Transfer findCheapestTransfer(Node recipient) {
    Rack rack = racks.get(recipient.rack);
    int targetLoad = (int) rack.meanLoad;
    int splitSize = Math.max(1, (int) (targetLoad * SPLIT_RATIO));
    // A loaded node that is passed over would later exceed maxLoad, and move data a second time.
    int highestLoad = Collections.max(rack.nodes, BY_LOAD).load;
    int minDonorLoad = Math.max(targetLoad + 1, highestLoad - rack.tolerance / 2);
    List<Transfer> transfers = new ArrayList<>();
    for (Node donor : rack.nodes) {
      if (donor.load < minDonorLoad) {
        continue;
      }
      int excess = donor.load - targetLoad;
      int maxCount = Math.min(targetLoad - recipient.load, Math.max(splitSize, excess));
      for (Segment segment : donor.segments) {
        boolean isWhole = segment.size <= maxCount + rack.tolerance;
        int addedPairCount =
            recipient.countNewCoReplicas(segment)
                - (isWhole ? donor.countLostCoReplicas(segment) : 0);
        double cost = addedPairCount * NEW_CO_REPLICA_COST - donor.load / rack.meanLoad;
        transfers.add(new Transfer(segment, isWhole ? segment.size : maxCount, cost));
      }
    }
    return Collections.min(transfers, comparingDouble(Transfer::cost));
  }

  /** Returns the node's segment whose size is nearest to {@code size}, by ratio. */
  private static Segment findClosestSegment(Node node, int size) {
    return Collections.min(
        node.segments,
        comparingDouble(
            segment -> (double) Math.max(segment.size, size) / Math.min(segment.size, size)));
  }

  /** Moves {@code count} partitions of the segment to the best recipient, or fewer if none fits. */
  private void giveAwayPartitions(Segment segment, int count, Node donor) {
    Rack rack = racks.get(donor.rack);
    List<Segment> neighbors = graph.findNeighbors(segment);
    int lowestLoad = Collections.min(rack.nodes, BY_LOAD).load;
    int capacity = rack.maxRecipientLoad - lowestLoad;
    // A split aims at the middle of the tolerated interval, so that it leaves no tiny remainder.
    int movedCount =
        count <= capacity ? count : capacity - Math.min(capacity / 2, 2 * rack.tolerance);
    Node bestRecipient = donor;
    double lowestCost = Double.POSITIVE_INFINITY;
    for (Node candidate : rack.nodes) {
      if (candidate.load + movedCount <= rack.maxRecipientLoad) {
        double cost = computeRecipientCost(candidate, segment, neighbors);
        if (cost < lowestCost) {
          lowestCost = cost;
          bestRecipient = candidate;
        }
      }
    }
    graph.transferPartitions(segment, movedCount, bestRecipient);
    rack.isChanged = true;
  }

  private double computeRecipientCost(Node candidate, Segment segment, List<Segment> neighbors) {
    Rack rack = racks.get(candidate.rack);
    int newCoReplicaCount = candidate.countNewCoReplicas(segment);
    double cost = candidate.load / rack.meanLoad + newCoReplicaCount * NEW_CO_REPLICA_COST;
    if (candidate.getCoReplicaCount() + newCoReplicaCount > rack.maxCoReplicas) {
      cost += CO_REPLICA_LIMIT_COST;
    }
    for (Segment neighbor : neighbors) {
      if (neighbor.owners[candidate.rack] == candidate) {
        cost -= ADJACENCY_BONUS;
      }
    }
    return cost;
  }

  /** Returns a node that must lose a segment, or null if the co-replica and range bounds hold. */
  private @Nullable Node findFragmentedNode() {
    for (Node node : members) {
      if (node.getCoReplicaCount() > racks.get(node.rack).maxCoReplicas) {
        return node;
      }
    }
    if (graph.getSegmentCount() <= TokenAllocator.getMaxRanges(members.size())) {
      return null;
    }
    return Collections.max(
        members, comparingDouble(node -> (double) node.segments.size() / node.load));
  }

  /** Returns false if every merge would change a pinned node. */
  private boolean tryMergeCheapestSegment(Node node) {
    record Merge(Segment segment, Segment neighbor, double cost) {}
    List<Merge> merges = new ArrayList<>();
    for (Segment segment : node.segments) {
      for (Segment neighbor : graph.findNeighbors(segment)) {
        if (keepsPinnedOwners(segment, neighbor) && keepsPinnedOwners(neighbor, segment)) {
          merges.add(new Merge(segment, neighbor, computeMergeCost(node, segment, neighbor)));
        }
      }
    }
    if (merges.isEmpty()) {
      return false;
    }
    Merge cheapest = Collections.min(merges, comparingDouble(Merge::cost));
    graph.mergeSegment(cheapest.segment(), cheapest.neighbor());
    balanceLoads(List.of(cheapest.segment().owners));
    balanceLoads(List.of(cheapest.neighbor().owners));
    return true;
  }

  /** Returns whether each pinned owner of {@code segment} also owns {@code other}. */
  private boolean keepsPinnedOwners(Segment segment, Segment other) {
    return Arrays.stream(segment.owners)
        .allMatch(it -> other.owners[it.rack] == it || !pinnedDiskIds.contains(it.diskId));
  }

  /** Returns the weighted partitions that a merge moves, per co-replica that the node loses. */
  private double computeMergeCost(Node node, Segment segment, Segment neighbor) {
    double cost = 0;
    double benefit = RANGE_BENEFIT;
    for (Node donor : segment.owners) {
      Node recipient = neighbor.owners[donor.rack];
      Rack rack = racks.get(donor.rack);
      if (donor != recipient) {
        cost += rack.isChanged ? 1 : UNCHANGED_RACK_COST;
        if (recipient.load + segment.size > rack.maxLoad
            || donor.load - segment.size < rack.minLoad) {
          cost += LOAD_VIOLATION_COST;
        }
      }
      if (node.getSharedSegmentCount(donor) == 1) {
        benefit++;
      }
    }
    return cost * segment.size / benefit;
  }
}
