package io.lumen.storage;

import io.lumen.network.Scheduler;
import io.lumen.protocol.Records;
import io.lumen.storage.Checkpoints.Checkpoint;
import io.lumen.storage.Entries.AgeFilter;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Moves the start of the log forward, without reading the log.
 *
 * <p>A pass picks a checkpoint, sweeps the table's indexes, and appends each record that was last
 * logged before the checkpoint to the open commit. The commit that completes the pass retires the
 * log before the checkpoint. That commit or an earlier one holds every copied or superseding
 * version, so the retirement can never be durable without them.
 *
 * <p>The newest commits with a payload of 1.25 times the live bytes are never cleaned, so a key
 * that is rewritten once per reporting period is never copied. The log then stays below twice the
 * live bytes, plus its padding.
 *
 * <p>{@link CleaningPace} spreads a pass over the writes, and lets the log grow if it copies much.
 *
 * <p>A full disk or a damaged commit makes cleaning urgent: it then runs at full speed, and does
 * not wait for writes.
 */
final class LogCleaner {
  /** A large commit is cleaned for in steps, each after this many bytes, to keep pauses short. */
  private static final int STEP_INTERVAL_BYTES = 128 << 10;

  private static final int MAX_STEP_COPY_BYTES = 4 * STEP_INTERVAL_BYTES;
  private static final int MAX_STEP_SLOTS = 1 << 17;

  /** Bounds the log's size. Commits with more padding than this have room for the copies in it. */
  private static final double MAX_PADDING_FACTOR = 1.5;

  private static final long MAX_TIMED_STEP_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final SpaceTables tables;
  private final MetadataTable metadata;
  private final CommitLog log;
  private final Segments segments;
  private final Checkpoints checkpoints;
  private final StorageConfig config;
  private final Scheduler eventLoop;
  private final CleaningPace pace = new CleaningPace();
  private Checkpoint target = new Checkpoint(0, 0, 0);
  private @Nullable SpaceSweep sweep;

  /** The commit that the next pass is expected to have as its target, and not below the present. */
  private long nextTargetCommit;

  /** The start position that the open commit may carry. */
  private long startPosition;

  /** The size of the open commit after the last step. */
  private int steppedBytes;

  /** The written bytes, of any commit, for which {@link #runDeferredSteps} has made no step yet. */
  private int deferredBytes;

  /** A checkpoint's position, before which the log has damaged commits. */
  private long damageEnd;

  /** A checkpoint's position, which the start of the log must reach also without writes. */
  private long timedEnd;

  /** The steps toward {@link #timedEnd} that have fallen due, and that no commit has made yet. */
  private long dueStepCount;

  private boolean isStepUrgent;
  private long copyBudgetBytes;

  /** The size beyond which the current step must not enlarge the open commit. */
  private long copyEndBytes;

  private long copiedBytes;
  private long lastCopiedCommit;

  /** The size of the record that the sweep reached last, and may be waiting to copy. */
  private int nextCopyBytes;

  LogCleaner(
      SpaceTables tables,
      MetadataTable metadata,
      CommitLog log,
      LogRecovery recovery,
      StorageConfig config,
      Scheduler eventLoop) {
    this.eventLoop = eventLoop;
    this.tables = tables;
    this.metadata = metadata;
    this.log = log;
    this.config = config;
    segments = recovery.getSegments();
    checkpoints = recovery.getCheckpoints();
    startPosition = recovery.getStartPosition();
  }

  /** Returns how much of the log one pass normally retires. */
  static long getPassBytes(long liveBytes, StorageConfig config) {
    return Math.max(liveBytes / 3, config.minSegmentBytes());
  }

  /** Returns the size below which even a full disk's log is not cleaned. */
  static long getMinLogBytes(long liveBytes, StorageConfig config) {
    return liveBytes / 4 * 5 + config.minSegmentBytes();
  }

  long getCopiedBytes() {
    return copiedBytes;
  }

  /** Returns an upper bound of the commits whose records this run has logged again. */
  long getLastCopiedCommit() {
    return lastCopiedCommit;
  }

  long getDamageEnd() {
    return damageEnd;
  }

  /** Makes it urgent to retire the log before {@code position}, which is a checkpoint's. */
  void retireDamage(long position) {
    damageEnd = position;
  }

  /**
   * Retires the log before {@code position}, which is a checkpoint's, within about {@code
   * durationNanos}. Writes get the first quarter of that time to do so without extra copies.
   */
  void retireWithin(long position, long durationNanos) {
    // On a full disk, each segment takes a pass.
    long passCount = segments.getAll().size() + 1L;
    long stepCount =
        getLiveBytes() / getTimedStepBytes()
            + passCount * (tables.getSlotCount() / MAX_STEP_SLOTS + 2);
    long intervalNanos = Math.min(durationNanos / 2 / stepCount, MAX_TIMED_STEP_INTERVAL_NANOS);
    long dueNanos = eventLoop.getNanos() + durationNanos / 4;
    eventLoop.schedule(
        durationNanos / 4, () -> requestTimedSteps(position, intervalNanos, dueNanos));
  }

