package io.lumen.health;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.membership.LocalProblems;
import io.lumen.membership.Problem;
import org.jspecify.annotations.Nullable;

/**
 * Decides from successive {@link CopyWindow}s whether this home is SLOW, and why.
 *
 * <p>Invariant: a verdict needs three measurements, and ends when the next evaluation lacks one.
 *
 * <ol>
 *   <li>The deficit persists: for 30 s of writes, or in three bursts that span 30 s. A window
 *       without missed copies cancels three with them. Those between two bursts cancel nothing,
 *       because even a slow home keeps up with them.
 *   <li>Overload does not explain it, and connected senders have reported it. A sender with a
 *       broken link cannot.
 *   <li>A resource of this home explains it: its disk or event loop ({@link DelayEvidence}), or a
 *       link that fails the {@link InboundProbe}. Otherwise the cause is one sender's path.
 * </ol>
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

  /** Two deficits with idle time between them can be two unrelated stalls. */
  private static final int MIN_BURST_COUNT = 3;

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
  private long lastSampleNanos;
  private long lastBurstNanos;

  /** The co-replicas' rate when this home was last behind, or 0 if it has kept up since. */
  private double behindCopiesPerNano;

  /** What was measured since the score was last 0. */
  private static final class Evidence {
    CopyWindow total = CopyWindow.EMPTY;

    final DelayEvidence delays = new DelayEvidence();

    /** The time behind the co-replicas and between bursts, less the weighted other windows. */
    long scoreNanos;

    /** The time between bursts up to the last one, and that since then. */
    long gapNanos;

    long openGapNanos;
    int burstCount = 1;
    long passedProbeCount;
    int behindWindowCount;
    int confirmationWeight;

    void recordBurst() {
      burstCount += openGapNanos > 0 ? 1 : 0;
      gapNanos += openGapNanos;
      openGapNanos = 0;
    }

    boolean isPersistent() {
      return scoreNanos - openGapNanos - (burstCount < MIN_BURST_COUNT ? gapNanos : 0)
          >= SLOW_NANOS;
    }

    /** Returns null if nothing that was measured at this home explains its deficit. */
    @Nullable Problem findCause() {
      if (confirmationWeight == 0 || !total.hasMissedCopies() || total.isExplainedByOverload()) {
        return null;
      }
      return delays.findCause(passedProbeCount >= MIN_PASSED_PROBE_COUNT);
    }

    /** One window with reported drops is not enough: any brief stall causes that. */
    boolean isConfirmed() {
      return confirmationWeight > Math.max(REPORT_WEIGHT, behindWindowCount / 2);
    }
  }

  SlownessDetector(LocalProblems problems, long nowNanos) {
    windowStartNanos = nowNanos;
    lastSampleNanos = nowNanos;
    slot = new ProblemSlot(problems);
  }

  /** Sets whether the absence of reported drops is evidence in the following windows. */
  void setCanReceiveReports(boolean canReceiveReports) {
    this.canReceiveReports = canReceiveReports;
  }

  void recordDelays(DelayEvidence.Sample sample, long nowNanos) {
    evidence.delays.recordSample(sample, nowNanos - lastSampleNanos);
    lastSampleNanos = nowNanos;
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
        evidence.scoreNanos >= MIN_PROBED_SCORE_NANOS
            && evidence.passedProbeCount < MIN_PASSED_PROBE_COUNT;
    // A window counts each copy once for each of its two other homes.
    return isUndecided ? evidence.total.computeActiveRate() / 2 : 0;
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
    // The first heartbeat after an outage has the copies of all that time.
    double copiesPerNano =
        (double) window.expectedCount() / (double) Math.max(elapsedNanos, window.activeNanos());
    windowStartNanos = nowNanos;
    evidence.delays.recordWindow(window);
    boolean hasMissed = window.hasMissedCopies() || hasReportedDrops;
    boolean isBehind = hasMissed && !window.isExplainedByOverload();
    if (!isBetweenBursts(copiesPerNano, nowNanos)) {
      lastBurstNanos = nowNanos;
      behindCopiesPerNano = isBehind ? copiesPerNano : 0;
      evidence.recordBurst();
    } else if (!isBehind) {
      evidence.scoreNanos += durationNanos;
      evidence.openGapNanos += durationNanos;
      return;
    }
    recoveredWindowCount = isBehind ? 0 : Math.min(recoveredWindowCount + 1, RECOVERY_WINDOW_COUNT);
    if (recoveredWindowCount == RECOVERY_WINDOW_COUNT) {
      slot.clearProblem();
    }
    evidence.total = evidence.total.appendWindow(window);
    if (isBehind) {
      evidence.behindWindowCount++;
      if (hasReportedDrops || !canReceiveReports) {
        evidence.confirmationWeight += hasReportedDrops ? REPORT_WEIGHT : 1;
      }
      evidence.scoreNanos += durationNanos;
    } else {
      evidence.scoreNanos -= hasMissed ? durationNanos : COMPLETE_WINDOW_WEIGHT * WINDOW_NANOS;
    }
    boolean isConclusive = isBehind && window.hasMissedCopies() && evidence.isPersistent();
    if (isConclusive) {
      updateVerdict();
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
    return CopyWindow.MIN_BURST_RATE_MULTIPLE * copiesPerNano < behindCopiesPerNano
        && nowNanos - lastBurstNanos <= MAX_BURST_GAP_NANOS;
  }

  private void updateVerdict() {
    Problem cause = evidence.findCause();
    if (cause == null) {
      slot.clearProblem();
    } else if (evidence.isConfirmed()) {
      slot.setProblem(
          cause,
          "missedPercent=%d, %s"
              .formatted(
                  Math.round(100 * evidence.total.computeMissedFraction()),
                  evidence.delays.formatMeasurements()));
    }
  }
}
