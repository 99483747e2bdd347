package io.lumen.metrics;

import static io.lumen.metrics.Metric.createCounter;
import static io.lumen.metrics.Metric.createGauge;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * This process's use of the machine, from {@code /proc}. The JMX beans would give the same figures
 * for several more megabytes per node.
 */
public final class ProcessMetrics {
  private static final Path PROCESS_DIRECTORY = Path.of("/proc/self");
  private static final double TICKS_PER_SECOND = 100;
  private static final int PAGE_BYTES = 4096;
  private static final long START_SECONDS =
      ProcessHandle.current().info().startInstant().orElseThrow().getEpochSecond();

  // Indexes into /proc/self/stat, counted from the field after the command name.
  private static final int USER_TICKS_INDEX = 11;
  private static final int SYSTEM_TICKS_INDEX = 12;
  private static final int THREAD_COUNT_INDEX = 17;
  private static final int RESIDENT_PAGES_INDEX = 21;

  private ProcessMetrics() {}

  /** Reads files, so call it off the event loop. */
  public static List<Metric> collect() {
    try (Stream<Path> descriptors = Files.list(PROCESS_DIRECTORY.resolve("fd"))) {
      String stat = Files.readString(PROCESS_DIRECTORY.resolve("stat"), ISO_8859_1);
      String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
      long ticks =
          Long.parseLong(fields[USER_TICKS_INDEX]) + Long.parseLong(fields[SYSTEM_TICKS_INDEX]);
      Runtime runtime = Runtime.getRuntime();
      return List.of(
          createCounter(
              "process_cpu_seconds", "User and system CPU time.", ticks / TICKS_PER_SECOND),
          createGauge(
              "process_start_time_seconds", "When the process started.", (double) START_SECONDS),
          createGauge(
              "process_resident_memory_bytes",
              "Resident memory.",
              Double.parseDouble(fields[RESIDENT_PAGES_INDEX]) * PAGE_BYTES),
          createGauge(
              "process_threads", "Threads.", Double.parseDouble(fields[THREAD_COUNT_INDEX])),
          createGauge("process_open_fds", "Open files and sockets.", (double) descriptors.count()),
          createGauge(
              "lumen_heap_used_bytes",
              "Java heap in use, garbage included.",
              (double) (runtime.totalMemory() - runtime.freeMemory())),
          createGauge("lumen_heap_limit_bytes", "Java heap limit.", (double) runtime.maxMemory()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
