package io.lumen.topology;

import io.lumen.membership.LocalProblems;
import io.lumen.membership.MembershipView;
import io.lumen.membership.NodeInfo;
import io.lumen.membership.NodeState;
import io.lumen.membership.Problem;
import io.lumen.network.Address;
import io.lumen.peer.NodeContext;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The nodes whose ring neither descends from this node's nor precedes it. That takes a forced
 * recovery which one side has missed.
 *
 * <p>Both sides keep their ring and their records. A ring is abandoned if the other one {@linkplain
 * #supersedes supersedes} it. If neither or both do, it is abandoned while more than half of a
 * sample of the other live nodes conflict. A node with an abandoned ring does not vote, and gives
 * the ring to no one.
 */
final class RingConflicts {
  private static final Logger LOG = LoggerFactory.getLogger(RingConflicts.class);
  private static final int SAMPLE_SIZE = 16;
  private static final long POLL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final NodeContext context;
  private final RingFetcher fetcher;
  private final LocalProblems problems;

  /** By disk ID. Disks that hold one epoch share one instance. */
  private final Map<Long, Ring> conflictingRings = new HashMap<>();

  /** Kept for the whole run: this node's ring stays outdated when the other side is unreachable. */
  private @Nullable Ring supersedingRing;

  private long nextPollNanos;
  private boolean isAbandoned;

  RingConflicts(NodeContext context, RingFetcher fetcher, LocalProblems problems) {
    this.context = context;
    this.fetcher = fetcher;
    this.problems = problems;
    nextPollNanos = context.scheduler.getNanos();
  }

  /** Records whether the ring that a disk holds conflicts with this node's, and returns that. */
  boolean checkConflict(Ring other, long diskId) {
    Ring own = context.currentRing.getRing();
    if (own == null || own.descendsFrom(other) || other.descendsFrom(own)) {
      conflictingRings.remove(diskId);
      return false;
    }
    NodeInfo node = context.directory.getView().find(diskId);
    Ring shared =
        conflictingRings.values().stream()
            .filter(it -> it.getEpoch() == other.getEpoch())
            .findAny()
            .orElse(other);
    if (node != null && conflictingRings.put(diskId, shared) == null) {
      LOG.warn(
          "The ring of {} conflicts with this node's, because one of them has missed a forced recovery: epoch={}, forcedEpochs={}, ownEpoch={}, ownForcedEpochs={}",
          node.name(),
          other.getEpoch(),
          other.getMetadata().forcedEpochs(),
          own.getEpoch(),
          own.getMetadata().forcedEpochs());
    }
    if (supersedes(other, own)) {
      supersedingRing = shared;
    }
    updateAbandonment(own);
    return true;
  }

  /**
   * Returns whether {@code ring} has completed a forced recovery that {@code other} lacks, and has
   * given up a member of {@code other}, while the reverse does not hold.
   */
  private static boolean supersedes(Ring ring, Ring other) {
    return hasRecoveredFrom(ring, other) && !hasRecoveredFrom(other, ring);
  }

  private static boolean hasRecoveredFrom(Ring ring, Ring other) {
    return ring.getMetadata().forcedEpochs().stream()
            .filter(it -> !it.isRecoveryEnd() && !other.getMetadata().forcedEpochs().contains(it))
            .anyMatch(it -> ring.descendsFromEpoch(it.epoch() + 1))
        && ring.getFormerMembers().stream().anyMatch(it -> other.findMember(it.diskId()) != null);
  }

  boolean hasConflictingRing(long diskId) {
    return conflictingRings.containsKey(diskId);
  }

  boolean isAbandoned() {
    return isAbandoned;
  }

  /** Returns whether the node at this address is known to hold a ring that must not be adopted. */
  boolean hasConflictAt(Address address) {
    return context.directory.getView().getNodes().stream()
        .filter(node -> node.state() != NodeState.DOWN && node.address().equals(address))
        .anyMatch(
            node ->
                node.problems().contains(Problem.ABANDONED_RING)
                    || (isAbandoned && conflictingRings.containsKey(node.diskId())));
  }

  void tick(long nowNanos) {
    Ring own = context.currentRing.getRing();
    if (own == null || (conflictingRings.isEmpty() && !isAbandoned)) {
      return;
    }
    MembershipView view = context.directory.getView();
    conflictingRings.keySet().removeIf(diskId -> view.find(diskId) == null);
    if (nowNanos - nextPollNanos >= 0) {
      nextPollNanos = nowNanos + POLL_INTERVAL_NANOS;
      selectSample(_ -> true).forEach(node -> fetcher.fetchRing(node.address()));
    }
    updateAbandonment(own);
  }

  private void updateAbandonment(Ring own) {
    List<Ring> supersededRings =
        conflictingRings.values().stream().distinct().filter(it -> supersedes(own, it)).toList();
    Predicate<NodeInfo> isCounted =
        node ->
            supersededRings.stream()
                .noneMatch(it -> it.equals(conflictingRings.get(node.diskId())));
    // The disks that a running recovery gives up do not outvote it, unless no other node is live.
    Ring recovery =
        own.getKind() == Ring.Kind.RECOVERY ? own : findConflictingRecovery(own).orElse(own);
    List<NodeInfo> sample = selectSample(isCounted.and(node -> !isLost(recovery, node)));
    if (sample.isEmpty()) {
      sample = selectSample(isCounted);
    }
    long conflictCount =
        sample.stream().filter(node -> conflictingRings.containsKey(node.diskId())).count();
    Ring superseding = supersedingRing;
    boolean isSuperseded = superseding != null && supersedes(superseding, own);
    isAbandoned = isSuperseded || 2 * conflictCount > sample.size();
    if (isAbandoned) {
      problems.reportProblem(
          Problem.ABANDONED_RING,
          "epoch=%d, isSuperseded=%s, conflictingNodeCount=%d, sampledNodeCount=%d"
              .formatted(own.getEpoch(), isSuperseded, conflictCount, sample.size()));
    } else {
      problems.clearProblem(Problem.ABANDONED_RING);
    }
  }

  /** Returns a conflicting recovery epoch that enough nodes are available to complete. */
  private Optional<Ring> findConflictingRecovery(Ring own) {
    return conflictingRings.entrySet().stream()
        .filter(entry -> isAvailable(entry.getKey()))
        .map(Map.Entry::getValue)
        .distinct()
        .filter(it -> it.getKind() == Ring.Kind.RECOVERY && !supersedes(own, it))
        .filter(it -> PaxosQuorum.isQuorum(it.getAcceptors(), node -> isAvailable(node.diskId())))
        .findFirst();
  }

  private boolean isAvailable(long diskId) {
    NodeInfo node = context.directory.getView().find(diskId);
    return node != null
        && node.hasAddress()
        && node.state() != NodeState.DOWN
        && !node.problems().contains(Problem.ABANDONED_RING);
  }

  private static boolean isLost(Ring ring, NodeInfo node) {
    Member member = ring.findMember(node.diskId());
    return ring.getKind() == Ring.Kind.RECOVERY
        && member != null
        && member.transition() == Member.Transition.LOST;
  }

  /** Returns the other live nodes that follow this one in disk ID order, which is random. */
  private List<NodeInfo> selectSample(Predicate<NodeInfo> filter) {
    MembershipView view = context.directory.getView();
    long ownDiskId = context.getDiskId();
    return Stream.concat(
            view.getNodes().stream().filter(node -> node.diskId() > ownDiskId),
            view.getNodes().stream().filter(node -> node.diskId() < ownDiskId))
        .filter(node -> node.hasAddress() && node.state() != NodeState.DOWN)
        .filter(filter)
        .limit(SAMPLE_SIZE)
        .toList();
  }
}
