package io.lumen.storage;

import static io.lumen.storage.RecordTable.KEEP_RECEIVE_TIME;

import io.lumen.protocol.RecordBatch;
import java.nio.ByteBuffer;
import java.util.function.IntPredicate;

/** Stores replayed records at once, on the caller's thread. */
final class SerialLoader implements RecordLoader {
  private final IntPredicate isLoaded;
  private final Runnable compaction;
  private final RecordBatch batch = new NativeRecordBatch();

  /**
   * {@code isLoaded} selects the partitions whose records enter a table. {@code compaction} runs
   * after each call of {@link #loadRecords}.
   */
  SerialLoader(IntPredicate isLoaded, Runnable compaction) {
    this.isLoaded = isLoaded;
    this.compaction = compaction;
  }

  @Override
  public void loadRecords(RecordTable table, ByteBuffer records, long commit, boolean isMerge) {
    for (int offset = 0; offset < records.limit(); ) {
      offset = batch.wrapPrefix(records, offset, records.limit(), 0);
      storeBatch(table, commit, isMerge);
    }
    compaction.run();
  }

  private void storeBatch(RecordTable table, long commit, boolean isMerge) {
    for (int i = table.overwrite(batch, 0, commit, KEEP_RECEIVE_TIME, null);
        i < batch.getCount();
        i = table.overwrite(batch, i + 1, commit, KEEP_RECEIVE_TIME, null)) {
      if (isLoaded.test(batch.getPartition(i))) {
        table.replayRecord(batch, i, commit, isMerge);
      }
    }
  }
}
