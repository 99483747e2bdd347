package io.lumen.routing;

import io.lumen.client.RecordList;
import io.lumen.network.Scheduler;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import io.lumen.protocol.WriteTimestamp;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides the records of a write that a home answered with a generation mismatch. See
 * journal/life-cycle.md.
 *
 * <p>Invariants: a record takes a generation and its reset time only from a complete read, and only
 * before the caller gets its answer. No vote on an earlier attempt counts. Another home may have
 * applied that attempt, so every failure is TIMEOUT.
 *
 * <p>Each round makes progress: a quorum has answered the write, so the read meets a home that has
 * stored the record or has another generation, and writes that home's version back.
 */
final class Restamper {
  /** The generation in which a record is written. */
  private enum Policy {
    CURRENT_GENERATION,
    /** Its own. It is a CONFLICT if {@link RestorePlan#isRestoredVersionUnordered}. */
    RESTORED_GENERATION,
    OWN_GENERATION;

    boolean mayRestamp() {
      return this == CURRENT_GENERATION;
    }
  }

  /** A write that arrives less than this after a reset time may be taken for an earlier one. */
  static final long MAX_ROUNDING_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** A shorter pause is unlikely to cover a client's timeout and the reset that follows it. */
  private static final long MIN_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final int MAX_PAUSE_COUNT = 16;

  /**
   * The sockets in which requests waited during a pause are first read within this time after it.
   */
  private static final long BACKLOG_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Allows for the resolution of receive times, and for a difference between the clocks. */
  private static final long CLOCK_MARGIN_MILLIS = 2000;

  /** A pause of 0.5 s delays a tick of the default profile by this much. */
  private static final long MIN_STALL_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  /** A long pause of this node. */
  private record Pause(long startUnixSeconds, long endNanos) {}

  /**
   * An interval without a tick, too short for a {@link Pause}, but long enough to delay a write.
   */
  private record Stall(long startNanos, long endNanos) {}

  private final Scheduler scheduler;
  private final PlainOperations operations;

  /** The latest pauses, oldest first. A connection's backlog can outlast several. */
  private final ArrayDeque<Pause> pauses = new ArrayDeque<>();

  /** The latest stalls, oldest first. They are more frequent, and must not displace a pause. */
  private final ArrayDeque<Stall> stalls = new ArrayDeque<>();

  /** Whether the latest stall lasts until the next tick, by which its sockets have been polled. */
  private boolean isStallOpen;

  Restamper(Scheduler scheduler, PlainOperations operations) {
    this.scheduler = scheduler;
    this.operations = operations;
  }

  void recordTick(long intervalNanos, long lagNanos) {
    long nowNanos = scheduler.getNanos();
    if (isStallOpen) {
      stalls.addLast(new Stall(stalls.removeLast().startNanos(), nowNanos));
    }
    isStallOpen = lagNanos >= MIN_STALL_LAG_NANOS && lagNanos < MIN_PAUSE_NANOS;
    if (isStallOpen) {
      stalls.addLast(new Stall(nowNanos - lagNanos - intervalNanos, nowNanos));
      if (stalls.size() > MAX_PAUSE_COUNT) {
        stalls.removeFirst();
      }
    }
    recordPause(lagNanos);
  }

  private void recordPause(long durationNanos) {
    if (durationNanos >= MIN_PAUSE_NANOS) {
      long nowNanos = scheduler.getNanos();
      long startMillis = scheduler.getUnixMillis() - TimeUnit.NANOSECONDS.toMillis(durationNanos);
      long startSeconds = (startMillis - CLOCK_MARGIN_MILLIS) / 1000;
      Pause pause = pauses.peekLast();
      if (pause != null && nowNanos - durationNanos - pause.endNanos() < BACKLOG_NANOS) {
        startSeconds = pause.startUnixSeconds(); // That pause's requests may still be unread.
      }
      pauses.addLast(new Pause(startSeconds, nowNanos));
      if (pauses.size() > MAX_PAUSE_COUNT) {
        pauses.removeFirst();
      }
    }
  }

  /**
   * Gives each mismatched record of a finished write its outcome in the key's current generation.
   */
  CompletableFuture<Void> restampRecords(Request.Write write) {
    return resolveMismatches(write, Policy.CURRENT_GENERATION);
  }

  /** Writes records that keep their generation. One that a reset has passed is SUPERSEDED. */
  CompletableFuture<Outcome[]> writeUnchanged(RecordList records, long deadlineNanos) {
    return writeRecords(records, null, deadlineNanos, Policy.OWN_GENERATION)
        .thenApply(Request.Write::getOutcomes);
  }

  /** As {@link #writeUnchanged}, for versions of a cluster that may have counted fewer resets. */
  CompletableFuture<Outcome[]> writeRestored(RecordList versions, long deadlineNanos) {
    return writeRecords(versions, null, deadlineNanos, Policy.RESTORED_GENERATION)
        .thenApply(Request.Write::getOutcomes);
  }

  /** A rewrite has the arrival time of {@code previous}. */
  private CompletableFuture<Request.Write> writeRecords(
      RecordList records, Request.@Nullable Write previous, long deadlineNanos, Policy policy) {
    return operations
        .write(records, deadlineNanos)
        .thenCompose(
            write -> {
              if (previous != null) {
                write.copyArrival(previous);
              }
              return resolveMismatches(write, policy).thenApply(unused -> write);
            });
  }

  private CompletableFuture<Void> resolveMismatches(Request.Write write, Policy policy) {
    Mismatches mismatches = write.getMismatches();
    if (mismatches == null || isExpired(write)) {
      return CompletableFuture.allOf();
    }
    return operations
        .readForComparison(mismatches.records, write.deadlineNanos)
        .thenCompose(read -> rewriteUndecided(write, mismatches, read, policy));
  }

