package io.lumen.routing;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.quorum.HomeGroup;
import io.lumen.quorum.PeerState;
import io.lumen.quorum.ReadRound;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;

/**
 * What the queues of one replica set share beside its {@link HomeGroup}: the path, the homes to
 * avoid, and whether the set is saturated.
 */
final class ReplicaSetState {
  /**
   * About how long a home lacks the versions that it has missed, so that reads need write-backs.
   */
  private static final long REPAIR_NANOS = SECONDS.toNanos(15);

  /** How long a sender keeps the route that it has taken because of a standing queue. */
  private static final long DETOUR_NANOS = SECONDS.toNanos(20);

  final HomeGroup homes;
  final LinkPlan linkPlan;

  private final Directory directory;
  private final boolean isNode;
  private final int preferredIndex;

  /** From 1 to 2. It differs between senders, so a home that has recovered gets them gradually. */
  private final double avoidancePerOutage;

  private long suspicionCheckNanos;
  private long saturationEndNanos;
  private long directWriteEndNanos;
  private boolean isDirect;
  private boolean hasReachedHome;

  ReplicaSetState(
      HomeGroup homes, int preferredIndex, LinkPlan linkPlan, RouterEnvironment environment) {
    this.homes = homes;
    this.preferredIndex = preferredIndex;
    directory = environment.directory();
    isNode = environment.isNode();
    long nowNanos = environment.scheduler().getNanos();
    suspicionCheckNanos = nowNanos;
    saturationEndNanos = nowNanos;
    directWriteEndNanos = nowNanos;
    avoidancePerOutage = 1 + environment.random().nextDouble();
    this.linkPlan = linkPlan;
  }

  /** Brings the state of each home up to date. Call it before {@link #createPolicy}. */
  void refresh(boolean isDirectPath, long nowNanos) {
    if (nowNanos - suspicionCheckNanos >= 0) {
      suspicionCheckNanos = nowNanos + HomeGroup.PROBE_ROUND_NANOS;
      for (int index = 0; index < homes.getHomeCount(); index++) {
        PeerState peer = homes.getPeer(index);
        peer.setSuspected(directory.isSuspected(peer.getLink().getDiskId()));
        avoidAfterOutage(peer, nowNanos);
      }
    }
    homes.refresh(nowNanos, linkPlan.updateNeededMask(isDirectPath, nowNanos));
    if (linkPlan.hasOnlyFirstHome() && homes.getCandidateMask() == 0) {
      // The first home has just become unavailable. No operation may fail before the next refresh.
      homes.refresh(nowNanos, linkPlan.updateNeededMask(isDirectPath, nowNanos));
    }
    isDirect = isDirectPath && linkPlan.allowsDirectPath();
    hasReachedHome = hasReachedHome || (homes.getVotingMask() & ReplicaSet.OLD_HOME_MASK) != 0;
  }

  /** A home that resumes has a backlog and lacks versions, and one that restarts is cold too. */
  private void avoidAfterOutage(PeerState peer, long nowNanos) {
    long outageNanos =
        peer.getStatus() == PeerState.Status.UNAVAILABLE && peer.getLink().hasFailed()
            ? peer.getOutageNanos(nowNanos)
            : peer.getLink().getSilenceNanos(nowNanos);
    if (outageNanos > Operation.STALL_NANOS) {
      long baseNanos = peer.hasMissedCopies() ? REPAIR_NANOS : Math.min(outageNanos, REPAIR_NANOS);
      peer.avoidFor((long) (avoidancePerOutage * (double) baseNanos), nowNanos);
    }
  }

  /** {@code lateNanos} is the lag from which a home is late for this operation. */
  RoutePolicy createPolicy(Operation operation, long lateNanos, long nowNanos) {
    return new RoutePolicy(
        homes,
        operation.kind,
        selectMode(operation, nowNanos),
        preferredIndex,
        findExcludedCoordinators(operation),
        lateNanos,
        nowNanos);
  }

