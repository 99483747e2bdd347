package io.lumen.bench;

/**
 * Consecutive meter numbers. A meter's <em>slot</em> is its position in the reporting cycle: the
 * load generator's state is indexed by slot, so it is read sequentially while keys are scattered.
 */
record MeterRange(int first, int count) {
  /** A prime above every count, so multiplication by it permutes the range. */
  private static final long SCATTER_PRIME = 2_654_435_761L;

  /** Returns one of {@code partCount} disjoint, nearly equal parts. */
  MeterRange getPart(int partIndex, int partCount) {
    int start = (int) ((long) count * partIndex / partCount);
    int end = (int) ((long) count * (partIndex + 1) / partCount);
    return new MeterRange(first + start, end - start);
  }

  /** Returns the number of the meter that reports in {@code slot}. */
  int getMeter(int slot) {
    return first + scatter(slot);
  }

  /** A permutation of {@code [0, count)} that separates neighbours. */
  int scatter(int index) {
    return (int) ((index + 1) * SCATTER_PRIME % count);
  }
}
