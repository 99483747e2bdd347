package io.lumen.topology;

import io.lumen.membership.MembershipView;
import io.lumen.membership.NodeInfo;
import io.lumen.membership.NodeState;
import io.lumen.membership.Problem;
import io.lumen.membership.TopologyReport;
import io.lumen.ring.ChangeBackoff;
import io.lumen.ring.Member;
import io.lumen.ring.Member.Transition;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A ring's members and the nodes outside it, as one node sees them at one moment. */
final class ClusterSnapshot {
  private static final int MAX_LISTED_NAMES = 5;

  private final Ring ring;
  private final MembershipView view;
  private final long nowNanos;
  private final BackoffPolicy backoffs;

  /** The reachable nodes outside the ring whose disks it has not excluded. Names may repeat. */
  private final List<Member> waitingNodes = new ArrayList<>();

  /** The members at whose address another disk answers, or that are down and have a candidate. */
  private final Set<Long> supersededDiskIds = new HashSet<>();

  private final List<String> unreachedNames = new ArrayList<>();

  /** {@code isReachable} tells whether a disk has answered a handshake on an open connection. */
  ClusterSnapshot(
      Ring ring,
      MembershipView view,
      long nowNanos,
      BackoffPolicy backoffs,
      LongPredicate isReachable) {
    this.ring = ring;
    this.view = view;
    this.nowNanos = nowNanos;
    this.backoffs = backoffs;
    for (NodeInfo node : view.getNodes()) {
      if (ring.findMember(node.diskId()) == null
          && node.state() != NodeState.DOWN
          && !node.problems().contains(Problem.ABANDONED_RING)
          && ring.getRacks().contains(node.rack())
          && !ring.wasRemoved(node.diskId())
          && !ring.wasReplaced(node.diskId())
          && !ring.wasLost(node.diskId())) {
        if (isReachable.test(node.diskId())) {
          addWaitingNode(node);
        } else {
          unreachedNames.add(node.name());
        }
      }
    }
  }

  private void addWaitingNode(NodeInfo node) {
    waitingNodes.add(new Member(node.name(), node.rack(), node.diskId()));
    for (Member sameNameMember : findMembers(node.name())) {
      NodeInfo old = view.find(sameNameMember.diskId());
      if (old != null && (old.state() == NodeState.DOWN || old.address().equals(node.address()))) {
        supersededDiskIds.add(sameNameMember.diskId());
      }
    }
  }

  private List<Member> findMembers(String name) {
    return ring.getMembers().stream().filter(member -> member.name().equals(name)).toList();
  }

  /** Returns the live nodes outside the ring that have not answered a handshake yet. */
  List<String> getUnreachedNames() {
    return unreachedNames;
  }

  List<Member> getWaitingNodes() {
    return waitingNodes;
  }

  /** Returns the nodes that can join or replace a member, at most one for each name. */
  List<Member> getCandidates() {
    return selectCandidates(_ -> false);
  }

  /** As {@link #getCandidates}, but a node that {@code isPreferred} precedes others of its name. */
  List<Member> selectCandidates(Predicate<Member> isPreferred) {
    Map<String, Member> candidatesByName = new LinkedHashMap<>();
    for (Member node : waitingNodes) {
      if (findMembers(node.name()).stream().allMatch(this::isSuperseded)) {
        candidatesByName.merge(
            node.name(), node, (first, later) -> isPreferred.test(later) ? later : first);
      }
    }
    return new ArrayList<>(candidatesByName.values());
  }

  /** Returns the addresses of the nodes of this name that are not DOWN. */
  List<String> findAddresses(String name) {
    return view.getNodes().stream()
        .filter(it -> it.name().equals(name) && it.hasAddress() && it.state() != NodeState.DOWN)
        .map(it -> it.address().toString())
        .sorted()
        .toList();
  }

  /** Returns the disks of this name outside the ring that could still join it, also DOWN ones. */
  List<Member> findNonMembers(String name) {
    return Stream.concat(ring.getMetadata().formerMembers().stream(), streamGossipedNonMembers())
        .filter(it -> it.name().equals(name))
        .filter(it -> !ring.wasRemoved(it.diskId()) && !ring.wasReplaced(it.diskId()))
        .map(it -> it.withTransition(Transition.NONE))
        .distinct()
        .toList();
  }

  /** Returns the disks that never completed a join, and have been DOWN for at least this long. */
  List<Member> findDownJoiners(long minDownNanos) {
    return streamGossipedNonMembers()
        .filter(it -> isDown(it, minDownNanos) && ring.getRacks().contains(it.rack()))
        .filter(
            it ->
                ring.getFormerMembers().stream()
                    .noneMatch(former -> former.diskId() == it.diskId()))
        .map(it -> it.withTransition(Transition.JOINING))
        .toList();
  }

  private Stream<Member> streamGossipedNonMembers() {
    return view.getNodes().stream()
        .filter(node -> ring.findMember(node.diskId()) == null)
        .map(node -> new Member(node.name(), node.rack(), node.diskId()));
  }

  Plan checkBackoff(long diskId, Transition transition) {
    return backoffs.checkTransition(diskId, transition, view, nowNanos);
  }

  Plan checkStablePeriod() {
    return backoffs.checkStablePeriod(CopyProgress.TIMEOUT_SECONDS, view, nowNanos);
  }

