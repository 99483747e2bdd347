package io.lumen.history;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.history.Operation.Kind;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Checks the operations of one key: the origin of each version, and the order in each generation.
 */
final class KeyChecker {
  /** Receives each violation. */
  @FunctionalInterface
  interface Reporter {
    void report(Rule rule, Operation operation, String reason);
  }

  /** Receive times are whole seconds. */
  private static final long RECEIVE_TIME_RESOLUTION_NANOS = SECONDS.toNanos(1);

  private final List<Operation> operations;
  private final boolean hasExistingData;
  private final Reporter reporter;
  private final ResetTimeline resets;
  private final NavigableMap<Long, List<Operation>> writesBySequence = new TreeMap<>();

  /** With {@code hasExistingData}, a version below all that the history writes may appear. */
  KeyChecker(List<Operation> operations, boolean hasExistingData, Reporter reporter) {
    this.operations = operations;
    this.hasExistingData = hasExistingData;
    this.reporter = reporter;
    resets = new ResetTimeline(operations);
    for (Operation write : operations) {
      if (write.kind() == Kind.WRITE) {
        writesBySequence.computeIfAbsent(write.sequence(), _ -> new ArrayList<>()).add(write);
      }
    }
  }

  void checkOperations() {
    for (Operation operation : operations) {
      if (operation.outcome() == Outcome.CONFLICT) {
        checkConflict(operation);
      } else if (!operation.kind().isMutation() && operation.isSuccess()) {
        checkOrigin(operation);
      }
    }
    for (List<Operation> period : resets.splitByGeneration()) {
      new OrderChecker(period, hasExistingData, reporter).checkOperations();
    }
    checkReplicas(operations.stream().filter(each -> each.kind() == Kind.INSPECT).toList());
  }

  private void checkConflict(Operation write) {
    if (!hasWrite(write, other -> other.valueHash() != write.valueHash() && !other.isRefused())) {
      reporter.report(Rule.OUTCOME, write, "no other value was sent with this sequence");
    }
  }

  private void checkOrigin(Operation answer) {
    boolean isOlderThanHistory =
        hasExistingData && writesBySequence.floorKey(answer.sequence()) == null;
    if (!answer.hasSequence() || isOlderThanHistory) {
      return;
    }
    Predicate<Operation> hasSameValue =
        write -> answer.kind() != Kind.READ || write.valueHash() == answer.valueHash();
    Predicate<Operation> mayBeStored = hasSameValue.and(write -> !write.isRefused());
    if (!hasWrite(answer, hasSameValue)) {
      reporter.report(Rule.VALUE, answer, "this sequence and value had not been sent");
    } else if (!hasWrite(answer, mayBeStored)) {
      reporter.report(Rule.P6, answer, "every write of this version was refused");
    } else if (!hasWrite(
        answer, mayBeStored.and(write -> !resets.isForgotten(write, answer.startNanos())))) {
      reporter.report(Rule.REVIVAL, answer, "a reset followed every write of this version");
    } else if (answer.kind() == Kind.SILENT
        && !hasWrite(answer, write -> isOldEnough(write, answer))) {
      reporter.report(Rule.SILENT, answer, "this version was sent too recently");
    }
  }

  private static boolean isOldEnough(Operation write, Operation listing) {
    return listing.endNanos() - write.startNanos()
        >= listing.getSilenceNanos() - RECEIVE_TIME_RESOLUTION_NANOS;
  }

  private void checkReplicas(List<Operation> inspections) {
    long newest = inspections.stream().mapToLong(Operation::sequence).max().orElse(Records.ABSENT);
    for (Operation inspection : inspections) {
      if (!inspection.isSuccess() || inspection.sequence() != newest) {
        reporter.report(Rule.P8, inspection, "another replica holds " + newest);
      }
    }
  }

  /** Returns whether a matching write of the operation's sequence began before it ended. */
  private boolean hasWrite(Operation operation, Predicate<Operation> condition) {
    for (Operation write : writesBySequence.getOrDefault(operation.sequence(), List.of())) {
      if (write.mayExplain(operation) && condition.test(write)) {
        return true;
      }
    }
    return false;
  }
}
