package io.lumen.history;

import io.lumen.protocol.Generations;
import java.util.random.RandomGenerator;

/** Chooses the generations of a test load, so that they cross from counts to times. */
public final class MeterSwaps {
  private MeterSwaps() {}

  /**
   * Returns a generation above {@code generation}: the next one, the highest count, the lowest one
   * that needs a trailer, or the time {@code unixMillis}.
   */
  public static long chooseSwapGeneration(
      long generation, long unixMillis, RandomGenerator random) {
    long[] minGenerations = {0, Generations.MAX_COUNT, Generations.MAX_COUNT + 1, unixMillis};
    return Math.max(generation + 1, minGenerations[random.nextInt(minGenerations.length)]);
  }

  /** The same, but above {@link Generations#MAX_COUNT}, as a reset requires. */
  public static long chooseResetGeneration(
      long generation, long unixMillis, RandomGenerator random) {
    return chooseSwapGeneration(Math.max(generation, Generations.MAX_COUNT), unixMillis, random);
  }
}
