package io.lumen.topology;

import io.lumen.membership.LocalProblems;
import io.lumen.membership.NodeInfo;
import io.lumen.membership.NodeState;
import io.lumen.network.Address;
import io.lumen.network.Network;
import io.lumen.peer.Call;
import io.lumen.peer.MissingVotes;
import io.lumen.peer.NodeContext;
import io.lumen.peer.PeerLinks;
import io.lumen.peer.VotingState;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Status;
import io.lumen.ring.Member;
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
 * anything that waits for a flush afterwards also waits for the ring. Each adopted ring descends
 * from the one before.
 */
public final class RingLearner {
  private static final Logger LOG = LoggerFactory.getLogger(RingLearner.class);
  static final String METADATA_KEY = "ring";
  private static final int MIN_STORING_RACKS = 2;
  private static final long FETCH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long DURABILITY_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** Spans several heartbeats of the small profile. */
  private static final long NEWER_EPOCH_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** After this many polls a client is refused, and asks a node whose disk may be faster. */
  private static final int MAX_DURABILITY_POLL_COUNT = 50;

  private final NodeContext context;
  private final RingFetcher fetcher;
  private final RingConflicts conflicts;
  private final PartitionDropper dropper;
  private final RecordWriteBack writeBack;
  private final ValueOffers offers;
  private final SuspectRecords suspectRecords;
  private final VotingState voting;
  private final PeerLinks links;
  private final Consumer<Ring> listener;
  private long nextFetchNanos;

  /** The last epoch above this node's that gossip has shown, and when. */
  private int gossipedEpoch;

  private long gossipedEpochNanos;

  /** The commit that makes the ring durable on this node. */
  private long ringCommit;

  /** The racks in which a member has confirmed that it holds the ring durably. */
  private final Set<String> storingRacks = new LinkedHashSet<>();

  private int confirmationRoundCount;

  /** Why this disk must not use the cluster's ring, or null. */
  private @Nullable String ringRefusal;

  public RingLearner(
      NodeContext context,
      VotingState voting,
      Network network,
      PeerLinks links,
      LocalProblems problems,
      SuspectRecords suspectRecords,
      Consumer<Ring> listener) {
    this.context = context;
    fetcher = new RingFetcher(context, network, this::onRingFetched);
    conflicts = new RingConflicts(context, fetcher, problems);
    writeBack = new RecordWriteBack(context, links);
    offers = new ValueOffers(context, links);
    dropper = new PartitionDropper(context, voting, links, writeBack);
    this.suspectRecords = suspectRecords;
    this.voting = voting;
    this.links = links;
    this.listener = listener;
    nextFetchNanos = context.scheduler.getNanos();
  }

  /** Returns why this release is too old to fetch the cluster's ring, or null. */
  @Nullable String getVersionMismatch() {
    return fetcher.getVersionMismatch();
  }

  /** Returns whether the cluster has continued with a ring that this node must not adopt. */
  public boolean isAbandoned() {
    return conflicts.isAbandoned() || ringRefusal != null;
  }

  boolean hasConflictingRing(long diskId) {
    return conflicts.hasConflictingRing(diskId);
  }

  @Nullable String getRingRefusal() {
    return ringRefusal;
  }

  void tick(long nowNanos) {
    conflicts.tick(nowNanos);
    dropper.tick(nowNanos, isAbandoned());
    if (!isAbandoned()) {
      writeBack.resumeSteps();
      offers.startOffers();
    }
  }

  boolean isWriteBackPending() {
    return writeBack.isPending();
  }

  /**
   * Returns whether this node must not receive partitions in a change that follows {@code epoch}:
   * it is outside the ring and must write records back or offer them, or has records and has not
   * adopted that epoch, which may follow a recovery.
   */
  boolean delaysJoin(int epoch) {
    return context.currentRing.getEpoch() < epoch
        ? context.store.getRecordCount() > 0
        : context.currentRing.findSelf() == null && (writeBack.delaysJoin() || offers.delaysJoin());
  }

  /** Puts the stored ring, if there is one, into effect. */
  public void loadRing() {
    byte[] stored = context.store.getMetadata(METADATA_KEY);
    if (stored != null) {
      Ring ring = RingCodec.decode(new ByteSource(stored));
      context.currentRing.setRing(ring, context.getDiskId());
      suspectRecords.repeatUnloggedDrops(ring);
      ringRefusal = suspectRecords.checkRecords(ring);
      applyRing(ring);
    }
  }

