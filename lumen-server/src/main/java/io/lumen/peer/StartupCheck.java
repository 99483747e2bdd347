package io.lumen.peer;

import io.lumen.membership.NodeInfo;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Decides when enough witnesses have answered for a member's disk to count as intact: one other
 * home at least, and then each other home and each heartbeat observer, or its timeout. A witness
 * with evidence of a rollback does not establish a link, so an established link is an answer in
 * favour.
 */
public final class StartupCheck {
  private static final long WITNESS_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** After this long without a poll, a witness that had timed out may be reachable again. */
  private static final long MAX_POLL_GAP_NANOS = TimeUnit.SECONDS.toNanos(15);

  private final NodeContext context;
  private final VotingState voting;
  private final PeerLinks links;

  /** For how long in total each witness has not answered while a home was connected, by disk ID. */
  private final Map<Long, Long> silentNanos = new HashMap<>();

  /**
   * The time up to which each running timeout is counted. The start and the checks of a copy poll
   * different witnesses.
   */
  private final Map<Long, Long> countedUntilNanos = new HashMap<>();

  /** A witness that stops after its answer is not awaited again. */
  private final Set<Long> answeredDiskIds = new HashSet<>();

  private long lastPollNanos;

  /** The last time at which no peer had shown a newer ring. */
  private long ringCurrentNanos;

  /** The epoch after the one in which this run's sources answered it outside the ring, or 0. */
  private int expectedJoinEpoch;

  public StartupCheck(NodeContext context, VotingState voting, PeerLinks links) {
    this.context = context;
    this.voting = voting;
    this.links = links;
    ringCurrentNanos = context.scheduler.getNanos();
  }

  /** Marks the disk as verified if its witnesses have answered. */
  public void tryVerify() {
    long nowNanos = context.scheduler.getNanos();
    Ring ring = context.currentRing.getRing();
    Member self = context.currentRing.findSelf();
    if (voting.isVerified() || ring == null || self == null) {
      ringCurrentNanos = nowNanos;
      return;
    }
    Set<Long> witnessDiskIds = new LinkedHashSet<>();
    for (Member coReplica : ring.findCoReplicas(self.diskId())) {
      // The lost disk that this one replaces cannot answer.
      if (!coReplica.name().equals(self.name()) || !self.isJoining()) {
        witnessDiskIds.add(coReplica.diskId());
      }
    }
    if (self.isJoining() && ring.getEpoch() == expectedJoinEpoch) {
      // No earlier run has voted in this join, so the other joiners have witnessed no vote.
      ring.getMembers().stream()
          .filter(Member::isJoining)
          .forEach(it -> answeredDiskIds.add(it.diskId()));
    }
    // A newer ring may name further witnesses, such as a new home that copied from this disk.
    ringCurrentNanos = links.isRingOutdated() ? ringCurrentNanos : nowNanos;
    if (!pollWitnesses(witnessDiskIds)
        || (links.isRingOutdated() && nowNanos - ringCurrentNanos < WITNESS_TIMEOUT_NANOS)) {
      return;
    }
    discardAnswers();
    voting.setVerified(true);
  }

  /** Call it when a quorum of each replica set that this node would copy has just answered. */
  public void recordSourceAnswers() {
    if (context.currentRing.findSelf() == null && !links.isRingOutdated()) {
      expectedJoinEpoch = context.currentRing.getEpoch() + 1;
    }
  }

  /** Makes the next check ask every witness again. */
  public void discardAnswers() {
    silentNanos.clear();
    countedUntilNanos.clear();
    answeredDiskIds.clear();
    ringCurrentNanos = context.scheduler.getNanos();
  }

  /**
   * Connects to these homes and to this node's observers, and returns whether one of the homes has
   * answered and each other witness has answered or timed out. A node may poll its future witnesses
   * before it joins.
   */
  public boolean pollWitnesses(Set<Long> homeDiskIds) {
    long nowNanos = context.scheduler.getNanos();
    if (nowNanos - lastPollNanos > MAX_POLL_GAP_NANOS) {
      silentNanos.clear();
      countedUntilNanos.clear();
    }
    lastPollNanos = nowNanos;
    Set<Long> diskIds = new LinkedHashSet<>(homeDiskIds);
    List<NodeInfo> nodes = context.directory.getView().getNodes();
    addObservers(nodes, diskIds);
    addObservers(nodes.reversed(), diskIds);
    List<Long> answered = diskIds.stream().filter(links::checkReachable).toList();
    answeredDiskIds.addAll(answered);
    if (Collections.disjoint(homeDiskIds, answered)) {
      // Suspends the timeouts, because this node may be cut off.
      countedUntilNanos.keySet().removeAll(diskIds);
      return false;
    }
    diskIds.removeAll(answeredDiskIds);
    boolean isComplete = true;
    for (long diskId : diskIds) {
      Long previousNanos = countedUntilNanos.put(diskId, nowNanos);
      long elapsedNanos = previousNanos == null ? 0 : nowNanos - previousNanos;
      if (elapsedNanos > MAX_POLL_GAP_NANOS) {
        // It was no witness meanwhile, so nobody has asked it.
        silentNanos.remove(diskId);
        elapsedNanos = 0;
      }
      isComplete &= silentNanos.merge(diskId, elapsedNanos, Long::sum) >= WITNESS_TIMEOUT_NANOS;
    }
    return isComplete;
  }

  /**
   * Adds, for each rack, the first live member that follows this node cyclically in {@code nodes}.
   * Membership chooses those as observers, in both directions of the disk ID order.
   */
  private void addObservers(List<NodeInfo> nodes, Set<Long> diskIds) {
    Ring ring = context.currentRing.getRing();
    int ownIndex = nodes.stream().map(NodeInfo::diskId).toList().indexOf(context.getDiskId());
    if (ring == null || ownIndex < 0) {
      return;
    }
    Set<String> racks = new HashSet<>();
    for (int distance = 1; distance < nodes.size() && racks.size() < Ring.RACK_COUNT; distance++) {
      NodeInfo node = nodes.get((ownIndex + distance) % nodes.size());
      if (Witnesses.canExchangeEvidence(node)
          && ring.findMember(node.diskId()) != null
          && !node.name().equals(nodes.get(ownIndex).name())
          && racks.add(node.rack())) {
        diskIds.add(node.diskId());
      }
    }
  }
}
