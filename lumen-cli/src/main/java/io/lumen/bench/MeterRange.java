package io.lumen.bench;

import io.lumen.protocol.Partitions;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Consecutive entries of a list of meter numbers. A meter's <em>slot</em> is its position in the
 * reporting cycle: the load generator's state is indexed by slot, so it is read sequentially while
 * keys are scattered.
 */
record MeterRange(int first, int count, IntUnaryOperator meters) {
  /** A prime above every count, so multiplication by it permutes the range. */
  private static final long SCATTER_PRIME = 2_654_435_761L;

  /** Consecutive meter numbers. */
  MeterRange(int first, int count) {
    this(first, count, IntUnaryOperator.identity());
  }

  /** Returns the meters whose keys are in one of {@code partCount} equal arcs of the ring. */
  MeterRange getPartByPartition(int partIndex, int partCount) {
    var data = new MeterData(0);
    int[] selected =
        IntStream.range(first, first + count)
            .map(meters)
            .filter(
                meter ->
                    (long) Partitions.compute(data.getKey(), 0, data.encodeKey(meter))
                            * partCount
                            / Partitions.COUNT
                        == partIndex)
            .toArray();
    return new MeterRange(0, selected.length, index -> selected[index]);
  }

  /** Returns one of {@code partCount} disjoint, nearly equal parts. */
  MeterRange getPart(int partIndex, int partCount) {
    int start = (int) ((long) count * partIndex / partCount);
    int end = (int) ((long) count * (partIndex + 1) / partCount);
    return new MeterRange(first + start, end - start, meters);
  }

  /** Returns the number of the meter that reports in {@code slot}. */
  int getMeter(int slot) {
    return meters.applyAsInt(first + scatter(slot));
  }

  /** A permutation of {@code [0, count)} that separates neighbours. */
  int scatter(int index) {
    return (int) ((index + 1) * SCATTER_PRIME % count);
  }
}
