package io.lumen.topology;

import io.lumen.network.Address;
import io.lumen.network.Link;
import io.lumen.network.LinkOwner;
import io.lumen.network.Network;
import io.lumen.peer.Call;
import io.lumen.peer.NodeContext;
import io.lumen.peer.PeerLinks;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Hello;
import io.lumen.protocol.Status;
import io.lumen.protocol.Versions;
import io.lumen.ring.Member;
import io.lumen.ring.PartitionRange;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import io.lumen.ring.RingCodec;
import io.lumen.routing.Topology;
import java.nio.ByteBuffer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Learns, stores and spreads chosen rings.
 *
 * <p>Invariant: a ring takes effect at once, and is written to the log in the same step, so
 * anything that waits for a flush afterwards also waits for the ring.
 */
public final class RingLearner {
  private static final Logger LOG = LoggerFactory.getLogger(RingLearner.class);
  private static final String METADATA_KEY = "ring";
  private static final int MIN_STORING_RACKS = 2;
  private static final long FETCH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long FETCH_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final NodeContext context;
  private final Network network;
  private final PeerLinks links;
  private final Consumer<Ring> listener;
  private long nextFetchNanos;

  /** The commit that makes the ring durable on this node. */
  private long ringCommit;

  /** The racks in which a member has confirmed that it holds the ring durably. */
  private final Set<String> storingRacks = new LinkedHashSet<>();

  private int confirmationRoundCount;
  private @Nullable String versionMismatch;

  public RingLearner(
      NodeContext context, Network network, PeerLinks links, Consumer<Ring> listener) {
    this.context = context;
    this.network = network;
    this.links = links;
    this.listener = listener;
    nextFetchNanos = context.scheduler.getNanos();
  }

  /** Returns why this release is too old to fetch the cluster's ring, or null. */
  @Nullable String getVersionMismatch() {
    return versionMismatch;
  }

  /** Puts the stored ring, if there is one, into effect. */
  public void loadRing() {
    byte[] stored = context.store.getMetadata(METADATA_KEY);
    if (stored != null) {
      applyRing(RingCodec.decode(new ByteSource(stored)));
    }
  }

  /** Adopts a chosen ring if it is of this cluster and newer. */
  public void adoptRing(Ring ring) {
    Ring current = context.currentRing.getRing();
    if (current == null
        || (ring.getClusterId() == current.getClusterId()
            && ring.getEpoch() > current.getEpoch())) {
      context.store.putMetadata(METADATA_KEY, RingCodec.encode(ring));
      ringCommit = context.store.getPendingCommit();
      storingRacks.clear();
      context.committer.requestCommit();
      applyRing(ring);
    }
  }

  private void applyRing(Ring ring) {
    LOG.info(
        "Ring epoch {} is {}: featureLevel={}, memberCount={}, changes={}",
        ring.getEpoch(),
        ring.getKind(),
        ring.getFeatureLevel(),
        ring.getMembers().size(),
        ring.getMembers().stream()
            .filter(member -> member.transition() != Member.Transition.NONE)
            .map(member -> member.name() + " " + member.transition())
            .toList());
    context.currentRing.setRing(ring, context.getDiskId());
    listener.accept(ring);
    dropForeignPartitions(ring);
  }

  /** A node outside the ring keeps its records: a recovery may need them. */
  private void dropForeignPartitions(Ring ring) {
    if (ring.getKind() == Ring.Kind.RECOVERY || context.currentRing.findSelf() == null) {
      return;
    }
    for (ReplicaSet set : ring.getReplicaSets()) {
      if (set.findHome(context.getDiskId()) < 0) {
        for (PartitionRange range : set.ranges()) {
          for (int partition = range.first(); partition <= range.last(); partition++) {
            context.store.dropPartition(partition);
          }
        }
      }
    }
  }

  /** Adopts a ring that this node has just seen chosen, and sends it to the members. */
  void announceRing(Ring ring) {
    Set<Long> recipients = new LinkedHashSet<>();
    ring.getMembers().forEach(member -> recipients.add(member.diskId()));
    Ring previous = context.currentRing.getRing();
    if (previous != null) {
      previous.getMembers().forEach(member -> recipients.add(member.diskId()));
    }
    recipients.remove(context.getDiskId());
    ByteBuffer body = ByteBuffer.wrap(RingCodec.encode(ring));
    adoptRing(ring);
    // A lost announcement does no harm: gossip carries the epoch, and the node then fetches it.
    recipients.forEach(
        diskId -> links.call(diskId, FrameType.ANNOUNCE_RING, body, (link, reply) -> {}));
  }

  /**
   * Returns whether members in two racks hold the ring durably; if not, asks one member of each
   * other rack. Until then a removed node must keep running: if the ring were forgotten, choosing
   * it again could need that node's vote.
   */
  public boolean checkRingStored() {
    Ring ring = context.currentRing.getRing();
    if (ring == null || storingRacks.size() >= MIN_STORING_RACKS) {
      return ring != null;
    }
    ByteBuffer body = ByteBuffer.wrap(RingCodec.encode(ring));
    confirmationRoundCount++;
    for (String rack : ring.getRacks()) {
      if (!storingRacks.contains(rack)) {
        List<Member> members =
            ring.getMembers().stream().filter(it -> it.rack().equals(rack)).toList();
        links.call(
            members.get(Math.floorMod(confirmationRoundCount, members.size())).diskId(),
            FrameType.ANNOUNCE_RING,
            body,
            (link, reply) -> {
              if (reply != null
                  && reply.status() == Status.OK
                  && context.currentRing.getEpoch() == ring.getEpoch()) {
                storingRacks.add(rack);
              }
            });
      }
    }
    return false;
  }

  /** Replies OK if this node already holds that ring, or a later one, durably. */
  public void handleAnnouncement(Call call, Frame frame) {
    adoptRing(RingCodec.decode(new ByteSource(frame.body())));
    call.reply(context.committer.getDurableCommit() >= ringCommit ? Status.OK : Status.UNAVAILABLE);
  }

  public void handleGetTopology(Call call, Frame frame) {
    Ring ring = context.currentRing.getRing();
    if (ring == null) {
      call.refuse("the node has no ring yet; a new cluster needs 'lumen init'");
    } else {
      call.reply(Topology.encode(ring, context.directory, frame.epoch()));
    }
  }

  /** Fetches the ring from a node that has a newer one, unless a fetch has just begun. */
  public void fetchRing(Address address) {
    long nowNanos = context.scheduler.getNanos();
    if (nowNanos - nextFetchNanos < 0) {
      return;
    }
    nextFetchNanos = nowNanos + FETCH_INTERVAL_NANOS;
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
            FETCH_TIMEOUT_NANOS,
            (link, reply) -> {
              if (reply != null && reply.status() == Status.OK) {
                nextFetchNanos = context.scheduler.getNanos();
                adoptRing(Topology.decode(reply.body(), known).ring());
              }
            });
  }
}
