package io.lumen.topology;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.membership.DatagramSender;
import io.lumen.membership.Membership;
import io.lumen.membership.MembershipView;
import io.lumen.membership.NodeInfo;
import io.lumen.membership.NodeState;
import io.lumen.membership.Problem;
import io.lumen.network.Address;
import io.lumen.network.Scheduler;
import io.lumen.protocol.Versions;
import io.lumen.ring.Member;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an isolated minority from voting, because the other members may give it up in a recovery.
 *
 * <p>Invariant: a node holds the lease only for its duration after a request that a Paxos quorum,
 * or two homes of every partition, have answered without a later ring. A recovery ends only after
 * its lost members have been DOWN for longer, or its epoch is older than that. Below feature level
 * 5 nobody answers, and a member counts if gossip has shown it to this run.
 *
 * <p>It is renewed on the heartbeat thread, so a busy event loop does not lose it. Thread-safe.
 */
public final class RingLease {
  private static final long MIN_DURATION_NANOS = SECONDS.toNanos(20);

  /** Limits a node to about 5 requests a second, at any cluster size. */
  private static final long DURATION_NANOS_PER_MEMBER = MILLISECONDS.toNanos(400);

  private static final int RENEWALS_PER_DURATION = 4;

  /** Covers the gossip of a refuted verdict, and the commit of a vote that preceded the expiry. */
  private static final long RECOVERY_MARGIN_NANOS = SECONDS.toNanos(2);

  /**
   * Limits the unanswered requests. All members of a first ring ask at once, and heartbeats share
   * their receive buffers.
   */
  private static final int WINDOW_SIZE = 16;

  /** An unanswered request leaves the window after this time, or when it is due again. */
  private static final long WINDOW_TIMEOUT_NANOS = MILLISECONDS.toNanos(750);

  private static final long BURST_INTERVAL_NANOS = MILLISECONDS.toNanos(10);
  private static final long STEP_INTERVAL_NANOS = MILLISECONDS.toNanos(250);
  private static final int ATTEMPTS_PER_RENEWAL = 10;

  /** After this many retry intervals, each request is also sent over TCP, in smaller bursts. */
  private static final int UDP_ATTEMPT_COUNT = 3;

  private static final int TCP_BURST_SIZE = 8;

  private final Membership membership;
  private final Scheduler heartbeatLoop;
  private final DatagramSender tcpSender;
  private @Nullable Ring ring;
  private long ownDiskId;
  private @Nullable Renewal renewal;
  private long nextRenewalNanos;
  private boolean isStepScheduled;
  private volatile long expiryNanos;

  /** One round of requests, which carry its start time as their ID. */
  private static final class Renewal {
    final long startNanos;
    final Set<Long> grantingDiskIds = new HashSet<>();
    final Map<Long, Long> sendNanosByDiskId = new HashMap<>();

    Renewal(long startNanos) {
      this.startNanos = startNanos;
    }
  }

  public RingLease(Membership membership, Scheduler heartbeatLoop, DatagramSender tcpSender) {
    this.tcpSender = tcpSender;
    this.membership = membership;
    this.heartbeatLoop = heartbeatLoop;
    expiryNanos = heartbeatLoop.getNanos();
    nextRenewalNanos = expiryNanos;
  }

  /**
   * Returns for how long a member must be DOWN before a recovery gives it up. Its own ring may be
   * an earlier one, with more members.
   */
  static long computeRecoveryDelayNanos(Ring ring) {
    return computeDurationNanos(ring.getMembers().size() + ring.getFormerMembers().size())
        + RECOVERY_MARGIN_NANOS;
  }

  private static long computeDurationNanos(int memberCount) {
    return Math.max(MIN_DURATION_NANOS, memberCount * DURATION_NANOS_PER_MEMBER);
  }

  /** Call it on the heartbeat thread. */
  public void start() {
    heartbeatLoop.repeat(STEP_INTERVAL_NANOS, this::runStep);
  }

  public boolean isHeld(long nowNanos) {
    return expiryNanos - nowNanos > 0;
  }

  /** Ends the lease after a pause, which the monotonic clock may have omitted. */
  public synchronized void revoke() {
    expiryNanos = heartbeatLoop.getNanos();
    nextRenewalNanos = expiryNanos;
    renewal = null;
    scheduleStep();
  }

  public synchronized void onRingChanged(Ring newRing, long diskId) {
    ring = newRing;
    ownDiskId = diskId;
    scheduleStep();
  }

  /** Handles the answer of a node whose ring has {@code epoch}. */
  public synchronized void onGranted(long diskId, int epoch, long requestId) {
    if (ring == null || renewal == null || renewal.startNanos != requestId) {
      return;
    }
    NodeInfo node = membership.getView().find(diskId);
    Member self = ring.findMember(ownDiskId);
    if (epoch <= ring.getEpoch()
        || (node != null && node.problems().contains(Problem.ABANDONED_RING))
        // A joiner completes no quorum without two old homes.
        || (self != null && self.isJoining())) {
      renewal.grantingDiskIds.add(diskId);
      scheduleStep();
    }
  }

