package io.lumen.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.protocol.TrafficClass;
import io.lumen.quorum.HomeGroup;
import io.lumen.quorum.PeerState;
import io.lumen.ring.ReplicaSet;
import java.util.ArrayList;
import java.util.List;

/**
 * Chooses the route of one operation, as a pure function of these components and the {@link
 * PeerState} of each home. See journal/decisions/router.md.
 *
 * @param preferredIndex the home that coordinates, and is read first, unless another is clearly
 *     better
 * @param triedMask the homes that the operation must not be forwarded to
 * @param lateNanos a home that lags by more than this is late
 */
record RoutePolicy(
    HomeGroup homes,
    OperationKind kind,
    Mode mode,
    int preferredIndex,
    int triedMask,
    long lateNanos,
    long nowNanos) {
  /** Who should coordinate. */
  enum Mode {
    /** This process, which is a home. */
    DIRECT_ONLY,
    /** This process, unless a home is better connected. */
    DIRECT_FIRST,
    FORWARDED
  }

  /**
   * Homes that were paused together answer within this time of each other. Until the voting homes
   * have been the same for as long, an operation waits for more.
   */
  private static final long SETTLE_NANOS = MILLISECONDS.toNanos(850);

  /** Longer than the directory takes to learn of a node that has failed for everyone. */
  private static final long CUT_OFF_NANOS = SECONDS.toNanos(3);

  /** A home is slow if its lateness exceeds twice that of another by this much. */
  private static final long TOLERATED_LATENESS_NANOS = MILLISECONDS.toNanos(5);

  Route selectRoute() {
    boolean hasQuorum = homes.isQuorum(homes.getVotingMask());
    return switch (mode) {
      case DIRECT_ONLY -> hasQuorum ? selectDirectRoute() : Route.None.INSTANCE;
      case FORWARDED -> selectCoordinator(getUntriedMask());
      case DIRECT_FIRST -> {
        if (!hasQuorum) {
          yield isQuorumPending() ? Route.None.INSTANCE : selectCoordinator(getUntriedMask());
        }
        boolean mustForward =
            kind != OperationKind.LISTING && getUntriedMask() != 0 && isCutOffFromLiveHome();
        yield mustForward ? selectCoordinator(getUntriedMask()) : selectDirectRoute();
      }
    };
  }

  /** Returns the routes to the homes that could coordinate, the best first. */
  List<Route.Forwarded> listCoordinators() {
    List<Route.Forwarded> routes = new ArrayList<>();
    for (int mask = getUntriedMask(); mask != 0; ) {
      int index = selectBestHome(mask, kind.getTrafficClass(false));
      routes.add(new Route.Forwarded(index));
      mask &= ~(1 << index);
    }
    return routes;
  }

  /**
   * Returns the route of a hedge for an attempt that has waited for {@code waitedNanos}. It must
   * use a further home that is answering later requests, so a stall of all homes causes no hedge.
   */
  Route selectHedgeRoute(Operation.Attempt attempt, long waitedNanos) {
    int responsiveMask = findResponsiveMask(attempt.route, waitedNanos / 2);
    if (attempt.round == null) {
      return selectCoordinator(responsiveMask & getUntriedMask());
    }
    boolean addsHome = (responsiveMask & ~attempt.round.getPossibleMask()) != 0;
    return addsHome && homes.isQuorum(findResponsiveMask(attempt.route, waitedNanos))
        ? Route.Direct.INSTANCE
        : Route.None.INSTANCE;
  }

  /**
   * Returns the smallest quorum of the best homes, or all voting homes if one of its votes would be
   * discarded. There must be a quorum.
   */
  int selectReadHomes() {
    int votingMask = homes.getVotingMask();
    int mask = 0;
    while (!homes.isQuorum(mask)) {
      mask |= 1 << selectBestHome(votingMask & ~mask, kind.getTrafficClass(true));
    }
    return homes.hasDisputedRun(mask) ? votingMask : mask;
  }

  /** Returns the voting homes that are not late for a direct request. */
  int findTimelyHomes() {
    return findResponsiveMask(Route.Direct.INSTANCE, lateNanos);
  }

  /** Returns whether a handshake or a probe that could give the operation a route is pending. */
  boolean isRoutePending() {
    return mode == Mode.DIRECT_ONLY
        ? homes.isQuorum(homes.getCandidateMask())
        : (homes.getCandidateMask() & ReplicaSet.OLD_HOME_MASK & ~triedMask) != 0;
  }

  /** Returns whether probes have had the time to find every home that votes. */
  boolean isSettled() {
    return homes.getStableNanos(nowNanos) > SETTLE_NANOS;
  }

  private Route selectDirectRoute() {
    return kind.isWrite() && homes.isCapacityPending(nowNanos)
        ? Route.None.INSTANCE
        : Route.Direct.INSTANCE;
  }

  private Route selectCoordinator(int homeMask) {
    return homeMask == 0
        ? Route.None.INSTANCE
        : new Route.Forwarded(selectBestHome(homeMask, kind.getTrafficClass(false)));
  }

  private int getUntriedMask() {
    return homes.getVotingMask() & ReplicaSet.OLD_HOME_MASK & ~triedMask;
  }

  private boolean isQuorumPending() {
    return homes.isQuorum(homes.getCandidateMask())
        || (homes.isQuorum(homes.findConnectedMask()) && !isSettled());
  }

  /** Such a home would miss every direct write, although the other homes can reach it. */
  private boolean isCutOffFromLiveHome() {
    return homes.findMask(it -> it.getOutageNanos(nowNanos) > CUT_OFF_NANOS && !it.isSuspected())
        != 0;
  }

  private int findResponsiveMask(Route route, long maxLagNanos) {
    TrafficClass trafficClass = kind.getTrafficClass(route.isDirect());
    return homes.findMask(
        peer -> peer.isVoting() && peer.getLagNanos(trafficClass, nowNanos) < maxLagNanos);
  }

  /**
   * Returns the home of the non-empty {@code homeMask} that is least late; among equals, the least
   * avoided; among those, the first from the preferred one on that is not slow.
   */
  private int selectBestHome(int homeMask, TrafficClass trafficClass) {
    int bestIndex = -1;
    long bestLagNanos = Long.MAX_VALUE;
    long bestAvoidanceNanos = Long.MAX_VALUE;
    int slowMask = findSlowHomes(homeMask);
    for (int step = 0; step < homes.getHomeCount(); step++) {
      int index = (preferredIndex + step) % homes.getHomeCount();
      if ((homeMask & 1 << index) == 0) {
        continue;
      }
      PeerState peer = homes.getPeer(index);
      long lagNanos = peer.getLagNanos(trafficClass, nowNanos);
      lagNanos = lagNanos > lateNanos ? lagNanos : 0;
      // Any avoidance outweighs slowness, because a home that has refused a request would again.
      long avoidanceNanos = Math.max(peer.getAvoidanceNanos(nowNanos), slowMask >> index & 1);
      if (lagNanos < bestLagNanos
          || (lagNanos == bestLagNanos && avoidanceNanos < bestAvoidanceNanos)) {
        bestIndex = index;
        bestLagNanos = lagNanos;
        bestAvoidanceNanos = avoidanceNanos;
      }
    }
    return bestIndex;
  }

  /** Returns the homes that have recently been late for far longer than one of {@code homeMask}. */
  private int findSlowHomes(int homeMask) {
    long minNanos = Long.MAX_VALUE;
    for (int mask = homeMask; mask != 0; mask &= mask - 1) {
      PeerState peer = homes.getPeer(Integer.numberOfTrailingZeros(mask));
      minNanos = Math.min(minNanos, peer.getLatenessNanos(nowNanos));
    }
    long limitNanos = 2 * minNanos + TOLERATED_LATENESS_NANOS;
    return homes.findMask(peer -> peer.getLatenessNanos(nowNanos) > limitNanos);
  }
}
