package io.lumen.quorum;

import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Fence;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.ProtocolException;
import io.lumen.protocol.Records;
import io.lumen.protocol.Status;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Counts the homes that report each record of a batch, or a higher version, as durable. A vote
 * lists its exceptions: pairs of an int16 index and an outcome byte. A record that a home had no
 * room for is listed as OVERLOADED, and has no vote from that home. Nor has one that is listed with
 * {@link Records#GENERATION_MISMATCH_CODE}.
 */
public final class WriteRound extends Round {
  /** Receives the outcomes of a batch. An outcome may be repeated. */
  public interface OutcomeListener extends Listener {
    void onAllSaved();

    void onOutcome(int index, Outcome outcome);

    /** A quorum has answered, but the record lacks the vote of a home with another generation. */
    default void onGenerationMismatch(int index) {}
  }

  private static final Outcome[] OUTCOMES = Outcome.values();

  private final OutcomeListener listener;
  private final RequestMetrics metrics;
  private final int recordCount;

  /** The homes were asked to refuse new keys. */
  private final boolean isOverwrite;

  /** Null while every record is SAVED at every voter. */
  private @Nullable Exceptions exceptions;

  /** The homes that have answered, and stored the records that they had room for, or may have. */
  private int appliedMask;

  /** For each record, its outcome so far, and the homes with no room or another generation. */
  private record Exceptions(Outcome[] outcomes, byte[] fullMasks, byte[] mismatchMasks) {
    int getMismatchMask(int index) {
      return mismatchMasks[index];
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
    isOverwrite = type == FrameType.OVERWRITE;
    this.metrics = metrics;
    this.listener = listener;
  }

  @Override
  void acceptVote(int homeIndex, ByteBuffer body) {
    appliedMask |= 1 << homeIndex;
    if (!body.hasRemaining()) {
      return;
    }
    if (exceptions == null) {
      exceptions =
          new Exceptions(new Outcome[recordCount], new byte[recordCount], new byte[recordCount]);
      Arrays.fill(exceptions.outcomes(), Outcome.SAVED);
    }
    for (var source = new ByteSource(body); source.hasRemaining(); ) {
      int index = source.getUnsignedShort();
      if (index >= recordCount) {
        throw new ProtocolException(
            "Invalid acknowledgement: index=%d, recordCount=%d".formatted(index, recordCount));
      }
      int code = source.getUnsignedByte();
      if (code == Records.GENERATION_MISMATCH_CODE) {
        exceptions.mismatchMasks()[index] |= (byte) (1 << homeIndex);
        continue;
      }
      Outcome outcome = ByteSource.toEnum(OUTCOMES, code);
      if (outcome == Outcome.OVERLOADED) {
        exceptions.fullMasks()[index] |= (byte) (1 << homeIndex);
        homes.requestProbe(homeIndex);
      } else if (exceptions.outcomes()[index] != Outcome.SUPERSEDED) {
        exceptions.outcomes()[index] = outcome;
      }
    }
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
      if (hasQuorumWithRoom(mask & ~exceptions.getMismatchMask(index), fullMask)) {
        listener.onOutcome(index, exceptions.outcomes()[index]);
      } else if (hasQuorumWithRoom(mask, fullMask)) {
        listener.onGenerationMismatch(index);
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

  private boolean hasQuorumWithRoom(int voteMask, int fullMask) {
    return homes.isQuorum(voteMask & ~fullMask);
  }
}
