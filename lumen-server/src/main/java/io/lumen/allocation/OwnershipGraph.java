package io.lumen.allocation;

import io.lumen.protocol.Partitions;
import io.lumen.ring.Ring;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A mutable ring for {@link Rebalancer}, which keeps each node's load and co-replicas up to date.
 *
 * <p>Invariant: the segments cover all partitions, and adjacent segments differ in some owner.
 */
final class OwnershipGraph {
  /** One disk of one rack. */
  static final class Node {
    final long diskId;
    final int rack;
    final List<Segment> segments = new ArrayList<>();

    /** The number of owned partitions. */
    int load;

    /** Never iterated, because its order depends on identity hashes. */
    private final Map<Node, Integer> sharedSegmentCounts = new HashMap<>();

    Node(long diskId, int rack) {
      this.diskId = diskId;
      this.rack = rack;
    }

    int getCoReplicaCount() {
      return sharedSegmentCounts.size();
    }

    int getSharedSegmentCount(Node other) {
      return sharedSegmentCounts.getOrDefault(other, 0);
    }

    /** Returns the co-replicas that this node gains if it receives part of the segment. */
    int countNewCoReplicas(Segment segment) {
      return countOwnersInOtherRacks(segment, 0);
    }

    /** Returns the co-replicas that this node loses if it gives away the whole segment. */
    int countLostCoReplicas(Segment segment) {
      return countOwnersInOtherRacks(segment, 1);
    }

    private int countOwnersInOtherRacks(Segment segment, int sharedSegmentCount) {
      int count = 0;
      for (Node owner : segment.owners) {
        if (owner.rack != rack && getSharedSegmentCount(owner) == sharedSegmentCount) {
          count++;
        }
      }
      return count;
    }
  }

  /** Consecutive partitions with one owner in each rack. A change replaces the instance. */
  static final class Segment {
    final int first;
    final int size;
    final Node[] owners;

    Segment(int first, int size, Node[] owners) {
      this.first = first;
      this.size = size;
      this.owners = owners;
    }
  }

  private final TreeMap<Integer, Segment> segmentsByFirst = new TreeMap<>();
  private final Map<Long, Node> nodesByDiskId = new LinkedHashMap<>();

  OwnershipGraph(long[][] owners) {
    int first = 0;
    for (int end = 1; end <= Partitions.COUNT; end++) {
      if (end == Partitions.COUNT || !hasSameOwners(owners, first, end)) {
        Node[] segmentOwners = new Node[Ring.RACK_COUNT];
        for (int rack = 0; rack < Ring.RACK_COUNT; rack++) {
          segmentOwners[rack] = getNode(owners[rack][first], rack);
        }
        addSegment(new Segment(first, end - first, segmentOwners));
        first = end;
      }
    }
  }

  /** Returns the node with this disk ID, which is created with no load if it is new. */
  Node getNode(long diskId, int rack) {
    Node node = nodesByDiskId.computeIfAbsent(diskId, key -> new Node(diskId, rack));
    if (node.rack != rack) {
      throw new IllegalArgumentException(
          "A disk is in two racks: diskId=%d, racks=%d and %d".formatted(diskId, node.rack, rack));
    }
    return node;
  }

  List<Node> getNodes() {
    return List.copyOf(nodesByDiskId.values());
  }

  int getSegmentCount() {
    return segmentsByFirst.size();
  }

  /** Returns the one or two segments next to this one; none if it is the whole ring. */
  List<Segment> findNeighbors(Segment segment) {
    List<Segment> neighbors = new ArrayList<>(2);
    if (segment.first > 0) {
      neighbors.add(segmentsByFirst.lowerEntry(segment.first).getValue());
    }
    if (segment.first + segment.size < Partitions.COUNT) {
      neighbors.add(segmentsByFirst.higherEntry(segment.first).getValue());
    }
    return neighbors;
  }

  /** Gives {@code count} partitions to the recipient, from the end that it adjoins if any. */
  void transferPartitions(Segment segment, int count, Node recipient) {
    Node[] newOwners = segment.owners.clone();
    newOwners[recipient.rack] = recipient;
    int remainder = segment.size - count;
    boolean isPrefix =
        segment.first > 0 && findNeighbors(segment).get(0).owners[recipient.rack] == recipient;
    removeSegment(segment);
    if (remainder > 0) {
      addSegment(new Segment(segment.first + (isPrefix ? count : 0), remainder, segment.owners));
    }
    addCoalesced(new Segment(segment.first + (isPrefix ? 0 : remainder), count, newOwners));
  }

  /** Gives the segment to its neighbor's owners, which adds no co-replica to any node. */
  void mergeSegment(Segment segment, Segment neighbor) {
    removeSegment(segment);
    addCoalesced(new Segment(segment.first, segment.size, neighbor.owners));
  }

  long[][] toOwners() {
    long[][] owners = new long[Ring.RACK_COUNT][Partitions.COUNT];
    for (Segment segment : segmentsByFirst.values()) {
      for (Node owner : segment.owners) {
        Arrays.fill(owners[owner.rack], segment.first, segment.first + segment.size, owner.diskId);
      }
    }
    return owners;
  }

  private void addCoalesced(Segment segment) {
    int first = segment.first;
    int size = segment.size;
    for (Segment neighbor : findNeighbors(segment)) {
      if (Arrays.equals(neighbor.owners, segment.owners)) {
        removeSegment(neighbor);
        first = Math.min(first, neighbor.first);
        size += neighbor.size;
      }
    }
    addSegment(new Segment(first, size, segment.owners));
  }

  private void addSegment(Segment segment) {
    segmentsByFirst.put(segment.first, segment);
    for (Node owner : segment.owners) {
      owner.segments.add(segment);
    }
    updateCounts(segment, 1);
  }

  private void removeSegment(Segment segment) {
    segmentsByFirst.remove(segment.first);
    for (Node owner : segment.owners) {
      owner.segments.remove(segment);
    }
    updateCounts(segment, -1);
  }

  private static void updateCounts(Segment segment, int sign) {
    for (Node owner : segment.owners) {
      owner.load += sign * segment.size;
      for (Node other : segment.owners) {
        if (other != owner && owner.sharedSegmentCounts.merge(other, sign, Integer::sum) == 0) {
          owner.sharedSegmentCounts.remove(other);
        }
      }
    }
  }

  private static boolean hasSameOwners(long[][] owners, int partition, int otherPartition) {
    for (long[] rackOwners : owners) {
      if (rackOwners[partition] != rackOwners[otherPartition]) {
        return false;
      }
    }
    return true;
  }
}
