package io.lumen.topology;

import io.lumen.allocation.RingChanges;
import io.lumen.peer.NodeContext;
import io.lumen.peer.PeerLinks;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Partitions;
import io.lumen.protocol.Status;
import io.lumen.ring.ChangeBackoff;
import io.lumen.ring.Member;
import io.lumen.ring.PartitionRange;
import io.lumen.ring.Ring;
import io.lumen.ring.RingCodec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers the requests of the command recover.
 *
 * <p>Without a Paxos quorum it forces an epoch. Every live member of that epoch first confirms that
 * it holds this node's ring, because a member with a later one would refuse the forced ring.
 */
final class RecoveryHandler {
  private static final Logger LOG = LoggerFactory.getLogger(RecoveryHandler.class);

  /** Puts a forced epoch above any that the lost acceptors may have chosen. */
  static final int MIN_FORCED_EPOCH_STEP = 1000;

  /**
   * The step is random, up to this fraction of the remaining epochs: at first 33 million. Two
   * branches then share no epoch, which the epoch fence relies on.
   */
  private static final int FORCED_EPOCH_STEP_DIVISOR = 64;

  private static final long CONFIRMATION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final NodeContext context;
  private final PeerLinks links;
  private final RingLearner learner;
  private final Proposer proposer;
  private final CopyProgress progress;
  private final RandomGenerator random;
  private final Function<Ring, ClusterSnapshot> snapshotFactory;
  private final Supplier<List<String>> activitySupplier;
  private @Nullable Confirmation confirmation;

  /** The {@link BlockedRecovery} clause of the latest step, or an empty string. */
  private String blockedClause = "";

  /** The recovery epoch that the latest step was waiting for, or 0. */
  private int awaitedEpoch;

  /** Whether each waiting node has records, by disk ID, as of {@link #surveyedEpoch}. */
  private final Map<Long, Boolean> hasRecordsByDiskId = new HashMap<>();

  private int surveyedEpoch;

  RecoveryHandler(
      NodeContext context,
      PeerLinks links,
      RingLearner learner,
      Proposer proposer,
      CopyProgress progress,
      RandomGenerator random,
      Function<Ring, ClusterSnapshot> snapshotFactory,
      Supplier<List<String>> activitySupplier) {
    this.activitySupplier = activitySupplier;
    this.context = context;
    this.links = links;
    this.learner = learner;
    this.proposer = proposer;
    this.progress = progress;
    this.random = random;
    this.snapshotFactory = snapshotFactory;
  }

  /**
   * Returns why the recovery of the latest step was aborted, once, or an empty string. A repetition
   * would be likely to stall again, so the command fails.
   */
  String takeFailure(Ring ring) {
    int abortEpoch = awaitedEpoch + 1;
    awaitedEpoch = 0;
    return ring.getBackoffs().stream()
        .filter(it -> it.epoch() == abortEpoch && it.scope() != ChangeBackoff.Scope.REJOIN)
        .map(
            it ->
                "the recovery was aborted, because %s%s; see the activity in the status of the receiving nodes, and run the command again"
                    .formatted(it.cause(), blockedClause))
        .findFirst()
        .orElse("");
  }

  /**
   * Returns why a command that may give up disks only until {@code maxEpoch} must fail, or an empty
   * string. Its own recovery is aborted if a remaining home fails, which it must not give up next.
   */
  String findUnacceptedLoss(Ring ring, int maxEpoch) {
    ClusterSnapshot snapshot = snapshotFactory.apply(ring);
    boolean isForced = snapshot.checkPaxosQuorum().isBlocked();
    if (ring.getEpoch() <= maxEpoch || (!ring.isStable() && !isForced)) {
      return "";
    }
    List<Member> lost =
        new Planner(ring, snapshot, Planner.CopyCheck.SKIP, 0).findMembersToGiveUp(isForced);
    return lost.isEmpty()
        ? ""
        : "the ring changed while the command ran, and a recovery would now give up %s; start each of them that still has its data, and run the command again"
            .formatted(ClusterSnapshot.joinNames(lost));
  }

