package io.lumen.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.network.Link;
import io.lumen.network.LinkPool;
import io.lumen.quorum.HomeGroup;
import io.lumen.quorum.PeerState;
import java.util.Objects;

/**
 * Decides when a sender connects to all homes of a replica set. Until then it forwards through one
 * of them, the first home. See journal/decisions/link-plan.md.
 *
 * <p>A handshake costs a node as much CPU as a thousand records. So the senders of a node with many
 * clients open their further links one after another, and only while it or its co-replicas have
 * spare CPU, or once it is late for longer than its shortage of CPU explains.
 */
final class LinkPlan {
  /** Standby links open over this time, so that they do not delay the first requests. */
  private static final long MIN_STANDBY_DELAY_NANOS = SECONDS.toNanos(2);

  private static final long STANDBY_DELAY_NANOS_PER_MEMBER = MILLISECONDS.toNanos(60);

  /** A first home that is paused accepts a connection, but never completes its handshake. */
  private static final long MAX_CONNECT_WAIT_NANOS = MILLISECONDS.toNanos(1500);

  /** Ten times the cost of a client's two cold handshakes. */
  private static final long MAX_DEFERRAL_NANOS_PER_CLIENT = MILLISECONDS.toNanos(50);

  /** The clients of one slow home leave it in turn, so that they can see its co-replicas fill. */
  private static final long DEPARTURE_NANOS_PER_CLIENT = MILLISECONDS.toNanos(10);

  /** A home that is silent for this many of its send intervals has stalled. */
  private static final int SILENCE_PER_SEND_INTERVAL = 4;

  /** A request for links to other homes waits for this many send intervals, or up to twice that. */
  private static final int REQUEST_DELAY_PER_SEND_INTERVAL = 100;

  private enum Phase {
    FIRST_HOME,
    /** The first home coordinates until a quorum votes. */
    CONNECTING,
    ALL_HOMES
  }

  private final HomeGroup homes;
  private final LinkPool links;
  private final Directory directory;
  private final int minDeferralClientCount;
  private final int firstIndex;
  private final long startNanos;
  private final long standbyDelayNanos;

  /** From 0 to 1. It differs between senders. */
  private final double fraction;

  private Phase phase;
  private long lastPacedNanos;

  /** When the first home last had spare CPU, or co-replicas with as little. */
  private long lastBalancedNanos;

  /** The first and the last of the consecutive calls of {@link #requestAllHomes}. */
  private long firstRequestNanos;

  private long lastRequestNanos;
  private long urgentRequestNanos;

  LinkPlan(
      HomeGroup homes,
      int preferredIndex,
      boolean isDirectPath,
      RouterEnvironment environment,
      RouterConfig config) {
    directory = environment.directory();
    minDeferralClientCount = config.minDeferralClientCount();
    int memberCount = Objects.requireNonNull(directory.getRing()).getMembers().size();
    this.homes = homes;
    links = environment.links();
    startNanos = environment.scheduler().getNanos();
    lastPacedNanos = startNanos;
    lastBalancedNanos = startNanos;
    lastRequestNanos = startNanos - Backlog.RECENT_NANOS;
    urgentRequestNanos = lastRequestNanos;
    fraction = environment.random().nextDouble();
    standbyDelayNanos =
        MIN_STANDBY_DELAY_NANOS + (long) (fraction * STANDBY_DELAY_NANOS_PER_MEMBER * memberCount);
    int connectedMask = homes.findConnectedMask();
    firstIndex =
        isDirectPath && Integer.bitCount(connectedMask) == 1
            ? Integer.numberOfTrailingZeros(connectedMask)
            : preferredIndex;
    boolean needsAllHomes =
        homes.getLocalIndex() >= 0
            || (isDirectPath && (homes.isQuorum(connectedMask) || getDeferralNanos() == 0));
    phase = needsAllHomes ? Phase.ALL_HOMES : Phase.FIRST_HOME;
  }

  /** Advances the plan, and returns the homes to connect to. */
  int updateNeededMask(boolean isDirectPath, long nowNanos) {
    if (phase == Phase.FIRST_HOME && needsAllHomes(isDirectPath, nowNanos)) {
      phase = Phase.CONNECTING;
    }
    if (phase == Phase.CONNECTING
        && (!getFirstHome().isVoting() || homes.isQuorum(homes.getVotingMask()))) {
      phase = Phase.ALL_HOMES;
    }
    return phase == Phase.FIRST_HOME ? 1 << firstIndex : homes.getAllMask();
  }

