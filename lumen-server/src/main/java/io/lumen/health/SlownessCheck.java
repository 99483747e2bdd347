package io.lumen.health;

import io.lumen.membership.LocalHealth;
import io.lumen.membership.LocalProblems;
import io.lumen.membership.Membership;
import io.lumen.membership.Problem;
import io.lumen.membership.Problem.Effect;
import io.lumen.peer.NodeContext;

/**
 * Feeds the {@link SlownessDetector} on the heartbeat thread, because a starved event loop may run
 * its timers only every few seconds. The copies that this home misses in a pause are no evidence.
 */
final class SlownessCheck {
  private static final long MAX_REPORT_DELAY_NANOS = SlownessDetector.WINDOW_NANOS / 3;

  private final NodeContext context;
  private final LocalHealth health;
  private final LocalProblems problems;
  private final SlownessDetector detector;
  private final CopySampler sampler;
  private final PauseDetector pauses;
  private final NetworkCheck networkCheck;
  private final InboundProbe probe;
  private volatile Tick latestTick = new Tick(false, false, 0, 0, 0, 0);
  private Tick windowStartTick = latestTick;

  /**
   * Whether a fault with a report of its own stops all copies. A very slow link or disk has one now
   * and then, so the first whole window after it decides whether this node is SLOW.
   */
  private boolean isBlocked;

  /** The state of the event loop at one of its ticks. The counts are cumulative. */
  private record Tick(
      boolean isVoting,
      boolean wasCommitSlow,
      long lagNanos,
      long droppedCount,
      long receivedCount,
      long passedProbeCount) {}

  SlownessCheck(
      NodeContext context,
      Membership membership,
      LocalHealth health,
      NetworkCheck networkCheck,
      InboundProbe probe,
      long tickIntervalNanos) {
    this.networkCheck = networkCheck;
    this.probe = probe;
    this.context = context;
    this.health = health;
    problems = membership.getLocalProblems();
    long nowNanos = context.scheduler.getNanos();
    detector = new SlownessDetector(problems, nowNanos);
    pauses = new PauseDetector(tickIntervalNanos, nowNanos);
    sampler =
        new CopySampler(membership, context.copyCounts, SlownessDetector.WINDOW_NANOS, nowNanos);
  }

  /** Called on the event loop. */
  void recordTick(boolean isVoting, long lagNanos) {
    latestTick =
        new Tick(
            isVoting,
            context.committer.wasLastCommitSlow(),
            lagNanos,
            context.statistics.missedCopyCount,
            context.statistics.replicaWriteCount,
            probe.getPassedCount());
  }

  /** Called on the heartbeat thread. */
  void checkCopies() {
    Tick tick = latestTick;
    boolean isPaused =
        pauses.recordTick(health.getEventLoopLagNanos(), context.scheduler.getNanos());
    sampler.recordSample(isPaused);
    if (isPaused) {
      windowStartTick = tick;
      return;
    }
    long nowNanos = pauses.getRunningNanos();
    detector.recordDelays(
        Math.max(tick.lagNanos(), health.getEventLoopLagNanos()),
        health.getPendingCommitAgeNanos());
    CopyWindow window = sampler.pollWindow(nowNanos);
    if (window == null) {
      return;
    }
    boolean wasBlocked = isBlocked;
    isBlocked = window.hasMissedAllCopies() && (wasBlocked || hasBlockingFault(tick));
    if (!tick.isVoting()) {
      // A starved event loop also costs a SLOW home its vote, which is no recovery.
      if (!detector.isSlow() || !window.hasMissedCopies()) {
        detector.recordWindowWithoutVote(nowNanos);
      }
    } else if (!isBlocked && !wasBlocked) {
      detector.setCanReceiveReports(canReceiveReports(tick));

      detector.recordPassedProbes(tick.passedProbeCount() - windowStartTick.passedProbeCount());
      detector.recordWindow(window, hasReportedDrops(windowStartTick, tick), nowNanos);
      double copiesPerNano = detector.getRateToProbe();
      if (copiesPerNano > 0) {
        context.scheduler.execute(() -> probe.startTest(copiesPerNano));
      }
    }
    windowStartTick = tick;
  }

  /** A very slow link, event loop or disk can delay the senders' reports beyond a window. */
  private boolean canReceiveReports(Tick tick) {
    return networkCheck.hasWorkingPath()
        && !networkCheck.hasCongestedPath()
        && Math.max(tick.lagNanos(), health.getEventLoopLagNanos()) < MAX_REPORT_DELAY_NANOS
        && health.getPendingCommitAgeNanos() < MAX_REPORT_DELAY_NANOS;
  }

  /** A disk that stalls after a slow commit has not hung: it is slow, and this commit is larger. */
  private boolean hasBlockingFault(Tick tick) {
    return problems.getProblems().stream()
        .map(Problem::getEffect)
        .anyMatch(
            it -> it == Effect.CANNOT_VOTE || (it == Effect.STALLED && !tick.wasCommitSlow()));
  }

  private static boolean hasReportedDrops(Tick first, Tick last) {
    long droppedCount = last.droppedCount() - first.droppedCount();
    return CopyWindow.exceedsMissedLimit(
        droppedCount, droppedCount + last.receivedCount() - first.receivedCount());
  }
}
