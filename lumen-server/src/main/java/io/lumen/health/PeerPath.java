package io.lumen.health;

import io.lumen.membership.Membership;
import io.lumen.membership.NodeInfo;
import io.lumen.membership.NodeState;
import io.lumen.membership.Problem;
import io.lumen.network.Link;
import io.lumen.network.Network;
import io.lumen.peer.PeerLinks;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Status;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The evidence on TCP and UDP between this node and one peer. Each protocol is judged only while
 * the other works, because a peer that is silent on both is the failure detector's case. It counts
 * probe rounds, not time, so a pause of this process is no evidence.
 */
final class PeerPath {
  /** Larger than a jumbo frame, so that the probe fills a packet of any usual MTU. */
  private static final ByteBuffer PADDING = ByteBuffer.allocate(10 << 10);

  /** The padding of two paths is 10 kB/s, which would take all of a link that delays it. */
  private static final int UNPADDED_PROBE_COUNT = 10;

  /** An attempt of this age has connected, and is stalled in a handshake. */
  private static final long STALLED_HANDSHAKE_NANOS = 5 * Network.CONNECT_TIMEOUT_NANOS;

  /** The first round of a path may only open its connection. */
  private static final int UNREACHABLE_ROUND_COUNT = 2;

  /** Spans a link's request timeout, after which a congested connection is replaced. */
  private static final int CONGESTED_ROUND_COUNT = 5;

  private final long diskId;
  private final Membership membership;
  private final PeerLinks links;
  private boolean isProbing;
  private boolean wasAnswered;

  private boolean hasConnectedDuringFailure;
  private int tcpFailureCount;
  private int udpFailureCount;
  private int unansweredRoundCount;
  private boolean isProbeOverdue;
  private int remainingUnpaddedCount;
  private long receivedRequestCount;
  private int remainingCongestedRoundCount;
  private int silentRoundCount;
  private long peerRunId;
  private int connectionNumberBeforeFailure;
  private long receivedDatagramCount = -1;

  /** The datagrams that the peer has received from this node, as of its last two answers. */
  private long deliveredDatagramCount = -1;

  private long previousDeliveredDatagramCount = -1;

  PeerPath(long diskId, Membership membership, PeerLinks links) {
    this.diskId = diskId;
    this.membership = membership;
    this.links = links;
    connectionNumberBeforeFailure = links.getLink(diskId).getConnectionNumber();
  }

  /** Between two voting nodes, every probe is padded, so that no verdict on them is delayed. */
  void startRound(long localDiskId) {
    if (isVoting(localDiskId) && isVoting(diskId)) {
      remainingUnpaddedCount = 0;
    }
    wasAnswered = false;
    isProbeOverdue = isProbing;
    if (!isProbing && links.checkReachable(diskId)) {
      isProbing = true;
      int bodyBytes = remainingUnpaddedCount > 0 ? Integer.BYTES : PADDING.capacity();
      links.call(
          diskId,
          FrameType.CHECK_PATH,
          PADDING.duplicate().limit(bodyBytes),
          (_, reply) -> onReply(reply));
    }
  }

  private boolean isVoting(long nodeDiskId) {
    NodeInfo node = membership.getView().find(nodeDiskId);
    return node != null && node.voting();
  }

  private void onReply(@Nullable Frame reply) {
    isProbing = false;
    if (reply == null) {
      remainingUnpaddedCount = 0;
    } else if (reply.status() == Status.OK) {
      if (remainingUnpaddedCount > 0) {
        remainingUnpaddedCount--;
      } else if (isProbeOverdue) {
        remainingUnpaddedCount = UNPADDED_PROBE_COUNT;
      }
      previousDeliveredDatagramCount = deliveredDatagramCount;
      var source = new ByteSource(reply.body());
      deliveredDatagramCount = source.getLong();
      // Release 0.4.0 sends no clock.
      if (source.hasRemaining()) {
        links.recordClock(diskId, source.getLong());
      } else {
        links.markClockStale(diskId);
      }
      wasAnswered = true;

      unansweredRoundCount = 0;
    }
  }