  /** Returns whether this disk's copy has stalled before, and any copy has stalled recently. */
  boolean isReplacementRetryDelayed(long diskId) {
    return BackoffPolicy.hasStalled(ring, diskId)
        && backoffs
            .checkStablePeriod(BackoffPolicy.REPLACEMENT_RETRY_SECONDS, view, nowNanos)
            .isBlocked();
  }

  /** Returns a blocked plan if too few acceptors can vote to choose an epoch. */
  Plan checkPaxosQuorum() {
    List<Member> acceptors = ring.getAcceptors();
    if (PaxosQuorum.isQuorum(acceptors, this::canAccept)) {
      return Plan.NONE;
    }
    List<Member> gone = acceptors.stream().filter(acceptor -> isGone(acceptor, 0)).toList();
    return Plan.blockOn(
        "a new epoch needs a majority of the %d members, but %s are down or lost; start them, or run 'lumen recover --accept-data-loss'"
            .formatted(acceptors.size(), joinNames(gone)));
  }

  /** A restarted member votes only after a witness has answered, and its witnesses may be gone. */
  private boolean canAccept(Member acceptor) {
    return !isGone(acceptor, 0)
        && (getReport(acceptor).isVerified()
            || ring.findCoReplicas(acceptor.diskId()).stream().anyMatch(it -> !isGone(it, 0)));
  }

  ChangeBackoff.Run getRun(Member member) {
    NodeInfo node = view.find(member.diskId());
    return new ChangeBackoff.Run(member.diskId(), node == null ? 0 : node.runId());
  }

  TopologyReport getReport(Member member) {
    NodeInfo node = view.find(member.diskId());
    return node == null ? TopologyReport.NONE : node.report();
  }

  boolean isSuperseded(Member member) {
    return supersededDiskIds.contains(member.diskId());
  }

  boolean isAlive(Member member) {
    NodeInfo node = view.find(member.diskId());
    return node != null && node.state() == NodeState.ALIVE && !isSuperseded(member);
  }

  /** Returns whether the member has been down for at least this long, or is known to be gone. */
  boolean isGone(Member member, long minDownNanos) {
    return member.transition() == Transition.LOST
        || isSuperseded(member)
        || isDown(member, minDownNanos);
  }

  /** Returns whether the member is neither SUSPECT nor gone. It may be BUSY or SLOW. */
  boolean isLive(Member member) {
    return view.find(member.diskId()) != null && !isGone(member, 0) && !isSuspect(member, 0);
  }

  /** Returns whether a LOST member runs with a usable ring, and no successor has its address. */
  boolean hasReturned(Member member) {
    NodeInfo node = view.find(member.diskId());
    return member.transition() == Transition.LOST
        && node != null
        && node.hasAddress()
        && node.state() != NodeState.DOWN
        && !node.problems().contains(Problem.ABANDONED_RING)
        && view.getNodes().stream()
            .filter(other -> other.diskId() != node.diskId() && other.state() != NodeState.DOWN)
            .noneMatch(other -> other.address().equals(node.address()));
  }

  boolean isDown(Member member, long minDownNanos) {
    return hasState(member, NodeState.DOWN, minDownNanos);
  }

  boolean isSlow(Member member) {
    return hasState(member, NodeState.SLOW, 0);
  }

  boolean isSuspect(Member member, long minSuspectNanos) {
    return hasState(member, NodeState.SUSPECT, minSuspectNanos);
  }

  private boolean hasState(Member member, NodeState state, long minDurationNanos) {
    NodeInfo node = view.find(member.diskId());
    return node != null
        && node.state() == state
        && nowNanos - node.stateSinceNanos() >= minDurationNanos;
  }

  boolean hasCopied(Member member, int jointEpoch) {
    NodeInfo node = view.find(member.diskId());
    return node != null && node.copiedEpoch() == jointEpoch;
  }

  /** Returns the old homes that are gone, if they leave the replica set without a quorum. */
  List<Member> findMissingQuorum(ReplicaSet set, long minDownNanos) {
    return findMissingHomes(set, home -> isGone(home, minDownNanos));
  }

  /** Returns the old homes that are not live and voting, if the others are no quorum. */
  List<Member> findMissingVotes(ReplicaSet set) {
    return findMissingHomes(set, home -> !isLive(home) || !isVoting(home));
  }

  private boolean isVoting(Member member) {
    NodeInfo node = view.find(member.diskId());
    return node != null && node.voting();
  }

  private static List<Member> findMissingHomes(ReplicaSet set, Predicate<Member> isMissing) {
    List<Member> missing =
        set.homes().subList(0, Ring.RACK_COUNT).stream().filter(isMissing).toList();
    return Ring.RACK_COUNT - missing.size() < ReplicaSet.QUORUM_SIZE ? missing : List.of();
  }

  /** Returns the homes that are gone, if an epoch of this kind cannot copy the set without them. */
  List<Member> findMissingSources(Ring.Kind kind, ReplicaSet set, long minDownNanos) {
    if (kind != Ring.Kind.RECOVERY) {
      return findMissingQuorum(set, minDownNanos);
    }
    return set.homes().stream()
        .filter(home -> home.transition() != Transition.LOST && isGone(home, minDownNanos))
        .toList();
  }

  static String joinNames(List<Member> members) {
    List<String> names = members.stream().map(Member::name).distinct().toList();
    int omittedCount = Math.max(0, names.size() - MAX_LISTED_NAMES);
    return String.join(", ", names.subList(0, names.size() - omittedCount))
        + (omittedCount == 0 ? "" : " and %d more".formatted(omittedCount));
  }
}
