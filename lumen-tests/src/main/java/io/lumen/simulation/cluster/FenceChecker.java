package io.lumen.simulation.cluster;

import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.RecordBatch;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import java.util.List;

/**
 * Checks the epoch fence of parallel phases. A phase applies each request that it takes, so the
 * node must be a home of its keys, under the same homes as in the sender's ring.
 */
final class FenceChecker {
  private FenceChecker() {}

  /** Call it after the phase that took {@code request}, and before the node's ring can change. */
  static void checkTakenRequest(RingHistory rings, SimulatedNode node, Frame request) {
    Ring ring = node.getRing();
    Ring senderRing = rings.findRing(request.epoch());
    RecordBatch batch =
        request.type() == FrameType.REPLICATE
            ? new RecordBatch().wrapRecords(request.body())
            : new RecordBatch().wrapVersions(request.body());
    for (int index = 0; index < batch.getCount(); index++) {
      int partition = batch.getPartition(index);
      Invariant.EPOCH_FENCE.check(
          ring != null
              && ring.getEpoch() >= request.requiredEpoch()
              && listHomeDiskIds(ring, partition).contains(node.getDiskId())
              && (senderRing == null
                  || listHomeDiskIds(senderRing, partition)
                      .equals(listHomeDiskIds(ring, partition))),
          "%s took %s in a parallel phase under %s: partition=%d, epoch=%d, requiredEpoch=%d",
          node,
          request.type(),
          ring,
          partition,
          request.epoch(),
          request.requiredEpoch());
    }
  }

  private static List<Long> listHomeDiskIds(Ring ring, int partition) {
    return ring.getReplicaSet(partition).homes().stream().map(Member::diskId).toList();
  }
}
