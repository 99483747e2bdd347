package io.lumen.experiments.interfaces;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.HistogramLogReader;

/**
 * Adds the write latency of each step's whole intervals to the lines of {@link DashboardBenchmark}.
 * Arguments: the file of those lines, and that of {@code bench --histogram}.
 */
public final class StepLatencies {
  private static final Pattern LINE = Pattern.compile("(\\d+) (\\S+ seconds=([0-9.]+) .*)");

  private StepLatencies() {}

  public static void main(String[] arguments) throws IOException {
    for (String line : Files.readAllLines(Path.of(arguments[0]))) {
      Matcher step = LINE.matcher(line);
      if (step.matches()) {
        long endMillis = Long.parseLong(step.group(1));
        long startMillis = endMillis - Math.round(1000 * Double.parseDouble(step.group(3)));
        Histogram latencies = readLatencies(arguments[1], startMillis, endMillis);
        System.out.printf(
            "%s writes=%d write_p50_ms=%.1f write_p99_ms=%.1f%n",
            step.group(2),
            latencies.getTotalCount(),
            latencies.getValueAtPercentile(50) / 1e3,
            latencies.getValueAtPercentile(99) / 1e3);
      }
    }
  }

  private static Histogram readLatencies(String fileName, long startMillis, long endMillis)
      throws IOException {
    var latencies = new Histogram(3);
    try (var reader = new HistogramLogReader(fileName)) {
      while (reader.nextAbsoluteIntervalHistogram(0, Double.MAX_VALUE) instanceof Histogram next) {
        if (next.getTag().startsWith("measured/write/")
            && next.getStartTimeStamp() >= startMillis
            && next.getEndTimeStamp() <= endMillis) {
          latencies.add(next);
        }
      }
    }
    return latencies;
  }
}
