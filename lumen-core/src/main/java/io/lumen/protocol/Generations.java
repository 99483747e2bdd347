package io.lumen.protocol;

import java.util.concurrent.TimeUnit;

/**
 * The limits of a version's generation. A writer states it: 0, or the Unix milliseconds at which
 * the meter's sequence restarted. Releases up to 0.3.0 counted resets from 1 to {@link #MAX_COUNT}.
 */
public final class Generations {
  static final int BIT_COUNT = 43;
  public static final long MAX = (1L << BIT_COUNT) - 1;

  /** The highest generation that is a count of one cluster's resets, and not a time. */
  public static final int MAX_COUNT = 31;

  /** A generation may exceed a clock by this much, so a higher one always becomes writable. */
  private static final long MAX_LEAD_MILLIS = TimeUnit.DAYS.toMillis(1);

  private Generations() {}

  /** Returns whether {@code generation} is 1 to {@link #MAX_COUNT}. */
  public static boolean isCount(long generation) {
    return generation > 0 && generation <= MAX_COUNT;
  }

  /** Returns the highest generation that a client may write at {@code unixMillis}. */
  public static long computeLimit(long unixMillis) {
    return unixMillis + MAX_LEAD_MILLIS;
  }

  /** Throws {@link IllegalArgumentException} unless a record can encode {@code generation}. */
  public static void checkRange(long generation) {
    if (generation < 0 || generation > MAX) {
      throw new IllegalArgumentException(
          "generation must be 0 or a time in Unix milliseconds, but is " + generation);
    }
  }

  /** Throws {@link IllegalArgumentException} unless a reset may name {@code generation}. */
  public static void checkReset(long generation) {
    if (generation <= MAX_COUNT || generation > MAX) {
      throw new IllegalArgumentException(
          "the generation of a reset must be a time in Unix milliseconds, above %d, but is %d"
              .formatted(MAX_COUNT, generation));
    }
  }

  /** Throws {@link IllegalArgumentException} if {@code generation} is above the clock's limit. */
  public static void checkClock(long generation, long unixMillis) {
    if (generation > computeLimit(unixMillis)) {
      throw new IllegalArgumentException(
          "generation must be at most one day ahead of the clock (%d Unix milliseconds), but is %d"
              .formatted(unixMillis, generation));
    }
  }
}