  /** Takes a recovery one step further, and returns what it is waiting for. */
  String runStep(Ring ring) {
    awaitedEpoch = ring.getKind() == Ring.Kind.RECOVERY ? ring.getEpoch() : 0;
    blockedClause = awaitedEpoch == 0 ? "" : BlockedRecovery.findClause(activitySupplier.get());
    ClusterSnapshot snapshot = snapshotFactory.apply(ring);
    if (!snapshot.getUnreachedNames().isEmpty()) {
      // Each may show that a member's disk is lost, and may hold records for the merge.
      return "connecting to " + String.join(", ", snapshot.getUnreachedNames());
    }
    boolean canChoose = !snapshot.checkPaxosQuorum().isBlocked();
    if (!ring.isStable() && canChoose) {
      // The wait reason has the copy's step count, which the command takes for progress.
      String reason = new JointPlanner(ring, snapshot, progress).planEnd().waitReason();
      return reason.isEmpty()
          ? "waiting for the ring change of epoch " + ring.getEpoch()
          : reason + blockedClause;
    }
    Ring stable = ring.isStable() ? ring : RingChanges.abort(ring);
    int epoch = canChoose ? ring.getEpoch() + 1 : drawForcedEpoch(ring.getEpoch());
    ClusterSnapshot stableSnapshot = snapshotFactory.apply(stable);
    List<Member> unsurveyed = surveyCandidates(ring, stableSnapshot.getCandidates());
    if (!unsurveyed.isEmpty()) {
      return "asking %s for records".formatted(ClusterSnapshot.joinNames(unsurveyed));
    }
    Plan plan =
        new Planner(stable, stableSnapshot, Planner.CopyCheck.SKIP, 0)
            .planRecovery(
                epoch, !canChoose, it -> hasRecordsByDiskId.getOrDefault(it.diskId(), true));
    Ring next = plan.ring();
    if (next == null) {
      return plan.kind() == Plan.Kind.NONE
          ? describeMissingVotes(ring, snapshot)
          : plan.waitReason();
    }
    if (!canChoose) {
      return forceEpoch(ring, next, snapshot);
    }
    if (!proposer.isBusy()) {
      proposer.proposeRing(ring, next);
    }
    return "agreeing on epoch " + epoch;
  }

  /** Asks the candidates whether they have records, and returns those that have not answered. */
  private List<Member> surveyCandidates(Ring ring, List<Member> candidates) {
    if (surveyedEpoch != ring.getEpoch()) {
      surveyedEpoch = ring.getEpoch();
      hasRecordsByDiskId.clear();
    }
    List<Member> pending =
        candidates.stream().filter(it -> !hasRecordsByDiskId.containsKey(it.diskId())).toList();
    List<PartitionRange> allPartitions = List.of(new PartitionRange(0, Partitions.COUNT - 1));
    ByteBuffer body = CopyRequest.encodeRanges(new ByteSink(), allPartitions).toBuffer();
    for (Member candidate : pending) {
      links.call(
          candidate.diskId(),
          FrameType.GET_USAGE,
          body,
          (link, reply) -> {
            // A node that is behind is asked again. One that refuses may have records.
            if (reply != null
                && reply.epoch() >= surveyedEpoch
                && surveyedEpoch == ring.getEpoch()) {
              hasRecordsByDiskId.put(
                  candidate.diskId(),
                  reply.status() != Status.OK
                      || StoreUsage.decode(new ByteSource(reply.body())).recordCount() > 0);
            }
          });
    }
    return pending;
  }

  /** Returns an empty string, which means success, only if every partition has a voting quorum. */
  private static String describeMissingVotes(Ring ring, ClusterSnapshot snapshot) {
    List<Member> homes =
        ring.getReplicaSets().stream()
            .flatMap(set -> snapshot.findMissingVotes(set).stream())
            .toList();
    return homes.isEmpty()
        ? ""
        : "partitions have no quorum; waiting for %s to vote or to be DOWN"
            .formatted(ClusterSnapshot.joinNames(homes));
  }

  private int drawForcedEpoch(int parentEpoch) {
    return parentEpoch
        + MIN_FORCED_EPOCH_STEP
        + random.nextInt((Integer.MAX_VALUE - parentEpoch) / FORCED_EPOCH_STEP_DIVISOR);
  }

  private String forceEpoch(Ring parent, Ring next, ClusterSnapshot snapshot) {
    Confirmation running = confirmation;
    if (running == null || !running.isValid()) {
      running = new Confirmation(parent, RingChanges.markForced(next, parent.getEpoch()), snapshot);
      confirmation = running;
      running.sendRequests();
    }
    return "waiting for %s to confirm epoch %d"
        .formatted(ClusterSnapshot.joinNames(running.pendingMembers), parent.getEpoch());
  }

  /** One round of requests to the live members of a ring that is about to be forced. */
  private final class Confirmation {
    final long startNanos = context.scheduler.getNanos();
    final Ring parent;
    final Ring forced;
    final List<Member> pendingMembers;

    Confirmation(Ring parent, Ring forced, ClusterSnapshot snapshot) {
      this.parent = parent;
      this.forced = forced;
      pendingMembers = new ArrayList<>(forced.getMembers());
      pendingMembers.removeIf(member -> snapshot.isGone(member, 0));
    }

    boolean isValid() {
      return context.currentRing.getEpoch() == parent.getEpoch()
          && context.scheduler.getNanos() - startNanos < CONFIRMATION_TIMEOUT_NANOS;
    }

    void sendRequests() {
      ByteBuffer body = ByteBuffer.wrap(RingCodec.encode(parent));
      for (Member member : List.copyOf(pendingMembers)) {
        links.call(
            member.diskId(),
            FrameType.ANNOUNCE_RING,
            body,
            (link, reply) -> handleReply(member, reply));
      }
    }

    void handleReply(Member member, @Nullable Frame reply) {
      if (reply == null || reply.epoch() != parent.getEpoch() || !isValid()) {
        return;
      }
      pendingMembers.remove(member);
      if (pendingMembers.isEmpty()) {
        LOG.warn(
            "Forcing epoch {} on an operator's request: most acceptors are gone",
            forced.getEpoch());
        learner.announceRing(forced);
      }
    }
  }
}