  private void requestTimedSteps(long position, long intervalNanos, long dueNanos) {
    if (startPosition < position && !log.isStopped()) {
      timedEnd = Math.max(timedEnd, position);
      long stepCount = 1 + Math.max(0, eventLoop.getNanos() - dueNanos) / intervalNanos;
      dueStepCount += stepCount;
      log.requireCommit();
      long nextDueNanos = dueNanos + stepCount * intervalNanos;
      eventLoop.schedule(
          intervalNanos, () -> requestTimedSteps(position, intervalNanos, nextDueNanos));
    } else {
      dueStepCount = 0;
    }
  }

  /** Returns the size of the due timed steps that fit in one commit. */
  int getDueTimedBytes() {
    int bufferBytes = config.commitBufferBytes();
    int maxBytes = Math.max(bufferBytes / 4, Math.min(MAX_STEP_COPY_BYTES, bufferBytes));
    return timedEnd > startPosition
        ? (int) Math.min(dueStepCount * getTimedStepBytes(), maxBytes)
        : 0;
  }

  private int getTimedStepBytes() {
    return Math.min(STEP_INTERVAL_BYTES, config.commitBufferBytes());
  }

  /** Returns the position before which the log must be retired without waiting for writes. */
  private long getRequiredStart() {
    return dueStepCount > 0 ? Math.max(damageEnd, timedEnd) : damageEnd;
  }

  /** Returns whether commits without new records would free required space, or retire damage. */
  boolean isUrgent() {
    return (log.isDiskFull() || getRequiredStart() > startPosition)
        && getCopySpaceBytes() >= nextCopyBytes
        && (sweep != null || findUrgentTarget() != null);
  }

  /** Only the pass that frees a full disk's oldest segment may use the log's reserve. */
  private long getCopySpaceBytes() {
    return log.isDiskFull() && segments.getFirst().end() > startPosition
        ? log.getFreeBytes()
        : log.getUnreservedBytes();
  }

  /** Reports that records joined the open commit, and may add copies to it. */
  void onRecordsAppended() {
    int payloadBytes = log.getOpenBuffer().getPayloadBytes();
    if (payloadBytes - steppedBytes >= STEP_INTERVAL_BYTES && !log.isDiskFull()) {
      runStep(payloadBytes - steppedBytes);
      steppedBytes = log.getOpenBuffer().getPayloadBytes();
    }
  }

  /** Reports that records joined the open commit, and leaves their steps to a later call. */
  void deferSteps(int writtenBytes) {
    steppedBytes += writtenBytes;
    deferredBytes += writtenBytes;
  }

  /** Makes as many steps as the deferred records would have caused singly. */
  void runDeferredSteps() {
    int previousBytes = log.getOpenBuffer().getPayloadBytes();
    for (; deferredBytes >= STEP_INTERVAL_BYTES; deferredBytes -= STEP_INTERVAL_BYTES) {
      if (!log.isDiskFull()) {
        runStep(STEP_INTERVAL_BYTES);
      }
    }
    steppedBytes += log.getOpenBuffer().getPayloadBytes() - previousBytes;
  }

  /** Adds the last copies to the open commit, and returns the start position that it may carry. */
  long finishCommit() {
    runStep(CommitHeader.computeSize(log.getOpenBuffer().getPayloadBytes()) - steppedBytes);
    steppedBytes = 0;
    return startPosition;
  }

  /** Sweeps the share of the table that corresponds to {@code writtenBytes}. */
  private void runStep(int writtenBytes) {
    boolean isUrgent = isUrgent();
    if (isUrgent && sweep != null) {
      // A smaller target needs less space, and the part that was already swept satisfies it.
      Checkpoint urgentTarget = findUrgentTarget();
      if (urgentTarget != null && urgentTarget.position() < target.position()) {
        target = urgentTarget;
      }
    }
    SpaceSweep currentSweep = sweep == null ? startPass(isUrgent) : sweep;
    int timedBytes = getDueTimedBytes();
    dueStepCount -= timedBytes / getTimedStepBytes();
    if (currentSweep == null) {
      return;
    }
    isStepUrgent = isUrgent;
    pace.startStep(
        writtenBytes,
        getCleanableEnd() - startPosition,
        getPassBytes(getLiveBytes(), config),
        log.isDiskSaturated());
    double share = isUrgent ? 1 : pace.getSweepFraction();
    copyBudgetBytes = Math.max(timedBytes, Math.min(computeCopyBudgetBytes(), MAX_STEP_COPY_BYTES));
    copyEndBytes = log.getOpenBuffer().getPayloadBytes() + getCopySpaceBytes();
    long slotCount = Math.min((long) (tables.getSlotCount() * share) + 1, getMaxStepSlots());
    AgeFilter filter =
        AgeFilter.forCommitsBefore(log.getOpenCommit(), target.commit(), nextTargetCommit);
    if (currentSweep.scanSlots(slotCount, filter)) {
      sweep = null;
      metadata.markDirtyBefore(target.commit());
      startPosition = target.position();
    }
  }

