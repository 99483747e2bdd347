package io.lumen.storage;

import static org.agrona.UnsafeApi.getInt;
import static org.agrona.UnsafeApi.getLong;

import io.lumen.protocol.Positions;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import org.agrona.collections.LongArrayList;

/**
 * Puts the chunks of {@link StagedRecords} into their tables' indexes, with the result of {@link
 * RecordTable#replayRecord}. Each prefetching loop follows one reference and does little else,
 * because a cache miss takes twenty times as long alone as among many.
 *
 * <p>Create it on the thread that uses it. Each store into its arrays of references marks the
 * collector's card table, of which one cache line covers 32 KiB of heap.
 */
final class ChunkIndexer {
  private static final int STEP_RECORDS = 256;

  /** The last word of a typical key. */
  private static final int KEY_END_OFFSET = Records.HEADER_BYTES + 12;

  private static final int LAST_ENTRY_OFFSET =
      (SubTable.SLOTS_PER_LINE - 1) * SubTable.SLOT_BYTES + SubTable.ENTRY_OFFSET;

  private final SlabAllocator allocator;
  private final RecordTable[] tables;
  private final StagedRecords records;
  private final RecordBatch singleRecord;
  private final LongArrayList unusedChunks;
  private final long[] keyHashes = new long[STEP_RECORDS];
  private final PartitionIndex[] indexes = new PartitionIndex[STEP_RECORDS];
  private final SubTable[] subTables = new SubTable[STEP_RECORDS];
  private final long[] slotWords = new long[STEP_RECORDS];
  private final int[] slots = new int[STEP_RECORDS];
  private final long[] addresses = new long[4 * STEP_RECORDS];

  /**
   * @param singleRecord scratch space
   * @param unusedChunks receives the chunks that the caller must free
   */
  ChunkIndexer(
      SlabAllocator allocator,
      RecordTable[] tables,
      StagedRecords records,
      RecordBatch singleRecord,
      LongArrayList unusedChunks) {
    this.allocator = allocator;
    this.tables = tables;
    this.records = records;
    this.singleRecord = singleRecord;
    this.unusedChunks = unusedChunks;
  }

  void indexRecords() {
    for (int start = 0; start < records.getCount(); start += STEP_RECORDS) {
      int count = Math.min(STEP_RECORDS, records.getCount() - start);
      findIndexes(start, count);
      findSubTables(count);
      loadSubTables(count);
      loadSlots(count);
      findSlots(start, count);
      indexStep(start, count);
    }
  }

  private void findIndexes(int start, int count) {
    for (int next = 0; next < count; next++) {
      RecordTable table = tables[records.getTableIndex(start + next)];
      int partition = records.getPartition(start + next);
      keyHashes[next] = records.getKeyHash(start + next);
      indexes[next] = table.getOrCreateIndex(partition, 1);
      slotWords[next] = table.getSlots(partition, keyHashes[next]);
    }
  }

  private void findSubTables(int count) {
    int sum = 0;
    for (int next = 0; next < count; next++) {
      sum += indexes[next].loadFields();
    }
    for (int next = 0; next < count; next++) {
      sum += indexes[next].getDirectoryLength();
    }
    Prefetcher.consume(sum);
    for (int next = 0; next < count; next++) {
      subTables[next] = indexes[next].getSubTable(Positions.compute(0, keyHashes[next]));
    }
  }

  private void loadSubTables(int count) {
    int sum = 0;
    for (int next = 0; next < count; next++) {
      sum += subTables[next].loadFields();
    }
    for (int next = 0; next < count; next++) {
      sum += subTables[next].getBucketKeyCount(Positions.compute(0, keyHashes[next]));
    }
    Prefetcher.consume(sum);
  }

