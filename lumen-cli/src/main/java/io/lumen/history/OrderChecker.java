package io.lumen.history;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.history.Operation.Kind;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Checks the order of one key's operations within one generation. The key is a max-register, so the
 * check needs no search for a linearization: each answer lies between a lower bound, from what
 * ended before it began, and an upper bound, from what began before it ended.
 */
final class OrderChecker {
  /** A third home may store a write this much later than the two that acknowledged it. */
  private static final long MAX_RECEIVE_DELAY_NANOS = SECONDS.toNanos(5);

  /** A version without its value. A deletion outranks the reading with its sequence. */
  private record Rank(long sequence, boolean isDeletion) {
    static final Rank ABSENT = new Rank(Records.ABSENT, false);

    static Rank forDeletion(long sequence) {
      return sequence == Records.ABSENT ? ABSENT : new Rank(sequence, true);
    }

    boolean isAbove(Rank other) {
      return sequence == other.sequence
          ? isDeletion && !other.isDeletion
          : sequence > other.sequence;
    }

    Rank chooseHigher(Rank other) {
      return isAbove(other) ? this : other;
    }

    @Override
    public String toString() {
      return (isDeletion ? "a delete up to " : "") + sequence;
    }
  }

  /** The highest rank among some operations, as a step function of time. */
  private static final class RunningMaximum {
    private final NavigableMap<Long, Rank> steps = new TreeMap<>();

    /** Adds operations in the order of their times. */
    void add(long nanos, Rank rank) {
      if (steps.isEmpty() || rank.isAbove(steps.lastEntry().getValue())) {
        steps.put(nanos, rank);
      }
    }

    Rank getBefore(long nanos) {
      var step = steps.lowerEntry(nanos);
      return step == null ? Rank.ABSENT : step.getValue();
    }
  }

  private final List<Operation> operations;
  private final boolean hasExistingData;
  private final KeyChecker.Reporter reporter;
  private final RunningMaximum acknowledged = new RunningMaximum();
  private final RunningMaximum returned = new RunningMaximum();
  private final RunningMaximum sentWrites = new RunningMaximum();
  private final RunningMaximum sentDeletions = new RunningMaximum();

  OrderChecker(List<Operation> operations, boolean hasExistingData, KeyChecker.Reporter reporter) {
    this.operations = new ArrayList<>(operations);
    this.hasExistingData = hasExistingData;
    this.reporter = reporter;
  }

  void checkOperations() {
    buildUpperBounds();
    buildLowerBounds();
    for (Operation operation : operations) {
      if (operation.isSuccess()) {
        switch (operation.kind()) {
          case WRITE, DELETE -> checkOutcome(operation);
          case READ -> checkRecency(operation);
          case SILENT -> checkListing(operation);
          case INSPECT, RESET -> {}
        }
      }
    }
    checkReplicas(operations.stream().filter(each -> each.kind() == Kind.INSPECT).toList());
  }

  private void buildUpperBounds() {
    operations.sort(Comparator.comparingLong(Operation::startNanos));
    for (Operation write : operations) {
      if (write.kind() == Kind.WRITE && !write.isRefused()) {
        sentWrites.add(write.startNanos(), new Rank(write.sequence(), false));
      }
    }
    for (Operation delete : operations) {
      if (delete.kind() == Kind.DELETE && !delete.isRefused()) {
        long maxDefault =
            hasExistingData
                ? Long.MAX_VALUE
                : sentWrites.getBefore(delete.endNanos() + 1).sequence();
        sentDeletions.add(
            delete.startNanos(),
            Rank.forDeletion(delete.hasSequence() ? delete.sequence() : maxDefault));
      }
    }
  }

  private void buildLowerBounds() {
    operations.sort(Comparator.comparingLong(Operation::endNanos));
    for (Operation operation : operations) {
      if (operation.isSuccess() && operation.kind() != Kind.INSPECT) {
        (operation.kind().isMutation() ? acknowledged : returned)
            .add(operation.endNanos(), getLowestRank(operation));
      }
    }
  }

