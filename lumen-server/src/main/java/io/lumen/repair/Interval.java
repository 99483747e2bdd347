package io.lumen.repair;

import io.lumen.protocol.Positions;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A node of the hash tree: the positions in {@code [from, to)}, which may be none. */
record Interval(long from, long to) {
  static Interval getChild(long from, long to, int childIndex) {
    return new Interval(
        Positions.getChildStart(from, to, childIndex),
        Positions.getChildStart(from, to, childIndex + 1));
  }

  static long countPositions(Stream<Interval> intervals) {
    return intervals.mapToLong(interval -> interval.to - interval.from).sum();
  }

  long countPositions() {
    return to - from;
  }

  /** Returns the children that are not empty. */
  Stream<Interval> getChildren() {
    return IntStream.range(0, Positions.FANOUT)
        .mapToObj(childIndex -> getChild(from, to, childIndex))
        .filter(child -> child.from < child.to);
  }

  /** Returns whether it spans several partitions, and some child spans only one. */
  boolean hasPartitionsAsChildren() {
    int partitionCount = Positions.getPartition(to - 1) - Positions.getPartition(from) + 1;
    return partitionCount > 1 && partitionCount < 2 * Positions.FANOUT;
  }

  /** Returns whether the digests of its children may need a scan instead of the stored ones. */
  boolean isWithinPartition() {
    return Positions.getPartition(from) == Positions.getPartition(to - 1);
  }
}
