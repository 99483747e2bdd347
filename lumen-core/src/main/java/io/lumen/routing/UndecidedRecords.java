package io.lumen.routing;

import io.lumen.client.RecordList;
import io.lumen.network.Scheduler;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.OutcomeCodes;
import java.util.BitSet;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the records of one write that ended as {@link OutcomeCodes#UNDECIDED}: it reads their
 * keys, which gives the homes one value, and sends the records again, unchanged. A higher stored
 * version does not stand for a record in a cut-off, so it decides no outcome. Another value decides
 * CONFLICT only if no quorum can reject the record: in a tie, or in a ring change.
 *
 * <p>A record that a quorum has acknowledged with different outcomes is not sent again. It gets the
 * outcome that the read implies, whose result is on a quorum.
 *
 * <p>Invariant: a home may have applied the earlier attempt, so every failure is TIMEOUT.
 */
final class UndecidedRecords implements Request.Resolver {
  private final Scheduler scheduler;
  private final PlainOperations operations;
  private final Dispatcher dispatcher;
  private final Request.Write request;
  private @Nullable BitSet waitingIndexes;
  private @Nullable BitSet acknowledgedIndexes;

  UndecidedRecords(
      RouterEnvironment environment,
      PlainOperations operations,
      Dispatcher dispatcher,
      Request.Write request) {
    this.operations = operations;
    this.dispatcher = dispatcher;
    this.request = request;
    scheduler = environment.scheduler();
  }

  @Override
  public void addAcknowledged(int index) {
    acknowledgedIndexes = Objects.requireNonNullElseGet(acknowledgedIndexes, BitSet::new);
    acknowledgedIndexes.set(index);
    addUndecided(index);
  }

  /** Reads the record's key in a task of its own, because the dispatcher is not reentrant. */
  @Override
  public void addUndecided(int index) {
    if (waitingIndexes == null) {
      waitingIndexes = new BitSet();
      scheduler.execute(this::readWaitingKeys);
    }
    waitingIndexes.set(index);
  }

  /** Each replica set has its own read, so that a stalled one delays no other. */
  private void readWaitingKeys() {
    Map<Integer, BitSet> indexesBySet = new TreeMap<>();
    for (int index : Objects.requireNonNull(waitingIndexes).stream().toArray()) {
      int setIndex = dispatcher.getSetIndex(request.getRecords(), index);
      indexesBySet.computeIfAbsent(setIndex, unused -> new BitSet()).set(index);
    }
    waitingIndexes = null;
    indexesBySet.values().forEach(indexes -> readKeys(indexes.stream().toArray()));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The last stage only schedules a task.
  private void readKeys(int[] indexes) {
    operations
        .readForComparison(request.getRecords().copyRecords(indexes), request.deadlineNanos)
        .thenAccept(read -> scheduler.execute(() -> resolveRecords(indexes, read)));
  }

  private void resolveRecords(int[] indexes, ReadResult read) {
    for (int readIndex = 0; readIndex < indexes.length; readIndex++) {
      Outcome outcome =
          read.findVersionFailure(readIndex, readIndex + 1) != null
              ? Outcome.TIMEOUT
              : findOutcome(indexes[readIndex], read.records(), readIndex);
      if (outcome == null) {
        dispatcher.addHeldRecord(request, indexes[readIndex]);
      } else {
        request.finishRecord(indexes[readIndex], outcome);
      }
    }
    read.records().release();
  }

  /** Returns the outcome that the version on a quorum implies, or null to send the record again. */
  private @Nullable Outcome findOutcome(int index, RecordList stored, int storedIndex) {
    Outcome impliedOutcome = request.findImpliedOutcome(index, stored, storedIndex);
    if (acknowledgedIndexes != null && acknowledgedIndexes.get(index)) {
      // Only a recovery that has lost the record leaves a lower version.
      return Objects.requireNonNullElse(impliedOutcome, Outcome.TIMEOUT);
    }
    if (impliedOutcome == Outcome.CONFLICT
        && (stored.isConflict(storedIndex) || dispatcher.isMoving(request.getRecords(), index))) {
      return impliedOutcome;
    }
    return scheduler.getNanos() - request.deadlineNanos < 0 ? null : Outcome.TIMEOUT;
  }
}
