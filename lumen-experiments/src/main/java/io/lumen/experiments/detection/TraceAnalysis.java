package io.lumen.experiments.detection;

import io.lumen.membership.MembershipConfig;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.DoubleStream;

/**
 * Replays recorded heartbeat arrivals through each phi formula. Every sender in a trace is alive,
 * so every threshold crossing is false. Prints CSV for scripts/plot_detection.py.
 *
 * <p>The argument is a directory of node logs with the logger {@code io.lumen.heartbeats} at TRACE.
 */
public final class TraceAnalysis {
  /** The intervals of one link in seconds, on the real clock and on the observer's clock. */
  private record Link(double[] realIntervals, double[] observedIntervals) {}

  private record Detector(String name, Supplier<PhiModel> factory, boolean usesObserverClock) {}

  private static final Pattern ARRIVAL =
      Pattern.compile("heartbeat sender=(\\S+) clockNanos=(-?\\d+) observerNanos=(\\d+)");
  private static final MembershipConfig CONFIG = MembershipConfig.DEFAULT;
  private static final double INTERVAL_SECONDS = CONFIG.heartbeatIntervalNanos() / 1e9;
  private static final int TIMEOUT_SAMPLE_PERIOD = 100;
  private static final double MAX_TIMEOUT_SECONDS = 60;

  /** Skipped in each log: while the ring forms, observers change, and links stop and resume. */
  private static final long FORMATION_NANOS = 10_000_000_000L;

  private TraceAnalysis() {}

  public static void main(String[] args) throws IOException {
    List<Link> links = readLinks(Path.of(args[0]));
    printIntervalSummary(links);
    Detector cassandra =
        new Detector("Cassandra", () -> PhiModel.createCassandra(INTERVAL_SECONDS), false);
    Detector akka = new Detector("Akka", () -> PhiModel.createAkka(INTERVAL_SECONDS, 0), false);
    Detector lumen = new Detector("Lumen", () -> PhiModel.createLumen(INTERVAL_SECONDS, 0), true);
    Detector uncorrected = new Detector("Lumen without local health", lumen.factory(), false);
    System.out.println("kind,detector,threshold,timeout_seconds,false_count,link_hours");
    printCurve(links, cassandra, 0.45, 16, 1.08);
    printCurve(links, akka, 0.35, 20_000, 1.25);
    printCurve(links, lumen, 0.1, 70, 1.12);
    printCurve(links, uncorrected, 0.1, 70, 1.12);
    printPoint(links, "default", cassandra, 8);
    printPoint(
        links,
        "default",
        new Detector("Akka", () -> PhiModel.createAkka(INTERVAL_SECONDS, 3), false),
        8);
    for (double threshold : new double[] {1, 2, 3, 4, 8}) {
      printPoint(
          links, threshold == CONFIG.suspectPhi() ? "default" : "candidate", lumen, threshold);
    }
    double marginSeconds = CONFIG.pauseMarginNanos() / 1e9;
    printPoint(
        links,
        "default",
        new Detector("Lumen", () -> PhiModel.createLumen(INTERVAL_SECONDS, marginSeconds), true),
        CONFIG.downPhi());
  }

  private static List<Link> readLinks(Path directory) throws IOException {
    List<Link> links = new ArrayList<>();
    try (DirectoryStream<Path> logs = Files.newDirectoryStream(directory, "*.log")) {
      for (Path log : logs) {
        Map<String, List<long[]>> arrivalsBySender = new HashMap<>();
        Matcher matcher = ARRIVAL.matcher(Files.readString(log));
        while (matcher.find()) {
          if (Long.parseLong(matcher.group(3)) < FORMATION_NANOS) {
            continue;
          }
          arrivalsBySender
              .computeIfAbsent(matcher.group(1), _ -> new ArrayList<>())
              .add(new long[] {Long.parseLong(matcher.group(2)), Long.parseLong(matcher.group(3))});
        }
        for (List<long[]> arrivals : arrivalsBySender.values()) {
          links.add(new Link(computeIntervals(arrivals, 0), computeIntervals(arrivals, 1)));
        }
      }
    }
    return links;
  }

  private static double[] computeIntervals(List<long[]> arrivals, int clockIndex) {
    double[] intervals = new double[arrivals.size() - 1];
    Arrays.setAll(
        intervals,
        index -> (arrivals.get(index + 1)[clockIndex] - arrivals.get(index)[clockIndex]) / 1e9);
    return intervals;
  }

  private static void printIntervalSummary(List<Link> links) {
    double[] sorted =
        links.stream()
            .flatMapToDouble(link -> Arrays.stream(link.realIntervals()))
            .sorted()
            .toArray();
    System.err.printf("linkCount=%d, intervalCount=%d%n", links.size(), sorted.length);
    double mean = Arrays.stream(sorted).average().orElseThrow();
    double variance =
        Arrays.stream(sorted).map(each -> (each - mean) * (each - mean)).average().orElseThrow();
    System.err.printf(
        "meanMillis=%.1f, deviationMillis=%.1f%n", 1e3 * mean, 1e3 * Math.sqrt(variance));
    for (double quantile : new double[] {0.5, 0.9, 0.99, 0.999, 0.9999, 0.99999, 1}) {
      double seconds = sorted[(int) (quantile * (sorted.length - 1))];
      System.err.printf("quantile=%s, intervalMillis=%.1f%n", quantile, 1e3 * seconds);
    }
  }

  private static void printCurve(
      List<Link> links,
      Detector detector,
      double firstThreshold,
      double lastThreshold,
      double factor) {
    DoubleStream.iterate(firstThreshold, each -> each <= lastThreshold, each -> each * factor)
        .forEach(threshold -> printPoint(links, "curve", detector, threshold));
  }

  private static void printPoint(
      List<Link> links, String kind, Detector detector, double threshold) {
    long falseCount = 0;
    double linkSeconds = 0;
    DoubleStream.Builder timeouts = DoubleStream.builder();
    for (Link link : links) {
      PhiModel model = detector.factory().get();
      double[] intervals =
          detector.usesObserverClock() ? link.observedIntervals() : link.realIntervals();
      for (int index = 0; index < intervals.length; index++) {
        falseCount += model.computePhi(intervals[index]) >= threshold ? 1 : 0;
        linkSeconds += link.realIntervals()[index];
        model.addInterval(intervals[index]);
        if ((index + 1) % TIMEOUT_SAMPLE_PERIOD == 0) {
          timeouts.add(findTimeoutSeconds(model, threshold));
        }
      }
    }
    System.out.printf(
        "%s,%s,%.2f,%.3f,%d,%.2f%n",
        kind,
        detector.name(),
        threshold,
        timeouts.build().average().orElseThrow(),
        falseCount,
        linkSeconds / 3_600);
  }

  /** Returns the silence at which phi reaches the threshold: the detection time of a crash. */
  private static double findTimeoutSeconds(PhiModel model, double threshold) {
    double low = 0;
    double high = MAX_TIMEOUT_SECONDS;
    while (high - low > 1e-3) {
      double middle = (low + high) / 2;
      if (model.computePhi(middle) >= threshold) {
        high = middle;
      } else {
        low = middle;
      }
    }
    return high;
  }
}
