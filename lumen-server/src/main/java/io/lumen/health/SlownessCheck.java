package io.lumen.health;

import io.lumen.membership.LocalHealth;
import io.lumen.membership.LocalProblems;
import io.lumen.membership.Membership;
import io.lumen.membership.Problem;
import io.lumen.membership.Problem.Effect;
import io.lumen.peer.NodeContext;
import io.lumen.peer.PeerLinks;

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
  private final SaturationCheck saturationCheck;
  private volatile Tick latestTick =
      new Tick(false, false, new DelayEvidence.Sample(0, 0, 0, false), 0, 0, 0, 0);
  private Tick windowStartTick = latestTick;
  private long recordedProbeCount;

  /**
   * Whether a fault with a report of its own stops all copies. A very slow link or disk has one now
   * and then, so the first whole window after it decides whether this node is SLOW.
   */
  private boolean isBlocked;

  /** The state of the event loop at one of its ticks. The counts are cumulative. */
  private record Tick(
      boolean isVoting,
      boolean wasCommitSlow,
      DelayEvidence.Sample delays,
      long droppedCount,
      long receivedCount,
      long receivedBytes,
      long passedProbeCount) {}

  SlownessCheck(
      NodeContext context,
      Membership membership,
      LocalHealth health,
      NetworkCheck networkCheck,
      PeerLinks links,
      long tickIntervalNanos) {
    this.networkCheck = networkCheck;
    probe = new InboundProbe(context, links);
    saturationCheck = new SaturationCheck(context, new InboundProbe(context, links));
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
    var delays =
        new DelayEvidence.Sample(
            lagNanos,
            context.credits.packetBudget.getUtilization(),
            health.getPendingCommitAgeNanos(),
            context.committer.isDelayingWrites(
                context.copyCounts.isCreditAwaited(context.scheduler.getNanos())));
    saturationCheck.recordTick(delays);
    latestTick =
        new Tick(
            isVoting,
            context.committer.wasLastCommitSlow(),
            delays,
            context.statistics.missedCopyCount,
            context.statistics.replicaWriteCount,
            context.statistics.replicaWriteBytes,
            probe.getPassedCount());
  }

  /** Called on the heartbeat thread. */
  void checkCopies() {
    Tick tick = latestTick;
    boolean isPaused =
        pauses.recordTick(health.getEventLoopLagNanos(), context.scheduler.getNanos());
    if (isPaused) {
      sampler.skipInterval();
      windowStartTick = tick;
      return;
    }
    long nowNanos = pauses.getRunningNanos();
    // The tick of a stalled event loop is old.
    var delays =
        new DelayEvidence.Sample(
            Math.max(tick.delays().lagNanos(), health.getEventLoopLagNanos()),
            tick.delays().utilization(),
            health.getPendingCommitAgeNanos(),
            tick.delays().isDiskDelayingWrites());
    detector.recordDelays(delays, nowNanos);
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
      detector.setCanReceiveReports(canReceiveReports(delays));
      detector.recordPassedProbes(tick.passedProbeCount() - recordedProbeCount);
      recordedProbeCount = tick.passedProbeCount();
      detector.recordWindow(window, hasReportedDrops(windowStartTick, tick), nowNanos);
      double copiesPerNano = detector.getRateToProbe();
      if (copiesPerNano > 0) {
        long receivedCount = tick.receivedCount() - windowStartTick.receivedCount();
        long receivedBytes = tick.receivedBytes() - windowStartTick.receivedBytes();
        context.scheduler.execute(
            () -> probe.startTest(copiesPerNano, receivedCount, receivedBytes));
      }
    }
    windowStartTick = tick;
  }

  /** A very slow link, event loop or disk can delay the senders' reports beyond a window. */
  private boolean canReceiveReports(DelayEvidence.Sample delays) {
    return networkCheck.hasWorkingPath()
        && !networkCheck.hasCongestedPath()
        && Math.max(delays.lagNanos(), delays.commitAgeNanos()) < MAX_REPORT_DELAY_NANOS;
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
