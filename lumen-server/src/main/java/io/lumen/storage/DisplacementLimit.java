package io.lumen.storage;

import io.lumen.protocol.RecordBatch;

/**
 * Bounds the records that an {@link ApplyHook} retains and logs for one batch or parallel phase. A
 * small record can displace a large one, once for each cut-off, so the incoming bytes are no bound.
 *
 * <p>Invariant: those records take at most {@link #getMaxBytes}, unless one incoming record alone
 * displaces more. A copy that wins a conflict is logged twice, and counted once.
 */
final class DisplacementLimit {
  private final RecordTable table;
  private final RecordApplier applier;
  private final int maxBytes;

  DisplacementLimit(RecordTable table, RecordApplier applier, StorageConfig config) {
    this.table = table;
    this.applier = applier;
    maxBytes = getMaxBytes(config);
  }

  /** Returns the part of a commit buffer that clients' writes leave. */
  static int getMaxBytes(StorageConfig config) {
    return config.commitBufferBytes() / 4;
  }

  /** See {@link RecordStore#findPartEnd}. It looks up keys only if the rest might not fit. */
  int findPartEnd(RecordBatch batch, int start) {
    int copyCount = getCopyCount();
    if (copyCount == 0) {
      return batch.getCount();
    }
    long remainingBytes = maxBytes / copyCount;
    long largestBytes = Math.max(table.getLargestRecordBytes(), findLargestSize(batch));
    if ((batch.getCount() - start) * largestBytes <= remainingBytes) {
      return batch.getCount();
    }
    // A record may also meet an earlier one of its batch, or be retained itself.
    int largestIncomingBytes = 0;
    for (int index = start; index < batch.getCount(); index++) {
      long entry = table.findEntry(batch, index);
      largestIncomingBytes = Math.max(largestIncomingBytes, batch.getSize(index));
      remainingBytes -=
          Math.max(largestIncomingBytes, entry == Entries.NONE ? 0 : table.getChunkBytes(entry));
      if (remainingBytes < 0) {
        return Math.max(index, start + 1);
      }
    }
    return batch.getCount();
  }

  /** Returns how many records a phase may write, if {@link #isPhaseSize} holds for each batch. */
  long getPhaseRecordCount() {
    int copyCount = getCopyCount();
    return copyCount == 0
        ? Long.MAX_VALUE
        : maxBytes / copyCount / Math.max(1, table.getLargestRecordBytes());
  }

  /** Returns whether {@link #getPhaseRecordCount} covers the batch's sizes. Workers call it. */
  boolean isPhaseSize(RecordBatch batch) {
    return getCopyCount() == 0 || findLargestSize(batch) <= table.getLargestRecordBytes();
  }

  private int getCopyCount() {
    ApplyHook hook = applier.getHook();
    return hook == null ? 0 : hook.getCopyCount();
  }

  private static int findLargestSize(RecordBatch batch) {
    int largestBytes = 0;
    for (int index = 0; index < batch.getCount(); index++) {
      largestBytes = Math.max(largestBytes, batch.getSize(index));
    }
    return largestBytes;
  }
}
