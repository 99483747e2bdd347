package io.lumen.storage;

import io.lumen.network.Scheduler;
import io.lumen.storage.Admission.Purpose;
import io.lumen.storage.Checkpoints.Checkpoint;
import io.lumen.storage.Segments.Segment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Appends commits to the log, one at a time, while the next one fills the other buffer.
 *
 * <p>Invariants: {@code startPosition <= endPosition}; at most one commit is in flight; after a
 * failure the commit stays in flight forever, so nothing more becomes durable.
 */
final class CommitLog {
  /** A disk that has capacity left commits faster than this. */
  private static final long SATURATED_COMMIT_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

  /** Spans the fast commits that a throttled disk allows between two slow ones. */
  private static final long SATURATION_HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final Disk disk;
  private final Segments segments;
  private final SegmentPool pool;
  private final StorageConfig effectiveConfig;
  private final Checkpoints checkpoints;
  private final Scheduler eventLoop;
  private final LongSupplier liveBytes;
  private final long logId;
  private @Nullable StorageListener listener;
  private CommitBuffer openBuffer;
  private CommitBuffer sealedBuffer;

  /** The number that the open buffer will get. */
  private long openCommit;

  private int formatVersion;
  private long startPosition;

  /** The end of the last durable commit. */
  private long durableEnd;

  /** The position that the open buffer will get. */
  private long endPosition;

  /** The commit in flight while it waits for its segments to be allocated. */
  private @Nullable CommitHeader waitingHeader;

  /** No commit may reach beyond this position, from which zeros are being written. */
  private long zeroingStart = Long.MAX_VALUE;

  private volatile long durableCommit;
  private volatile long commitStartNanos;
  private volatile boolean isCommitInFlight;
  private long writtenBytes;
  private long saturationEndNanos;
  private boolean isStopped;

  CommitLog(
      Disk disk,
      StorageConfig config,
      LogRecovery recovery,
      long logId,
      Scheduler eventLoop,
      LongSupplier liveBytes) {
    this.disk = disk;
    this.logId = logId;
    this.eventLoop = eventLoop;
    this.liveBytes = liveBytes;
    segments = recovery.getSegments();
    checkpoints = recovery.getCheckpoints();
    formatVersion = recovery.getFormatVersion();
    startPosition = recovery.getStartPosition();
    endPosition = recovery.getEndPosition();
    durableEnd = endPosition;
    saturationEndNanos = eventLoop.getNanos();
    durableCommit = recovery.getCommit();
    openCommit = recovery.getCommit() + 1;
    pool = new SegmentPool(disk, segments, checkpoints, config, eventLoop, this::onSegmentsChanged);
    pool.allocateInitialSegments(endPosition, liveBytes.getAsLong());
    effectiveConfig = pool.fitConfig();
    checkpoints.setSpacing(effectiveConfig);
    openBuffer = new CommitBuffer(config);
    sealedBuffer = new CommitBuffer(config);
  }

  /** Returns the configuration with the commit buffer that the segments support. */
  StorageConfig getEffectiveConfig() {
    return effectiveConfig;
  }

  void setListener(StorageListener listener) {
    this.listener = listener;
  }

  boolean isConverted() {
    return formatVersion == CommitHeader.CONVERTED_FORMAT;
  }

  void markConverted() {
    formatVersion = CommitHeader.CONVERTED_FORMAT;
  }

  CommitBuffer getOpenBuffer() {
    return openBuffer;
  }

  long getOpenCommit() {
    return openCommit;
  }

  long getDurableCommit() {
    return durableCommit;
  }

  boolean isCommitInFlight() {
    return isCommitInFlight;
  }

  long getCommitStartNanos() {
    return commitStartNanos;
  }

  long getStartPosition() {
    return startPosition;
  }

  long getDurableEnd() {
    return durableEnd;
  }

  /** Returns the first checkpoint after the durable commit at {@code position}, or adds one. */
  Checkpoint findCheckpointAfter(long position) {
    Checkpoint checkpoint = checkpoints.findAtOrAfter(position + 1);
    return checkpoint != null ? checkpoint : checkpoints.add(durableEnd, durableCommit + 1);
  }

