package io.lumen.repair;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.quorum.HomeGroup;

/**
 * Postpones repair after a gap in what a node received, until live writes have replaced all but the
 * silent meters' records. If they are too slow for that, it waits only for the end of the gap: a
 * pull costs what has changed since its watermark, and until this node's pull has ended, those of
 * its co-replicas scan the same differences. Permanent gaps postpone each round by a bounded time.
 */
final class GapDelay {
  /** A sender that still drops copies reports that again within this time. */
  private static final long MIN_DELAY_NANOS = 4 * HomeGroup.REPORT_INTERVAL_NANOS;

  /** Live writes that take longer than this to replace the stored bytes are not waited for. */
  private static final long MAX_DELAY_NANOS = SECONDS.toNanos(30);

  private static final long MAX_ROUND_DELAY_NANOS = 2 * MAX_DELAY_NANOS;

  /** Above 1, because meters report with jitter, and some repeat their readings. */
  private static final double REPLACED_FRACTION = 1.15;

  private boolean isGapRecent;
  private boolean hasUnrepairedGap;

  /** Whether the running round began after the latest gap, and has omitted no replica set. */
  private boolean isRoundCovering;

  private long gapNanos;
  private long gapLiveBytes;
  private long updateNanos;
  private long roundDelayNanos;

  /** {@code liveBytes} is the total that clients have written to this node. */
  void onGap(long nowNanos, long liveBytes) {
    addElapsedTime(nowNanos);
    isGapRecent = true;
    hasUnrepairedGap = true;
    isRoundCovering = false;
    gapNanos = nowNanos;
    gapLiveBytes = liveBytes;
  }

  void onRoundStarted() {
    isRoundCovering = true;
  }

  void onPullOmitted() {
    isRoundCovering = false;
  }

  void onRoundCompleted() {
    roundDelayNanos = 0;
    hasUnrepairedGap &= !isRoundCovering;
  }

  /** Returns whether no whole round has followed the latest gap. */
  boolean hasUnrepairedGap() {
    return hasUnrepairedGap;
  }

  /** Ends the delay if it is due. {@code recordBytes} is the size of the stored records. */
  void updateProgress(long nowNanos, long liveBytes, long recordBytes) {
    addElapsedTime(nowNanos);
    long elapsedNanos = nowNanos - gapNanos;
    double replacedFraction = (double) (liveBytes - gapLiveBytes) / Math.max(1, recordBytes);
    boolean isReplacing =
        replacedFraction < REPLACED_FRACTION
            && replacedFraction * MAX_DELAY_NANOS > (double) elapsedNanos;
    isGapRecent &= elapsedNanos < MIN_DELAY_NANOS || isReplacing;
  }

  /** Returns whether live writes have not yet had the time to close the latest gap. */
  boolean isGapRecent() {
    return isGapRecent;
  }

  boolean isRepairPostponed() {
    return isGapRecent && roundDelayNanos < MAX_ROUND_DELAY_NANOS;
  }

  private void addElapsedTime(long nowNanos) {
    roundDelayNanos += isRepairPostponed() ? nowNanos - updateNanos : 0;
    updateNanos = nowNanos;
  }
}
