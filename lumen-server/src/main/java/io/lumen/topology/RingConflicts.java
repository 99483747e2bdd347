package io.lumen.topology;

import io.lumen.membership.LocalProblems;
import io.lumen.membership.MembershipView;
import io.lumen.membership.NodeInfo;
import io.lumen.membership.NodeState;
import io.lumen.membership.Problem;
import io.lumen.network.Address;
import io.lumen.peer.NodeContext;
import io.lumen.ring.Ring;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The nodes whose ring neither descends from this node's nor precedes it. That takes a forced
 * recovery which one side has missed.
 *
 * <p>Both sides keep their ring and their records. If at least half of a sample of the live nodes
 * are on the other side, this node reports its ring as abandoned, and gives it to no one.
 */
final class RingConflicts {
  private static final Logger LOG = LoggerFactory.getLogger(RingConflicts.class);
  private static final int SAMPLE_SIZE = 16;
  private static final long POLL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final NodeContext context;
  private final RingFetcher fetcher;
  private final LocalProblems problems;
  private final Set<Long> conflictingDiskIds = new HashSet<>();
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
      conflictingDiskIds.remove(diskId);
      return false;
    }
    NodeInfo node = context.directory.getView().find(diskId);
    if (node != null && conflictingDiskIds.add(diskId)) {
      LOG.warn(
          "The ring of {} conflicts with this node's, because one of them has missed a forced recovery: epoch={}, forcedEpochs={}, ownEpoch={}, ownForcedEpochs={}",
          node.name(),
          other.getEpoch(),
          other.getMetadata().forcedEpochs(),
          own.getEpoch(),
          own.getMetadata().forcedEpochs());
    }
    return true;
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
                    || (isAbandoned && conflictingDiskIds.contains(node.diskId())));
  }

  void tick(long nowNanos) {
    if (conflictingDiskIds.isEmpty() && !isAbandoned) {
      return;
    }
    MembershipView view = context.directory.getView();
    conflictingDiskIds.removeIf(diskId -> view.find(diskId) == null);
    List<NodeInfo> sample = selectSample(view);
    if (nowNanos - nextPollNanos >= 0) {
      nextPollNanos = nowNanos + POLL_INTERVAL_NANOS;
      sample.forEach(node -> fetcher.fetchRing(node.address()));
    }
    long conflictCount =
        sample.stream().filter(node -> conflictingDiskIds.contains(node.diskId())).count();
    isAbandoned = 2 * conflictCount > sample.size();
    if (isAbandoned) {
      problems.reportProblem(
          Problem.ABANDONED_RING,
          "epoch=%d, conflictingNodeCount=%d, sampledNodeCount=%d"
              .formatted(context.currentRing.getEpoch(), conflictCount, sample.size()));
    } else {
      problems.clearProblem(Problem.ABANDONED_RING);
    }
  }

  /** Returns the other live nodes that follow this one in disk ID order, which is random. */
  private List<NodeInfo> selectSample(MembershipView view) {
    long ownDiskId = context.getDiskId();
    return Stream.concat(
            view.getNodes().stream().filter(node -> node.diskId() > ownDiskId),
            view.getNodes().stream().filter(node -> node.diskId() < ownDiskId))
        .filter(node -> node.hasAddress() && node.state() != NodeState.DOWN)
        .limit(SAMPLE_SIZE)
        .toList();
  }
}
