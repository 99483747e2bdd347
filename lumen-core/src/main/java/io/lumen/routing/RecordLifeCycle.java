package io.lumen.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.client.ScanPage;
import io.lumen.network.Scheduler;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Partitions;
import io.lumen.protocol.Records;
import io.lumen.protocol.ResetTimes;
import io.lumen.protocol.Role;
import io.lumen.protocol.SilenceFilter;
import io.lumen.protocol.Status;
import io.lumen.protocol.Versions;
import io.lumen.quorum.RequestMetrics;
import io.lumen.ring.Member;
import io.lumen.ring.PartitionRange;
import io.lumen.ring.Ring;
import io.lumen.routing.GenerationChanger.OnNewerVersion;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Deletes, resets and restores records, and lists silent keys, by a {@link Router}'s plain reads
 * and writes. It has that router's threading rules. See journal/life-cycle.md.
 *
 * <p>Invariant: a default sequence or a new generation comes from a complete read, and the version
 * that is built from it is never restamped.
 *
 * <p>A future fails with {@link LifeCycleException} below {@link Versions#LIFE_CYCLE_LEVEL}, and
 * for a reset below {@link Versions#SEAL_LEVEL}.
 */
public final class RecordLifeCycle {
  private static final long ROLE_RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A client whose ring lacks the feature level waits this long for a newer one. */
  private static final long REFRESH_TIMEOUT_NANOS = MILLISECONDS.toNanos(500);

  /** A delete without a sequence waits for an unresponsive home for this part of its timeout. */
  private static final int INSPECTION_TIMEOUT_DIVISOR = 10;

  private final RouterEnvironment environment;
  private final Scheduler scheduler;
  private final long timeoutNanos;
  private final PlainOperations operations;
  private final Restamper restamper;
  private final GenerationChanger generations;

  RecordLifeCycle(RouterEnvironment environment, long timeoutNanos, PlainOperations operations) {
    this.environment = environment;
    this.timeoutNanos = timeoutNanos;
    this.operations = operations;
    scheduler = environment.scheduler();
    restamper = new Restamper(scheduler, operations);
    generations = new GenerationChanger(environment);
  }

  Restamper getRestamper() {
    return restamper;
  }

  /** Reports a tick of this node. Its next requests may be as old as the previous tick. */
  public void recordTick(long intervalNanos, long lagNanos) {
    restamper.recordTick(intervalNanos, lagNanos);
  }

  /** Returns whether the newest known ring permits the operations of this class. */
  public boolean isSupported() {
    return getFeatureLevel() >= Versions.LIFE_CYCLE_LEVEL;
  }

  /**
   * Starts {@code operation} if the feature level permits tombstones: at once, if that is known.
   */
  public <T> CompletableFuture<T> runIfSupported(Supplier<CompletableFuture<T>> operation) {
    return runAtLevel(Versions.LIFE_CYCLE_LEVEL, Versions::describeMissingLifeCycle, operation);
  }

  /** Without a seal, a reset that times out can erase later writes. */
  private <T> CompletableFuture<T> runIfSealsSupported(Supplier<CompletableFuture<T>> operation) {
    return runAtLevel(Versions.SEAL_LEVEL, Versions::describeMissingSeals, operation);
  }

  private <T> CompletableFuture<T> runAtLevel(
      int requiredLevel, IntFunction<String> refusal, Supplier<CompletableFuture<T>> operation) {
    if (getFeatureLevel() >= requiredLevel || environment.directory().getRing() == null) {
      return operation.get(); // Without a ring, it ends as UNAVAILABLE.
    }
    var refreshed = new CompletableFuture<Boolean>();
    environment.directory().requestRefresh(null);
    scheduler.schedule(
        REFRESH_TIMEOUT_NANOS, () -> refreshed.complete(getFeatureLevel() >= requiredLevel));
    return refreshed.thenCompose(
        isSupported -> {
          if (!isSupported) {
            throw new LifeCycleException(refusal.apply(getFeatureLevel()));
          }
          return operation.get();
        });
  }

  /**
   * Deletes up to the highest sequence that a reachable home holds in the current generation, which
   * includes a write that timed out there. A key that has none is SAVED, with no write.
   */
  public CompletableFuture<Outcome> deleteCurrent(byte[] key) {
    long deadlineNanos = scheduler.getNanos() + timeoutNanos;
    CompletableFuture<List<KeyVersion>> homeVersions =
        new Locator(environment, key, deadlineNanos)
            .inspectVersions(timeoutNanos / INSPECTION_TIMEOUT_DIVISOR);
    return replaceCurrent(
        key,
        deadlineNanos,
        (current, resetId) ->
            homeVersions.thenCompose(
                versions -> {
                  long sequence =
                      versions.stream()
                          .filter(version -> version.generation() == current.generation())
                          .mapToLong(KeyVersion::sequence)
                          .reduce(current.sequence(), Math::max);
                  return sequence == Records.ABSENT
                      ? CompletableFuture.completedFuture(Outcome.SAVED)
                      : writeDeletion(key, current, resetId, sequence, deadlineNanos);
                }));
  }

  /**
   * Deletes up to the sequence of {@code deletion} in its generation only, so a late or repeated
   * call removes no reading from after a reset. If the key has another generation, and that has a
   * lower sequence or that reading, it fails with {@link LifeCycleException}.
   */
  public CompletableFuture<Outcome> deleteInGeneration(byte[] key, KeyVersion deletion) {
    long startNanos = scheduler.getNanos();
    long deadlineNanos = startNanos + timeoutNanos;
    CompletableFuture<Outcome> result =
        deletion.generation() == 0
            ? runIfSupported(() -> writeNamedDeletion(key, deletion, 0, deadlineNanos))
            : replaceCurrent(
                key,
                deadlineNanos,
                (current, resetId) ->
                    current.generation() == deletion.generation()
                        ? writeNamedDeletion(key, deletion, resetId, deadlineNanos)
                        : judgeUnappliedDeletion(deletion, current));
    return result.thenApply(
        outcome -> {
          long latencyMicros = NANOSECONDS.toMicros(scheduler.getNanos() - startNanos);
          environment
              .metrics()
              .recordEvents(
                  RequestMetrics.Event.forWrite(outcome),
                  1,
                  (int) Math.min(latencyMicros, Integer.MAX_VALUE));
          return outcome;
        });
  }

  private CompletableFuture<Outcome> writeNamedDeletion(
      byte[] key, KeyVersion deletion, long resetId, long deadlineNanos) {
    long startNanos = deadlineNanos - timeoutNanos;
    return writeTombstone(
        key,
        deletion,
        resetId,
        deadlineNanos,
        // An attempt without a reply may have been applied before a concurrent reset.
        (current, currentResetId) ->
            current.sequence() <= deletion.sequence()
                    && restamper.wasPendingAtReset(startNanos, ResetTimes.getMillis(currentResetId))
                ? CompletableFuture.completedFuture(Outcome.TIMEOUT)
                : judgeUnappliedDeletion(deletion, current));
  }

  /** If the tombstone is superseded, {@code onSuperseded} gets the stored version and reset ID. */
  private CompletableFuture<Outcome> writeTombstone(
      byte[] key,
      KeyVersion deletion,
      long resetId,
      long deadlineNanos,
      BiFunction<KeyVersion, Long, CompletableFuture<Outcome>> onSuperseded) {
    RecordList tombstone =
        new RecordList()
            .addTombstone(key, deletion.generation(), deletion.sequence())
            .copyWithResetTimes(index -> resetId);
    return restamper
        .writeUnchanged(tombstone, deadlineNanos)
        .thenCompose(
            outcomes ->
                outcomes[0] != Outcome.SUPERSEDED
                    ? CompletableFuture.completedFuture(outcomes[0])
                    : replaceCurrent(key, deadlineNanos, onSuperseded)
                        .thenApply(RecordLifeCycle::convertRefusalToTimeout));
  }

  /** SUPERSEDED alone would be wrong, because the caller may mean the current generation. */
  private static CompletableFuture<Outcome> judgeUnappliedDeletion(
      KeyVersion deletion, KeyVersion current) {
    if (current.sequence() > deletion.sequence()) {
      return CompletableFuture.completedFuture(Outcome.SUPERSEDED);
    } else if (current.sequence() == deletion.sequence() && current.isDeleted()) {
      return CompletableFuture.completedFuture(Outcome.SAVED);
    }
    throw new LifeCycleException(
        "the key has version %s, but this delete is for generation %d; to delete in the current one, send the sequence as %d:%d"
            .formatted(current, deletion.generation(), current.generation(), deletion.sequence()));
  }

  /** Starts the next generation of {@code key}. The caller has checked the admin role. */
  public CompletableFuture<Outcome> resetKey(byte[] key) {
    return resetCurrent(key, scheduler.getNanos() + timeoutNanos);
  }

  /**
   * Resets {@code key} only if it has the version {@code expected}, so a late or repeated call
   * changes nothing. That call is SAVED if the key is known to have been reset since, and otherwise
   * fails with {@link LifeCycleException}.
   */
  public CompletableFuture<Outcome> resetKey(byte[] key, KeyVersion expected) {
    long deadlineNanos = scheduler.getNanos() + timeoutNanos;
    return replaceCurrent(
        key,
        deadlineNanos,
        (current, resetId) -> {
          if (current.equals(expected)) {
            return startGeneration(key, current, resetId, OnNewerVersion.CANCEL, deadlineNanos)
                .thenApply(
                    outcome -> {
                      if (outcome == Outcome.CONFLICT) {
                        throw new LifeCycleException(
                            "the key no longer has version %s, and keeps its newer one"
                                .formatted(expected));
                      }
                      return outcome;
                    });
          } else if (current.isResetSince(expected)) {
            return CompletableFuture.completedFuture(Outcome.SAVED);
          }
          throw new LifeCycleException(
              "the key has version %s, not %s, so this request has reset nothing"
                  .formatted(current, expected));
        });
  }

  /**
   * As {@link #resetKey(byte[])}, for a client. It asks for the role first, so a forbidden reset
   * fails at once and affects no other write.
   */
  public CompletableFuture<Outcome> resetKeyAsAdmin(byte[] key) {
    long deadlineNanos = scheduler.getNanos() + timeoutNanos;
    return runIfSealsSupported(() -> fetchRole(Partitions.compute(key), deadlineNanos))
        .thenCompose(
            role -> {
              if (!role.includes(Role.ADMIN)) {
                throw new LifeCycleException(
                    "a reset requires the role ADMIN, but the token has the role " + role);
              }
              return resetCurrent(key, deadlineNanos);
            });
  }

  /** It starts again, within the deadline, if a cancellation came first. */
  private CompletableFuture<Outcome> resetCurrent(byte[] key, long deadlineNanos) {
    return replaceCurrent(
            key,
            deadlineNanos,
            (current, resetId) ->
                startGeneration(key, current, resetId, OnNewerVersion.REPLACE, deadlineNanos))
        .thenCompose(
            outcome ->
                outcome == Outcome.CONFLICT
                    ? resetCurrent(key, deadlineNanos)
                        .thenApply(RecordLifeCycle::convertRefusalToTimeout)
                    : CompletableFuture.completedFuture(outcome));
  }

  /** For a step that follows one which may have been applied. */
  private static Outcome convertRefusalToTimeout(Outcome outcome) {
    return outcome.isRefusal() ? Outcome.TIMEOUT : outcome;
  }

  /** The outcome is CONFLICT only if a cancellation has ended the generation of {@code current}. */
  private CompletableFuture<Outcome> startGeneration(
      byte[] key, KeyVersion current, long resetId, OnNewerVersion policy, long deadlineNanos) {
    if (current.generation() == Records.MAX_GENERATION) {
      throw new LifeCycleException(
          "the key has been reset %d times, which is the limit; use another key"
              .formatted(current.generation()));
    }
    RecordList marker =
        new RecordList().addTombstone(key, current.generation() + 1, Records.ABSENT);
    return runIfSealsSupported(
            () -> generations.replaceWithMarker(current, marker, policy, deadlineNanos))
        .thenCompose(
            outcome ->
                outcome == Outcome.CONFLICT
                    ? verifyCancellation(key, resetId, policy, deadlineNanos)
                    : CompletableFuture.completedFuture(outcome));
  }

  /**
   * A higher sequence in the next generation may also be a new meter's reading, after a reset whose
   * reply was lost. A cancelled reset keeps {@code earlierResetId}, unless an import has given the
   * key another reset time.
   */
  private CompletableFuture<Outcome> verifyCancellation(
      byte[] key, long earlierResetId, OnNewerVersion policy, long deadlineNanos) {
    return operations
        .read(new RecordList().addKey(key), deadlineNanos)
        .thenApply(
            read -> {
              if (read.findFailure(0, 1) != null) {
                return Outcome.TIMEOUT;
              }
              long resetId = read.records().getResetId(0);
              long resetMillis = ResetTimes.getMillis(resetId);
              if (resetId == earlierResetId
                  || (ResetTimes.getOrigin(earlierResetId) != 0
                      && ResetTimes.getMillis(earlierResetId)
                          == ResetTimes.computeProvisionalMillis(resetMillis))) {
                return Outcome.CONFLICT;
              }
              // An overlapping call may have begun its reset one timeout earlier, but so may
              // another
              // cluster. A reset that names its version is safe to repeat, so it gets TIMEOUT then.
              long earliestNanos =
                  deadlineNanos - (policy == OnNewerVersion.REPLACE ? 2 : 1) * timeoutNanos;
              return ResetTimes.getOrigin(resetId) == 0
                      && restamper.wasPendingAtReset(earliestNanos, resetMillis)
                  ? Outcome.SAVED
                  : Outcome.TIMEOUT;
            });
  }

  /**
   * Deletes up to {@code sequence} in the generation of {@code current}. A cancelled reset moves
   * the reading to the next generation, so the deletion follows it there. With another reset time,
   * it may be a new meter's reading.
   */
  private CompletableFuture<Outcome> writeDeletion(
      byte[] key, KeyVersion current, long resetId, long sequence, long deadlineNanos) {
    return writeTombstone(
        key,
        new KeyVersion(current.generation(), sequence, true),
        resetId,
        deadlineNanos,
        (next, nextResetId) ->
            next.generation() == current.generation() || next.isResetSince(current)
                ? CompletableFuture.completedFuture(Outcome.SUPERSEDED)
                : nextResetId != resetId
                    ? CompletableFuture.completedFuture(Outcome.TIMEOUT)
                    : writeDeletion(key, next, resetId, sequence, deadlineNanos));
  }

  /** Reads {@code key} once, and passes its version and reset ID to {@code replacement}. */
  private CompletableFuture<Outcome> replaceCurrent(
      byte[] key,
      long deadlineNanos,
      BiFunction<KeyVersion, Long, CompletableFuture<Outcome>> replacement) {
    RecordList keys = new RecordList().addKey(key);
    return runIfSupported(() -> operations.read(keys, deadlineNanos))
        .thenCompose(
            read -> {
              LumenException failure = read.findFailure(0, 1);
              return failure != null
                  ? CompletableFuture.completedFuture(failure.getOutcome())
                  : replacement.apply(read.getVersion(0), read.records().getResetId(0));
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
      return restamper.writeRestored(versions, deadlineNanos);
    }
    return runIfSupported(() -> planRestore(versions, keys, deadlineNanos));
  }

  /** It plans again after it has recorded missing resets, until none is left or a read fails. */
  private CompletableFuture<Outcome[]> planRestore(
      RecordList versions, RecordList keys, long deadlineNanos) {
    return operations
        .read(keys, deadlineNanos)
        .thenCompose(
            current -> {
              var plan =
                  new RestorePlan(versions, current, scheduler.getUnixMillis(), getClusterId());
              if (plan.getMissingResets().isEmpty()) {
                return writeAfterMarkers(plan, deadlineNanos).thenApply(plan::mergeOutcomes);
              }
              return CompletableFuture.allOf(
                      plan.getMissingResets().stream()
                          .map(reset -> restoreReset(reset, deadlineNanos))
                          .toArray(CompletableFuture<?>[]::new))
                  .thenCompose(
                      unused ->
                          scheduler.getNanos() - deadlineNanos < 0
                              ? planRestore(versions, keys, deadlineNanos)
                              : CompletableFuture.completedFuture(
                                  Collections.nCopies(versions.size(), Outcome.TIMEOUT)
                                      .toArray(Outcome[]::new)));
            });
  }

  private CompletableFuture<Outcome> restoreReset(RestorePlan.Reset reset, long deadlineNanos) {
    return runIfSealsSupported(
        () ->
            generations.replaceWithMarker(
                reset.replaced(), reset.marker(), OnNewerVersion.CANCEL_RESTORE, deadlineNanos));
  }

  private CompletableFuture<Outcome[]> writeAfterMarkers(RestorePlan plan, long deadlineNanos) {
    RecordList versions = plan.getVersionsToWrite();
    var outcomes = new Outcome[versions.size()];
    List<CompletableFuture<?>> resets = new ArrayList<>();
    for (int index = 0; index < versions.size(); index++) {
      RestorePlan.Reset reset = plan.findReset(index);
      if (reset != null) {
        int resetIndex = index;
        resets.add(
            restoreReset(reset, deadlineNanos)
                // The key has changed since the plan, so the caller must repeat this version.
                .thenApply(outcome -> outcome == Outcome.CONFLICT ? Outcome.TIMEOUT : outcome)
                .thenAccept(outcome -> outcomes[resetIndex] = outcome));
      }
    }
    return CompletableFuture.allOf(resets.toArray(CompletableFuture<?>[]::new))
        .thenCompose(unused -> verifyResets(versions, outcomes, deadlineNanos))
        .thenCompose(unused -> writeUnlessResetFailed(versions, outcomes, deadlineNanos));
  }

  /**
   * A reset is also SAVED if a concurrent one came first. The key then has another reset time, and
   * the entry of {@code outcomes} becomes TIMEOUT, so that the caller repeats that version.
   */
  private CompletableFuture<Void> verifyResets(
      RecordList versions, Outcome[] outcomes, long deadlineNanos) {
    int[] indexes =
        IntStream.range(0, outcomes.length)
            .filter(index -> outcomes[index] == Outcome.SAVED)
            .toArray();
    return operations
        .readForComparison(versions.copyRecords(indexes), deadlineNanos)
        .thenAccept(
            read -> {
              for (int index = 0; index < indexes.length; index++) {
                long expectedId = versions.getResetId(indexes[index]);
                if (read.failures().containsKey(index)
                    || read.records().getResetId(index) != expectedId) {
                  outcomes[indexes[index]] = Outcome.TIMEOUT;
                }
              }
            });
  }

  /** {@code outcomes} has that of each version's reset, or null if it needed none. */
  private CompletableFuture<Outcome[]> writeUnlessResetFailed(
      RecordList versions, Outcome[] outcomes, long deadlineNanos) {
    int[] indexes =
        IntStream.range(0, outcomes.length)
            .filter(index -> outcomes[index] == null || outcomes[index].isAcknowledged())
            .toArray();
    return restamper
        .writeRestored(versions.copyRecords(indexes), deadlineNanos)
        .thenApply(
            results -> {
              for (int index = 0; index < indexes.length; index++) {
                boolean wasReset = outcomes[indexes[index]] != null;
                outcomes[indexes[index]] =
                    wasReset ? convertRefusalToTimeout(results[index]) : results[index];
              }
              return outcomes;
            });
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
    return fetchRole(partition, scheduler.getNanos() + timeoutNanos);
  }

  private CompletableFuture<Role> fetchRole(int partition, long deadlineNanos) {
    var role = new CompletableFuture<Role>();
    requestRole(partition, role);
    scheduler.schedule(
        deadlineNanos - scheduler.getNanos(),
        () -> role.completeExceptionally(new LumenException(Outcome.UNAVAILABLE)));
    return role;
  }

  /** Repeats the request until {@code role} is complete, because a connection can lose it. */
  private void requestRole(int partition, CompletableFuture<Role> role) {
    if (role.isDone()) {
      return;
    }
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
    scheduler.schedule(ROLE_RETRY_INTERVAL_NANOS, () -> requestRole(partition, role));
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
