package io.lumen.outage;

import io.lumen.ring.PartitionRange;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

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

  /** Joins successive runs, with the partitions between them, up to {@code maxKeyCount} keys. */
  static List<PartitionRange> joinRuns(
      List<PartitionRange> runs, IntToLongFunction keyCounter, long maxKeyCount) {
    List<PartitionRange> joined = new ArrayList<>();
    for (int index = 0; index < runs.size(); ) {
      int first = runs.get(index).first();
      int last = runs.get(index++).last();
      long keyCount = IntStream.rangeClosed(first, last).mapToLong(keyCounter).sum();
      while (index < runs.size()) {
        keyCount +=
            IntStream.rangeClosed(last + 1, runs.get(index).last()).mapToLong(keyCounter).sum();
        if (keyCount > maxKeyCount) {
          break;
        }
        last = runs.get(index++).last();
      }
      joined.add(new PartitionRange(first, last));
    }
    return joined;
  }
}
