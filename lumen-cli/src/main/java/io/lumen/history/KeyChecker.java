package io.lumen.history;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.history.Operation.Kind;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Outcome;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;

/**
 * Checks the operations of one key. The key is a max-register over its versions, so the check needs
 * no search for a linearization: each answer shows a version that was sent before it ended, and
 * that is at least the lower bound from what ended before it began.
 */
final class KeyChecker {
  /** Receives each violation. */
  @FunctionalInterface
  interface Reporter {
    void report(Rule rule, Operation operation, String reason);
  }

  /** Receive times are whole seconds. */
  private static final long RECEIVE_TIME_RESOLUTION_NANOS = SECONDS.toNanos(1);

  /** A third home may store a write this much later than the two that acknowledged it. */
  private static final long MAX_RECEIVE_DELAY_NANOS = SECONDS.toNanos(5);

  /** The highest version among some operations, as a step function of time. */
  private static final class RunningMaximum {
    private final NavigableMap<Long, KeyVersion> steps = new TreeMap<>();

    /** Adds operations in the order of their times. */
    void addVersion(long nanos, KeyVersion version) {
      if (version.isAbove(getVersionBefore(Long.MAX_VALUE))) {
        steps.put(nanos, version);
      }
    }

    KeyVersion getVersionBefore(long nanos) {
      var step = steps.lowerEntry(nanos);
      return step == null ? KeyVersion.NEVER_WRITTEN : step.getValue();
    }
  }

  private final List<Operation> operations;
  private final boolean hasExistingData;
  private final Reporter reporter;
  private final SentVersions sentVersions;
  private final RunningMaximum acknowledged = new RunningMaximum();
  private final RunningMaximum lowerBounds = new RunningMaximum();

  /** The lowest versions that the outcomes have reported as stored. */
  private final RunningMaximum reported = new RunningMaximum();

  private final Map<KeyVersion, Operation> savedWritesByVersion = new HashMap<>();

  /** With {@code hasExistingData}, a version below all that the history writes may appear. */
  KeyChecker(List<Operation> operations, boolean hasExistingData, Reporter reporter) {
    this.operations =
        operations.stream().sorted(Comparator.comparingLong(Operation::endNanos)).toList();
    this.hasExistingData = hasExistingData;
    this.reporter = reporter;
    sentVersions = new SentVersions(operations, hasExistingData);
  }

  void checkOperations() {
    operations.stream().filter(Operation::isDecided).forEach(this::checkOperation);
    operations.stream()
        .filter(it -> it.kind() == Kind.READ && it.isDecided() && it.version().hasReading())
        .forEach(this::checkSavedValue);
    operations.stream()
        .filter(it -> it.kind() == Kind.READ && it.outcome() == Outcome.CONFLICT)
        .forEach(this::checkConflictingRead);
    checkReplicas(operations.stream().filter(each -> each.kind() == Kind.INSPECT).toList());
  }

  private void checkOperation(Operation operation) {
    KeyVersion lowerBound = lowerBounds.getVersionBefore(operation.startNanos());
    NavigableSet<KeyVersion> candidates = sentVersions.findCandidates(operation);
    if (operation.kind().isMutation() && operation.hasGeneration()) {
      checkOutcome(operation, lowerBound);
      raiseLowerBound(operation, operation.version());
      recordOutcome(operation);
    } else if (operation.kind() == Kind.SILENT && !operation.version().hasReading()) {
      checkOmission(operation);
    } else if (candidates.isEmpty()) {
      reportUnsentVersion(operation);
    } else if (operation.kind() != Kind.INSPECT) {
      KeyVersion lowest = candidates.ceiling(lowerBound);
      if (lowest != null) {
        raiseLowerBound(operation, lowest);
        checkReportedVersion(operation, candidates.last());
      } else {
        reportOldVersion(operation, candidates.last(), lowerBound);
      }
      if (operation.kind() == Kind.SILENT) {
        checkSilence(operation);
      }
    }
  }

  /** Records that {@code version} or a higher one was on a quorum when the operation ended. */
  private void raiseLowerBound(Operation operation, KeyVersion version) {
    lowerBounds.addVersion(operation.endNanos(), version);
    if (operation.kind().isMutation()) {
      acknowledged.addVersion(operation.endNanos(), version);
    }
  }

  private void recordOutcome(Operation mutation) {
    reported.addVersion(
        mutation.endNanos(), mutation.outcome().computeMinStoredVersion(mutation.version()));
    if (mutation.kind() == Kind.WRITE && mutation.outcome() == Outcome.SAVED) {
      Operation first = savedWritesByVersion.putIfAbsent(mutation.version(), mutation);
      if (first == null || first.valueHash() == mutation.valueHash() || mayBeOvertaken(mutation)) {
        return;
      } else if (!mayBeOvertaken(first)) {
        reporter.report(Rule.OUTCOME, mutation, "another value of this version is SAVED");
      }
      savedWritesByVersion.put(mutation.version(), mutation);
    }
  }

  private void checkConflictingRead(Operation read) {
    if (!hasExistingData
        && operations.stream()
            .filter(it -> it.kind() == Kind.WRITE && !it.outcome().isRefusal())
            .filter(it -> it.startNanos() <= read.endNanos())
            .noneMatch(this::hasOtherValue)) {
      reporter.report(Rule.OUTCOME, read, "no version was sent with two values");
    }
  }

  /** An answer without a generation may stand for several versions, of which one must fit. */
  private void checkSavedValue(Operation read) {
    NavigableSet<KeyVersion> candidates = sentVersions.findCandidates(read);
    if (!candidates.isEmpty()
        && candidates.stream()
            .map(savedWritesByVersion::get)
            .allMatch(it -> it != null && !it.hasValueOf(read) && !mayBeOvertaken(it))) {
      reporter.report(Rule.OUTCOME, read, "another value of this version is SAVED");
    }
  }

