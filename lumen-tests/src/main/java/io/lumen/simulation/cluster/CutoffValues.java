package io.lumen.simulation.cluster;

import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Positions;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import io.lumen.ring.ReplicaSet;
import io.lumen.storage.ApplyHook;
import io.lumen.storage.RecordStore;
import io.lumen.storage.WriteResult;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;

/**
 * Records which homes have taken or rejected each value beside an unclosed cut-off. It observes the
 * input of each store's {@link ApplyHook}, and so sees writes, write-backs and copies alike.
 */
final class CutoffValues {
  private record Value(ByteBuffer key, KeyVersion version, long valueHash, long cutoffTime) {}

  /** What the homes have done with one value whose time is not after one cut-off's. */
  static final class Homes {
    /** They have stored it, or have got it after a higher version. */
    final Set<Long> holderDiskIds = new HashSet<>();

    /** They have durably preferred a value of its version whose time is after the cut-off's. */
    final Set<Long> rejectingDiskIds = new HashSet<>();

    /** Whether any has got it from a writer after a higher version. */
    boolean wasLate;
  }

  private final Set<Long> cutoffTimes;
  private final Set<SimulatedNode> observedNodes = new HashSet<>();
  private final Map<Value, Homes> homesByValue = new HashMap<>();

  /** {@code cutoffTimes} is a view of the times of all cut-offs so far. */
  CutoffValues(Set<Long> cutoffTimes) {
    this.cutoffTimes = cutoffTimes;
  }

  Homes getHomes(long cutoffTime, ByteBuffer buffer, int offset) {
    var value =
        new Value(
            ByteBuffer.wrap(Records.copyKey(buffer, offset)),
            KeyVersion.fromRecord(buffer, offset),
            Records.getValueHash(buffer, offset),
            cutoffTime);
    return homesByValue.computeIfAbsent(value, _ -> new Homes());
  }

  /** Call it after each task of {@code node}. Returns whether that has replaced its hook. */
  boolean observeHook(SimulatedNode node) {
    RecordStore store = node.getContext().store;
    ApplyHook hook = store.getApplyHook();
    if (hook instanceof ObservedHook observed) {
      observed.recordDurableRejections();
      return false;
    } else if (hook == null) {
      return observedNodes.remove(node);
    }
    store.setApplyHook(new ObservedHook(node, hook));
    observedNodes.add(node);
    return true;
  }

  /** Counts {@code node} as a holder of its live records, which no hook has seen yet. */
  void inspectLiveRecords(SimulatedNode node, long cutoffTime) {
    RecordStore store = node.getContext().store;
    store.visit(
        0,
        Positions.END,
        (buffer, offset, _) -> {
          if (Meters.isTracked(buffer, offset)) {
            getHomes(cutoffTime, buffer, offset).holderDiskIds.add(node.getDiskId());
          }
        });
  }

  private final class ObservedHook implements ApplyHook {
    private final SimulatedNode node;
    private final ApplyHook delegate;
    private final List<Homes> rejectionsOfBatch = new ArrayList<>();
    private final Queue<PendingRejection> pendingRejections = new ArrayDeque<>();

    private record PendingRejection(Homes homes, long commit) {}

    ObservedHook(SimulatedNode node, ApplyHook delegate) {
      this.node = node;
      this.delegate = delegate;
    }

    @Override
    public boolean separatesTimes(long storedTime, long incomingTime) {
      return delegate.separatesTimes(storedTime, incomingTime);
    }

    @Override
    public int getCopyCount() {
      return delegate.getCopyCount();
    }

    @Override
    public void onApply(
        RecordBatch batch,
        int index,
        int receiveTime,
        long incomingTime,
        ByteBuffer stored,
        int storedOffset,
        WriteResult result,
        boolean isReplacing) {
      long storedTime = Records.getReceiveTime(stored, storedOffset);
      for (long time : cutoffTimes) {
        if (storedTime <= time && incomingTime > time && isReplacing) {
          Homes homes = getHomes(time, stored, storedOffset);
          homes.holderDiskIds.add(node.getDiskId());
          recordConflict(homes, batch.getPartition(index), result);
        } else if (storedTime > time && incomingTime <= time && !isReplacing) {
          Homes homes = getHomes(time, batch.getBuffer(), batch.getOffset(index));
          if (receiveTime != 0
              && (result == WriteResult.SUPERSEDED || result == WriteResult.STALE_GENERATION)) {
            homes.holderDiskIds.add(node.getDiskId());
            homes.wasLate = true;
          }
          recordConflict(homes, batch.getPartition(index), result);
        }
      }
      delegate.onApply(
          batch, index, receiveTime, incomingTime, stored, storedOffset, result, isReplacing);
    }

    /** A new home has no vote before its copy, and its ring change may be aborted. */
    private void recordConflict(Homes homes, int partition, WriteResult result) {
      ReplicaSet set = node.getContext().currentRing.getReplicaSet(partition);
      if (result == WriteResult.CONFLICT && ReplicaSet.isOldHome(set.findHome(node.getDiskId()))) {
        rejectionsOfBatch.add(homes);
      }
    }

    void recordDurableRejections() {
      long durableCommit = node.getContext().store.getDurableCommit();
      while (!pendingRejections.isEmpty()
          && pendingRejections.element().commit() <= durableCommit) {
        pendingRejections.remove().homes().rejectingDiskIds.add(node.getDiskId());
      }
    }

    @Override
    public void onBatchLogged() {
      delegate.onBatchLogged();
      long commit = node.getContext().store.getPendingCommit();
      rejectionsOfBatch.forEach(it -> pendingRejections.add(new PendingRejection(it, commit)));
      rejectionsOfBatch.clear();
    }
  }
}
