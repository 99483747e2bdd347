package io.lumen.routing;

import io.lumen.network.Link;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Frame;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import io.lumen.protocol.Status;
import io.lumen.protocol.ValueLimits;
import io.lumen.quorum.ConflictPolicy;
import io.lumen.quorum.HomeGroup;
import io.lumen.quorum.ReadRound;
import io.lumen.quorum.Round;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keys to read through the homes of one replica set, in parts if they exceed one reply. */
final class ReadBatch extends Batch {
  private int maxAttemptKeys = RecordBatch.MAX_RECORDS;
  private boolean needsWholeValues;

  /** The homes with a version whose write-back has failed in the last attempt. */
  private int minorityMask;

  /** The keys with two values, or null. They are read last, as they may wait for a third home. */
  private @Nullable BitSet conflictSlots;

  ReadBatch(
      OperationKind kind,
      Destination destination,
      Listener listener,
      Request first,
      int expectedCount) {
    super(kind, destination, listener, first, expectedCount);
  }

  @Override
  Attempt sendAttempt(Route route, int homeMask, long nowNanos) {
    if (route instanceof Route.Forwarded forwarded) {
      var attempt = new ReadAttempt(route, nowNanos, null);
      attempt.forward(forwarded.homeIndex());
      return attempt;
    }
    HomeGroup homes = destination.homes();
    boolean isResolving = hasOnlyConflicts();
    var attempt = new ReadAttempt(route, nowNanos, isResolving ? null : conflictSlots);
    ByteBuffer keys = attempt.gatherBody();
    if (needsWholeValues || isResolving) {
      ValueLimits.clearLimits(keys);
    }
    attempt.round =
        destination
            .coordinator()
            .read(
                homes,
                isResolving ? homes.getVotingMask() : excludeMinorityHome(homeMask),
                keys,
                attempt.count,
                getDeadlineNanos(),
                selectConflictPolicy(isResolving),
                attempt);
    return attempt;
  }

  /**
   * Full homes refuse the write-back of a version that only one home holds. Their own votes are a
   * quorum that needs none, so one attempt asks only them.
   */
  private int excludeMinorityHome(int homeMask) {
    HomeGroup homes = destination.homes();
    int otherMask = homeMask & ~Integer.lowestOneBit(minorityMask);
    minorityMask = 0;
    return homes.isQuorum(otherMask) && !homes.hasCapacity(homeMask) ? otherMask : homeMask;
  }

  private boolean hasOnlyConflicts() {
    return conflictSlots != null
        && conflictSlots.stream().filter(it -> getRequest(it) != null).count() == getRecordCount();
  }

  /** A client writes nothing back, so it forwards every key on which the homes differ. */
  private ConflictPolicy selectConflictPolicy(boolean isResolving) {
    if (isResolving) {
      return ConflictPolicy.RESOLVE;
    }
    return destination.coordinator().mayWriteBack()
        ? ConflictPolicy.REPORT
        : ConflictPolicy.PREFER_EARLIER;
  }

  private final class ReadAttempt extends BatchAttempt implements ReadRound.RecordListener {
    private int answeredCount;

    ReadAttempt(Route route, long sendNanos, @Nullable BitSet excludedSlots) {
      super(route, sendNanos, maxAttemptKeys, excludedSlots);
    }

    /** A key that another attempt has answered needs no write-back either. */
    @Override
    public boolean isCover(int index) {
      Request request = getRequest(getSlot(index));
      return request == null
          || ValueLimits.hasCoverFlag(
              request.getRecords().getBuffer(),
              request.getRecords().getOffset(getIndex(getSlot(index))));
    }

    @Override
    public boolean needsAgreedTime(int index) {
      Request request = getRequest(getSlot(index));
      return request != null
          && ValueLimits.hasTimeFlag(
              request.getRecords().getBuffer(),
              request.getRecords().getOffset(getIndex(getSlot(index))));
    }

    @Override
    public void onConflict(int index) {
      conflictSlots = conflictSlots == null ? new BitSet() : conflictSlots;
      conflictSlots.set(getSlot(index));
    }

    @Override
    public void onRecord(int index, ByteBuffer buffer, int offset) {
      answeredCount++;
      if (takeRequest(getSlot(index)) instanceof Request.Read request) {
        request.setResult(getIndex(getSlot(index)), buffer, offset);
      }
    }

    @Override
    public void onTooLarge(int keyCount) {
      maxAttemptKeys = ReadRound.checkKeyLimit(keyCount, count);
      continueOperation();
    }

    @Override
    public void onValuesRequired() {
      needsWholeValues = true;
      continueOperation();
    }

    @Override
    public void onReply(Link link, @Nullable Frame reply) {
      if (reply != null && reply.status() == Status.TOO_LARGE) {
        onTooLarge(new ByteSource(reply.body()).getInt());
      }
      super.onReply(link, reply);
    }

    @Override
    void deliverForwardedReply(ByteBuffer body) {
      var source = new ByteSource(body);
      @Nullable Outcome[] outcomes = ForwardedReply.decodeOutcomes(source, count);
      ByteBuffer records = source.getRemainder();
      List<@Nullable Outcome> outcomeList = Arrays.asList(outcomes);
      int markerOffset =
          ReadRound.checkRecords(records, Collections.frequency(outcomeList, Outcome.SAVED));
      ReadRound.checkRecords(
          records.duplicate().order(records.order()).position(markerOffset),
          Collections.frequency(outcomeList, Outcome.CONFLICT));
      for (int index = 0, offset = records.position(); index < count; index++) {
        Outcome outcome = outcomes[index];
        if (outcome == Outcome.SAVED) {
          onRecord(index, records, offset);
          offset += Records.getSize(records, offset);
        } else if (outcome == Outcome.CONFLICT) {
          onRecord(index, records, markerOffset);
          markerOffset += Records.getSize(records, markerOffset);
        } else if (outcome != null) {
          deliverFailure(index, outcome);
        }
      }
    }

    @Override
    public void onEnd(Round.Result result) {
      if (round instanceof ReadRound read && answeredCount < count) {
        minorityMask = read.getMinorityMask();
      }
      boolean hasOmittedKeys =
          !route.isDirect() && result == Round.Result.COMPLETE && answeredCount < count;
      if ((answeredCount == count || hasOmittedKeys) && !isDone()) {
        maxAttemptKeys = hasOmittedKeys ? Math.max(1, answeredCount) : maxAttemptKeys;
        continueOperation();
        failKeysOfOversizedResults();
      }
      super.onEnd(result);
    }

    private void failKeysOfOversizedResults() {
      for (int slot = 0; slot < getSlotCount(); slot++) {
        if (getRequest(slot) instanceof Request.Read request && request.isTooLarge()) {
          finishSlot(slot, Outcome.OVERLOADED);
        }
      }
    }
  }
}
