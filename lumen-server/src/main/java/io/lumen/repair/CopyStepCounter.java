package io.lumen.repair;

import io.lumen.peer.NodeContext;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;

/**
 * The count of a copy's steps, which the other members watch for progress.
 *
 * <p>Invariant: a run continues from the count of the last step that got further than any before
 * it. So a copy that advances in each run raises the count, and one that only repeats itself does
 * not.
 */
final class CopyStepCounter {
  private static final String METADATA_KEY = "copy-progress";

  private final NodeContext context;
  private int stepCount;
  private int epoch;
  private double lowestPendingCount;

  CopyStepCounter(NodeContext context) {
    this.context = context;
    byte[] stored = context.store.getMetadata(METADATA_KEY);
    if (stored != null) {
      var source = new ByteSource(stored);
      stepCount = source.getInt();
      epoch = source.getInt();
      lowestPendingCount = Double.longBitsToDouble(source.getLong());
    }
  }

  int getStepCount() {
    return stepCount;
  }

  /** {@code pendingCount} is the work that remains after the step, in partitions. */
  void recordStep(double pendingCount) {
    stepCount++;
    if (epoch != context.currentRing.getEpoch() || pendingCount < lowestPendingCount) {
      epoch = context.currentRing.getEpoch();
      lowestPendingCount = pendingCount;
      var sink = new ByteSink().putInt(stepCount).putInt(epoch);
      sink.putLong(Double.doubleToLongBits(pendingCount));
      context.store.putMetadata(METADATA_KEY, sink.toArray());
      context.committer.requestCommit();
    }
  }
}
