package io.lumen.storage;

import io.lumen.protocol.ConflictRule;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The client writes and the lookups that one thread of a {@link ParallelAccess} runs together. The
 * batches of one group are in one buffer, and are not copied. It is reused.
 *
 * <p>Invariant: the thread accesses a partition only while its ticket holds that shard. A lookup
 * follows all writes of its group.
 */
public final class RecordGroup {
  /** The result of an addition that the group refuses. */
  public static final int REFUSED = -1;

  private static final int FULL_RECORD_COUNT = 1024;

  /** Shards are merged up to this many records, so that enough cache misses overlap. */
  private static final int MIN_STEP_RECORD_COUNT = 48;

  /** Bounds the copies of the records that the lookups have found. */
  static final int MAX_FOUND_BYTES = 1 << 20;

  private static final int ABSENT_OFFSET = -1;
  private static final int OVERFLOW_OFFSET = -2;

  private final ParallelAccess access;
  private final int shardCount;
  private final ChunkCache chunks;
  private final RecordTable view;
  private final RecordApplier applier;
  private final IntArrayList deletePartitions = new IntArrayList();
  private final RecordBatch selection = new RecordBatch();
  private final WriteResult[] selectionResults = new WriteResult[RecordBatch.MAX_RECORDS];
  private @Nullable ShardTicket ticket;

  /** Read after the last frame, so that no pause can date a write before it was sent. */
  private int receiveTime;

  private final ShardedRecords writes;
  private final IntArrayList writeEnds = new IntArrayList();
  private final WriteResult[] results = new WriteResult[ShardedRecords.CAPACITY];
  private final BitSet unstoredIndexes = new BitSet();
  private final BitSet raisedIndexes = new BitSet();
  private int storedBytes;

  private final ShardedRecords keys;
  private final int[] foundOffsets = new int[ShardedRecords.CAPACITY];
  private final long[] foundCommits = new long[ShardedRecords.CAPACITY];
  private final ByteBuffer foundRecords =
      ByteBuffer.allocateDirect(MAX_FOUND_BYTES).order(ByteOrder.LITTLE_ENDIAN);
  private int foundBytes;

  RecordGroup(
      ParallelAccess access,
      int shardCount,
      RecordTable table,
      SlabAllocator allocator,
      CommitLog log) {
    this.access = access;
    this.shardCount = shardCount;
    chunks = new ChunkCache(allocator);
    view = table.createView(chunks);
    applier = new RecordApplier(view, log, deletePartitions::addInt);
    writes = new ShardedRecords(shardCount);
    keys = new ShardedRecords(shardCount);
    Arrays.fill(results, WriteResult.APPLIED);
  }

  RecordApplier getApplier() {
    return applier;
  }

  public boolean isFull() {
    return writes.getCount() + keys.getCount() >= FULL_RECORD_COUNT;
  }

  /** Returns the index of the write's first record in this group, or {@link #REFUSED}. */
  public int tryAddWrite(RecordBatch batch) {
    if (!writes.hasCapacity(batch) || !access.tryAdmitWrite(batch)) {
      return REFUSED;
    }
    writes.getRecords().appendBatch(batch);
    writeEnds.addInt(writes.getCount());
    storedBytes += batch.getByteCount();
    return writes.getCount() - batch.getCount();
  }

  /** Returns the index of the lookup's first key in this group, or {@link #REFUSED}. */
  public int tryAddLookup(RecordBatch batch) {
    if (!keys.hasCapacity(batch) || !access.tryAdmitLookup(batch.getCount())) {
      return REFUSED;
    }
    keys.getRecords().appendBatch(batch);
    return keys.getCount() - batch.getCount();
  }

  /** Ends the additions. The caller must then call {@link #runOperations}. */
  public void takeTicket() {
    writes.sortByShard();
    keys.sortByShard();
    receiveTime = access.readReceiveTime();
    ticket = countOperations(0, shardCount) == 0 ? null : access.createTicket();
  }

  /** Stores and logs the writes, and copies the records of the lookups. */
  public void runOperations() {
    ShardTicket heldTicket = ticket;
    if (heldTicket == null) {
      return;
    }
    for (int start = 0, end = 1; start < shardCount; start = end++) {
      while (end < shardCount && countOperations(start, end) < MIN_STEP_RECORD_COUNT) {
        end++;
      }
      heldTicket.enterShards(end);
      storeRecords(writes.getFirstRank(start), writes.getFirstRank(end));
      findRecords(keys.getFirstRank(start), keys.getFirstRank(end));
      if (end < shardCount) {
        heldTicket.leaveShards(end);
      }
    }
    // The last shard is still held, so the log has the order of the tickets.
    CommitBuffer.Range range = access.reserveLogRange(storedBytes);
    heldTicket.leaveShards(shardCount);
    logRecords(range);
  }