  /** Continues a due renewal soon. Call it when gossip may have shown another member. */
  public synchronized void scheduleStep() {
    if (!isStepScheduled && heartbeatLoop.getNanos() - nextRenewalNanos >= 0) {
      isStepScheduled = true;
      heartbeatLoop.execute(() -> heartbeatLoop.schedule(BURST_INTERVAL_NANOS, this::runStep));
    }
  }

  private synchronized void runStep() {
    isStepScheduled = false;
    long nowNanos = heartbeatLoop.getNanos();
    if (ring == null || nowNanos - nextRenewalNanos < 0) {
      return;
    }
    long durationNanos = computeDurationNanos(ring.getMembers().size());
    long intervalNanos = durationNanos / RENEWALS_PER_DURATION;
    if (renewal == null || nowNanos - renewal.startNanos > intervalNanos) {
      renewal = new Renewal(nowNanos);
    }
    MembershipView view = membership.getView();
    Set<Long> grantingDiskIds = renewal.grantingDiskIds;
    boolean hasGrants = ring.getFeatureLevel() >= Versions.LEVEL_5;
    Predicate<Member> isCounted =
        it ->
            it.diskId() == ownDiskId
                || (hasGrants ? grantingDiskIds.contains(it.diskId()) : isKnown(view, it));
    if (isQuorum(ring, isCounted)) {
      expiryNanos = renewal.startNanos + durationNanos;
      nextRenewalNanos = renewal.startNanos + intervalNanos;
      renewal = null;
    } else if (hasGrants) {
      sendRequests(
          renewal,
          findPendingNodes(ring.getMembers(), view, isCounted),
          intervalNanos / ATTEMPTS_PER_RENEWAL);
    }
  }

  /** Each node begins at another member, which spreads the requests. */
  private List<NodeInfo> findPendingNodes(
      List<Member> members, MembershipView view, Predicate<Member> isCounted) {
    int firstIndex = Math.floorMod(ownDiskId, members.size());
    List<NodeInfo> nodes = new ArrayList<>();
    for (int offset = 0; offset < members.size(); offset++) {
      Member member = members.get((firstIndex + offset) % members.size());
      NodeInfo node = view.find(member.diskId());
      if (!isCounted.test(member)
          && node != null
          && node.hasAddress()
          && node.state() != NodeState.DOWN) {
        nodes.add(node);
      }
    }
    return nodes;
  }

  private void sendRequests(Renewal current, List<NodeInfo> pendingNodes, long retryNanos) {
    long nowNanos = heartbeatLoop.getNanos();
    ToLongFunction<NodeInfo> getAgeNanos =
        node -> {
          Long sendNanos = current.sendNanosByDiskId.get(node.diskId());
          return sendNanos == null ? Long.MAX_VALUE : nowNanos - sendNanos;
        };
    long timeoutNanos = Math.min(retryNanos, WINDOW_TIMEOUT_NANOS);
    long inFlightCount =
        pendingNodes.stream().filter(it -> getAgeNanos.applyAsLong(it) < timeoutNanos).count();
    boolean usesTcp = nowNanos - current.startNanos >= UDP_ATTEMPT_COUNT * retryNanos;
    // Oldest first, so that the retries to silent members do not starve the other members.
    List<NodeInfo> dueNodes =
        pendingNodes.stream()
            .filter(it -> getAgeNanos.applyAsLong(it) >= retryNanos)
            .sorted(Comparator.comparingLong(getAgeNanos).reversed())
            .limit(
                Math.clamp(WINDOW_SIZE - inFlightCount, 0, usesTcp ? TCP_BURST_SIZE : WINDOW_SIZE))
            .toList();
    dueNodes.forEach(it -> current.sendNanosByDiskId.put(it.diskId(), nowNanos));
    List<Address> addresses = dueNodes.stream().map(NodeInfo::address).toList();
    membership.requestLease(addresses, current.startNanos);
    if (usesTcp && !addresses.isEmpty()) {
      membership.requestLease(addresses, current.startNanos, tcpSender);
    }
  }

  private static boolean isKnown(MembershipView view, Member member) {
    NodeInfo node = view.find(member.diskId());
    return node != null && node.hasAddress();
  }

  /** Returns whether these members could grant each other leases before {@code recovery}. */
  static boolean wasQuorumBefore(Ring recovery, Predicate<Member> isCounted) {
    List<Member> oldMembers = recovery.getMembers().stream().filter(it -> !it.isJoining()).toList();
    return PaxosQuorum.isQuorum(oldMembers, isCounted) || hasAllHomeQuorums(recovery, isCounted);
  }

  private static boolean isQuorum(Ring ring, Predicate<Member> isCounted) {
    return PaxosQuorum.isQuorum(ring.getAcceptors(), isCounted)
        || hasAllHomeQuorums(ring, isCounted);
  }

  private static boolean hasAllHomeQuorums(Ring ring, Predicate<Member> isCounted) {
    return ring.getReplicaSets().stream()
        .allMatch(
            set ->
                set.homes().stream().limit(Ring.RACK_COUNT).filter(isCounted).count()
                    >= ReplicaSet.QUORUM_SIZE);
  }
}
