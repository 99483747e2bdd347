package io.lumen.storage;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ConflictRule;
import io.lumen.protocol.Limits;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import java.util.BitSet;
import java.util.function.IntUnaryOperator;
import java.util.function.ToIntFunction;

/**
 * Decides which records a store takes, by how much they make its table and its live data grow.
 *
 * <p>Invariant: a record that makes nothing grow needs only log space, and growth stops while
 * cleaning can still provide that. Each purpose leaves a reserve for those after it.
 */
public final class Admission {
  /** Why records are written. */
  public enum Purpose {
    /** A client's write. Stored keys may grow after new ones are refused, as value sizes vary. */
    WRITE(60, 62, 48),
    /** A client's write whose new keys too few of the other homes have room for. */
    OVERWRITE(0, 62, 48),
    /** A client's write whose larger values too few of the other homes may have room for. */
    OVERWRITE_IN_PLACE(0, 0, 48),
    /** Background repair. */
    REPAIR(63, 63, 32),
    /**
     * The repair of stored keys whose values may be deleted. They may grow even after {@link
     * #RECOVERY} has filled the table.
     */
    ERASURE(0, 66, 32),
    /** The copy of a ring change. A replacement must be able to hold what repair has filled. */
    COPY(64, 64, 32),
    /**
     * The catch-up after a restart, or a read's write-back. The table takes it beyond its limit,
     * and the log in its recovery reserve.
     */
    RECOVERY(65, 65, 64);

    /**
     * The memory up to which keys are added, in 64ths of the memory limit. More than 64 also get
     * {@link MemoryQuotas#spareBytes}.
     */
    private final int newKeyShares;

    /** The memory up to which stored keys grow, in 64ths of the memory limit. */
    private final int storedKeyShares;

    /** The limit on uncommitted bytes, in 64ths of the commit buffer. */
    private final int bufferShares;

    Purpose(int newKeyShares, int storedKeyShares, int bufferShares) {
      this.newKeyShares = newKeyShares;
      this.storedKeyShares = storedKeyShares;
      this.bufferShares = bufferShares;
    }

    /** Returns whether a later round of repair fetches the refused records again. */
    public boolean isRepair() {
      return this == REPAIR || this == ERASURE;
    }

    /**
     * Returns the part of the disk's recovery reserve that this purpose leaves unused. A copy gets
     * half, because the last batch that an equal disk has admitted reaches into the reserve. A
     * further quarter is for erasure alone.
     */
    long computeKeptReserveBytes(long reserveBytes) {
      return switch (this) {
        case WRITE, OVERWRITE, OVERWRITE_IN_PLACE, REPAIR -> reserveBytes * 5 / 4;
        case COPY -> reserveBytes * 3 / 4;
        case RECOVERY -> reserveBytes / 4;
        case ERASURE -> 0;
      };
    }

    private boolean isClientWrite() {
      return this == WRITE || this == OVERWRITE || this == OVERWRITE_IN_PLACE;
    }
  }

  /** The decision on a batch. */
  public enum Verdict {
    /** Every record is admitted. */
    ADMITTED,
    /** No record is admitted until a commit, an allocation or cleaning has completed. */
    BUSY,
    /** The table or the disk is full, so some or all records are refused. */
    FULL
  }

  private static final int SHARE_COUNT = 64;

  /** An upper estimate of the index memory that one more key takes on average. */
  private static final int INDEX_BYTES_PER_KEY = 64;

  /** An upper bound of the growth by one record. */
  private static final int MAX_GROWTH_BYTES = 2 * Limits.MAX_VALUE_BYTES;

  private final RecordTable table;
  private final SlabAllocator allocator;
  private final TableCompactor compactor;
  private final CommitLog log;
  private final long memoryLimitBytes;
  private final long spareMemoryBytes;
  private final long commitBufferBytes;

  /** The indexes of the refused records of the latest batch. */
  private final BitSet refusedIndexes = new BitSet();

  private final ByteSink admittedRecords = new ByteSink();
  private final RecordBatch admittedBatch = new RecordBatch();
  private boolean hasRefusedRecovery;

  Admission(
      RecordTable table,
      SlabAllocator allocator,
      TableCompactor compactor,
      CommitLog log,
      StorageConfig config) {
    this.table = table;
    this.allocator = allocator;
    this.compactor = compactor;
    this.log = log;
    memoryLimitBytes = config.memoryLimitBytes();
    spareMemoryBytes = config.quotas().spareBytes();
    commitBufferBytes = config.commitBufferBytes();
  }

  /** Judges a batch. It looks up keys only if the batch might not fit as all new keys. */
  Verdict admit(RecordBatch batch, Purpose purpose, ConflictRule rule) {
    Verdict verdict = computeVerdict(batch, purpose, rule);
    hasRefusedRecovery |= verdict == Verdict.FULL && purpose == Purpose.RECOVERY;
    return verdict;
  }

