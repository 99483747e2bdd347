package io.lumen.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.membership.LocalProblems;
import io.lumen.membership.Problem;

/**
 * Decides from successive {@link CopyWindow}s whether this home is SLOW, and why.
 *
 * <p>Invariant: a window without missed copies cancels three with them. The windows between two
 * bursts of writes cancel nothing, because even a slow home keeps up with them.
 *
 * <p>A connected sender reports the copies that it drops. A deficit without such reports comes from
 * a sender's broken link, which is no evidence against this home. Nor is this home's network the
 * cause if it passes an {@link InboundProbe}.
 */
final class SlownessDetector {
  static final long WINDOW_NANOS = SECONDS.toNanos(3);

  private static final long SLOW_NANOS = SECONDS.toNanos(30);

  /**
   * A window ends late if heartbeats are lost, or the process lacks CPU time. It counts for at most
   * this long, or twice that if the previous one was behind too, so one long partition is not SLOW.
   */
  private static final long MAX_WINDOW_NANOS = 2 * WINDOW_NANOS;

  private static final int RECOVERY_WINDOW_COUNT = 3;
  private static final int COMPLETE_WINDOW_WEIGHT = 3;

  /** One reporting period, in which all meters may write at the same time. */
  private static final long MAX_BURST_GAP_NANOS = SECONDS.toNanos(15);

  private static final int MIN_BURST_RATE_MULTIPLE = 4;

  /** A mean event-loop lag or commit age below this does not explain missed copies. */
  private static final long MIN_CAUSE_NANOS = MILLISECONDS.toNanos(10);

  /** A starved event loop also sees its commits complete late, by up to this many of its lags. */
  private static final int COMMIT_AGE_PER_LAG = 4;

  /** The confirmation by a window with reported drops. One that may have lost reports gives 1. */
  private static final int REPORT_WEIGHT = 2;

  /** A brief stall starts no probe. */
  private static final long MIN_PROBED_SCORE_NANOS = 3 * WINDOW_NANOS;

  /** One probe can pass in a moment at which the coordinators send nothing. */
  private static final int MIN_PASSED_PROBE_COUNT = 2;

  private final ProblemSlot slot;
  private boolean canReceiveReports;
  private Evidence evidence = new Evidence();
  private int recoveredWindowCount;
  private long windowStartNanos;
  private long lastBurstNanos;

  /** The co-replicas' rate when this home was last behind, or 0 if it has kept up since. */
  private double behindCopiesPerNano;

  /** What was measured since the score was last 0. */
  private static final class Evidence {
    CopyWindow total = CopyWindow.EMPTY;

    /** The time behind the co-replicas, less the weighted other windows. */
    long scoreNanos;

    long sampleCount;
    long lagSumNanos;
    long commitAgeSumNanos;

    long passedProbeCount;
    int behindWindowCount;
    int confirmationWeight;

    /** Returns whether neither the event loop nor the disk explains missed copies. */
    boolean pointsToNetwork() {
      return Math.max(lagSumNanos, commitAgeSumNanos) < MIN_CAUSE_NANOS * sampleCount;
    }

    /** One window with reported drops is not enough: any brief stall causes that. */
    boolean isConfirmed() {
      return total.hasMissedCopies()
          && confirmationWeight > Math.max(REPORT_WEIGHT, behindWindowCount / 2);
    }
  }

  SlownessDetector(LocalProblems problems, long nowNanos) {
    windowStartNanos = nowNanos;
    slot = new ProblemSlot(problems);
  }

  /** Sets whether the absence of reported drops is evidence in the following windows. */
  void setCanReceiveReports(boolean canReceiveReports) {
    this.canReceiveReports = canReceiveReports;
  }

  void recordDelays(long eventLoopLagNanos, long pendingCommitAgeNanos) {
    evidence.sampleCount++;
    evidence.lagSumNanos += eventLoopLagNanos;
    evidence.commitAgeSumNanos += pendingCommitAgeNanos;
  }

  boolean isSlow() {
    return slot.getProblem() != null;
  }

  void recordPassedProbes(long probeCount) {
    evidence.passedProbeCount += probeCount;
  }

