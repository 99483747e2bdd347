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
 * <p>Invariants: a record takes a generation only from a complete read, and only before the caller
 * gets its answer. No vote on an earlier attempt counts. Another home may have applied that
 * attempt, so every failure is TIMEOUT.
 *
 * <p>Each round makes progress: a quorum has answered the write, so the read meets a home that has
 * stored the record or has another generation, and writes that home's version back.
 */
final class Restamper {
  /** The generation in which a record is written. */
  private enum Policy {
    CURRENT_GENERATION,
    OWN_GENERATION;

    boolean mayRestamp() {
      return this == CURRENT_GENERATION;
    }
  }

  /** A shorter pause is unlikely to cover a client's timeout and the reset that follows it. */
  private static final long MIN_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final int MAX_PAUSE_COUNT = 16;

  /**
   * The sockets in which requests waited during a pause are first read within this time after it.
   */
  private static final long BACKLOG_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Allows for the resolution of receive times, and for a difference between the clocks. */
  private static final long CLOCK_MARGIN_MILLIS = 2000;

  /** A long pause of this node. */
  private record Pause(long startUnixSeconds, long endNanos) {}

  private final Scheduler scheduler;
  private final PlainOperations operations;

  /** The latest pauses, oldest first. A connection's backlog can outlast several. */
  private final ArrayDeque<Pause> pauses = new ArrayDeque<>();

  Restamper(Scheduler scheduler, PlainOperations operations) {
    this.scheduler = scheduler;
    this.operations = operations;
  }

  void recordPause(long durationNanos) {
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
    return writeRecords(records, deadlineNanos, Policy.OWN_GENERATION);
  }

  private CompletableFuture<Outcome[]> writeRecords(
      RecordList records, long deadlineNanos, Policy policy) {
    return operations
        .write(records, deadlineNanos)
        .thenCompose(
            write -> resolveMismatches(write, policy).thenApply(unused -> write.getOutcomes()));
  }

  private CompletableFuture<Void> resolveMismatches(Request.Write write, Policy policy) {
    Mismatches mismatches = write.getMismatches();
    if (mismatches == null || isExpired(write)) {
      return CompletableFuture.allOf();
    }
    var keys = new RecordList();
    for (int index = 0; index < mismatches.records.size(); index++) {
      keys.addKey(mismatches.records.getKey(index));
    }
    return operations
        .read(keys, write.deadlineNanos)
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
      } else if (policy.mayRestamp()) {
        Records.setGeneration(
            records.getBuffer(), records.getOffset(index), read.records().getGeneration(index));
      }
      Outcome outcome = compareWithStored(records, read.records(), index);
      if (outcome == null) {
        outcome = applyTimestamp(records, read.records(), index);
      }
      if (outcome != null) {
        outcomes[mismatches.getRequestIndex(index)] = outcome;
      } else if (!isExpired(write)
          && !(policy.mayRestamp() && mayPrecedeReset(write, read.records(), index))
          && records.getGeneration(index) == read.records().getGeneration(index)) {
        undecided.add(index);
      }
    }
    read.records().release();
    int[] indexes = undecided.build().toArray();
    return writeRecords(records.copyRecords(indexes), write.deadlineNanos, policy)
        .thenAccept(
            results -> {
              for (int index = 0; index < indexes.length; index++) {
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
   * Judges a record that is above the stored version of a reset key by its {@link WriteTimestamp}.
   * Within a generation, a higher sequence is never produced earlier, so an earlier record is from
   * before the reset: SUPERSEDED. Any other gets its timestamp as the receive time, or the next
   * record of a lagging writer would be earlier than it.
   */
  private static @Nullable Outcome applyTimestamp(
      RecordList records, RecordList stored, int index) {
    WriteTimestamp timestamp = records.getTimestamp(index);
    if (timestamp == null || stored.getGeneration(index) == 0) {
      return null;
    } else if (timestamp.getUnixSeconds() < stored.getReceiveTime(index)) {
      timestamp.markBeforeReset();
      return Outcome.SUPERSEDED;
    }
    Records.setRestoredReceiveTime(
        records.getBuffer(), records.getOffset(index), timestamp.getUnixSeconds());
    return null;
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

  private boolean isExpired(Request request) {
    return scheduler.getNanos() - request.deadlineNanos >= 0;
  }
}
