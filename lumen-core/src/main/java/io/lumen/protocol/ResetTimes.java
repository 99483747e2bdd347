package io.lumen.protocol;

import java.util.concurrent.TimeUnit;

/**
 * Identifies resets across clusters. Release 0.2.0 stored no reset time, so a time on 1970-01-01,
 * which precedes every reading, identifies the generation and the cluster of such a reset.
 */
public final class ResetTimes {
  private static final long CLUSTER_HASH_RANGE = 1 << 20;

  /** The assumed limit of one cluster's lag behind another: the default retention of Kafka. */
  private static final long MAX_LAG_MILLIS = TimeUnit.DAYS.toMillis(7);

  private ResetTimes() {}

  /** Returns whether a lagging cluster may not have reached a reset at {@code unixMillis}. */
  public static boolean isWithinLag(long resetMillis, long unixMillis) {
    return isClockTime(resetMillis) && unixMillis - resetMillis < MAX_LAG_MILLIS;
  }

  /**
   * Returns the reset time of a version that may be the old meter's or the new one's. It supersedes
   * the rows from before the reset, but is not the time of that reset in any cluster.
   */
  public static long computeProvisionalMillis(long resetMillis) {
    return resetMillis - 1;
  }

  /** Returns the reset time that a stored version takes when it cancels a restored reset. */
  public static long computeInheritedMillis(long resetMillis, long receiveSeconds) {
    return isWithinLag(resetMillis, TimeUnit.SECONDS.toMillis(receiveSeconds))
        ? computeProvisionalMillis(resetMillis)
        : resetMillis;
  }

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
