package io.lumen.protocol;

/**
 * Identifies resets across clusters. Release 0.2.0 stored no reset time, so a time on 1970-01-01,
 * which precedes every reading, identifies the generation and the cluster of such a reset.
 */
public final class ResetTimes {
  private static final long CLUSTER_HASH_RANGE = 1 << 20;

  private ResetTimes() {}

  /** Returns {@code resetMillis}, or the identifier of the reset if that is 0. */
  public static long resolveResetMillis(long resetMillis, int generation, long clusterId) {
    return resetMillis != 0
        ? resetMillis
        : generation * CLUSTER_HASH_RANGE + Math.floorMod(clusterId, CLUSTER_HASH_RANGE);
  }

  /** Returns whether {@code resetMillis} is neither 0 nor an identifier. */
  public static boolean isClockTime(long resetMillis) {
    return resetMillis >= (Records.MAX_GENERATION + 1) * CLUSTER_HASH_RANGE;
  }
}
