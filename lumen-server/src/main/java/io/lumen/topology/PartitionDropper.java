package io.lumen.topology;

import io.lumen.peer.NodeContext;
import io.lumen.peer.PeerLinks;
import io.lumen.peer.VotingState;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Status;
import io.lumen.protocol.Versions;
import io.lumen.ring.Member;
import io.lumen.ring.PartitionRange;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Drops the partitions of which this node is no home.
 *
 * <p>Invariant: records are dropped only when a quorum of their homes has just answered a request.
 * Until then a recovery may need them. Gossip is not sufficient evidence, because it shows a dead
 * node as ALIVE until the verdict. Records that a recovery may have missed also wait for their
 * {@link RecordWriteBack}.
 */
final class PartitionDropper {
  private static final long POLL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** No delete reaches a node outside the ring, so it keeps its records for a join only so long. */
  private static final long OUTSIDE_RETENTION_NANOS = TimeUnit.MINUTES.toNanos(3);

  private final NodeContext context;
  private final VotingState voting;
  private final PeerLinks links;
  private final RecordWriteBack writeBack;

  /** The replica sets of other homes in which this node still has records. */
  private final List<ReplicaSet> retainedSets = new ArrayList<>();

  /** The homes that have answered since the latest poll began. */
  private final Set<Long> answeredDiskIds = new HashSet<>();

  private long pollNanos;
  private long retentionStartNanos;
  private boolean isRetentionExpired;

  PartitionDropper(
      NodeContext context, VotingState voting, PeerLinks links, RecordWriteBack writeBack) {
    this.writeBack = writeBack;
    this.context = context;
    this.voting = voting;
    this.links = links;
    retentionStartNanos = context.scheduler.getNanos();
  }

  void onRingChanged(Ring ring) {
    context.deferredErasure.onRingChanged();
    retainedSets.clear();
    convertDirectory();
    if (ring.getKind() == Ring.Kind.RECOVERY || !canDrop()) {
      return;
    }
    for (ReplicaSet set : ring.getReplicaSets()) {
      if (set.findHome(context.getDiskId()) >= 0) {
        continue;
      }
      if (context.hasRecords(set) || (retainedSets.isEmpty() && isErasureBlocked())) {
        retainedSets.add(set);
      } else {
        dropPartitions(set);
      }
    }
    pollHomes();
  }

  /**
   * Converts the directory once the ring excludes the earlier releases. Records of other homes
   * prevent that: they may be left from an unlogged drop, and their keys lowered since.
   */
  private void convertDirectory() {
    Ring ring = context.currentRing.getRing();
    if (!context.store.isConverted()
        && ring != null
        && ring.getFeatureLevel() >= Versions.GENERATION_LEVEL
        && !context.hasRecordsOfOtherHomes(ring)) {
      context.store.markConverted();
      context.committer.requestCommit();
    }
  }

  private boolean canDrop() {
    return context.currentRing.findSelf() != null || isRetentionExpired;
  }

  /** Returns whether an erasure needs commits, which only the answer of a quorum enables. */
  private boolean isErasureBlocked() {
    return isRetentionExpired && !voting.isVerified() && context.store.isErasurePending();
  }

  /**
   * Returns whether this disk is a member, or may have one of only two copies of a write that the
   * member of its name acknowledged. Another home may lack that write although it votes.
   */
  private boolean mustKeepRecords() {
    return context.currentRing.findSelf() != null || context.hasMemberWithOwnName();
  }

  void tick(long nowNanos, boolean isRingAbandoned) {
    Ring ring = context.currentRing.getRing();
    if (ring == null || isRingAbandoned || mustKeepRecords()) {
      retentionStartNanos = nowNanos;
      isRetentionExpired = false;
    } else if (!isRetentionExpired && nowNanos - retentionStartNanos >= OUTSIDE_RETENTION_NANOS) {
      isRetentionExpired = true;
      onRingChanged(ring);
    }
    if (!retainedSets.isEmpty() && nowNanos - pollNanos >= POLL_INTERVAL_NANOS) {
      pollHomes();
    }
  }

  private void pollHomes() {
    pollNanos = context.scheduler.getNanos();
    answeredDiskIds.clear();
    retainedSets.stream()
        .flatMap(set -> set.homes().stream())
        .map(Member::diskId)
        .distinct()
        .filter(diskId -> !context.directory.isDown(diskId))
        .toList()
        .forEach(this::pollHome);
  }

  private void pollHome(long diskId) {
    links.call(
        diskId,
        FrameType.GET_READINESS,
        Frame.EMPTY_BODY,
        (link, reply) -> {
          // A newer ring may be a recovery, and a new disk ID is outside the ring.
          if (reply != null
              && reply.status() == Status.OK
              && reply.epoch() <= context.currentRing.getEpoch()
              && canDrop()) {
            answeredDiskIds.add(diskId);
            List<ReplicaSet> sets =
                retainedSets.stream()
                    .filter(it -> hasQuorumAnswered(it) && !writeBack.isPending(it))
                    .toList();
            retainedSets.removeAll(sets);
            sets.forEach(this::dropPartitions);
            convertDirectory();
            if (isRetentionExpired && context.currentRing.findSelf() == null && !sets.isEmpty()) {
              voting.enableCommits();
            }
          }
        });
  }

  private boolean hasQuorumAnswered(ReplicaSet set) {
    int mask = 0;
    for (int homeIndex = 0; homeIndex < set.homes().size(); homeIndex++) {
      mask |= answeredDiskIds.contains(set.homes().get(homeIndex).diskId()) ? 1 << homeIndex : 0;
    }
    return set.isQuorum(mask);
  }

  private void dropPartitions(ReplicaSet set) {
    for (PartitionRange range : set.ranges()) {
      for (int partition = range.first(); partition <= range.last(); partition++) {
        if (context.currentRing.findSelf() != null) {
          context.handOverPartition(partition);
        } else {
          context.dropPartition(partition);
        }
      }
    }
  }
}
