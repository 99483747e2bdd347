package io.lumen.storage;

import io.lumen.network.Scheduler;
import io.lumen.protocol.Frame;
import io.lumen.storage.Admission.Purpose;
import io.lumen.storage.Segments.Segment;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps allocated segments ahead of the log's end, by recycling retired ones or creating new ones.
 *
 * <p>Invariants: one directory change runs at a time, so the files never have a gap after a crash.
 * A segment is writable only when its name is durable, and is recycled or deleted only when a
 * durable commit has retired it.
 *
 * <p>Writes leave the space in which cleaning frees each segment in turn, even if all are live. To
 * free a segment, it copies up to the next checkpoint, while the segment that it recycled before is
 * the last one, and so not writable. That takes two segments, a checkpoint spacing and a commit,
 * plus the padding of all copies so far.
 */
final class SegmentPool {
  private static final long FULL_DISK_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final int SEGMENTS_PER_LIVE_DATA = 12;

  /** The {@link LogCleaner}'s commits on a full disk have at most this much padding. */
  static final int LIVE_BYTES_PER_PADDING_BYTE = 16;

  private final Disk disk;
  private final Segments segments;
  private final Checkpoints checkpoints;
  private final Scheduler eventLoop;

  /** Receives null after each change that may have added space, or a fatal failure. */
  private final Consumer<@Nullable Throwable> listener;

  /** The segments in which the scrub has found damage, which may be a bad sector. */
  private final Set<Segment> damagedSegments = new HashSet<>();

  private StorageConfig config;
  private long retiredEnd;
  private long requiredEnd;
  private long liveBytes;
  private long largestSegmentBytes;
  private boolean isBusy;
  private boolean isDiskFull;
  private boolean isRetryScheduled;
  private boolean isStopped;

  SegmentPool(
      Disk disk,
      Segments segments,
      Checkpoints checkpoints,
      StorageConfig config,
      Scheduler eventLoop,
      Consumer<@Nullable Throwable> listener) {
    this.disk = disk;
    this.segments = segments;
    this.checkpoints = checkpoints;
    this.config = config;
    this.eventLoop = eventLoop;
    this.listener = listener;
    largestSegmentBytes =
        segments.getAll().stream()
            .mapToLong(Segment::getSize)
            .max()
            .orElse(config.minSegmentBytes());
  }

  /** Returns the space between {@code position} and the reserve for cleaning and metadata. */
  long getUnreservedBytes(long position) {
    return segments.getEnd() - position - getReserveBytes(largestSegmentBytes);
  }

  /** Includes the last segment. */
  private long getReserveBytes(long segmentBytes) {
    return 2 * segmentBytes + config.minSegmentBytes() + config.commitBufferBytes();
  }

  /** Returns whether {@code recordBytes} at {@code position} leave the reserve and the margin. */
  boolean hasSpace(long position, int recordBytes, long currentLiveBytes) {
    // A larger margin than cleaning can provide would block overwrites forever.
    long availableBytes =
        getReclaimableBytes(currentLiveBytes) - Math.max(recordBytes, getOverwriteBytes());
    return getUnreservedBytes(position + recordBytes)
        >= Math.clamp(availableBytes, 0, getMarginBytes(currentLiveBytes));
  }

  /** Returns the space for padding, an oversized commit, and the records that a write displaces. */
  private long getMarginBytes(long currentLiveBytes) {
    return currentLiveBytes / LIVE_BYTES_PER_PADDING_BYTE
        + getCommitExcessBytes()
        + DisplacementLimit.getMaxBytes(config);
  }

  private long getCommitExcessBytes() {
    return Math.max(0, checkpoints.getLargestCommitBytes() - config.commitBufferBytes());
  }

  /** Returns the size of the overwrites for which even a full disk keeps space. */
  private int getOverwriteBytes() {
    return Math.min(config.commitBufferBytes() / 2, Frame.MAX_BODY_BYTES);
  }

  /** Returns the space outside the reserve that cleaning can provide with no new segment. */
  long getReclaimableBytes(long currentLiveBytes) {
    // An upper bound on the segment size that has no steps, so the result never falls abruptly.
    long segmentBytes =
        Math.max(
            Math.max(largestSegmentBytes, config.minSegmentBytes()),
            Math.min(currentLiveBytes / SEGMENTS_PER_LIVE_DATA, config.maxSegmentBytes()));
    // The start of the log can be anywhere in the first segment.
    long usableBytes = segments.getTotalBytes() - segmentBytes - getReserveBytes(segmentBytes);
    return usableBytes - LogCleaner.getMinLogBytes(currentLiveBytes, config);
  }

