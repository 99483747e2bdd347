package io.lumen.storage;

import io.lumen.protocol.ConflictRule;
import io.lumen.protocol.Partitions;
import io.lumen.protocol.Positions;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/**
 * The latest version of each key, in memory: one {@link PartitionIndex} per partition, over records
 * in slab chunks that are overwritten in place while their size class stays the same.
 */
final class RecordTable {
  /** The {@code receiveTime} argument that stores records with the receive times that they have. */
  static final int KEEP_RECEIVE_TIME = 0;

  /** The heap of a table's arrays, and of the index objects of one partition. */
  private static final int TABLE_HEAP_BYTES = 530_000;

  private static final int PARTITION_HEAP_BYTES = 200;
  private static final int SLOTS_PER_HEAP_BYTE = 8;

  private final SlabAllocator allocator;
  private final ChunkSource recordChunks;
  private final @Nullable PartitionIndex[] indexes;
  private final BitSet usedPartitions;
  private final PartitionSummaries summaries;
  private final @Nullable FastPath fastPath;
  private long recordCount;
  private long recordBytes;
  private long slotCount;
  private int partitionCount;
  private long moveCount;
  private int largestRecordBytes;

  /** A partition with an overloaded sub-table that cannot grow, or -1. */
  private int fullPartition = -1;

  RecordTable(SlabAllocator allocator) {
    this(
        allocator,
        allocator,
        new PartitionIndex[Partitions.COUNT],
        new BitSet(Partitions.COUNT),
        new PartitionSummaries());
  }

  private RecordTable(
      SlabAllocator allocator,
      ChunkSource recordChunks,
      @Nullable PartitionIndex[] indexes,
      BitSet usedPartitions,
      PartitionSummaries summaries) {
    this.allocator = allocator;
    this.recordChunks = recordChunks;
    this.indexes = indexes;
    this.usedPartitions = usedPartitions;
    this.summaries = summaries;
    fastPath = allocator.isOffHeap() ? new FastPath(this, allocator, summaries) : null;
  }

  /**
   * Returns a view through which one thread stores records in partitions that no other thread
   * accesses. This table's totals omit those changes until {@link #mergeView}.
   */
  RecordTable createView(ChunkSource viewChunks) {
    return new RecordTable(allocator, viewChunks, indexes, usedPartitions, summaries);
  }

  /** Moves the changes of the totals from {@code view} to this table. */
  void mergeView(RecordTable view) {
    recordCount += view.recordCount;
    recordBytes += view.recordBytes;
    slotCount += view.slotCount;
    partitionCount += view.partitionCount;
    largestRecordBytes = Math.max(largestRecordBytes, view.largestRecordBytes);
    fullPartition = Math.max(fullPartition, view.fullPartition);
    view.recordCount = 0;
    view.recordBytes = 0;
    view.slotCount = 0;
    view.partitionCount = 0;
    view.fullPartition = -1;
  }

  /** Returns the contribution of one version to a digest. Nodes compare it, so it is protocol. */
  static long computeDigest(long keyHash, ByteBuffer buffer, int offset) {
    return computeDigest(
        keyHash,
        Records.getGeneration(buffer, offset),
        Records.isTombstone(buffer, offset),
        Records.getSequence(buffer, offset),
        Records.getValueHash(buffer, offset));
  }

  /** Keys and values have one hash function; the rotation keeps the two from commuting. */
  static long computeDigest(
      long keyHash, long generation, boolean isTombstone, long sequence, long valueHash) {
    long lifeCycle = (generation << 1 | (isTombstone ? 1 : 0)) * 0xD1B54A32D192ED03L;
    return mixBits(
        keyHash + lifeCycle + sequence * 0x9E3779B97F4A7C15L + Long.rotateLeft(valueHash, 32));
  }

