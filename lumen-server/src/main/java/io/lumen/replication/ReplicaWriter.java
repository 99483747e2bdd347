package io.lumen.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lumen.audit.FrameAudit;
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
import io.lumen.storage.NativeRecordBatch;
import io.lumen.storage.WriteResult;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.agrona.BitUtil;

/**
 * Stores coordinators' writes as one home replica. A write that finds the open commit full waits
 * for the commit in flight, unless its deadline passes or too many bytes are waiting. One that
 * displaces many bytes into cut-offs is applied in parts, which may take several commits.
 *
 * <p>Invariants: writes are applied in their order of arrival. An acknowledgement is a vote: the
 * write has passed the epoch fence, and is durable. A home that is still catching up stores the
 * records and replies NOT_VOTING, as does one that stops after some parts; every other status means
 * that nothing was applied.
 */
public final class ReplicaWriter {
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(2);
  private static final int WAITING_OVERHEAD_BYTES = 256;

  /** A larger frame has large values, whose lookup is a small part of their cost. */
  private static final int MAX_DIRECT_COPY_BYTES = 128 << 10;

  private final NodeContext context;
  private final VotingState voting;
  private final EpochFence epochFence;
  private final long maxWaitingBytes;
  private final RecordBatch batch = new NativeRecordBatch();
  private final WriteResult[] results = new WriteResult[RecordBatch.MAX_RECORDS];
  private final RecordBatch part = new RecordBatch();
  private final WriteResult[] partResults = new WriteResult[RecordBatch.MAX_RECORDS];
  private final ArrayDeque<WaitingWrite> waitingWrites = new ArrayDeque<>();
  private final GenerationLog generationLog = new GenerationLog();
  private ByteBuffer directCopy = ByteBuffer.allocateDirect(0);
  private long waitingBytes;

  /** The records of the oldest write that have their {@link #results}. */
  private int appliedCount;

  /** How many of those results are neither {@code APPLIED} nor {@code DUPLICATE}. */
  private int exceptionCount;

  /**
   * What the answer to an applied write needs of its records.
   *
   * @param partition that of the first record
   * @param lateCount the records that have missed a closed cut-off
   * @param exceptions the body of a vote
   * @param raisedRecords the keys and versions of the results {@code RAISED}
   */
  record Summary(
      int partition,
      int recordCount,
      int byteCount,
      int lateCount,
      ByteBuffer exceptions,
      List<FrameAudit.KeyChange> raisedRecords,
      boolean isAwaited) {}

