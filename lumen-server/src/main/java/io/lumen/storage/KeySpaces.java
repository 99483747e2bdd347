package io.lumen.storage;

import static io.lumen.storage.RecordTable.KEEP_RECEIVE_TIME;

import io.lumen.network.Scheduler;
import io.lumen.protocol.ConflictRule;
import io.lumen.protocol.RecordBatch;
import io.lumen.storage.Admission.Purpose;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A store's further tables, each with a positive ID. They share the memory limit and the log with
 * the live records, and a space exists while it has records. The event loop owns them.
 */
public final class KeySpaces {
  /** Live keys are added up to 60 of 64 shares of the memory limit. */
  private static final double MAX_MEMORY_FRACTION = 56.0 / 64;

  private static final int STAGING_BYTES = 512 << 10;

  /** A step of the smallest records takes about a third of this delay. */
  private static final int INSERTION_STEP_BYTES = 32 << 10;

  /** As long as a page of a cut-off holds the event loop. */
  private static final int AWAITED_INSERTION_STEP_BYTES = 256 << 10;

  private static final long INSERTION_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private final Disk disk;
  private final Scheduler eventLoop;
  private final SpaceTables tables;
  private final SlabAllocator allocator;
  private final CommitLog log;
  private final LogCleaner cleaner;
  private final LogEraser eraser;
  private final PartitionReclaimer reclaimer;
  private final long memoryLimitBytes;
  private final RecordBatch batch = new NativeRecordBatch();
  private final WriteResult[] results = new WriteResult[RecordBatch.MAX_RECORDS];
  private @Nullable ByteBuffer stagingBuffer;
  private boolean isInsertionScheduled;
  private int insertionStepBytes = INSERTION_STEP_BYTES;

  KeySpaces(
      Disk disk,
      Scheduler eventLoop,
      SpaceTables tables,
      SlabAllocator allocator,
      CommitLog log,
      LogCleaner cleaner,
      LogEraser eraser,
      PartitionReclaimer reclaimer,
      long memoryLimitBytes) {
    this.disk = disk;
    this.eventLoop = eventLoop;
    this.tables = tables;
    this.allocator = allocator;
    this.log = log;
    this.cleaner = cleaner;
    this.eraser = eraser;
    this.reclaimer = reclaimer;
    this.memoryLimitBytes = memoryLimitBytes;
  }

  public List<Integer> getSpaceIds() {
    return tables.getSpaceIds();
  }

  /** Returns the space, which is valid until partitions are dropped, or null if it is empty. */
  public @Nullable KeySpace findSpace(int spaceId) {
    return tables.findSpace(spaceId);
  }

  /** Returns the encoded size of the records of all spaces, without the live ones. */
  public long getRecordBytes() {
    return tables.getRecordBytes() - tables.getLiveTable().getRecordBytes();
  }

  /** Returns the memory of the store up to which spaces may grow. */
  public long getMaxMemoryBytes() {
    return (long) (memoryLimitBytes * MAX_MEMORY_FRACTION);
  }

  /**
   * Returns how many spaces with the live keys the heap can keep. The rest of its quota is for
   * conflict spaces and for the growth of the live keys.
   */
  public long computeMaxCopyCount() {
    return getHeapQuotaBytes() / 4 * 3 / tables.getLiveTable().estimateHeapBytes();
  }

  /** Returns the heap of all spaces' indexes. */
  public long estimateHeapBytes() {
    return tables.estimateSpaceHeapBytes();
  }

  private long getHeapQuotaBytes() {
    return log.getEffectiveConfig().quotas().spaceHeapBytes();
  }

  /**
   * Returns whether the spaces may grow by records of this size, now or after an allocation.
   *
   * @param isRingChange whether they are a new home's copy, which may fill the memory limit
   */
  public boolean hasCapacity(int recordBytes, boolean isRingChange) {
    return hasMemory(recordBytes, isRingChange)
        && (!log.isDiskFull() || log.getGrowthAllowanceBytes(Purpose.WRITE) >= recordBytes);
  }

  /** As {@link #hasCapacity}, for the table's memory and the heap alone. */
  public boolean hasMemory(int recordBytes, boolean isRingChange) {
    double fraction = isRingChange ? 1 : MAX_MEMORY_FRACTION;
    double heapLimitBytes =
        isRingChange
            ? log.getEffectiveConfig().quotas().ringChangeHeapBytes()
            : getHeapQuotaBytes() * MAX_MEMORY_FRACTION;
    return allocator.getAllocatedBytes() + tables.getBacklog().getRecordBytes() + 2L * recordBytes
            <= memoryLimitBytes * fraction
        && tables.estimateSpaceHeapBytes() <= heapLimitBytes;
  }

