import org.HdrHistogram.Histogram;
import org.HdrHistogram.HistogramLogReader;

/**
 * Prints the write latency of {@code bench --histogram} between pairs of Unix seconds. Usage:
 * {@code java -cp 'lib/*' WindowLatency.java FILE NAME:START:END...}
 */
public class WindowLatency {
  public static void main(String[] arguments) throws Exception {
    for (int index = 1; index < arguments.length; index++) {
      printWriteLatency(arguments[0], arguments[index].split(":"));
    }
  }

  private static void printWriteLatency(String file, String[] window) throws Exception {
    var sum = new Histogram(3);
    try (var reader = new HistogramLogReader(file)) {
      while (reader.nextAbsoluteIntervalHistogram(0, Double.MAX_VALUE) instanceof Histogram interval) {
        long seconds = (interval.getStartTimeStamp() + interval.getEndTimeStamp()) / 2000;
        if (interval.getTag().startsWith("measured/write/")
            && seconds >= Long.parseLong(window[1])
            && seconds < Long.parseLong(window[2])) {
          sum.add(interval);
        }
      }
    }
    System.out.printf(
        "%s: writes=%d, p50=%.1f ms, p99=%.1f ms%n",
        window[0],
        sum.getTotalCount(),
        sum.getValueAtPercentile(50) / 1000.0,
        sum.getValueAtPercentile(99) / 1000.0);
  }
}
