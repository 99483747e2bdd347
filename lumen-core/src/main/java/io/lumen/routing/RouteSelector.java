package io.lumen.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.quorum.HomeGroup;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Chooses where the attempts for one replica set go: directly to the homes, or to one of them that
 * then coordinates. A node coordinates the partitions of which it is a home.
 */
final class RouteSelector {
  /** No attempt can be made at present. */
  static final int NO_ROUTE = -2;

  private static final long MAX_HOLD_NANOS = MILLISECONDS.toNanos(850);

  /** A sender that reaches no quorum waits this long before it asks a home to try. */
  private static final long FALLBACK_DELAY_NANOS = MILLISECONDS.toNanos(100);

  /** Longer than the directory takes to learn of a node that has failed for everyone. */
  private static final long CUT_OFF_NANOS = SECONDS.toNanos(3);

  /** A preferred home that is paused accepts a connection, but never completes its handshake. */
  private static final long MAX_CONNECT_WAIT_NANOS = SECONDS.toNanos(2);

  /** The first writes wait this long for the third home's connection, rather than skip it. */
  private static final long THIRD_HOME_WAIT_NANOS = MILLISECONDS.toNanos(100);

  private static final long REFUSAL_PENALTY_NANOS = SECONDS.toNanos(1);

  /** After this long without a request, or after a pause of this process, no probe is recent. */
  private static final long MAX_REFRESH_GAP_NANOS = MILLISECONDS.toNanos(250);

  private static final int MIN_LATENCY_SAMPLES = 10;

  private final Dispatcher dispatcher;
  private final HomeGroup homes;
  private final LatencyEstimator latencies;
  private final long[] penaltyEndNanos;

  /** Until then, a forwarding sender connects only to its preferred home, unless that one fails. */
  private long standbyConnectNanos;

  private long lastRefreshNanos;
  private long lastQuorumNanos;
  private long lastReachableNanos;
  private long firstQuorumNanos;

  /** After a stall of all homes, the others get the fallback delay to follow the first one. */
  private long fallbackStartNanos;

  private boolean hasSeenQuorum;
  private boolean isDirect;

  /** How many racks after the sender's usual one the preferred home is. */
  private int homeOffset;

  private long latencySumNanos;
  private int latencyCount;

  RouteSelector(
      Dispatcher dispatcher,
      HomeGroup homes,
      LatencyEstimator latencies,
      long nowNanos,
      long standbyDelayNanos) {
    this.dispatcher = dispatcher;
    this.homes = homes;
    this.latencies = latencies;
    penaltyEndNanos = new long[homes.getHomeCount()];
    Arrays.fill(penaltyEndNanos, nowNanos);
    standbyConnectNanos = nowNanos + standbyDelayNanos;
    lastRefreshNanos = nowNanos - 2 * MAX_REFRESH_GAP_NANOS;
  }

  void setDirect(boolean direct) {
    isDirect = direct;
  }

  boolean isLocal() {
    return homes.getLocalIndex() >= 0;
  }

  /** Brings the knowledge of the homes up to date. Call it before any selection. */
  void refresh(long nowNanos) {
    int preferredIndex = getPreferredIndex();
    boolean needsAllHomes = isDirect || isLocal() || nowNanos - standbyConnectNanos >= 0;
    if (!needsAllHomes
        && (homes.getLink(preferredIndex).hasFailed()
            || homes.getUnconfirmedNanos(preferredIndex, nowNanos) > MAX_CONNECT_WAIT_NANOS
            || computePenalty(preferredIndex, preferredIndex, nowNanos) > 0)) {
      standbyConnectNanos = nowNanos;
      needsAllHomes = true;
    }
    homes.refresh(nowNanos, needsAllHomes ? homes.getAllMask() : 1 << preferredIndex);
    boolean hasGap = nowNanos - lastRefreshNanos > MAX_REFRESH_GAP_NANOS;
    lastRefreshNanos = nowNanos;
    firstQuorumNanos = hasSeenQuorum ? firstQuorumNanos : nowNanos;
    hasSeenQuorum |= hasQuorum();
    if (hasGap || hasQuorum()) {
      lastQuorumNanos = nowNanos;
    }
    if (hasGap || getTargetMask() != 0) {
      lastReachableNanos = nowNanos;
    }
    if (hasGap || hasQuorum() || getTargetMask() == 0) {
      fallbackStartNanos = nowNanos;
    }
  }

