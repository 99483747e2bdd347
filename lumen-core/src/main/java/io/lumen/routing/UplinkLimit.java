package io.lumen.routing;

/**
 * Decides for how long a sender whose own link or CPU is saturated sends one copy instead of three.
 *
 * <p>A cold start or a busy host looks the same as a slow link, and forwarding costs the homes a
 * third more CPU. So the first limit is short, and only a saturation that recurs lengthens it. See
 * journal/decisions/uplink-limit.md.
 */
final class UplinkLimit {
  private static final int MIN_SATURATED_PERIODS = 2;
  private static final int MIN_LIMITED_PERIODS = 5;
  private static final int MAX_LIMITED_PERIODS = 600;
  private static final int BACKOFF_FACTOR = 5;

  /** A limit that begins within this many periods after the last one continues its backoff. */
  private static final int RECURRENCE_PERIODS = 5;

  private int saturatedPeriodCount;
  private int limitedPeriodCount;
  private long saturatedRecordCount;

  /** Negative after a limit has ended. */
  private int remainingPeriodCount = -RECURRENCE_PERIODS;

  /** A limit also ends once {@code recordCount}, the sender's traffic in a period, has halved. */
  void endPeriod(boolean isSaturated, long recordCount) {
    saturatedPeriodCount = isSaturated && !isLimited() ? saturatedPeriodCount + 1 : 0;
    if (saturatedPeriodCount == MIN_SATURATED_PERIODS) {
      limitedPeriodCount =
          remainingPeriodCount > -RECURRENCE_PERIODS
              ? Math.min(BACKOFF_FACTOR * limitedPeriodCount, MAX_LIMITED_PERIODS)
              : MIN_LIMITED_PERIODS;
      remainingPeriodCount = limitedPeriodCount;
      saturatedRecordCount = recordCount;
    } else if (isLimited() && recordCount < saturatedRecordCount / 2) {
      remainingPeriodCount = 0;
    } else {
      remainingPeriodCount = Math.max(remainingPeriodCount - 1, -RECURRENCE_PERIODS);
    }
  }

  boolean isLimited() {
    return remainingPeriodCount > 0;
  }
}