  /** Returns the time with which a record with the time field {@code recordTime} is stored. */
  static long resolveStoredTime(int recordTime, boolean hasWriterTime, int receiveTime) {
    boolean keepsTime = receiveTime == KEEP_RECEIVE_TIME || hasWriterTime;
    return Integer.toUnsignedLong(
        keepsTime ? recordTime : Records.resolveReceiveTime(recordTime, receiveTime));
  }

  long getRecordCount() {
    return recordCount;
  }

  long getRecordBytes() {
    return recordBytes;
  }

  /** Returns the size of the largest record that this table has ever stored. */
  int getLargestRecordBytes() {
    return largestRecordBytes;
  }

  long getSlotCount() {
    return slotCount;
  }

  long estimateHeapBytes() {
    return TABLE_HEAP_BYTES
        + (long) partitionCount * PARTITION_HEAP_BYTES
        + slotCount / SLOTS_PER_HEAP_BYTE;
  }

  /** Returns how often {@link #store} has moved a sub-table or a record. */
  long getMoveCount() {
    return moveCount;
  }

  boolean hasFullPartition() {
    return fullPartition >= 0;
  }

  /** Returns the index of a partition that has records. */
  PartitionIndex getIndex(int partition) {
    return Objects.requireNonNull(indexes[partition]);
  }

  long countReadings(int partition) {
    PartitionIndex index = indexes[partition];
    return index == null ? 0 : index.getReadingCount();
  }

  long getKeyDigest(int partition) {
    PartitionIndex index = indexes[partition];
    return index == null ? 0 : index.getKeyDigest();
  }

  /** See {@link PartitionSummaries#pollLastChangeCommit}. Cleaning is no change. */
  long pollLastChangeCommit(int partition, long pendingCommit) {
    return summaries.pollLastChangeCommit(partition, pendingCommit);
  }

  long getDigest(int partition) {
    return summaries.getDigest(partition);
  }

  /**
   * Returns the first position from {@code position} on in a partition with records, or the end.
   */
  long skipEmptyPartitions(long position) {
    int partition = usedPartitions.nextSetBit(Positions.getPartition(position));
    return partition < 0 ? Positions.END : Math.max(position, Positions.getStart(partition));
  }

  /** Returns the sub-table of a position whose partition has records. */
  SubTable getSubTable(long position) {
    return getIndex(Positions.getPartition(position)).getSubTable(position);
  }

  /** See {@link PartitionSummaries#getSlots}. */
  long getSlots(int partition, long keyHash) {
    return summaries.getSlots(partition, keyHash);
  }

  ByteBuffer getBuffer(long entry) {
    return allocator.getBuffer(Entries.getAddress(entry));
  }

  /** Returns an upper bound of a record's size, without reading it. */
  int getChunkBytes(long entry) {
    return allocator.getChunkBytesAt(Entries.getAddress(entry));
  }

  ChangePage createChangePage() {
    return new ChangePage(allocator);
  }

  static int getOffset(long entry) {
    return SlabAllocator.getOffset(Entries.getAddress(entry));
  }

  /** See {@link RecordStore#lookUp}. */
  void lookUp(RecordBatch keys, long openCommit, LookupVisitor visitor) {
    for (int i = 0; i < keys.getCount(); i++) {
      long entry = findNextEntry(keys, i);
      if (entry == Entries.NONE) {
        visitor.visit(i, null, 0, 0);
      } else {
        long commit = Entries.getRequiredCommit(entry, openCommit);
        visitor.visit(i, getBuffer(entry), getOffset(entry), commit);
      }
    }
  }

  /** Like {@link #findEntry}, but faster for all keys of a batch in turn. */
  long findNextEntry(RecordBatch keys, int i) {
    if (fastPath != null) {
      long entry = fastPath.findCandidate(keys, i);
      if (entry == Entries.NONE || fastPath.hasPrefetchedKey(keys, i, entry)) {
        return entry;
      }
    }
    return findEntry(keys, i);
  }

