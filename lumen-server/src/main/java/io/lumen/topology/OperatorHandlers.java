package io.lumen.topology;

import io.lumen.allocation.RingChanges;
import io.lumen.membership.NodeState;
import io.lumen.peer.Call;
import io.lumen.peer.NodeContext;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Frame;
import io.lumen.protocol.Status;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import io.lumen.topology.OperatorRequests.Removal;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the requests of the commands init, remove, abort-change and recover. */
public final class OperatorHandlers {
  private static final Logger LOG = LoggerFactory.getLogger(OperatorHandlers.class);

  /** Puts a forced epoch above any that the lost acceptors may have chosen. */
  private static final int MIN_FORCED_EPOCH_STEP = 1000;

  /** The step is random, so that two rings forced at once differ in epoch, and the higher wins. */
  private static final int MAX_FORCED_EPOCH_STEP = 1_000_000;

  private final NodeContext context;
  private final RingLearner learner;
  private final Proposer proposer;
  private final OperatorRequests requests;
  private final RandomGenerator random;
  private final Function<Ring, ClusterSnapshot> snapshotFactory;
  private final Supplier<String> waitReasonSupplier;

  /** The joining and leaving members of the change whose abort was requested last. */
  private List<Member> abortedMembers = List.of();

  OperatorHandlers(
      NodeContext context,
      RingLearner learner,
      Proposer proposer,
      OperatorRequests requests,
      RandomGenerator random,
      Function<Ring, ClusterSnapshot> snapshotFactory,
      Supplier<String> waitReasonSupplier) {
    this.context = context;
    this.learner = learner;
    this.proposer = proposer;
    this.requests = requests;
    this.random = random;
    this.snapshotFactory = snapshotFactory;
    this.waitReasonSupplier = waitReasonSupplier;
  }

  /** Creates the first ring from the nodes that have met, if they are as many as requested. */
  public void handleInitialize(Call call, Frame frame) {
    int nodeCount = new ByteSource(frame.body()).getInt();
    List<Member> nodes =
        context.directory.getView().getNodes().stream()
            .filter(node -> node.state() != NodeState.DOWN)
            .map(node -> new Member(node.name(), node.rack(), node.diskId()))
            .toList();
    if (context.currentRing.getRing() != null) {
      call.refuse("the cluster is already initialized: epoch=" + context.currentRing.getEpoch());
    } else if (nodes.size() != nodeCount) {
      call.refuse("%d nodes were expected, but %d have met".formatted(nodeCount, nodes.size()));
    } else {
      Ring ring;
      try {
        ring = RingChanges.create(nodes);
      } catch (IllegalArgumentException e) {
        call.refuse(String.valueOf(e.getMessage()));
        return;
      }
      learner.announceRing(ring);
      call.reply(Status.OK);
    }
  }

  /** Registers a removal, and replies with what it is waiting for: nothing once it is final. */
  public void handleRemove(Call call, Frame frame) {
    String name = frame.decodeText();
    Ring ring = context.currentRing.getRing();
    Member member = ring == null ? null : ring.findMember(name);
    if (ring == null) {
      call.refuse("the node has no ring yet");
    } else if (member == null && snapshotFactory.apply(ring).findNonMembers(name).isEmpty()) {
      requests.endRemoval(name);
      if (ring.getFormerMembers().stream().anyMatch(former -> former.name().equals(name))) {
        // The operator switches the machine off next.
        replyWhenRingIsStored(call);
      } else {
        call.refuse("the ring of epoch %d has no node named '%s'".formatted(ring.getEpoch(), name));
      }
    } else {
      Removal removal = requests.registerRemoval(name, context.scheduler.getNanos());
      String failure = member == null ? "" : findRemovalFailure(ring, member, removal);
      if (failure.isEmpty()) {
        replyWithWaitReason(call);
      } else {
        requests.endRemoval(name);
        call.refuse(failure);
      }
    }
  }

