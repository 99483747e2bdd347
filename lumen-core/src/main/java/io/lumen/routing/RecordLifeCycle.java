package io.lumen.routing;

import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.client.ScanPage;
import io.lumen.network.Scheduler;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Generations;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Partitions;
import io.lumen.protocol.Records;
import io.lumen.protocol.SilenceFilter;
import io.lumen.protocol.Status;
import io.lumen.protocol.WriterTimes;
import io.lumen.ring.ForcedEpoch;
import io.lumen.ring.Member;
import io.lumen.ring.PartitionRange;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Checks generations, deletes a key's current version and lists silent keys, by a {@link Router}'s
 * reads and writes. It has that router's threading rules. See journal/decisions/versions.md.
 */
public final class RecordLifeCycle {

  /** A delete without a version waits for an unresponsive home for this part of its timeout. */
  private static final int INSPECTION_TIMEOUT_DIVISOR = 10;

  /**
   * The result of {@link #deleteCurrent}.
   *
   * @param version the version that it read, up to which it deletes
   */
  public record Deletion(KeyVersion version, Outcome outcome) {}

  private final RouterEnvironment environment;
  private final Scheduler scheduler;
  private final long timeoutNanos;
  private final PlainOperations operations;

  RecordLifeCycle(RouterEnvironment environment, long timeoutNanos, PlainOperations operations) {
    this.environment = environment;
    this.timeoutNanos = timeoutNanos;
    this.operations = operations;
    scheduler = environment.scheduler();
  }

  /**
   * Checks that a record with these fields may be written now. A gateway calls it for each request,
   * so that an invalid one fails no other in its batch.
   *
   * @param writerTime may be {@link WriterTimes#NONE}
   * @throws IllegalArgumentException if one is too far ahead of the clock
   */
  public void checkWritable(long generation, long writerTime) {
    if (Records.needsTrailer(generation, writerTime)) {
      checkClock(generation, writerTime, environment.limitClock().getAsLong());
    }
  }

  /** Throws {@link IllegalArgumentException} if a field is too far ahead of {@code unixMillis}. */
  public static void checkClock(long generation, long writerTime, long unixMillis) {
    Generations.checkClock(generation, unixMillis);
    WriterTimes.checkClock(writerTime, unixMillis);
  }

  /** Throws {@link IllegalArgumentException} if a record is too far ahead of {@code unixMillis}. */
  public static void checkClock(RecordList records, long unixMillis) {
    for (int index = 0; index < records.size(); index++) {
      try {
        checkClock(records.getGeneration(index), records.getWriterTime(index), unixMillis);
      } catch (IllegalArgumentException e) {
        throw records.size() == 1
            ? e
            : new IllegalArgumentException("records[%d]: %s".formatted(index, e.getMessage()), e);
      }
    }
  }

  /** Returns whether one of the records has a field that {@link #checkClock} may refuse. */
  public static boolean hasClockFields(RecordList records) {
    ByteBuffer buffer = records.getBuffer();
    for (int index = 0; index < records.size(); index++) {
      if (Records.hasGenerationTrailer(buffer.getInt(records.getOffset(index)))) {
        return true;
      }
    }
    return false;
  }

  /** Starts {@code write} if the records may be written. A delay would let later writes pass it. */
  <T> CompletableFuture<T> runIfWritable(RecordList records, Supplier<CompletableFuture<T>> write) {
    try {
      if (hasClockFields(records)) {
        checkClock(records, environment.limitClock().getAsLong());
      }
    } catch (IllegalArgumentException e) {
      return CompletableFuture.failedFuture(e);
    }
    return write.get();
  }

  /**
   * Makes all outcomes UNAVAILABLE if the router has refused records that had passed an earlier
   * check: the clock was set back since. None of them was sent, but other parts of the caller's
   * request may be saved. Any other failure is thrown.
   */
  public static Outcome[] refuseWrites(Throwable failure, Outcome[] outcomes) {
    Throwable cause = LumenException.unwrap(failure);
    if (!(cause instanceof IllegalArgumentException)) {
      throw new CompletionException(cause);
    }
    Arrays.fill(outcomes, Outcome.UNAVAILABLE);
    return outcomes;
  }

