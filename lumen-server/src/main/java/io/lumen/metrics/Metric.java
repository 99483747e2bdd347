package io.lumen.metrics;

import java.util.Map;

/**
 * The value of one metric at one instant, independent of any output format. Immutable, so that it
 * can be formatted off the event loop.
 */
public sealed interface Metric {
  /** Returns the name without the {@code _total} suffix of a counter. */
  String name();

  String help();

  /** A counter or a gauge without labels. */
  record Scalar(String name, String help, boolean isCounter, double value) implements Metric {}

  /** A counter or a gauge with one label; {@code values} is keyed by the label's value. */
  record Labeled(
      String name, String help, boolean isCounter, String label, Map<String, Double> values)
      implements Metric {}

  /** A constant 1 whose label describes the process. Its name gets the suffix {@code _info}. */
  record Info(String name, String help, String label, String value) implements Metric {}

  /** A latency histogram. */
  record Latency(String name, String help, LatencyBuckets buckets) implements Metric {}

  static Metric createCounter(String name, String help, double value) {
    return new Scalar(name, help, true, value);
  }

  static Metric createGauge(String name, String help, double value) {
    return new Scalar(name, help, false, value);
  }
}