  /** Loads each key's first cache line of slots, and the next one if that is full. */
  private void loadSlots(int count) {
    for (int next = 0; next < count; next++) {
      addresses[next] = PartitionSummaries.getLineAddress(slotWords[next], keyHashes[next], 0);
    }
    Prefetcher.loadLines(addresses, count);
    int fullCount = 0;
    for (int next = 0; next < count; next++) {
      long lastEntry = getLong(addresses[next] + LAST_ENTRY_OFFSET);
      addresses[fullCount] = PartitionSummaries.getLineAddress(slotWords[next], keyHashes[next], 1);
      fullCount += (int) ((lastEntry | -lastEntry) >>> (Long.SIZE - 1));
    }
    Prefetcher.loadLines(addresses, fullCount);
  }

  /** Also loads the header and the key of both records, if a key's hash is in the index. */
  private void findSlots(int start, int count) {
    int addressCount = 0;
    for (int next = 0; next < count; next++) {
      SubTable subTable = subTables[next];
      slots[next] = subTable.probe(subTable.getHomeSlot(keyHashes[next]), keyHashes[next]);
      long entry = subTable.getEntry(slots[next]);
      if (entry != Entries.NONE) {
        addKeyLines(entry, addressCount);
        addKeyLines(records.getEntry(start + next), addressCount + 2);
        addressCount += 4;
      }
    }
    Prefetcher.loadLines(addresses, addressCount);
  }

  private void addKeyLines(long entry, int addressIndex) {
    int maxOffset = allocator.getChunkBytesAt(Entries.getAddress(entry)) - Float.BYTES;
    addresses[addressIndex] = getNativeAddress(entry);
    addresses[addressIndex + 1] = addresses[addressIndex] + Math.min(KEY_END_OFFSET, maxOffset);
  }

  /** An earlier record of the step can have taken a key's slot, or replaced its sub-table. */
  @SuppressWarnings("ReferenceEquality")
  private void indexStep(int start, int count) {
    for (int next = 0; next < count; next++) {
      long keyHash = keyHashes[next];
      SubTable subTable = indexes[next].getSubTable(Positions.compute(0, keyHash));
      int firstSlot = subTable == subTables[next] ? slots[next] : subTable.getHomeSlot(keyHash);
      int slot = subTable.probe(firstSlot, keyHash);
      if (subTable.getEntry(slot) == Entries.NONE) {
        tables[records.getTableIndex(start + next)].insertChunk(
            records, start + next, subTable, slot);
      } else {
        unusedChunks.addLong(Entries.getAddress(replaceChunk(start + next, subTable, slot)));
      }
    }
  }

  /** Applies a record whose key's hash is in {@code slot}, and returns the unused entry. */
  private long replaceChunk(int index, SubTable subTable, int slot) {
    RecordTable table = tables[records.getTableIndex(index)];
    long storedEntry = subTable.getEntry(slot);
    long entry = records.getEntry(index);
    if (isSuccessor(getNativeAddress(entry), getNativeAddress(storedEntry))) {
      table.replaceChunk(records, index, subTable, slot);
      return storedEntry;
    }
    int offset = RecordTable.getOffset(entry);
    int size = Records.decodeSize(records.getDescriptor(index));
    singleRecord.wrapPrefix(table.getBuffer(entry), offset, offset + size, 0);
    table.replayRecord(singleRecord, 0, Entries.getCommitBits(entry), records.isMerge(index));
    return entry;
  }

  /** Returns whether {@code record} has the key and generation, and a higher sequence. */
  private static boolean isSuccessor(long record, long stored) {
    int keyLength = Records.decodeKeyLength(getInt(record));
    return keyLength == Records.decodeKeyLength(getInt(stored))
        && NativeRecords.getSequence(record) > NativeRecords.getSequence(stored)
        && NativeRecords.haveSameKey(record, stored, keyLength)
        && NativeRecords.getGeneration(getInt(record), record)
            == NativeRecords.getGeneration(getInt(stored), stored);
  }

  private long getNativeAddress(long entry) {
    return allocator.getNativeAddress(Entries.getAddress(entry));
  }
}
