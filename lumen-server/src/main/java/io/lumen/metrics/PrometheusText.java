package io.lumen.metrics;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.InfoSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Formats metrics in the Prometheus text format. It is the only class that uses the Prometheus
 * library, so a node that is never scraped does not load it.
 */
public final class PrometheusText {
  public static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

  private PrometheusText() {}

  public static byte[] format(List<Metric> metrics) {
    var snapshots = new MetricSnapshots(metrics.stream().map(PrometheusText::convert).toList());
    var output = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(output, snapshots);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toByteArray();
  }

  private static MetricSnapshot convert(Metric metric) {
    return switch (metric) {
      case Metric.Scalar scalar ->
          convertValues(metric, scalar.isCounter(), Map.of(Labels.EMPTY, scalar.value()));
      case Metric.Labeled labeled ->
          convertValues(
              metric,
              labeled.isCounter(),
              labeled.values().entrySet().stream()
                  .collect(
                      Collectors.toMap(
                          entry -> Labels.of(labeled.label(), entry.getKey()),
                          Map.Entry::getValue)));
      case Metric.Info info ->
          InfoSnapshot.builder()
              .name(info.name())
              .help(info.help())
              .dataPoint(
                  new InfoSnapshot.InfoDataPointSnapshot(Labels.of(info.label(), info.value())))
              .build();
      case Metric.Latency latency -> convertLatency(latency);
    };
  }

  private static MetricSnapshot convertValues(
      Metric metric, boolean isCounter, Map<Labels, Double> values) {
    if (isCounter) {
      var counter = CounterSnapshot.builder().name(metric.name()).help(metric.help());
      values.forEach(
          (labels, value) ->
              counter.dataPoint(
                  CounterDataPointSnapshot.builder().labels(labels).value(value).build()));
      return counter.build();
    }
    var gauge = GaugeSnapshot.builder().name(metric.name()).help(metric.help());
    values.forEach(
        (labels, value) ->
            gauge.dataPoint(GaugeDataPointSnapshot.builder().labels(labels).value(value).build()));
    return gauge.build();
  }

  private static MetricSnapshot convertLatency(Metric.Latency latency) {
    var buckets =
        ClassicHistogramBuckets.of(
            LatencyBuckets.getUpperBoundsSeconds(), latency.buckets().getCounts());
    return HistogramSnapshot.builder()
        .name(latency.name())
        .help(latency.help())
        .dataPoint(
            HistogramDataPointSnapshot.builder()
                .classicHistogramBuckets(buckets)
                .sum(latency.buckets().getSumSeconds())
                .build())
        .build();
  }
}