  void endRound(long nowNanos) {
    long previousReceivedCount = receivedDatagramCount;
    receivedDatagramCount = membership.getUdpDatagramCount(diskId);
    boolean wasHeard = receivedDatagramCount != previousReceivedCount;
    boolean wasDelivered = deliveredDatagramCount != previousDeliveredDatagramCount;
    if (wasAnswered) {
      udpFailureCount = wasHeard && wasDelivered ? 0 : udpFailureCount + 1;
    }
    NodeInfo peer = membership.getView().find(diskId);
    boolean isSameRun = peer != null && peer.state() != NodeState.DOWN && peer.runId() == peerRunId;
    unansweredRoundCount = isSameRun && !wasAnswered ? unansweredRoundCount + 1 : 0;
    // Each gossiped change of a silent peer makes it ALIVE for a moment.
    boolean isSuspect =
        peer != null
            && peer.hasAddress()
            && (peer.state() == NodeState.SUSPECT
                || (peer.state() == NodeState.ALIVE && !wasHeard));
    silentRoundCount = isSuspect && !wasAnswered ? silentRoundCount + 1 : 0;
    peerRunId = peer == null ? 0 : peer.runId();
    boolean isAbleToAnswer =
        peer != null && (peer.state() == NodeState.ALIVE || peer.state() == NodeState.SLOW);
    Link link = links.getLink(diskId);
    updateCongestion(link);
    if (!wasAnswered && wasHeard && isAbleToAnswer) {
      tcpFailureCount++;
      hasConnectedDuringFailure |=
          link.getConnectionNumber() != connectionNumberBeforeFailure
              || link.getConnectingNanos(nowNanos) > STALLED_HANDSHAKE_NANOS;
    } else if (unansweredRoundCount == 0) {
      tcpFailureCount = 0;
      hasConnectedDuringFailure = false;
      connectionNumberBeforeFailure = link.getConnectionNumber();
    }
  }

  private void updateCongestion(Link link) {
    boolean hasReceivedRequests = link.getReceivedRequestCount() > receivedRequestCount;
    receivedRequestCount = link.getReceivedRequestCount();
    remainingCongestedRoundCount =
        isProbeOverdue && isProbing && hasReceivedRequests
            ? CONGESTED_ROUND_COUNT
            : Math.max(0, remainingCongestedRoundCount - 1);
  }

  /**
   * Returns whether the peer's requests have recently arrived in a round throughout which a probe
   * was overdue. A broken link delivers none.
   */
  boolean isCongested() {
    return remainingCongestedRoundCount > 0;
  }

  boolean wasAnswered() {
    return wasAnswered;
  }

  /** Returns whether the peer's current run answers no probe, with or without heartbeats. */
  boolean isUnreachable() {
    NodeInfo peer = membership.getView().find(diskId);
    return unansweredRoundCount >= UNREACHABLE_ROUND_COUNT
        && peer != null
        && peer.runId() == peerRunId;
  }

  /** Returns the consecutive rounds in which the peer's run was not DOWN, and did not answer. */
  int getUnansweredRoundCount() {
    return unansweredRoundCount;
  }

  /** Returns the rounds since the last answer with a heartbeat of a peer that was not BUSY. */
  int getTcpFailureCount() {
    return tcpFailureCount;
  }

  /**
   * Returns the consecutive rounds with no sign of the peer, and no verdict on it. If they last,
   * another observer hears the peer, or none is reachable.
   */
  int getSilentRoundCount() {
    return silentRoundCount;
  }

  /** Returns the consecutive answered rounds in which one direction passed no datagram. */
  int getUdpFailureCount() {
    return udpFailureCount;
  }

  /**
   * Returns whether a TCP connection, which needs only small packets, opened while probes failed. A
   * TLS handshake has large packets, so it may be what stalls.
   */
  boolean hasConnectedDuringFailure() {
    return hasConnectedDuringFailure;
  }

  /** Returns whether the peer reports a problem of its own that explains the failure. */
  boolean isPeerAtFault() {
    NodeInfo peer = membership.getView().find(diskId);
    return peer != null && peer.problems().stream().anyMatch(Problem::preventsVoting);
  }

  /** Returns whether the peer reports a failing path, and does not attribute that to itself. */
  boolean isFailureMutual() {
    NodeInfo peer = membership.getView().find(diskId);
    return peer != null && peer.problems().contains(Problem.PEER_UNREACHABLE) && !isPeerAtFault();
  }

  String getPeerRack() {
    NodeInfo peer = membership.getView().find(diskId);
    return peer == null ? "" : peer.rack();
  }

  String describeFailure() {
    NodeInfo peer = membership.getView().find(diskId);
    return "peer=%s, lastFailure=%s"
        .formatted(
            peer == null ? Long.toHexString(diskId) : peer.name() + " at " + peer.address(),
            links.getLink(diskId).getFailureReason());
  }
}
