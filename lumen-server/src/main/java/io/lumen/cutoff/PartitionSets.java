package io.lumen.cutoff;

import io.lumen.protocol.Partitions;
import io.lumen.protocol.Positions;
import io.lumen.ring.Cutoff;
import io.lumen.ring.PartitionRange;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;

/** Sets of partitions, as bit sets. No method changes an argument. */
final class PartitionSets {
  private PartitionSets() {}

  static BitSet fromRanges(List<PartitionRange> ranges) {
    var partitions = new BitSet();
    ranges.forEach(range -> partitions.set(range.first(), range.last() + 1));
    return partitions;
  }

  static BitSet fromAttempts(List<Cutoff.Attempt> attempts) {
    return fromRanges(attempts.stream().map(Cutoff.Attempt::range).toList());
  }

  static BitSet intersect(BitSet left, BitSet right) {
    var result = (BitSet) left.clone();
    result.and(right);
    return result;
  }

  static BitSet subtract(BitSet left, BitSet right) {
    var result = (BitSet) left.clone();
    result.andNot(right);
    return result;
  }

  static BitSet complement(BitSet partitions) {
    return subtract(fromRanges(List.of(PartitionRange.ALL)), partitions);
  }

  static BitSet filter(BitSet partitions, IntPredicate predicate) {
    var result = new BitSet();
    partitions.stream().filter(predicate).forEach(result::set);
    return result;
  }

  /** Returns non-empty parts of up to {@code maxSize} partitions. */
  static List<BitSet> split(BitSet partitions, int maxSize) {
    List<BitSet> parts = new ArrayList<>();
    int[] members = partitions.stream().toArray();
    for (int index = 0; index < members.length; index++) {
      if (index % maxSize == 0) {
        parts.add(new BitSet());
      }
      parts.getLast().set(members[index]);
    }
    return parts;
  }

  /** Returns the first position after {@code from} whose membership differs, or the end. */
  static long findRunEnd(BitSet partitions, long from) {
    int partition = Positions.getPartition(from);
    int end =
        partitions.get(partition)
            ? partitions.nextClearBit(partition)
            : partitions.nextSetBit(partition);
    return Positions.getStart(end < 0 ? Partitions.COUNT : end);
  }
}
