package io.lumen.topology;

import io.lumen.peer.NodeContext;
import io.lumen.peer.PeerLinks;
import io.lumen.peer.VotingState;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Partitions;
import io.lumen.protocol.Status;
import io.lumen.protocol.Versions;
import io.lumen.ring.Member;
import io.lumen.ring.PartitionRange;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Drops the partitions of which this node is no home.
 *
 * <p>Invariant: records are dropped only when a quorum of their homes has just answered a request.
 * Until then a recovery may need them. Gossip is not sufficient evidence, because it shows a dead
 * node as ALIVE until the verdict. The only exception is {@link RecoveredPartitions}.
 */
final class PartitionDropper {
  private static final long POLL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** No delete reaches a node outside the ring, so it keeps its records for a join only so long. */
  private static final long OUTSIDE_RETENTION_NANOS = TimeUnit.MINUTES.toNanos(3);

  private static final String SUPERSEDED_PARTITIONS_KEY = "superseded-partitions";
  private static final String PLAIN_REPLACEMENT_KEY = "plain-replacement";

  private final NodeContext context;
  private final VotingState voting;
  private final PeerLinks links;

  /** The replica sets of other homes in which this node still has records. */
  private final List<ReplicaSet> retainedSets = new ArrayList<>();

  /** The homes that have answered since the latest poll began. */
  private final Set<Long> answeredDiskIds = new HashSet<>();

  private long pollNanos;
  private long retentionStartNanos;
  private boolean isRetentionExpired;

  PartitionDropper(NodeContext context, VotingState voting, PeerLinks links) {
    this.context = context;
    this.voting = voting;
    this.links = links;
    retentionStartNanos = context.scheduler.getNanos();
  }

  void onRingChanged(Ring ring) {
    retainedSets.clear();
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

  /** Call it before {@code next} is stored, so that no commit has that ring without the drop. */
  void prepareAdoption(Ring next) {
    Member origin = DirectoryOrigin.findMember(context, next);
    Member self = next.findMember(context.getDiskId());
    boolean mayHaveMissedRecovery =
        Eligibility.precedesRecoveryMarks(context.currentRing.getRing());
    if (!mayHaveMissedRecovery
        && context.currentRing.findSelf() != null
        && next.wasReplaced(context.getDiskId())) {
      context.store.putMetadata(
          PLAIN_REPLACEMENT_KEY, new ByteSink().putLong(context.getDiskId()).toArray());
    }
    if (mayHaveMissedRecovery
        && origin != null
        && origin.diskId() != context.getDiskId()
        && next.wasReplaced(origin.diskId())
        && (self == null || self.isJoining())) {
      dropReplacedRecords(next);
      return;
    }
    dropSupersededRecords(
        next, RecoveredPartitions.findSuperseded(context.currentRing.getRing(), next, origin));
  }

  /**
   * Drops all records of a replaced disk, which is to join under another disk ID. Its replacement
   * may have been a recovery of release 0.2.0, which the ring does not show. A disk that was still
   * a member at feature level 3 keeps them, because they may be the last copy.
   */
  void dropReplacedRecords(Ring ring) {
    byte[] value = context.store.getMetadata(PLAIN_REPLACEMENT_KEY);
    if (value != null && new ByteSource(value).getLong() == context.getDiskId()) {
      return;
    }
    var partitions = new BitSet();
    partitions.set(0, Partitions.COUNT);
    dropSupersededRecords(ring, partitions);
  }

  /** Call it before the stored ring takes effect: the replay may have undone a drop. */
  void onRingLoaded(Ring ring) {
    dropSupersededRecords(ring, new BitSet());
  }

  /**
   * Drops {@code partitions} without the answer of a quorum, and repeats the earlier such drops
   * that a replay can still undo. That holds for any disk ID, also outside the ring.
   *
   * <p>A new home loses no copy that it has reported, because no copy completes before the log has
   * retired the stored position.
   */
  private void dropSupersededRecords(Ring ring, BitSet partitions) {
    BitSet repeatedPartitions = loadUnretiredPartitions();
    // Release 0.2.0 ignores the stored position, and may have completed a copy.
    repeatedPartitions.stream()
        .filter(it -> !ReplicaSet.isOldHome(ring.getReplicaSet(it).findHome(context.getDiskId())))
        .forEach(partitions::set);
    partitions.stream().forEach(partition -> dropPartition(partition, ring.getFeatureLevel()));
    long endPosition =
        ring.getFeatureLevel() < Versions.LOGGED_DROP_LEVEL && !partitions.isEmpty()
            ? context.store.getUnloggedDropEnd()
            : 0;
    if (endPosition > 0 || !repeatedPartitions.isEmpty()) {
      var value = new ByteSink().putLong(endPosition).putBytes(partitions.toByteArray());
      context.store.putMetadata(SUPERSEDED_PARTITIONS_KEY, value.toArray());
    }
  }

  /** Returns the superseded partitions of which the log may still have records. */
  private BitSet loadUnretiredPartitions() {
    byte[] value = context.store.getMetadata(SUPERSEDED_PARTITIONS_KEY);
    if (value == null) {
      return new BitSet();
    }
    var source = new ByteSource(value);
    return context.store.getLogStartPosition() < source.getLong()
        ? BitSet.valueOf(source.getBytes())
        : new BitSet();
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
            List<ReplicaSet> sets = retainedSets.stream().filter(this::hasQuorumAnswered).toList();
            retainedSets.removeAll(sets);
            sets.forEach(this::dropPartitions);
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
        dropPartition(partition, context.currentRing.getFeatureLevel());
      }
    }
  }

  private void dropPartition(int partition, int featureLevel) {
    context.store.dropPartition(partition);
    // Release 0.2.0 ignores a logged drop. It can regain the partition without logging its records
    // again, and the replay after the next upgrade would drop them.
    if (featureLevel >= Versions.LOGGED_DROP_LEVEL) {
      context.store.logDrop(partition);
    }
  }
}
