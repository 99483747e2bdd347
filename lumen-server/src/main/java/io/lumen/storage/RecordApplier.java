package io.lumen.storage;

import io.lumen.protocol.ConflictRule;
import io.lumen.protocol.Generations;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import io.lumen.protocol.WriterTimes;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The apply step of one table: compares each incoming record with the stored version of its key,
 * and stores and logs it if it ranks higher.
 *
 * <p>Invariant: {@link FastPath} takes only records that {@link #applyRecord} would store with no
 * other effect.
 */
final class RecordApplier {
  private final RecordTable table;
  private final CommitLog log;
  private final IntConsumer deleteListener;
  private final BitSet unstoredIndexes = new BitSet();
  private @Nullable ApplyHook hook;
  private long generationLimit = Generations.MAX;
  private BlockedWrites blockedWrites = new BlockedWrites();
  private boolean isCopying;
  private long appliedBytes;
  private long highestTimeOfBatch;

  /** {@code deleteListener} receives the partition of each record that requires an erasure. */
  RecordApplier(RecordTable table, CommitLog log, IntConsumer deleteListener) {
    this.table = table;
    this.log = log;
    this.deleteListener = deleteListener;
  }

  void setHook(@Nullable ApplyHook newHook) {
    hook = newHook;
  }

  @Nullable ApplyHook getHook() {
    return hook;
  }

  BlockedWrites getBlockedWrites() {
    return blockedWrites;
  }

  void setBlockedWrites(BlockedWrites shared) {
    blockedWrites = shared;
  }

  IntConsumer getDeleteListener() {
    return deleteListener;
  }

  /** Counts records that a {@link ParallelAccess} has logged. */
  void addAppliedBytes(int byteCount) {
    appliedBytes += byteCount;
  }

  /** In a copy of whole partitions, the tombstone of an absent key is no new delete. */
  void setCopying(boolean isCopy) {
    isCopying = isCopy;
  }

  void setGenerationLimit(long generation) {
    generationLimit = generation;
  }

  long getGenerationLimit() {
    return generationLimit;
  }

  /** Returns the records of the latest batch that the table has not taken. */
  BitSet getUnstoredIndexes() {
    return unstoredIndexes;
  }

  long getAppliedBytes() {
    return appliedBytes;
  }

  /** Returns the highest time that the latest {@link #applyBatch} has stored, or 0. */
  long getHighestTimeOfBatch() {
    return highestTimeOfBatch;
  }

  /**
   * See {@link RecordStore#write}.
   *
   * @param receiveTime the current time for a client's write, and {@link
   *     RecordTable#KEEP_RECEIVE_TIME} for copies, which {@code rule} ranks
   */
  int applyBatch(RecordBatch batch, int receiveTime, ConflictRule rule, WriteResult[] results) {
    int rejectedCount = storeBatch(batch, receiveTime, rule, results);
    CommitBuffer buffer = log.getOpenBuffer();
    int previousBytes = buffer.getPayloadBytes();
    highestTimeOfBatch = buffer.appendRecords(batch, unstoredIndexes, receiveTime);
    appliedBytes += buffer.getPayloadBytes() - previousBytes;
    if (hook != null) {
      hook.onBatchLogged();
    }
    return rejectedCount;
  }

  /** As {@link #applyBatch}, but the caller logs the records; see {@link #getUnstoredIndexes}. */
  int storeBatch(RecordBatch batch, int receiveTime, ConflictRule rule, WriteResult[] results) {
    long commit = log.getOpenCommit();
    int count = batch.getCount();
    int rejectedCount = 0;
    unstoredIndexes.clear();
    for (int i = 0; i < count; i++) {
      for (int end = table.overwrite(batch, i, commit, receiveTime, hook); i < end; i++) {
        if (results[i] != WriteResult.APPLIED) { // Skips the garbage collector's write barrier.
          results[i] = WriteResult.APPLIED;
        }
      }
      if (i == count) {
        break;
      }
      if (hook != null && table.tryOverwriteWithHook(batch, i, commit, receiveTime, hook)) {
        results[i] = WriteResult.APPLIED;
      } else if (!applyRecord(batch, i, receiveTime, rule, results)) {
        unstoredIndexes.set(i);
      }
      if (results[i] != WriteResult.APPLIED && results[i] != WriteResult.DUPLICATE) {
        rejectedCount++;
      }
    }
    return rejectedCount;
  }

  /** Sets {@code results[i]}, and returns whether record {@code i} was stored. */
  private boolean applyRecord(
      RecordBatch batch, int i, int receiveTime, ConflictRule rule, WriteResult[] results) {
    boolean isClientWrite = receiveTime != RecordTable.KEEP_RECEIVE_TIME;
    long entry = table.findEntryAfterOverwrite(batch, i);
    WriteResult result = entry == Entries.NONE ? WriteResult.APPLIED : classify(batch, i, entry);
    if (isClientWrite && exceedsGenerationLimit(batch, i, entry)) {
      result = WriteResult.GENERATION_ABOVE_LIMIT;
    } else if (isClientWrite && entry == Entries.NONE && table.isPositionFull(batch, i)) {
      result = WriteResult.REFUSED;
    }
    results[i] = result;
    if (result == WriteResult.SUPERSEDED && isClientWrite) {
      batch.setSupersedingFingerprint(
          i, Records.computeFingerprint(table.getBuffer(entry), RecordTable.getOffset(entry)));
    }
    if (requiresErasure(batch, i, entry, result, isClientWrite)) {
      deleteListener.accept(batch.getPartition(i));
    }
    boolean isStored =
        result == WriteResult.APPLIED
            || (!isClientWrite && table.outranksEntry(batch, i, entry, rule));
    if (hook != null && entry != Entries.NONE) {
      ByteBuffer stored = table.getBuffer(entry);
      int storedOffset = RecordTable.getOffset(entry);
      long incomingTime = resolveIncomingTime(batch, i, receiveTime);
      if (hook.separatesTimes(Records.getReceiveTime(stored, storedOffset), incomingTime)) {
        hook.onApply(batch, i, receiveTime, incomingTime, stored, storedOffset, result, isStored);
      }
    }
    if (isStored) {
      if (isClientWrite && entry != Entries.NONE && erasesReading(batch, i, entry)) {
        results[i] = WriteResult.RAISED;
      }
      table.store(batch, i, log.getOpenCommit(), receiveTime);
    } else if (isClientWrite
        && (result == WriteResult.SUPERSEDED || result == WriteResult.STALE_GENERATION)
        && !Records.isTombstone(batch.getBuffer(), batch.getOffset(i))) {
      blockedWrites.recordLowerVersion(
          result,
          resolveIncomingTime(batch, i, receiveTime),
          Records.getReceiveTime(table.getBuffer(entry), RecordTable.getOffset(entry)));
    }
    return isStored;
  }

  private boolean erasesReading(RecordBatch batch, int i, long entry) {
    return compareGenerations(batch, i, entry) > 0
        && !Records.isTombstone(batch.getBuffer(), batch.getOffset(i))
        && !Records.isTombstone(table.getBuffer(entry), RecordTable.getOffset(entry));
  }

  private static long resolveIncomingTime(RecordBatch batch, int i, int receiveTime) {
    int recordTime = batch.getBuffer().getInt(batch.getOffset(i) + Records.RECEIVE_TIME_OFFSET);
    boolean hasWriterTime =
        WriterTimes.getTime(batch.getBuffer(), batch.getOffset(i)) != WriterTimes.NONE;
    return RecordTable.resolveStoredTime(recordTime, hasWriterTime, receiveTime);
  }

  private boolean exceedsGenerationLimit(RecordBatch batch, int i, long entry) {
    return Records.getGeneration(batch.getBuffer(), batch.getOffset(i)) > generationLimit
        && (entry == Entries.NONE || compareGenerations(batch, i, entry) > 0);
  }

  private int compareGenerations(RecordBatch batch, int i, long entry) {
    return Records.compareGenerations(
        batch.getBuffer(),
        batch.getOffset(i),
        table.getBuffer(entry),
        RecordTable.getOffset(entry));
  }

  /**
   * Returns whether record {@code i} deletes values that the log may still have. A client's delete
   * does so also if a later reading supersedes it, because an overwrite erases nothing.
   */
  private boolean requiresErasure(
      RecordBatch batch, int i, long entry, WriteResult result, boolean isClientWrite) {
    boolean isTombstone = Records.isTombstone(batch.getBuffer(), batch.getOffset(i));
    if (result == WriteResult.APPLIED) {
      return entry == Entries.NONE
          ? isTombstone && !isCopying
          : isTombstone || compareGenerations(batch, i, entry) > 0;
    }
    return isClientWrite
        && isTombstone
        && result == WriteResult.SUPERSEDED
        && !Records.isResetMarker(batch.getBuffer(), batch.getOffset(i))
        && !Records.isTombstone(table.getBuffer(entry), RecordTable.getOffset(entry));
  }

  private WriteResult classify(RecordBatch batch, int i, long entry) {
    int order = table.compareIgnoringValues(batch, i, entry);
    if (order > 0) {
      return WriteResult.APPLIED;
    } else if (order < 0) {
      return compareGenerations(batch, i, entry) < 0
          ? WriteResult.STALE_GENERATION
          : WriteResult.SUPERSEDED;
    }
    return table.isDuplicate(batch, i, entry) ? WriteResult.DUPLICATE : WriteResult.CONFLICT;
  }
}
