package io.lumen.topology;

import io.lumen.allocation.RingChanges;
import io.lumen.allocation.TokenAllocator;
import io.lumen.cutoff.CutoffRequests;
import io.lumen.membership.NodeInfo;
import io.lumen.membership.NodeState;
import io.lumen.peer.Call;
import io.lumen.peer.NodeContext;
import io.lumen.peer.PeerLinks;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Frame;
import io.lumen.protocol.Status;
import io.lumen.ring.CutoffRequest;
import io.lumen.ring.MaintenanceWindow;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import io.lumen.topology.OperatorRequests.Removal;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Answers the commands init, remove, maintenance, cutoff, abort-change and recover. */
public final class OperatorHandlers {
  private static final int MAX_MAINTENANCE_HOURS = 30 * 24;

  private final NodeContext context;
  private final PeerLinks links;
  private final RingLearner learner;
  private final RecoveryHandler recovery;
  private final OperatorRequests requests;
  private final CutoffRequests cutoffRequests;
  private final Function<Ring, ClusterSnapshot> snapshotFactory;
  private final Supplier<String> waitReasonSupplier;
  private final LongSupplier gossipedClusterIdSupplier;

  /** The joining and leaving members of the change whose abort was requested last. */
  private List<Member> abortedMembers = List.of();

  /** The acceptors of that change if it is a recovery, and otherwise empty. */
  private List<Member> abortedRecoveryAcceptors = List.of();

  OperatorHandlers(
      NodeContext context,
      PeerLinks links,
      RingLearner learner,
      RecoveryHandler recovery,
      OperatorRequests requests,
      CutoffRequests cutoffRequests,
      Function<Ring, ClusterSnapshot> snapshotFactory,
      Supplier<String> waitReasonSupplier,
      LongSupplier gossipedClusterIdSupplier) {
    this.context = context;
    this.links = links;
    this.learner = learner;
    this.recovery = recovery;
    this.requests = requests;
    this.cutoffRequests = cutoffRequests;
    this.snapshotFactory = snapshotFactory;
    this.waitReasonSupplier = waitReasonSupplier;
    this.gossipedClusterIdSupplier = gossipedClusterIdSupplier;
  }

  /**
   * Creates the first ring from the nodes that have met, if they are as many as requested and
   * gossip has shown no other ring.
   */
  public void handleInitialize(Call call, Frame frame) {
    int nodeCount = new ByteSource(frame.body()).getInt();
    List<NodeInfo> liveNodes =
        context.directory.getView().getNodes().stream()
            .filter(node -> node.state() != NodeState.DOWN)
            .toList();
    int featureLevel = findCommonFeatureLevel(liveNodes);
    List<Member> nodes =
        liveNodes.stream()
            .map(node -> new Member(node.name(), node.rack(), node.diskId()))
            .toList();
    // Read after the view: the ID is recorded before any node of its cluster enters the view.
    long gossipedClusterId = gossipedClusterIdSupplier.getAsLong();
    if (context.currentRing.getRing() != null) {
      call.refuse("the cluster is already initialized: epoch=" + context.currentRing.getEpoch());
    } else if (gossipedClusterId != 0 && gossipedClusterId != RingChanges.computeClusterId(nodes)) {
      // An equal ID is that of an earlier initialization of these disks, which gave the same ring.
      call.refuse(
          "the cluster is already initialized, but this node has not fetched its ring: clusterId=%016x; to create a new cluster, first stop all nodes of that one, and then restart the new nodes"
              .formatted(gossipedClusterId));
    } else if (nodes.size() != nodeCount) {
      call.refuse(
          "%d nodes were expected, but %d have met; nodes meet through their --seeds, over UDP on the peer port"
              .formatted(nodeCount, nodes.size()));
    } else if (featureLevel < Ring.INITIAL_FEATURE_LEVEL) {
      call.refuse("a node has not reported its feature level yet");
    } else {
      Ring ring;
      try {
        ring = RingChanges.create(nodes, TokenAllocator.TOKENS_PER_NODE, featureLevel);
      } catch (IllegalArgumentException e) {
        call.refuse(String.valueOf(e.getMessage()));
        return;
      }
      learner.announceRing(ring);
      call.reply(Status.OK);
    }
  }

