package io.lumen.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lumen.peer.Call;
import io.lumen.peer.EpochFence;
import io.lumen.peer.NodeContext;
import io.lumen.peer.VotingState;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ConflictRule;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import io.lumen.protocol.Status;
import io.lumen.protocol.Versions;
import io.lumen.ring.ReplicaSet;
import io.lumen.storage.Admission;
import io.lumen.storage.NativeRecordBatch;
import io.lumen.storage.WriteResult;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.BitSet;

/**
 * Stores coordinators' writes as one home replica. A write that finds the open commit full waits
 * for the commit in flight, unless its deadline passes or too many bytes are waiting.
 *
 * <p>Invariants: writes are applied in their order of arrival. An acknowledgement is a vote: the
 * write has passed the epoch fence, and is durable. A home that is still catching up stores the
 * records and replies NOT_VOTING; every other status means that nothing was applied.
 */
public final class ReplicaWriter {
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(2);
  private static final int WAITING_OVERHEAD_BYTES = 256;

  private final NodeContext context;
  private final VotingState voting;
  private final EpochFence epochFence;
  private final long maxWaitingBytes;
  private final RecordBatch batch = new NativeRecordBatch();
  private final WriteResult[] results = new WriteResult[RecordBatch.MAX_RECORDS];
  private final ArrayDeque<WaitingWrite> waitingWrites = new ArrayDeque<>();
  private final BitSet sealedIndexes = new BitSet();
  private long waitingBytes;

  private record WaitingWrite(
      Call call, Frame frame, Acknowledgements acknowledgements, long deadlineNanos) {}

  public ReplicaWriter(
      NodeContext context, VotingState voting, EpochFence epochFence, long maxWaitingBytes) {
    this.context = context;
    this.voting = voting;
    this.epochFence = epochFence;
    this.maxWaitingBytes = maxWaitingBytes;
  }

  /** Handles REPLICATE, OVERWRITE, OVERWRITE_IN_PLACE and WRITE_BACK. */
  public void handleWrite(Call call, Frame frame, Acknowledgements acknowledgements) {
    batch.wrapRecords(frame.body());
    if (waitingWrites.isEmpty() && tryApply(call, frame, acknowledgements)) {
      return;
    } else if (waitingBytes > maxWaitingBytes) {
      call.replyPaced(Status.OVERLOADED);
      return;
    } else if (waitingWrites.isEmpty()) {
      scheduleRetry();
    }
    long deadlineNanos = context.scheduler.getNanos() + frame.getRemainingNanos();
    waitingWrites.add(new WaitingWrite(call, frame.copy(), acknowledgements, deadlineNanos));
    waitingBytes += frame.getSize() + WAITING_OVERHEAD_BYTES;
  }

  private void scheduleRetry() {
    context.committer.requestCommit();
    context.scheduler.schedule(RETRY_DELAY_NANOS, this::applyWaitingWrites);
  }

  private void applyWaitingWrites() {
    while (!waitingWrites.isEmpty()) {
      WaitingWrite write = waitingWrites.element();
      if (context.scheduler.getNanos() - write.deadlineNanos() >= 0) {
        write.call().replyPaced(Status.OVERLOADED);
      } else {
        batch.wrapRecords(write.frame().body());
        if (!tryApply(write.call(), write.frame(), write.acknowledgements())) {
          scheduleRetry();
          return;
        }
      }
      waitingBytes -= waitingWrites.remove().frame().getSize() + WAITING_OVERHEAD_BYTES;
    }
  }

  /** Answers the write that {@link #batch} indexes, or returns false if it must wait. */
  private boolean tryApply(Call call, Frame frame, Acknowledgements acknowledgements) {
    Status status = epochFence.checkBatch(frame.epoch(), frame.requiredEpoch(), batch);
    if (status != Status.OK || !voting.isVerified()) {
      call.replyPaced(status == Status.OK ? Status.UNAVAILABLE : status);
      return true;
    }
    if (!LifeCycleGuard.checkRole(call, batch)
        || !LifeCycleGuard.checkFeatureLevel(call, batch, context.currentRing.getFeatureLevel())) {
      return true;
    }
    if (context.committer.isSaturated()
        || context.committer.isOpenCommitFull()
        || context.store.admit(batch, getPurpose(frame.type()), selectConflictRule(call, frame))
            == Admission.Verdict.BUSY) {
      return false;
    }
    boolean hasExceptions = writeUnsealedRecords(frame.type() != FrameType.WRITE_BACK) > 0;
    LifeCycleGuard.logResets(batch, results);
    context.statistics.replicaWriteCount += batch.getCount();
    ReplicaSet set = context.currentRing.getReplicaSet(batch.getPartition(0));
    context.copyCounts.recordCopies(set, batch.getCount());
    if (voting.tryVote(set)) {
      // A duplicate or superseded record waits too: the stored version may not be durable yet.
      ByteBuffer exceptions = hasExceptions ? encodeExceptions() : Frame.EMPTY_BODY;
      acknowledgements.add(context.committer, call, context.store.getPendingCommit(), exceptions);
    } else {
      // The reply renews credit, so it too waits for the disk.
      acknowledgements.add(context.committer, call, context.store.getPendingCommit(), null);
    }
    context.committer.requestCommit();
    return true;
  }

