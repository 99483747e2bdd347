package io.lumen.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.network.Link;
import io.lumen.network.LinkPool;
import io.lumen.quorum.HomeGroup;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * What all queues of one replica set know about its homes: which to connect to, which is preferred,
 * and for how long a quorum has been missing.
 */
final class HomeTracker {
  private static final long MAX_HOLD_NANOS = MILLISECONDS.toNanos(850);

  /** A sender that reaches no quorum waits this long before it asks a home to try. */
  private static final long FALLBACK_DELAY_NANOS = MILLISECONDS.toNanos(100);

  /**
   * The same, while the missing homes are connected. After a pause, each answers in its own time.
   */
  private static final long STALL_FALLBACK_DELAY_NANOS = MILLISECONDS.toNanos(800);

  /** Longer than the directory takes to learn of a node that has failed for everyone. */
  private static final long CUT_OFF_NANOS = SECONDS.toNanos(3);

  /** A preferred home that is paused accepts a connection, but never completes its handshake. */
  private static final long MAX_CONNECT_WAIT_NANOS = MILLISECONDS.toNanos(1500);

  /** Beside a full home, writes wait this long for the third home's connection or probe. */
  private static final long THIRD_HOME_WAIT_NANOS = MILLISECONDS.toNanos(250);

  private static final long REFUSAL_PENALTY_NANOS = SECONDS.toNanos(1);

  /** Shorter than a write may wait for credit with the default timeout. */
  private static final long COORDINATOR_TRIAL_INTERVAL_NANOS = SECONDS.toNanos(3);

  /** A busy home's probe takes this long, and this multiple of the fastest home's probe. */
  private static final long MIN_BUSY_LATENCY_NANOS = MILLISECONDS.toNanos(25);

  private static final int BUSY_LATENCY_RATIO = 20;

  /** After this long without a request, or after a pause of this process, no probe is recent. */
  private static final long MAX_REFRESH_GAP_NANOS = MILLISECONDS.toNanos(250);

  final HomeGroup homes;
  final HomeBalancer.Preference preference;
  final RelayPacing pacing;

  private final Directory directory;
  private final LinkPool links;
  private final long[] penaltyEndNanos;

  /** Until then, a forwarding sender connects only to its preferred home, unless that one fails. */
  private final long standbyConnectNanos;

  private long saturationEndNanos;
  private long nextTrialNanos;
  private long lastRefreshNanos;
  private long lastQuorumNanos;
  private long lastReachableNanos;

  /** The time of the first refresh after the last gap. */
  private long resumeNanos;

  private long fallbackStartNanos;

  private boolean hasReachedHome;
  private PathPolicy.Path path = PathPolicy.Path.RELAYED;
  private boolean hasStandbyLinks;
  private boolean areStandbyLinksRequested;

  HomeTracker(
      HomeGroup homes,
      HomeBalancer.Preference preference,
      Directory directory,
      LinkPool links,
      long nowNanos,
      long standbyDelayNanos) {
    this.homes = homes;
    this.links = links;
    saturationEndNanos = nowNanos;
    nextTrialNanos = nowNanos;
    this.preference = preference;
    this.directory = directory;
    pacing = new RelayPacing(nowNanos);
    penaltyEndNanos = new long[homes.getHomeCount()];
    Arrays.fill(penaltyEndNanos, nowNanos);
    standbyConnectNanos = nowNanos + standbyDelayNanos;
    lastRefreshNanos = nowNanos - 2 * MAX_REFRESH_GAP_NANOS;
  }

