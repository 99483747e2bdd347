package io.lumen.routing;

import io.lumen.protocol.ByteSource;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.RecordBatch;
import io.lumen.quorum.Round;
import io.lumen.quorum.WriteRound;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Records to write to one replica set. */
final class WriteBatch extends Batch {
  private static final Outcome[] OUTCOMES = Outcome.values();

  WriteBatch(Dispatcher dispatcher, ReplicaSetQueue queue, Request first, int expectedCount) {
    super(dispatcher, queue, first, expectedCount);
  }

  @Override
  boolean isWrite() {
    return true;
  }

  @Override
  Attempt sendAttempt(int route, long nowNanos) {
    var attempt = new WriteAttempt(route, nowNanos);
    if (route == DIRECT) {
      attempt.round =
          dispatcher.coordinator.write(
              queue.homes, attempt.gatherBody(), attempt.count, deadlineNanos, attempt);
    } else {
      attempt.forward(FrameType.WRITE);
    }
    return attempt;
  }

  private final class WriteAttempt extends BatchAttempt implements WriteRound.OutcomeListener {
    WriteAttempt(int route, long sendNanos) {
      super(route, sendNanos, RecordBatch.MAX_RECORDS);
    }

    @Override
    public void onAllSaved() {
      for (int index = 0; index < count; index++) {
        finishSlot(getSlot(index), Outcome.SAVED);
      }
    }

    @Override
    public void onOutcome(int index, Outcome outcome) {
      boolean isUnknown = outcome == Outcome.OVERLOADED && mayOtherAttemptHaveApplied();
      finishSlot(getSlot(index), isUnknown ? Outcome.TIMEOUT : outcome);
    }

    /** The reply is empty if every record was saved, and has one outcome byte each otherwise. */
    @Override
    Round.Result deliverForwardedReply(ByteBuffer body) {
      if (!body.hasRemaining()) {
        onAllSaved();
        return Round.Result.COMPLETE;
      }
      var source = new ByteSource(body);
      Outcome[] outcomes = new Outcome[count];
      Arrays.setAll(outcomes, unused -> source.getEnum(OUTCOMES));
      Round.Result result = Round.Result.COMPLETE;
      for (int index = 0; index < count; index++) {
        if (outcomes[index] == Outcome.TIMEOUT) {
          result = Round.Result.INDETERMINATE;
        } else if (outcomes[index] == Outcome.OVERLOADED && hasOtherOpenAttempt()) {
          // The other attempt may still save the record, or make the refusal certain.
          result = result == Round.Result.INDETERMINATE ? result : Round.Result.OVERLOADED;
        } else if (outcomes[index] != Outcome.UNAVAILABLE) {
          onOutcome(index, outcomes[index]);
        } else if (result == Round.Result.COMPLETE) {
          result = Round.Result.REJECTED;
        }
      }
      return result;
    }
  }
}
