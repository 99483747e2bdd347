package io.lumen.membership;

import io.lumen.membership.Peer.Assessment;
import io.lumen.network.Scheduler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Every known node by disk ID, with the digests that gossip compares and the published view.
 *
 * <p>Invariant: each bucket digest is the XOR of its records' digests. No work is proportional to
 * the node count unless something changed.
 *
 * <p>Only {@link #find}, {@link #getView} and {@link #getDownVerdictCount} are thread-safe.
 */
final class NodeTable {
  static final int BUCKET_COUNT = 128;

  private static final Logger LOG = LoggerFactory.getLogger(Membership.class);
  private static final Assessment NOT_HEARD_OF =
      new Assessment(
          NodeState.SUSPECT, "a ring member that was not heard of since this start", true);

  private final Scheduler scheduler;
  private final MembershipListener listener;
  private final NavigableMap<Long, Peer> peers = new TreeMap<>();
  private final Map<Long, Peer> peersByDiskId = new ConcurrentHashMap<>();
  private final MembershipView.Builder viewBuilder = new MembershipView.Builder();
  private final Set<Peer> downPeers = new LinkedHashSet<>();
  private final long[] bucketDigests = new long[BUCKET_COUNT];
  private final AtomicLong downVerdictCount = new AtomicLong();
  private long viewDigest;
  private long topologyVersion;
  private @Nullable List<Peer> livePeers;
  private boolean isPublishScheduled = true; // Until the initial view is published.
  private volatile MembershipView view = viewBuilder.build();

  NodeTable(Scheduler scheduler, MembershipListener listener) {
    this.scheduler = scheduler;
    this.listener = listener;
  }

  /** Publishes the view without calling the listener. Call it once after the initial entries. */
  void publishView() {
    isPublishScheduled = false;
    view = viewBuilder.build();
  }

  static int getBucket(long diskId) {
    return Math.floorMod(diskId, BUCKET_COUNT);
  }

  @Nullable Peer find(long diskId) {
    return peersByDiskId.get(diskId);
  }

  NavigableMap<Long, Peer> getPeers() {
    return peers;
  }

  /** Returns the nodes that have an address and are not DOWN, this one included. */
  List<Peer> getLivePeers() {
    if (livePeers == null) {
      livePeers =
          peers.values().stream()
              .filter(peer -> !peer.record.isDown() && !peer.record.isPlaceholder())
              .toList();
    }
    return livePeers;
  }

  Set<Peer> getDownPeers() {
    return downPeers;
  }

  MembershipView getView() {
    return view;
  }

  long getDownVerdictCount() {
    return downVerdictCount.get();
  }

  long getViewDigest() {
    return viewDigest;
  }

  List<Integer> getBucketDigests() {
    return Arrays.stream(bucketDigests).mapToObj(Long::hashCode).toList();
  }

  /** Returns a number that changes when a node appears, disappears, or enters or leaves DOWN. */
  long getTopologyVersion() {
    return topologyVersion;
  }

  /** Stores the record, whatever was there before. */
  Peer put(NodeRecord record) {
    Peer peer = peersByDiskId.get(record.diskId());
    if (peer == null) {
      peer = new Peer(record);
      peers.put(record.diskId(), peer);
      peersByDiskId.put(record.diskId(), peer);
      changeTopology();
    } else {
      NodeRecord previous = peer.record;
      toggleDigest(previous);
      peer.record = record;
      if (previous.isDown() != record.isDown() || previous.isPlaceholder()) {
        peer.assessment = null;
        changeTopology();
      }
    }
    peer.witnessVote(record);
    toggleDigest(record);
    if (record.isDown()) {
      downPeers.add(peer);
    } else {
      downPeers.remove(peer);
    }
    refreshInfo(peer);
    return peer;
  }

  void setAssessment(Peer peer, @Nullable Assessment assessment) {
    // An observation can outlive its entry until the next tick, and must not bring it back.
    if (!Objects.equals(peer.assessment, assessment) && find(peer.record.diskId()) == peer) {
      peer.assessment = assessment;
      refreshInfo(peer);
    }
  }

  void countDownVerdict() {
    downVerdictCount.incrementAndGet();
  }

  /** Forgets the nodes that match and have been DOWN since before {@code cutoffNanos}. */
  void forgetDownPeers(long cutoffNanos, Predicate<Peer> isForgettable) {
    for (Peer peer : new ArrayList<>(downPeers)) {
      if (getInfo(peer).stateSinceNanos() - cutoffNanos < 0 && isForgettable.test(peer)) {
        LOG.info("Forgot node {}, which is DOWN and not in the ring", peer.record.name());
        remove(peer);
      }
    }
  }

  void remove(Peer peer) {
    peers.remove(peer.record.diskId());
    peersByDiskId.remove(peer.record.diskId());
    viewBuilder.remove(getInfo(peer));
    downPeers.remove(peer);
    toggleDigest(peer.record);
    changeTopology();
    schedulePublish();
  }

  private void changeTopology() {
    topologyVersion++;
    livePeers = null;
  }

  private void toggleDigest(NodeRecord record) {
    long digest = record.computeDigest();
    bucketDigests[getBucket(record.diskId())] ^= digest;
    viewDigest ^= digest;
  }

  private void refreshInfo(Peer peer) {
    NodeRecord record = peer.record;
    NodeInfo previous = peer.info;
    Assessment assessment = resolveState(peer);
    boolean isSameState = previous != null && previous.state() == assessment.state();
    NodeInfo info =
        new NodeInfo(
            record.name(),
            record.rack(),
            record.diskId(),
            record.runId(),
            record.address(),
            assessment.state(),
            record.voting(),
            record.copiedEpoch(),
            record.report(),
            isSameState ? getInfo(peer).stateSinceNanos() : scheduler.getNanos(),
            record.status().getDetectionNanos(),
            assessment.evidence(),
            assessment.isSilent(),
            Problem.decodeMask(record.problemMask()));
    if (info.equals(previous)) {
      return;
    }
    peer.info = info;
    viewBuilder.put(info);
    // Discovering a live node is not logged: it would be 1,000 lines at every start.
    if (previous != null && !isSameState && (previous.hasAddress() || record.isDown())) {
      LOG.info(
          "Node {} (diskId={}) is {}, was {}: {}",
          info.name(),
          Long.toHexString(info.diskId()),
          info.state(),
          previous.state(),
          info.evidence());
    }
    schedulePublish();
  }

  private Assessment resolveState(Peer peer) {
    NodeRecord record = peer.record;
    if (!record.isDown() && record.isPlaceholder()) {
      return NOT_HEARD_OF;
    }
    for (Problem problem : Problem.decodeMask(record.problemMask())) {
      if (!record.isDown() && problem.causesSlowState()) {
        boolean isSilent = peer.assessment != null && peer.assessment.isSilent();
        return new Assessment(NodeState.SLOW, problem.getCause(), isSilent);
      }
    }
    if (!record.isDown() && peer.assessment != null) {
      return peer.assessment;
    }
    String evidence =
        record.isPlaceholder() ? NOT_HEARD_OF.evidence() : record.status().description;
    Peer accuser = record.isAccusation() ? find(record.accuserDiskId()) : null;
    if (accuser != null) {
      evidence += " (verdict of " + accuser.record.name() + ")";
    }
    return new Assessment(record.status().state, evidence, false);
  }

  /** Publishes once for all the changes of the current task. */
  private void schedulePublish() {
    if (!isPublishScheduled) {
      isPublishScheduled = true;
      scheduler.execute(
          () -> {
            publishView();
            listener.onViewChanged();
          });
    }
  }

  private static NodeInfo getInfo(Peer peer) {
    return Objects.requireNonNull(peer.info);
  }
}
