package io.lumen.topology;

import io.lumen.membership.NodeInfo;
import io.lumen.peer.Call;
import io.lumen.peer.NodeContext;
import io.lumen.peer.PeerLinks;
import io.lumen.peer.StartupCheck;
import io.lumen.peer.StoreUsage;
import io.lumen.peer.VotingState;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Status;
import io.lumen.ring.Member;
import io.lumen.ring.PartitionRange;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import io.lumen.storage.Admission.Purpose;
import io.lumen.storage.RecordStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Tells a proposer, before a ring change begins, whether this node could complete its copy: it
 * reaches two sources of each replica set, and has the capacity for their records.
 *
 * <p>A joining node also waits here for its {@link RecordWriteBack}, and for its future witnesses.
 * It can then vote as soon as the joint epoch needs its vote.
 *
 * <p>Invariant: a member regains a partition only when it has dropped its earlier records, and has
 * thereby requested the erasure of those that were deleted meanwhile.
 */
public final class CopyChecker {
  /** Longer than the timeout of a witness. */
  static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** A member leaves this share of its memory limit free, or it would refuse clients' new keys. */
  private static final int MEMBER_RESERVE_DIVISOR = 16;

  private final NodeContext context;
  private final VotingState voting;
  private final PeerLinks links;
  private final StartupCheck startupCheck;
  private final RingLearner learner;
  private final List<Check> pendingChecks = new ArrayList<>();
  private String lastFailure = "";

  public CopyChecker(
      NodeContext context,
      VotingState voting,
      PeerLinks links,
      StartupCheck startupCheck,
      RingLearner learner) {
    this.context = context;
    this.voting = voting;
    this.links = links;
    this.startupCheck = startupCheck;
    this.learner = learner;
  }

  /** Replies OK, or OVERLOADED or UNAVAILABLE with the reason. */
  public void handleCheckCopy(Call call, Frame frame) {
    pendingChecks.add(
        new Check(call, frame.epoch(), CopyRequest.decode(new ByteSource(frame.body()))));
  }

  /**
   * Replies with the {@link StoreUsage} of the requested partitions: as a source, or as a node
   * outside the sender's ring, whose records a recovery may need.
   */
  public void handleGetUsage(Call call, Frame frame) {
    var source = new ByteSource(frame.body());
    List<PartitionRange> ranges = PartitionRange.decodeRanges(source);
    boolean isOutsideRing =
        context.currentRing.findSelf() == null && frame.epoch() == context.currentRing.getEpoch();
    if (context.currentRing.getRing() == null
        || !(isOutsideRing
            || ranges.stream()
                .allMatch(
                    it -> voting.isCaughtUp(context.currentRing.getReplicaSet(it.first()))))) {
      call.reply(Status.NOT_VOTING); // A restarted home is no source until its catch-up.
      return;
    }
    call.reply(StoreUsage.measure(context.store).scaleTo(countRecords(ranges)).encode());
  }

  void tick() {
    List.copyOf(pendingChecks).forEach(Check::replyIfComplete);
  }

  /** Returns why the latest check failed, or an empty string. */
  String getLastFailure() {
    return lastFailure;
  }

  /** Returns which resource is too small for {@code copied}, or an empty string. */
  private String findShortage(StoreUsage copied) {
    RecordStore store = context.store;
    // A joining node's own records are either part of the copy or dropped.
    Member self = context.currentRing.findSelf();
    boolean isMember = self != null && !self.isJoining();
    StoreUsage required = isMember ? copied.add(StoreUsage.measure(store)) : copied;
    long limitBytes = store.getMemoryLimitBytes();
    long memoryBytes = limitBytes - (isMember ? limitBytes / MEMBER_RESERVE_DIVISOR : 0);
    if (required.memoryBytes() > memoryBytes) {
      return "lacks the memory for its partitions: requiredBytes=%d, availableBytes=%d; raise its --memory-limit, or add nodes to its rack"
          .formatted(required.memoryBytes(), memoryBytes);
    }
    // The copy to a replaced disk may use the recovery reserve, as its sources may have.
    Purpose joinerPurpose =
        context.hasMemberWithOwnName() && self == null ? Purpose.RECOVERY : Purpose.COPY;
    long missingDiskBytes =
        store.computeMissingDiskBytes(
            required.recordBytes(), isMember ? Purpose.WRITE : joinerPurpose);
    if (missingDiskBytes > 0) {
      return "lacks the disk space for its partitions: missingBytes=%d; free space, or add nodes to its rack"
          .formatted(missingDiskBytes);
    }
    return "";
  }

