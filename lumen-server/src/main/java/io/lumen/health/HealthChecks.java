package io.lumen.health;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.membership.LocalProblems;
import io.lumen.membership.Membership;
import io.lumen.membership.Problem;
import io.lumen.network.Scheduler;
import io.lumen.peer.NodeContext;
import io.lumen.peer.PeerLinks;
import java.util.List;

/** Runs one node's checks of its own data path, on the event loop, and derives its readiness. */
public final class HealthChecks {
  /** Windows and probe rounds span several heartbeats, so that a lost one does not matter. */
  private static final int HEARTBEATS_PER_WINDOW = 4;

  private static final long MIN_PROBE_INTERVAL_NANOS = SECONDS.toNanos(2);

  private final NodeContext context;
  private final LocalProblems problems;
  private final SlownessDetector slownessDetector;
  private final CopySampler slownessSampler;
  private final CopySampler startupSampler;
  private final NetworkCheck networkCheck;
  private final GossipTunnel gossipTunnel;
  private final long probeIntervalNanos;
  private long previousMissedCount;
  private long previousReceivedCount;
  private boolean hasKeptUp;

  public HealthChecks(
      NodeContext context, Membership membership, PeerLinks links, long heartbeatIntervalNanos) {
    this.context = context;
    problems = membership.getLocalProblems();
    long nowNanos = context.scheduler.getNanos();
    long windowNanos = HEARTBEATS_PER_WINDOW * heartbeatIntervalNanos;
    slownessDetector = new SlownessDetector(problems, nowNanos);
    slownessSampler = new CopySampler(membership, links, SlownessDetector.WINDOW_NANOS, nowNanos);
    startupSampler = new CopySampler(membership, links, windowNanos, nowNanos);
    networkCheck = new NetworkCheck(context, membership, links);
    gossipTunnel = new GossipTunnel(context, membership, links);
    probeIntervalNanos = Math.max(MIN_PROBE_INTERVAL_NANOS, windowNanos);
  }

  public void start() {
    Scheduler scheduler = context.scheduler;
    scheduler.repeat(
        StoreCheck.INTERVAL_NANOS, new StoreCheck(context.store, problems)::checkStore);
    scheduler.repeat(
        probeIntervalNanos,
        () -> {
          networkCheck.runRound();
          gossipTunnel.updateDestinations();
        });
  }

  public NetworkCheck getNetworkCheck() {
    return networkCheck;
  }

  public GossipTunnel getGossipTunnel() {
    return gossipTunnel;
  }

  /** Called by the event loop's tick, which was {@code lagNanos} late. */
  public void onTick(boolean isVoting, long lagNanos, long pendingCommitAgeNanos) {
    long nowNanos = context.scheduler.getNanos();
    slownessDetector.recordDelays(lagNanos, pendingCommitAgeNanos);
    CopyWindow window = slownessSampler.pollWindow(nowNanos);
    if (window != null) {
      recordWindow(isVoting ? window : CopyWindow.EMPTY, nowNanos);
    }
    if (!isVoting) {

      hasKeptUp = false;
      startupSampler.startWindow(nowNanos);
    } else if (!hasKeptUp) {
      CopyWindow startupWindow = startupSampler.pollWindow(nowNanos);
      hasKeptUp = isEmpty() || (startupWindow != null && !startupWindow.hasMissedCopies());
    }
  }

  private void recordWindow(CopyWindow window, long nowNanos) {
    boolean hasReportedDrops = pollReportedDrops();
    List<Problem.Effect> effects = problems.getProblems().stream().map(Problem::getEffect).toList();
    // Both effects explain the missed copies already. A slow disk may stall now and then, so a
    // stall leaves the evidence as it is.
    if (effects.contains(Problem.Effect.CANNOT_VOTE)) {
      slownessDetector.recordWindow(CopyWindow.EMPTY, false, nowNanos);
    } else if (!effects.contains(Problem.Effect.STALLED)) {
      slownessDetector.recordWindow(window, hasReportedDrops, nowNanos);
    }
  }

  /** A voting node without a record has no load to keep up with. */
  private boolean isEmpty() {
    return context.store.getRecordCount() == 0;
  }

  /** Returns whether coordinators have reported too many dropped copies since the last call. */
  private boolean pollReportedDrops() {
    long missedCount = context.statistics.missedCopyCount - previousMissedCount;
    long receivedCount = context.statistics.replicaWriteCount - previousReceivedCount;
    previousMissedCount += missedCount;
    previousReceivedCount += receivedCount;
    return CopyWindow.exceedsMissedLimit(missedCount, missedCount + receivedCount);
  }

  /** Returns whether this voting node has yet to keep up with its co-replicas for one window. */
  public boolean isStarting() {
    hasKeptUp |= isEmpty();
    return !hasKeptUp;
  }
}
