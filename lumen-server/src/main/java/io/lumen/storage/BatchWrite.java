package io.lumen.storage;

import io.lumen.protocol.RecordBatch;
import java.nio.ByteBuffer;

/** One batch of {@link RecordStore#tryWriteInParallel}, and its results. It is reused. */
public final class BatchWrite {
  private final RecordBatch ownBatch = new NativeRecordBatch();
  private RecordBatch batch = ownBatch;
  private final WriteResult[] results = new WriteResult[RecordBatch.MAX_RECORDS];
  private int rejectedCount;

  /** Validates and hashes the records of {@code body}. */
  public void wrapRecords(ByteBuffer body) {
    batch = ownBatch.wrapRecords(body);
  }

  /** Takes records that are indexed already. */
  public void setBatch(RecordBatch newBatch) {
    batch = newBatch;
  }

  public RecordBatch getBatch() {
    return batch;
  }

  public WriteResult[] getResults() {
    return results;
  }

  /** Returns the number of results other than {@code APPLIED} and {@code DUPLICATE}. */
  public int getRejectedCount() {
    return rejectedCount;
  }

  void markAllApplied() {
    rejectedCount = 0;
    for (int index = 0, count = batch.getCount(); index < count; index++) {
      if (results[index] != WriteResult.APPLIED) { // Skips the garbage collector's write barrier.
        results[index] = WriteResult.APPLIED;
      }
    }
  }

  void setResult(int index, WriteResult result) {
    results[index] = result;
    rejectedCount += result == WriteResult.APPLIED || result == WriteResult.DUPLICATE ? 0 : 1;
  }
}
