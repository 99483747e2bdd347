package io.lumen.storage;

import static org.agrona.UnsafeApi.getFloat;

import java.lang.foreign.Arena;

/**
 * Loads native memory into the cache, with many cache misses in flight at once.
 *
 * <p>Java has no prefetch instruction, and a load blocks the reorder buffer until it completes. So
 * callers first collect addresses, and a loop with nothing else in it then loads from them. It adds
 * the words up as floats, which takes half as long as an integer sum on AMD EPYC. See
 * journal/measurements/speed.md.
 */
final class Prefetcher {
  private static final int CACHE_LINE_BYTES = 64;

  /** Ranges start and end at a multiple of this, so no such unit spans two cache lines. */
  static final int ALIGNMENT_BYTES = 16;

  private static final int STRIDE_COUNT_BITS = 2;

  /** Beyond this, the hardware prefetcher follows a copy by itself. */
  static final int MAX_RANGE_BYTES = (CACHE_LINE_BYTES << STRIDE_COUNT_BITS) + ALIGNMENT_BYTES;

  /** A line that is never written. It stands for absent memory, which saves a loop a branch. */
  static final long ZERO_LINE_ADDRESS = Arena.global().allocate(CACHE_LINE_BYTES).address();

  private static final float RARE_SUM = 0.7f;

  private final long[] addresses;

  /** Storing the sum keeps the compiler from removing the loads. */
  @SuppressWarnings("UnusedVariable")
  private static float sink;

  Prefetcher(int capacity) {
    addresses = new long[capacity];
  }

  /** Loads a region that is too short for the hardware prefetcher. */
  static void loadRegion(long firstAddress, long lastAddress) {
    float sum = 0;
    for (long address = firstAddress; address <= lastAddress; address += CACHE_LINE_BYTES) {
      sum += getFloat(address);
    }
    consumeSum(sum);
  }

  /** Keeps the compiler from removing the caller's loads that {@code sum} depends on. */
  static void consume(int sum) {
    consumeSum(sum);
  }

  /** A store on every call would move the field's cache line between the threads' cores. */
  private static void consumeSum(float sum) {
    if (sum == RARE_SUM) {
      sink = sum;
    }
  }

  void setLine(int index, long address) {
    addresses[index] = address;
  }

  /** {@code byteCount} is at most {@link #MAX_RANGE_BYTES}. */
  void setRange(int index, long address, int byteCount) {
    addresses[index] = encodeRange(address, byteCount);
  }

  /** Loads the lines with an index below {@code count}. */
  void loadLines(int count) {
    loadLines(addresses, count);
  }

  static void loadLines(long[] addresses, int count) {
    float sum = 0;
    for (int index = 0; index < count; index++) {
      sum += getFloat(addresses[index]);
    }
    consumeSum(sum);
  }

  /** Loads the ranges with an index below {@code count}. */
  void loadRanges(int count) {
    loadRanges(addresses, count);
  }

  /** Loads the first {@code count} results of {@link #encodeRange}. */
  static void loadRanges(long[] ranges, int count) {
    float sum = 0;
    for (int index = 0; index < count; index++) {
      sum += loadRange(ranges[index]);
    }
    consumeSum(sum);
  }

  private static float loadRange(long range) {
    long address = range >>> Byte.SIZE;
    long stride = range & 0xFF;
    return getFloat(address)
        + getFloat(address + stride)
        + getFloat(address + 2 * stride)
        + getFloat(address + 3 * stride)
        + getFloat(address + 4 * stride);
  }

  /** Packs an address and a stride. {@code byteCount} is at most {@link #MAX_RANGE_BYTES}. */
  static long encodeRange(long address, int byteCount) {
    return (address << Byte.SIZE) | ((byteCount - ALIGNMENT_BYTES) >> STRIDE_COUNT_BITS);
  }
}