  /**
   * Returns by how much the live records can grow with no new segment, so that overwrites still
   * have the space of one frame. {@code purpose} decides how much of the recovery reserve counts.
   */
  long getGrowthAllowanceBytes(long currentLiveBytes, Purpose purpose) {
    int overwriteBytes = getOverwriteBytes();
    long recoveryBytes =
        purpose.computeKeptReserveBytes(overwriteBytes / 2 + currentLiveBytes / 16);
    // A live byte takes 5/4 bytes in a cleaned log, and 1/12 in each of the three other segments.
    return (getReclaimableBytes(currentLiveBytes) - overwriteBytes) * 2 / 3 - recoveryBytes;
  }

  /** Returns the size of the further segments that the growth to {@code newLiveBytes} needs. */
  long computeMissingSegmentBytes(long newLiveBytes, Purpose purpose) {
    long missingBytes = Math.max(0, -getGrowthAllowanceBytes(newLiveBytes, purpose)) * 3 / 2;
    return Math.ceilDiv(missingBytes, config.minSegmentBytes()) * config.minSegmentBytes();
  }

  /** Returns whether the last allocation failed for lack of space. */
  boolean isDiskFull() {
    return isDiskFull;
  }

  /** Allocates the space ahead of {@code endPosition} synchronously, as far as the disk allows. */
  void allocateInitialSegments(long endPosition, long currentLiveBytes) {
    requiredEnd = endPosition;
    liveBytes = currentLiveBytes;
    // One larger segment would raise the reserve by more than it adds to a nearly full disk.
    int segmentBytes =
        Math.clamp(
            Long.highestOneBit(largestSegmentBytes),
            config.withSmallSegments().minSegmentBytes(),
            config.minSegmentBytes());
    try {
      while (isShortOfSpace()) {
        Segment segment = createNextSegment(segmentBytes);
        disk.allocateFile(segment.getFileName(), segment.getSize());
        segments.add(segment);
      }
    } catch (DiskFullException e) {
      if (segments.isEmpty() || segments.getWritableEnd() < endPosition) {
        throw e;
      }
      markDiskFull();
    }
  }

  /**
   * Reduces the segment sizes, and then halves the commit buffer, until a full disk's segments hold
   * the reserve, because an earlier run may have allocated them for smaller ones. Returns the
   * configuration of this run.
   */
  StorageConfig fitConfig() {
    if (lacksOverwriteSpace() && largestSegmentBytes <= StorageConfig.SMALL.maxSegmentBytes()) {
      config = config.withSmallSegments();
    }
    int minBufferBytes = StorageConfig.SMALL.commitBufferBytes();
    while (lacksOverwriteSpace() && config.commitBufferBytes() > minBufferBytes) {
      config =
          config.withCommitBufferBytes(Math.max(minBufferBytes, config.commitBufferBytes() / 2));
    }
    return config;
  }

  private boolean lacksOverwriteSpace() {
    return isDiskFull && liveBytes > 0 && getGrowthAllowanceBytes(liveBytes, Purpose.ERASURE) < 0;
  }

  /** Reports the durable start of the log and the size of the live records. */
  void retire(long startPosition, long currentLiveBytes) {
    retiredEnd = startPosition;
    liveBytes = currentLiveBytes;
    startNextChange();
  }

  /** Reports that the log will soon reach {@code position}. */
  void requireSpace(long position) {
    requiredEnd = Math.max(requiredEnd, position);
    startNextChange();
  }

  /**
   * Runs {@code operation} in the background while no segment is renamed or deleted, and then
   * {@code completion}. Returns false if a change is in progress.
   */
  boolean tryRunExclusively(Runnable operation, Runnable completion) {
    if (isBusy) {
      return false;
    }
    isBusy = true;
    disk.runInBackground(
        operation,
        failure -> {
          isBusy = false;
          if (failure == null) {
            completion.run();
            startNextChange();
          }
          listener.accept(failure);
        });
    return true;
  }

  /** Has the segments that hold a part of {@code [from, to)} overwritten before their reuse. */
  void markDamaged(long from, long to) {
    damagedSegments.addAll(segments.getOverlapping(from, to));
  }

  void stop() {
    isStopped = true;
  }

