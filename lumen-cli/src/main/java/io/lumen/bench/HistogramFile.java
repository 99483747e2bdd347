package io.lumen.bench;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.lumen.protocol.Outcome;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.HistogramLogReader;
import org.HdrHistogram.HistogramLogWriter;

/**
 * Stores a {@link LatencyLog} as an HdrHistogram interval log. Values are microseconds, timestamps
 * are Unix seconds, and a tag is {@code SERIES/write|read/OUTCOME}. Comments hold the {@link
 * ErrorCauses}. The last line is a comment with the length of the measured interval, so a truncated
 * file is rejected.
 */
public final class HistogramFile {
  private static final String TRAILER_PREFIX = "[MeasuredSeconds: ";
  private static final String CAUSE_PREFIX = "ErrorCause ";
  private static final String WRITE = "write";

  private HistogramFile() {}

  /** Writes the log; the caller closes {@code output}. */
  public static void writeLog(LatencyLog log, OutputStream output) throws IOException {
    var stream = new PrintStream(output, false, UTF_8);
    var writer = new HistogramLogWriter(stream);
    writer.outputLogFormatVersion();
    writer.outputLegend();
    log.seriesByName.forEach(
        (name, series) -> {
          writeSeries(writer, name + "/" + WRITE, series, true);
          writeSeries(writer, name + "/read", series, false);
        });
    log.errorCauses
        .getCounts()
        .forEach((name, count) -> writer.outputComment(CAUSE_PREFIX + count + " " + name));
    writer.outputComment(TRAILER_PREFIX + log.measuredSeconds + "]");
    if (stream.checkError()) {
      throw new IOException("Cannot write the histogram file");
    }
  }

  private static void writeSeries(
      HistogramLogWriter writer, String tagPrefix, IntervalSeries series, boolean isWrite) {
    for (Map.Entry<Long, LoadStatistics> interval : series.intervals.entrySet()) {
      double startSeconds = interval.getKey() / 1e3;
      double endSeconds = (interval.getKey() + series.intervalMillis) / 1e3;
      for (var entry : interval.getValue().getOperations(isWrite).histograms.entrySet()) {
        entry.getValue().setTag(tagPrefix + "/" + entry.getKey());
        writer.outputIntervalHistogram(
            startSeconds, endSeconds, entry.getValue(), LoadStatistics.UNITS_PER_MILLISECOND);
      }
    }
  }

  /** Reads a file that {@link #writeLog} wrote. */
  public static LatencyLog readLog(Path file) throws IOException {
    String lastLine;
    try (Stream<String> lines = Files.lines(file, ISO_8859_1)) {
      lastLine = lines.reduce("", (_, line) -> line);
    }
    if (!lastLine.startsWith("#" + TRAILER_PREFIX) || !lastLine.endsWith("]")) {
      throw new IOException(file + " is truncated, or was not written by bench --histogram");
    }
    var log = new LatencyLog();
    try (var reader = new HistogramLogReader(file.toFile());
        Stream<String> lines = Files.lines(file, ISO_8859_1)) {
      lines
          .filter(line -> line.startsWith("#" + CAUSE_PREFIX))
          .map(line -> line.split(" ", 3))
          .forEach(fields -> log.errorCauses.addCount(fields[2], Long.parseLong(fields[1])));
      log.measuredSeconds =
          Double.parseDouble(
              lastLine.substring(1 + TRAILER_PREFIX.length(), lastLine.length() - 1));
      while (reader.nextAbsoluteIntervalHistogram(0, Double.MAX_VALUE) instanceof Histogram next) {
        String[] tagParts = next.getTag().split("/", -1);
        IntervalSeries series = log.getSeries(tagParts[0]);
        // The midpoint, because the reader rounds a timestamp down.
        series
            .getInterval(next.getStartTimeStamp() + series.intervalMillis / 2)
            .getOperations(tagParts[1].equals(WRITE))
            .addHistogram(Outcome.valueOf(tagParts[2]), next);
      }
    } catch (RuntimeException e) {
      throw new IOException(file + " has a malformed histogram: " + e, e);
    }
    return log;
  }
}
