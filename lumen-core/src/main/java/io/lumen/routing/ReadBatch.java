package io.lumen.routing;

import io.lumen.network.Link;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.ProtocolException;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import io.lumen.protocol.Status;
import io.lumen.quorum.ReadRound;
import io.lumen.quorum.Round;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Keys to read from one replica set. Records that exceed one reply are read part after part. */
final class ReadBatch extends Batch {
  private int maxAttemptKeys = RecordBatch.MAX_RECORDS;

  ReadBatch(Dispatcher dispatcher, ReplicaSetQueue queue, Request first, int expectedCount) {
    super(dispatcher, queue, first, expectedCount);
  }

  @Override
  Attempt sendAttempt(int route, long nowNanos) {
    var attempt = new ReadAttempt(route, nowNanos);
    if (route == DIRECT) {
      int homeMask =
          isResend() ? queue.homes.getConfirmedMask() : queue.routes.selectReadHomes(nowNanos);
      attempt.round =
          dispatcher.coordinator.read(
              queue.homes, homeMask, attempt.gatherBody(), attempt.count, deadlineNanos, attempt);
    } else {
      attempt.forward(FrameType.READ);
    }
    return attempt;
  }

  private final class ReadAttempt extends BatchAttempt implements ReadRound.RecordListener {
    private int answeredCount;

    ReadAttempt(int route, long sendNanos) {
      super(route, sendNanos, maxAttemptKeys);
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
      if (keyCount < 1 || keyCount >= count) {
        throw new ProtocolException(
            "Invalid key limit: keyCount=%d, requestedCount=%d".formatted(keyCount, count));
      }
      maxAttemptKeys = keyCount;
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
    Round.Result deliverForwardedReply(ByteBuffer body) {
      ReadRound.checkRecords(body, count);
      for (int index = 0, offset = body.position(); index < count; index++) {
        onRecord(index, body, offset);
        offset += Records.getSize(body, offset);
      }
      return Round.Result.COMPLETE;
    }

    @Override
    public void onEnd(Round.Result result) {
      if (answeredCount == count && !isDone) {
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