  private void adoptRing(Ring ring) {
    Ring current = context.currentRing.getRing();
    if (current == null || (ring.descendsFrom(current) && ring.getEpoch() > current.getEpoch())) {
      if (ringRefusal == null) {
        ringRefusal = suspectRecords.checkRecords(ring);
      }
      if (ringRefusal == null && Eligibility.isReplacedWithoutRecord(context, ring)) {
        ringRefusal = Eligibility.describeReplacedDirectory(context);
      }
      if (ringRefusal != null) {
        // The stored ring is the evidence for the refusal, so it stays for the next start.
        return;
      }
      writeBack.prepareAdoption(ring);
      context.store.putMetadata(METADATA_KEY, RingCodec.encode(ring));
      DirectoryOrigin.recordJoin(context, ring);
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
    MissingVotes.onRingChanged(context);
    writeBack.onRingChanged();
    dropper.onRingChanged(ring);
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
    Ring ring = RingCodec.decode(new ByteSource(frame.body()));
    if (conflicts.checkConflict(ring, call.caller().getDiskId())) {
      call.refuse("the node holds a conflicting ring: epoch=" + context.currentRing.getEpoch());
      return;
    }
    adoptRing(ring);
    call.reply(isRingDurable() && ringRefusal == null ? Status.OK : Status.UNAVAILABLE);
  }

  /** Replies with the members' addresses, and with the ring unless the sender has that epoch. */
  public void handleGetTopology(Call call, Frame frame) {
    Ring ring = context.currentRing.getRing();
    if (ring == null) {
      call.refuse("the node has no ring yet; a new cluster needs 'lumen init'");
    } else if (isAbandoned()) {
      call.refuse("the node holds an abandoned ring: epoch=" + ring.getEpoch());
    } else if (frame.epoch() == ring.getEpoch() || isRingDurable() || !voting.isVerified()) {
      // An unverified disk cannot commit. If all nodes lose its ring, RemoteDirectory leaves it
      // too.
      call.reply(encodeTopology(ring, frame));
    } else {
      replyWhenDurable(call, encodeTopology(ring, frame), ringCommit, MAX_DURABILITY_POLL_COUNT);
    }
  }

  private ByteBuffer encodeTopology(Ring ring, Frame request) {
    var source = new ByteSource(request.body());
    boolean isLivenessRequested = source.hasRemaining() && source.getBoolean();
    return Topology.encode(
        ring,
        context.directory,
        request.epoch(),
        isLivenessRequested ? this::isSuspectOrDown : context.directory::isSuspected);
  }

  private boolean isSuspectOrDown(long diskId) {
    NodeInfo node = context.directory.getView().find(diskId);
    return node == null || node.state() == NodeState.SUSPECT || node.state() == NodeState.DOWN;
  }

  private void replyWhenDurable(Call call, ByteBuffer body, long commit, int remainingPollCount) {
    if (context.committer.getDurableCommit() >= commit) {
      call.reply(body);
    } else if (remainingPollCount == 0) {
      call.refuse("the node has not stored its ring yet");
    } else {
      context.scheduler.schedule(
          DURABILITY_POLL_NANOS,
          () -> replyWhenDurable(call, body, commit, remainingPollCount - 1));
    }
  }

  private boolean isRingDurable() {
    return context.committer.getDurableCommit() >= ringCommit;
  }

  public void onEpochGossiped(Address address, int epoch) {
    if (epoch > context.currentRing.getEpoch() && !conflicts.hasConflictAt(address)) {
      gossipedEpoch = epoch;
      gossipedEpochNanos = context.scheduler.getNanos();
      fetchRing(address);
    }
  }

  /**
   * Returns whether the cluster has a later ring, which this node has not fetched or must not
   * adopt.
   */
  public boolean isRingOutdated() {
    return isAbandoned()
        || (gossipedEpoch > context.currentRing.getEpoch()
            && context.scheduler.getNanos() - gossipedEpochNanos < NEWER_EPOCH_LIFETIME_NANOS);
  }

  /** Fetches the ring from a node that has a newer one, unless a fetch has just begun. */
  public void fetchRing(Address address) {
    long nowNanos = context.scheduler.getNanos();
    if (nowNanos - nextFetchNanos < 0 || conflicts.hasConflictAt(address)) {
      return;
    }
    nextFetchNanos = nowNanos + FETCH_INTERVAL_NANOS;
    fetcher.fetchRing(address);
  }

  private void onRingFetched(Ring ring, long sourceDiskId) {
    Ring own = context.currentRing.getRing();
    if (own != null && conflicts.checkConflict(ring, sourceDiskId)) {
      // The side with the higher epoch fetches nothing, so it learns of the conflict only from
      // this.
      links.call(
          sourceDiskId,
          FrameType.ANNOUNCE_RING,
          ByteBuffer.wrap(RingCodec.encode(own)),
          (link, reply) -> {});
    } else {
      nextFetchNanos = context.scheduler.getNanos();
      adoptRing(ring);
    }
  }
}
