package io.lumen.routing;

import io.lumen.client.RecordList;
import io.lumen.network.Link;
import io.lumen.network.ReplyHandler;
import io.lumen.protocol.Fence;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import io.lumen.protocol.Status;
import io.lumen.quorum.RequestMetrics;
import io.lumen.quorum.Round;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The records or keys of one frame, as references into the requests that they came from. A
 * request's records stay unchanged until it is complete, so a batch needs no copy of them. A slot
 * is emptied when its record has an answer.
 */
abstract class Batch extends Operation {
  /** Half of a read: a larger frame would usually span two reads, and be copied together. */
  private static final int MAX_BYTES = 60 << 10;

  /**
   * Requests share a batch only if their deadlines differ by less than this part of the timeout.
   */
  private static final int DEADLINE_TOLERANCE_DIVISOR = 32;

  private final long deadlineToleranceNanos;
  private final long firstDeadlineNanos;
  private @Nullable Request[] requests;
  private int[] indexes;
  private int slotCount;
  private int remainingCount;
  private int byteCount;

  Batch(Dispatcher dispatcher, ReplicaSetQueue queue, Request first, int expectedCount) {
    super(dispatcher, queue, first.startNanos, first.deadlineNanos);
    firstDeadlineNanos = first.deadlineNanos;
    deadlineToleranceNanos = (first.deadlineNanos - first.startNanos) / DEADLINE_TOLERANCE_DIVISOR;
    requests = new Request[Math.min(RecordBatch.MAX_RECORDS, 4 + expectedCount * 5 / 4)];
    indexes = new int[requests.length];
  }

  /** Adds a record and returns true, unless the request's deadline differs too much. */
  final boolean tryAdd(Request request, int index) {
    if (Math.abs(request.deadlineNanos - firstDeadlineNanos) > deadlineToleranceNanos) {
      return false;
    }
    deadlineNanos += Math.max(0, request.deadlineNanos - deadlineNanos);
    if (slotCount == indexes.length) {
      requests = Arrays.copyOf(requests, 2 * slotCount);
      indexes = Arrays.copyOf(indexes, 2 * slotCount);
    }
    requests[slotCount] = request;
    indexes[slotCount++] = index;
    remainingCount++;
    byteCount += Records.getSize(request.records.getBuffer(), request.records.getOffset(index));
    return true;
  }

  final boolean isFull() {
    return slotCount == RecordBatch.MAX_RECORDS || byteCount >= MAX_BYTES;
  }

  final int getSlotCount() {
    return slotCount;
  }

  @Override
  final int getByteCount() {
    return byteCount;
  }

  /** Returns the request of a slot, or null if its record has an answer. */
  final @Nullable Request getRequest(int slot) {
    return requests[slot];
  }

  final int getIndex(int slot) {
    return indexes[slot];
  }

  /** Empties a slot, and returns the request that is owed its answer, or null if there is none. */
  final @Nullable Request takeRequest(int slot) {
    Request request = requests[slot];
    requests[slot] = null;
    if (request != null && --remainingCount == 0) {
      isDone = true;
    }
    return request;
  }

  final void finishSlot(int slot, Outcome outcome) {
    Request request = takeRequest(slot);
    if (request != null) {
      request.finishRecord(indexes[slot], outcome);
    }
  }

  @Override
  final void failRemainder(Outcome outcome) {
    for (int slot = 0; slot < slotCount; slot++) {
      finishSlot(slot, outcome);
    }
  }

  @Override
  final void resubmitRemainder() {
    for (int slot = 0; slot < slotCount; slot++) {
      Request request = takeRequest(slot);
      if (request != null) {
        if (mayHaveApplied()) {
          request.markIndeterminate(indexes[slot]);
        }
        dispatcher.addRecord(request, indexes[slot], false);
      }
    }
  }

  /** An attempt for some of the slots. Replies refer to records by their index in its frame. */
  abstract class BatchAttempt extends Attempt implements ReplyHandler {
    final int count;

    /** The slot of each record of the frame, or null if the frame has every slot. */
    private final int @Nullable [] slots;

    private int frameBytes;

    BatchAttempt(int route, long sendNanos, int maxCount) {
      super(route, sendNanos);
      count = Math.min(remainingCount, maxCount);
      slots =
          count == slotCount
              ? null
              : IntStream.range(0, slotCount)
                  .filter(it -> requests[it] != null)
                  .limit(count)
                  .toArray();
      if (isResend()) {
        dispatcher.metrics.recordEvents(RequestMetrics.Event.RESENT, count, 0);
      }
    }

    /** Delivers a node's answer, or throws {@link ProtocolException} before it changes anything. */
    abstract Round.Result deliverForwardedReply(ByteBuffer body);

    final int getSlot(int frameIndex) {
      return slots == null ? frameIndex : slots[frameIndex];
    }

    /** Gathers the records into a buffer that is valid until the next call on any batch. */
    final ByteBuffer gatherBody() {
      ByteBuffer body = dispatcher.getBodyBuffer(byteCount);
      for (int frameIndex = 0; frameIndex < count; frameIndex++) {
        int slot = getSlot(frameIndex);
        RecordList records = Objects.requireNonNull(requests[slot]).records;
        int offset = records.getOffset(indexes[slot]);
        int size = Records.getSize(records.getBuffer(), offset);
        body.put(frameBytes, records.getBuffer(), offset, size);
        frameBytes += size;
      }
      return body.limit(frameBytes);
    }

    final void forward(FrameType type) {
      Fence fence = queue.homes.getReplicaSet().fence();
      queue
          .homes
          .getLink(route)
          .sendPaced(dispatcher.pacer, type, fence, deadlineNanos, gatherBody(), this);
    }

    @Override
    public void onReply(Link link, @Nullable Frame reply) {
      if (reply == null) {
        onEnd(Round.Result.INDETERMINATE);
        return;
      }
      Status status = reply.status();
      Round.Result result =
          switch (status) {
            case OK -> deliverForwardedReply(reply.body());
            case OVERLOADED -> Round.Result.OVERLOADED;
            case INDETERMINATE -> Round.Result.INDETERMINATE;
            default -> Round.Result.REJECTED;
          };
      if (status == Status.REFUSED) {
        onForbidden(reply.decodeText());
      } else if (status == Status.STALE_EPOCH || status == Status.UNKNOWN_EPOCH) {
        isRetryable = true;
      } else if (isRelayed
          && (status == Status.OK
              || status == Status.UNAVAILABLE
              || status == Status.INDETERMINATE)) {
        hasRelayFailed |= result != Round.Result.COMPLETE;
      } else if (result != Round.Result.COMPLETE && status != Status.TOO_LARGE) {
        queue.routes.recordRefusal(route, dispatcher.scheduler.getNanos());
      }
      onEnd(result);
    }

    @Override
    public void onEnd(Round.Result result) {
      if (result == Round.Result.COMPLETE) {
        dispatcher.budget.recordSuccess(frameBytes);
      }
      super.onEnd(result);
    }
  }
}
