package io.lumen.peer;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Versions;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import io.lumen.storage.RecordStore;
import java.util.Arrays;

/**
 * Postpones the erasure that a ring change requires until a key is deleted. After such a change,
 * the log can have values whose deletes no co-replica will report. See
 * journal/decisions/deferred-erasure.md.
 *
 * <p>Invariant: the <em>delete epoch</em> is at least the ring epoch in which any known delete was
 * stored. Gossip spreads its maximum to all nodes, so it outlives the homes of that delete.
 */
public final class DeferredErasure {
  private static final String METADATA_KEY = "deferred-erasure";
  private static final int FIRST_EPOCH = 1;
  private static final int NO_EPOCH = Integer.MAX_VALUE;

  private final RecordStore store;
  private final CurrentRing currentRing;
  private int deleteEpoch;

  /** The last commit with a delete that {@link #deleteEpoch} includes. */
  private long deleteCommit;

  /** An erasure was requested for each earlier epoch's delete of a value in this log. */
  private int coveredEpoch = FIRST_EPOCH;

  /** The delete epoch from which an erasure is due. */
  private int dueEpoch = NO_EPOCH;

  private byte[] storedState;

  DeferredErasure(RecordStore store, CurrentRing currentRing) {
    this.store = store;
    this.currentRing = currentRing;
    byte[] stored = store.getMetadata(METADATA_KEY);
    if (stored != null) {
      var source = new ByteSource(stored);
      deleteEpoch = source.getInt();
      deleteCommit = source.getLong();
      coveredEpoch = source.getInt();
      dueEpoch = source.getInt();
    }
    storedState = encodeState();
  }

  /**
   * Merges {@code gossipedEpoch} and this node's deletes into the delete epoch, and returns it.
   * Below feature level 4 and in a recovery, deletes can be unknown, so each such epoch counts.
   */
  public int updateDeleteEpoch(int gossipedEpoch) {
    Ring ring = currentRing.getRing();
    if (ring != null) {
      if (store.getLastDeleteCommit() > deleteCommit
          || ring.getFeatureLevel() < Versions.GENERATION_LEVEL
          || ring.getKind() == Ring.Kind.RECOVERY) {
        deleteCommit = store.getLastDeleteCommit();
        deleteEpoch = Math.max(deleteEpoch, ring.getEpoch());
      }
      deleteEpoch = Math.max(deleteEpoch, gossipedEpoch);
      applyState();
    }
    return deleteEpoch;
  }

  /**
   * Reports that this node has covered the deletes which all its co-replicas had stored when each
   * had {@code epoch} or a later one. A new home can copy a value that was deleted at any time.
   */
  public void setCoveredEpoch(int epoch) {
    coveredEpoch = isNewHome() ? FIRST_EPOCH : Math.max(coveredEpoch, epoch);
    applyState();
  }

  public void onRingChanged() {
    setCoveredEpoch(coveredEpoch);
    updateDeleteEpoch(0);
  }

  /** Requests an erasure as soon as any node has stored a delete that is not covered now. */
  public void deferErasure() {
    dueEpoch = Math.min(dueEpoch, coveredEpoch);
    applyState();
  }

  private boolean isNewHome() {
    return currentRing.getOwnSets().stream()
        .anyMatch(set -> !ReplicaSet.isOldHome(set.findHome(store.getDiskId())));
  }

  /** Requests a due erasure, and adds a changed state to the next commit. */
  private void applyState() {
    if (deleteEpoch >= dueEpoch) {
      dueEpoch = NO_EPOCH;
      store.requestErasure();
    }
    byte[] state = encodeState();
    if (!Arrays.equals(state, storedState)) {
      storedState = state;
      store.putMetadata(METADATA_KEY, state);
    }
  }

  private byte[] encodeState() {
    var sink = new ByteSink().putInt(deleteEpoch).putLong(deleteCommit);
    return sink.putInt(coveredEpoch).putInt(dueEpoch).toArray();
  }
}