  /**
   * Returns whether the client of {@code write} began a higher mutation during it. Its router then
   * may have inferred SAVED, as docs/known-issues.md describes.
   */
  private boolean mayBeOvertaken(Operation write) {
    return operations.stream()
        .filter(it -> it.kind().isMutation() && it.client().equals(write.client()))
        .filter(it -> it.startNanos() >= write.startNanos() && it.startNanos() <= write.endNanos())
        .anyMatch(it -> !it.hasGeneration() || it.version().isAbove(write.version()));
  }

  /** {@code highest} is the highest version that {@code answer} can stand for. */
  private void checkReportedVersion(Operation answer, KeyVersion highest) {
    KeyVersion minVersion = reported.getVersionBefore(answer.startNanos());
    if (minVersion.isAbove(highest)) {
      reporter.report(
          Rule.OUTCOME, answer, "an outcome had reported at least %s".formatted(minVersion));
    }
  }

  private void checkOutcome(Operation mutation, KeyVersion lowerBound) {
    KeyVersion version = mutation.version();
    Outcome outcome = mutation.outcome();
    long generation = version.generation();
    long endNanos = mutation.endNanos();
    if (outcome == Outcome.STALE_GENERATION) {
      if (!sentVersions.hasHigherVersion(version, endNanos, it -> it.generation() > generation)) {
        reporter.report(Rule.V3, mutation, "no higher generation was sent");
      }
    } else if (lowerBound.generation() > generation) {
      reporter.report(Rule.V3, mutation, lowerBound + " was stored before it began");
    } else if (outcome == Outcome.SUPERSEDED) {
      if (!sentVersions.hasHigherVersion(version, endNanos, it -> it.generation() == generation)) {
        reporter.report(Rule.OUTCOME, mutation, "no higher version of its generation was sent");
      }
    } else if (lowerBound.isAbove(version) && mutation.kind() != Kind.RESET) {
      reporter.report(Rule.OUTCOME, mutation, lowerBound + " was stored before it began");
    } else if (outcome == Outcome.CONFLICT && !hasOtherValue(mutation)) {
      reporter.report(Rule.OUTCOME, mutation, "no other value was sent with this version");
    }
  }

  private boolean hasOtherValue(Operation write) {
    return !sentVersions
        .findWrites(write, it -> it.valueHash() != write.valueHash() && !it.outcome().isRefusal())
        .isEmpty();
  }

  private void reportUnsentVersion(Operation answer) {
    if (sentVersions.findWrites(answer, write -> write.hasValueOf(answer)).isEmpty()) {
      reporter.report(Rule.VALUE, answer, "this version and value had not been sent");
    } else {
      reporter.report(Rule.P6, answer, "every write of this version was refused");
    }
  }

  private void reportOldVersion(Operation answer, KeyVersion highest, KeyVersion lowerBound) {
    if (highest.hasReading() && !lowerBound.hasReading()) {
      reporter.report(Rule.REVIVAL, answer, lowerBound + " took effect before it began");
      return;
    }
    if (!sentVersions
        .findWrites(answer, it -> lowerBounds.getVersionBefore(it.startNanos()).isAbove(highest))
        .isEmpty()) {
      reporter.report(Rule.P5, answer, "this version was sent after a higher one was stored");
    }
    KeyVersion acknowledgedBefore = acknowledged.getVersionBefore(answer.startNanos());
    if (acknowledgedBefore.isAbove(highest)) {
      reporter.report(Rule.P3, answer, acknowledgedBefore + " was acknowledged before it began");
    } else {
      reporter.report(Rule.P4, answer, lowerBound + " was read before it began");
    }
  }

  private void checkSilence(Operation listing) {
    long maxStartNanos =
        listing.endNanos() - listing.getSilenceNanos() + RECEIVE_TIME_RESOLUTION_NANOS;
    List<Operation> writes = sentVersions.findWrites(listing, _ -> true);
    if (!writes.isEmpty() && writes.stream().allMatch(it -> it.startNanos() > maxStartNanos)) {
      reporter.report(Rule.SILENT, listing, "this version was sent too recently");
    }
  }

  private void checkOmission(Operation listing) {
    long silenceNanos = listing.getSilenceNanos();
    KeyVersion old =
        lowerBounds.getVersionBefore(
            listing.startNanos()
                - silenceNanos
                - (silenceNanos == 0 ? 0 : MAX_RECEIVE_DELAY_NANOS));
    if (old.hasReading() && !sentVersions.hasHigherVersion(old, listing.endNanos(), _ -> true)) {
      reporter.report(Rule.SILENT, listing, old + " is old enough, and nothing newer was sent");
    }
  }

  private void checkReplicas(List<Operation> inspections) {
    if (inspections.isEmpty()) {
      return;
    }
    Operation newest =
        inspections.stream().max(Comparator.comparing(Operation::version)).orElseThrow();
    for (Operation inspection : inspections) {
      if (!inspection.isDecided() || !inspection.version().equals(newest.version())) {
        reporter.report(Rule.P8, inspection, "another replica holds " + newest.formatVersion());
      }
    }
    KeyVersion lowerBound =
        lowerBounds.getVersionBefore(
            inspections.stream().mapToLong(Operation::startNanos).min().orElseThrow());
    NavigableSet<KeyVersion> candidates = sentVersions.findCandidates(newest);
    if (!candidates.isEmpty() && lowerBound.isAbove(candidates.last())) {
      reporter.report(Rule.P2, newest, "no replica holds " + lowerBound);
    } else if (!candidates.isEmpty()) {
      checkReportedVersion(newest, candidates.last());
    }
  }
}