  private boolean isShortOfSpace() {
    long headroomBytes =
        2L * config.commitBufferBytes() + Math.max(largestSegmentBytes, getMarginBytes(liveBytes));
    return getUnreservedBytes(requiredEnd) < headroomBytes
        || getGrowthAllowanceBytes(liveBytes, Purpose.WRITE)
            < config.commitBufferBytes() + largestSegmentBytes / 2 + getCommitExcessBytes();
  }

  private long getTargetSegmentBytes() {
    long size = Long.highestOneBit(liveBytes / SEGMENTS_PER_LIVE_DATA);
    return Math.clamp(size, config.minSegmentBytes(), config.maxSegmentBytes());
  }

  private Segment createNextSegment(long sizeBytes) {
    return new Segment(segments.getEnd(), segments.getEnd() + sizeBytes);
  }

  private void startNextChange() {
    if (isBusy || isStopped) {
      return;
    }
    Segment oldest = segments.getFirst();
    boolean isRetired = oldest.end() <= retiredEnd;
    // Another process can take the space of a deleted segment, which the reserve may need.
    boolean needsEverySegment = isDiskFull || getUnreservedBytes(requiredEnd) < 0;
    long minReusableBytes = needsEverySegment ? Disk.BLOCK_BYTES : getTargetSegmentBytes() / 4;
    boolean isReusable = isRetired && oldest.getSize() >= minReusableBytes;
    // A cleaning pass retires many segments at once, and the log then consumes them one by one.
    long maxRetiredBytes = 2 * LogCleaner.getPassBytes(liveBytes, config) + 2 * largestSegmentBytes;
    if (!isShortOfSpace()) {
      isDiskFull = isDiskFull && isRetryScheduled;
      if (isRetired && retiredEnd - oldest.start() > maxRetiredBytes) {
        start(() -> disk.deleteFile(oldest.getFileName()), oldest, null);
      }
    } else if (isReusable) {
      startRecycling(oldest);
    } else if (isRetired) {
      start(() -> disk.deleteFile(oldest.getFileName()), oldest, null);
    } else if (!isRetryScheduled) {
      Segment next =
          createNextSegment(isDiskFull ? config.minSegmentBytes() : getTargetSegmentBytes());
      start(() -> disk.allocateFile(next.getFileName(), next.getSize()), null, next);
    }
  }

  private void startRecycling(Segment oldest) {
    Segment next = createNextSegment(oldest.getSize());
    boolean isDamaged = damagedSegments.contains(oldest);
    var isRecycled = new AtomicBoolean();
    isBusy = true;
    disk.runInBackground(
        () -> {
          isRecycled.set(tryRecycle(oldest, next, isDamaged));
          if (!isRecycled.get()) {
            disk.deleteFile(oldest.getFileName());
          }
        },
        failure -> finish(failure, oldest, isRecycled.get() ? next : null));
  }

  /**
   * Runs on the background thread. Returns false if the file is not whole, or cannot be renamed.
   */
  private boolean tryRecycle(Segment oldest, Segment next, boolean isDamaged) {
    if (disk.getFileSize(oldest.getFileName()) < oldest.getSize()) {
      return false;
    }
    if (isDamaged) {
      // A start reads every block beyond the end of the log, and only a write replaces a bad
      // sector.
      disk.zeroRange(oldest.getFileName(), 0, oldest.getSize());
    }
    try {
      disk.renameFile(oldest.getFileName(), next.getFileName());
      return true;
    } catch (DiskFullException e) {
      return false;
    }
  }

  private void start(Runnable operation, @Nullable Segment removed, @Nullable Segment added) {
    isBusy = true;
    disk.runInBackground(operation, failure -> finish(failure, removed, added));
  }

  private void finish(
      @Nullable Throwable failure, @Nullable Segment removed, @Nullable Segment added) {
    isBusy = false;
    if (failure instanceof DiskFullException) {
      markDiskFull();
    } else if (failure != null) {
      listener.accept(failure);
      return;
    } else {
      if (removed == null) {
        isDiskFull = false;
      } else {
        segments.remove(removed);
        damagedSegments.remove(removed);
      }
      if (added != null) {
        segments.add(added);
        largestSegmentBytes = Math.max(largestSegmentBytes, added.getSize());
      }
    }
    startNextChange();
    listener.accept(null);
  }

  private void markDiskFull() {
    isDiskFull = true;
    isRetryScheduled = true;
    eventLoop.schedule(FULL_DISK_RETRY_NANOS, this::retryAllocation);
  }

  private void retryAllocation() {
    isRetryScheduled = false;
    startNextChange();
  }
}