  private int countOperations(int startShard, int endShard) {
    return writes.getFirstRank(endShard)
        - writes.getFirstRank(startShard)
        + keys.getFirstRank(endShard)
        - keys.getFirstRank(startShard);
  }

  private void storeRecords(int startRank, int endRank) {
    for (int rank = startRank; rank < endRank; rank += selection.getCount()) {
      writes.selectRanks(rank, endRank, selection);
      int exceptionCount =
          applier.storeBatch(
              selection, receiveTime, ConflictRule.EARLIER_RECEIVE_TIME, selectionResults);
      for (int next = 0; exceptionCount > 0 && next < selection.getCount(); next++) {
        if (selectionResults[next] == WriteResult.RAISED) {
          raisedIndexes.set(writes.getIndex(rank + next));
          results[writes.getIndex(rank + next)] = WriteResult.RAISED;
        }
      }
      BitSet unstored = applier.getUnstoredIndexes();
      for (int next = -1; (next = unstored.nextSetBit(next + 1)) >= 0; ) {
        int index = writes.getIndex(rank + next);
        unstoredIndexes.set(index);
        results[index] = selectionResults[next];
        writes
            .getRecords()
            .setSupersedingFingerprint(index, selection.getSupersedingFingerprint(next));
        storedBytes -= selection.getSize(next);
      }
    }
  }

  private void findRecords(int startRank, int endRank) {
    for (int rank = startRank; rank < endRank; rank += selection.getCount()) {
      keys.selectRanks(rank, endRank, selection);
      int firstRank = rank;
      view.lookUp(
          selection,
          access.getOpenCommit(),
          (index, stored, offset, commit) ->
              copyFoundRecord(keys.getIndex(firstRank + index), stored, offset, commit));
    }
  }

  private void copyFoundRecord(int index, @Nullable ByteBuffer stored, int offset, long commit) {
    int size = stored == null ? 0 : Records.getSize(stored, offset);
    if (stored == null || size > MAX_FOUND_BYTES - foundBytes) {
      foundOffsets[index] = stored == null ? ABSENT_OFFSET : OVERFLOW_OFFSET;
      return;
    }
    foundRecords.put(foundBytes, stored, offset, size);
    foundOffsets[index] = foundBytes;
    foundCommits[index] = commit;
    foundBytes += size;
  }

  private void logRecords(CommitBuffer.Range range) {
    for (int write = 0, start = 0; write < writeEnds.size(); start = writeEnds.getInt(write++)) {
      int end = writeEnds.getInt(write);
      selection.selectRange(writes.getRecords(), start, end);
      range.appendRecords(selection, unstoredIndexes.get(start, end), receiveTime);
    }
  }

  /** Makes {@code batch} index an added write, and copies its results to {@code batchResults}. */
  public void selectWrite(int start, int count, RecordBatch batch, WriteResult[] batchResults) {
    batch.selectRange(writes.getRecords(), start, start + count);
    System.arraycopy(results, start, batchResults, 0, count);
  }

  /** Makes {@code batch} index an added lookup, and returns whether all its records were copied. */
  public boolean selectLookup(int start, int count, RecordBatch batch) {
    batch.selectRange(keys.getRecords(), start, start + count);
    for (int index = start; index < start + count; index++) {
      if (foundOffsets[index] == OVERFLOW_OFFSET) {
        return false;
      }
    }
    return true;
  }

  /** As {@link RecordStore#lookUp}, for a lookup for which {@link #selectLookup} is true. */
  public void visitLookup(int start, int count, LookupVisitor visitor) {
    for (int index = 0; index < count; index++) {
      int offset = foundOffsets[start + index];
      if (offset == ABSENT_OFFSET) {
        visitor.visit(index, null, 0, 0);
      } else {
        visitor.visit(index, foundRecords, offset, foundCommits[start + index]);
      }
    }
  }

  /** Prepares the next group. */
  public void clear() {
    unstoredIndexes.stream().forEach(index -> results[index] = WriteResult.APPLIED);
    unstoredIndexes.clear();
    raisedIndexes.stream().forEach(index -> results[index] = WriteResult.APPLIED);
    raisedIndexes.clear();
    writes.getRecords().clear();
    writeEnds.clear();
    keys.getRecords().clear();
    storedBytes = 0;
    foundBytes = 0;
    ticket = null;
  }

  /** Moves what this thread has changed in the totals to the store. No thread may be running. */
  void mergeChanges(RecordTable table, RecordApplier storeApplier) {
    table.mergeView(view);
    chunks.releaseChunks();
    deletePartitions.forEachInt(storeApplier.getDeleteListener());
    deletePartitions.clear();
  }
}
