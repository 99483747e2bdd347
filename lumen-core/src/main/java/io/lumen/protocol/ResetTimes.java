package io.lumen.protocol;

import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;

/**
 * Identifies resets across clusters. Release 0.2.0 stored no reset time, so a time on 1970-01-01,
 * which precedes every reading, identifies the generation and the cluster of such a reset.
 *
 * <p>A <em>reset ID</em> has the reset time in bits 0 to 43, and its <em>origin</em> above them: 0
 * for an exact time, and for a provisional one a hash of the cluster that assigned it.
 */
public final class ResetTimes {
  private static final int ORIGIN_SHIFT = 44;
  private static final int MAX_ORIGIN = 0xFFFF;
  private static final long CLUSTER_HASH_RANGE = 1 << 20;

  /** The assumed limit of one cluster's lag behind another: the default retention of Kafka. */
  private static final long MAX_LAG_MILLIS = TimeUnit.DAYS.toMillis(7);

  private ResetTimes() {}

  public static long encodeId(long resetMillis, int origin) {
    return (long) origin << ORIGIN_SHIFT | resetMillis;
  }

  public static long getMillis(long resetId) {
    return resetId & ((1L << ORIGIN_SHIFT) - 1);
  }

  public static int getOrigin(long resetId) {
    return (int) (resetId >>> ORIGIN_SHIFT);
  }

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

  /** Returns the reset ID that a stored record takes when it cancels a restored {@code marker}. */
  public static long computeInheritedId(
      ByteBuffer marker, ByteBuffer buffer, int offset, long clusterId) {
    long resetMillis = Records.getResetMillis(marker, 0);
    long receiveSeconds = Records.getReceiveTime(buffer, offset);
    boolean mayBeOldReading =
        isClockTime(resetMillis)
            ? isWithinLag(resetMillis, TimeUnit.SECONDS.toMillis(receiveSeconds))
            : receiveSeconds <= resolveReceiveSeconds(Records.getReceiveTime(marker, 0));
    // A deletion at any later time can have the sequence of a reading from before the reset.
    return resetMillis > 1 && (mayBeOldReading || Records.isTombstone(buffer, offset))
        ? encodeId(computeProvisionalMillis(resetMillis), 1 + Math.floorMod(clusterId, MAX_ORIGIN))
        : Records.getResetId(marker, 0);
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
