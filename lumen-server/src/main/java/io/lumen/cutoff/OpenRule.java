package io.lumen.cutoff;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import io.lumen.storage.ApplyHook;
import io.lumen.storage.KeySpaces;
import io.lumen.storage.WriteResult;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.ObjIntConsumer;

/**
 * Keeps the open answers of the unclosed cut-offs from falling. Of the stored and the incoming
 * version of a key, one stays live. If its time is after a cut-off's, and the other's is not, the
 * other enters that cut-off's open space, in the same commit, unless it is an incoming copy. If
 * they are two values of one version, that version enters the conflict space.
 */
final class OpenRule implements ApplyHook {
  private static final int MAX_RETAINED_SINK_BYTES = 1 << 20;

  private final List<LocalCutoff> cutoffs;
  private final KeySpaces spaces;
  private final ObjIntConsumer<LocalCutoff> capacityListener;
  private final long[] times;

  private final List<PendingRecords> pendingRecords;

  /** What the current batch adds to the spaces of one cut-off. */
  private record PendingRecords(ByteSink replaced, ByteSink superseded, ByteSink conflicts) {}

  /** {@code capacityListener} receives a cut-off whose records did not fit, and their size. */
  OpenRule(
      List<LocalCutoff> cutoffs, KeySpaces spaces, ObjIntConsumer<LocalCutoff> capacityListener) {
    this.cutoffs = cutoffs;
    this.spaces = spaces;
    this.capacityListener = capacityListener;
    times = cutoffs.stream().mapToLong(local -> local.cutoff.time()).toArray();
    pendingRecords =
        cutoffs.stream()
            .map(_ -> new PendingRecords(new ByteSink(), new ByteSink(), new ByteSink()))
            .toList();
  }

  @Override
  public boolean separatesTimes(long storedTime, long incomingTime) {
    for (long time : times) {
      if ((storedTime > time) != (incomingTime > time)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public int getCopyCount() {
    return times.length;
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
    long liveTime = isReplacing ? incomingTime : storedTime;
    long otherTime = isReplacing ? storedTime : incomingTime;
    for (int cutoffIndex = 0; cutoffIndex < times.length; cutoffIndex++) {
      if (liveTime <= times[cutoffIndex] || otherTime > times[cutoffIndex]) {
        continue;
      }
      PendingRecords pending = pendingRecords.get(cutoffIndex);
      if (result == WriteResult.CONFLICT) {
        addConflictVersion(pending.conflicts(), stored, storedOffset);
      }
      if (isReplacing) {
        addReplacedRecord(pending.replaced(), stored, storedOffset);
      } else if (isClientWrite(receiveTime) && !isRejected(result)) {
        addSupersededRecord(pending.superseded(), batch, index, receiveTime);
      }
    }
  }

  /** A copy acknowledges no write, and could give a losing value its second vote. */
  private static boolean isClientWrite(int receiveTime) {
    return receiveTime != 0;
  }

  /** A stored value that loses a conflict is kept nevertheless, as it has replaced a lower one. */
  private static boolean isRejected(WriteResult result) {
    return result == WriteResult.CONFLICT || result == WriteResult.GENERATION_ABOVE_LIMIT;
  }

  private static void addConflictVersion(ByteSink sink, ByteBuffer stored, int offset) {
    Records.appendCopy(sink, stored, offset);
  }

  private static void addReplacedRecord(ByteSink sink, ByteBuffer stored, int offset) {
    Records.appendCopy(sink, stored, offset);
  }

  private static void addSupersededRecord(
      ByteSink sink, RecordBatch batch, int index, int receiveTime) {
    int offset = sink.getSize();
    Records.appendCopy(sink, batch.getBuffer(), batch.getOffset(index));
    Records.stampArrival(sink.getBuffer(), offset, receiveTime);
  }

  @Override
  public void onBatchLogged() {
    for (int cutoffIndex = 0; cutoffIndex < times.length; cutoffIndex++) {
      LocalCutoff local = cutoffs.get(cutoffIndex);
      PendingRecords pending = pendingRecords.get(cutoffIndex);
      flushRecords(local, local.getOpenSpaceId(), pending.replaced(), true);
      flushRecords(local, local.getOpenSpaceId(), pending.superseded(), false);
      flushRecords(local, local.getConflictSpaceId(), pending.conflicts(), false);
    }
  }

  /** Every reporting meter replaces a record within one period, so those are inserted later. */
  private void flushRecords(LocalCutoff local, int spaceId, ByteSink sink, boolean isDeferred) {
    if (sink.getSize() > 0 && local.hasOpenSpace()) {
      if (!spaces.canJoinOpenCommit(sink.getSize())) {
        capacityListener.accept(local, sink.getSize());
      } else if (isDeferred) {
        spaces.appendRecords(spaceId, sink.toBuffer());
      } else {
        spaces.mergeRecords(spaceId, sink.toBuffer());
      }
    }
    if (sink.getSize() > MAX_RETAINED_SINK_BYTES) {
      sink.release();
    }
    sink.clear();
  }
}
