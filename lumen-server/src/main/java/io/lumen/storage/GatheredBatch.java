package io.lumen.storage;

import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** A batch that owns copies of selected records of other batches, and reuses their key hashes. */
final class GatheredBatch extends RecordBatch {
  /** The copies stay in the L2 cache until they are in the table and the log. */
  private static final int MAX_BYTES = 64 << 10;

  private final ByteBuffer records =
      ByteBuffer.allocateDirect(MAX_BYTES + Records.MAX_BYTES).order(ByteOrder.LITTLE_ENDIAN);
  private final int[] gatheredPartitions = new int[FastPath.KEY_COUNT];
  private final long[] gatheredKeyHashes = new long[FastPath.KEY_COUNT];
  private int gatheredCount;
  private int gatheredBytes;

  boolean isFull() {
    return gatheredCount == FastPath.KEY_COUNT || gatheredBytes >= MAX_BYTES;
  }

  /** Copies the record at {@code offset}, and returns its index in this batch. */
  int addRecord(ByteBuffer source, int offset, int size, int partition, long keyHash) {
    records.put(gatheredBytes, source, offset, size);
    gatheredBytes += size;
    gatheredPartitions[gatheredCount] = partition;
    gatheredKeyHashes[gatheredCount] = keyHash;
    return gatheredCount++;
  }

  /** Indexes the records added since the previous call. They are valid until the next addition. */
  void indexRecords() {
    wrapPrefix(records, 0, gatheredBytes, 0);
    gatheredCount = 0;
    gatheredBytes = 0;
  }

  @Override
  protected void hashKeys(int[] partitions, long[] keyHashes) {
    System.arraycopy(gatheredPartitions, 0, partitions, 0, gatheredCount);
    System.arraycopy(gatheredKeyHashes, 0, keyHashes, 0, gatheredCount);
  }
}
