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
import io.lumen.ring.Ring;
import io.lumen.storage.Admission;
import io.lumen.storage.BatchWrite;
import io.lumen.storage.WriteResult;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;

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

  /** Leaves space for the copies with which cleaning follows a run. */
  private static final int RUNS_PER_COMMIT_BUFFER = 8;

  private final NodeContext context;
  private final VotingState voting;
  private final EpochFence epochFence;
  private final long maxWaitingBytes;
  private final BatchWrite singleRecords = new BatchWrite();
  private final WriteGroup group = new WriteGroup();
  private final ArrayDeque<WaitingWrite> waitingWrites = new ArrayDeque<>();
  private final BitSet sealedIndexes = new BitSet();
  private final BitSet futureIndexes = new BitSet();
  private final GenerationLog generationLog = new GenerationLog();
  private long waitingBytes;

  private record WaitingWrite(Write write, long deadlineNanos) {}

  public ReplicaWriter(
      NodeContext context, VotingState voting, EpochFence epochFence, long maxWaitingBytes) {
    this.context = context;
    this.voting = voting;
    this.epochFence = epochFence;
    this.maxWaitingBytes = maxWaitingBytes;
  }

  /** Handles the frames for which {@link FrameType#isReplication} is true. */
  public void handleWrite(Call call, Frame frame, Acknowledgements acknowledgements) {
    boolean isFirst = group.isEmpty();
    if (frame.type() != FrameType.REPLICATE || !group.tryAddWrite(call, frame, acknowledgements)) {
      drainGroup();
      var write = new Write(call, frame, acknowledgements, singleRecords);
      write.indexRecords();
      write.auditRecords();
      applyOrQueue(write);
    } else if (group.isFull()) {
      drainGroup();
    } else if (isFirst) {
      context.scheduler.execute(this::drainGroup);
    }
  }

  private void drainGroup() {
    if (!group.isEmpty()) {
      group.drainWrites(this::applyGroup);
    }
  }

  /** Applies each run of writes in parallel, or singly if it is short or has an unusual write. */
  private void applyGroup(List<Write> writes) {
    for (int start = 0, end; start < writes.size(); start = end) {
      end = findRunEnd(writes, start);
      List<Write> run = writes.subList(start, end);
      if (!tryApplyInParallel(run)) {
        run.forEach(this::applyOrQueue);
      }
    }
  }

  /** A run ends with the write that fills the open commit, or an eighth of its buffer. */
  private int findRunEnd(List<Write> writes, int start) {
    long remainingBytes =
        Math.min(
            context.committer.getOpenCommitRemainingBytes(),
            context.store.getCommitBufferBytes() / RUNS_PER_COMMIT_BUFFER);
    int end = start;
    do {
      remainingBytes -= writes.get(end++).frame().getSize();
    } while (end < writes.size() && remainingBytes > 0);
    return end;
  }

  private boolean tryApplyInParallel(List<Write> run) {
    sealedIndexes.clear();
    for (Write write : run) {
      context.seals.markBlockedWrites(write.getBatch(), sealedIndexes);
      if (checkWrite(write) != Status.OK || !findFutureTimes(write.getBatch()).isEmpty()) {
        return false;
      }
    }
    updateGenerationLimit();
    if (!waitingWrites.isEmpty()
        || !sealedIndexes.isEmpty()
        || isCommitterBusy()
        || !context.store.tryWriteInParallel(run.stream().map(Write::records).toList())) {
      return false;
    }
    run.forEach(write -> acknowledgeWrite(write, write.records().getRejectedCount() > 0));
    return true;
  }

  private void applyOrQueue(Write write) {
    if (waitingWrites.isEmpty() && tryApply(write)) {
      return;
    } else if (waitingBytes > maxWaitingBytes) {
      write.call().replyPaced(Status.OVERLOADED);
      return;
    } else if (waitingWrites.isEmpty()) {
      scheduleRetry();
    }
    Frame frame = write.frame();
    long deadlineNanos = context.scheduler.getNanos() + frame.getRemainingNanos();
    var copy = new Write(write.call(), frame.copy(), write.acknowledgements(), singleRecords);
    waitingWrites.add(new WaitingWrite(copy, deadlineNanos));
    waitingBytes += frame.getSize() + WAITING_OVERHEAD_BYTES;
  }

  private void scheduleRetry() {
    context.committer.requestCommit();
    context.scheduler.schedule(RETRY_DELAY_NANOS, this::applyWaitingWrites);
  }

  private void applyWaitingWrites() {
    while (!waitingWrites.isEmpty()) {
      Write write = waitingWrites.element().write();
      if (context.scheduler.getNanos() - waitingWrites.element().deadlineNanos() >= 0) {
        write.call().replyPaced(Status.OVERLOADED);
      } else {
        write.indexRecords();
        if (!tryApply(write)) {
          scheduleRetry();
          return;
        }
      }
      waitingWrites.remove();
      waitingBytes -= write.frame().getSize() + WAITING_OVERHEAD_BYTES;
    }
  }

  /** Returns the status with which this home rejects the indexed write, or OK. */
  private Status checkWrite(Write write) {
    Frame frame = write.frame();
    Status status = epochFence.checkBatch(frame.epoch(), frame.requiredEpoch(), write.getBatch());
    return status == Status.OK && !voting.isVerified() ? Status.UNAVAILABLE : status;
  }

  private boolean isCommitterBusy() {
    return context.committer.isSaturated() || context.committer.isOpenCommitFull();
  }

  /** Answers the indexed write, or returns false if it must wait. */
  private boolean tryApply(Write write) {
    Status status = checkWrite(write);
    if (status != Status.OK) {
      write.call().replyPaced(status);
      return true;
    }
    RecordBatch batch = write.getBatch();
    FrameType type = write.frame().type();
    if (isCommitterBusy()
        || context.store.admit(batch, getPurpose(type), getConflictRule(type))
            == Admission.Verdict.BUSY) {
      return false;
    }
    sealedIndexes.clear();
    context.seals.markBlockedWrites(batch, sealedIndexes);
    context.store.refuseAdmitted(sealedIndexes);
    if (isClientWrite(type)) {
      refuseFutureTimes(batch);
    }
    updateGenerationLimit();
    int exceptionCount =
        context.store.writeAdmitted(batch, isClientWrite(type), write.records().getResults());
    acknowledgeWrite(write, exceptionCount > 0);
    return true;
  }

  /** Records an applied write, and answers it after its commit. */
  private void acknowledgeWrite(Write write, boolean hasExceptions) {
    RecordBatch batch = write.getBatch();
    WriteResult[] results = write.records().getResults();
    context.seals.removeEndedSeals(batch);
    generationLog.logResets(batch, results);
    context.statistics.replicaWriteCount += batch.getCount();
    if (batch.hasTrailer() && isClientWrite(write.frame().type())) {
      countLateWrites(batch, results);
    }
    ReplicaSet set = context.currentRing.getReplicaSet(batch.getPartition(0));
    context.copyCounts.recordCopies(set, batch.getCount());
    // A duplicate or superseded record waits too: the stored version may not be durable yet.
    // A reply without a vote renews credit, so it too waits for the disk.
    ByteBuffer exceptions = null;
    if (voting.tryVote(set)) {
      exceptions =
          hasExceptions
              ? encodeExceptions(batch, results, isClientWrite(write.frame().type()))
              : Frame.EMPTY_BODY;
    }
    write
        .acknowledgements()
        .add(context.committer, write.call(), context.store.getPendingCommit(), exceptions);
    if (write.frame().status() == Status.AWAITED) {
      context.committer.recordAwaitedWrite(write.call().caller());
    }
    context.committer.requestCommit();
  }

  private void countLateWrites(RecordBatch batch, WriteResult[] results) {
    Ring ring = context.currentRing.getRing();
    long closedTime = ring == null ? 0 : ring.getCutoffs().findLatestClosedTime();
    for (int index = 0; closedTime > 0 && index < batch.getCount(); index++) {
      long time = WriterTimes.getTime(batch.getBuffer(), batch.getOffset(index));
      if (time != WriterTimes.NONE
          && time <= closedTime
          && results[index] != WriteResult.DUPLICATE) {
        context.statistics.lateCutoffWriteCount++;
      }
    }
  }

  /** Such a time, from a client whose clock is wrong, would block cut-offs until it has passed. */
  private void refuseFutureTimes(RecordBatch batch) {
    BitSet indexes = findFutureTimes(batch);
    for (int index = -1; (index = indexes.nextSetBit(index + 1)) >= 0; ) {
      generationLog.logRefusedTime(
          batch.getBuffer(), batch.getOffset(index), context.clocks.getUnixMillis());
    }
    context.store.refuseAdmitted(indexes);
  }

  /** Returns the indexes of the records whose time is ahead. They are valid until the next call. */
  private BitSet findFutureTimes(RecordBatch batch) {
    futureIndexes.clear();
    if (batch.hasTrailer()) {
      long unixMillis = context.clocks.getUnixMillis();
      for (int index = 0; index < batch.getCount(); index++) {
        if (WriterTimes.isAheadOfHome(batch.getBuffer(), batch.getOffset(index), unixMillis)) {
          futureIndexes.set(index);
        }
      }
    }
    return futureIndexes;
  }

  private void updateGenerationLimit() {
    context.store.setGenerationLimit(
        hasGenerationLevel() ? Generations.computeLimit(context.clocks.getUnixMillis()) : 0);
  }

  private static boolean isClientWrite(FrameType type) {
    return getPurpose(type) != Admission.Purpose.RECOVERY;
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
  private ByteBuffer encodeExceptions(
      RecordBatch batch, WriteResult[] results, boolean isClientWrite) {
    var sink = new ByteSink();
    for (int index = 0; index < batch.getCount(); index++) {
      WriteResult result = results[index];
      if (result == WriteResult.APPLIED) {
        continue;
      }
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