  /**
   * Writes the admitted records that no seal blocks, and returns the number of exceptions. A
   * client's blocked record is a mismatch, which its router repeats in the generation that follows.
   */
  private int writeUnsealedRecords(boolean isClientWrite) {
    sealedIndexes.clear();
    context.seals.markBlockedWrites(batch, sealedIndexes);
    context.store.refuseAdmitted(sealedIndexes);
    int exceptionCount = context.store.writeAdmitted(batch, isClientWrite, results);
    if (isClientWrite && !sealedIndexes.isEmpty()) {
      sealedIndexes.stream().forEach(index -> results[index] = WriteResult.GENERATION_MISMATCH);
    } else if (!isClientWrite && exceptionCount > 0) {
      if (context.currentRing.getFeatureLevel() >= Versions.SEAL_LEVEL) {
        markEndedGenerations();
      } else {
        markRejectedValues();
      }
    }
    context.seals.removeEndedSeals(batch);
    return exceptionCount;
  }

  /**
   * A later generation is no vote for a write-back: the reset may have been chosen by homes that
   * never saw its version, which must then never be read.
   */
  private void markEndedGenerations() {
    context.store.lookUp(
        batch,
        (index, buffer, offset, commit) -> {
          if (buffer != null
              && results[index] == WriteResult.SUPERSEDED
              && Records.getGeneration(buffer, offset)
                  > Records.getGeneration(batch.getBuffer(), batch.getOffset(index))) {
            results[index] = WriteResult.GENERATION_MISMATCH;
          }
        });
  }

  /**
   * An old home that keeps another value is no vote for a write-back. A coordinator of release
   * 0.2.0 selects by value hash, and would return a value that got CONFLICT.
   */
  private void markRejectedValues() {
    ReplicaSet set = context.currentRing.getReplicaSet(batch.getPartition(0));
    if (!ReplicaSet.isOldHome(set.findHome(context.getDiskId()))) {
      return;
    }
    context.store.lookUp(
        batch,
        (index, buffer, offset, commit) -> {
          if (buffer != null
              && results[index] == WriteResult.CONFLICT
              && !Records.isDuplicate(buffer, offset, batch.getBuffer(), batch.getOffset(index))) {
            results[index] = WriteResult.REFUSED;
          }
        });
  }

  /** A read by release 0.2.0 writes back a new home's value, also if that got CONFLICT. */
  private ConflictRule selectConflictRule(Call call, Frame frame) {
    return frame.type() == FrameType.WRITE_BACK
            && call.caller().getSupportedFeatureLevel() < Versions.KEYED_HASH_LEVEL
            && context.currentRing.getReplicaSet(batch.getPartition(0)).isMoving()
        ? ConflictRule.PREFER_STORED
        : ConflictRule.EARLIER_RECEIVE_TIME;
  }

  private static Admission.Purpose getPurpose(FrameType type) {
    return switch (type) {
      case WRITE_BACK -> Admission.Purpose.RECOVERY;
      case OVERWRITE -> Admission.Purpose.OVERWRITE;
      case OVERWRITE_IN_PLACE -> Admission.Purpose.OVERWRITE_IN_PLACE;
      default -> Admission.Purpose.WRITE;
    };
  }

  /** See {@link io.lumen.quorum.WriteRound}. */
  private ByteBuffer encodeExceptions() {
    var sink = new ByteSink();
    for (int index = 0; index < batch.getCount(); index++) {
      int code =
          switch (results[index]) {
            case APPLIED, DUPLICATE -> Outcome.SAVED.ordinal();
            case SUPERSEDED -> Outcome.SUPERSEDED.ordinal();
            case CONFLICT -> Outcome.CONFLICT.ordinal();
            case REFUSED -> Outcome.OVERLOADED.ordinal();
            case GENERATION_MISMATCH -> Records.GENERATION_MISMATCH_CODE;
          };
      if (code != Outcome.SAVED.ordinal()) {
        sink.putShort(index).putByte(code);
      }
    }
    return sink.toBuffer();
  }
}
