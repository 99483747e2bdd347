package io.lumen.storage;

import io.lumen.network.Scheduler;
import io.lumen.network.WorkerThreads;
import io.lumen.protocol.ConflictRule;
import io.lumen.protocol.KeyedHash;
import io.lumen.protocol.Positions;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A node's records and metadata: a table in memory, made durable by a log of numbered commits.
 *
 * <p>A change is visible at once, and durable when {@link #getDurableCommit} reaches the value that
 * {@link #getPendingCommit} had after it. The store never starts a commit by itself. Intervals are
 * {@code [from, to)} in {@link Positions}.
 *
 * <p>The event loop owns the store. Only the methods that say so may be called from other threads.
 */
public final class RecordStore implements AutoCloseable {
  /** A clean stop does not wait for a disk whose commit has been in flight for this long. */
  private static final long HUNG_COMMIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Disk disk;
  private final StorageConfig config;
  private final Scheduler eventLoop;
  private final long memoryLimitBytes;
  private final SlabAllocator allocator;
  private final RecordTable table;
  private final SpaceTables tables;
  private final KeySpaces spaces;
  private final HighestTime highestTime;
  private final IntervalQueries intervals;
  private final ParallelScanner scanner;
  private final PartitionReclaimer reclaimer;
  private final TableCompactor compactor;
  private final MetadataTable metadata = new MetadataTable();
  private final PartitionDrops drops = new PartitionDrops();
  private final DeleteCommits deleteCommits;
  private final DataDirectory directory;
  private final Segments segments;
  private final CommitLog log;
  private final LogCleaner cleaner;
  private final LogEraser eraser;
  private final Admission admission;
  private ConflictRule admittedBatchRule = ConflictRule.EARLIER_RECEIVE_TIME;
  private boolean isAdmittedBatchCopy;
  private final LiveTraffic liveTraffic;
  private final LogScrubber scrubber;
  private final LateMove lateMove;
  private final RecordApplier applier;
  private final DisplacementLimit displacementLimit;
  private final ParallelAccess parallelAccess;
  private final ParallelCopier parallelCopier;
  private LongSupplier arrivalClock;
  private boolean isClosed;

  private RecordStore(
      Disk disk,
      StorageConfig plannedConfig,
      String nodeName,
      String rack,
      RandomGenerator random,
      Scheduler eventLoop,
      WorkerThreads workers,
      SlabAllocator allocator) {
    this.disk = disk;
    this.eventLoop = eventLoop;
    this.allocator = allocator;
    memoryLimitBytes = plannedConfig.memoryLimitBytes();
    table = new RecordTable(allocator);
    tables = new SpaceTables(table, allocator);
    intervals = new IntervalQueries(table);
    scanner = new ParallelScanner(table, allocator, workers);
    reclaimer = new PartitionReclaimer(allocator, eventLoop);
    compactor = new TableCompactor(tables, allocator, reclaimer, memoryLimitBytes, eventLoop);
    LogRecovery recovery;
    allocator.setBlocking(true);
    try (RecordLoader loader =
        workers.getWorkerCount() == 0 || !allocator.isOffHeap()
            ? new SerialLoader(_ -> true, compactor::compactNearlyFullTable)
            : new ParallelLoader(workers, allocator, compactor, plannedConfig.pageBytes())) {
      var tableLoader = new TableLoader(table, tables, allocator, metadata, loader);
      recovery = new LogRecovery(disk, plannedConfig, tableLoader::applyCommit);
      directory =
          new DataDirectory(disk, plannedConfig, nodeName, rack, random, recovery, metadata);
      loader.flush();
    }
    compactor.compactReplayedTable();
    allocator.setBlocking(false);
    segments = recovery.getSegments();
    deleteCommits = new DeleteCommits(metadata);
    lateMove = new LateMove(metadata, recovery.getCommit(), directory.getIdentity().original());
    long logId = directory.getIdentity().logId();
    log =
        new CommitLog(
            disk,
            plannedConfig,
            recovery,
            logId,
            eventLoop,
            () -> tables.getRecordBytes() + metadata.getValueBytes());
    config = log.getEffectiveConfig();
    cleaner = new LogCleaner(tables, metadata, log, recovery, config, eventLoop);
    eraser = new LogEraser(log, cleaner, segments, metadata, eventLoop);
    spaces =
        new KeySpaces(
            disk, eventLoop, tables, allocator, log, cleaner, eraser, reclaimer, memoryLimitBytes);
    highestTime = new HighestTime(intervals, metadata, log, eventLoop, getLossReason() == null);
    applier = new RecordApplier(table, log, this::recordDelete);
    displacementLimit = new DisplacementLimit(table, applier, config);
    admission = new Admission(table, allocator, compactor, log, config);
    arrivalClock = eventLoop::getUnixMillis;
    liveTraffic = new LiveTraffic(eventLoop::getNanos);
    parallelAccess =
        new ParallelAccess(
            table,
            allocator,
            log,
            applier,
            admission,
            displacementLimit,
            cleaner,
            highestTime,
            liveTraffic,
            this::readReceiveTime);
    parallelCopier =
        new ParallelCopier(
            table, allocator, log, applier, admission, cleaner, highestTime, workers);
    scrubber =
        new LogScrubber(
            disk, config, eventLoop, directory, segments, log, cleaner, createBackgroundBudget());
  }

  /**
   * Recovers the directory synchronously, and takes ownership of {@code disk}.
   *
   * <p>A directory that is empty, copied or damaged gets a new disk ID, and keeps what is readable.
   *
   * @throws StorageException if the directory has another owner or format, or cannot be accessed
   */
  public static RecordStore open(
      Disk disk,
      StorageConfig config,
      String nodeName,
      String rack,
      RandomGenerator random,
      Scheduler eventLoop) {
    return open(disk, config, nodeName, rack, random, eventLoop, WorkerThreads.NONE);
  }

  /** The same, with {@code workers} for the replay. */
  public static RecordStore open(
      Disk disk,
      StorageConfig config,
      String nodeName,
      String rack,
      RandomGenerator random,
      Scheduler eventLoop,
      WorkerThreads workers) {
    SlabAllocator allocator = new SlabAllocator(Memory.select(config), config.pageBytes());
    try {
      return new RecordStore(disk, config, nodeName, rack, random, eventLoop, workers, allocator);
    } catch (RuntimeException e) {
      allocator.close();
      disk.close();
      throw e;
    }
  }

  /** Sets the listener, and starts the periodic scrubbing, which reports to it. */
  public void setListener(StorageListener listener) {
    log.setListener(listener);
    scrubber.startPeriodicPasses();
    eraser.resumeErasure();
  }

  public LogScrubber getScrubber() {
    return scrubber;
  }

  public KeySpaces getSpaces() {
    return spaces;
  }

  public HighestTime getHighestTime() {
    return highestTime;
  }

  public LiveTraffic getLiveTraffic() {
    return liveTraffic;
  }

  /** Returns a new budget for one activity that yields to this store's live traffic. */
  public BackgroundBudget createBackgroundBudget() {
    return new BackgroundBudget(
        eventLoop::getNanos, liveTraffic, table::getRecordCount, table::getRecordBytes);
  }

  public String getDirectoryPath() {
    return disk.getPath("");
  }

  public long getDiskId() {
    return directory.getIdentity().diskId();
  }

  /** Returns this directory's earlier disk IDs, newest first; 0 stands for a lost identity. */
  public List<Long> getFormerDiskIds() {
    return directory.getIdentity().formerDiskIds();
  }

  /** Returns why {@link #open} took a new disk ID, naming the file, or null if it kept the ID. */
  public @Nullable String getLossReason() {
    return directory.getLossReason();
  }

  /** Returns whether {@link #open} found neither an identity nor a log, as on a first start. */
  public boolean wasEmpty() {
    return directory.wasEmpty();
  }

  /**
   * Returns whether the directory is converted: no recovery can have lowered the version of one of
   * its keys, so its records may always be merged. The format of each commit records that.
   */
  public boolean isConverted() {
    return log.isConverted();
  }

  /** Converts the directory with the next commit. Releases before 0.4.0 then refuse it. */
  public void markConverted() {
    log.markConverted();
    metadata.markDirtyBefore(log.getOpenCommit());
  }

  /** Returns the original's disk ID, if a restart that declares a move would restore it. */
  public OptionalLong findOriginalDiskId() {
    return lateMove.findOriginalDiskId();
  }

  /** Makes the next commit rule out a declared move. Call it before this disk ID votes. */
  public void disableLateMove() {
    lateMove.disableMove();
  }

  /** Takes a new disk ID durably. Records, metadata and the commit number stay. */
  public void replaceDiskId() {
    directory.replaceDiskId();
    disableLateMove();
  }

  /** Returns {@link #getPublishedCommit} as of {@link #open}. */
  public long getRecoveredCommit() {
    return lateMove.getRecoveredCommit();
  }

  /**
   * Returns the durable commit number for witnesses; see {@link LateMove}. Callable from any
   * thread.
   */
  public long getPublishedCommit() {
    return lateMove.getPublishedCommit(getDurableCommit());
  }

  /** Callable from any thread. */
  public long getDurableCommit() {
    return log.getDurableCommit();
  }

  /** Returns the commit number that makes everything written so far durable. */
  public long getPendingCommit() {
    return hasUncommittedChanges() ? log.getOpenCommit() : log.getOpenCommit() - 1;
  }

  /** Returns whether a commit has work: changes, or urgent cleaning. */
  public boolean hasUncommittedData() {
    return hasUncommittedChanges() || cleaner.isUrgent();
  }

  public int getUncommittedBytes() {
    return log.getOpenBuffer().getPayloadBytes();
  }

  /** Returns how many bytes an erasure is due to copy in the next commit. */
  public int getDueErasureBytes() {
    return cleaner.getDueTimedBytes();
  }

  public int getCommitBufferBytes() {
    return config.commitBufferBytes();
  }

  /** Callable from any thread. */
  public boolean isCommitInFlight() {
    return log.isCommitInFlight();
  }

  /** Returns when the latest commit started. Callable from any thread. */
  public long getCommitStartNanos() {
    return log.getCommitStartNanos();
  }

  /** Starts a commit, unless one is in flight or nothing is uncommitted. */
  public void startCommit() {
    if (log.isCommitInFlight() || log.isStopped() || !hasUncommittedData()) {
      return;
    }
    long startPosition = cleaner.finishCommit();
    int recordBytes = getUncommittedBytes();
    drops.flushDrops(metadata, log.getOpenCommit());
    tables.flushChanges(metadata, log.getOpenCommit());
    highestTime.flushBound();
    lateMove.markCommit(log.getOpenCommit());
    metadata.appendDirtyValues(log.getOpenBuffer(), log.getOpenCommit());
    log.startCommit(recordBytes, startPosition);
    compactor.runStep();
  }

  /**
   * Returns the end index of the records from {@code start} on that may be written as one batch,
   * which are at least one. Only with an {@link ApplyHook} can that be before the batch's end.
   */
  public int findPartEnd(RecordBatch batch, int start) {
    return displacementLimit.findPartEnd(batch, start);
  }

  /** Decides which records of the batch there is capacity for; see {@link #writeAdmitted}. */
  public Admission.Verdict admit(RecordBatch batch, Admission.Purpose purpose) {
    return admit(batch, purpose, ConflictRule.EARLIER_RECEIVE_TIME);
  }

  /** The same, for a batch of copies that is judged and written by {@code rule}. */
  public Admission.Verdict admit(RecordBatch batch, Admission.Purpose purpose, ConflictRule rule) {
    admittedBatchRule = rule;
    isAdmittedBatchCopy = purpose == Admission.Purpose.COPY;
    return admission.admit(batch, purpose, rule);
  }

  /** Like {@link #admit}, for {@code bytes} of records that make nothing grow, or for a probe. */
  public Admission.Verdict admitOverwrites(int bytes, Admission.Purpose purpose) {
    return admission.admitOverwrites(bytes, purpose);
  }

  /** Returns whether the latest call of {@link #admit} refused a record of a stored key. */
  public boolean hasRefusedStoredKey(RecordBatch batch) {
    return admission.hasRefusedStoredKey(batch);
  }

  /** Returns a map from a stored record's size to the largest size that can replace it now. */
  public IntUnaryOperator createSuccessorSizeLimit(Admission.Purpose purpose) {
    return admission.createSuccessorSizeLimit(purpose);
  }

  /** Sets the Unix milliseconds of clients' writes. Workers call {@code clock} during a phase. */
  public void setArrivalClock(LongSupplier clock) {
    arrivalClock = clock;
  }

  private int readReceiveTime() {
    return Records.encodeReceiveTime(arrivalClock.getAsLong());
  }

  /** Sets the highest generation to which a client's write may raise a key. Copies are exempt. */
  public void setGenerationLimit(long generation) {
    applier.setGenerationLimit(generation);
  }

  /** Sets the hook that sees the versions of every later write, or removes it if null. */
  public void setApplyHook(@Nullable ApplyHook hook) {
    applier.setHook(hook);
  }

  public @Nullable ApplyHook getApplyHook() {
    return applier.getHook();
  }

  /** Refuses further records of the batch of the latest call of {@link #admit}. */
  public void refuseAdmitted(BitSet indexes) {
    admission.refuseRecords(indexes);
  }

  /**
   * Like {@link #write}, for the batch of the latest call of {@link #admit}. Records that were not
   * admitted get {@code REFUSED}, and count in the returned number.
   */
  public int writeAdmitted(RecordBatch batch, boolean isClientWrite, WriteResult[] results) {
    applier.setCopying(isAdmittedBatchCopy);
    int rejectedCount =
        admission.writeAdmitted(
            batch, results, admitted -> write(admitted, isClientWrite, admittedBatchRule, results));
    applier.setCopying(false);
    return rejectedCount;
  }

  /**
   * Keeps the higher of the stored and the given copy of each key; see {@link
   * Records#compareCopies}. The caller has checked the capacity.
   *
   * @param isClientWrite whether a stored version that conflicts stays, the generation limit
   *     applies, and the stored copies get the current time as their receive time. The batch itself
   *     never changes.
   * @param results receives the result of each record
   * @return the number of results other than {@code APPLIED} and {@code DUPLICATE}
   */
  public int write(RecordBatch batch, boolean isClientWrite, WriteResult[] results) {
    return write(batch, isClientWrite, ConflictRule.EARLIER_RECEIVE_TIME, results);
  }

  private int write(
      RecordBatch batch, boolean isClientWrite, ConflictRule rule, WriteResult[] results) {
    int receiveTime = isClientWrite ? readReceiveTime() : RecordTable.KEEP_RECEIVE_TIME;
    int rejectedCount = applier.applyBatch(batch, receiveTime, rule, results);
    highestTime.addTime(applier.getHighestTimeOfBatch());
    cleaner.onRecordsAppended();
    if (isClientWrite) {
      liveTraffic.recordRequest(batch.getByteCount());
    }
    return rejectedCount;
  }

  public ParallelCopier getParallelCopier() {
    return parallelCopier;
  }

  public ParallelAccess getParallelAccess() {
    return parallelAccess;
  }

  /** Visits the stored version of each key, in the order of the batch. */
  public void lookUp(RecordBatch keys, LookupVisitor visitor) {
    liveTraffic.recordRequest(0);
    lookUpInBackground(keys, visitor);
  }

  /** Like {@link #lookUp}, without counting as live traffic. */
  public void lookUpInBackground(RecordBatch keys, LookupVisitor visitor) {
    table.lookUp(keys, log.getOpenCommit(), visitor);
  }

  /** Returns the XOR of a hash of each version in the interval, durable or not. */
  public long getDigest(long from, long to) {
    return intervals.computeDigest(from, to);
  }

  /** Returns the digest of each child of the interval; see {@link Positions#getChildStart}. */
  public long[] getChildDigests(long from, long to) {
    return intervals.computeChildDigests(from, to);
  }

  /**
   * Like {@link #getChildDigests}, with each child extended to the bounds of its sub-tables, whose
   * digests are stored. If two stores have one such digest, they have the same child.
   */
  public long[] getCoveringDigests(long from, long to) {
    return intervals.computeCoveringDigests(from, to);
  }

  /** Returns the stored digests that this reads in a partition, and the records after splits. */
  public long countCoveringDigestReads(long from, long to) {
    return intervals.countCoveringDigestReads(from, to);
  }

  /** Like {@link #getChildDigests}, but reads and hashes every record of the interval. */
  public long[] computeKeyedDigests(long from, long to, KeyedHash hash) {
    return scanner.computeKeyedDigests(from, to, countRecords(from, to), hash);
  }

  /** Returns the number of the partition's records that are no tombstones or reset markers. */
  public long countReadings(int partition) {
    return table.countReadings(partition);
  }

  /** Returns a digest of the keys that {@link #countReadings} counts, without their versions. */
  public long getKeyDigest(int partition) {
    return table.getKeyDigest(partition);
  }

  public long countRecords(long from, long to) {
    return intervals.countRecords(from, to);
  }

  public long countRecordBytes(long from, long to) {
    return intervals.countRecordBytes(from, to);
  }

  /**
   * Returns an end in {@code (from, to]} such that {@code [from, end)} is within both limits, or
   * holds only the records of one position if those alone exceed a limit.
   */
  public long limitInterval(long from, long to, int maxRecords, int maxBytes) {
    return intervals.limit(from, to, maxRecords, maxBytes);
  }

  /** Visits the records of the interval, in no particular order. */
  public void visit(long from, long to, RecordVisitor visitor) {
    intervals.visit(from, to, log.getOpenCommit(), visitor);
  }

  /**
   * The same for only the tombstones, and the records with a time at or before {@code cutoff}, in
   * the parts between successive {@code bounds}. Those have about {@code recordCount} records.
   *
   * @param partListener gets the index of each visited part, and returns whether to continue
   */
  public void visitSilent(
      long[] bounds,
      long recordCount,
      long cutoff,
      RecordVisitor visitor,
      IntPredicate partListener) {
    scanner.visitSilent(bounds, recordCount, cutoff, log.getOpenCommit(), visitor, partListener);
  }

  /** Returns how many threads may share {@link #visitSilent}'s search. */
  public int getScanThreadCount() {
    return scanner.getThreadCount();
  }

  /**
   * Finds the records of {@code [from, end)} whose last change, durable or not, is above {@code
   * afterCommit} and at or below {@code throughCommit}. The page's {@code end} is in {@code (from,
   * to]}, and the next call resumes there. It reads no record, and scans a bounded part of the
   * index.
   *
   * <p>It may repeat an unchanged record that cleaning has logged again. The records of one
   * position are exempt from the limits if they are the first. A pass over an interval lists every
   * change up to the {@link #getPublishedCommit} of its start; a crash reuses later numbers.
   */
  public ChangePage collectChanges(
      long from, long to, long afterCommit, long throughCommit, int maxRecords, int maxBytes) {
    return createChangeReader(intervals)
        .collectChanges(from, to, afterCommit, throughCommit, maxRecords, maxBytes);
  }

  /**
   * Shares the scans among {@link #getScanThreadCount} threads, and returns when all have ended.
   */
  public void scanChanges(List<? extends Consumer<ChangeReader>> scans) {
    scanner.scanChanges(scans, this::createChangeReader);
  }

  private ChangeReader createChangeReader(IntervalQueries queries) {
    return new ChangeReader(
        queries, log.getOpenCommit(), getPendingCommit(), cleaner.getLastCopiedCommit());
  }

  /**
   * Forgets a partition, and returns whether it had records. The next commit makes that durable.
   * They stay in the log, where no later delete reaches them, until {@link #requestErasure}.
   */
  public boolean dropPartition(int partition) {
    PartitionIndex index = table.removePartition(partition);
    if (index != null) {
      reclaimer.addIndex(index);
      tables.finishRun();
      drops.addDrop(partition, getUncommittedBytes());
    }
    return index != null;
  }

  /** Returns the log position at which a replay would start. */
  public long getLogStartPosition() {
    return log.getStartPosition();
  }

  /** Returns an upper bound of the last commit that deleted or reset a key of the partition. */
  public long getLastDeleteCommit(int partition) {
    return deleteCommits.getCommit(partition);
  }

  /** The same for all partitions, or 0. */
  public long getLastDeleteCommit() {
    return deleteCommits.getHighestCommit();
  }

  /** Asks for the erasure of every logged version that is no longer in the table. */
  public void requestErasure() {
    eraser.requestErasure();
  }

  public boolean isErasurePending() {
    return eraser.isRunning();
  }

  /** Sets a value that the next commit makes durable. It needs no capacity. */
  public void putMetadata(String key, byte[] value) {
    metadata.put(key, value);
  }

  /** Returns the latest value, durable or not, or null. */
  public byte @Nullable [] getMetadata(String key) {
    return metadata.get(key);
  }

  public long getRecordCount() {
    return table.getRecordCount();
  }

  /** Returns the encoded size of the live records. */
  public long getRecordBytes() {
    return table.getRecordBytes();
  }

  /** Returns the memory of the records and indexes. */
  public long getMemoryBytes() {
    return allocator.getMemoryBytes();
  }

  /** Returns {@link #getMemoryBytes} without the free chunks that compaction can release. */
  public long getLiveMemoryBytes() {
    return allocator.getAllocatedBytes();
  }

  public MemoryQuotas getQuotas() {
    return config.quotas();
  }

  public long getMemoryLimitBytes() {
    return memoryLimitBytes;
  }

  /** Returns whether the memory limit or the disk keeps clients from adding keys. */
  public boolean refusesNewKeys() {
    return admission.refusesNewKeys();
  }

  /** Returns whether the disk or the memory may refuse a write-back or a catch-up. */
  public boolean mayRefuseRecovery() {
    return admission.mayRefuseRecovery();
  }

  /** Returns whether the store has refused a write-back or a catch-up, and is still full. */
  public boolean pollRefusedRecovery() {
    return admission.pollRefusedRecovery();
  }

  /** Returns whether the memory limit or the disk may keep a client from enlarging a value. */
  public boolean mayRefuseLargerValues() {
    return admission.mayRefuseLargerValues();
  }

  /** Returns whether the memory limit keeps clients from adding keys. */
  public boolean isTableFull() {
    return admission.isTableFull();
  }

  /** Returns the free space of the file system. */
  public long getUsableDiskBytes() {
    return disk.getUsableBytes();
  }

  /** Returns the size of all segment files. */
  public long getDiskBytes() {
    return segments.getTotalBytes();
  }

  /**
   * Returns how much space the disk lacks until {@code purpose} can fill it to {@code recordBytes}.
   */
  public long computeMissingDiskBytes(long recordBytes, Admission.Purpose purpose) {
    return Math.max(0, log.computeMissingSegmentBytes(recordBytes, purpose) - getUsableDiskBytes());
  }

  /** Returns whether the last attempt to allocate a segment found no space. */
  public boolean isDiskFull() {
    return log.isDiskFull();
  }

  /** Returns the bytes written to the disk since {@link #open}. */
  public long getWrittenBytes() {
    return log.getWrittenBytes();
  }

  /** Returns the record bytes that {@link #write} logged since {@link #open}. */
  public long getAppliedBytes() {
    return applier.getAppliedBytes();
  }

  public BlockedWrites getBlockedWrites() {
    return applier.getBlockedWrites();
  }

  /** Returns the record bytes that cleaning logged again since {@link #open}. */
  public long getCopiedBytes() {
    return cleaner.getCopiedBytes();
  }

  /** Records a clean stop, and releases the directory and the memory. It commits nothing. */
  @Override
  public void close() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    boolean isHung =
        isCommitInFlight() && eventLoop.getNanos() - getCommitStartNanos() > HUNG_COMMIT_NANOS;
    try (disk) {
      if (!log.isStopped() && !isHung) {
        directory.markCleanStop(segments, log.getDurableCommit());
      }
    } finally {
      log.close();
      reclaimer.close();
      compactor.close();
      tables.close();
    }
  }

  private boolean hasUncommittedChanges() {
    return getUncommittedBytes() > 0
        || metadata.isDirty()
        || !drops.isEmpty()
        || tables.hasUncommittedChanges();
  }

  /** Requests an erasure, which the co-replicas of {@code partition} repeat after their repair. */
  public void recordDelete(int partition) {
    eraser.requestErasure();
    deleteCommits.recordDelete(partition, log.getOpenCommit());
  }
}
