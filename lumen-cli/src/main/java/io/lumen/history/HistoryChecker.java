package io.lumen.history;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.lumen.bench.Violations;
import io.lumen.history.Operation.Kind;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Outcome;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.LongArrayList;

/**
 * Checks a history, in any order of lines, against every {@link Rule}. It holds 40 to 60 bytes for
 * each operation. Not thread-safe.
 */
public final class HistoryChecker {
  /** The share of writes, and of reads, that must succeed unless the user says otherwise. */
  public static final double DEFAULT_MIN_SUCCESS_PERCENT = 80;

  // An operation is packed as its start, its end, its generation, its sequence, and the rest.
  private static final int WORDS_PER_OPERATION = 5;
  private static final int KIND_SHIFT = 32;
  private static final int OUTCOME_SHIFT = 36;
  private static final long DELETION_FLAG = 1L << 40;
  private static final int CLIENT_SHIFT = 41;
  private static final int ORDINAL_MASK = 0xF;
  private static final List<Kind> KINDS = List.of(Kind.values());
  private static final List<Outcome> OUTCOMES = List.of(Outcome.values());

  /** The result of a check, with a count for every rule. */
  public record Verdict(
      long operationCount,
      long keyCount,
      long inspectionCount,
      Map<Kind, Long> lifeCycleSuccessCounts,
      double writeSuccessPercent,
      double readSuccessPercent,
      Map<Rule, Long> violationCounts,
      List<String> examples) {
    public long getViolationCount() {
      return violationCounts.values().stream().mapToLong(Long::longValue).sum();
    }

    /** Returns the figures by their JSON names. */
    public Map<String, Object> createReport() {
      Map<String, Object> report = new LinkedHashMap<>();
      report.put("operation_count", operationCount);
      report.put("key_count", keyCount);
      report.put("inspection_count", inspectionCount);
      report.put("life_cycle_success_counts", lifeCycleSuccessCounts);
      report.put("write_success_percent", writeSuccessPercent);
      report.put("read_success_percent", readSuccessPercent);
      report.put("violations_by_rule", violationCounts);
      report.put("violation_count", getViolationCount());
      return report;
    }
  }

  private final Map<String, LongArrayList> wordsByKey = new LinkedHashMap<>();
  private final Map<String, Integer> clientIndexes = new HashMap<>();
  private final List<String> clients = new ArrayList<>();
  private final long[] totalCounts = new long[KINDS.size()];
  private final long[] successCounts = new long[KINDS.size()];

  /** Adds every line of a file, except empty ones and those that start with {@code #}. */
  public HistoryChecker addFile(Path file) throws IOException {
    try (BufferedReader reader = Files.newBufferedReader(file, ISO_8859_1)) {
      long lineNumber = 1;
      for (String line = reader.readLine(); line != null; line = reader.readLine(), lineNumber++) {
        try {
          if (!line.isEmpty() && !line.startsWith("#")) {
            add(Operation.parse(line));
          }
        } catch (IllegalArgumentException e) {
          throw new IOException("%s, line %d: %s".formatted(file, lineNumber, e.getMessage()), e);
        }
      }
    }
    return this;
  }

  /** Adds one operation. */
  public void add(Operation operation) {
    long clientIndex = clientIndexes.computeIfAbsent(operation.client(), _ -> clients.size());
    if (clientIndex == clients.size()) {
      clients.add(operation.client());
    }
    LongArrayList words = wordsByKey.computeIfAbsent(operation.key(), _ -> new LongArrayList());
    words.addLong(operation.startNanos());
    words.addLong(operation.endNanos());
    words.addLong(operation.version().generation());
    words.addLong(operation.version().sequence());
    words.addLong(
        Integer.toUnsignedLong(operation.valueHash())
            | (long) KINDS.indexOf(operation.kind()) << KIND_SHIFT
            | (long) OUTCOMES.indexOf(operation.outcome()) << OUTCOME_SHIFT
            | (operation.version().isDeleted() ? DELETION_FLAG : 0)
            | clientIndex << CLIENT_SHIFT);
    totalCounts[KINDS.indexOf(operation.kind())]++;
    successCounts[KINDS.indexOf(operation.kind())] += operation.outcome().isAcknowledged() ? 1 : 0;
  }

  /** Checks everything added. With {@code hasExistingData}, keys may start with older versions. */
  public Verdict checkRules(double minSuccessPercent, boolean hasExistingData) {
    Map<Rule, Violations> violations = new EnumMap<>(Rule.class);
    wordsByKey.forEach(
        (key, words) ->
            new KeyChecker(
                    unpack(key, words),
                    hasExistingData,
                    (rule, operation, reason) ->
                        report(
                            violations,
                            rule,
                            operation.format().replace('\t', ' ') + ": " + reason))
                .checkOperations());
    for (Kind kind : List.of(Kind.WRITE, Kind.READ)) {
      if (getSuccessPercent(kind) < minSuccessPercent) {
        report(
            violations,
            Rule.AVAILABILITY,
            "%.1f%% of %d %s requests succeeded, expected at least %s%%"
                .formatted(getSuccessPercent(kind), getCount(kind), kind, minSuccessPercent));
      }
    }
    Map<Rule, Long> counts = new EnumMap<>(Rule.class);
    for (Rule rule : Rule.values()) {
      counts.put(rule, violations.getOrDefault(rule, new Violations()).getCount());
    }
    Map<Kind, Long> lifeCycleCounts = new EnumMap<>(Kind.class);
    for (Kind kind : List.of(Kind.DELETE, Kind.RESET, Kind.SILENT)) {
      lifeCycleCounts.put(kind, successCounts[KINDS.indexOf(kind)]);
    }
    return new Verdict(
        Arrays.stream(totalCounts).sum() - getCount(Kind.INSPECT),
        wordsByKey.size(),
        getCount(Kind.INSPECT),
        lifeCycleCounts,
        getSuccessPercent(Kind.WRITE),
        getSuccessPercent(Kind.READ),
        counts,
        violations.values().stream().flatMap(each -> each.getExamples().stream()).toList());
  }

  private static void report(Map<Rule, Violations> violations, Rule rule, String description) {
    violations
        .computeIfAbsent(rule, _ -> new Violations())
        .add("%s (%s): %s".formatted(rule, rule.getDescription(), description));
  }

  private long getCount(Kind kind) {
    return totalCounts[KINDS.indexOf(kind)];
  }

  private double getSuccessPercent(Kind kind) {
    return 100.0 * successCounts[KINDS.indexOf(kind)] / Math.max(1, getCount(kind));
  }

  private List<Operation> unpack(String key, LongArrayList words) {
    List<Operation> operations = new ArrayList<>();
    for (int index = 0; index < words.size(); index += WORDS_PER_OPERATION) {
      long packed = words.getLong(index + 4);
      operations.add(
          new Operation(
              words.getLong(index),
              words.getLong(index + 1),
              clients.get((int) (packed >>> CLIENT_SHIFT)),
              KINDS.get((int) (packed >>> KIND_SHIFT) & ORDINAL_MASK),
              key,
              new KeyVersion(
                  words.getLong(index + 2),
                  words.getLong(index + 3),
                  (packed & DELETION_FLAG) != 0),
              (int) packed,
              OUTCOMES.get((int) (packed >>> OUTCOME_SHIFT) & ORDINAL_MASK)));
    }
    return operations;
  }
}
