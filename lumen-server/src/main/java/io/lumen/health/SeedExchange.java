package io.lumen.health;

import io.lumen.membership.Membership;
import io.lumen.network.Address;
import io.lumen.network.Link;
import io.lumen.network.LinkOwner;
import io.lumen.network.Network;
import io.lumen.network.Scheduler;
import io.lumen.peer.Call;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Status;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Asks the seeds for their node records over TCP, while this node's table is incomplete. It also
 * carries the lease requests that get no answer by UDP.
 *
 * <p>All of a node's datagrams to one address are one flow for connection tracking. So a load
 * balancer keeps its first backend, which may be the sender, and a NAT keeps the internal address
 * of an earlier run. Each request here is a new connection, and its answer returns on it.
 *
 * <p>The request is a GOSSIP frame after a handshake without a disk ID, which only nodes that
 * support feature level 4 send. An earlier release replies with no datagram, and answers by UDP.
 */
final class SeedExchange {
  private final Scheduler scheduler;
  private final Network network;
  private final Membership membership;

  SeedExchange(Scheduler scheduler, Network network, Membership membership) {
    this.scheduler = scheduler;
    this.network = network;
    this.membership = membership;
  }

  void sendRequests() {
    membership.createSeedRequests(this::sendDatagram);
  }

  /** Called on the heartbeat thread. */
  void sendDatagram(Address destination, ByteBuffer datagram) {
    ByteBuffer body = GossipTunnel.copyBuffer(datagram);
    scheduler.execute(() -> sendRequest(destination, body));
  }

  private void sendRequest(Address seed, ByteBuffer body) {
    new Link(scheduler, network, LinkOwner.ANONYMOUS, Link.ANY_DISK)
        .callOnce(
            seed,
            FrameType.GOSSIP,
            body,
            Link.REQUEST_TIMEOUT_NANOS,
            (_, reply) -> handleReply(reply));
  }

  private void handleReply(@Nullable Frame reply) {
    if (reply == null || reply.status() != Status.OK) {
      return;
    }
    for (var source = new ByteSource(reply.body()); source.hasRemaining(); ) {
      ByteBuffer datagram = GossipTunnel.copyBuffer(source.getSlice(source.getUnsignedShort()));
      membership.onSeedDatagram(datagram, (_, _) -> {}, () -> {});
    }
  }

  void handleRequest(Call call, ByteBuffer request) {
    var answer = new ByteSink();
    membership.onSeedDatagram(
        request,
        (_, datagram) -> answer.putShort(datagram.remaining()).put(datagram.duplicate()),
        () -> scheduler.execute(() -> call.reply(answer.toBuffer())));
  }
}