  /** Tells the listener that a commit has work which no write has caused. */
  void requireCommit() {
    Objects.requireNonNull(listener, "listener").onCommitRequired();
  }

  long getEndPosition() {
    return endPosition;
  }

  /** Returns the size of the records and metadata that cleaning must keep. */
  long getLiveBytes() {
    return liveBytes.getAsLong();
  }

  long getWrittenBytes() {
    return writtenBytes;
  }

  boolean isStopped() {
    return isStopped;
  }

  boolean isDiskSaturated() {
    return eventLoop.getNanos() - saturationEndNanos < 0;
  }

  boolean isDiskFull() {
    return pool.isDiskFull();
  }

  /** Returns how many more bytes the open buffer can take without new segments. */
  long getFreeBytes() {
    return segments.getWritableEnd() - getOpenEnd();
  }

  /** Like {@link #getFreeBytes}, without the reserve. */
  long getUnreservedBytes() {
    return pool.getUnreservedBytes(getOpenEnd());
  }

  private long getOpenEnd() {
    return endPosition + CommitHeader.BYTES + openBuffer.getPayloadBytes();
  }

  /** Returns whether records fit outside the reserve. If not, it asks for the space. */
  boolean hasSpace(int recordBytes) {
    if (pool.hasSpace(getOpenEnd(), recordBytes, liveBytes.getAsLong())) {
      return true;
    }
    pool.retire(startPosition, liveBytes.getAsLong());
    pool.requireSpace(endPosition + openBuffer.getPayloadBytes() + recordBytes);
    return false;
  }

  /** Returns whether an allocation or cleaning will make {@link #hasSpace} true. */
  boolean canProvideSpace(int recordBytes) {
    return !isDiskFull() || recordBytes <= pool.getReclaimableBytes(liveBytes.getAsLong());
  }

  long computeMissingSegmentBytes(long newLiveBytes, Purpose purpose) {
    return pool.computeMissingSegmentBytes(newLiveBytes, purpose);
  }

  /** Returns by how much the live records may grow now. If not at all, it asks for space. */
  long getGrowthAllowanceBytes(Purpose purpose) {
    long allowanceBytes = pool.getGrowthAllowanceBytes(liveBytes.getAsLong(), purpose);
    if (allowanceBytes <= 0) {
      pool.retire(startPosition, liveBytes.getAsLong());
    }
    // While allocations succeed, a batch of any size may take the rest, so that none waits forever.
    return allowanceBytes > 0 && !isDiskFull() ? Long.MAX_VALUE : allowanceBytes;
  }

  /**
   * Starts to write the open buffer, whose first {@code recordBytes} are records.
   *
   * @param newStartPosition retires the commits before it. This commit and those from that position
   *     on hold every live record and all metadata.
   */
  void startCommit(int recordBytes, long newStartPosition) {
    CommitBuffer buffer = openBuffer;
    openBuffer = sealedBuffer;
    sealedBuffer = buffer;
    waitingHeader =
        new CommitHeader(
            formatVersion,
            logId,
            endPosition,
            openCommit++,
            newStartPosition,
            recordBytes,
            buffer.getPayloadBytes() - recordBytes,
            buffer.getPayloadChecksum());
    endPosition = waitingHeader.getEndPosition();
    commitStartNanos = eventLoop.getNanos();
    isCommitInFlight = true;
    writeWaitingCommit();
    pool.retire(startPosition, liveBytes.getAsLong());
    pool.requireSpace(endPosition);
  }

  /**
   * Starts to overwrite {@code [from, to)} of the segment with zeros, or returns false if the files
   * are being changed. The range is either retired or beyond the end of the log.
   */
  boolean tryZeroRange(Segments.Segment segment, long from, long to, Runnable completion) {
    if (to > startPosition && from < endPosition) {
      throw new IllegalArgumentException(
          "The range is live: from=%d, to=%d, startPosition=%d, endPosition=%d"
              .formatted(from, to, startPosition, endPosition));
    }
    return tryChangeFiles(
        from,
        () -> disk.zeroRange(segment.getFileName(), from - segment.start(), to - from),
        completion);
  }

