package io.lumen.protocol;

import java.nio.ByteBuffer;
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

  /**
   * Returns the reset time that a stored record takes when it cancels a restored {@code marker}.
   */
  public static long computeInheritedMillis(ByteBuffer marker, ByteBuffer buffer, int offset) {
    long resetMillis = Records.getResetMillis(marker, 0);
    long receiveSeconds = Records.getReceiveTime(buffer, offset);
    boolean mayBeOldReading =
        isClockTime(resetMillis)
            ? isWithinLag(resetMillis, TimeUnit.SECONDS.toMillis(receiveSeconds))
            : receiveSeconds <= resolveReceiveSeconds(Records.getReceiveTime(marker, 0));
    // A deletion at any later time can have the sequence of a reading from before the reset.
    return mayBeOldReading || Records.isTombstone(buffer, offset)
        ? computeProvisionalMillis(resetMillis)
        : resetMillis;
  }

  /** Returns the time that a home would store for a restored version, or 0 if that has none. */
  public static long resolveReceiveSeconds(long receiveTime) {
    return receiveTime == 0
        ? 0
        : Integer.toUnsignedLong(Records.resolveReceiveTime((int) receiveTime, -1));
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
