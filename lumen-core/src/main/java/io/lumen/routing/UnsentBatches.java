package io.lumen.routing;

import io.lumen.network.SendWindow;
import java.util.ArrayDeque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The records of one queue that wait for their first attempt, in order, as batches. */
final class UnsentBatches {
  /** A request that is cut takes two packets and round trips, and under overload may half fail. */
  static final int CUT_TOLERANCE_BYTES = SendWindow.EFFICIENT_PACKET_BYTES / 2;

  private final OperationKind kind;
  private final Destination destination;
  private final Operation.Listener listener;
  private final ArrayDeque<Batch> batches = new ArrayDeque<>();

  /** The last batch, while it takes further records. */
  private @Nullable Batch openBatch;

  private int previousRecordCount;
  private long byteCount;

  UnsentBatches(OperationKind kind, Destination destination, Operation.Listener listener) {
    this.kind = kind;
    this.destination = destination;
    this.listener = listener;
  }

  /** Adds a record, and returns whether that has filled a batch. */
  boolean addRecord(Request request, int index) {
    Batch batch = openBatch;
    if (batch == null || !batch.acceptsRequest(request)) {
      batch = createBatch(request);
      openBatch = batch;
      batches.add(batch);
    }
    byteCount += batch.addRecord(request, index);
    if (batch.isFull()) {
      openBatch = null;
    }
    return batch.isFull();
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
    return batches.element();
  }

  /** Removes the first batch, or about {@code maxBytes} of its first records. */
  Batch removeFirst(int maxBytes) {
    Batch first = batches.element();
    Batch removed = first;
    int recordCount = first.countFirstRecords(maxBytes, Math.min(maxBytes, CUT_TOLERANCE_BYTES));
    if (recordCount < first.getSlotCount()) {
      removed = createBatch(Objects.requireNonNull(first.getRequest(0)));
      first.moveFirstRecords(removed, recordCount);
    } else {
      batches.remove();
      openBatch = batches.isEmpty() ? null : openBatch;
    }
    byteCount -= removed.getByteCount();
    previousRecordCount = removed.getSlotCount();
    return removed;
  }
}