  private CompletableFuture<Void> rewriteUndecided(
      Request.Write write, Mismatches mismatches, ReadResult read, Policy policy) {
    Outcome[] outcomes = write.getOutcomes();
    RecordList records = mismatches.records;
    IntStream.Builder undecided = IntStream.builder();
    for (int index = 0; index < records.size(); index++) {
      if (read.failures().containsKey(index)) {
        continue;
      } else if (policy == Policy.RESTORED_GENERATION
          && RestorePlan.isRestoredVersionUnordered(records, read.records(), index)) {
        outcomes[mismatches.getRequestIndex(index)] = Outcome.CONFLICT;
        continue;
      } else if (policy.mayRestamp()) {
        Records.setGeneration(
            records.getBuffer(), records.getOffset(index), read.records().getGeneration(index));
        write.setGeneration(mismatches.getRequestIndex(index), records.getGeneration(index));
      }
      Outcome outcome = compareWithStored(records, read.records(), index);
      if ((outcome == null || outcome == Outcome.CONFLICT)
          && applyTimestamp(records, read.records(), index)) {
        outcome = Outcome.SUPERSEDED;
      }
      if (outcome != null) {
        outcomes[mismatches.getRequestIndex(index)] = outcome;
      } else if (!isExpired(write)
          && !(policy.mayRestamp() && mayPrecedeReset(write, read.records(), index))
          && !wasPendingAtReset(
              write.resolveArrivalNanos(records, index), read.records().getResetMillis(index))
          && records.getGeneration(index) == read.records().getGeneration(index)) {
        undecided.add(index);
      }
    }
    int[] indexes = undecided.build().toArray();
    RecordList rewritten = records.copyWithResetTimes(indexes, read.records()::getResetId);
    read.records().release();
    return writeRecords(rewritten, write, write.deadlineNanos, policy)
        .thenAccept(
            rewrite -> {
              Outcome[] results = rewrite.getOutcomes();
              for (int index = 0; index < indexes.length; index++) {
                if (rewrite.isMismatch(index)) {
                  write.setGeneration(
                      mismatches.getRequestIndex(indexes[index]), rewrite.getGeneration(index));
                }
                if (!results[index].isRefusal()) {
                  outcomes[mismatches.getRequestIndex(indexes[index])] = results[index];
                }
              }
            });
  }

  /** Returns the outcome that the version on a quorum implies, or null if that version is lower. */
  private static @Nullable Outcome compareWithStored(
      RecordList records, RecordList stored, int index) {
    ByteBuffer buffer = records.getBuffer();
    int offset = records.getOffset(index);
    int order =
        Records.compareIgnoringValues(buffer, offset, stored.getBuffer(), stored.getOffset(index));
    if (order != 0) {
      return order < 0 ? Outcome.SUPERSEDED : null;
    }
    boolean isDuplicate =
        Records.isDuplicate(buffer, offset, stored.getBuffer(), stored.getOffset(index));
    return isDuplicate ? Outcome.SAVED : Outcome.CONFLICT;
  }

  /**
   * Returns whether the {@link WriteTimestamp} supersedes a record that is above, or conflicts
   * with, the stored version: it does if it is earlier than the key's reset time.
   */
  private static boolean applyTimestamp(RecordList records, RecordList stored, int index) {
    WriteTimestamp timestamp = records.getTimestamp(index);
    if (timestamp == null || timestamp.getUnixMillis() >= stored.getResetMillis(index)) {
      return false;
    }
    timestamp.markBeforeReset();
    return true;
  }

  /**
   * Returns whether the write may have waited in a socket of this node, while its client gave up
   * and the key was reset. It then stays TIMEOUT, and only a client that still needs it repeats it.
   */
  private boolean mayPrecedeReset(Request.Write write, RecordList stored, int index) {
    for (Pause pause : pauses) {
      if (write.arrivalNanos - pause.endNanos() < BACKLOG_NANOS) {
        return stored.getGeneration(index) > 0
            && stored.getReceiveTime(index) >= pause.startUnixSeconds();
      }
    }
    return false;
  }

  /**
   * Returns whether the key was reset while the write was queued or being retried. It then stays
   * TIMEOUT. Clocks that differ by any amount affect only the writes pending at one instant.
   */
  boolean wasPendingAtReset(long arrivalNanos, long resetMillis) {
    long resetAgeMillis = scheduler.getUnixMillis() - resetMillis;
    long writeAgeMillis = TimeUnit.NANOSECONDS.toMillis(scheduler.getNanos() - arrivalNanos);
    // The rounding may include a write just after the reset, but omits none from before it.
    return resetAgeMillis >= 0
        && (writeAgeMillis + 1 >= resetAgeMillis
            || mayHaveBeenUnreadAtReset(arrivalNanos, resetAgeMillis));
  }

  /** {@code arrivalNanos} omits the time in a socket while the event loop was stalled. */
  private boolean mayHaveBeenUnreadAtReset(long arrivalNanos, long resetAgeMillis) {
    long resetNanos = scheduler.getNanos() - TimeUnit.MILLISECONDS.toNanos(resetAgeMillis);
    for (Stall stall : stalls) {
      boolean isOpen = isStallOpen && stall.equals(stalls.getLast());
      if (resetNanos - stall.startNanos() >= 0 && (isOpen || resetNanos - stall.endNanos() <= 0)) {
        return arrivalNanos - stall.endNanos() < BACKLOG_NANOS;
      }
    }
    return false;
  }

  private boolean isExpired(Request request) {
    return scheduler.getNanos() - request.deadlineNanos >= 0;
  }
}