  /** On a full disk, the padding of a pass's commits must stay a small part of what it frees. */
  private long getMaxStepSlots() {
    if (!isStepUrgent || !log.isDiskFull()) {
      return MAX_STEP_SLOTS;
    }
    long maxStepCount =
        segments.getFirst().getSize() / Disk.BLOCK_BYTES / SegmentPool.LIVE_BYTES_PER_PADDING_BYTE;
    return Math.max(MAX_STEP_SLOTS, tables.getSlotCount() / Math.max(1, maxStepCount) + 1);
  }

  /** Adds a margin of a sixteenth of a pass, for the growth of the live bytes. */
  private long predictNextTargetCommit(long passBytes) {
    Checkpoint next = checkpoints.findAtOrAfter(target.position() + passBytes + passBytes / 16);
    return (next == null ? target : next).commit();
  }

  private long computeCopyBudgetBytes() {
    if (!isStepUrgent) {
      return config.commitBufferBytes() / 4;
    }
    // The padding of small commits could take as much space as urgent cleaning frees.
    return log.isDiskFull() || damageEnd > startPosition
        ? config.commitBufferBytes()
        : getTimedStepBytes();
  }

  private long getLiveBytes() {
    return log.getLiveBytes();
  }

  private long getCleanableEnd() {
    double paddingFactor = Math.min(checkpoints.getPaddingFactor(), MAX_PADDING_FACTOR);
    long retainedBytes =
        Math.max((long) (getLiveBytes() * 1.25 * paddingFactor), 2L * config.minSegmentBytes());
    return log.getEndPosition() - retainedBytes;
  }

  private @Nullable SpaceSweep startPass(boolean isUrgent) {
    long cleanableEnd = getCleanableEnd();
    long cleanableBytes = cleanableEnd - startPosition;
    long normalPassBytes = getPassBytes(getLiveBytes(), config);
    if (!isUrgent && cleanableBytes < normalPassBytes) {
      return null;
    }
    Checkpoint checkpoint =
        isUrgent
            ? findUrgentTarget()
            : findTarget(
                cleanableEnd, CleaningPace.computeTargetBytes(cleanableBytes, normalPassBytes));
    if (checkpoint == null || awaitsBacklog(checkpoint)) {
      return null;
    }
    target = checkpoint;
    nextTargetCommit = predictNextTargetCommit(normalPassBytes);
    sweep = new SpaceSweep(tables, this::copy);
    return sweep;
  }

  /** Returns whether the backlog has records from before {@code checkpoint}, and inserts some. */
  private boolean awaitsBacklog(Checkpoint checkpoint) {
    if (tables.getBacklog().getOldestCommit() >= checkpoint.commit()) {
      return false;
    }
    tables.getBacklog().insertRecords(STEP_INTERVAL_BYTES, log);
    return true;
  }

  /**
   * Limits a pass to about {@code maxBytes} from the start of the log. A pass that restarts then
   * finds the same target, and keeps the progress that its durable copies have made.
   */
  private @Nullable Checkpoint findTarget(long cleanableEnd, long maxBytes) {
    Checkpoint limit = checkpoints.findAtOrAfter(startPosition + maxBytes);
    return limit != null && limit.position() <= cleanableEnd
        ? limit
        : checkpoints.findAtOrBefore(cleanableEnd);
  }

  /**
   * On a full disk, returns the checkpoint that frees the oldest segment, if that is required or
   * the log has enough dead bytes. Otherwise returns the next target on the way to the required
   * start.
   */
  private @Nullable Checkpoint findUrgentTarget() {
    long requiredStart = getRequiredStart();
    boolean isRequired = requiredStart > startPosition;
    if (!log.isDiskFull()) {
      return isRequired ? findTarget(requiredStart, getPassBytes(getLiveBytes(), config)) : null;
    }
    long logBytes = log.getEndPosition() - startPosition;
    long oldestEnd = segments.getFirst().end();
    if (oldestEnd <= startPosition) {
      return null;
    } else if (isRequired) {
      return findTarget(requiredStart, oldestEnd - startPosition);
    }
    boolean isWorthwhile = logBytes > getMinLogBytes(getLiveBytes(), config);
    return isWorthwhile ? checkpoints.findAtOrAfter(oldestEnd) : null;
  }

  private boolean copy(int spaceId, RecordTable table, SubTable subTable, int slot, long entry) {
    ByteBuffer buffer = table.getBuffer(entry);
    int offset = RecordTable.getOffset(entry);
    int size = Records.getSize(buffer, offset);
    nextCopyBytes = size;
    int start = log.getOpenBuffer().getPayloadBytes();
    if (copyBudgetBytes <= 0
        || start + size > copyEndBytes
        || !(isStepUrgent || pace.tryCopy(size, Entries.isCopied(entry)))) {
      return false;
    }
    log.getOpenBuffer().append(buffer, offset, size);
    tables.addRun(spaceId, start, start + size, false);
    lastCopiedCommit =
        Math.max(lastCopiedCommit, Entries.getRequiredCommit(entry, log.getOpenCommit()));
    subTable.setEntry(slot, Entries.markCopied(entry, log.getOpenCommit()));
    copyBudgetBytes -= size;
    copiedBytes += size;
    return true;
  }
}