  /**
   * Deletes up to the highest version that a reachable home holds, which includes a write that
   * timed out there. A key that has no sequence is SAVED, with no write. The future fails with
   * {@link LumenException} if the read does, and with {@link LifeCycleException} if a recovery may
   * have lost a higher version; nothing was written then.
   */
  public CompletableFuture<Deletion> deleteCurrent(byte[] key) {
    long deadlineNanos = scheduler.getNanos() + timeoutNanos;
    CompletableFuture<List<KeyVersion>> homeVersions =
        new Locator(environment, key, deadlineNanos)
            .inspectVersions(timeoutNanos / INSPECTION_TIMEOUT_DIVISOR);
    return operations
        .read(new RecordList().addKey(key), deadlineNanos)
        .thenApply(read -> read.getVersion(0))
        .thenCompose(
            current ->
                homeVersions.thenCompose(
                    versions -> {
                      checkNotRecovered(key);
                      return deleteHighest(key, current, versions, deadlineNanos);
                    }));
  }

  /**
   * A lost directory may return at any time with a saved version that no home knows. The final
   * epoch of a recovery changes each partition that has lost a home. Call it after a read of {@code
   * key}, whose fence has made the ring current.
   */
  private void checkNotRecovered(byte[] key) {
    Ring ring = Objects.requireNonNull(environment.directory().getRing());
    ReplicaSet set = ring.getReplicaSet(Partitions.compute(key));
    for (ForcedEpoch end : ring.getMetadata().forcedEpochs()) {
      if (end.isRecoveryEnd() && set.hasChangedSince(end.parentEpoch())) {
        throw new LifeCycleException(
            "the recovery of epoch %d may have lost a higher version of this key, which would return with its data directory; state the version to delete, or reset the key"
                .formatted(end.parentEpoch()));
      }
    }
  }

  /** A home's reset marker is ignored: it removes only readings, and may never reach a quorum. */
  private CompletableFuture<Deletion> deleteHighest(
      byte[] key, KeyVersion current, List<KeyVersion> homeVersions, long deadlineNanos) {
    KeyVersion highest =
        homeVersions.stream()
            .filter(version -> version.sequence() != Records.ABSENT)
            .reduce(current, BinaryOperator.maxBy(Comparator.naturalOrder()));
    if (highest.sequence() == Records.ABSENT) {
      return CompletableFuture.completedFuture(new Deletion(highest, Outcome.SAVED));
    }
    return operations
        .write(
            new RecordList().addDeletion(key, highest.generation(), highest.sequence()),
            deadlineNanos)
        .thenApply(outcomes -> new Deletion(highest, outcomes[0]));
  }

  /**
   * Tells the homes that a client's {@link #deleteCurrent} has found no sequence, so that they
   * check its role and log the delete as they would with a write. The future has the reason for a
   * refusal, or null. It fails with {@link LumenException} if no home answers by the deadline of
   * the delete, which began at {@code startNanos}.
   */
  public CompletableFuture<@Nullable String> reportAbsentDelete(byte[] key, long startNanos) {
    var refusalReason = new CompletableFuture<@Nullable String>();
    Ring ring = Objects.requireNonNull(environment.directory().getRing());
    for (Member home : ring.getReplicaSet(Partitions.compute(key)).homes()) {
      environment
          .links()
          .call(
              home.diskId(),
              FrameType.DELETE_ABSENT,
              ByteBuffer.wrap(key),
              (unused, reply) -> {
                if (reply != null) {
                  refusalReason.complete(reply.status() == Status.OK ? null : reply.decodeText());
                }
              });
    }
    scheduler.schedule(
        Math.max(0, startNanos + timeoutNanos - scheduler.getNanos()),
        () -> refusalReason.completeExceptionally(new LumenException(Outcome.TIMEOUT)));
    return refusalReason;
  }

  /** Returns the outcome of a reset whose marker got {@code markerOutcome}. */
  public static Outcome convertResetOutcome(Outcome markerOutcome) {
    return markerOutcome == Outcome.SUPERSEDED ? Outcome.SAVED : markerOutcome;
  }

  /**
   * Lists about {@code count} silent keys, with the cursors and guarantees of {@link Router#scan}.
   * The page's records have no values.
   *
   * @throws IllegalArgumentException if an argument is out of range
   */
  public CompletableFuture<ScanPage> scanSilent(
      long cursor, PartitionRange partitions, int count, SilenceFilter filter) {
    KeyListing.checkScanArguments(cursor, partitions, count);
    long from = cursor == 0 ? partitions.getStartPosition() : cursor;
    return new SilentScan(scheduler, operations, timeoutNanos, filter, partitions.getEndPosition())
        .listFrom(from, count, cursor == 0);
  }
}
