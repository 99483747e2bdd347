package io.lumen.topology;

import io.lumen.network.Address;
import io.lumen.network.Link;
import io.lumen.network.LinkOwner;
import io.lumen.network.Network;
import io.lumen.peer.NodeContext;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Hello;
import io.lumen.protocol.Status;
import io.lumen.protocol.Versions;
import io.lumen.ring.Ring;
import io.lumen.routing.Topology;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Fetches another node's ring, on a connection of its own, since this node may have no ring yet.
 */
final class RingFetcher {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Receives a ring and the disk that supplied it. */
  interface Listener {
    void onRingFetched(Ring ring, long sourceDiskId);
  }

  private final NodeContext context;
  private final Network network;
  private final Listener listener;
  private @Nullable String versionMismatch;

  RingFetcher(NodeContext context, Network network, Listener listener) {
    this.context = context;
    this.network = network;
    this.listener = listener;
  }

  /** Returns why this release is too old to fetch the cluster's ring, or null. */
  @Nullable String getVersionMismatch() {
    return versionMismatch;
  }

  void fetchRing(Address address) {
    Ring known = context.currentRing.getRing();
    var owner =
        new LinkOwner() {
          @Override
          public Hello getHello() {
            return Hello.forClient(known == null ? 0 : known.getClusterId(), context.getVersions());
          }

          @Override
          public void onVersionMismatch(Versions remote) {
            Versions own = context.getVersions();
            if (own.isTooOldFor(remote)) {
              versionMismatch = own.describeMismatch("this node", remote, address.toString());
            }
          }

          @Override
          public int getEpoch() {
            return known == null ? 0 : known.getEpoch();
          }
        };
    new Link(context.scheduler, network, owner, Link.ANY_DISK)
        .callOnce(
            address,
            FrameType.GET_TOPOLOGY,
            Frame.EMPTY_BODY,
            TIMEOUT_NANOS,
            (link, reply) -> {
              Hello source = link.getRemoteHello();
              if (reply != null && reply.status() == Status.OK && source != null) {
                listener.onRingFetched(
                    Topology.decode(reply.body(), known).ring(), source.diskId());
              }
            });
  }
}
