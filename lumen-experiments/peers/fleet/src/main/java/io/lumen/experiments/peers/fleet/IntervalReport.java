package io.lumen.experiments.peers.fleet;

import java.io.File;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.HistogramLogReader;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Prints the latency of all machines' requests that were due in each of the given intervals. */
@Command(name = "load.sh report", mixinStandardHelpOptions = true)
public final class IntervalReport implements Callable<Integer> {
  private static final List<String> DUE_TIME_SERIES = List.of("warmup", "measured");
  private static final List<String> FAILURES = List.of("UNAVAILABLE", "OVERLOADED", "TIMEOUT");

  @Option(names = "--interval", required = true, description = "START,END in whole Unix seconds")
  private List<String> intervals;

  @Parameters(arity = "1..*", description = "The files of --histogram")
  private List<File> files;

  private final List<Histogram> histograms = new ArrayList<>();

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new IntervalReport()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    for (File file : files) {
      try (var reader = new HistogramLogReader(file)) {
        while (reader.nextAbsoluteIntervalHistogram(0, Double.MAX_VALUE)
            instanceof Histogram next) {
          histograms.add(next);
        }
      }
    }
    for (String interval : intervals) {
      String[] bounds = interval.split(",", 2);
      for (String operation : List.of("write", "read")) {
        printInterval(Long.parseLong(bounds[0]), Long.parseLong(bounds[1]), operation);
      }
    }
    return 0;
  }

  private void printInterval(long startSeconds, long endSeconds, String operation) {
    var micros = new Histogram(3);
    long errorCount = 0;
    for (Histogram histogram : histograms) {
      String[] tag = histogram.getTag().split("/", -1); // SERIES/OPERATION/OUTCOME
      long dueSeconds = Math.round(histogram.getStartTimeStamp() / 1e3);
      if (DUE_TIME_SERIES.contains(tag[0])
          && tag[1].equals(operation)
          && dueSeconds >= startSeconds
          && dueSeconds < endSeconds) {
        histogram
            .recordedValues()
            .forEach(
                step ->
                    micros.recordValueWithCount(
                        step.getValueIteratedTo(), step.getCountAtValueIteratedTo()));
        errorCount += FAILURES.contains(tag[2]) ? histogram.getTotalCount() : 0;
      }
    }
    System.out.printf(
        Locale.ROOT,
        "%d,%d %s per_second=%d p50_ms=%.1f p99_ms=%.1f max_ms=%.0f error_count=%d%n",
        startSeconds,
        endSeconds,
        operation,
        (micros.getTotalCount() - errorCount) / (endSeconds - startSeconds),
        micros.getValueAtPercentile(50) / 1e3,
        micros.getValueAtPercentile(99) / 1e3,
        micros.getMaxValue() / 1e3,
        errorCount);
  }
}