  /** Returns false if a forced epoch may separate this node's ring from the proposer's. */
  private boolean isOnSameBranch(int proposerEpoch) {
    Ring ring = context.currentRing.getRing();
    return ring == null
        || (proposerEpoch > ring.getEpoch()
            ? proposerEpoch - ring.getEpoch() < RecoveryHandler.MIN_FORCED_EPOCH_STEP
            : ring.descendsFromEpoch(proposerEpoch));
  }

  /** Returns whether no earlier records of {@code ranges} remain; the caller polls. */
  private boolean hasDroppedEarlierRecords(List<PartitionRange> ranges, int proposerEpoch) {
    Ring ring = context.currentRing.getRing();
    // A link check has no ranges, and a proposer repeats the check after a joint epoch.
    if (ranges.isEmpty()
        || ring == null
        || (!ring.isStable() && ring.getEpoch() >= proposerEpoch)) {
      return true;
    }
    return context.currentRing.findSelf() == null || countRecords(ranges) == 0;
  }

  private long countRecords(List<PartitionRange> ranges) {
    return ranges.stream()
        .mapToLong(it -> context.store.countRecords(it.getStartPosition(), it.getEndPosition()))
        .sum();
  }

  private String describeDisk(long diskId) {
    NodeInfo node = context.directory.getView().find(diskId);
    return node == null ? Long.toHexString(diskId) : node.name() + " at " + node.address();
  }

  /** One CHECK_COPY request, from its arrival to its reply. */
  private final class Check {
    final Call call;
    final int proposerEpoch;
    final List<PartitionRange> ranges = new ArrayList<>();
    final long startNanos = context.scheduler.getNanos();
    final Set<Long> sourceDiskIds = new LinkedHashSet<>();
    final Set<Long> answeredDiskIds = new LinkedHashSet<>();
    final List<List<StoreUsage>> estimatesByPart = new ArrayList<>();

    Check(Call call, int proposerEpoch, CopyRequest request) {
      this.proposerEpoch = proposerEpoch;
      this.call = call;
      request.parts().forEach(this::requestEstimates);
    }

    void requestEstimates(CopyRequest.Part part) {
      List<StoreUsage> estimates = new ArrayList<>();
      estimatesByPart.add(estimates);
      ranges.addAll(part.ranges());
      sourceDiskIds.addAll(part.sourceDiskIds());
      ByteBuffer body = PartitionRange.encodeRanges(new ByteSink(), part.ranges()).toBuffer();
      for (long diskId : part.sourceDiskIds()) {
        links.call(
            diskId,
            FrameType.GET_USAGE,
            body,
            (link, reply) -> {
              if (reply != null && reply.status() == Status.OK) {
                estimates.add(StoreUsage.decode(new ByteSource(reply.body())));
                answeredDiskIds.add(diskId);
                replyIfComplete();
              }
            });
      }
    }

    void replyIfComplete() {
      boolean hasSources =
          estimatesByPart.stream().allMatch(it -> it.size() >= ReplicaSet.QUORUM_SIZE);
      boolean canAdopt = isOnSameBranch(proposerEpoch);
      boolean canVote =
          canAdopt && (voting.isVerified() || startupCheck.pollWitnesses(sourceDiskIds));
      boolean isExpired = context.scheduler.getNanos() - startNanos > TIMEOUT_NANOS;
      boolean isDelayed = learner.delaysJoin(proposerEpoch);
      boolean isReady =
          hasSources && canVote && !isDelayed && hasDroppedEarlierRecords(ranges, proposerEpoch);
      if (!(isReady || isExpired) || !pendingChecks.remove(this)) {
        return;
      }
      if (isReady) {
        startupCheck.recordSourceAnswers();
        String shortage =
            findShortage(
                estimatesByPart.stream()
                    .map(StoreUsage::merge)
                    .reduce(StoreUsage.ZERO, StoreUsage::add));
        sendReply(shortage.isEmpty() ? Status.OK : Status.OVERLOADED, shortage);
      } else if (!canAdopt || (isDelayed && context.currentRing.getEpoch() < proposerEpoch)) {
        sendReply(Status.UNAVAILABLE, "has not adopted epoch " + proposerEpoch);
      } else if (isDelayed) {
        sendReply(
            Status.UNAVAILABLE,
            "is still writing back the records that a recovery may have missed");
      } else if (hasSources && canVote) {
        sendReply(Status.UNAVAILABLE, "is still discarding the records of its former partitions");
      } else {
        List<String> silentSources =
            sourceDiskIds.stream()
                .filter(diskId -> !answeredDiskIds.contains(diskId))
                .map(CopyChecker.this::describeDisk)
                .toList();
        sendReply(
            Status.UNAVAILABLE,
            "has sources that are unreachable or catching up: " + silentSources);
      }
    }

    void sendReply(Status status, String failure) {
      lastFailure = failure;
      call.reply(status, Frame.encodeText(failure));
    }
  }
}
