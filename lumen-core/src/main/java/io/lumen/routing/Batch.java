package io.lumen.routing;

import io.lumen.client.RecordList;
import io.lumen.network.Link;
import io.lumen.network.ReplyHandler;
import io.lumen.protocol.Frame;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import io.lumen.protocol.Status;
import io.lumen.quorum.Round;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The records or keys of one frame, as references into the requests that they came from. A request
 * keeps a record until it has an answer, so a batch needs no copy. A slot is emptied when its
 * record has an answer.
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
  private boolean hasAwaitedRequest;

  /** The size of the records of all slots, emptied ones included. */
  private int byteCount;

  Batch(
      OperationKind kind,
      Destination destination,
      Listener listener,
      Request first,
      int expectedCount) {
    super(kind, destination, listener, first.startNanos, first.deadlineNanos);
    firstDeadlineNanos = first.deadlineNanos;
    deadlineToleranceNanos = getTimeoutNanos() / DEADLINE_TOLERANCE_DIVISOR;
    requests = new Request[Math.min(RecordBatch.MAX_RECORDS, 4 + expectedCount * 5 / 4)];
    indexes = new int[requests.length];
  }

  /** Returns whether the request's deadline is close enough for its records to join. */
  final boolean acceptsRequest(Request request) {
    return Math.abs(request.deadlineNanos - firstDeadlineNanos) <= deadlineToleranceNanos;
  }

  /** Returns whether the request's deadline is too early for its records to join. */
  final boolean expiresAfter(Request request) {
    return firstDeadlineNanos - request.deadlineNanos > deadlineToleranceNanos;
  }

  /** Adds a record, and returns its size. */
  final int addRecord(Request request, int index) {
    extendDeadline(request.deadlineNanos);
    if (slotCount == indexes.length) {
      requests = Arrays.copyOf(requests, 2 * slotCount);
      indexes = Arrays.copyOf(indexes, 2 * slotCount);
    }
    requests[slotCount] = request;
    indexes[slotCount++] = index;
    remainingCount++;
    hasAwaitedRequest |= request.isAwaited;
    int size = request.getRecordSize(index);
    byteCount += size;
    return size;
  }

  /**
   * Returns the number of first records of this unsent batch that reach {@code targetBytes}. If a
   * request ends within {@code toleranceBytes} of that, they end with the nearest one instead.
   */
  final int countFirstRecords(int targetBytes, int toleranceBytes) {
    if (byteCount <= targetBytes) {
      return slotCount;
    }
    int exactCount = 0;
    int alignedCount = 0;
    int minDistanceBytes = toleranceBytes;
    int prefixBytes = 0;
    for (int slot = 0; slot < slotCount && prefixBytes < targetBytes + minDistanceBytes; slot++) {
      Request request = Objects.requireNonNull(requests[slot]);
      exactCount += prefixBytes < targetBytes ? 1 : 0;
      prefixBytes += request.getRecordSize(indexes[slot]);
      boolean isRequestEnd = slot == slotCount - 1 || requests[slot + 1] != request;
      if (isRequestEnd && Math.abs(prefixBytes - targetBytes) <= minDistanceBytes) {
        minDistanceBytes = Math.abs(prefixBytes - targetBytes);
        alignedCount = slot + 1;
      }
    }
    return alignedCount > 0 ? alignedCount : exactCount;
  }

  /** Moves the first {@code count} records of this unsent batch to {@code target}. */
  final void moveFirstRecords(Batch target, int count) {
    for (int slot = 0; slot < count; slot++) {
      byteCount -= target.addRecord(Objects.requireNonNull(requests[slot]), indexes[slot]);
    }
    slotCount -= count;
    remainingCount = slotCount;
    System.arraycopy(requests, count, requests, 0, slotCount);
    System.arraycopy(indexes, count, indexes, 0, slotCount);
    Arrays.fill(requests, slotCount, slotCount + count, null);
  }

  final boolean isFull() {
    return slotCount == RecordBatch.MAX_RECORDS || byteCount >= MAX_BYTES;
  }

  final boolean hasAwaitedRequest() {
    return hasAwaitedRequest;
  }

  final int getSlotCount() {
    return slotCount;
  }

  @Override
  final int getRecordCount() {
    return remainingCount;
  }

  /** Once a record has an answer, this is an estimate from the mean size. */
  @Override
  final int getByteCount() {
    return (int) ((long) byteCount * remainingCount / slotCount);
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
      transitionTo(OperationState.DONE);
    }
    return request;
  }

  final void finishSlot(int slot, Outcome outcome) {
    Request request = takeRequest(slot);
    if (request != null) {
      if (outcome == Outcome.TIMEOUT || outcome.isRefusal()) {
        listener.onRecordFailed(this, outcome);
      }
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
  final boolean hasRelayedRecords() {
    return IntStream.range(0, slotCount).anyMatch(this::isRelayed);
  }

  private boolean isRelayed(int slot) {
    Request request = requests[slot];
    return request != null && request.origin == Request.Origin.RELAYED;
  }

  @Override
  final void failRelayedRecords() {
    for (int slot = 0; slot < slotCount; slot++) {
      if (isRelayed(slot)) {
        finishSlot(slot, mayHaveApplied() ? Outcome.TIMEOUT : Outcome.UNAVAILABLE);
      }
    }
  }

  @Override
  final void markRequestsForbidden() {
    for (Request request : requests) {
      if (request != null) {
        request.isForbidden = true;
      }
    }
  }

  final boolean hasOnlyForbiddenRequests() {
    for (Request request : requests) {
      if (request != null && !request.isForbidden) {
        return false;
      }
    }
    return true;
  }

  @Override
  final void resubmitRemainder(Request.Sink sink) {
    for (int slot = 0; slot < slotCount; slot++) {
      Request request = takeRequest(slot);
      if (request != null) {
        if (mayHaveApplied()) {
          request.markIndeterminate(indexes[slot]);
        }
        sink.addRecord(request, indexes[slot]);
      }
    }
  }

  /** An attempt for some of the slots. Replies refer to records by their index in its frame. */
  abstract class BatchAttempt extends Attempt implements ReplyHandler {
    final int count;

    /** The slot of each record of the frame, or null if the frame has every slot. */
    private final int @Nullable [] slots;

    /** The worst failure of a record in the replies to a forwarded request. */
    private Round.Result forwardedResult = Round.Result.COMPLETE;

    /** Takes up to {@code maxCount} slots with no answer, but none of {@code excludedSlots}. */
    BatchAttempt(Route route, long sendNanos, int maxCount, @Nullable BitSet excludedSlots) {
      super(route, sendNanos);
      slots =
          excludedSlots == null && Math.min(remainingCount, maxCount) == slotCount
              ? null
              : IntStream.range(0, slotCount)
                  .filter(it -> requests[it] != null)
                  .filter(it -> excludedSlots == null || !excludedSlots.get(it))
                  .limit(maxCount)
                  .toArray();
      count = slots == null ? slotCount : slots.length;
    }

    /**
     * Delivers a {@link ForwardedReply}, or throws {@link ProtocolException} before it changes
     * anything.
     */
    abstract void deliverForwardedReply(ByteBuffer body);

    final int getSlot(int frameIndex) {
      return slots == null ? frameIndex : slots[frameIndex];
    }

    /** Gathers the records into a buffer that is valid until the next call on any batch. */
    final ByteBuffer gatherBody() {
      ByteBuffer body = destination.bodyBuffer().getBuffer(Batch.this.byteCount);
      int frameBytes = 0;
      for (int frameIndex = 0; frameIndex < count; ) {
        // Records that are adjacent in one request take one copy.
        int slot = getSlot(frameIndex);
        Request request = Objects.requireNonNull(requests[slot]);
        RecordList records = request.getRecords();
        int startOffset = records.getOffset(indexes[slot]);
        int endOffset = startOffset;
        do {
          request.markSent(indexes[slot]);
          endOffset += Records.getSize(records.getBuffer(), endOffset);
          slot = ++frameIndex < count ? getSlot(frameIndex) : -1;
        } while (slot >= 0
            && request.equals(requests[slot])
            && records.getOffset(indexes[slot]) == endOffset);
        body.put(frameBytes, records.getBuffer(), startOffset, endOffset - startOffset);
        frameBytes += endOffset - startOffset;
      }
      return body.limit(frameBytes);
    }

    final void forward(int homeIndex) {
      Batch.this.forward(homeIndex, gatherBody(), this);
    }

    /**
     * Takes the failure that a node reports for one record. OVERLOADED is the answer of the homes;
     * any other may be that node's own, so the record is tried elsewhere.
     */
    final void deliverFailure(int frameIndex, Outcome outcome) {
      if (outcome == Outcome.TIMEOUT) {
        forwardedResult = Round.Result.INDETERMINATE;
      } else if (outcome == Outcome.OVERLOADED && !hasOtherOpenAttempt() && !mayRetryRefusal()) {
        finishSlot(getSlot(frameIndex), mayOtherAttemptHaveApplied() ? Outcome.TIMEOUT : outcome);
      } else if (outcome == Outcome.OVERLOADED && forwardedResult != Round.Result.INDETERMINATE) {
        // Another attempt may still succeed, or make the refusal certain.
        forwardedResult = Round.Result.OVERLOADED;
      } else if (forwardedResult == Round.Result.COMPLETE) {
        forwardedResult = Round.Result.REJECTED;
      }
    }

    /**
     * Returns whether the first coordinator has refused after a wait, and left time for another.
     * Its own uplink may then be the limit. Full homes refuse sooner, and overloaded ones later.
     */
    private boolean mayRetryRefusal() {
      if (kind.isRelayed()
          || getTriedMask() != route.getHomeMask()
          || !(route instanceof Route.Forwarded forwarded)) {
        return false;
      }
      long nowNanos = destination.homes().getLink(forwarded.homeIndex()).getLastReceiveNanos();
      return nowNanos - sendNanos > STALL_NANOS / 2
          && nowNanos - startNanos < LatencyEstimator.getMaxWaitNanos(getTimeoutNanos());
    }

    @Override
    public void onPartialReply(Frame reply, long nowNanos) {
      deliverForwardedReply(reply.body());
      recordPartialReply(nowNanos);
      if (forwardedResult != Round.Result.COMPLETE && kind.isRelayed()) {
        transitionTo(OperationState.BYPASSING);
      }
    }

    @Override
    public void onReply(Link link, @Nullable Frame reply) {
      if (reply == null) {
        onEnd(Round.Result.INDETERMINATE);
        return;
      }
      Status status = reply.status();
      switch (status) {
        case OK -> deliverForwardedReply(reply.body());
        case OVERLOADED -> forwardedResult = Round.Result.OVERLOADED;
        default -> forwardedResult = Round.Result.REJECTED;
      }
      if (status == Status.REFUSED) {
        onForbidden(reply.decodeText());
      } else if (status == Status.STALE_EPOCH || status == Status.UNKNOWN_EPOCH) {
        transitionTo(OperationState.RETRYABLE);
      } else if (forwardedResult != Round.Result.COMPLETE && status != Status.TOO_LARGE) {
        if (status == Status.OK && kind.isRelayed()) {
          transitionTo(OperationState.BYPASSING);
        } else {
          reportRefusal();
        }
      }
      onEnd(forwardedResult);
    }
  }
}