  private record Write(Call call, Frame frame, Acknowledgements acknowledgements) {}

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
    call.caller().getAudit().observeWrite(frame, wrapRecords(frame));
    applyOrQueue(new Write(call, frame, acknowledgements));
  }

  /**
   * Indexes the records of {@code frame} in {@link #batch}. A write that has waited is on the heap,
   * and the table's fast path takes only native memory.
   */
  private RecordBatch wrapRecords(Frame frame) {
    ByteBuffer body = frame.body();
    int byteCount = body.remaining();
    if (body.isDirect() || byteCount > MAX_DIRECT_COPY_BYTES) {
      return batch.wrapRecords(body);
    }
    if (directCopy.capacity() < byteCount) {
      directCopy =
          ByteBuffer.allocateDirect(BitUtil.findNextPositivePowerOfTwo(byteCount))
              .order(ByteOrder.LITTLE_ENDIAN);
    }
    return batch.wrapRecords(directCopy.limit(byteCount).put(0, body, body.position(), byteCount));
  }

  /** Returns how many bytes of writes a {@link ParallelReplica} may apply now, at most. */
  long prepareParallelWrites() {
    if (!waitingWrites.isEmpty() || !voting.isVerified() || isCommitterBusy()) {
      return 0;
    }
    updateGenerationLimit();
    return context.committer.getOpenCommitRemainingBytes();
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
    var copy = new Write(write.call(), frame.copy(), write.acknowledgements());
    waitingWrites.add(new WaitingWrite(copy, deadlineNanos));
    waitingBytes += frame.getSize() + WAITING_OVERHEAD_BYTES;
  }

  private void scheduleRetry() {
    context.committer.setHasWaitingWrites(true);
    context.committer.requestCommit();
    context.scheduler.schedule(RETRY_DELAY_NANOS, this::applyWaitingWrites);
  }

  private void applyWaitingWrites() {
    context.committer.setHasWaitingWrites(false);
    while (!waitingWrites.isEmpty()) {
      Write write = waitingWrites.element().write();
      if (context.scheduler.getNanos() - waitingWrites.element().deadlineNanos() >= 0) {
        rejectWrite(write, Status.OVERLOADED);
      } else {
        wrapRecords(write.frame());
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
    Status status = epochFence.checkBatch(frame.epoch(), frame.requiredEpoch(), batch);
    return status == Status.OK && !voting.isVerified() ? Status.UNAVAILABLE : status;
  }

  private boolean isCommitterBusy() {
    return context.committer.isSaturated() || context.committer.isOpenCommitFull();
  }

  /** Answers the indexed write, or returns false if it must wait. */
  private boolean tryApply(Write write) {
    Status status = checkWrite(write);
    if (status != Status.OK) {
      rejectWrite(write, status);
      return true;
    }
    while (appliedCount < batch.getCount()) {
      if (isCommitterBusy() || !tryApplyNextPart(write.frame().type())) {
        return false;
      }
    }
    appliedCount = 0;
    Summary summary = summarizeWrite(write.frame(), batch, results, exceptionCount > 0);
    acknowledgeWrite(write.call(), write.acknowledgements(), summary);
    return true;
  }

  /** Answers the oldest write without a vote. */
  private void rejectWrite(Write write, Status status) {
    if (appliedCount == 0) {
      write.call().replyPaced(status);
    } else {
      appliedCount = 0;
      write
          .acknowledgements()
          .add(context.committer, write.call(), context.store.getPendingCommit(), null);
    }
  }

  /** Returns false if the part must wait. Nearly every write is one part. */
  private boolean tryApplyNextPart(FrameType type) {
    int end = context.store.findPartEnd(batch, appliedCount);
    boolean isWhole = end - appliedCount == batch.getCount();
    if (!isWhole) {
      part.selectRange(batch, appliedCount, end);
    }
    RecordBatch records = isWhole ? batch : part;
    WriteResult[] recordResults = isWhole ? results : partResults;
    if (context.store.admit(records, getPurpose(type), getConflictRule(type))
        == Admission.Verdict.BUSY) {
      return false;
    } else if (appliedCount == 0) {
      exceptionCount = 0;
    }
    if (isClientWrite(type)) {
      refuseFutureTimes(records);
    }
    updateGenerationLimit();
    exceptionCount += context.store.writeAdmitted(records, isClientWrite(type), recordResults);
    generationLog.logResets(records, recordResults);
    if (!isWhole) {
      System.arraycopy(partResults, 0, results, appliedCount, part.getCount());
      for (int index = appliedCount; index < end; index++) {
        batch.setSupersedingFingerprint(
            index, part.getSupersedingFingerprint(index - appliedCount));
      }
    }
    appliedCount = end;
    return true;
  }

  /** Changes no protocol state, so the threads of a {@link ParallelReplica} call it too. */
  Summary summarizeWrite(
      Frame frame, RecordBatch records, WriteResult[] recordResults, boolean mayHaveExceptions) {
    FrameType type = frame.type();
    return new Summary(
        records.getPartition(0),
        records.getCount(),
        records.getByteCount(),
        records.hasTrailer() && isClientWrite(type) ? countLateWrites(records, recordResults) : 0,
        mayHaveExceptions ? encodeExceptions(type, records, recordResults) : Frame.EMPTY_BODY,
        mayHaveExceptions ? listRaisedRecords(records, recordResults) : List.of(),
        frame.status() == Status.AWAITED);
  }

  private static List<FrameAudit.KeyChange> listRaisedRecords(
      RecordBatch records, WriteResult[] recordResults) {
    List<FrameAudit.KeyChange> raised = List.of();
    for (int index = 0; index < records.getCount(); index++) {
      if (recordResults[index] == WriteResult.RAISED) {
        raised = raised.isEmpty() ? new ArrayList<>() : raised;
        raised.add(FrameAudit.KeyChange.copyFrom(records, index));
      }
    }
    return raised;
  }

  /** Records an applied write, and answers it after its commit. */
  void acknowledgeWrite(Call call, Acknowledgements acknowledgements, Summary summary) {
    context.statistics.replicaWriteCount += summary.recordCount();
    context.statistics.replicaWriteBytes += summary.byteCount();
    call.caller().getAudit().observeRaisedGenerations(summary.raisedRecords());
    context.statistics.lateCutoffWriteCount += summary.lateCount();
    ReplicaSet set = context.currentRing.getReplicaSet(summary.partition());
    context.copyCounts.recordCopies(set, summary.recordCount());
    // A duplicate or superseded record waits too: the stored version may not be durable yet.
    // A reply without a vote renews credit, so it too waits for the disk.
    ByteBuffer exceptions = voting.tryVote(set) ? summary.exceptions() : null;
    acknowledgements.add(context.committer, call, context.store.getPendingCommit(), exceptions);
    context.committer.recordWrite(call.caller(), summary.isAwaited());
    context.committer.requestCommit();
  }

  private int countLateWrites(RecordBatch records, WriteResult[] recordResults) {
    Ring ring = context.currentRing.getRing();
    long closedTime = ring == null ? 0 : ring.getCutoffs().findLatestClosedTime();
    int lateCount = 0;
    for (int index = 0; closedTime > 0 && index < records.getCount(); index++) {
      long time = WriterTimes.getTime(records.getBuffer(), records.getOffset(index));
      if (time != WriterTimes.NONE
          && time <= closedTime
          && recordResults[index] != WriteResult.DUPLICATE) {
        lateCount++;
      }
    }
    return lateCount;
  }

  /** Such a time, from a client whose clock is wrong, would block cut-offs until it has passed. */
  private void refuseFutureTimes(RecordBatch records) {
    BitSet indexes = findFutureTimes(records);
    for (int index = -1; (index = indexes.nextSetBit(index + 1)) >= 0; ) {
      generationLog.logRefusedTime(
          records.getBuffer(), records.getOffset(index), context.clocks.getUnixMillis());
    }
    context.store.refuseAdmitted(indexes);
  }

  /** Returns the indexes of the records whose time is ahead. It changes no state. */
  BitSet findFutureTimes(RecordBatch records) {
    var indexes = new BitSet(0);
    if (records.hasTrailer()) {
      long unixMillis = context.clocks.getUnixMillis();
      for (int index = 0; index < records.getCount(); index++) {
        if (WriterTimes.isAheadOfHome(records.getBuffer(), records.getOffset(index), unixMillis)) {
          indexes.set(index);
        }
      }
    }
    return indexes;
  }

  private void updateGenerationLimit() {
    context.store.setGenerationLimit(Generations.computeLimit(context.clocks.getUnixMillis()));
  }

  private static boolean isClientWrite(FrameType type) {
    return getPurpose(type) != Admission.Purpose.RECOVERY;
  }

  private static ConflictRule getConflictRule(FrameType type) {
    return type == FrameType.REPLACE_VALUES
        ? ConflictRule.PREFER_INCOMING
        : ConflictRule.PREFER_STORED;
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
      FrameType type, RecordBatch records, WriteResult[] recordResults) {
    boolean hasFingerprints =
        isClientWrite(type) && context.currentRing.getFeatureLevel() >= Versions.LEVEL_5;
    var sink = new ByteSink();
    for (int index = 0; index < records.getCount(); index++) {
      WriteResult result = recordResults[index];
      if (result == WriteResult.APPLIED) {
        continue;
      }
      if (result == WriteResult.SUPERSEDED && hasFingerprints) {
        sink.putShort(index).putByte(OutcomeCodes.SUPERSEDED_BY);
        sink.putInt(records.getSupersedingFingerprint(index));
      } else if (getOutcome(result) != Outcome.SAVED) {
        sink.putShort(index).putByte(OutcomeCodes.encodeOutcome(getOutcome(result)));
      }
      if (result == WriteResult.GENERATION_ABOVE_LIMIT) {
        generationLog.logRefusedGeneration(
            records.getBuffer(), records.getOffset(index), context.scheduler.getUnixMillis());
      }
    }
    return sink.toBuffer();
  }

  private static Outcome getOutcome(WriteResult result) {
    return switch (result) {
      case APPLIED, RAISED, DUPLICATE -> Outcome.SAVED;
      case SUPERSEDED -> Outcome.SUPERSEDED;
      case CONFLICT -> Outcome.CONFLICT;
      case STALE_GENERATION -> Outcome.STALE_GENERATION;
      case REFUSED, GENERATION_ABOVE_LIMIT -> Outcome.OVERLOADED;
    };
  }
}
