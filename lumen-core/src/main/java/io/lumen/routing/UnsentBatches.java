package io.lumen.routing;

import io.lumen.network.SendWindow;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The records of one queue that wait for their first attempt, in order, as batches. */
final class UnsentBatches {
  /** A request that is cut takes two packets and round trips, and under overload may half fail. */
  static final int CUT_TOLERANCE_BYTES = SendWindow.EFFICIENT_PACKET_BYTES / 2;

  private static final int MAX_SEARCHED_BATCHES = 32;

  private final OperationKind kind;
  private final Destination destination;
  private final Operation.Listener listener;
  private final List<Batch> batches = new ArrayList<>();

  /** The last batch, while it takes further records. */
  private @Nullable Batch openBatch;

  private int previousRecordCount;
  private long byteCount;

  UnsentBatches(OperationKind kind, Destination destination, Operation.Listener listener) {
    this.kind = kind;
    this.destination = destination;
    this.listener = listener;
  }

  /**
   * Adds a record, and returns whether that has filled a batch. A write that was held is inserted
   * by its deadline. At the tail, such writes would split the queue into tiny batches, and expire.
   */
  boolean addRecord(Request request, int index) {
    int position = batches.size();
    while (position > 0
        && batches.get(position - 1).expiresAfter(request)
        && request.isChained(index)) {
      position--;
    }
    boolean isTail = position == batches.size();
    Batch batch = isTail ? openBatch : position == 0 ? null : batches.get(position - 1);
    if (!acceptsRequest(batch, request) && request.origin != Request.Origin.CALLER) {
      batch = findAcceptingBatch(request);
      isTail = batch == null;
    }
    if (batch == null || !acceptsRequest(batch, request)) {
      batch = createBatch(request);
      batches.add(position, batch);
    }
    byteCount += batch.addRecord(request, index);
    Batch nextOpenBatch = batch.isFull() ? null : batch;
    // With G1, each store of a reference in this old object costs a memory fence.
    if (isTail && !Objects.equals(openBatch, nextOpenBatch)) {
      openBatch = nextOpenBatch;
    }
    return batch.isFull();
  }

  private static boolean acceptsRequest(@Nullable Batch batch, Request request) {
    return batch != null && !batch.isFull() && batch.acceptsRequest(request);
  }

  /**
   * Returns one of the last batches that {@code request} can join, or null. The deadlines of
   * different senders alternate, so each of their frames would otherwise get a batch of its own.
   */
  private @Nullable Batch findAcceptingBatch(Request request) {
    int endIndex = Math.max(0, batches.size() - MAX_SEARCHED_BATCHES);
    for (int index = batches.size() - 1; index >= endIndex; index--) {
      if (acceptsRequest(batches.get(index), request)) {
        return batches.get(index);
      }
    }
    return null;
  }

  private Batch createBatch(Request first) {
    return kind.isWrite()
        ? new WriteBatch(kind, destination, listener, first, previousRecordCount)
        : new ReadBatch(kind, destination, listener, first, previousRecordCount);
  }

  boolean isEmpty() {
    return batches.isEmpty();
  }

  long getByteCount() {
    return byteCount;
  }

  Batch getFirst() {
    return batches.get(0);
  }

  /** Removes the first batch, or about {@code maxBytes} of its first records. */
  Batch removeFirst(int maxBytes) {
    Batch first = batches.get(0);
    Batch removed = first;
    int recordCount = first.countFirstRecords(maxBytes, Math.min(maxBytes, CUT_TOLERANCE_BYTES));
    if (recordCount < first.getSlotCount()) {
      removed = createBatch(Objects.requireNonNull(first.getRequest(0)));
      first.moveFirstRecords(removed, recordCount);
    } else {
      batches.remove(0);
      openBatch = batches.isEmpty() ? null : openBatch;
    }
    byteCount -= removed.getByteCount();
    previousRecordCount = removed.getSlotCount();
    return removed;
  }
}