  /**
   * Returns the homes that {@code operation} must not be forwarded to next. A disputed read goes to
   * one of its voters if it can, because another home may have stalled since its last reply.
   */
  private int findExcludedCoordinators(Operation operation) {
    int triedMask = operation.getTriedMask();
    Operation.Attempt attempt = operation.getLastAttempt();
    if (!operation.isDisputed() || attempt == null || !(attempt.round instanceof ReadRound round)) {
      return triedMask;
    }
    int voterMask =
        round.getVoteMask() & homes.getVotingMask() & ReplicaSet.OLD_HOME_MASK & ~triedMask;
    return voterMask == 0 ? triedMask : ReplicaSet.OLD_HOME_MASK & ~voterMask;
  }

  private RoutePolicy.Mode selectMode(Operation operation, long nowNanos) {
    // A node forwards no listing, so a listing takes at most two hops.
    if (isLocal() || (operation.kind == OperationKind.LISTING && isNode)) {
      return RoutePolicy.Mode.DIRECT_ONLY;
    }
    boolean prefersDirect =
        switch (operation.kind) {
          case WRITE ->
              isDirect
                  || (nowNanos - directWriteEndNanos < 0 && homes.isQuorum(homes.getVotingMask()));
          // Only a node may write back the result of a disputed read.
          case READ -> isDirect && !operation.isDisputed();
          case LISTING -> true;
          case RELAYED_WRITE, RELAYED_READ -> false;
        };
    return prefersDirect ? RoutePolicy.Mode.DIRECT_FIRST : RoutePolicy.Mode.FORWARDED;
  }

  /** Returns the time between two packets that the coordinator, or a quorum of homes, grants. */
  long getSendIntervalNanos(Route route) {
    if (route instanceof Route.Forwarded forwarded) {
      return homes.getLink(forwarded.homeIndex()).getSendIntervalNanos();
    }
    long sumNanos = 0;
    long minNanos = Long.MAX_VALUE;
    long maxNanos = 0;
    for (int index = 0; index < Ring.RACK_COUNT; index++) {
      long intervalNanos = homes.getLink(index).getSendIntervalNanos();
      sumNanos += intervalNanos;
      minNanos = Math.min(minNanos, intervalNanos);
      maxNanos = Math.max(maxNanos, intervalNanos);
    }
    return sumNanos - minNanos - maxNanos;
  }

  boolean isLocal() {
    return homes.getLocalIndex() >= 0;
  }

  /** Returns false while the first links to these homes are being opened. */
  boolean hasReachedHome() {
    return hasReachedHome;
  }

  /** Returns whether the preferred home has never answered, and no other has been tried. */
  boolean hasUntriedHomes() {
    return !hasReachedHome && linkPlan.hasOnlyFirstHome();
  }

  /** Records that one of the queues for these homes has been waiting for long. */
  void recordSaturation(long nowNanos) {
    saturationEndNanos = nowNanos + Backlog.RECENT_NANOS;
  }

  boolean isSaturated(long nowNanos) {
    return nowNanos - saturationEndNanos < 0;
  }

  /**
   * Records that a standing queue of writes waits for the credit of {@code route}. A coordinator
   * needs twice the CPU of a replica, so the sender takes over if {@code mayCoordinate}. Otherwise
   * it uses the credit of each home in turn: this one alone may be the limit, and is never late,
   * because its credit keeps its latency constant.
   */
  void relieveCoordinator(
      Route route, boolean mayCoordinate, boolean areOtherSetsFlowing, long nowNanos) {
    if (route.isNone()) {
      return;
    }
    linkPlan.requestAllHomes(areOtherSetsFlowing, nowNanos);
    if (mayCoordinate) {
      directWriteEndNanos = nowNanos + DETOUR_NANOS;
    } else if (route instanceof Route.Forwarded forwarded) {
      homes.getPeer(forwarded.homeIndex()).avoidFor(DETOUR_NANOS, nowNanos);
    }
  }
}
