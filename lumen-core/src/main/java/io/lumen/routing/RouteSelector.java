package io.lumen.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lumen.network.Link;
import io.lumen.protocol.TrafficClass;
import io.lumen.quorum.HomeGroup;
import io.lumen.ring.ReplicaSet;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;

/**
 * Chooses where the attempts of one queue go: directly to the homes, or to one of them that then
 * coordinates or relays. A node coordinates the partitions of which it is a home.
 */
final class RouteSelector {
  /** No attempt can be made at present. */
  static final int NO_ROUTE = -2;

  /** A younger relayed attempt may only be waiting for one interrupted home. */
  private static final long MIN_RELAY_LAG_NANOS = MILLISECONDS.toNanos(250);

  /** The lag up to which the coordinator of a saturated set is only waiting for the other homes. */
  private static final long BUSY_PENALTY_NANOS = MILLISECONDS.toNanos(2000);

  /** Twice the round trips of a forwarded request. */
  private static final int ROUND_TRIPS_PER_LATE_ATTEMPT = 4;

  private final OperationKind kind;
  private final HomeTracker tracker;
  private final HomeGroup homes;
  private final LatencyEstimator latencies;

  /** For each relay, the attempts of this queue from the oldest open one on. */
  private final List<ArrayDeque<Operation.Attempt>> relayedAttempts;

  RouteSelector(OperationKind kind, HomeTracker tracker, LatencyEstimator latencies) {
    this.kind = kind;
    this.tracker = tracker;
    this.latencies = latencies;
    homes = tracker.homes;
    relayedAttempts =
        Stream.generate(ArrayDeque<Operation.Attempt>::new)
            .limit(kind.isRelayed() ? homes.getHomeCount() : 0)
            .toList();
  }

  void recordAttempt(Operation.Attempt attempt) {
    if (kind.isRelayed()) {
      removeEndedAttempts(attempt.route).add(attempt);
    }
  }

  /** Returns the delay that the distance to the nearest connected home explains. */
  long getMinLateNanos() {
    long minNanos = Long.MAX_VALUE;
    for (int mask = homes.findConnectedMask(); mask != 0; mask &= mask - 1) {
      Link link = homes.getLink(Integer.numberOfTrailingZeros(mask));
      minNanos = Math.min(minNanos, link.getMinRoundTripNanos());
    }
    return minNanos == Long.MAX_VALUE ? 0 : ROUND_TRIPS_PER_LATE_ATTEMPT * minNanos;
  }

  /** Returns the remaining attempts at this relay. */
  private ArrayDeque<Operation.Attempt> removeEndedAttempts(int homeIndex) {
    ArrayDeque<Operation.Attempt> attempts = relayedAttempts.get(homeIndex);
    while (!attempts.isEmpty() && !attempts.element().isOpen()) {
      attempts.remove();
    }
    return attempts;
  }

  /**
   * Returns how long a relay has owed its last reply. Partial replies hide that from the link,
   * although the cause may be the relay's own way to the homes.
   */
  private long getRelayLagNanos(int homeIndex, long nowNanos) {
    Operation.Attempt oldest = kind.isRelayed() ? removeEndedAttempts(homeIndex).peek() : null;
    long ageNanos = oldest == null ? 0 : nowNanos - oldest.sendNanos;
    return ageNanos > MIN_RELAY_LAG_NANOS ? ageNanos : 0;
  }

  int selectRoute(Operation operation, long nowNanos) {
    boolean hasQuorum = tracker.hasQuorum();
    if (needsQuorum()) {
      boolean mustWait = !hasQuorum || (kind.isWrite() && tracker.isAwaitingHomeWithRoom(nowNanos));
      return mustWait ? NO_ROUTE : Operation.DIRECT;
    }
    // Only a node may write back the result of a disputed read.
    boolean prefersDirect =
        tracker.isDirect() && !kind.isRelayed() && (kind.isWrite() || !operation.isDisputed());
    if (prefersDirect && hasQuorum && !tracker.isCutOffFromLiveHome(nowNanos)) {
      return kind.isWrite() && tracker.isAwaitingHomeWithRoom(nowNanos)
          ? NO_ROUTE
          : Operation.DIRECT;
    } else if (prefersDirect && !hasQuorum && tracker.isAwaitingQuorum(nowNanos)) {
      return NO_ROUTE;
    }
    int untriedMask = tracker.getTargetMask() & ~operation.getTriedMask();
    int homeIndex = selectHome(untriedMask, tracker.getPreferredIndex(), nowNanos);
    return homeIndex == NO_ROUTE && prefersDirect && hasQuorum ? Operation.DIRECT : homeIndex;
  }

  /** Returns whether a connection or a probe that could give the operation a route is pending. */
  boolean isRoutePending(Operation operation, long nowNanos) {
    int candidateMask = homes.findCandidateMask(nowNanos);
    return needsQuorum()
        ? homes.isQuorum(candidateMask)
        : (candidateMask & ReplicaSet.OLD_HOME_MASK & ~operation.getTriedMask()) != 0;
  }

  /** Returns whether probes have found no route for as long as an operation may be held. */
  boolean hasHoldExpired(long nowNanos) {
    return tracker.hasHoldExpired(needsQuorum(), nowNanos);
  }

  /** Returns whether the attempt is open, and the homes that it waits for could complete it. */
  boolean canSucceed(Operation.Attempt attempt) {
    return attempt.isOpen()
        && (attempt.round == null
            ? (attempt.getRouteMask() & homes.getConfirmedMask()) != 0
            : attempt.round.canSucceed());
  }