  /** Returns the home that would be preferred if the sender's usual rack were this one. */
  int getHomeIndex(int rackIndex) {
    return (rackIndex + homeOffset) % Ring.RACK_COUNT;
  }

  void movePreferredHome(int rackCount) {
    homeOffset = (homeOffset + rackCount) % Ring.RACK_COUNT;
  }

  void recordLatency(int route, long latencyNanos) {
    latencies.addSample(route, latencyNanos);
    if (route == getPreferredIndex()) {
      latencySumNanos += latencyNanos;
      latencyCount++;
    }
  }

  /**
   * Returns the mean latency of the preferred home since the last call, or 0 for too few requests.
   */
  long takeMeanLatencyNanos() {
    long meanNanos = latencyCount < MIN_LATENCY_SAMPLES ? 0 : latencySumNanos / latencyCount;
    latencySumNanos = 0;
    latencyCount = 0;
    return meanNanos;
  }

  /** Connects to every home from the next refresh on. */
  void requireAllHomes(long nowNanos) {
    standbyConnectNanos = nowNanos;
  }

  /** A home could not serve a forwarded request, so the others are preferred for a while. */
  void recordRefusal(int homeIndex, long nowNanos) {
    penaltyEndNanos[homeIndex] = nowNanos + REFUSAL_PENALTY_NANOS;
  }

  int selectRoute(Operation operation, long nowNanos) {
    if (needsQuorum(operation)) {
      return hasQuorum() ? Operation.DIRECT : NO_ROUTE;
    }
    boolean prefersDirect = isDirect && !operation.mustForward;
    if (prefersDirect && hasQuorum() && !isCutOffFromLiveHome(nowNanos)) {
      return operation.isWrite() && isAwaitingThirdHome(nowNanos) ? NO_ROUTE : Operation.DIRECT;
    } else if (prefersDirect
        && !hasQuorum()
        && (nowNanos - fallbackStartNanos < FALLBACK_DELAY_NANOS
            || homes.isQuorum(homes.findCandidateMask(nowNanos)))) {
      return NO_ROUTE;
    }
    int homeIndex =
        selectHome(getTargetMask() & ~operation.triedMask, getPreferredIndex(), nowNanos);
    return homeIndex == NO_ROUTE && prefersDirect && hasQuorum() ? Operation.DIRECT : homeIndex;
  }

  /** Returns whether a connection or a probe that could give the operation a route is pending. */
  boolean isRoutePending(Operation operation, long nowNanos) {
    int candidateMask = homes.findCandidateMask(nowNanos);
    return needsQuorum(operation)
        ? homes.isQuorum(candidateMask)
        : (candidateMask & ReplicaSet.OLD_HOME_MASK & ~operation.triedMask) != 0;
  }

  /** Returns whether probes have found no route for as long as an operation may be held. */
  boolean hasHoldExpired(Operation operation, long nowNanos) {

    return nowNanos - (needsQuorum(operation) ? lastQuorumNanos : lastReachableNanos)
        > MAX_HOLD_NANOS;
  }

  /** Returns whether the homes that an open attempt still waits for could complete it. */
  boolean canSucceed(Operation.Attempt attempt) {
    int confirmedMask = homes.getConfirmedMask();
    return attempt.round == null
        ? (attempt.getRouteMask() & confirmedMask) != 0
        : homes.isQuorum(attempt.round.getPossibleMask() & confirmedMask);
  }

