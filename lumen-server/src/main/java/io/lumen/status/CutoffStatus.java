package io.lumen.status;

import com.fasterxml.jackson.core.JsonGenerator;
import io.lumen.metrics.CutoffUsage;
import io.lumen.metrics.Metric;
import io.lumen.ring.Cutoff;
import io.lumen.ring.Ring;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The cut-offs of a member's ring and its share of them, in its status and its metrics. */
final class CutoffStatus {
  private final List<CutoffUsage> usages;
  private final long lateWriteCount;
  private final long nowUnixMillis;
  private final StatusSource node;

  CutoffStatus(StatusSource node) {
    this.node = node;
    usages = node.getStatistics().cutoffUsage.get();
    lateWriteCount = node.getStatistics().lateCutoffWriteCount;
    nowUnixMillis = node.getClusterMonitor().getScheduler().getUnixMillis();
  }

  void writeField(JsonGenerator json) throws IOException {
    json.writeArrayFieldStart("cutoffs");
    for (CutoffUsage usage : usages) {
      Cutoff cutoff = usage.cutoff();
      json.writeStartObject();
      json.writeNumberField("time", cutoff.time());
      json.writeStringField("state", cutoff.getState(nowUnixMillis).getLabel());
      json.writeNumberField("close_time", cutoff.closeTime());
      json.writeNumberField("record_count", cutoff.recordCount());
      json.writeStringField("failure", cutoff.failure());
      json.writeNumberField("memory_bytes", usage.memoryBytes());
      json.writeNumberField("result_fraction", usage.resultFraction());
      json.writeStringField("abstention", usage.abstentionCause());
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  List<Metric> createMetrics() {
    Map<String, Double> stateCounts = new LinkedHashMap<>();
    for (Cutoff.State state : Cutoff.State.values()) {
      stateCounts.put(state.getLabel(), (double) findUsages(state).count());
    }
    Ring ring = node.getDirectory().getRing();
    String prefix = NodeMetrics.PREFIX + "cutoff";
    return List.of(
        new Metric.Labeled(prefix + "s", "The cluster's cut-offs.", false, "state", stateCounts),
        Metric.createGauge(
            prefix + "_daily_scheduled",
            "1 if there is a daily schedule whose next cut-off is listed, and has not failed.",
            ring != null && ring.getCutoffs().isNextDailyCutoffOpen(nowUnixMillis / 1000) ? 1 : 0),
        Metric.createGauge(
            prefix + "_capacity_exceeded",
            "1 if this node lacks the memory or disk space for the peak of the cut-offs.",
            node.getStatistics().lacksCutoffCapacity.getAsBoolean() ? 1 : 0),
        Metric.createGauge(
            prefix + "_records",
            "Readings in the latest closed cut-off.",
            (double)
                findUsages(Cutoff.State.CLOSED)
                    .mapToLong(it -> it.cutoff().recordCount())
                    .reduce(0, (_, later) -> later)),
        Metric.createGauge(
            prefix + "_overdue_seconds",
            "For how long a cut-off that is not closed has been due to close.",
            (double)
                usages.stream()
                    .filter(it -> it.cutoff().isUnclosed())
                    .mapToLong(it -> nowUnixMillis / 1000 - it.cutoff().closeTime())
                    .reduce(0, Math::max)),
        Metric.createGauge(
            prefix + "_closing_ratio",
            "The share of this node's partitions whose result it has, of the closing or closed cut-off with the lowest; 1 without any.",
            Stream.concat(findUsages(Cutoff.State.CLOSING), findUsages(Cutoff.State.CLOSED))
                .mapToDouble(CutoffUsage::resultFraction)
                .min()
                .orElse(1)),
        Metric.createGauge(
            prefix + "_memory_bytes",
            "The part of this node's table that cut-offs take.",
            (double) usages.stream().mapToLong(CutoffUsage::memoryBytes).sum()),
        Metric.createGauge(
            prefix + "_abstentions",
            "Unclosed cut-offs for which this node keeps no readings.",
            (double) usages.stream().filter(it -> !it.abstentionCause().isEmpty()).count()),
        Metric.createCounter(
            prefix + "_late_writes",
            "Readings received as a home after the closing of a cut-off that is not before their time.",
            (double) lateWriteCount));
  }

  private Stream<CutoffUsage> findUsages(Cutoff.State state) {
    return usages.stream().filter(it -> it.cutoff().getState(nowUnixMillis) == state);
  }
}