  /** Returns whether the connections that the attempt needed were dead, and have been replaced. */
  boolean wasLost(Operation.Attempt attempt) {
    int mask = 0;
    for (int index = 0; index < homes.getHomeCount(); index++) {
      mask |=
          homes.getLink(index).hasReplacedDeadConnectionSince(attempt.sendNanos) ? 1 << index : 0;
    }
    return attempt.round == null ? (mask & attempt.getRouteMask()) != 0 : homes.isQuorum(mask);
  }

  /**
   * A node that has answered in part is waiting for other nodes. If that lasts, the cause may still
   * be its own: a slow or broken link to nodes that another route reaches.
   */
  boolean isLate(Operation.Attempt attempt, long nowNanos) {
    return attempt.isPartlyAnswered()
        ? attempt.isStalled(nowNanos)
        : getWaitedNanos(attempt, nowNanos) > getHedgeDelayNanos(attempt.route);
  }

  /** All that was forwarded to a late home is hedged together, which keeps it in order. */
  private long getWaitedNanos(Operation.Attempt attempt, long nowNanos) {
    return attempt.round == null && !attempt.isPartlyAnswered()
        ? homes
            .getLink(attempt.route)
            .getOldestRequestAgeNanos(getTrafficClass(attempt.route), nowNanos)
        : nowNanos - attempt.sendNanos;
  }

  /**
   * Returns the route of a hedge for a late attempt. There is one only if it uses a further home,
   * and only homes that are answering later requests, so a stall of all nodes causes no hedge.
   */
  int selectHedgeRoute(Operation operation, Operation.Attempt attempt, long nowNanos) {
    long waitedNanos = getWaitedNanos(attempt, nowNanos);
    if (waitedNanos < getMinLateNanos()) {
      return NO_ROUTE;
    } else if (attempt.round == null) {
      int untriedMask = tracker.getTargetMask() & ~operation.getTriedMask();
      int promptMask = findPromptMask(untriedMask, attempt.route, waitedNanos / 2, nowNanos);
      return selectHome(promptMask, attempt.route, nowNanos);
    }
    int furtherMask =
        findPromptMask(
            homes.getConfirmedMask() & ~attempt.round.getPossibleMask(),
            attempt.route,
            waitedNanos / 2,
            nowNanos);
    if (furtherMask == 0) {
      return NO_ROUTE;
    }
    int promptMask = findPromptMask(homes.getConfirmedMask(), attempt.route, waitedNanos, nowNanos);
    return homes.isQuorum(promptMask) ? Operation.DIRECT : NO_ROUTE;
  }

  /**
   * Returns the smallest quorum of the most responsive homes, or all voting homes if one of its
   * votes would be discarded. There must be a quorum.
   */
  int selectReadHomes(long nowNanos) {
    int mask = 0;
    while (!homes.isQuorum(mask)) {
      mask |= 1 << selectHome(homes.getConfirmedMask() & ~mask, Operation.DIRECT, nowNanos);
    }
    return homes.hasDisputedRun(mask) ? homes.getConfirmedMask() : mask;
  }

  TrafficClass getTrafficClass(int route) {
    return kind.getFrameType(route == Operation.DIRECT).getTrafficClass();
  }

  private long getHedgeDelayNanos(int route) {
    return latencies.getHedgeDelayNanos(route, tracker.isSparse());
  }

  private boolean needsQuorum() {
    return tracker.isLocal() || kind.forwardedType == null;
  }

  private int findPromptMask(int homeMask, int route, long maxLagNanos, long nowNanos) {
    int mask = 0;
    for (int index = 0; index < homes.getHomeCount(); index++) {
      mask |= getLagNanos(index, route, nowNanos) < maxLagNanos ? 1 << index : 0;
    }
    return mask & homeMask;
  }

  /**
   * Returns the home with the lowest penalty; among equals, the first from the preferred one on.
   */
  private int selectHome(int homeMask, int route, long nowNanos) {
    int bestIndex = NO_ROUTE;
    long bestPenalty = Long.MAX_VALUE;
    for (int step = 0; step < homes.getHomeCount() && bestPenalty > 0; step++) {
      int index = (tracker.getPreferredIndex() + step) % homes.getHomeCount();
      long penalty =
          (homeMask & 1 << index) == 0 ? Long.MAX_VALUE : computePenalty(index, route, nowNanos);
      if (penalty < bestPenalty) {
        bestPenalty = penalty;
        bestIndex = index;
      }
    }
    return bestIndex;
  }

  /** Returns 0 for a home that is on time for such a route, and otherwise about how late it is. */
  private long computePenalty(int homeIndex, int route, long nowNanos) {
    long lateNanos = Math.max(getHedgeDelayNanos(route), getMinLateNanos());
    long lagNanos = getLagNanos(homeIndex, route, nowNanos);
    long busyNanos =
        route != Operation.DIRECT && !kind.isRelayed() && tracker.isBusy(homeIndex, nowNanos)
            ? BUSY_PENALTY_NANOS
            : 0;
    if (lagNanos > lateNanos) {
      return busyNanos + lagNanos;
    }
    return busyNanos + (tracker.isAvoided(homeIndex, nowNanos) ? lateNanos : 0);
  }

  /** Late copies count on every route: such a home is slow, and may lack versions. */
  private long getLagNanos(int homeIndex, int route, long nowNanos) {
    Link link = homes.getLink(homeIndex);
    return Math.max(
        Math.max(link.getSilenceNanos(nowNanos), getRelayLagNanos(homeIndex, nowNanos)),
        Math.max(
            link.getOldestRequestAgeNanos(getTrafficClass(route), nowNanos),
            link.getOldestRequestAgeNanos(TrafficClass.REPLICA_WRITE, nowNanos)));
  }
}