  /** Like {@link #findEntry}, but faster for the record at which {@link #overwrite} stopped. */
  long findEntryAfterOverwrite(RecordBatch batch, int i) {
    if (fastPath != null) {
      long entry = fastPath.getPrefetchedEntry(i);
      if (entry != Entries.NONE && fastPath.hasPrefetchedKey(batch, i, entry)) {
        return entry;
      }
    }
    return findEntry(batch, i);
  }

  /**
   * Loads the first {@code maxBytes} of up to {@link FastPath#KEY_COUNT} records into the cache.
   */
  void prefetchRecords(long[] entries, int entryCount, int maxBytes) {
    if (fastPath != null) {
      fastPath.prefetchRecords(entries, entryCount, maxBytes);
    }
  }

  /** Loads what storing the first {@link FastPath#KEY_COUNT} records accesses into the cache. */
  void prefetchEntries(RecordBatch batch) {
    if (fastPath != null) {
      fastPath.prefetch(batch, 0, FastPath.KEY_COUNT);
    }
  }

  boolean hasKey(long entry, RecordBatch batch, int i) {
    return Records.haveSameKey(
        getBuffer(entry), getOffset(entry), batch.getBuffer(), batch.getOffset(i));
  }

  /**
   * Stores the plain overwrites from {@code start} on that {@code hook} need not see, and returns
   * the index after them.
   */
  int overwrite(
      RecordBatch batch, int start, long commit, int receiveTime, @Nullable ApplyHook hook) {
    return fastPath == null ? start : fastPath.overwrite(batch, start, commit, receiveTime, hook);
  }

  /** See {@link FastPath#tryOverwriteWithHook}. */
  boolean tryOverwriteWithHook(
      RecordBatch batch, int i, long commit, int receiveTime, ApplyHook hook) {
    return fastPath != null && fastPath.tryOverwriteWithHook(batch, i, commit, receiveTime, hook);
  }

  /** Returns the entry for the key of record {@code i}, or {@link Entries#NONE}. */
  long findEntry(RecordBatch batch, int i) {
    PartitionIndex index = indexes[batch.getPartition(i)];
    if (index == null) {
      return Entries.NONE;
    }
    SubTable subTable = index.getSubTable(Positions.compute(0, batch.getKeyHash(i)));
    return subTable.getEntry(findSlot(subTable, batch, i));
  }

  /** Returns whether the position of record {@code i} has no room for a client's new key. */
  boolean isPositionFull(RecordBatch batch, int i) {
    PartitionIndex index = indexes[batch.getPartition(i)];
    long position = Positions.compute(batch.getPartition(i), batch.getKeyHash(i));
    return index != null && index.getSubTable(position).isPositionFull(position);
  }

  /** Returns the slot that holds the key of record {@code i}, or else an empty slot. */
  private int findSlot(SubTable subTable, RecordBatch batch, int i) {
    long keyHash = batch.getKeyHash(i);
    int slot = subTable.probe(subTable.getHomeSlot(keyHash), keyHash);
    while (true) {
      long entry = subTable.getEntry(slot);
      if (entry == Entries.NONE || hasKey(entry, batch, i)) {
        return slot;
      }
      slot = subTable.probe(subTable.wrapSlot(slot + 1), keyHash);
    }
  }

  /** Orders record {@code i} against the stored version of its key, whatever their values. */
  int compareIgnoringValues(RecordBatch batch, int i, long entry) {
    return Records.compareIgnoringValues(
        batch.getBuffer(), batch.getOffset(i), getBuffer(entry), getOffset(entry));
  }

  boolean isDuplicate(RecordBatch batch, int i, long entry) {
    return Records.isDuplicate(
        batch.getBuffer(), batch.getOffset(i), getBuffer(entry), getOffset(entry));
  }

  /**
   * Returns whether record {@code i} outranks the stored version of its key. A client's write has a
   * null {@code rule}, and never does so with an equal sequence.
   */
  boolean outranksEntry(RecordBatch batch, int i, long entry, @Nullable ConflictRule rule) {
    return rule == null
        ? compareIgnoringValues(batch, i, entry) > 0
        : rule.replacesRecord(
            batch.getBuffer(), batch.getOffset(i), getBuffer(entry), getOffset(entry));
  }

