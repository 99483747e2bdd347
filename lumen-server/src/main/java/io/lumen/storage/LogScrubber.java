package io.lumen.storage;

import io.lumen.network.Scheduler;
import io.lumen.protocol.ScrubStatus;
import io.lumen.storage.BackgroundBudget.Priority;
import io.lumen.storage.Checkpoints.Checkpoint;
import io.lumen.storage.Segments.Segment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rereads everything that recovery would need, and has damaged parts rewritten from memory.
 *
 * <p>A pass checks that the segments ahead of the log exist. It reads the identity file, and then
 * the commits that were durable at its start, one chunk at a time on the disk's background thread.
 * The {@link LogCleaner} retires a damaged commit, which is never overwritten in place. A pass
 * continues only when that retirement is durable. It then reads the unused blocks before and after
 * the log, because a start reads them too, and overwrites the unreadable ones with zeros.
 */
public final class LogScrubber {
  private static final Logger LOG = LoggerFactory.getLogger(LogScrubber.class);
  private static final long PASS_INTERVAL_NANOS = TimeUnit.HOURS.toNanos(1);
  private static final int MAX_CHUNK_BYTES = 256 << 10;
  private static final long RETIREMENT_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final Disk disk;
  private final Scheduler eventLoop;
  private final DataDirectory directory;
  private final Segments segments;
  private final CommitLog log;
  private final LogCleaner cleaner;
  private final BackgroundBudget budget;

  /** Only the read in flight accesses it. The JDK aligns the direct I/O into a heap buffer. */
  private final ByteBuffer buffer;

  private CommitVerifier verifier;
  private long passEnd;

  /** The unused blocks in {@code [unusedPosition, unusedEnd)} remain to be read. */
  private long unusedPosition;

  private long unusedEnd;
  private long readStartNanos;

  /** A pass is running while this exceeds {@link #completedPass}. */
  private long startedPass;

  private long completedPass;

  /** The passes up to this number use all spare capacity; the others, the minimum rate. */
  private long requestedPass;

  private boolean isPassRequested;
  private long scrubbedBytes;
  private long damageCount;

  LogScrubber(
      Disk disk,
      StorageConfig config,
      Scheduler eventLoop,
      DataDirectory directory,
      Segments segments,
      CommitLog log,
      LogCleaner cleaner,
      BackgroundBudget budget) {
    this.disk = disk;
    this.eventLoop = eventLoop;
    this.directory = directory;
    this.segments = segments;
    this.log = log;
    this.cleaner = cleaner;
    this.budget = budget;
    buffer = ByteBuffer.allocate(Math.min(config.minSegmentBytes(), MAX_CHUNK_BYTES));
    verifier = createVerifier(0);
    damageCount = directory.hasNewDamage() ? 1 : 0;
  }

  /**
   * Requests a pass with all spare capacity that starts after this call. It replaces a running
   * periodic pass, and follows a running requested one.
   */
  public ScrubStatus requestPass() {
    requestedPass = startedPass + 1;
    startPassIfIdle();
    return getStatus();
  }

  public ScrubStatus getStatus() {
    return new ScrubStatus(
        requestedPass, completedPass, scrubbedBytes, cleaner.getCopiedBytes(), damageCount);
  }

  void startPeriodicPasses() {
    schedule(
        PASS_INTERVAL_NANOS,
        () -> {
          startPassIfIdle();
          startPeriodicPasses();
        });
  }

  private void startPassIfIdle() {
    if (startedPass == completedPass && !log.isStopped()) {
      startPass();
    }
  }

  private void startPass() {
    isPassRequested = ++startedPass <= requestedPass;
    verifier = createVerifier(log.getStartPosition());
    passEnd = log.getDurableEnd();
    unusedPosition = 0;
    unusedEnd = segments.getEnd();
    restoreSegments();
  }

  private void restoreSegments() {
    if (!log.tryRestoreSegments(this::onSegmentsRestored)) {
      schedule(RETIREMENT_POLL_NANOS, this::restoreSegments);
    }
  }

  private void onSegmentsRestored(List<Segment> restored) {
    for (Segment segment : restored) {
      reportDamage(
          new StorageException(
              "Missing or truncated segment: path=" + disk.getPath(segment.getFileName())));
    }
    disk.runInBackground(this::verifyIdentity, this::onIdentityVerified);
  }

  /** Runs on the background thread. */
  private void verifyIdentity() {
    if (Identity.read(disk) == null) {
      throw new StorageException("Checksum mismatch: path=" + disk.getPath(Identity.FILE_NAME));
    }
  }

  private void onIdentityVerified(@Nullable Throwable failure) {
    if (failure == null) {
      continuePass();
    } else if (reportDamage(failure)) {
      rewriteIdentity();
    }
  }

  private void rewriteIdentity() {
    try {
      directory.getIdentity().write(disk);
    } catch (StorageException e) {
      LOG.warn("The identity file stays damaged until it can be written. {}", e.getMessage());
      schedule(TimeUnit.MINUTES.toNanos(1), this::rewriteIdentity);
      return;
    }
    continuePass();
  }

