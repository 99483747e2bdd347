package io.lumen.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.client.ScanPage;
import io.lumen.network.Scheduler;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Partitions;
import io.lumen.protocol.Records;
import io.lumen.protocol.Role;
import io.lumen.protocol.SilenceFilter;
import io.lumen.protocol.Status;
import io.lumen.protocol.Versions;
import io.lumen.ring.Member;
import io.lumen.ring.PartitionRange;
import io.lumen.ring.Ring;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/**
 * Deletes, resets and restores records, and lists silent keys, by a {@link Router}'s plain reads
 * and writes. It has that router's threading rules. See journal/life-cycle.md.
 *
 * <p>Invariant: a default sequence or a new generation comes from a complete read, and the version
 * that is built from it is never restamped.
 *
 * <p>A future fails with {@link LifeCycleException} below {@link Versions#LIFE_CYCLE_LEVEL}.
 */
public final class RecordLifeCycle {
  /** A client whose ring lacks the feature level waits this long for a newer one. */
  private static final long REFRESH_TIMEOUT_NANOS = MILLISECONDS.toNanos(500);

  private final RouterEnvironment environment;
  private final Scheduler scheduler;
  private final long timeoutNanos;
  private final PlainOperations operations;
  private final Restamper restamper;

  RecordLifeCycle(RouterEnvironment environment, long timeoutNanos, PlainOperations operations) {
    this.environment = environment;
    this.timeoutNanos = timeoutNanos;
    this.operations = operations;
    scheduler = environment.scheduler();
    restamper = new Restamper(scheduler, operations);
  }

  Restamper getRestamper() {
    return restamper;
  }

  /** Returns whether the newest known ring permits the operations of this class. */
  public boolean isSupported() {
    return getFeatureLevel() >= Versions.LIFE_CYCLE_LEVEL;
  }

  /**
   * Starts {@code operation} if the feature level permits tombstones: at once, if that is known.
   */
  public <T> CompletableFuture<T> runIfSupported(Supplier<CompletableFuture<T>> operation) {
    if (isSupported() || environment.directory().getRing() == null) {
      return operation.get(); // Without a ring, it ends as UNAVAILABLE.
    }
    var refreshed = new CompletableFuture<Boolean>();
    environment.directory().requestRefresh(null);
    scheduler.schedule(REFRESH_TIMEOUT_NANOS, () -> refreshed.complete(isSupported()));
    return refreshed.thenCompose(
        isSupported -> {
          if (!isSupported) {
            throw new LifeCycleException(Versions.describeMissingLifeCycle(getFeatureLevel()));
          }
          return operation.get();
        });
  }

  /** Deletes the current reading of {@code key}. A key that has none is SAVED, with no write. */
  public CompletableFuture<Outcome> deleteCurrent(byte[] key) {
    return replaceCurrent(
        key,
        (generation, sequence) ->
            sequence == Records.ABSENT
                ? new RecordList()
                : new RecordList().addTombstone(key, generation, sequence));
  }

  /** Starts the next generation of {@code key}. The caller has checked the admin role. */
  public CompletableFuture<Outcome> resetKey(byte[] key) {
    return replaceCurrent(key, (generation, sequence) -> createResetMarker(key, generation))
        // A higher version is in the marker's generation or a later one.
        .thenApply(outcome -> outcome.isAcknowledged() ? Outcome.SAVED : outcome);
  }

  /**
   * As {@link #resetKey}, for a client. A node refuses a whole frame that has a forbidden marker,
   * so this asks for the role first, and the client's other writes are not affected.
   */
  public CompletableFuture<Outcome> resetKeyAsAdmin(byte[] key) {
    return runIfSupported(() -> fetchRole(Partitions.compute(key)))
        .thenCompose(
            role -> {
              if (!role.includes(Role.ADMIN)) {
                throw new LifeCycleException(
                    "a reset requires the role ADMIN, but the token has the role " + role);
              }
              return resetKey(key);
            });
  }

  private static RecordList createResetMarker(byte[] key, int currentGeneration) {
    if (currentGeneration == Records.MAX_GENERATION) {
      throw new LifeCycleException(
          "the key has been reset %d times, which is the limit; use another key"
              .formatted(currentGeneration));
    }
    return new RecordList().addTombstone(key, currentGeneration + 1, Records.ABSENT);
  }