  /** Brings the knowledge of the homes up to date. Call it before any selection of a route. */
  void refresh(long nowNanos, PathPolicy.Path newPath) {
    path = newPath;
    int preferredIndex = getPreferredIndex();
    hasStandbyLinks = hasStandbyLinks || needsStandbyLinks(preferredIndex, nowNanos);
    homes.refresh(
        nowNanos,
        isDirect() || isLocal() || hasStandbyLinks ? homes.getAllMask() : 1 << preferredIndex);
    boolean hasGap = nowNanos - lastRefreshNanos > MAX_REFRESH_GAP_NANOS;
    lastRefreshNanos = nowNanos;
    resumeNanos = hasGap ? nowNanos : resumeNanos;
    hasReachedHome |= getTargetMask() != 0;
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

  private boolean needsStandbyLinks(int preferredIndex, long nowNanos) {
    return homes.getLink(preferredIndex).hasFailed()
        || isAvoided(preferredIndex, nowNanos)
        || (nowNanos - standbyConnectNanos >= 0 && links.tryAdmitSpareLinks(nowNanos))
        || ((areStandbyLinksRequested || isOverdue(preferredIndex, nowNanos))
            && links.tryAdmitOptionalLinks(nowNanos));
  }

  /** After an idle period, the last confirmation of a connected home is old too. */
  private boolean isOverdue(int homeIndex, long nowNanos) {
    return (homes.getConfirmedMask() & 1 << homeIndex) == 0
        && homes.getUnconfirmedNanos(homeIndex, nowNanos) > MAX_CONNECT_WAIT_NANOS;
  }

  boolean isDirect() {
    return path == PathPolicy.Path.DIRECT;
  }

  /** Returns whether the traffic for these homes goes to a relay, or comes from this one. */
  boolean isSparse() {
    return path == PathPolicy.Path.RELAYED && !isLocal();
  }

  boolean isLocal() {
    return homes.getLocalIndex() >= 0;
  }

  boolean hasQuorum() {
    return homes.isQuorum(homes.getConfirmedMask());
  }

  /** Returns false while the first links to these homes are being opened. */
  boolean hasReachedHome() {
    return hasReachedHome;
  }

  /** Returns whether the preferred home has never answered, and no other has been tried. */
  boolean hasUntriedHomes() {
    return !hasReachedHome && !hasStandbyLinks;
  }

  /** Returns the homes that can be forwarded to. */
  int getTargetMask() {
    return homes.getConfirmedMask() & ReplicaSet.OLD_HOME_MASK;
  }

  int getPreferredIndex() {
    return isLocal() ? homes.getLocalIndex() : preference.getHomeIndex();
  }

  /** Connects to every home from the next refresh on. */
  void requireAllHomes() {
    hasStandbyLinks = true;
  }

  /** The same, once few other links are opening. */
  void requestStandbyLinks() {
    areStandbyLinksRequested = true;
  }

  /** A home could not serve a forwarded request, so the others are preferred for a while. */
  void recordRefusal(int homeIndex, long nowNanos) {
    penaltyEndNanos[homeIndex] = nowNanos + REFUSAL_PENALTY_NANOS;
  }

  /** Starts the penalty of the route's home again, if it has one. */
  void extendPenalty(int route, long nowNanos) {
    if (route >= 0 && nowNanos - penaltyEndNanos[route] < 0) {
      recordRefusal(route, nowNanos);
    }
  }

  /** One of the queues for these homes has been waiting for long. */
  void recordSaturation(long nowNanos) {
    saturationEndNanos = nowNanos + Backlog.RECENT_NANOS;
  }

  /**
   * A standing queue is being forwarded to {@code homeIndex}. That home alone may be the limit, and
   * it is never late, because its credit keeps its latency constant. So the others are tried at
   * intervals, unless they are busy.
   */
  void recordSaturatedCoordinator(int homeIndex, long nowNanos) {
    if ((getTargetMask() & ~(1 << homeIndex)) == 0) {
      requestStandbyLinks();
      return;
    }
    homes.renewProbes(COORDINATOR_TRIAL_INTERVAL_NANOS, nowNanos);
    if (nowNanos - nextTrialNanos >= 0
        && streamOtherTargets(homeIndex).anyMatch(it -> !isBusy(it, nowNanos))) {
      nextTrialNanos = nowNanos + COORDINATOR_TRIAL_INTERVAL_NANOS;
      recordRefusal(homeIndex, nowNanos);
    }
  }

  /**
   * Returns whether the set is saturated, and this home's CPU or link has a queue that another's
   * does not. Coordinating a write would cost it about twice as much as storing the copy.
   */
  boolean isBusy(int homeIndex, long nowNanos) {
    long latencyNanos = isSaturated(nowNanos) ? homes.getProbeLatencyNanos(homeIndex, nowNanos) : 0;
    return latencyNanos > MIN_BUSY_LATENCY_NANOS
        && streamOtherTargets(homeIndex)
            .filter(it -> !isAvoided(it, nowNanos))
            .anyMatch(
                it -> BUSY_LATENCY_RATIO * homes.getProbeLatencyNanos(it, nowNanos) < latencyNanos);
  }

  private IntStream streamOtherTargets(int homeIndex) {
    return IntStream.range(0, Ring.RACK_COUNT)
        .filter(it -> it != homeIndex && (getTargetMask() & 1 << it) != 0);
  }

  boolean isSaturated(long nowNanos) {
    return nowNanos - saturationEndNanos < 0;
  }

  boolean isAvoided(int homeIndex, long nowNanos) {
    return isSuspected(homeIndex) || nowNanos - penaltyEndNanos[homeIndex] < 0;
  }

  /** Returns whether probes have found no quorum, or no home, for as long as work may be held. */
  boolean hasHoldExpired(boolean needsQuorum, long nowNanos) {
    return nowNanos - (needsQuorum ? lastQuorumNanos : lastReachableNanos) > MAX_HOLD_NANOS;
  }

  /** Returns whether a sender with no quorum should still wait for one, rather than forward. */
  boolean isAwaitingQuorum(long nowNanos) {
    long delayNanos =
        homes.isQuorum(homes.findConnectedMask())
            ? STALL_FALLBACK_DELAY_NANOS
            : FALLBACK_DELAY_NANOS;
    return nowNanos - fallbackStartNanos < delayNanos
        || homes.isQuorum(homes.findCandidateMask(nowNanos));
  }

  /** Beside a full home, new keys would be refused without a home whose state is not yet known. */
  boolean isAwaitingHomeWithRoom(long nowNanos) {
    return !homes.hasRoom(homes.findConnectedMask(), nowNanos)
        && IntStream.range(0, homes.getHomeCount())
            .anyMatch(it -> isReconnecting(it, nowNanos) || isProbeOutdated(it, nowNanos));
  }

  /**
   * Returns whether the home lacked a vote or room before a gap in the requests, and is being
   * probed.
   */
  private boolean isProbeOutdated(int homeIndex, long nowNanos) {
    return (homes.getConfirmedMask() & ~homes.getFullMask() & 1 << homeIndex) == 0
        && homes.isProbing(homeIndex)
        && nowNanos - resumeNanos < THIRD_HOME_WAIT_NANOS;
  }

  private boolean isReconnecting(int homeIndex, long nowNanos) {
    Link link = homes.getLink(homeIndex);
    long connectingNanos = link.getConnectingNanos(nowNanos);
    return !link.isEstablished()
        && (connectingNanos < 0 ? homes.getUnconfirmedNanos(homeIndex, nowNanos) : connectingNanos)
            < THIRD_HOME_WAIT_NANOS;
  }

  /** Such a home would miss every direct write, although the other homes can reach it. */
  boolean isCutOffFromLiveHome(long nowNanos) {
    for (int index = 0; index < homes.getHomeCount(); index++) {
      if (homes.getUnconfirmedNanos(index, nowNanos) > CUT_OFF_NANOS && !isSuspected(index)) {
        return true;
      }
    }
    return false;
  }

  private boolean isSuspected(int homeIndex) {
    return directory.isSuspected(homes.getLink(homeIndex).getDiskId());
  }
}