  /**
   * Returns the route of a hedge for a late attempt. There is one only if it uses a further home,
   * and only homes that are answering later requests, so a stall of all nodes causes no hedge.
   */
  int selectHedgeRoute(Operation operation, Operation.Attempt attempt, long nowNanos) {
    // All that was forwarded to a late home is hedged together, which keeps it in order.
    long waitedNanos =
        attempt.round == null
            ? homes.getLink(attempt.route).getOldestRequestAgeNanos(nowNanos)
            : nowNanos - attempt.sendNanos;
    if (waitedNanos <= latencies.getHedgeDelayNanos(attempt.route)) {
      return NO_ROUTE;
    } else if (attempt.round == null) {
      int promptMask =
          findPromptMask(getTargetMask() & ~operation.triedMask, waitedNanos / 2, nowNanos);
      return selectHome(promptMask, attempt.route, nowNanos);
    }
    int promptMask = findPromptMask(homes.getConfirmedMask(), waitedNanos, nowNanos);
    boolean hasFurtherHome = (promptMask & ~attempt.round.getPossibleMask()) != 0;
    return hasFurtherHome && homes.isQuorum(promptMask) ? Operation.DIRECT : NO_ROUTE;
  }

  /** Returns whether the home that a request was forwarded to is not late. */
  boolean isOnTime(Operation.Attempt attempt, long nowNanos) {
    return attempt.round != null
        || homes.getLink(attempt.route).getOldestRequestAgeNanos(nowNanos)
            <= latencies.getHedgeDelayNanos(attempt.route);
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

  /** Returns whether the nodes on the route accept more bytes. A third home need not. */
  boolean hasCredit(int route) {
    if (route != Operation.DIRECT) {
      return homes.getLink(route).hasCredit(true);
    }
    int mask = homes.getConfirmedMask() & dispatcher.coordinator.findWritableMask(homes);
    for (int index = 0; index < homes.getHomeCount(); index++) {
      mask &= homes.getLink(index).hasCredit(false) ? ~0 : ~(1 << index);
    }
    return homes.isQuorum(mask);
  }

  private boolean needsQuorum(Operation operation) {
    return isLocal() || !operation.canForward();
  }

  private boolean hasQuorum() {
    return homes.isQuorum(homes.getConfirmedMask());
  }

  /** Returns the homes that can be forwarded to. */
  private int getTargetMask() {
    return homes.getConfirmedMask() & ReplicaSet.OLD_HOME_MASK;
  }

  private int getPreferredIndex() {
    return isLocal() ? homes.getLocalIndex() : getHomeIndex(dispatcher.paths.getRackIndex());
  }

  private boolean isAwaitingThirdHome(long nowNanos) {
    return nowNanos - firstQuorumNanos < THIRD_HOME_WAIT_NANOS
        && IntStream.range(0, homes.getHomeCount()).anyMatch(it -> homes.isOpening(it, nowNanos));
  }

  /** Such a home would miss every direct write, although the other homes can reach it. */
  private boolean isCutOffFromLiveHome(long nowNanos) {
    for (int index = 0; index < homes.getHomeCount(); index++) {
      if (homes.getUnconfirmedNanos(index, nowNanos) > CUT_OFF_NANOS && !isSuspected(index)) {
        return true;
      }
    }
    return false;
  }

  private int findPromptMask(int homeMask, long maxAgeNanos, long nowNanos) {
    int mask = 0;
    for (int index = 0; index < homes.getHomeCount(); index++) {
      mask |=
          homes.getLink(index).getOldestRequestAgeNanos(nowNanos) < maxAgeNanos ? 1 << index : 0;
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
      int index = (getPreferredIndex() + step) % homes.getHomeCount();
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
    long lateNanos = latencies.getHedgeDelayNanos(route);
    long ageNanos = homes.getLink(homeIndex).getOldestRequestAgeNanos(nowNanos);
    if (ageNanos > lateNanos) {
      return ageNanos;
    }
    return isSuspected(homeIndex) || nowNanos - penaltyEndNanos[homeIndex] < 0 ? lateNanos : 0;
  }

  private boolean isSuspected(int homeIndex) {
    return dispatcher.directory.isSuspected(homes.getLink(homeIndex).getDiskId());
  }
}
