package io.lumen.protocol;

import java.nio.ByteBuffer;

/**
 * The time of a reading, as its writer states it. It takes the place of the receive time. The
 * trailer's bits above the generation then have the <em>delay</em>, from which the arrival at the
 * home follows: the home's clock minus that time, plus {@link #DELAY_BIAS_SECONDS}, saturating.
 * They are 0 in every other record.
 */
public final class WriterTimes {
  /** Stands for a write without a time. */
  public static final long NONE = 0;

  private static final int MAX_LEAD_SECONDS = 60;

  /** A home allows for the skew between its clock and the one that checked the write. */
  private static final int MAX_HOME_LEAD_SECONDS = 2 * MAX_LEAD_SECONDS;

  private static final long DELAY_BIAS_SECONDS = 3600;
  private static final long MAX_DELAY = -1L >>> Generations.BIT_COUNT;
  private static final long MAX_TIME = 0xFFFF_FFFEL;

  private WriterTimes() {}

  /** Returns {@code unixSeconds}, or throws {@link IllegalArgumentException} if no record can. */
  public static long checkRange(long unixSeconds) {
    if (unixSeconds < 1 || unixSeconds > MAX_TIME) {
      throw new IllegalArgumentException(
          "time must be in Unix seconds, from 1 to %d, but is %d".formatted(MAX_TIME, unixSeconds));
    }
    return unixSeconds;
  }

  /** Returns the highest time that a client may write at {@code clockMillis}. */
  public static long computeLimit(long clockMillis) {
    return clockMillis / 1000 + MAX_LEAD_SECONDS;
  }

  /** Throws {@link IllegalArgumentException} if {@code unixSeconds} is too far ahead. */
  public static void checkClock(long unixSeconds, long clockMillis) {
    if (unixSeconds > computeLimit(clockMillis)) {
      throw new IllegalArgumentException(
          "time must be at most %d s ahead of the clock (%d Unix seconds), but is %d"
              .formatted(MAX_LEAD_SECONDS, clockMillis / 1000, unixSeconds));
    }
  }

  /** Returns whether a home with this clock refuses the record in a client's write. */
  public static boolean isAheadOfHome(ByteBuffer buffer, int offset, long clockMillis) {
    return getTime(buffer, offset) > clockMillis / 1000 + MAX_HOME_LEAD_SECONDS;
  }

  /** Returns the writer's time of a record or version entry, or {@link #NONE}. */
  public static long getTime(ByteBuffer buffer, int offset) {
    return hasDelay(Records.getTrailer(buffer, offset))
        ? Records.getReceiveTime(buffer, offset)
        : NONE;
  }

  /** Returns whether the record with this result of {@link Records#getTrailer} has such a time. */
  public static boolean hasDelay(long trailer) {
    return trailer >>> Generations.BIT_COUNT != 0;
  }

  /** Returns the trailer of a record with the time field {@code time} that arrives at the clock. */
  public static long stampTrailer(long trailer, int time, int clockTime) {
    long delay =
        Integer.toUnsignedLong(clockTime) - Integer.toUnsignedLong(time) + DELAY_BIAS_SECONDS;
    return (trailer & Generations.MAX)
        | Math.max(1, Math.min(delay, MAX_DELAY)) << Generations.BIT_COUNT;
  }

  /** Returns the Unix seconds at which a home first stored this copy, or 0 if unknown. */
  static long getArrivalTime(ByteBuffer buffer, int offset) {
    long time = Records.getReceiveTime(buffer, offset);
    long delay = Records.getTrailer(buffer, offset) >>> Generations.BIT_COUNT;
    return time == 0 || delay == 0 ? time : Math.max(1, time + delay - DELAY_BIAS_SECONDS);
  }
}