  private Verdict computeVerdict(RecordBatch batch, Purpose purpose, ConflictRule rule) {
    refusedIndexes.clear();
    int admittedBytes = batch.getByteCount();
    if (!fitsAsNewKeys(batch.getCount(), admittedBytes, purpose)) {
      admittedBytes -= refuseExcessGrowth(batch, purpose, rule);
    }
    boolean isAllocating =
        !refusedIndexes.isEmpty() && !log.isDiskFull() && getDiskAllowanceBytes(purpose) <= 0;
    Verdict verdict = isAllocating ? Verdict.BUSY : admitOverwrites(admittedBytes, purpose);
    if (verdict != Verdict.ADMITTED) {
      refusedIndexes.set(0, batch.getCount());
      if (verdict == Verdict.FULL && purpose.isClientWrite()) {
        admitConflicts(batch);
      }
      return verdict;
    }
    if (refusedIndexes.isEmpty()) {
      return Verdict.ADMITTED;
    }
    compactor.runStep(); // If every record is refused, no commit does it.
    return Verdict.FULL;
  }

  /** Returns whether the table and the disk may grow by these records, if all keys are new. */
  boolean fitsAsNewKeys(int recordCount, int byteCount, Purpose purpose) {
    // A chunk is less than twice as large as its record.
    long maxTableGrowthBytes = 2L * byteCount + (long) recordCount * INDEX_BYTES_PER_KEY;
    return maxTableGrowthBytes <= getNewKeyAllowanceBytes(purpose)
        && byteCount <= getDiskAllowanceBytes(purpose);
  }

  /** A conflict takes no space, and must be reported, or a new home would get the record. */
  private void admitConflicts(RecordBatch batch) {
    for (int index = 0; index < batch.getCount(); index++) {
      long entry = table.findEntry(batch, index);
      if (entry != Entries.NONE
          && table.compareIgnoringValues(batch, index, entry) == 0
          && !table.isDuplicate(batch, index, entry)) {
        refusedIndexes.clear(index);
      }
    }
  }

  boolean hasRefusedStoredKey(RecordBatch batch) {
    return refusedIndexes.stream().anyMatch(index -> table.findEntry(batch, index) != Entries.NONE);
  }

  /** A disk that is not full sets no limit, because an attempt to grow allocates a segment. */
  IntUnaryOperator createSuccessorSizeLimit(Purpose purpose) {
    int tableGrowthBytes =
        Math.clamp(getTableAllowanceBytes(purpose.storedKeyShares), 0, MAX_GROWTH_BYTES);
    int diskGrowthBytes =
        log.isDiskFull()
            ? Math.clamp(getDiskAllowanceBytes(purpose), 0, MAX_GROWTH_BYTES)
            : MAX_GROWTH_BYTES;
    return recordBytes ->
        Math.min(
            SlabAllocator.getChunkBytes(recordBytes) + tableGrowthBytes,
            recordBytes + diskGrowthBytes);
  }

  void refuseRecords(BitSet indexes) {
    refusedIndexes.or(indexes);
  }

  /** Judges {@code bytes} of records that make nothing grow. */
  Verdict admitOverwrites(int bytes, Purpose purpose) {
    long uncommittedBytes = log.getOpenBuffer().getPayloadBytes();
    long limitBytes = commitBufferBytes * purpose.bufferShares / SHARE_COUNT;
    // An empty buffer takes a batch of any size, so that no batch waits forever.
    if (log.isStopped() || (uncommittedBytes > 0 && uncommittedBytes + bytes > limitBytes)) {
      return Verdict.BUSY;
    }
    if (log.hasSpace(bytes)) {
      return Verdict.ADMITTED;
    }
    return log.canProvideSpace(bytes) ? Verdict.BUSY : Verdict.FULL;
  }

  /** Returns whether a client's new key with a record of the average size gets {@code FULL}. */
  boolean refusesNewKeys() {
    return isTableFull() || lacksDiskSpaceForNewKeys();
  }

  /** Returns whether {@link Purpose#RECOVERY} got {@code FULL} since a call found capacity. */
  boolean pollRefusedRecovery() {
    hasRefusedRecovery =
        hasRefusedRecovery && (lacksDiskSpaceForNewKeys() || lacksRecoveryMemory());
    return hasRefusedRecovery;
  }

  /** Returns whether {@link Purpose#RECOVERY} can get {@code FULL} for one more record. */
  boolean mayRefuseRecovery() {
    return log.isDiskFull() || lacksRecoveryMemory();
  }

  private boolean lacksRecoveryMemory() {
    return isTableFull()
        && getTableAllowanceBytes(Purpose.RECOVERY.newKeyShares) < MAX_GROWTH_BYTES;
  }

  private boolean lacksDiskSpaceForNewKeys() {
    return log.isDiskFull() && getDiskAllowanceBytes(Purpose.WRITE) <= getAverageRecordBytes();
  }

