package io.lumen.health;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.membership.Membership;
import io.lumen.membership.NodeInfo;
import io.lumen.membership.NodeState;
import io.lumen.membership.Problem;
import io.lumen.network.Address;
import io.lumen.peer.Call;
import io.lumen.peer.NodeContext;
import io.lumen.peer.PeerLinks;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Status;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;

/**
 * Also sends membership datagrams over TCP, to and from a node that reports {@link
 * Problem#UDP_BLOCKED}. That node stores and votes as usual, and would otherwise be evicted.
 */
public final class GossipTunnel {
  /** A link that is silent for this long gets no datagrams, which bounds its queue. */
  private static final long MAX_SILENCE_NANOS = SECONDS.toNanos(1);

  private final NodeContext context;
  private final Membership membership;
  private final PeerLinks links;
  private final SeedExchange seedExchange;
  private volatile Map<Address, Long> diskIdsByDestination = Map.of();

  GossipTunnel(
      NodeContext context, Membership membership, PeerLinks links, SeedExchange seedExchange) {
    this.seedExchange = seedExchange;
    this.context = context;
    this.membership = membership;
    this.links = links;
  }

  void updateDestinations() {
    boolean isBlocked = membership.getLocalProblems().getProblems().contains(Problem.UDP_BLOCKED);
    Map<Address, Long> diskIds = new HashMap<>();
    for (NodeInfo node : membership.getView().getNodes()) {
      // A replaced disk is DOWN, and may have had the address of its successor.
      if ((isBlocked || node.problems().contains(Problem.UDP_BLOCKED))
          && (node.state() != NodeState.DOWN || !diskIds.containsKey(node.address()))) {
        diskIds.put(node.address(), node.diskId());
      }
    }
    diskIdsByDestination = diskIds;
  }

  /** Called on the heartbeat thread for every datagram that it sends. */
  public void forwardDatagram(Address destination, ByteBuffer datagram) {
    Long diskId = diskIdsByDestination.get(destination);
    if (diskId != null) {
      ByteBuffer body = copyBuffer(datagram);
      context.scheduler.execute(() -> sendFrame(diskId, body));
    }
  }

  /** Sends a request on a connection of its own, on which the answer returns. */
  public void sendRequestOverTcp(Address destination, ByteBuffer datagram) {
    seedExchange.sendDatagram(destination, datagram);
  }

  private void sendFrame(long diskId, ByteBuffer body) {
    if (links.checkReachable(diskId)
        && links.getLink(diskId).getSilenceNanos(context.scheduler.getNanos())
            < MAX_SILENCE_NANOS) {
      links.call(diskId, FrameType.GOSSIP, body, (_, _) -> {});
    }
  }

  /** Handles GOSSIP. */
  public void handleGossip(Call call, Frame frame) {
    ByteBuffer datagram = copyBuffer(frame.body());
    if (call.caller().getDiskId() == 0) {
      seedExchange.handleRequest(call, datagram);
    } else {
      membership.onTunneledDatagram(datagram);
      call.replyPaced(Status.OK);
    }
  }

  static ByteBuffer copyBuffer(ByteBuffer buffer) {
    return new ByteSink(buffer.remaining()).put(buffer.duplicate()).toBuffer();
  }
}