  /** Returns the lowest rank that a successful operation shows to be on a quorum. */
  private Rank getLowestRank(Operation operation) {
    if (operation.hasSequence()) {
      return new Rank(operation.sequence(), operation.kind() == Kind.DELETE);
    }
    Rank deletion = Rank.forDeletion(getLowerBound(operation.startNanos()).sequence());
    return operation.kind() == Kind.SILENT || deletion.isAbove(getHighestRank(operation))
        ? Rank.ABSENT
        : deletion;
  }

  /** Returns the highest rank that explains an answer; an absent key may be any deletion. */
  private Rank getHighestRank(Operation answer) {
    return answer.hasSequence()
        ? getLowestRank(answer)
        : sentDeletions.getBefore(answer.endNanos() + 1);
  }

  private void checkOutcome(Operation write) {
    if (!write.hasSequence()) {
      return;
    }
    Rank rank = getLowestRank(write);
    Rank acknowledgedBefore = acknowledged.getBefore(write.startNanos());
    if (write.outcome() == Outcome.SAVED && acknowledgedBefore.isAbove(rank)) {
      reporter.report(
          Rule.OUTCOME, write, acknowledgedBefore + " was acknowledged before it began");
    } else if (write.outcome() == Outcome.SUPERSEDED && !getUpperBound(write).isAbove(rank)) {
      reporter.report(Rule.OUTCOME, write, "no higher sequence was sent");
    }
  }

  private void checkRecency(Operation read) {
    Rank rank = getHighestRank(read);
    Rank lowerBound = getLowerBound(read.startNanos());
    if (!lowerBound.isAbove(rank)) {
      return;
    } else if (lowerBound.isDeletion() && read.hasSequence()) {
      reporter.report(Rule.REVIVAL, read, lowerBound + " took effect before it began");
      return;
    }
    if (operations.stream()
        .anyMatch(
            write -> write.mayExplain(read) && getLowerBound(write.startNanos()).isAbove(rank))) {
      reporter.report(Rule.P5, read, "this version was sent after a higher one was stored");
    }
    Rank acknowledgedBefore = acknowledged.getBefore(read.startNanos());
    if (acknowledgedBefore.isAbove(rank)) {
      reporter.report(Rule.P3, read, acknowledgedBefore + " was acknowledged before it began");
    } else {
      reporter.report(Rule.P4, read, lowerBound + " was read before it began");
    }
  }

  private void checkListing(Operation listing) {
    if (listing.hasSequence()) {
      checkRecency(listing);
      return;
    }
    long silenceNanos = listing.getSilenceNanos();
    Rank old =
        getLowerBound(
            listing.startNanos()
                - silenceNanos
                - (silenceNanos == 0 ? 0 : MAX_RECEIVE_DELAY_NANOS));
    if (old.isAbove(Rank.ABSENT) && !old.isDeletion() && !getUpperBound(listing).isAbove(old)) {
      reporter.report(Rule.SILENT, listing, old + " is old enough, and nothing newer was sent");
    }
  }

  private void checkReplicas(List<Operation> inspections) {
    if (!inspections.isEmpty()) {
      Operation newest =
          Collections.max(inspections, Comparator.comparingLong(Operation::sequence));
      Rank lowerBound =
          getLowerBound(inspections.stream().mapToLong(Operation::startNanos).min().orElseThrow());
      if (lowerBound.isAbove(getHighestRank(newest))) {
        reporter.report(Rule.P2, newest, "no replica holds " + lowerBound);
      }
    }
  }

  private Rank getLowerBound(long nanos) {
    return acknowledged.getBefore(nanos).chooseHigher(returned.getBefore(nanos));
  }

  private Rank getUpperBound(Operation operation) {
    long nanos = operation.endNanos() + 1;
    return sentWrites.getBefore(nanos).chooseHigher(sentDeletions.getBefore(nanos));
  }
}