  /**
   * Reads {@code key}, and writes what {@code replacement} builds from its generation and sequence.
   */
  private CompletableFuture<Outcome> replaceCurrent(
      byte[] key, BiFunction<Integer, Long, RecordList> replacement) {
    RecordList keys = new RecordList().addKey(key);
    long deadlineNanos = scheduler.getNanos() + timeoutNanos;
    return runIfSupported(() -> operations.read(keys, deadlineNanos))
        .thenCompose(
            read -> {
              LumenException failure = read.findFailure(0, 1);
              if (failure != null) {
                return CompletableFuture.completedFuture(failure.getOutcome());
              }
              RecordList current = read.records();
              return restamper
                  .writeUnchanged(
                      replacement.apply(current.getGeneration(0), current.getSequence(0)),
                      deadlineNanos)
                  .thenApply(outcomes -> outcomes.length == 0 ? Outcome.SAVED : outcomes[0]);
            });
  }

  /**
   * Writes exported versions, in the generations of a {@link RestorePlan}. Only a reset marker
   * raises a home's generation, so one precedes each version above generation 0; that needs the
   * admin role. A refused version whose marker may be stored gets TIMEOUT, because a refusal
   * applies nothing.
   */
  public CompletableFuture<Outcome[]> restoreVersions(RecordList versions) {
    RecordList keys = RestorePlan.listKeys(versions);
    long deadlineNanos = scheduler.getNanos() + timeoutNanos;
    if (keys.size() == 0 && !versions.hasDeletion()) {
      return restamper.writeUnchanged(versions, deadlineNanos);
    }
    return runIfSupported(() -> operations.read(keys, deadlineNanos))
        .thenCompose(
            current -> {
              var plan = new RestorePlan(versions, current);
              return writeAfterMarkers(plan.getVersionsToWrite(), deadlineNanos)
                  .thenApply(plan::mergeOutcomes);
            });
  }

  private CompletableFuture<Outcome[]> writeAfterMarkers(RecordList versions, long deadlineNanos) {
    var markers = new RecordList();
    for (int index = 0; index < versions.size(); index++) {
      int generation = versions.getGeneration(index);
      if (generation > 0) {
        markers.addTombstone(versions.getKey(index), generation, Records.ABSENT);
        // The reset was no later than the version, and a marker's time is that of its reset.
        Records.setRestoredReceiveTime(
            markers.getBuffer(),
            markers.getOffset(markers.size() - 1),
            versions.getReceiveTime(index));
      }
    }
    return operations
        .write(markers, deadlineNanos)
        .thenCompose(
            markerWrite ->
                restamper
                    .writeUnchanged(versions, deadlineNanos)
                    .thenApply(
                        outcomes ->
                            mergeMarkerOutcomes(versions, markerWrite.getOutcomes(), outcomes)));
  }

  private static Outcome[] mergeMarkerOutcomes(
      RecordList versions, Outcome[] markerOutcomes, Outcome[] outcomes) {
    int markerIndex = 0;
    for (int index = 0; index < versions.size(); index++) {
      if (versions.getGeneration(index) > 0) {
        if (outcomes[index].isRefusal() && !markerOutcomes[markerIndex].isRefusal()) {
          outcomes[index] = Outcome.TIMEOUT;
        }
        markerIndex++;
      }
    }
    return outcomes;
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
    return runIfSupported(
        () ->
            new SilentScan(scheduler, operations, timeoutNanos, filter, partitions.getEndPosition())
                .listFrom(from, count));
  }

  /** Returns the role that the nodes grant this process, as the first of some homes reports it. */
  public CompletableFuture<Role> fetchRole(int partition) {
    var role = new CompletableFuture<Role>();
    Ring ring = environment.directory().getRing();
    for (Member home : ring == null ? List.<Member>of() : ring.getReplicaSet(partition).homes()) {
      environment
          .links()
          .call(
              home.diskId(),
              FrameType.GET_ROLE,
              Frame.EMPTY_BODY,
              (link, reply) -> {
                if (reply != null && reply.status() == Status.OK) {
                  Role granted = new ByteSource(reply.body()).getEnum(Role.values());
                  scheduler.execute(() -> role.complete(granted));
                }
              });
    }
    scheduler.schedule(
        timeoutNanos, () -> role.completeExceptionally(new LumenException(Outcome.UNAVAILABLE)));
    return role;
  }

  /** Returns the ID of the cluster whose generations this router reads, or 0 without a ring. */
  public long getClusterId() {
    Ring ring = environment.directory().getRing();
    return ring == null ? 0 : ring.getClusterId();
  }

  private int getFeatureLevel() {
    Ring ring = environment.directory().getRing();
    return ring == null ? 0 : ring.getFeatureLevel();
  }
}
