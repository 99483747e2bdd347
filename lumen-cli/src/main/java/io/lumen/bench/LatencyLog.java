package io.lumen.bench;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The histograms of a run, as named series of intervals. The logs of clients, and of machines that
 * ran at the same time, add up exactly. Not thread-safe.
 */
public final class LatencyLog {
  private static final String NODE_PREFIX = "node:";
  private static final long SECOND_MILLIS = 1000;

  /** Short enough to select a pause of 2 s afterwards. */
  private static final long NODE_INTERVAL_MILLIS = 100;

  final Map<String, IntervalSeries> seriesByName = new TreeMap<>();

  /** The operations that were due in the warm-up, by that time. */
  final IntervalSeries warmup = getSeries("warmup");

  /** The operations that were due after it, by that time. */
  final IntervalSeries measured = getSeries("measured");

  /** All operations that were sent, by the time of their answer. */
  final IntervalSeries answered = getSeries("answered");

  /** Of the entire run. */
  final ErrorCauses errorCauses = new ErrorCauses();

  /** The divisor of the rates. */
  double measuredSeconds;

  IntervalSeries getSeries(String name) {
    long intervalMillis = name.startsWith(NODE_PREFIX) ? NODE_INTERVAL_MILLIS : SECOND_MILLIS;
    return seriesByName.computeIfAbsent(name, _ -> new IntervalSeries(intervalMillis));
  }

  /** Returns the operations on the keys that are homed on a node, by the time they were due. */
  IntervalSeries getNodeSeries(String nodeName) {
    return getSeries(NODE_PREFIX + nodeName);
  }

  /** Adds the log of a concurrent run. */
  public void addLog(LatencyLog other) {
    other.seriesByName.forEach((name, series) -> getSeries(name).addSeries(series));
    errorCauses.addCauses(other.errorCauses);
    measuredSeconds = Math.max(measuredSeconds, other.measuredSeconds);
  }

  /** Returns the totals, by their JSON names. */
  public Map<String, Object> createReport() {
    LoadStatistics warmupSum = warmup.computeSum();
    LoadStatistics sum = measured.computeSum();
    Map<String, Object> report = new LinkedHashMap<>();
    long writeCount = sum.getWrites().getSuccessCount();
    report.put("acknowledged_writes", writeCount + warmupSum.getWrites().getSuccessCount());
    report.put("writes_per_second", writeCount / measuredSeconds);
    report.put("reads_per_second", sum.getReads().getSuccessCount() / measuredSeconds);
    sum.describeLatency("", report);
    report.put("error_count", sum.getErrorCount());
    sum.describeErrors("", report);
    report.put("stale_generation_count", warmupSum.getStaleCount() + sum.getStaleCount());
    report.put("warmup_error_count", warmupSum.getErrorCount());
    warmupSum.describeErrors("warmup_", report);
    errorCauses.describeCauses(report);
    return report;
  }

  /** Returns one row for each second of the wall clock in which something was due or answered. */
  public List<Map<String, Object>> createTimeline() {
    var due = new IntervalSeries(SECOND_MILLIS);
    due.addSeries(warmup);
    due.addSeries(measured);
    var startTimes = new TreeSet<>(due.intervals.keySet());
    startTimes.addAll(answered.intervals.keySet());
    return startTimes.stream()
        .map(millis -> createRow(millis, due.getInterval(millis), answered.getInterval(millis)))
        .toList();
  }

  private static Map<String, Object> createRow(
      long startMillis, LoadStatistics due, LoadStatistics answered) {
    Map<String, Object> row = new LinkedHashMap<>();
    row.put("unix_second", startMillis / SECOND_MILLIS);
    row.put("due_writes", due.getWrites().getCount());
    row.put("acknowledged_writes", answered.getWrites().getSuccessCount());
    row.put("write_p99_ms", due.getWrites().getPercentileMillis(99));
    row.put("read_p99_ms", due.getReads().getPercentileMillis(99));
    row.put("error_count", due.getErrorCount());
    due.describeErrors("", row);
    return row;
  }

  /** Adds the figures of these faults of watched nodes to {@code report}. */
  public void describeFaults(List<FaultWindow> windows, Map<String, Object> report) {
    var sum = new LoadStatistics();
    for (FaultWindow window : windows) {
      IntervalSeries series = getNodeSeries(window.nodeName());
      LoadStatistics part = series.computeSum(window.startUnixMillis(), window.endUnixMillis());
      if (part.getSuccessCount() + part.getErrorCount() == 0) {
        throw new IllegalArgumentException(
            "No operation was recorded in %s; check the times, and that bench had --watch-node %s"
                .formatted(window, window.nodeName()));
      }
      sum.add(part);
    }
    FaultLatency.describeFaults(windows.size(), sum, report);
  }
}
