package io.lumen.transport;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;

/**
 * Measures the CPU load that larger batches could relieve: that of the CPUs on which this process
 * may run, as far as this process can have caused it. The CPUs' load includes what a packet costs
 * outside the process, in the kernel or a tunnel. Not thread-safe.
 */
public final class CpuLoadSampler {
  /**
   * A node's packets cost at most twice as much outside its process as the process takes itself.
   */
  private static final int MAX_LOAD_PER_PROCESS_CORE = 3;

  /** The columns of /proc/stat are user, nice, system, idle, iowait, irq, softirq and steal. */
  private static final int COLUMN_COUNT = 8;

  private static final int IDLE_COLUMN = 3;
  private static final int IOWAIT_COLUMN = 4;
  private static final int STEAL_COLUMN = 7;

  /** A sample takes up to 2 ms, so a process that uses little CPU is sampled less often. */
  private static final long MIN_PROCESS_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final long MAX_SAMPLE_AGE_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final Path procDirectory;
  private final LongSupplier processCpuNanos;
  private final DoubleSupplier quotaLoad;
  private double load;
  private Counters previous = new Counters(0, 0, 0, 0);

  private record Counters(long nanos, long processNanos, long busyTicks, long totalTicks) {}

  /** {@code quotaLoad} supplies the fraction of its cgroup's CPU quota that the process uses. */
  CpuLoadSampler(Path procDirectory, LongSupplier processCpuNanos, DoubleSupplier quotaLoad) {
    this.procDirectory = procDirectory;
    this.processCpuNanos = processCpuNanos;
    this.quotaLoad = quotaLoad;
  }

  public static CpuLoadSampler forProcess() {
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    return new CpuLoadSampler(
        Path.of("/proc"), system::getProcessCpuTime, system::getProcessCpuLoad);
  }

  /** Returns the recent load, from 0 to 1; 0 if it cannot be measured. */
  public double sampleLoad(long nowNanos) {
    if (processCpuNanos.getAsLong() - previous.processNanos >= MIN_PROCESS_NANOS
        || nowNanos - previous.nanos >= MAX_SAMPLE_AGE_NANOS) {
      load = measureLoad(nowNanos);
    }
    return load;
  }

  /** Returns the load since the previous call. */
  double measureLoad(long nowNanos) {
    Counters start = previous;
    Counters end;
    try {
      end = readCounters(nowNanos);
    } catch (IOException noFreeDescriptor) {
      return 0;
    }
    previous = end;
    if (start.totalTicks == 0 || end.totalTicks <= start.totalTicks) {
      return 0;
    }
    double cpuLoad =
        (double) (end.busyTicks - start.busyTicks) / (double) (end.totalTicks - start.totalTicks);
    double processCores =
        (double) (end.processNanos - start.processNanos) / (double) (end.nanos - start.nanos);
    double ownLoad = Math.min(cpuLoad, MAX_LOAD_PER_PROCESS_CORE * processCores);
    return Math.clamp(Math.max(ownLoad, quotaLoad.getAsDouble()), 0, 1);
  }

  private Counters readCounters(long nowNanos) throws IOException {
    BitSet allowedCpus = readAllowedCpus();
    long totalTicks = 0;
    long unusedTicks = 0;
    for (String line : readLines("stat", "cpu")) {
      String[] fields = line.split(" ", -1);
      if (!fields[0].isEmpty() && allowedCpus.get(Integer.parseInt(fields[0]))) {
        long[] ticks =
            Arrays.stream(fields, 1, 1 + COLUMN_COUNT).mapToLong(Long::parseLong).toArray();
        totalTicks += Arrays.stream(ticks).sum();
        unusedTicks += ticks[IDLE_COLUMN] + ticks[IOWAIT_COLUMN] + ticks[STEAL_COLUMN];
      }
    }
    return new Counters(
        nowNanos, processCpuNanos.getAsLong(), totalTicks - unusedTicks, totalTicks);
  }

  /** Parses a list such as {@code 0-3,8}. */
  private BitSet readAllowedCpus() throws IOException {
    var cpus = new BitSet();
    for (String list : readLines("self/status", "Cpus_allowed_list:")) {
      for (String range : list.strip().split(",", -1)) {
        String[] bounds = range.split("-", -1);
        cpus.set(Integer.parseInt(bounds[0]), Integer.parseInt(bounds[bounds.length - 1]) + 1);
      }
    }
    return cpus;
  }

  /** Returns the rest of each line that starts with {@code prefix}. */
  private List<String> readLines(String fileName, String prefix) throws IOException {
    return Files.readAllLines(procDirectory.resolve(fileName)).stream()
        .filter(line -> line.startsWith(prefix))
        .map(line -> line.substring(prefix.length()))
        .toList();
  }
}
