package io.lumen.peer;

import io.lumen.protocol.Frame;
import io.lumen.protocol.Positions;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Status;
import io.lumen.ring.PartitionRange;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;

/** Admits a request only if its sender and this node agree on the homes of its partitions. */
public final class EpochFence {
  private final NodeContext context;

  public EpochFence(NodeContext context) {
    this.context = context;
  }

  /** Returns OK only if both sides have the same homes for the partition, and this node is one. */
  public Status checkPartition(int senderEpoch, int requiredEpoch, int partition) {
    return checkPartition(senderEpoch, requiredEpoch, partition, true);
  }

  private Status checkPartition(
      int senderEpoch, int requiredEpoch, int partition, boolean requiresHome) {
    if (context.currentRing.getRing() == null || !hasAdoptedEpoch(requiredEpoch)) {
      return Status.UNKNOWN_EPOCH;
    }
    ReplicaSet set = context.currentRing.getReplicaSet(partition);
    boolean isStale = set.hasChangedSince(senderEpoch);
    return isStale || (requiresHome && set.findHome(context.getDiskId()) < 0)
        ? Status.STALE_EPOCH
        : Status.OK;
  }

  private boolean hasAdoptedEpoch(int epoch) {
    return context.currentRing.getEpoch() >= epoch;
  }

  /** Checks a non-empty batch, whose records must share one replica set. */
  public Status checkBatch(int senderEpoch, int requiredEpoch, RecordBatch batch) {
    Status status = checkPartition(senderEpoch, requiredEpoch, batch.getPartition(0));
    Ring ring = context.currentRing.getRing();
    if (status != Status.OK || ring == null) {
      return status;
    }
    int setIndex = ring.getReplicaSetIndex(batch.getPartition(0));
    for (int index = 1; index < batch.getCount(); index++) {
      if (ring.getReplicaSetIndex(batch.getPartition(index)) != setIndex) {
        return Status.STALE_EPOCH;
      }
    }
    return Status.OK;
  }

  /** Checks an interval of positions, which must lie in one replica set. */
  public Status checkInterval(Frame request, long from, long to) {
    return checkInterval(request, from, to, true);
  }

  /** The same for a pull. In a recovery, its source need not be a home. */
  public Status checkPulledInterval(Frame request, long from, long to) {
    Ring ring = context.currentRing.getRing();
    return checkInterval(request, from, to, ring == null || ring.getKind() != Ring.Kind.RECOVERY);
  }

  private Status checkInterval(Frame request, long from, long to, boolean requiresHome) {
    Positions.checkInterval(from, to);
    int first = Positions.getPartition(from);
    Status status = checkPartition(request.epoch(), request.requiredEpoch(), first, requiresHome);
    if (status != Status.OK) {
      return status;
    }
    for (PartitionRange range : context.currentRing.getReplicaSet(first).ranges()) {
      if (from >= range.getStartPosition() && to <= range.getEndPosition()) {
        return Status.OK;
      }
    }
    return Status.STALE_EPOCH;
  }
}