  /**
   * Starts to allocate again each missing or truncated segment beyond the end of the log, or
   * returns false if the files are being changed. Such damage to the segment being written stops
   * the log.
   *
   * @param completion receives the segments that were allocated again
   */
  boolean tryRestoreSegments(Consumer<List<Segment>> completion) {
    long end = endPosition;
    List<Segment> required = segments.getOverlapping(end, Long.MAX_VALUE);
    long unwrittenStart =
        required.stream()
            .mapToLong(Segment::start)
            .filter(start -> start >= end)
            .min()
            .orElse(Long.MAX_VALUE);
    List<Segment> restored = new ArrayList<>();
    return tryChangeFiles(
        unwrittenStart,
        () -> {
          Map<String, Long> fileSizes = disk.listFiles();
          for (Segment segment : required) {
            if (!segment.isWholeIn(fileSizes)) {
              if (segment.start() < end) {
                // With zeros in its place, the next start would take the loss for a torn tail.
                throw new StorageException(
                    "The segment being written is missing or truncated: path="
                        + disk.getPath(segment.getFileName()));
              }
              disk.allocateFile(segment.getFileName(), segment.getSize());
              restored.add(segment);
            }
          }
        },
        () -> completion.accept(restored));
  }

  /** Reports that {@code [from, to)} could not be read back. */
  void markDamaged(long from, long to) {
    pool.markDamaged(from, to);
  }

  /**
   * Holds the commits that reach {@code from} meanwhile, unless that is before the end of the log.
   */
  private boolean tryChangeFiles(long from, Runnable operation, Runnable completion) {
    boolean isStarted =
        pool.tryRunExclusively(
            operation,
            () -> {
              zeroingStart = Long.MAX_VALUE;
              completion.run();
            });
    if (isStarted && from >= endPosition) {
      holdCommitsAt(from);
    }
    return isStarted;
  }

  private void holdCommitsAt(long position) {
    zeroingStart = position;
  }

  /** Stops the log and reports {@code cause}, unless it has stopped already. */
  void fail(Throwable cause) {
    if (!isStopped) {
      stop();
      Objects.requireNonNull(listener, "listener").onFailure(cause);
    }
  }

  void close() {
    stop();
    openBuffer.close();
    if (!isCommitInFlight) { // Otherwise the writer thread may still be reading it.
      sealedBuffer.close();
    }
  }

  private void stop() {
    isStopped = true;
    pool.stop();
  }

  private void onSegmentsChanged(@Nullable Throwable failure) {
    if (failure == null) {
      writeWaitingCommit();
    } else {
      fail(failure);
    }
  }

  private void writeWaitingCommit() {
    CommitHeader header = waitingHeader;
    if (header != null
        && !isStopped
        && header.getEndPosition() <= Math.min(zeroingStart, segments.getWritableEnd())) {
      waitingHeader = null;
      ByteBuffer data = sealedBuffer.seal(header);
      disk.commit(segments.split(header.position(), data), failure -> finish(header, failure));
    }
  }

  private void finish(CommitHeader header, @Nullable Throwable failure) {
    if (failure != null) {
      fail(failure);
    }
    if (isStopped) {
      return;
    }
    long nowNanos = eventLoop.getNanos();
    if (nowNanos - commitStartNanos > SATURATED_COMMIT_NANOS) {
      saturationEndNanos = nowNanos + SATURATION_HOLD_NANOS;
    }
    sealedBuffer.clear();
    writtenBytes += header.getSize();
    startPosition = header.startPosition();
    checkpoints.add(header);
    checkpoints.removeThrough(startPosition);
    durableEnd = header.getEndPosition();
    durableCommit = header.commit();
    isCommitInFlight = false;
    pool.retire(startPosition, liveBytes.getAsLong());
    if (listener != null) {
      listener.onDurable(header.commit());
    }
  }
}