  private String findRemovalFailure(Ring ring, Member member, Removal removal) {
    if (ring.getMembers().stream().filter(it -> it.rack().equals(member.rack())).count() == 1) {
      return "%s is the last node of rack %s; add another first"
          .formatted(member.name(), member.rack());
    }
    return removal.failure.isEmpty()
        ? snapshotFactory
            .apply(ring)
            .checkBackoff(member.diskId(), Member.Transition.REMOVING)
            .waitReason()
        : removal.failure;
  }

  /** Registers the abort of the joint epoch in the body, and replies like {@link #handleRemove}. */
  public void handleAbortChange(Call call, Frame frame) {
    int jointEpoch = new ByteSource(frame.body()).getInt();
    Ring ring = context.currentRing.getRing();
    if (ring == null || ring.getEpoch() < jointEpoch) {
      call.reply(Frame.encodeText("fetching epoch " + jointEpoch));
    } else if (ring.getEpoch() == jointEpoch && !ring.isStable()) {
      requests.registerAbort(jointEpoch);
      abortedMembers =
          ring.getMembers().stream().filter(it -> it.isJoining() || it.isLeaving()).toList();
      replyWithWaitReason(call);
    } else if (requests.isAbortRequested(jointEpoch)
        && abortedMembers.stream().noneMatch(member -> isTransitionFinal(member, ring))) {
      replyWhenRingIsStored(call);
    } else {
      call.refuse(
          "the ring change of epoch %d ended before it could be aborted: currentEpoch=%d"
              .formatted(jointEpoch, ring.getEpoch()));
    }
  }

  private static boolean isTransitionFinal(Member member, Ring laterRing) {
    Member later = laterRing.findMember(member.diskId());
    return member.isJoining() ? later != null && !later.isJoining() : later == null;
  }

  private void replyWithWaitReason(Call call) {
    String reason = waitReasonSupplier.get();
    call.reply(Frame.encodeText(reason.isEmpty() ? "agreeing on the next epoch" : reason));
  }

  private void replyWhenRingIsStored(Call call) {
    call.reply(
        Frame.encodeText(
            learner.checkRingStored()
                ? ""
                : "storing epoch %d in two racks".formatted(context.currentRing.getEpoch())));
  }

  /** Takes a recovery one step further, and replies with what it is waiting for. */
  public void handleRecover(Call call) {
    Ring ring = context.currentRing.getRing();
    if (ring == null) {
      call.refuse("the node has no ring yet");
    } else {
      call.reply(Frame.encodeText(runRecoveryStep(ring)));
    }
  }

  private String runRecoveryStep(Ring ring) {
    ClusterSnapshot snapshot = snapshotFactory.apply(ring);
    if (!snapshot.getUnreachedNames().isEmpty()) {
      // Each may show that a member's disk is lost, and may hold records for the merge.
      return "connecting to " + String.join(", ", snapshot.getUnreachedNames());
    }
    boolean canChoose = !snapshot.checkPaxosQuorum().isBlocked();
    if (!ring.isStable() && canChoose) {
      return "waiting for the ring change of epoch " + ring.getEpoch();
    }
    Ring stable = ring.isStable() ? ring : RingChanges.abort(ring);
    int epoch =
        ring.getEpoch()
            + (canChoose ? 1 : random.nextInt(MIN_FORCED_EPOCH_STEP, MAX_FORCED_EPOCH_STEP));
    Plan plan =
        new Planner(stable, snapshotFactory.apply(stable), Planner.CopyCheck.SKIP, 0)
            .planRecovery(epoch, !canChoose);
    Ring next = plan.ring();
    if (next == null) {
      return plan.waitReason();
    }
    if (!canChoose) {
      LOG.warn("Forcing epoch {} on an operator's request: most acceptors are gone", epoch);
      learner.announceRing(next);
    } else if (!proposer.isBusy()) {
      proposer.proposeRing(ring, next);
    }
    return "agreeing on epoch " + epoch;
  }
}