  /** A new index has slots for {@code keyCount} keys, and the caller must store one in it. */
  PartitionIndex getOrCreateIndex(int partition, long keyCount) {
    PartitionIndex index = indexes[partition];
    if (index == null) {
      index = new PartitionIndex(allocator, summaries, partition, keyCount);
      indexes[partition] = index;
      synchronized (usedPartitions) {
        usedPartitions.set(partition);
      }
      slotCount += index.getSlotCount();
      partitionCount++;
    }
    return index;
  }

  /** Stores record {@code i}, whatever version its key has. */
  void store(RecordBatch batch, int i, long commit, int receiveTime) {
    SubTable subTable = getOrCreateSubTable(batch, i);
    storeInSlot(batch, i, subTable, findSlot(subTable, batch, i), commit, receiveTime);
  }

  /**
   * Stores the logged record {@code i} unless its key has a higher version. That is so only if
   * release 0.2.0 or earlier dropped its partition in between, or see {@link SpaceChange#isMerge}.
   */
  void replayRecord(RecordBatch batch, int i, long commit, boolean isMerge) {
    SubTable subTable = getOrCreateSubTable(batch, i);
    int slot = findSlot(subTable, batch, i);
    long entry = subTable.getEntry(slot);
    int order = entry == Entries.NONE ? 1 : compareIgnoringValues(batch, i, entry);
    if (order > 0 || (order == 0 && (!isMerge || isDuplicate(batch, i, entry)))) {
      storeInSlot(batch, i, subTable, slot, commit, KEEP_RECEIVE_TIME);
    }
  }

  /** Adds staged record {@code i} in the empty {@code slot} at which its probe ends. */
  void insertChunk(StagedRecords records, int i, SubTable subTable, int slot) {
    int partition = records.getPartition(i);
    long keyHash = records.getKeyHash(i);
    int descriptor = records.getDescriptor(i);
    getIndex(partition).insert(subTable, slot, keyHash, records.getEntry(i));
    recordCount++;
    int readingChange = Records.decodeTombstone(descriptor) ? 0 : 1;
    int size = Records.decodeSize(descriptor);
    updateTotals(partition, subTable, keyHash, records.getDigest(i), readingChange, size, 0);
  }

  /** Puts staged record {@code i} in its key's {@code slot}. The caller frees the old chunk. */
  void replaceChunk(StagedRecords records, int i, SubTable subTable, int slot) {
    long stored = allocator.getNativeAddress(Entries.getAddress(subTable.getEntry(slot)));
    int storedDescriptor = UnsafeApi.getInt(stored);
    int descriptor = records.getDescriptor(i);
    long keyHash = records.getKeyHash(i);
    subTable.setEntry(slot, records.getEntry(i));
    updateTotals(
        records.getPartition(i),
        subTable,
        keyHash,
        records.getDigest(i) ^ NativeRecords.computeDigest(keyHash, stored),
        Boolean.compare(
            Records.decodeTombstone(storedDescriptor), Records.decodeTombstone(descriptor)),
        Records.decodeSize(descriptor),
        Records.decodeSize(storedDescriptor));
  }

  private SubTable getOrCreateSubTable(RecordBatch batch, int i) {
    return getOrCreateIndex(batch.getPartition(i), 1)
        .getSubTable(Positions.compute(0, batch.getKeyHash(i)));
  }

