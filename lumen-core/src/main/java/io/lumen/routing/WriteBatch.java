package io.lumen.routing;

import io.lumen.protocol.ByteSource;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.OutcomeCodes;
import io.lumen.protocol.RecordBatch;
import io.lumen.quorum.HomeGroup;
import io.lumen.quorum.WriteRound;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Records to write through the homes of one replica set. */
final class WriteBatch extends Batch {
  WriteBatch(
      OperationKind kind,
      Destination destination,
      Listener listener,
      Request first,
      int expectedCount) {
    super(kind, destination, listener, first, expectedCount);
  }

  @Override
  Attempt sendAttempt(Route route, int homeMask, long nowNanos) {
    var attempt = new WriteAttempt(route, nowNanos);
    if (route instanceof Route.Forwarded forwarded) {
      attempt.forward(forwarded.homeIndex());
    } else {
      HomeGroup homes = destination.homes();
      // A new key that only a minority stored would be TIMEOUT instead of OVERLOADED.
      FrameType type =
          isDisputed() || homes.hasCapacity(homeMask) ? FrameType.REPLICATE : FrameType.OVERWRITE;
      attempt.round =
          destination
              .coordinator()
              .write(
                  homes,
                  homeMask,
                  type,
                  attempt.gatherBody(),
                  attempt.count,
                  getDeadlineNanos(),
                  attempt);
    }
    return attempt;
  }

  private final class WriteAttempt extends BatchAttempt implements WriteRound.OutcomeListener {
    WriteAttempt(Route route, long sendNanos) {
      super(route, sendNanos, RecordBatch.MAX_RECORDS, null);
    }

    @Override
    public boolean isAwaited() {
      return hasAwaitedRequest();
    }

    @Override
    public void onAllSaved() {
      for (int index = 0; index < count; index++) {
        finishSlot(getSlot(index), Outcome.SAVED);
      }
    }

    @Override
    public void onOutcome(int index, Outcome outcome) {
      int slot = getSlot(index);
      finishSlot(slot, outcome == Outcome.OVERLOADED ? selectRefusalOutcome(slot) : outcome);
    }

    /**
     * A sender takes OVERLOADED as final. Homes with room may reach each other although a full
     * coordinator does not reach both, so that one answers UNAVAILABLE, and the sender tries them.
     */
    private Outcome selectRefusalOutcome(int slot) {
      if (mayOtherAttemptHaveApplied()) {
        return Outcome.TIMEOUT;
      }
      Request request = getRequest(slot);
      return request != null
              && request.origin != Request.Origin.CALLER
              && destination.homes().mayHaveCapacityOnlyRemotely()
          ? Outcome.UNAVAILABLE
          : Outcome.OVERLOADED;
    }

    @Override
    public void onPartialConflict(int index, Outcome outcome) {
      onUndecided(index);
    }

    @Override
    public void onSupersedingRecord(int index, int fingerprint) {
      if (getRequest(getSlot(index)) instanceof Request.Write request) {
        request.recordSupersedingFingerprint(getIndex(getSlot(index)), fingerprint);
      }
    }

    @Override
    public void onDisputedOutcome(int index) {
      if (takeRequest(getSlot(index)) instanceof Request.Write request) {
        request.markAcknowledged(getIndex(getSlot(index)));
      }
    }

    @Override
    public void onUndecided(int index) {
      if (takeRequest(getSlot(index)) instanceof Request.Write request) {
        request.markUndecided(getIndex(getSlot(index)));
      }
    }

    @Override
    void deliverForwardedReply(ByteBuffer body) {
      if (!body.hasRemaining()) {
        onAllSaved();
        return;
      }
      int codesOffset = body.position();
      var source = new ByteSource(body);
      @Nullable Outcome[] outcomes = ForwardedReply.decodeOutcomes(source, count);
      for (int index = 0; index < count; index++) {
        Outcome outcome = outcomes[index];
        if (outcome == Outcome.SUPERSEDED && source.hasRemaining()) {
          onSupersedingRecord(index, source.getInt());
        }
        if (outcome != null) {
          switch (outcome) {
            case UNAVAILABLE, OVERLOADED, TIMEOUT -> deliverFailure(index, outcome);
            default -> finishSlot(getSlot(index), outcome);
          }
        } else if (body.get(codesOffset + index) == OutcomeCodes.UNDECIDED) {
          onUndecided(index);
        }
      }
    }
  }
}
