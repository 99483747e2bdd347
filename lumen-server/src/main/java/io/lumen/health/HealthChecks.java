package io.lumen.health;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.membership.DataPathReport;
import io.lumen.membership.LocalHealth;
import io.lumen.membership.Membership;
import io.lumen.network.Network;
import io.lumen.network.Scheduler;
import io.lumen.peer.NodeContext;
import io.lumen.peer.PeerLinks;

/** Runs one node's checks of its own data path, and derives its readiness. */
public final class HealthChecks {
  /** Windows and probe rounds span several heartbeats, so that a lost one does not matter. */
  private static final int HEARTBEATS_PER_WINDOW = 4;

  private static final long MIN_PROBE_INTERVAL_NANOS = SECONDS.toNanos(2);

  private final NodeContext context;
  private final StoreCheck storeCheck;
  private final SlownessCheck slownessCheck;
  private final CopySampler startupSampler;
  private final NetworkCheck networkCheck;
  private final SeedExchange seedExchange;
  private final GossipTunnel gossipTunnel;
  private final long probeIntervalNanos;
  private final long heartbeatIntervalNanos;
  private boolean hasKeptUp;

  public HealthChecks(
      NodeContext context,
      Membership membership,
      Network network,
      PeerLinks links,
      LocalHealth health,
      long heartbeatIntervalNanos) {
    this.context = context;
    this.heartbeatIntervalNanos = heartbeatIntervalNanos;
    storeCheck = new StoreCheck(context.store, health, membership.getLocalProblems());
    long nowNanos = context.scheduler.getNanos();
    long windowNanos = HEARTBEATS_PER_WINDOW * heartbeatIntervalNanos;
    startupSampler = new CopySampler(membership, context.copyCounts, windowNanos, nowNanos);
    networkCheck = new NetworkCheck(context, membership, links);
    slownessCheck =
        new SlownessCheck(context, membership, health, networkCheck, links, heartbeatIntervalNanos);
    seedExchange = new SeedExchange(context.scheduler, network, membership);
    gossipTunnel = new GossipTunnel(context, membership, links, seedExchange);
    probeIntervalNanos = Math.max(MIN_PROBE_INTERVAL_NANOS, windowNanos);
  }

  public void start(Scheduler heartbeatLoop) {
    heartbeatLoop.execute(
        () -> heartbeatLoop.repeat(heartbeatIntervalNanos, slownessCheck::checkCopies));
    Scheduler scheduler = context.scheduler;
    scheduler.repeat(StoreCheck.INTERVAL_NANOS, storeCheck::checkStore);
    scheduler.repeat(
        probeIntervalNanos,
        () -> {
          networkCheck.runRound();
          gossipTunnel.updateDestinations();
          seedExchange.sendRequests();
        });
  }

  public DataPathReport createDataPathReport() {
    return new DataPathReport(
        storeCheck.hasSlowCommits(), networkCheck.findUnreachableCoReplicas());
  }

  public NetworkCheck getNetworkCheck() {
    return networkCheck;
  }

  public GossipTunnel getGossipTunnel() {
    return gossipTunnel;
  }

  /** Called by the event loop's tick, which was {@code lagNanos} late. */
  public void onTick(boolean isVoting, long lagNanos) {
    long nowNanos = context.scheduler.getNanos();
    slownessCheck.recordTick(isVoting, lagNanos);
    if (!isVoting) {
      hasKeptUp = false;
      startupSampler.startWindow(nowNanos);
    } else if (!hasKeptUp) {
      CopyWindow startupWindow = startupSampler.pollWindow(nowNanos);
      hasKeptUp = isEmpty() || (startupWindow != null && !startupWindow.hasMissedCopies());
    }
  }

  /** A voting node without a record has no load to keep up with. */
  private boolean isEmpty() {
    return context.store.getRecordCount() == 0;
  }

  /** Returns whether this voting node has yet to keep up with its co-replicas for one window. */
  public boolean isStarting() {
    hasKeptUp |= isEmpty();
    return !hasKeptUp;
  }
}