  /**
   * Returns whether records of this size can join a write that was admitted without them. The log
   * keeps space for those within the {@link DisplacementLimit}. Beyond that, the commit waits for
   * new segments, so the file system must have the space for those.
   */
  public boolean canJoinOpenCommit(int recordBytes) {
    StorageConfig config = log.getEffectiveConfig();
    long commitBytes = (long) log.getOpenBuffer().getPayloadBytes() + recordBytes;
    return hasCapacity(recordBytes, false)
        && (log.hasSpace(recordBytes - config.commitBufferBytes())
            || (!log.isDiskFull()
                && disk.getUsableBytes() >= 2 * (commitBytes + config.maxSegmentBytes())));
  }

  /**
   * Keeps the higher of the stored and the given copy of each key in a space; of two values, the
   * stored one. The caller has checked the capacity.
   */
  public void mergeRecords(int spaceId, ByteBuffer source) {
    ByteBuffer records = stageRecords(source);
    for (int offset = records.position(); offset < records.limit(); ) {
      offset = batch.wrapPrefix(records, offset, records.limit(), 0);
      int start = log.getOpenBuffer().getPayloadBytes();
      RecordTable table = tables.getOrCreateSpace(spaceId).table;
      reserveIndexes(table, offset < records.limit());
      new RecordApplier(table, log, _ -> {})
          .applyBatch(batch, KEEP_RECEIVE_TIME, ConflictRule.PREFER_STORED, results);
      tables.addRun(spaceId, start, log.getOpenBuffer().getPayloadBytes(), true);
    }
    cleaner.onRecordsAppended();
  }

  /**
   * Sizes the index of each new partition for its consecutive records in {@link #batch}. The last
   * one may continue in the next batch, and then gets the size of the live partition.
   */
  private void reserveIndexes(RecordTable table, boolean hasNextBatch) {
    for (int start = 0, end = 0; start < batch.getCount(); start = end) {
      int partition = batch.getPartition(start);
      while (end < batch.getCount() && batch.getPartition(end) == partition) {
        end++;
      }
      boolean mayContinue = hasNextBatch && end == batch.getCount();
      long liveCount = mayContinue ? tables.getLiveTable().countReadings(partition) : 0;
      table.getOrCreateIndex(partition, Math.max(end - start, liveCount));
    }
  }

  /**
   * Like {@link #mergeRecords}, but only logs the records now, and inserts them in the background.
   * Of two values, the given one stays.
   */
  public void appendRecords(int spaceId, ByteBuffer records) {
    tables.getBacklog().appendRecords(spaceId, records, log);
    cleaner.onRecordsAppended();
    scheduleInsertion();
  }

  /**
   * Inserts a bounded part of the appended records, and returns whether the spaces have all. If
   * not, the rest follows in larger steps, because the caller waits.
   */
  public boolean insertAppendedRecords() {
    return insertBacklogStep(INSERTION_STEP_BYTES, AWAITED_INSERTION_STEP_BYTES);
  }

  private boolean insertBacklogStep(int stepBytes, int nextStepBytes) {
    tables.getBacklog().insertRecords(stepBytes, log);
    boolean isEmpty = tables.getBacklog().isEmpty();
    insertionStepBytes = isEmpty ? INSERTION_STEP_BYTES : nextStepBytes;
    return isEmpty;
  }

  private void scheduleInsertion() {
    if (!isInsertionScheduled) {
      isInsertionScheduled = true;
      eventLoop.schedule(INSERTION_DELAY_NANOS, this::runInsertionStep);
    }
  }

  private void runInsertionStep() {
    isInsertionScheduled = false;
    if (!insertBacklogStep(insertionStepBytes, insertionStepBytes)) {
      scheduleInsertion();
    }
  }

  /** Returns the records in native memory, which {@link FastPath} needs, if they fit there. */
  private ByteBuffer stageRecords(ByteBuffer records) {
    if (!allocator.isOffHeap() || records.remaining() > STAGING_BYTES) {
      return records;
    } else if (stagingBuffer == null) {
      stagingBuffer = ByteBuffer.allocateDirect(STAGING_BYTES).order(records.order());
    }
    int length = records.remaining();
    return stagingBuffer.limit(length).put(0, records, records.position(), length);
  }

  /** Forgets partitions of a space, and erases them. The next commit makes that durable. */
  public void dropPartitions(int spaceId, BitSet partitions) {
    int offset = log.getOpenBuffer().getPayloadBytes();
    if (tables.dropPartitions(spaceId, partitions, offset, reclaimer::addIndex)) {
      eraser.requestErasure();
    }
  }
}
