package io.lumen.node;

import io.lumen.cutoff.CutoffReplica;
import io.lumen.membership.LocalState;
import io.lumen.membership.Membership;
import io.lumen.membership.TopologyReport;
import io.lumen.peer.NodeContext;
import io.lumen.peer.VotingState;
import io.lumen.repair.CatchUp;
import io.lumen.ring.Ring;
import io.lumen.status.CatchUpProgress;
import io.lumen.topology.BlockedRecovery;
import io.lumen.topology.FeatureSupport;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves a node through its {@link NodePhase}s, and reports them to gossip and to operators. */
final class NodeLifecycle {
  private static final Logger LOG = LoggerFactory.getLogger(NodeLifecycle.class);

  private final String name;
  private final NodeContext context;
  private final VotingState voting;
  private final CatchUp catchUp;
  private final CutoffReplica cutoffs;
  private final FeatureSupport featureSupport;
  private final Membership membership;
  private NodePhase phase = NodePhase.AWAITING_RING;
  private @Nullable LocalState publishedState;

  /** Stays true while it serves, although a later ring may start another refresh. */
  private boolean hasRefreshed;

  NodeLifecycle(
      String name,
      NodeContext context,
      VotingState voting,
      CatchUp catchUp,
      CutoffReplica cutoffs,
      FeatureSupport featureSupport,
      Membership membership) {
    this.name = name;
    this.context = context;
    this.voting = voting;
    this.catchUp = catchUp;
    this.cutoffs = cutoffs;
    this.featureSupport = featureSupport;
    this.membership = membership;
  }

  NodePhase getPhase() {
    return phase;
  }

  /** Returns whether it serves, and has the other homes' answers for the open cut-offs. */
  boolean hasRefreshed() {
    return hasRefreshed;
  }

  /** Takes the transitions that are due, after a change of ring, verification or catch-up. */
  void updatePhase() {
    for (NodePhase next = findNextPhase(); next != phase; next = findNextPhase()) {
      transitionTo(next);
    }
    hasRefreshed |= phase == NodePhase.SERVING && !cutoffs.isRefreshing();
    publishState();
  }

  void beginStop() {
    if (phase != NodePhase.STOPPING) {
      transitionTo(NodePhase.STOPPING);
      publishState();
    }
  }

  private NodePhase findNextPhase() {
    if (phase == NodePhase.STOPPING || context.currentRing.getRing() == null) {
      return phase;
    }
    if (context.currentRing.findSelf() == null) {
      return NodePhase.OUTSIDE_RING;
    }
    return switch (phase) {
      case AWAITING_RING, OUTSIDE_RING -> NodePhase.VERIFYING;
      case VERIFYING -> voting.isVerified() ? NodePhase.CATCHING_UP : phase;
      default -> findPhaseOfVerifiedMember();
    };
  }

  private NodePhase findPhaseOfVerifiedMember() {
    if (voting.isVotingEverywhere()) {
      return NodePhase.SERVING;
    }
    return getCopiedEpoch() == context.currentRing.getEpoch()
        ? NodePhase.AWAITING_FINAL_EPOCH
        : NodePhase.CATCHING_UP;
  }

  private int getCopiedEpoch() {
    return cutoffs.hasCopied() ? catchUp.getCopiedEpoch() : 0;
  }

  private void transitionTo(NodePhase next) {
    if (!phase.getSuccessors().contains(next)) {
      throw new IllegalStateException(
          "Illegal node transition: phase=%s, nextPhase=%s".formatted(phase, next));
    }
    LOG.info(
        "Node {} {} voting: phase={}, epoch={}",
        name,
        next == NodePhase.SERVING ? "is" : "is not",
        next,
        context.currentRing.getEpoch());
    phase = next;
    hasRefreshed = false;
  }

  private void publishState() {
    var report =
        new TopologyReport(
            voting.isVerified(),
            catchUp.getCopyStepCount() + cutoffs.getCopyStepCount(),
            context.getVersions().supportedFeatureLevel(),
            featureSupport.getRecordedLevel(),
            context.store.getRecoveredCommit());
    var state =
        new LocalState(
            context.getDiskId(),
            context.runId,
            context.currentRing.getRing(),
            phase == NodePhase.SERVING,
            // No ring change may become final onto a node that is about to exit.
            phase == NodePhase.STOPPING ? 0 : getCopiedEpoch(),
            report);
    if (!state.equals(publishedState)) {
      publishedState = state;
      membership.updateLocalState(state);
    }
  }

  /** {@code joinWaitReason} is why no ring change admits this node, or an empty string. */
  String describeActivity(String joinWaitReason) {
    return switch (phase) {
      case AWAITING_RING -> "waiting for a ring from the seeds, or for 'lumen init'";
      case OUTSIDE_RING -> describeAdmission(joinWaitReason);
      case VERIFYING -> describeVerification();
      // A long pause or isolation revokes the verification, and catch-up begins only after the next
      // one.
      case CATCHING_UP ->
          voting.isVerified() ? describeCopy("waiting to vote") : describeVerification();
      case AWAITING_FINAL_EPOCH -> "waiting for the ring change to become final";
      case SERVING -> describeCopy("serving");
      case STOPPING -> "stopping";
    };
  }

  private String describeAdmission(String joinWaitReason) {
    Ring ring = context.currentRing.getRing();
    long diskId = context.getDiskId();
    if (ring != null && ring.wasRemoved(diskId)) {
      return "stopping, because it was removed";
    }
    if (ring != null && (ring.wasReplaced(diskId) || ring.wasLost(diskId))) {
      return "not voting, because the ring has replaced this disk";
    }
    return "waiting for a ring change to admit this disk"
        + (joinWaitReason.isEmpty() ? "" : ": " + joinWaitReason);
  }

  private String describeVerification() {
    return voting.hasLease()
        ? "waiting for another home to confirm that this disk is current"
        : "waiting to hear of a majority of the members";
  }

  /** Returns {@code idleActivity} if nothing remains to be copied. */
  private String describeCopy(String idleActivity) {
    CatchUpProgress progress = catchUp.getProgress();
    if (progress.getPendingPartitionCount() == 0) {
      return cutoffs.hasCopied() && !cutoffs.isRefreshing()
          ? idleActivity
          : "copying the records of cut-offs";
    }
    int partitionCount = progress.plannedPartitionCount();
    if (!catchUp.isOutOfCapacity()) {
      List<String> witnessNames = catchUp.findAwaitedWitnessNames();
      return "copying %d partitions".formatted(partitionCount)
          + catchUp.findBlockingSourceName().map(BlockedRecovery::formatClause).orElse("")
          + (witnessNames.isEmpty()
              ? ""
              : "; waiting for a connection to " + String.join(", ", witnessNames));
    }
    String resource = context.store.isDiskFull() ? "disk space" : "a higher --memory-limit";
    return "waiting for %s to copy %d partitions".formatted(resource, partitionCount);
  }
}
