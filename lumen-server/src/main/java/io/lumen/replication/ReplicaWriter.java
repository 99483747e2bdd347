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
import io.lumen.protocol.Generations;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.OutcomeCodes;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Status;
import io.lumen.protocol.Versions;
import io.lumen.protocol.WriterTimes;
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
  private final BitSet futureIndexes = new BitSet();
  private final GenerationLog generationLog = new GenerationLog();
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

  /** Handles the frames for which {@link FrameType#isReplication} is true. */
  public void handleWrite(Call call, Frame frame, Acknowledgements acknowledgements) {
    call.caller().getAudit().observeWrite(frame, batch.wrapRecords(frame.body()));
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

    Admission.Purpose purpose = getPurpose(frame.type());
    if (context.committer.isSaturated()
        || context.committer.isOpenCommitFull()
        || context.store.admit(batch, purpose, getConflictRule(frame.type()))
            == Admission.Verdict.BUSY) {
      return false;
    }
    boolean isClientWrite = purpose != Admission.Purpose.RECOVERY;
    boolean hasExceptions = writeUnsealedRecords(isClientWrite) > 0;
    generationLog.logResets(batch, results);
    context.statistics.replicaWriteCount += batch.getCount();
    ReplicaSet set = context.currentRing.getReplicaSet(batch.getPartition(0));
    context.copyCounts.recordCopies(set, batch.getCount());
    if (voting.tryVote(set)) {
      // A duplicate or superseded record waits too: the stored version may not be durable yet.
      ByteBuffer exceptions = hasExceptions ? encodeExceptions(isClientWrite) : Frame.EMPTY_BODY;
      acknowledgements.add(context.committer, call, context.store.getPendingCommit(), exceptions);
    } else {
      // The reply renews credit, so it too waits for the disk.
      acknowledgements.add(context.committer, call, context.store.getPendingCommit(), null);
    }
    context.committer.requestCommit();
    return true;
  }

  /** Writes the admitted records that no seal blocks, and returns the number of exceptions. */
  private int writeUnsealedRecords(boolean isClientWrite) {
    sealedIndexes.clear();
    context.seals.markBlockedWrites(batch, sealedIndexes);
    context.store.refuseAdmitted(sealedIndexes);
    if (isClientWrite && batch.hasTrailer()) {
      refuseFutureTimes();
    }
    context.store.setGenerationLimit(
        hasGenerationLevel() ? Generations.computeLimit(context.clocks.getUnixMillis()) : 0);
    int exceptionCount = context.store.writeAdmitted(batch, isClientWrite, results);
    context.seals.removeEndedSeals(batch);
    return exceptionCount;
  }

  /** Such a time, from a client whose clock is wrong, would block cut-offs until it has passed. */
  private void refuseFutureTimes() {
    long unixMillis = context.clocks.getUnixMillis();
    futureIndexes.clear();
    for (int index = 0; index < batch.getCount(); index++) {
      if (WriterTimes.isAheadOfHome(batch.getBuffer(), batch.getOffset(index), unixMillis)) {
        futureIndexes.set(index);
        generationLog.logRefusedTime(batch.getBuffer(), batch.getOffset(index), unixMillis);
      }
    }
    context.store.refuseAdmitted(futureIndexes);
  }

  /** Below this level, coordinators of release 0.3.0 guess a key's generation, starting at 0. */
  private boolean hasGenerationLevel() {
    return context.currentRing.getFeatureLevel() >= Versions.GENERATION_LEVEL;
  }

  private ConflictRule getConflictRule(FrameType type) {
    return type == FrameType.REPLACE_VALUES
        ? ConflictRule.PREFER_INCOMING
        : ConflictRule.selectForPeerCopy(context.currentRing.getFeatureLevel());
  }

  private static Admission.Purpose getPurpose(FrameType type) {
    return switch (type) {
      case WRITE_BACK, REPLACE_VALUES -> Admission.Purpose.RECOVERY;
      case OVERWRITE -> Admission.Purpose.OVERWRITE;
      case OVERWRITE_IN_PLACE -> Admission.Purpose.OVERWRITE_IN_PLACE;
      default -> Admission.Purpose.WRITE;
    };
  }

  /** See {@link io.lumen.quorum.WriteRound}. */
  private ByteBuffer encodeExceptions(boolean isClientWrite) {
    var sink = new ByteSink();
    for (int index = 0; index < batch.getCount(); index++) {
      WriteResult result = results[index];
      boolean isUndecided =
          (isClientWrite && sealedIndexes.get(index))
              || (!hasGenerationLevel()
                  && (result == WriteResult.STALE_GENERATION
                      || result == WriteResult.GENERATION_ABOVE_LIMIT));
      if (isUndecided) {
        sink.putShort(index).putByte(OutcomeCodes.UNDECIDED);
      } else if (getOutcome(result) != Outcome.SAVED) {
        sink.putShort(index).putByte(OutcomeCodes.encodeOutcome(getOutcome(result)));
      }
      if (!isUndecided && result == WriteResult.GENERATION_ABOVE_LIMIT) {
        generationLog.logRefusedGeneration(
            batch.getBuffer(), batch.getOffset(index), context.scheduler.getUnixMillis());
      }
    }
    return sink.toBuffer();
  }

  private static Outcome getOutcome(WriteResult result) {
    return switch (result) {
      case APPLIED, DUPLICATE -> Outcome.SAVED;
      case SUPERSEDED -> Outcome.SUPERSEDED;
      case CONFLICT -> Outcome.CONFLICT;
      case STALE_GENERATION -> Outcome.STALE_GENERATION;
      case REFUSED, GENERATION_ABOVE_LIMIT -> Outcome.OVERLOADED;
    };
  }
}
