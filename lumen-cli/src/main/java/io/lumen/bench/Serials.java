package io.lumen.bench;

import io.lumen.protocol.Generations;

/**
 * Converts between a version and a <em>serial</em>: one number that rises with each reading of a
 * key, also across swaps. Its upper bits are Unix milliseconds.
 *
 * <p>Without generations, the serial is the sequence. With them, its milliseconds are the
 * generation, and the sequence has those bits inverted. So each swap lowers the sequence, and an
 * answer that omits the generation still identifies its serial.
 */
final class Serials {
  private static final int COUNTER_BITS = 20;
  private static final long MILLIS_MASK = Generations.MAX << COUNTER_BITS;

  /** Serials are below this until the year 2109, and their inverted sequences above it. */
  private static final long MIN_INVERTED_SEQUENCE = 1L << 62;

  private Serials() {}

  /** Returns a serial above those of every run and swap before {@code unixMillis}. */
  static long createSerial(long unixMillis) {
    return unixMillis << COUNTER_BITS;
  }

  static long getUnixMillis(long serial) {
    return serial >> COUNTER_BITS;
  }

  /** Returns the sequence with which a run that has generations writes {@code serial}. */
  static long invertSerial(long serial) {
    return serial ^ MILLIS_MASK;
  }

  /** Returns the serial of a sequence that any run has written, or of -1. */
  static long parseSequence(long sequence) {
    return sequence >= MIN_INVERTED_SEQUENCE ? sequence ^ MILLIS_MASK : sequence;
  }
}