  private void storeInSlot(
      RecordBatch batch, int i, SubTable subTable, int slot, long commit, int receiveTime) {
    ByteBuffer source = batch.getBuffer();
    int sourceOffset = batch.getOffset(i);
    int size = batch.getSize(i);
    int partition = batch.getPartition(i);
    long keyHash = batch.getKeyHash(i);
    PartitionIndex index = getIndex(partition);
    long digestChange = computeDigest(keyHash, source, sourceOffset);
    long address = Entries.getAddress(subTable.getEntry(slot));
    int oldSize = 0;
    int readingChange = Records.isTombstone(source, sourceOffset) ? 0 : 1;
    if (address == Entries.NONE) {
      address = recordChunks.allocate(size);
      index.insert(subTable, slot, keyHash, Entries.create(address, commit));
      recordCount++;
    } else {
      oldSize = Records.getSize(getBuffer(address), getOffset(address));
      readingChange -= Records.isTombstone(getBuffer(address), getOffset(address)) ? 0 : 1;
      digestChange ^= computeDigest(keyHash, getBuffer(address), getOffset(address));
      if (size != oldSize
          && SlabAllocator.getChunkBytes(size) != allocator.getChunkBytesAt(address)) {
        recordChunks.free(address);
        address = recordChunks.allocate(size);
        moveCount++;
      }
      subTable.setEntry(slot, Entries.create(address, commit));
    }
    subTable.recordCommit(slot, commit);
    getBuffer(address).put(getOffset(address), source, sourceOffset, size);
    if (receiveTime != KEEP_RECEIVE_TIME) {
      Records.stampArrival(getBuffer(address), getOffset(address), receiveTime);
    }
    updateTotals(partition, subTable, keyHash, digestChange, readingChange, size, oldSize);
  }

  /** Accounts for a stored record of {@code size} that has replaced one of {@code oldSize}. */
  private void updateTotals(
      int partition,
      SubTable subTable,
      long keyHash,
      long digestChange,
      int readingChange,
      int size,
      int oldSize) {
    PartitionIndex index = getIndex(partition);
    summaries.changeDigest(partition, keyHash, digestChange);
    index.addReadings(keyHash, readingChange);
    index.addRecordBytes(subTable, size - oldSize);
    recordBytes += size - oldSize;
    largestRecordBytes = Math.max(largestRecordBytes, size);
    if (subTable.isOverloaded()) { // Last, because a split may read the records and the digests.
      expand(partition, index, subTable);
    }
  }

  /** Moves the slot's record out of an evacuating page. */
  void evacuateRecord(SubTable subTable, int slot, long entry) {
    long oldAddress = Entries.getAddress(entry);
    if (allocator.isEvacuating(oldAddress)) {
      int size = Records.getSize(getBuffer(entry), getOffset(entry));
      long address = allocator.allocate(size);
      getBuffer(address).put(getOffset(address), getBuffer(entry), getOffset(entry), size);
      subTable.setEntry(slot, Entries.replaceAddress(entry, address));
      allocator.free(oldAddress);
    }
  }

  /** Removes a partition, and returns its index, whose chunks the caller must free, or null. */
  @Nullable PartitionIndex removePartition(int partition) {
    PartitionIndex index = indexes[partition];
    if (index == null) {
      return null;
    }
    recordCount -= index.getRecordCount();
    recordBytes -= index.getRecordBytes();
    slotCount -= index.getSlotCount();
    partitionCount--;
    indexes[partition] = null;
    summaries.clear(partition);
    usedPartitions.clear(partition);
    if (partition == fullPartition) {
      fullPartition = -1;
    }
    return index;
  }

  /** Releases the memory, and every reference to it. */
  void close() {
    usedPartitions.stream().forEach(summaries::clear);
    usedPartitions.clear();
    Arrays.fill(indexes, null);
    allocator.close();
  }

  private void expand(int partition, PartitionIndex index, SubTable subTable) {
    slotCount -= index.getSlotCount();
    if (!index.expand(subTable)) {
      fullPartition = partition;
    }
    slotCount += index.getSlotCount();
    moveCount++;
  }

  /** The SplitMix64 finalizer: a bijection in which every input bit affects every output bit. */
  private static long mixBits(long value) {
    value = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
    value = (value ^ (value >>> 27)) * 0x94D049BB133111EBL;
    return value ^ (value >>> 31);
  }
}
