package io.lumen.storage;

import io.lumen.storage.Identity.LogRange;
import io.lumen.storage.Segments.Segment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the live commits of the log, and its damage.
 *
 * <p>The last valid commit ends the log and names its start. A commit is written only after the
 * previous one is durable, so whatever is invalid before a valid header is damage. Only the commit
 * after the last valid one can be a torn tail.
 */
final class LogRecovery {
  private final ReadableDisk disk;
  private final StorageConfig config;
  private final BiConsumer<CommitHeader, ByteBuffer> commitConsumer;
  private final Segments segments;
  private final Checkpoints checkpoints;
  private final List<LogRange> damage = new ArrayList<>();

  /** The valid headers beyond the end of the log, each of which proves the loss of a commit. */
  private final List<CommitHeader> laterHeaders = new ArrayList<>();

  private @Nullable CommitHeader lastCommit;
  private long logId;

  /** {@code commitConsumer} receives each live commit and its payload, in log order. */
  LogRecovery(
      ReadableDisk disk,
      StorageConfig config,
      BiConsumer<CommitHeader, ByteBuffer> commitConsumer) {
    this.disk = disk;
    this.config = config;
    this.commitConsumer = commitConsumer;
    segments = new Segments(disk.listFiles());
    checkpoints = new Checkpoints(config, segments.getTotalBytes());
  }

  Segments getSegments() {
    return segments;
  }

  Checkpoints getCheckpoints() {
    return checkpoints;
  }

  List<LogRange> getDamage() {
    return damage;
  }

  long getLogId() {
    return logId;
  }

  long getCommit() {
    return lastCommit == null ? 0 : lastCommit.commit();
  }

  /** Returns the format in which the log continues. */
  int getFormatVersion() {
    return Math.max(
        CommitHeader.UNCONVERTED_FORMAT, lastCommit == null ? 0 : lastCommit.formatVersion());
  }

  long getStartPosition() {
    return lastCommit == null ? 0 : lastCommit.startPosition();
  }

  long getEndPosition() {
    return lastCommit == null ? 0 : lastCommit.getEndPosition();
  }

  /** Applies every readable live commit. It changes no file. */
  void replay(long expectedLogId) {
    try (LogReader reader = new LogReader(disk, segments, config, expectedLogId)) {
      lastCommit = reader.findLastCommit(laterHeaders);
      logId = lastCommit == null ? expectedLogId : lastCommit.logId();
      laterHeaders.removeIf(
          header -> header.logId() != logId || header.position() <= getEndPosition());
      for (long position = getStartPosition(); position < getEndPosition(); ) {
        CommitHeader header = reader.findNextCommit(position, getEndPosition());
        if (header == null) {
          throw new StorageException(
              "The log changed between two reads: path=%s, position=%d"
                  .formatted(disk.getPath(""), position));
        }
        if (header.position() > position) {
          damage.add(new LogRange(position, header.position()));
        }
        commitConsumer.accept(header, reader.getPayload());
        checkpoints.add(header);
        position = header.getEndPosition();
      }
    }
  }

  /**
   * Describes a loss of commits that {@code knownDamage} does not cover, or returns null.
   *
   * @param cleanStopCommit the commit that a clean stop recorded as durable, or 0
   */
  @Nullable String findNewDamage(List<LogRange> knownDamage, long cleanStopCommit) {
    for (LogRange range : damage) {
      if (knownDamage.stream().noneMatch(known -> known.contains(range))) {
        List<Segment> damaged = segments.getOverlapping(range.from(), range.to());
        return "Corrupt or missing commits: path=%s, fromPosition=%d, toPosition=%d"
            .formatted(
                disk.getPath(damaged.isEmpty() ? "" : damaged.getFirst().getFileName()),
                range.from(),
                range.to());
      }
    }
    long contiguousEnd = getContiguousEnd();
    boolean hasUnwrittenSegment =
        !segments.isEmpty() && segments.getWritableEnd() >= getEndPosition();
    if (!hasUnwrittenSegment || contiguousEnd != segments.getEnd()) {
      String fileName = new Segment(contiguousEnd, contiguousEnd).getFileName();
      return "Missing segment, or the one before it is truncated: path=" + disk.getPath(fileName);
    }
    long durableCommit =
        Math.max(
            cleanStopCommit, laterHeaders.isEmpty() ? 0 : laterHeaders.getFirst().commit() - 1);
    if (durableCommit > getCommit()) {
      return "Corrupt commits at the end of the log: path=%s, lastValidCommit=%d, durableCommit=%d"
          .formatted(
              disk.getPath(getSegmentAt(getEndPosition()).getFileName()),
              getCommit(),
              durableCommit);
    }
    return null;
  }

  private Segment getSegmentAt(long position) {
    return segments.getOverlapping(position, position + 1).getFirst();
  }

  /**
   * Makes the last commit durable, erases the headers of lost commits, and deletes the segments
   * that appending could not reach.
   */
  void prepareForAppending(Disk writableDisk) {
    for (CommitHeader header : laterHeaders) {
      Segment segment = getSegmentAt(header.position());
      writableDisk.zeroRange(
          segment.getFileName(), header.position() - segment.start(), Disk.BLOCK_BYTES);
    }
    long contiguousEnd = getContiguousEnd();
    for (Segment segment : segments.getAll().reversed()) {
      if (segment.start() >= contiguousEnd) {
        writableDisk.deleteFile(segment.getFileName());
        segments.remove(segment);
      }
    }
    // A full disk takes overwrites only into allocated blocks.
    segments
        .getOverlapping(0, Long.MAX_VALUE)
        .forEach(it -> writableDisk.allocateHoles(it.getFileName()));
    if (lastCommit != null) {
      for (Segment segment : segments.getOverlapping(lastCommit.position(), getEndPosition())) {
        writableDisk.syncFile(segment.getFileName());
      }
    }
  }

  /** Returns the end of the segments that follow the last commit without a gap. */
  private long getContiguousEnd() {
    long end = getEndPosition();
    for (Segment segment : segments.getOverlapping(end, Long.MAX_VALUE)) {
      if (segment.start() <= end) {
        end = segment.end();
      }
    }
    return end;
  }
}