  private void continuePass() {
    if (verifier.getVerifiedEnd() < log.getStartPosition()) {
      verifier = createVerifier(log.getStartPosition());
    }
    if (requestedPass > startedPass && !isPassRequested) {
      startPass();
    } else if (verifier.getReadPosition() < passEnd) {
      readChunk();
    } else if (log.getStartPosition() < cleaner.getDamageEnd()) {
      log.requireCommit();
      schedule(RETIREMENT_POLL_NANOS, this::continuePass);
    } else if (advanceToUnusedBlock()) {
      readUnusedChunk();
    } else {
      completedPass = startedPass;
      if (requestedPass > completedPass) {
        startPass();
      }
    }
  }

  /** Moves {@link #unusedPosition} to an unused block, and returns whether one remains. */
  private boolean advanceToUnusedBlock() {
    unusedPosition = Math.max(unusedPosition, segments.getFirst().start());
    if (unusedPosition >= log.getStartPosition()) {
      unusedPosition = Math.max(unusedPosition, log.getEndPosition());
    }
    return unusedPosition < unusedEnd;
  }

  private void readUnusedChunk() {
    Segment segment = segments.getOverlapping(unusedPosition, Long.MAX_VALUE).getFirst();
    if (segment.start() > unusedPosition) { // A start has found the previous segment missing.
      unusedPosition = segment.start();
      continuePass();
      return;
    }
    long from = unusedPosition;
    long limit = from < log.getStartPosition() ? log.getStartPosition() : unusedEnd;
    int length = startRead(Math.min(limit, segment.end()) - from);
    unusedPosition += length;
    disk.runInBackground(
        () -> {
          // A retired segment may be truncated, or have been recycled meanwhile.
          if (disk.getFileSize(segment.getFileName()) >= segment.getSize()) {
            disk.read(segment.getFileName(), from - segment.start(), buffer.slice(0, length));
          }
        },
        failure -> {
          if (failure == null) {
            finishRead(length);
          } else if (reportDamage(failure)) {
            zeroUnusedRange(segment, from, from + length);
          }
        });
  }

  /** Omits the blocks that a commit has taken since the read, which that commit overwrites. */
  private void zeroUnusedRange(Segment segment, long from, long to) {
    long start = to <= log.getStartPosition() ? from : Math.max(from, log.getEndPosition());
    if (start >= to || segment.start() < segments.getFirst().start()) {
      continuePass();
    } else if (!log.tryZeroRange(segment, start, to, () -> finishRead((int) (to - from)))) {
      schedule(RETIREMENT_POLL_NANOS, () -> zeroUnusedRange(segment, from, to));
    }
  }

  /** Returns the length of the next read. */
  private int startRead(long remainingBytes) {
    readStartNanos = eventLoop.getNanos();
    int maxLength = Math.min(buffer.capacity(), budget.getStepBytes() & -Disk.BLOCK_BYTES);
    return (int) Math.min(maxLength, remainingBytes);
  }

  private void readChunk() {
    int length = startRead(passEnd - verifier.getReadPosition());
    ByteBuffer chunk = buffer.slice(0, length).order(ByteOrder.LITTLE_ENDIAN);
    List<Disk.Write> parts = segments.split(verifier.getReadPosition(), chunk);
    List<Segment> files =
        segments.getOverlapping(verifier.getVerifiedEnd(), verifier.getReadPosition() + length);
    disk.runInBackground(
        () -> verifyChunk(chunk, parts, files), failure -> onChunkVerified(length, failure));
  }

  /** Runs on the background thread. */
  private void verifyChunk(ByteBuffer chunk, List<Disk.Write> parts, List<Segment> files) {
    parts.forEach(part -> disk.read(part.fileName(), part.offset(), part.data()));
    if (!verifier.verifyChunk(chunk)) {
      long position = verifier.getVerifiedEnd();
      String fileName =
          files.stream()
              .filter(segment -> segment.end() > position)
              .map(Segment::getFileName)
              .findFirst()
              .orElse("");
      throw new StorageException(
          "Corrupt commit: path=%s, position=%d".formatted(disk.getPath(fileName), position));
    }
  }

  /** A commit that was retired during the read may have been recycled, which is no damage. */
  private void onChunkVerified(int length, @Nullable Throwable failure) {
    if (failure != null && verifier.getVerifiedEnd() >= log.getStartPosition()) {
      Checkpoint end = log.findCheckpointAfter(verifier.getVerifiedEnd());
      log.markDamaged(verifier.getVerifiedEnd(), end.position());
      if (end.position() > cleaner.getDamageEnd() && reportDamage(failure)) {
        cleaner.retireDamage(end.position());
        log.requireCommit();
      }
      verifier = createVerifier(end.position());
    }
    finishRead(length);
  }

  private void finishRead(int length) {
    scrubbedBytes += length;
    Priority priority = isPassRequested ? Priority.SPARE_CAPACITY : Priority.MINIMUM;
    schedule(
        budget.finishStep(priority, length, eventLoop.getNanos() - readStartNanos, 0),
        this::continuePass);
  }

  /** Returns false if {@code failure} is not one of the disk, which stops the log. */
  private boolean reportDamage(Throwable failure) {
    if (!(failure instanceof StorageException)) {
      log.fail(failure);
      return false;
    }
    damageCount++;
    LOG.warn("Rewriting damaged data from memory; check the disk. {}", failure.getMessage());
    return true;
  }

  private CommitVerifier createVerifier(long position) {
    return new CommitVerifier(directory.getIdentity().logId(), position);
  }

  private void schedule(long delayNanos, Runnable task) {
    eventLoop.schedule(
        delayNanos,
        () -> {
          if (!log.isStopped()) {
            task.run();
          }
        });
  }
}
