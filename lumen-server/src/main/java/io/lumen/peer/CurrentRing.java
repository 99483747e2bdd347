package io.lumen.peer;

import io.lumen.ring.Member;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The newest ring that this node has adopted, and this node's share of it. */
public final class CurrentRing {
  private @Nullable Ring ring;
  private @Nullable Member self;
  private List<ReplicaSet> ownSets = List.of();
  private boolean hasMarkerRequest;

  /** Replaces the ring; also call it when the disk ID has changed. */
  public void setRing(Ring newRing, long diskId) {
    ring = newRing;
    self = newRing.findMember(diskId);
    ownSets = newRing.findReplicaSets(diskId);
    hasMarkerRequest = false;
  }

  void recordMarkerRequest() {
    hasMarkerRequest = true;
  }

  /** Returns whether a copy of this node has needed a conflict marker in this epoch. */
  public boolean hasMarkerRequest() {
    return hasMarkerRequest;
  }

  public @Nullable Ring getRing() {
    return ring;
  }

  /** Returns the epoch, or 0 before there is a ring; so do the next two methods. */
  public int getEpoch() {
    return ring == null ? 0 : ring.getEpoch();
  }

  public long getClusterId() {
    return ring == null ? 0 : ring.getClusterId();
  }

  public int getFeatureLevel() {
    return ring == null ? 0 : ring.getFeatureLevel();
  }

  /** Returns this node's entry in the ring, or null if it is not a member. */
  public @Nullable Member findSelf() {
    return self;
  }

  /** Returns the replica sets of which this node is an old or a new home. */
  public List<ReplicaSet> getOwnSets() {
    return ownSets;
  }

  /** Returns the replica set of a partition. There must be a ring. */
  public ReplicaSet getReplicaSet(int partition) {
    return Objects.requireNonNull(ring).getReplicaSet(partition);
  }
}