  /** Returns the copies per nanosecond that the link must be shown to carry, or 0 for no probe. */
  double getRateToProbe() {
    boolean isUndecided =
        !isSlow()
            && evidence.scoreNanos >= MIN_PROBED_SCORE_NANOS
            && evidence.passedProbeCount < MIN_PASSED_PROBE_COUNT
            && evidence.pointsToNetwork();
    // A window counts each copy once for each of its two other homes.
    return isUndecided ? behindCopiesPerNano / 2 : 0;
  }

  /**
   * Evaluates the window that has just ended.
   *
   * @param hasReportedDrops whether coordinators reported missed copies. In one window, a queue
   *     that drains can hide those from the counts; over all windows, the counts must confirm them.
   */
  void recordWindow(CopyWindow window, boolean hasReportedDrops, long nowNanos) {
    long elapsedNanos = nowNanos - windowStartNanos;
    long durationNanos =
        Math.min(elapsedNanos, behindCopiesPerNano > 0 ? 2 * MAX_WINDOW_NANOS : MAX_WINDOW_NANOS);
    double copiesPerNano = (double) window.expectedCount() / (double) elapsedNanos;
    windowStartNanos = nowNanos;
    boolean hasMissed = window.hasMissedCopies() || hasReportedDrops;
    boolean isBehind = hasMissed && !window.isExplainedByOverload();
    if (!isBetweenBursts(copiesPerNano, nowNanos)) {
      lastBurstNanos = nowNanos;
      behindCopiesPerNano = isBehind ? copiesPerNano : 0;
    } else if (!isBehind) {
      evidence.scoreNanos += durationNanos;
      return;
    }
    recoveredWindowCount = isBehind ? 0 : Math.min(recoveredWindowCount + 1, RECOVERY_WINDOW_COUNT);
    if (recoveredWindowCount == RECOVERY_WINDOW_COUNT) {
      slot.clearProblem();
    }
    evidence.total = evidence.total.addWindow(window);
    if (isBehind) {
      evidence.behindWindowCount++;
      if (hasReportedDrops || !canReceiveReports) {
        evidence.confirmationWeight += hasReportedDrops ? REPORT_WEIGHT : 1;
      }
      evidence.scoreNanos += durationNanos;
    } else {
      evidence.scoreNanos -= hasMissed ? durationNanos : COMPLETE_WINDOW_WEIGHT * WINDOW_NANOS;
    }
    boolean isConclusive =
        isBehind && window.hasMissedCopies() && evidence.scoreNanos >= SLOW_NANOS;
    if (isConclusive && evidence.confirmationWeight == 0) {
      slot.clearProblem();
    } else if (isConclusive && evidence.isConfirmed() && slot.getProblem() == null) {
      reportCause();
    }
    if (evidence.scoreNanos <= 0 || isConclusive) {
      evidence = new Evidence();
    }
  }

  /** A node that does not vote need not keep up, so it recovers. */
  void recordWindowWithoutVote(long nowNanos) {
    behindCopiesPerNano = 0;
    recordWindow(CopyWindow.EMPTY, false, nowNanos);
  }

  private boolean isBetweenBursts(double copiesPerNano, long nowNanos) {
    return MIN_BURST_RATE_MULTIPLE * copiesPerNano < behindCopiesPerNano
        && nowNanos - lastBurstNanos <= MAX_BURST_GAP_NANOS;
  }

  private void reportCause() {
    long lagNanos = evidence.lagSumNanos / evidence.sampleCount;
    long commitAgeNanos = evidence.commitAgeSumNanos / evidence.sampleCount;
    Problem cause;
    if (evidence.pointsToNetwork()) {
      if (evidence.passedProbeCount >= MIN_PASSED_PROBE_COUNT) {
        return;
      }
      cause = Problem.SLOW_NETWORK;
    } else {
      cause = commitAgeNanos > COMMIT_AGE_PER_LAG * lagNanos ? Problem.SLOW_DISK : Problem.SLOW_CPU;
    }
    slot.setProblem(
        cause,
        "missedPercent=%d, meanEventLoopLagMillis=%d, meanPendingCommitAgeMillis=%d"
            .formatted(
                evidence.total.computeMissedPercent(),
                NANOSECONDS.toMillis(lagNanos),
                NANOSECONDS.toMillis(commitAgeNanos)));
  }
}