  private boolean needsAllHomes(boolean isDirectPath, long nowNanos) {
    PeerState first = getFirstHome();
    if (first.getLink().hasFailed()
        || first.getStatus() == PeerState.Status.UNAVAILABLE
        || first.isSuspected()
        || (isDirectPath && homes.isQuorum(homes.findConnectedMask()))) {
      return true;
    }
    lastPacedNanos = first.getLink().isPaced() ? nowNanos : lastPacedNanos;
    if (!first.getLink().isPaced() || first.getLink().getAvoidableIntervalNanos() == 0) {
      lastBalancedNanos = nowNanos;
    }
    if (nowNanos - lastPacedNanos < getDeferralNanos()) {
      // The pool's periodic check may send it too late to keep a busy home available.
      first.getLink().sendKeepaliveIfDue(nowNanos);
      return isDeferredRequestDue(nowNanos) && links.tryAdmitOptionalLinks(nowNanos);
    }
    boolean isOverdue =
        first.getOutageNanos(nowNanos) > MAX_CONNECT_WAIT_NANOS && !first.isVoting();
    return isDirectPath
        || (nowNanos - startNanos >= standbyDelayNanos
            && directory.getMaxClientCount() < minDeferralClientCount
            && links.tryAdmitSpareLinks(nowNanos))
        || ((isRequested(nowNanos) || isOverdue) && links.tryAdmitOptionalLinks(nowNanos));
  }

  /** Returns for how long the first home must have had spare CPU, or 0 if it has few senders. */
  private long getDeferralNanos() {
    Link link = getFirstHome().getLink();
    return !link.isEstablished() || link.getClientCount() < minDeferralClientCount
        ? 0
        : MIN_STANDBY_DELAY_NANOS
            + (long) (fraction * link.getClientCount() * MAX_DEFERRAL_NANOS_PER_CLIENT);
  }

  /** At first, the send interval does not yet show the load of the senders that began together. */
  private boolean isDeferredRequestDue(long nowNanos) {
    Link link = getFirstHome().getLink();
    long intervalNanos = link.getSendIntervalNanos();
    double delayNanos = (1 + fraction) * REQUEST_DELAY_PER_SEND_INTERVAL * (double) intervalNanos;
    double departureNanos = fraction * link.getClientCount() * DEPARTURE_NANOS_PER_CLIENT;
    boolean isOnlySlowHome = (double) (nowNanos - lastBalancedNanos) > departureNanos;
    boolean isRequestDue =
        isRequested(nowNanos)
            && (nowNanos - urgentRequestNanos < Backlog.RECENT_NANOS
                || link.getSilenceNanos(nowNanos) >= SILENCE_PER_SEND_INTERVAL * intervalNanos
                || (double) (nowNanos - firstRequestNanos) >= delayNanos);
    return nowNanos - startNanos >= MIN_STANDBY_DELAY_NANOS && (isOnlySlowHome || isRequestDue);
  }

  private boolean isRequested(long nowNanos) {
    return nowNanos - lastRequestNanos < Backlog.RECENT_NANOS;
  }

  private PeerState getFirstHome() {
    return homes.getPeer(firstIndex);
  }

  /** Returns whether the links for the direct path are open, or no other route is. */
  boolean allowsDirectPath() {
    return phase == Phase.ALL_HOMES;
  }

  boolean hasOnlyFirstHome() {
    return phase == Phase.FIRST_HOME;
  }

  /** Connects to every home from the next update on. */
  void requireAllHomes() {
    phase = phase == Phase.FIRST_HOME ? Phase.CONNECTING : phase;
  }

  /**
   * Records that a request is late, and could use another home. {@code isOnlyLateSet} tells that
   * the other replica sets flow, so that their nodes are not all short of CPU.
   */
  void requestAllHomes(boolean isOnlyLateSet, long nowNanos) {
    urgentRequestNanos = isOnlyLateSet ? nowNanos : urgentRequestNanos;
    firstRequestNanos = isRequested(nowNanos) ? firstRequestNanos : nowNanos;
    lastRequestNanos = nowNanos;
  }
}
