package io.lumen.storage;

import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import java.util.BitSet;
import java.util.List;
import org.agrona.BufferUtil;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * One thread's part of a {@link ParallelApplier}: stores and logs the plain overwrites of a shard,
 * which is a subset of the partitions, and defers its other records to the event loop.
 *
 * <p>Invariant: after one record of a key is deferred, all its later records are deferred too.
 */
final class ShardWriter {
  private static final int KEY_FILTER_BITS = 1 << 16;

  /** The writes of one fork, and the arguments of {@link FastPath#overwrite} for them. */
  record Group(
      List<RecordBatch> batches,
      int shardCount,
      long commit,
      int receiveTime,
      @Nullable ApplyHook hook,
      CommitBuffer.ConcurrentAppend log) {}

  private final RecordTable view;
  private final GatheredBatch chunk = new GatheredBatch();
  private final Prefetcher prefetcher = new Prefetcher(RecordBatch.MAX_RECORDS);
  private final int[] selectedIndexes = new int[RecordBatch.MAX_RECORDS];

  /** The ID of each record of {@link #chunk}; see {@link ParallelApplier#encodeRecordId}. */
  private final int[] chunkIds = new int[FastPath.KEY_COUNT];

  /** The indexes in {@link #chunk} of its deferred records. */
  private final BitSet skippedIndexes = new BitSet();

  /** A Bloom filter of the deferred keys, with one hash function. */
  private final BitSet deferredKeys = new BitSet(KEY_FILTER_BITS);

  private final IntArrayList deferredIds = new IntArrayList();

  /** Overwrites change no totals, so {@code view} is never merged. */
  ShardWriter(RecordTable view) {
    this.view = view;
  }

  /** Returns the IDs of the records that were deferred since the caller last cleared the list. */
  IntArrayList getDeferredIds() {
    return deferredIds;
  }

  void writeShard(Group group, int shard) {
    deferredKeys.clear();
    boolean isDeferringAll = false;
    for (int batchIndex = 0; batchIndex < group.batches().size(); batchIndex++) {
      RecordBatch batch = group.batches().get(batchIndex);
      int selectedCount = Shards.selectRecords(batch, shard, group.shardCount(), selectedIndexes);
      prefetchRecords(batch, selectedCount);
      for (int selected = 0; selected < selectedCount; selected++) {
        int index = selectedIndexes[selected];
        int id = ParallelApplier.encodeRecordId(batchIndex, index);
        if (isDeferringAll || deferredKeys.get(getFilterBit(batch, index))) {
          deferredIds.addInt(id);
          continue;
        }
        chunkIds[chunk.addRecord(batch, index)] = id;
        if (chunk.isFull()) {
          writeChunk(group);
          // While a table is first filled, a copy of the other records would be wasted.
          isDeferringAll = skippedIndexes.cardinality() == FastPath.KEY_COUNT;
        }
      }
    }
    writeChunk(group);
  }

  /** The records are in the cache of the core that has decrypted them. */
  private void prefetchRecords(RecordBatch batch, int selectedCount) {
    if (batch.getBuffer().isDirect()) {
      long batchAddress = BufferUtil.address(batch.getBuffer());
      for (int selected = 0; selected < selectedCount; selected++) {
        int offset = batch.getOffset(selectedIndexes[selected]);
        int size = batch.getOffset(selectedIndexes[selected] + 1) - offset;
        prefetcher.setRange(
            selected, batchAddress + offset, Math.min(size, Prefetcher.MAX_RANGE_BYTES));
      }
      prefetcher.loadRanges(selectedCount);
    }
  }

  private static int getFilterBit(RecordBatch batch, int index) {
    return (int) batch.getKeyHash(index) & (KEY_FILTER_BITS - 1);
  }

  private void writeChunk(Group group) {
    chunk.indexRecords();
    skippedIndexes.clear();
    for (int index = 0; index < chunk.getCount(); index++) {
      index = view.overwrite(chunk, index, group.commit(), group.receiveTime(), group.hook());
      if (index < chunk.getCount()) {
        deferRecord(index);
      }
    }
    group.log().appendRecords(chunk, skippedIndexes, group.receiveTime());
  }

  /** The next copy of the key gets the lowest sequence, so that the fast path stops there too. */
  private void deferRecord(int index) {
    skippedIndexes.set(index);
    deferredIds.addInt(chunkIds[index]);
    deferredKeys.set(getFilterBit(chunk, index));
    long keyHash = chunk.getKeyHash(index);
    for (int next = index + 1; next < chunk.getCount(); next++) {
      if (chunk.getKeyHash(next) == keyHash) {
        chunk.getBuffer().putLong(chunk.getOffset(next) + Records.SEQUENCE_OFFSET, Long.MIN_VALUE);
        return;
      }
    }
  }
}
