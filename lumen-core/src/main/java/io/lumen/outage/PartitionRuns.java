package io.lumen.outage;

import io.lumen.ring.PartitionRange;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/** Groups partitions into ranges. */
final class PartitionRuns {
  private PartitionRuns() {}

  /** Returns the longest ranges within {@code range} whose partitions all pass {@code filter}. */
  static List<PartitionRange> findRuns(PartitionRange range, IntPredicate filter) {
    List<PartitionRange> runs = new ArrayList<>();
    for (int partition = range.first(); partition <= range.last(); partition++) {
      int first = partition;
      while (partition <= range.last() && filter.test(partition)) {
        partition++;
      }
      if (partition > first) {
        runs.add(new PartitionRange(first, partition - 1));
      }
    }
    return runs;
  }
}
