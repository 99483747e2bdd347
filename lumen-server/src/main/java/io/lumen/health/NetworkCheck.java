package io.lumen.health;

import io.lumen.membership.Membership;
import io.lumen.membership.NodeInfo;
import io.lumen.membership.Problem;
import io.lumen.peer.Call;
import io.lumen.peer.NodeContext;
import io.lumen.peer.PeerLinks;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Frame;
import io.lumen.protocol.ProtocolException;
import io.lumen.ring.Member;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Finds the network faults that heartbeats do not show, with or without load, by sending each
 * co-replica a large TCP probe.
 *
 * <p>Both ends see a failing path. So while one fails, the node also probes the other nodes that it
 * observes, and reports the fault as its own only if no path works, or if none to a co-replica
 * works although those of both other racks are running. Other paths carry no copies.
 */
public final class NetworkCheck {
  /** Longer than a link's request timeout, so that a new connection has been tried. */
  private static final int TCP_FAILURE_ROUND_COUNT = 7;

  /** Leaves the peer time to report that the fault is its own. */
  private static final int UNREACHABLE_ROUND_COUNT = TCP_FAILURE_ROUND_COUNT + 3;

  /** The first round of a path may only open its connection. */
  private static final int MIN_FAILURE_ROUND_COUNT = 2;

  private static final int NO_GOSSIP_ROUND_COUNT = 10;

  private final NodeContext context;
  private final Membership membership;
  private final PeerLinks links;
  private final ProblemSlot tcpSlot;
  private final ProblemSlot udpSlot;
  private final Map<Long, PeerPath> paths = new LinkedHashMap<>();
  private long receivedByteCount;
  private int isolatedRoundCount;

  private volatile boolean hasWorkingPath;
  private volatile boolean hasCongestedPath;

  NetworkCheck(NodeContext context, Membership membership, PeerLinks links) {
    this.context = context;
    this.membership = membership;
    this.links = links;
    tcpSlot = new ProblemSlot(membership.getLocalProblems());
    udpSlot = new ProblemSlot(membership.getLocalProblems());
  }

  /** Handles CHECK_PATH, whose body begins with the size of the padding for the reply. */
  public void handleCheckPath(Call call, Frame frame) {
    int paddingBytes = new ByteSource(frame.body()).getInt();
    if (paddingBytes < 0 || paddingBytes > InboundProbe.MAX_PADDING_BYTES) {
      throw new ProtocolException("Invalid path check: paddingBytes=" + paddingBytes);
    }
    long datagramCount = membership.getUdpDatagramCount(call.caller().getDiskId());
    call.reply(
        new ByteSink(2 * Long.BYTES + paddingBytes)
            .putLong(datagramCount)
            .putLong(context.scheduler.getUnixMillis())
            .put(ByteBuffer.allocate(paddingBytes))
            .toBuffer());
  }

  public List<Long> findUnreachableCoReplicas() {
    return links.getCoReplicaDiskIds().stream()
        .filter(diskId -> paths.containsKey(diskId) && paths.get(diskId).isUnreachable())
        .toList();
  }

  /** Returns whether a peer answered in the last round. Callable from any thread. */
  boolean hasWorkingPath() {
    return hasWorkingPath;
  }

  /** See {@link PeerPath#isCongested}. Callable from any thread. */
  boolean hasCongestedPath() {
    return hasCongestedPath;
  }

  void runRound() {
    paths.values().forEach(path -> path.endRound(context.scheduler.getNanos()));
    List<PeerPath> answered = paths.values().stream().filter(PeerPath::wasAnswered).toList();
    hasWorkingPath = !answered.isEmpty();
    hasCongestedPath = paths.values().stream().anyMatch(PeerPath::isCongested);

    checkTcp(hasWorkingPath);
    checkUdp(answered);
    Set<Long> targets = selectTargets();
    paths.keySet().retainAll(targets);
    for (long diskId : targets) {
      paths
          .computeIfAbsent(diskId, _ -> new PeerPath(diskId, membership, links))
          .startRound(context.getDiskId());
    }
  }

  private Set<Long> selectTargets() {
    Set<Long> targets = new LinkedHashSet<>(links.getCoReplicaDiskIds());
    boolean isOutsideRing = targets.isEmpty() && context.currentRing.getRing() != null;
    if (isOutsideRing || targets.stream().anyMatch(this::isFailing)) {
      for (NodeInfo node : membership.getView().getNodes()) {
        if (!Double.isNaN(membership.getPhi(node.diskId()))) {
          targets.add(node.diskId());
        }
      }
    }
    return targets;
  }

  private boolean isFailing(long diskId) {
    PeerPath path = paths.get(diskId);
    return path != null
        && (path.getTcpFailureCount() >= MIN_FAILURE_ROUND_COUNT || path.getUdpFailureCount() > 0);
  }

