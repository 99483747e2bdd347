package io.lumen.experiments.peers;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/** Cumulative Linux counters, in seconds. Server CPU includes running and reaped children. */
record ResourceUsage(double elapsed, double serverCpu, double clientCpu, double steal) {
  private static final double TICKS_PER_SECOND = 100;

  /** The index of utime after the command name; stime, cutime and cstime follow. */
  private static final int USER_TIME_INDEX = 11;

  private static final int STEAL_INDEX = 8;

  static ResourceUsage sample(List<Long> serverPids) {
    double serverCpu = 0;
    for (long pid : serverPids) {
      serverCpu += readCpuSeconds(pid);
      serverCpu +=
          ProcessHandle.of(pid)
              .orElseThrow()
              .children()
              .flatMap(child -> child.info().totalCpuDuration().stream())
              .mapToDouble(duration -> duration.toMillis() / 1e3)
              .sum();
    }
    return new ResourceUsage(
        System.nanoTime() / 1e9,
        serverCpu,
        readCpuSeconds(ProcessHandle.current().pid()),
        Long.parseLong(readFile("/proc/stat").split("\\s+")[STEAL_INDEX]) / TICKS_PER_SECOND);
  }

  ResourceUsage subtract(ResourceUsage start) {
    return new ResourceUsage(
        elapsed - start.elapsed,
        serverCpu - start.serverCpu,
        clientCpu - start.clientCpu,
        steal - start.steal);
  }

  private static double readCpuSeconds(long pid) {
    String stat = readFile("/proc/" + pid + "/stat");
    String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ");
    return Arrays.stream(fields, USER_TIME_INDEX, USER_TIME_INDEX + 4)
            .mapToLong(Long::parseLong)
            .sum()
        / TICKS_PER_SECOND;
  }

  private static String readFile(String path) {
    try {
      return Files.readString(Path.of(path));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
