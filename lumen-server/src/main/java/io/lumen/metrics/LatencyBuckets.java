package io.lumen.metrics;

import java.util.Arrays;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.HistogramIterationValue;

/** An immutable copy of a latency histogram, in the fixed buckets that are exported. */
public final class LatencyBuckets {
  private static final double MICROS_PER_SECOND = 1e6;
  private static final double[] UPPER_BOUNDS_SECONDS = {
    0.00025,
    0.0005,
    0.001,
    0.0025,
    0.005,
    0.0075,
    0.01,
    0.015,
    0.025,
    0.05,
    0.1,
    0.25,
    0.5,
    1,
    2.5,
    5,
    Double.POSITIVE_INFINITY
  };

  private final long[] counts = new long[UPPER_BOUNDS_SECONDS.length];
  private final double sumSeconds;

  /** Copies a histogram of microseconds. The sum has that histogram's precision. */
  public LatencyBuckets(Histogram micros) {
    double sum = 0;
    int bucketIndex = 0;
    for (HistogramIterationValue step : micros.recordedValues()) {
      double seconds = micros.medianEquivalentValue(step.getValueIteratedTo()) / MICROS_PER_SECOND;
      while (seconds > UPPER_BOUNDS_SECONDS[bucketIndex]) {
        bucketIndex++;
      }
      counts[bucketIndex] += step.getCountAtValueIteratedTo();
      sum += seconds * step.getCountAtValueIteratedTo();
    }
    sumSeconds = sum;
  }

  public static double[] getUpperBoundsSeconds() {
    return UPPER_BOUNDS_SECONDS.clone();
  }

  /** Returns the count of each bucket, not cumulative. */
  public long[] getCounts() {
    return counts.clone();
  }

  public long getTotalCount() {
    return Arrays.stream(counts).sum();
  }

  public double getSumSeconds() {
    return sumSeconds;
  }
}
