package io.lumen.storage;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.network.Scheduler;
import io.lumen.storage.Segments.Segment;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes deleted values from the log's files. See journal/decisions/erasure.md.
 *
 * <p>A round takes the end of the log as its boundary, and has the cleaner retire everything before
 * it. Those bytes remain in retired segments, and in recycled ones ahead of the log, so the round
 * then overwrites both with zeros. Under steady load, ordinary writes have already done all of
 * that.
 *
 * <p>Invariant: a request is durable with the commit that caused it, and stays so until a round
 * that began after it is complete. A request therefore waits for two rounds at most.
 */
final class LogEraser {
  private static final Logger LOG = LoggerFactory.getLogger(LogEraser.class);
  private static final String METADATA_KEY = "erasure";
  private static final byte[] PENDING = {1};
  private static final byte[] COMPLETE = {0};

  /** Two rounds, and the repair that brings a tombstone, fit in the promised 10 minutes. */
  private static final long RETIREMENT_NANOS = SECONDS.toNanos(150);

  private static final long ZEROING_NANOS = SECONDS.toNanos(45);
  private static final long POLL_NANOS = SECONDS.toNanos(1);
  private static final int STEP_BYTES = 1 << 20;

  private final CommitLog log;
  private final LogCleaner cleaner;
  private final Segments segments;
  private final MetadataTable metadata;
  private final Scheduler eventLoop;
  private boolean isRunning;
  private boolean isRequested;

  /** The files hold only zeros before this position. */
  private long zeroedRetiredEnd;

  /** The files hold only zeros from the end of the log up to this position. */
  private long zeroedAheadEnd;

  LogEraser(
      CommitLog log,
      LogCleaner cleaner,
      Segments segments,
      MetadataTable metadata,
      Scheduler eventLoop) {
    this.log = log;
    this.cleaner = cleaner;
    this.segments = segments;
    this.metadata = metadata;
    this.eventLoop = eventLoop;
  }

  boolean isRunning() {
    return isRunning;
  }

  /** Repeats the request that an earlier run left unfinished, if there is one. */
  void resumeErasure() {
    if (Arrays.equals(metadata.get(METADATA_KEY), PENDING)) {
      requestErasure();
    }
  }

  /** Asks for the erasure of every logged version that is no longer in the table. */
  void requestErasure() {
    isRequested = true;
    if (!isRunning) {
      isRunning = true;
      metadata.put(METADATA_KEY, PENDING);
      scheduleStep(POLL_NANOS, this::startRound);
    }
  }

  private void startRound() {
    isRunning = isRequested;
    isRequested = false;
    long commit = log.getOpenCommit();
    metadata.put(METADATA_KEY, isRunning ? PENDING : COMPLETE);
    log.requireCommit();
    if (isRunning) {
      retireThrough(commit);
    }
  }

  private void retireThrough(long commit) {
    if (log.getDurableCommit() < commit) {
      scheduleStep(POLL_NANOS, () -> retireThrough(commit));
      return;
    }
    long boundary = log.findCheckpointAfter(log.getDurableEnd() - 1).position();
    cleaner.retireWithin(boundary, RETIREMENT_NANOS);
    new Round(boundary).runStep();
  }

  private void scheduleStep(long delayNanos, Runnable step) {
    eventLoop.schedule(
        delayNanos,
        () -> {
          if (!log.isStopped()) {
            step.run();
          }
        });
  }

  private final class Round {
    private final long boundary;
    private final long startNanos = eventLoop.getNanos();

    /** No segment from this position on has, or will get, content from before the boundary. */
    private long staleEnd = Long.MAX_VALUE;

    private long zeroedBytes;

    Round(long boundary) {
      this.boundary = boundary;
    }

    void runStep() {
      long retiredFrom = Math.max(zeroedRetiredEnd, segments.getFirst().start());
      long aheadFrom = Math.max(zeroedAheadEnd, log.getEndPosition());
      if (retiredFrom >= boundary) {
        staleEnd = Math.min(staleEnd, segments.getEnd());
      }
      long elapsedNanos = eventLoop.getNanos() - startNanos;
      if (elapsedNanos < RETIREMENT_NANOS || log.getStartPosition() < boundary) {
        scheduleStep(POLL_NANOS, this::runStep);
      } else if (retiredFrom < boundary) {
        zeroNextPart(retiredFrom, boundary, end -> zeroedRetiredEnd = end);
      } else if (hasStaleContentAt(aheadFrom)) {
        zeroNextPart(aheadFrom, staleEnd, end -> zeroedAheadEnd = end);
      } else {
        LOG.info(
            "Erased the deleted values from the log: seconds={}, zeroedBytes={}",
            NANOSECONDS.toSeconds(elapsedNanos),
            zeroedBytes);
        startRound();
      }
    }

    private boolean hasStaleContentAt(long position) {
      return position < staleEnd;
    }

    private void zeroNextPart(long from, long to, LongConsumer progress) {
      Segment segment = segments.getOverlapping(from, to).stream().findFirst().orElse(null);
      if (segment == null) { // A damaged directory lacks these segments.
        progress.accept(to);
        scheduleStep(0, this::runStep);
        return;
      }
      long start = Math.max(from, segment.start());
      long end = Math.min(Math.min(to, segment.end()), start + STEP_BYTES);
      long intervalNanos =
          (long) ((double) ZEROING_NANOS * (end - start) / segments.getTotalBytes());
      long nextStepNanos = eventLoop.getNanos() + intervalNanos;
      Runnable completion =
          () -> {
            zeroedBytes += end - start;
            progress.accept(end);
            scheduleStep(Math.max(0, nextStepNanos - eventLoop.getNanos()), this::runStep);
          };
      if (!log.tryZeroRange(segment, start, end, completion)) {
        scheduleStep(POLL_NANOS / 100, this::runStep);
      }
    }
  }
}
