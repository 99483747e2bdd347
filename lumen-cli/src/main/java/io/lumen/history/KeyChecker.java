package io.lumen.history;

import io.lumen.history.Operation.Kind;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/**
 * Checks the operations of one key. The key is a max-register, so the check needs no search for a
 * linearization: each answer lies between a lower bound, from what ended before it began, and an
 * upper bound, from what began before it ended.
 */
final class KeyChecker {
  /** The highest sequence among some operations, as a step function of time. */
  private static final class RunningMaximum {
    private final NavigableMap<Long, Long> steps = new TreeMap<>();

    /** Adds operations in the order of their times. */
    void add(long nanos, long sequence) {
      if (steps.isEmpty() || sequence > steps.lastEntry().getValue()) {
        steps.put(nanos, sequence);
      }
    }

    long getBefore(long nanos) {
      var step = steps.lowerEntry(nanos);
      return step == null ? Records.ABSENT : step.getValue();
    }
  }

  private final List<Operation> operations;
  private final boolean hasExistingData;
  private final BiConsumer<Rule, String> reporter;
  private final NavigableMap<Long, List<Operation>> writesBySequence = new TreeMap<>();
  private final RunningMaximum acknowledged = new RunningMaximum();
  private final RunningMaximum returned = new RunningMaximum();
  private final RunningMaximum sent = new RunningMaximum();

  /** With {@code hasExistingData}, a version below all that the history writes may appear. */
  KeyChecker(
      List<Operation> operations, boolean hasExistingData, BiConsumer<Rule, String> reporter) {
    this.operations = new ArrayList<>(operations);
    this.hasExistingData = hasExistingData;
    this.reporter = reporter;
  }

  void checkOperations() {
    buildBounds();
    for (Operation operation : operations) {
      if (operation.kind() == Kind.WRITE) {
        checkOutcome(operation);
      } else if (operation.isSuccess()) {
        checkOrigin(operation);
        if (operation.kind() == Kind.READ) {
          checkRecency(operation);
        }
      }
    }
    checkReplicas(operations.stream().filter(each -> each.kind() == Kind.INSPECT).toList());
  }

  private void buildBounds() {
    operations.sort(Comparator.comparingLong(Operation::endNanos));
    for (Operation operation : operations) {
      if (operation.isSuccess() && operation.kind() != Kind.INSPECT) {
        (operation.kind() == Kind.WRITE ? acknowledged : returned)
            .add(operation.endNanos(), operation.sequence());
      }
    }
    operations.sort(Comparator.comparingLong(Operation::startNanos));
    for (Operation write : operations) {
      if (write.kind() == Kind.WRITE) {
        writesBySequence.computeIfAbsent(write.sequence(), _ -> new ArrayList<>()).add(write);
        if (!write.isRefused()) {
          sent.add(write.startNanos(), write.sequence());
        }
      }
    }
  }

  private void checkOutcome(Operation write) {
    long acknowledgedBefore = acknowledged.getBefore(write.startNanos());
    if (write.outcome() == Outcome.SAVED && acknowledgedBefore > write.sequence()) {
      report(Rule.OUTCOME, write, acknowledgedBefore + " was acknowledged before it began");
    } else if (write.outcome() == Outcome.SUPERSEDED
        && sent.getBefore(write.endNanos() + 1) <= write.sequence()) {
      report(Rule.OUTCOME, write, "no higher sequence was sent");
    } else if (write.outcome() == Outcome.CONFLICT
        && !hasWrite(
            write, other -> other.valueHash() != write.valueHash() && !other.isRefused())) {
      report(Rule.OUTCOME, write, "no other value was sent with this sequence");
    }
  }

  private void checkOrigin(Operation answer) {
    boolean isOlderThanHistory =
        hasExistingData && writesBySequence.floorKey(answer.sequence()) == null;
    if (answer.sequence() == Records.ABSENT || isOlderThanHistory) {
      return;
    }
    Predicate<Operation> hasSameValue =
        write -> answer.kind() == Kind.INSPECT || write.valueHash() == answer.valueHash();
    if (!hasWrite(answer, hasSameValue)) {
      report(Rule.VALUE, answer, "this sequence and value had not been sent");
    } else if (!hasWrite(answer, hasSameValue.and(write -> !write.isRefused()))) {
      report(Rule.P6, answer, "every write of this version was refused");
    }
  }

  private void checkRecency(Operation read) {
    long acknowledgedBefore = acknowledged.getBefore(read.startNanos());
    if (read.sequence() >= getLowerBound(read.startNanos())) {
      return;
    }
    if (hasWrite(read, write -> getLowerBound(write.startNanos()) > write.sequence())) {
      report(Rule.P5, read, "this version was sent after a higher one was stored");
    }
    if (read.sequence() < acknowledgedBefore) {
      report(Rule.P3, read, acknowledgedBefore + " was acknowledged before it began");
    } else {
      report(Rule.P4, read, returned.getBefore(read.startNanos()) + " was read before it began");
    }
  }

  private void checkReplicas(List<Operation> inspections) {
    if (inspections.isEmpty()) {
      return;
    }
    Operation newest =
        inspections.stream().max(Comparator.comparingLong(Operation::sequence)).orElseThrow();
    long lowerBound = getLowerBound(inspections.getFirst().startNanos());
    if (newest.sequence() < lowerBound) {
      report(Rule.P2, newest, "no replica holds " + lowerBound);
    }
    for (Operation inspection : inspections) {
      if (!inspection.isSuccess() || inspection.sequence() != newest.sequence()) {
        report(Rule.P8, inspection, "another replica holds " + newest.sequence());
      }
    }
  }

  private long getLowerBound(long nanos) {
    return Math.max(acknowledged.getBefore(nanos), returned.getBefore(nanos));
  }

  /** Returns whether a matching write of the operation's sequence began before it ended. */
  private boolean hasWrite(Operation operation, Predicate<Operation> condition) {
    for (Operation write : writesBySequence.getOrDefault(operation.sequence(), List.of())) {
      if (write.startNanos() <= operation.endNanos() && condition.test(write)) {
        return true;
      }
    }
    return false;
  }

  private void report(Rule rule, Operation operation, String reason) {
    reporter.accept(rule, operation.format().replace('\t', ' ') + ": " + reason);
  }
}
