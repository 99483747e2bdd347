package io.lumen.peer;

import io.lumen.membership.MembershipView;
import io.lumen.membership.NodeInfo;
import io.lumen.membership.NodeState;
import io.lumen.membership.TopologyReport;
import io.lumen.metrics.NodeStatistics;
import io.lumen.network.Pacer;
import io.lumen.network.Scheduler;
import io.lumen.protocol.Versions;
import io.lumen.ring.Member;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import io.lumen.storage.RecordStore;
import io.lumen.storage.StorageException;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;

/** What nearly all state machines of one run need. It has no state or rule of its own. */
public final class NodeContext {
  public final Scheduler scheduler;
  public final RecordStore store;
  public final Committer committer;
  public final Pacer pacer;
  public final Credits credits;
  public final StepQueue steps;
  public final NodeStatistics statistics = new NodeStatistics();
  public final CopyCounts copyCounts;
  public final CurrentRing currentRing = new CurrentRing();
  public final GossipDirectory directory;
  public final PeerClocks clocks;
  public final DeferredErasure deferredErasure;
  public final Watermarks watermarks;

  /** The watermarks of the pulls that compare keyed fingerprints, and trust no digest. */
  public final Watermarks keyedWatermarks;

  public final long runId;
  private final int supportedFeatureLevel;

  public NodeContext(
      Scheduler scheduler,
      RecordStore store,
      Pacer pacer,
      long minCommitIntervalNanos,
      long runId,
      int supportedFeatureLevel,
      Supplier<MembershipView> viewSupplier) {
    checkNoSeals(store);
    this.scheduler = scheduler;
    this.store = store;
    this.runId = runId;
    this.supportedFeatureLevel = supportedFeatureLevel;
    directory = new GossipDirectory(currentRing, viewSupplier);
    this.pacer = pacer;
    steps = new StepQueue(scheduler, store::getRecordCount, store.getScanThreadCount());
    deferredErasure = new DeferredErasure(store, currentRing);
    clocks = new PeerClocks(scheduler, store);
    store.setArrivalClock(clocks::getArrivalUnixMillis);
    watermarks = new Watermarks(store, "watermarks");
    keyedWatermarks = new Watermarks(store, "keyed-watermarks");

    committer =
        new Committer(
            scheduler, store, pacer, minCommitIntervalNanos, statistics.commitLatencyMicros);
    copyCounts = new CopyCounts();
    credits = new Credits(scheduler, committer.queueTime, store.getCommitBufferBytes());
  }

  /** A node that ignored its seal could acknowledge a write that the pending reset then erases. */
  private static void checkNoSeals(RecordStore store) {
    byte[] seals = store.getMetadata("seals");
    if (seals != null && seals.length > 0) {
      throw new StorageException(
          "The data directory holds an unfinished reset of release 0.3.0. Run release 0.4.0 on this"
              + " node and its peers for a minute, and then upgrade again: sealBytes="
              + seals.length);
    }
  }

  /** Forgets a partition and its watermarks, and erases its records. */
  public void dropPartition(int partition) {
    if (removePartition(partition)) {
      store.requestErasure();
    }
  }

  /** Like {@link #dropPartition}, but erases the records only once a key is deleted. */
  public void handOverPartition(int partition) {
    if (removePartition(partition)) {
      deferredErasure.deferErasure();
    }
  }

  /** Returns whether it had records. Nothing else may drop a partition from the store. */
  private boolean removePartition(int partition) {
    watermarks.removePartition(partition);
    keyedWatermarks.removePartition(partition);
    return store.dropPartition(partition);
  }

  public boolean hasRecords(ReplicaSet set) {
    return set.ranges().stream()
        .anyMatch(it -> store.countRecords(it.getStartPosition(), it.getEndPosition()) > 0);
  }

  /** Returns whether the store has records of a replica set of which this node is no home. */
  public boolean hasRecordsOfOtherHomes(Ring ring) {
    return ring.getReplicaSets().stream()
        .anyMatch(set -> set.findHome(getDiskId()) < 0 && hasRecords(set));
  }

  /** Returns whether the ring may have a member with this node's name, on any disk. */
  public boolean hasMemberWithOwnName() {
    Ring ring = currentRing.getRing();
    NodeInfo node = directory.getView().find(getDiskId());
    return ring != null && (node == null || ring.findMember(node.name()) != null);
  }

  public long getDiskId() {
    return store.getDiskId();
  }

  public Versions getVersions() {
    return Versions.CURRENT.withFeatureLevels(supportedFeatureLevel, currentRing.getFeatureLevel());
  }

  /**
   * Returns the lowest level that a member reports, or 0 if one is down or unverified. Such a
   * member does not count if it leaves the ring, because that change can need a conflict marker.
   */
  public int findCommonLevel(Ring ring, ToIntFunction<TopologyReport> levelGetter) {
    int level = Integer.MAX_VALUE;
    for (Member member : ring.getMembers()) {
      NodeInfo node = directory.getView().find(member.diskId());
      if (node != null && node.state() != NodeState.DOWN && node.report().isVerified()) {
        level = Math.min(level, levelGetter.applyAsInt(node.report()));
      } else if (!member.isLeaving()) {
        return 0;
      }
    }
    return level == Integer.MAX_VALUE ? 0 : level;
  }

  /**
   * The level rises only after a ring change, so for a copy it suffices that no member can roll
   * back. Call it only when a marker is needed, because that ends the members' rollback.
   */
  public boolean mayCopyStoreMarkers() {
    Ring ring = Objects.requireNonNull(currentRing.getRing());
    currentRing.recordMarkerRequest();
    return ring.getFeatureLevel() >= Versions.LEVEL_5
        || findCommonLevel(ring, TopologyReport::recordedFeatureLevel) >= Versions.LEVEL_5;
  }
}