  /** Returns 0 while one of {@code nodes} has reported no level. */
  private int findCommonFeatureLevel(List<NodeInfo> nodes) {
    return nodes.stream()
        .mapToInt(node -> node.report().supportedFeatureLevel())
        .reduce(context.getVersions().supportedFeatureLevel(), Math::min);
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
        replyWhenRingIsStored(call, ring);
      } else {
        call.refuse(describeUnknownName(ring, name));
      }
    } else {
      Removal removal = requests.registerRemoval(name, context.scheduler.getNanos());
      String failure = member == null ? "" : findRemovalFailure(ring, member, removal);
      if (failure.isEmpty()) {
        replyWithWaitReason(call, ring);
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

  /**
   * Registers the window in the body, or with an end of 0 the removal of that node's window, and
   * replies like {@link #handleRemove}.
   */
  public void handleSetMaintenance(Call call, Frame frame) {
    var source = new ByteSource(frame.body());
    var window = new MaintenanceWindow(source.getString(), source.getLong());
    Ring ring = context.currentRing.getRing();
    String failure =
        ring == null ? "the node has no ring yet" : findMaintenanceFailure(ring, window);
    if (ring == null || !failure.isEmpty()) {
      call.refuse(failure);
    } else if (OperatorRequests.isApplied(window, ring)) {
      // The request of an interrupted command would replace this result.
      requests.cancelMaintenanceRequest(window.name());
      replyWhenRingIsStored(call, ring);
    } else {
      requests.registerMaintenance(window, context.scheduler.getNanos());
      replyWithWaitReason(call, ring);
    }
  }

  private String findMaintenanceFailure(Ring ring, MaintenanceWindow window) {
    String name = window.name();
    if (ring.findMember(name) == null && !ring.isEvicted(name)) {
      return describeUnknownName(ring, name);
    }
    if (window.endUnixMillis() == 0 || OperatorRequests.isApplied(window, ring)) {
      return "";
    }
    if (ring.findMember(name) == null) {
      return "%s was already evicted; it rejoins after a restart".formatted(name);
    }
    long nowUnixMillis = context.scheduler.getUnixMillis();
    long remainingMillis = window.endUnixMillis() - nowUnixMillis;
    if (remainingMillis <= 0
        || TimeUnit.MILLISECONDS.toHours(remainingMillis) > MAX_MAINTENANCE_HOURS) {
      return "the maintenance must end within the next %d hours by the node's clock: endUnixMillis=%d, nodeUnixMillis=%d"
          .formatted(MAX_MAINTENANCE_HOURS, window.endUnixMillis(), nowUnixMillis);
    }
    return "";
  }

  /** Registers the {@link CutoffRequest} in the body, and replies like {@link #handleRemove}. */
  public void handleChangeCutoffs(Call call, Frame frame) {
    CutoffRequest request = CutoffRequest.decode(new ByteSource(frame.body()));
    Ring ring = context.currentRing.getRing();
    if (ring == null) {
      call.refuse("the node has no ring yet");
    } else if (CutoffRequests.isApplied(request, ring.getCutoffs())) {
      replyWhenRingIsStored(call, ring);
    } else {
      String refusal = cutoffRequests.registerRequest(request, ring);
      Plan quorum = snapshotFactory.apply(ring).checkPaxosQuorum();
      if (!refusal.isEmpty()) {
        call.refuse(refusal);
      } else if (quorum.isBlocked()) {
        call.reply(Frame.encodeText(quorum.waitReason()));
      } else {
        call.reply(Frame.encodeText(cutoffRequests.describeWait(request, ring)));
      }
    }
  }

  private static String describeUnknownName(Ring ring, String name) {
    return "the ring of epoch %d has no node named '%s'".formatted(ring.getEpoch(), name);
  }

  /**
   * Registers the abort of the joint epoch in the body, and replies like {@link #handleRemove}. For
   * the current stable epoch, it confirms that no change is in progress.
   */
  public void handleAbortChange(Call call, Frame frame) {
    int jointEpoch = new ByteSource(frame.body()).getInt();
    Ring ring = context.currentRing.getRing();
    if (ring == null || ring.getEpoch() < jointEpoch) {
      call.reply(Frame.encodeText("fetching epoch " + jointEpoch));
    } else if (ring.getEpoch() == jointEpoch && !ring.isStable()) {
      requests.registerAbort(jointEpoch);
      abortedMembers =
          ring.getMembers().stream().filter(it -> it.isJoining() || it.isLeaving()).toList();
      abortedRecoveryAcceptors =
          ring.getKind() == Ring.Kind.RECOVERY ? ring.getAcceptors() : List.of();
      replyWithWaitReason(call, ring);
    } else if (ring.getEpoch() == jointEpoch
        || (requests.isAbortRequested(jointEpoch)
            && abortedMembers.stream().noneMatch(member -> isTransitionFinal(member, ring)))) {
      if (ring.getEpoch() == jointEpoch + 1 && !abortedRecoveryAcceptors.isEmpty()) {
        // These acceptors chose the abort. The restored ring may have lost its own majority.
        new EpochConfirmation(call, ring.getEpoch(), abortedRecoveryAcceptors)
            .sendRequests(context, links);
      } else {
        replyWhenRingIsStored(call, ring);
      }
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

  private void replyWithWaitReason(Call call, Ring ring) {
    Plan quorum = snapshotFactory.apply(ring).checkPaxosQuorum();
    String reason = quorum.isBlocked() ? quorum.waitReason() : waitReasonSupplier.get();
    call.reply(Frame.encodeText(reason.isEmpty() ? "agreeing on the next epoch" : reason));
  }

  /** Replies with success only if {@code ring} is durable in two racks, and is the latest. */
  private void replyWhenRingIsStored(Call call, Ring ring) {
    if (learner.checkRingStored()) {
      new EpochConfirmation(call, ring.getEpoch(), ring.getAcceptors())
          .sendRequests(context, links);
    } else {
      call.reply(Frame.encodeText("storing epoch %d in two racks".formatted(ring.getEpoch())));
    }
  }

  /** Takes a recovery one step further, and replies with what it is waiting for. */
  public void handleRecover(Call call, Frame frame) {
    var source = new ByteSource(frame.body());
    boolean hasMaxEpoch = source.hasRemaining();
    int maxEpoch = hasMaxEpoch ? source.getInt() : Integer.MAX_VALUE;
    Set<Long> liveDiskIds = new HashSet<>();
    while (source.hasRemaining()) {
      liveDiskIds.add(source.getLong());
    }
    Ring ring = context.currentRing.getRing();
    if (ring == null) {
      call.refuse("the node has no ring yet");
    } else if (learner.isAbandoned()) {
      call.refuse("the node holds an abandoned ring: epoch=" + ring.getEpoch());
    } else {
      String failure = recovery.takeFailure(ring, hasMaxEpoch ? maxEpoch : 0);
      failure =
          failure.isEmpty() ? recovery.findUnacceptedLoss(ring, maxEpoch, liveDiskIds) : failure;
      if (failure.isEmpty()) {
        call.reply(Frame.encodeText(recovery.runStep(ring)));
      } else {
        call.refuse(failure);
      }
    }
  }
}
