package io.lumen.quorum;

import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Fence;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.OutcomeCodes;
import io.lumen.protocol.ProtocolException;
import io.lumen.protocol.Status;
import io.lumen.ring.ReplicaSet;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Counts the homes that report each record of a batch, or a higher version, as durable. A vote
 * lists its exceptions: pairs of an int16 index and an outcome byte. A record that a home had no
 * room for is listed as OVERLOADED, and has no vote from that home. Nor has one that is listed with
 * {@link OutcomeCodes#UNDECIDED}.
 *
 * <p>Invariant: a client's record is SUPERSEDED or STALE_GENERATION only if a quorum holds the
 * version that this stands for, so that every later read finds it. Outside a ring change, it is
 * CONFLICT only if a quorum has rejected it, so that a cut-off learns of that from any two homes.
 */
public final class WriteRound extends Round {
  /** Receives the outcomes of a batch. An outcome may be repeated. */
  public interface OutcomeListener extends Listener {
    void onAllSaved();

    void onOutcome(int index, Outcome outcome);

    /** See {@link io.lumen.network.ReplyHandler#isAwaited}. */
    default boolean isAwaited() {
      return false;
    }

    /**
     * Only a read can decide the record: it lacks the vote of a home that gave no verdict, or of a
     * new home from which it was withheld, or only a minority has rejected its value.
     */
    default void onUndecided(int index) {}

    /** A voter has a higher version, but the quorum needs one that rejected the record's value. */
    default void onPartialConflict(int index, Outcome outcome) {
      onOutcome(index, outcome);
    }

    /**
     * A write-back has a quorum, of which only the homes of {@code acceptedMask} hold its value.
     */
    default void onSuperseded(int index, int acceptedMask) {
      onOutcome(index, Outcome.SUPERSEDED);
    }

    /** A voter holds the record with {@code fingerprint}, which supersedes a client's record. */
    default void onSupersedingRecord(int index, int fingerprint) {}

    /** A quorum has acknowledged a client's record, but no quorum agrees on its outcome. */
    default void onDisputedOutcome(int index) {}
  }

  private final OutcomeListener listener;
  private final RequestMetrics metrics;
  private final int recordCount;
  private final long startNanos;

  /** The homes were asked to refuse new keys. */
  private final boolean isOverwrite;

  private final boolean isClientWrite;

  /** Null while every record is SAVED at every voter. */
  private @Nullable Exceptions exceptions;

  /** Null unless a client's write goes to new homes of a ring change. */
  private @Nullable DeferredCopies deferredCopies;

  /** The homes that have answered, and stored the records that they had room for, or may have. */
  private int appliedMask;

  private boolean hasRefusedRecord;

  /** No vote is expected from a home that has owed a reply for longer. */
  private long maxLagNanos = Long.MAX_VALUE;

  /**
   * For each record, its outcome so far, and the homes with no room, no verdict, CONFLICT,
   * SUPERSEDED or STALE_GENERATION.
   */
  private record Exceptions(
      Outcome[] outcomes,
      byte[] fullMasks,
      byte[] undecidedMasks,
      byte[] conflictMasks,
      byte[] supersededMasks,
      byte[] staleMasks) {
    int getUndecidedMask(int index) {
      return undecidedMasks[index];
    }
  }

  WriteRound(
      HomeGroup homes,
      Fence fence,
      FrameType type,
      int recordCount,
      RequestMetrics metrics,
      OutcomeListener listener) {
    super(homes, fence, listener);
    this.recordCount = recordCount;
    startNanos = homes.getRefreshNanos();
    isOverwrite = type == FrameType.OVERWRITE;
    isClientWrite = isOverwrite || type == FrameType.REPLICATE;
    this.metrics = metrics;
    this.listener = listener;
  }

  @Override
  public boolean isAwaited() {
    return listener.isAwaited();
  }

  /** Counts the homes of {@code copies} as pending, and sends to them after an old quorum. */
  void deferCopies(DeferredCopies copies) {
    deferredCopies = copies;
    for (int mask = copies.homeMask; mask != 0; mask &= mask - 1) {
      markSent(Integer.numberOfTrailingZeros(mask));
    }
  }

  /**
   * After a quorum of votes, only refused or disputed records remain, which need a further vote.
   */
  @Override
  public boolean canSucceed() {
    return super.canSucceed() && expectsFurtherVote();
  }

  private boolean expectsFurtherVote() {
    return (getPendingMask() & ~homes.findUnresponsiveMask() & ~homes.findLaggingMask(maxLagNanos))
        != 0;
  }

  /**
   * A read and its write-back can replace the vote, and take two more rounds like the quorum's. So
   * the vote is awaited for that long, which adds no load to homes that are all slow.
   */
  private boolean tryAwaitFurtherVote() {
    long elapsedNanos = homes.getRefreshNanos() - startNanos;
    maxLagNanos = Math.min(maxLagNanos, 3 * elapsedNanos + Coordinator.STALL_NANOS);
    return expectsFurtherVote();
  }

  @Override
  void acceptVote(int homeIndex, ByteBuffer body) {
    appliedMask |= 1 << homeIndex;
    if (!body.hasRemaining()) {
      return;
    }
    if (exceptions == null) {
      exceptions =
          new Exceptions(
              new Outcome[recordCount],
              new byte[recordCount],
              new byte[recordCount],
              new byte[recordCount],
              new byte[recordCount],
              new byte[recordCount]);
      Arrays.fill(exceptions.outcomes(), Outcome.SAVED);
    }
    for (var source = new ByteSource(body); source.hasRemaining(); ) {
      int index = getRecordIndex(homeIndex, source.getUnsignedShort());
      int code = source.getUnsignedByte();
      if (code == OutcomeCodes.SUPERSEDED_BY) {
        code = OutcomeCodes.encodeOutcome(Outcome.SUPERSEDED);
        listener.onSupersedingRecord(index, source.getInt());
      }
      if (deferredCopies != null
          && (code == OutcomeCodes.encodeOutcome(Outcome.CONFLICT)
              || code == OutcomeCodes.UNDECIDED)) {
        deferredCopies.withholdRecord(index);
      }
      if (code == OutcomeCodes.UNDECIDED) {
        exceptions.undecidedMasks()[index] |= (byte) (1 << homeIndex);
        continue;
      }
      Outcome outcome = OutcomeCodes.decodeOutcome(code);
      if (outcome == Outcome.CONFLICT) {
        exceptions.conflictMasks()[index] |= (byte) (1 << homeIndex);
      } else if (outcome == Outcome.SUPERSEDED) {
        exceptions.supersededMasks()[index] |= (byte) (1 << homeIndex);
      } else if (outcome == Outcome.STALE_GENERATION) {
        exceptions.staleMasks()[index] |= (byte) (1 << homeIndex);
      }
      if (outcome == Outcome.OVERLOADED) {
        exceptions.fullMasks()[index] |= (byte) (1 << homeIndex);
        hasRefusedRecord = true;
        homes.requestProbe(homeIndex);
      } else if (getPrecedence(outcome) > getPrecedence(exceptions.outcomes()[index])
          && !mayBeOvertaken(homeIndex, outcome)) {
        exceptions.outcomes()[index] = outcome;
      }
    }
  }

  /**
   * A later write can reach a new home before a deferred copy does. Every sequence that was
   * acknowledged before this write is on an old quorum, which reports it.
   */
  private static boolean mayBeOvertaken(int homeIndex, Outcome outcome) {
    return (outcome == Outcome.SUPERSEDED || outcome == Outcome.STALE_GENERATION)
        && !ReplicaSet.isOldHome(homeIndex);
  }

  /** The voter with the highest version decides a record's outcome. */
  public static int getPrecedence(Outcome outcome) {
    return switch (outcome) {
      case STALE_GENERATION -> 3;
      case SUPERSEDED -> 2;
      case CONFLICT -> 1;
      default -> 0;
    };
  }

  /** Converts an index in the frame that a home got to an index in this write. */
  private int getRecordIndex(int homeIndex, int frameIndex) {
    DeferredCopies copies = ReplicaSet.isOldHome(homeIndex) ? null : deferredCopies;
    int sentCount = copies == null ? recordCount : copies.getSentCount();
    if (frameIndex >= sentCount) {
      throw new ProtocolException(
          "Invalid acknowledgement: index=%d, recordCount=%d".formatted(frameIndex, sentCount));
    }
    return copies == null ? frameIndex : copies.getRecordIndex(frameIndex);
  }

  @Override
  void onProgress(int mask) {
    if (deferredCopies == null || !deferredCopies.isWaiting()) {
      return;
    }
    if (ReplicaSet.isOldQuorum(mask)) {
      sendDeferredCopies(deferredCopies, mask);
    } else if (!ReplicaSet.isOldQuorum(getPossibleMask())) {
      clearPending(deferredCopies.homeMask);
      deferredCopies.release();
    }
  }

  private void sendDeferredCopies(DeferredCopies copies, int voteMask) {
    BitSet refusedIndexes = withholdRefusedRecords(copies, voteMask);
    clearPending(copies.homeMask & ~copies.sendRecords());
    BitSet withheldIndexes = copies.getWithheldIndexes();
    if (exceptions != null) {
      byte[] undecidedMasks = exceptions.undecidedMasks();
      withheldIndexes.stream().forEach(index -> undecidedMasks[index] |= (byte) copies.homeMask);
    }
    if (copies.getSentCount() == 0 && !homes.isQuorum(voteMask)) {
      withheldIndexes.stream().filter(it -> !refusedIndexes.get(it)).forEach(listener::onUndecided);
      if (refusedIndexes.isEmpty()) {
        end(Result.COMPLETE);
      } else {
        onQuorum(voteMask); // No further vote can save a record.
      }
    }
  }

  /**
   * Withholds and returns the records that every voter has refused. The new homes count as full.
   */
  private BitSet withholdRefusedRecords(DeferredCopies copies, int voteMask) {
    var refusedIndexes = new BitSet();
    for (int index = 0; exceptions != null && index < recordCount; index++) {
      if ((exceptions.fullMasks()[index] & voteMask) == voteMask) {
        exceptions.fullMasks()[index] |= (byte) copies.homeMask;
        copies.withholdRecord(index);
        refusedIndexes.set(index);
      }
    }
    return refusedIndexes;
  }

  @Override
  void onNoVote(int homeIndex, @Nullable Frame reply) {
    if (mayHaveStored(reply)) {
      appliedMask |= 1 << homeIndex;
    }
    if (reply == null || reply.status() != Status.NOT_VOTING) {
      recordDroppedCopy(homeIndex);
    }
  }

  /** A home that is catching up stores the records, although it does not vote. */
  private static boolean mayHaveStored(@Nullable Frame reply) {
    return reply == null || reply.status() == Status.NOT_VOTING;
  }

  void recordDroppedCopy(int homeIndex) {
    homes.recordMissedCopies(homeIndex, recordCount);
    metrics.recordEvents(RequestMetrics.Event.DROPPED_COPY, recordCount, 0);
  }

  @Override
  boolean mayHaveApplied() {
    return appliedMask != 0;
  }

  /** Returns whether the listener may have learned that a record is stored on no home. */
  boolean mayHaveRefusedRecords() {
    return isDone() && (hasRefusedRecord || !mayHaveApplied());
  }

  @Override
  void onQuorum(int mask) {
    if (exceptions == null) {
      listener.onAllSaved();
      end(Result.COMPLETE);
      return;
    }
    boolean isComplete = true;
    boolean isDisputed = false;
    for (int index = 0; index < recordCount; index++) {
      int fullMask = exceptions.fullMasks()[index];
      boolean isApplied = (appliedMask & ~fullMask) != 0;
      int verdictMask = mask & ~exceptions.getUndecidedMask(index);
      if (hasQuorumWithRoom(verdictMask, fullMask)) {
        Outcome outcome = exceptions.outcomes()[index];
        Outcome agreedOutcome =
            needsAgreement(outcome)
                ? findAgreedOutcome(exceptions, index, verdictMask & ~fullMask)
                : outcome;
        if (outcome != Outcome.CONFLICT
            && !hasQuorumWithRoom(verdictMask & ~exceptions.conflictMasks()[index], fullMask)) {
          listener.onPartialConflict(index, outcome);
        } else if (outcome == Outcome.SUPERSEDED && !isClientWrite) {
          int rejectedMask =
              exceptions.supersededMasks()[index] | exceptions.conflictMasks()[index];
          listener.onSuperseded(index, verdictMask & ~fullMask & ~rejectedMask);
        } else if (agreedOutcome != null) {
          listener.onOutcome(index, agreedOutcome);
        } else if (tryAwaitFurtherVote()) {
          isComplete = false;
        } else if (outcome == Outcome.CONFLICT) {
          listener.onUndecided(index);
        } else {
          listener.onDisputedOutcome(index);
        }
      } else if (hasQuorumWithRoom(mask, fullMask)) {
        listener.onUndecided(index);
      } else if (isOverwrite && (mask & ~fullMask) != 0) {
        // The key exists, so the homes that lack it, such as those of a ring change, must add it.
        // Only a vote shows that: a home that does not vote lists no refusals.
        isDisputed = true;
      } else if (getPendingMask() == 0 && !homes.isQuorum(~fullMask)) {
        listener.onOutcome(index, isApplied ? Outcome.TIMEOUT : Outcome.OVERLOADED);
      } else {
        isComplete = false;
      }
    }
    if (isComplete) {
      end(isDisputed ? Result.DISPUTED : Result.COMPLETE);
    } else if (getPendingMask() == 0) {
      endWithoutQuorum();
    }
  }

  private boolean needsAgreement(Outcome outcome) {
    return isClientWrite
        && (outcome == Outcome.CONFLICT ? needsRejectingQuorum() : outcome != Outcome.SAVED);
  }

  /** A ring change withholds a rejected record from the new homes, so no quorum can reject it. */
  private boolean needsRejectingQuorum() {
    return !homes.getReplicaSet().isMoving();
  }

  /**
   * Returns the outcome that a quorum of {@code voterMask} supports, or null. A version that a
   * quorum lacks was not acknowledged before the write began, so it need not be reported.
   */
  private @Nullable Outcome findAgreedOutcome(Exceptions votes, int index, int voterMask) {
    int staleMask = voterMask & votes.staleMasks()[index];
    int higherMask = staleMask | (voterMask & votes.supersededMasks()[index]);
    if (homes.isQuorum(staleMask)) {
      return Outcome.STALE_GENERATION;
    } else if (homes.isQuorum(higherMask) && homes.isQuorum(voterMask & ~staleMask)) {
      return Outcome.SUPERSEDED;
    }
    int conflictMask = voterMask & votes.conflictMasks()[index];
    if (homes.isQuorum(conflictMask)) {
      return Outcome.CONFLICT;
    }
    return homes.isQuorum(voterMask & ~higherMask & ~conflictMask) ? Outcome.SAVED : null;
  }

  private boolean hasQuorumWithRoom(int voteMask, int fullMask) {
    return homes.isQuorum(voteMask & ~fullMask);
  }
}