  private void checkTcp(boolean hasAnswer) {
    List<PeerPath> failed = findTcpFailures(TCP_FAILURE_ROUND_COUNT);
    Problem current = tcpSlot.getProblem();
    if (current != null && current.preventsVoting()) {
      List<PeerPath> coReplicaPaths = listCoReplicaPaths();
      if (coReplicaPaths.stream().anyMatch(PeerPath::wasAnswered)
          || (hasAnswer
              && coReplicaPaths.stream().allMatch(it -> it.getUnansweredRoundCount() == 0))) {
        tcpSlot.clearProblem();
        // The other paths reconnect a little later, which is no new fault.
        paths.clear();
      }
      return;
    }
    if (!failed.isEmpty() && !hasAnswer && findTcpFailures(MIN_FAILURE_ROUND_COUNT).size() > 1) {
      reportOwnTcpFault(failed);
      return;
    }
    // The peers' reports arrive through this node's rack, so the rack itself is not cut off.
    List<PeerPath> mutualFailures =
        findCoReplicaFailures(
            it -> it.getUnansweredRoundCount() >= UNREACHABLE_ROUND_COUNT && it.isFailureMutual(),
            PeerPath::wasAnswered);
    if (!mutualFailures.isEmpty()) {
      reportOwnTcpFault(mutualFailures);
      return;
    }
    // Beside a co-replica that cannot vote, a broken link costs a quorum, which the status must
    // show.
    int minRoundCount =
        listCoReplicaPaths().stream().anyMatch(PeerPath::isPeerAtFault)
            ? TCP_FAILURE_ROUND_COUNT
            : UNREACHABLE_ROUND_COUNT;
    paths.values().stream()
        .filter(
            path ->
                Math.max(path.getTcpFailureCount(), path.getSilentRoundCount()) >= minRoundCount)
        .filter(path -> !path.isPeerAtFault())
        .findFirst()
        .ifPresentOrElse(
            path -> tcpSlot.setProblem(Problem.PEER_UNREACHABLE, path.describeFailure()),
            tcpSlot::clearProblem);
  }

  private void reportOwnTcpFault(List<PeerPath> failed) {
    tcpSlot.setProblem(
        failed.stream().anyMatch(PeerPath::hasConnectedDuringFailure)
            ? Problem.LARGE_PACKETS_DROPPED
            : Problem.PEER_TCP_BLOCKED,
        failed.getFirst().describeFailure());
  }

  /** Omits a co-replica of this rack, which only takes over partitions in a ring change. */
  private List<PeerPath> listCoReplicaPaths() {
    Member self = context.currentRing.findSelf();
    return links.getCoReplicaDiskIds().stream()
        .filter(paths::containsKey)
        .map(paths::get)
        .filter(path -> self != null && !path.getPeerRack().equals(self.rack()))
        .toList();
  }

  /** Returns the failed paths to co-replicas, if they lead to two racks and no such path works. */
  private List<PeerPath> findCoReplicaFailures(
      Predicate<PeerPath> hasFailed, Predicate<PeerPath> isWorking) {
    List<PeerPath> coReplicaPaths = listCoReplicaPaths();
    List<PeerPath> failed = coReplicaPaths.stream().filter(hasFailed).toList();
    return failed.stream().map(PeerPath::getPeerRack).distinct().count() > 1
            && coReplicaPaths.stream().noneMatch(isWorking)
        ? failed
        : List.of();
  }

  private List<PeerPath> findTcpFailures(int minRoundCount) {
    return paths.values().stream().filter(it -> it.getTcpFailureCount() >= minRoundCount).toList();
  }

  private void checkUdp(List<PeerPath> answered) {
    boolean hasMetPeer =
        membership.getView().getNodes().stream()
            .anyMatch(node -> node.hasAddress() && node.diskId() != context.getDiskId());
    long previousByteCount = receivedByteCount;
    receivedByteCount = membership.getReceivedByteCount();
    boolean hasReceived = receivedByteCount != previousByteCount || !answered.isEmpty();
    isolatedRoundCount = hasMetPeer && hasReceived ? 0 : isolatedRoundCount + 1;
    Predicate<PeerPath> hasFailed =
        it -> it.wasAnswered() && it.getUdpFailureCount() >= MIN_FAILURE_ROUND_COUNT;
    long failedCount = answered.stream().filter(hasFailed).count();
    boolean lacksCoReplicas =
        !findCoReplicaFailures(hasFailed, it -> it.wasAnswered() && !hasFailed.test(it)).isEmpty();
    // A path that was added later has no evidence yet, and must not end the problem.
    boolean isStillBlocked =
        udpSlot.getProblem() == Problem.UDP_BLOCKED && (failedCount > 0 || answered.isEmpty());
    if (isolatedRoundCount >= NO_GOSSIP_ROUND_COUNT) {
      udpSlot.setProblem(Problem.NO_GOSSIP, "sentBytes=" + membership.getSentByteCount());
    } else if (lacksCoReplicas || (failedCount > 0 && failedCount == answered.size())) {
      udpSlot.setProblem(Problem.UDP_BLOCKED, "probedPeerCount=" + failedCount);
    } else if (!isStillBlocked) {
      udpSlot.clearProblem();
    }
  }
}
