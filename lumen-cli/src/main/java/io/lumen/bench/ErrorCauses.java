package io.lumen.bench;

import io.lumen.protocol.Outcome;
import io.lumen.quorum.Failure;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/**
 * The failed attempts of a run, as far as the load process knows their cause and location. Each has
 * a name {@code DIMENSION:VALUE}, so that the counts of several processes add up. Thread-safe.
 */
public final class ErrorCauses {
  private static final String LOCAL = "local:";
  private static final String REMOTE = "remote:";
  private static final String NODE = "node:";
  private static final String REPLICA_SET = "set:";
  private static final int MAX_REPORTED_COUNT = 20;

  private final Map<String, Long> countsByName = new TreeMap<>();

  synchronized void addCount(String name, long count) {
    countsByName.merge(name, count, Long::sum);
  }

  synchronized Map<String, Long> getCounts() {
    return new TreeMap<>(countsByName);
  }

  void addCauses(ErrorCauses other) {
    other.getCounts().forEach(this::addCount);
  }

  /** Counts operations that the load process has refused, so that no node has seen them. */
  void addLocal(String cause, Outcome outcome, long count) {
    addCount(LOCAL + cause + "/" + outcome, count);
  }

  /** Counts operations whose connection to the gateway {@code nodeName} has closed or timed out. */
  void addUnanswered(String nodeName, long count) {
    addCount(REMOTE + "unanswered/" + Outcome.TIMEOUT, count);
    addCount(NODE + nodeName, count);
  }

  void addFailures(Failure failure, long count) {
    String stage = failure.stage().name().toLowerCase(Locale.ROOT);
    addCount(
        (failure.stage().isLocal() ? LOCAL : REMOTE)
            + (stage + (failure.isWrite() ? "_write/" : "_read/") + failure.outcome()),
        count);
    if (failure.replicaSetIndex() >= 0) {
      addCount(REPLICA_SET + failure.replicaSetIndex(), count);
    }
    if (failure.nodeName() != null) {
      addCount(NODE + failure.nodeName(), count);
    }
  }

  /** Adds the counts to {@code report}, each dimension's highest first. */
  void describeCauses(Map<String, Object> report) {
    report.put(
        "local_refusal_count", listCounts(LOCAL).stream().mapToLong(Map.Entry::getValue).sum());
    describeDimension("local_errors", LOCAL, report);
    describeDimension("remote_errors", REMOTE, report);
    describeDimension("errors_by_node", NODE, report);
    describeDimension("errors_by_replica_set", REPLICA_SET, report);
  }

  private void describeDimension(String field, String prefix, Map<String, Object> report) {
    Map<String, Long> counts = new LinkedHashMap<>();
    listCounts(prefix).stream()
        .limit(MAX_REPORTED_COUNT)
        .forEach(entry -> counts.put(entry.getKey().substring(prefix.length()), entry.getValue()));
    if (!counts.isEmpty()) {
      report.put(field, counts);
    }
  }

  private List<Map.Entry<String, Long>> listCounts(String prefix) {
    return getCounts().entrySet().stream()
        .filter(entry -> entry.getKey().startsWith(prefix))
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .toList();
  }
}
