package io.lumen.topology;

import io.lumen.allocation.RingChanges;
import io.lumen.membership.NodeInfo;
import io.lumen.membership.NodeState;
import io.lumen.peer.NodeContext;
import io.lumen.peer.PeerLinks;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Versions;
import io.lumen.ring.ChangeBackoff;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import io.lumen.ring.RingCodec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
  private final OperatorRequests requests;
  private final RecordSurvey survey;
  private @Nullable Confirmation confirmation;

  /** The members that did not answer the round before {@link #confirmation}. */
  private List<Member> unconfirmedMembers = List.of();

  /** The {@link BlockedRecovery} clause of the latest step, or an empty string. */
  private String blockedClause = "";

  /** The recovery epoch that the latest step was waiting for, or 0. */
  private int awaitedEpoch;

  /** The latest recovery epoch whose end this node has planned, and when it first did. */
  private int plannedEpoch;

  private long plannedSinceNanos;

  RecoveryHandler(
      NodeContext context,
      PeerLinks links,
      RingLearner learner,
      Proposer proposer,
      CopyProgress progress,
      OperatorRequests requests,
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
    this.requests = requests;
    survey = new RecordSurvey(links);
  }

  /**
   * Returns why the recovery of the latest step was aborted, once, or an empty string. A repetition
   * would be likely to stall again, so the command fails. An abort up to {@code startEpoch}
   * preceded the command, and is ignored.
   */
  String takeFailure(Ring ring, int startEpoch) {
    int abortEpoch = awaitedEpoch + 1;
    awaitedEpoch = 0;
    return ring.getBackoffs().stream()
        .filter(it -> it.epoch() > startEpoch)
        .filter(it -> it.epoch() == abortEpoch && it.scope() != ChangeBackoff.Scope.REJOIN)
        .map(
            it ->
                "the recovery was aborted, because %s%s; see the activity in the status of the receiving nodes, and run the command again"
                    .formatted(it.cause(), blockedClause))
        .findFirst()
        .orElse("");
  }

  /**
   * Returns why a command must fail, or an empty string. It may give up disks only until {@code
   * maxEpoch}, and none of {@code liveDiskIds}, which were live at its start, without a successor.
   */
  String findUnacceptedLoss(Ring ring, int maxEpoch, Set<Long> liveDiskIds) {
    ClusterSnapshot snapshot = snapshotFactory.apply(ring);
    boolean isForced = snapshot.checkPaxosQuorum().isBlocked();
    if (!ring.isStable() && !isForced) {
      return "";
    }
    boolean hasRingChanged = ring.getEpoch() > maxEpoch;
    var planner = new Planner(ring, snapshot, Planner.CopyCheck.SKIP, 0);
    List<Member> lost = new ArrayList<>(planner.findMembersToGiveUp(isForced, survey::hasRecords));
    if (!hasRingChanged) {
      lost.removeIf(it -> !liveDiskIds.contains(it.diskId()) || snapshot.isSuperseded(it));
    }
    return lost.isEmpty()
        ? ""
        : "%s while the command ran, and a recovery would now give up %s; start each of them that still has its data, and run the command again"
            .formatted(
                hasRingChanged ? "the ring changed" : "a member failed",
                ClusterSnapshot.joinNames(lost));
  }

  /**
   * Plans the end of a recovery epoch. Its final epoch discards the records of every node that the
   * merge omits, so it needs an operator's request, and an answer from each such node that runs.
   */
  Plan planEnd(Ring recovery, ClusterSnapshot snapshot) {
    if (plannedEpoch != recovery.getEpoch()) {
      plannedEpoch = recovery.getEpoch();
      plannedSinceNanos = context.scheduler.getNanos();
    }
    // A machine with a conflicting ring could not use the ring after an abort either.
    List<Member> omitted =
        Stream.concat(
                recovery.getMembers().stream().filter(snapshot::hasReturned),
                snapshot.getWaitingNodes().stream())
            .filter(it -> !learner.hasConflictingRing(it.diskId()))
            .toList();
    List<Member> unanswered = survey.pollNodes(recovery, omitted);
    if (omitted.stream()
        .filter(it -> !unanswered.contains(it))
        .anyMatch(it -> it.transition() == Member.Transition.LOST || survey.hasRecords(it))) {
      return Plan.propose(RingChanges.abort(recovery));
    }
    List<String> awaitedNames = new ArrayList<>(snapshot.getUnreachedNames());
    unanswered.forEach(it -> awaitedNames.add(it.name()));
    String waitReason;
    if (!awaitedNames.isEmpty()) {
      waitReason = "asking %s for records".formatted(String.join(", ", awaitedNames));
    } else if (!requests.isRecoveryRequested(recovery.getEpoch())) {
      waitReason =
          "epoch %d is a recovery; if no command runs, complete it with 'lumen recover --accept-data-loss', or run 'lumen abort-change'"
              .formatted(recovery.getEpoch());
    } else {
      waitReason = describeLeaseWait(recovery, snapshot);
    }
    return new JointPlanner(recovery, snapshot, progress).planEnd(waitReason);
  }

  /** Takes a recovery one step further, and returns what it is waiting for. */
  String runStep(Ring ring) {
    requests.registerRecovery(ring, context.scheduler.getNanos());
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
      Plan end =
          ring.getKind() == Ring.Kind.RECOVERY
              ? planEnd(ring, snapshot)
              : new JointPlanner(ring, snapshot, progress).planEnd("");
      String reason = end.waitReason();
      return reason.isEmpty()
          ? "waiting for the ring change of epoch " + ring.getEpoch()
          : reason + blockedClause;
    }
    Ring stable = ring.isStable() ? ring : RingChanges.abort(ring);
    int epoch = canChoose ? ring.getEpoch() + 1 : drawForcedEpoch(ring.getEpoch());
    ClusterSnapshot stableSnapshot = snapshotFactory.apply(stable);
    List<Member> unsurveyed = survey.pollNodes(ring, stableSnapshot.getWaitingNodes());
    if (!unsurveyed.isEmpty()) {
      return "asking %s for records".formatted(ClusterSnapshot.joinNames(unsurveyed));
    }
    Plan plan =
        new Planner(stable, stableSnapshot, Planner.CopyCheck.SKIP, 0)
            .planRecovery(epoch, !canChoose, survey::hasRecords);
    Ring next = plan.ring();
    if (next == null) {
      return plan.kind() == Plan.Kind.NONE
          ? describeMissingVotes(ring, snapshot)
          : plan.waitReason();
    }
    for (Member node : stableSnapshot.getWaitingNodes()) {
      if (survey.hasRecords(node) && next.findMember(node.diskId()) == null) {
        return describeNameConflict(node.name(), snapshot.findAddresses(node.name()));
      }
    }
    if (!canChoose) {
      return forceEpoch(ring, next, snapshot);
    }
    if (!proposer.isBusy()) {
      proposer.proposeRing(ring, next);
    }
    return describeSilence("agreeing on epoch " + epoch, proposer.getSilentAcceptors(), snapshot);
  }

  /**
   * Returns an empty string once no member that {@code recovery} gives up can hold a {@link
   * RingLease}. Such a member may only be cut off. Until the final epoch, the partitions that have
   * lost their quorum answer no request, so the copy need not wait.
   *
   * <p>A member's renewals fail once the others hold the recovery epoch. They fail from its DOWN
   * verdict, unless the members that are gone could grant each other leases.
   */
  private String describeLeaseWait(Ring recovery, ClusterSnapshot snapshot) {
    if (recovery.getFeatureLevel() < Versions.LEVEL_5) {
      return "";
    }
    long delayNanos = RingLease.computeRecoveryDelayNanos(recovery);
    boolean hasVerdictEndedRenewals =
        !RingLease.wasQuorumBefore(recovery, it -> snapshot.isGone(it, 0));
    long remainingNanos = 0;
    List<Member> holders = new ArrayList<>();
    for (Member member : recovery.getMembers()) {
      NodeInfo node = context.directory.getView().find(member.diskId());
      long downNanos =
          hasVerdictEndedRenewals && node != null && node.state() == NodeState.DOWN
              ? context.scheduler.getNanos() - node.stateSinceNanos()
              : 0;
      long elapsedNanos = Math.max(downNanos, context.scheduler.getNanos() - plannedSinceNanos);
      if (member.transition() == Member.Transition.LOST && elapsedNanos < delayNanos) {
        holders.add(member);
        remainingNanos = Math.max(remainingNanos, delayNanos - elapsedNanos);
      }
    }
    return holders.isEmpty()
        ? ""
        : "waiting %d s for the leases of %s to expire"
            .formatted(
                Math.ceilDiv(remainingNanos, TimeUnit.SECONDS.toNanos(1)),
                ClusterSnapshot.joinNames(holders));
  }

  /** A member that gossip has not shown since the start is SUSPECT, and has no address. */
  private static String describeNameConflict(String name, List<String> addresses) {
    return addresses.size() < 2
        ? "waiting for the earlier disk of %s to be DOWN".formatted(name)
        : "the nodes at %s are all named %s and may have records, but a recovery merges only one; keep the one with that member's latest data directory, and stop the others"
            .formatted(String.join(", ", addresses), name);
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
      unconfirmedMembers =
          running != null && running.parent.getEpoch() == parent.getEpoch()
              ? List.copyOf(running.pendingMembers)
              : List.of();
      Ring forced = RingChanges.markForced(next, parent.getEpoch(), keepsCutoffs(parent, snapshot));
      running = new Confirmation(parent, forced, snapshot);
      confirmation = running;
      running.sendRequests();
    }
    return describeSilence("confirming epoch " + parent.getEpoch(), unconfirmedMembers, snapshot);
  }

  /**
   * Names the members that have not answered in the last finished round. Those of the running round
   * would keep changing, which the command takes for progress.
   */
  private static String describeSilence(
      String step, List<Member> silent, ClusterSnapshot snapshot) {
    List<Member> awaited = silent.stream().filter(it -> !snapshot.isGone(it, 0)).toList();
    return awaited.isEmpty()
        ? step
        : "%s, with no answer from %s; check its disk and network, use another seed, or stop it"
            .formatted(step, ClusterSnapshot.joinNames(awaited));
  }

  /**
   * Returns whether a replica set has a quorum among the members that confirm {@code parent}. The
   * others can then neither move that set nor close a cut-off, except with the attempts that {@code
   * parent} has. A node of release 0.4.0 could replace those.
   */
  private static boolean keepsCutoffs(Ring parent, ClusterSnapshot snapshot) {
    return parent.getFeatureLevel() >= Versions.LEVEL_5
        && parent.getReplicaSets().stream()
            .anyMatch(
                set ->
                    set.isQuorum(
                        IntStream.range(0, set.homes().size())
                            .filter(index -> !snapshot.isGone(set.homes().get(index), 0))
                            .map(index -> 1 << index)
                            .sum()));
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