  /**
   * Returns whether a client's overwrite with a record of the largest size can get {@code FULL}.
   */
  boolean mayRefuseLargerValues() {
    return getTableAllowanceBytes(Purpose.WRITE.storedKeyShares) < MAX_GROWTH_BYTES
        || (log.isDiskFull() && getDiskAllowanceBytes(Purpose.WRITE) < MAX_GROWTH_BYTES);
  }

  /** Like {@link #refusesNewKeys}, for the table alone. */
  boolean isTableFull() {
    return getNewKeyAllowanceBytes(Purpose.WRITE)
        < 2 * getAverageRecordBytes() + INDEX_BYTES_PER_KEY;
  }

  /**
   * Passes the admitted records of the latest batch to {@code writer}, which fills {@code results}
   * from index 0, and then moves each result to its index in {@code batch}.
   *
   * @return the value of {@code writer} plus the number of refused records
   */
  int writeAdmitted(RecordBatch batch, WriteResult[] results, ToIntFunction<RecordBatch> writer) {
    if (refusedIndexes.isEmpty()) {
      return writer.applyAsInt(batch);
    }
    admittedRecords.clear();
    for (int index = 0; index < batch.getCount(); index++) {
      if (!refusedIndexes.get(index)) {
        Records.appendCopy(admittedRecords, batch.getBuffer(), batch.getOffset(index));
      }
    }
    int rejectedCount = refusedIndexes.cardinality();
    int admittedCount = batch.getCount() - rejectedCount;
    if (admittedCount > 0) {
      rejectedCount += writer.applyAsInt(admittedBatch.wrapRecords(admittedRecords.toBuffer()));
    }
    for (int index = batch.getCount() - 1; index >= 0; index--) {
      results[index] = refusedIndexes.get(index) ? WriteResult.REFUSED : results[--admittedCount];
      if (results[index] == WriteResult.SUPERSEDED) {
        batch.setSupersedingFingerprint(
            index, admittedBatch.getSupersedingFingerprint(admittedCount));
      }
    }
    return rejectedCount;
  }

  /**
   * Refuses each record whose growth no longer fits.
   *
   * @return the size of the records that take no log space: the refused ones, and those that are no
   *     newer than the stored version
   */
  private int refuseExcessGrowth(RecordBatch batch, Purpose purpose, ConflictRule rule) {
    long newKeyAllowanceBytes = getNewKeyAllowanceBytes(purpose);
    long storedKeyAllowanceBytes = getTableAllowanceBytes(purpose.storedKeyShares);
    long diskAllowanceBytes =
        purpose == Purpose.OVERWRITE_IN_PLACE ? 0 : getDiskAllowanceBytes(purpose);
    int unloggedBytes = 0;
    for (int index = 0; index < batch.getCount(); index++) {
      int recordBytes = batch.getSize(index);
      int tableGrowthBytes = SlabAllocator.getChunkBytes(recordBytes);
      int diskGrowthBytes = recordBytes;
      long entry = table.findEntry(batch, index);
      if (entry == Entries.NONE) {
        tableGrowthBytes += INDEX_BYTES_PER_KEY;
      } else if (table.outranksEntry(batch, index, entry, purpose.isClientWrite() ? null : rule)) {
        tableGrowthBytes -= allocator.getChunkBytesAt(Entries.getAddress(entry));
        diskGrowthBytes -= Records.getSize(table.getBuffer(entry), RecordTable.getOffset(entry));
      } else {
        unloggedBytes += recordBytes;
        continue; // The stored version stays.
      }
      long tableAllowanceBytes =
          entry == Entries.NONE ? newKeyAllowanceBytes : storedKeyAllowanceBytes;
      if (tableGrowthBytes > Math.max(0, tableAllowanceBytes)
          || diskGrowthBytes > Math.max(0, diskAllowanceBytes)) {
        refusedIndexes.set(index);
        unloggedBytes += recordBytes;
      } else {
        // A smaller record takes a new chunk, and its old one is not released at once.
        newKeyAllowanceBytes -= Math.max(0, tableGrowthBytes);
        storedKeyAllowanceBytes -= Math.max(0, tableGrowthBytes);
        diskAllowanceBytes -= Math.max(0, diskGrowthBytes);
      }
    }
    return unloggedBytes;
  }

  private long getAverageRecordBytes() {
    return table.getRecordBytes() / Math.max(1, table.getRecordCount());
  }

  private long getNewKeyAllowanceBytes(Purpose purpose) {
    return table.hasFullPartition() ? 0 : getTableAllowanceBytes(purpose.newKeyShares);
  }

  private long getTableAllowanceBytes(int shares) {
    long spareBytes = shares > SHARE_COUNT ? spareMemoryBytes : 0;
    return memoryLimitBytes * shares / SHARE_COUNT + spareBytes - allocator.getMemoryBytes();
  }

  private long getDiskAllowanceBytes(Purpose purpose) {
    return log.getGrowthAllowanceBytes(purpose);
  }
}
