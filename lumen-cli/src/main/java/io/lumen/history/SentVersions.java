package io.lumen.history;

import io.lumen.history.Operation.Kind;
import io.lumen.protocol.KeyVersion;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/** The versions that one key may have had, each from the start of its first unrefused mutation. */
final class SentVersions {
  private final NavigableMap<KeyVersion, Long> startNanosByVersion = new TreeMap<>();
  private final Map<Long, List<Operation>> writesBySequence = new HashMap<>();
  private final NavigableSet<KeyVersion> versionsWithoutReading = new TreeSet<>();
  private final NavigableSet<KeyVersion> existingVersions = new TreeSet<>();

  /** With {@code hasExistingData}, answers may show versions below all that the history writes. */
  SentVersions(List<Operation> operations, boolean hasExistingData) {
    KeyVersion lowestWritten = null;
    addVersion(KeyVersion.NEVER_WRITTEN, Long.MIN_VALUE);
    for (Operation operation : operations) {
      KeyVersion version = operation.version();
      if (operation.kind().isMutation() && operation.hasGeneration()) {
        if (!operation.outcome().isRefusal()) {
          addVersion(version, operation.startNanos());
        }
        if (operation.kind() == Kind.WRITE) {
          writesBySequence
              .computeIfAbsent(version.sequence(), _ -> new ArrayList<>())
              .add(operation);
          lowestWritten =
              lowestWritten == null || version.compareTo(lowestWritten) < 0
                  ? version
                  : lowestWritten;
        }
      }
    }
    for (Operation answer : hasExistingData ? operations : List.<Operation>of()) {
      KeyVersion version = answer.getLowestVersion();
      if (!answer.kind().isMutation()
          && answer.isDecided()
          && (lowestWritten == null || version.compareTo(lowestWritten) < 0)
          && findWrites(answer, _ -> true).isEmpty()) {
        existingVersions.add(version);
        addVersion(version, Long.MIN_VALUE);
      }
    }
    operations.stream()
        .filter(it -> it.kind() == Kind.DELETE && !it.hasGeneration() && !it.outcome().isRefusal())
        .forEach(this::addPossibleDeletions);
  }

  /** A delete without a version may name any reading that was sent before it ended. */
  private void addPossibleDeletions(Operation delete) {
    new TreeMap<>(startNanosByVersion)
        .forEach(
            (version, startNanos) -> {
              if (version.hasReading() && startNanos <= delete.endNanos()) {
                addVersion(
                    new KeyVersion(version.generation(), version.sequence(), true),
                    Math.max(startNanos, delete.startNanos()));
              }
            });
  }

  private void addVersion(KeyVersion version, long startNanos) {
    startNanosByVersion.merge(version, startNanos, Math::min);
    if (!version.hasReading()) {
      versionsWithoutReading.add(version);
    }
  }

  /**
   * Returns the versions that can explain a decided {@code operation}. There are several only if it
   * has no generation, and none if it shows a version or a value that was not sent.
   */
  NavigableSet<KeyVersion> findCandidates(Operation operation) {
    NavigableSet<KeyVersion> candidates = new TreeSet<>();
    KeyVersion version = operation.getLowestVersion();
    if (version.hasReading() && !operation.kind().isMutation()) {
      findWrites(operation, write -> write.hasValueOf(operation) && !write.outcome().isRefusal())
          .forEach(write -> candidates.add(write.version()));
      if (existingVersions.contains(version)) {
        candidates.add(version);
      }
    } else {
      candidates.addAll(operation.hasGeneration() ? List.of(version) : versionsWithoutReading);
      candidates.removeIf(candidate -> !wasSentBy(candidate, operation.endNanos()));
    }
    return candidates;
  }

  /**
   * Returns the writes, refused ones included, that began before {@code operation} ended, have its
   * sequence and any generation that it names, and meet {@code condition}.
   */
  List<Operation> findWrites(Operation operation, Predicate<Operation> condition) {
    return writesBySequence.getOrDefault(operation.version().sequence(), List.of()).stream()
        .filter(write -> write.startNanos() <= operation.endNanos())
        .filter(write -> !operation.hasGeneration() || write.version().equals(operation.version()))
        .filter(condition)
        .toList();
  }

  /** Returns whether a version above {@code version} that meets {@code condition} was sent. */
  boolean hasHigherVersion(KeyVersion version, long nanos, Predicate<KeyVersion> condition) {
    return startNanosByVersion.tailMap(version, false).entrySet().stream()
        .anyMatch(entry -> entry.getValue() <= nanos && condition.test(entry.getKey()));
  }

  private boolean wasSentBy(KeyVersion version, long nanos) {
    return startNanosByVersion.getOrDefault(version, Long.MAX_VALUE) <= nanos;
  }
}
