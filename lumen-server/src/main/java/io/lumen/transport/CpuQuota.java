package io.lumen.transport;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Reads the CPU quota of this process. The JVM rounds it up to whole CPUs, and keeps the cgroup in
 * which it started.
 */
final class CpuQuota {
  private CpuQuota() {}

  /**
   * Returns the lowest quota of the process's cgroup and its ancestors, in CPUs, or infinity.
   *
   * @param root the root of the file system
   */
  static double readCpuCount(Path root) throws IOException {
    double cpuCount = Double.POSITIVE_INFINITY;
    for (String line : Files.readAllLines(root.resolve("proc/self/cgroup"))) {
      String[] fields = line.split(":", 3);
      // The line of cgroup v2 has no controllers.
      if (fields[1].isEmpty() || List.of(fields[1].split(",", -1)).contains("cpu")) {
        Path mount = root.resolve("sys/fs/cgroup").resolve(fields[1].isEmpty() ? "" : "cpu");
        for (Path directory = Path.of(mount + fields[2]);
            directory != null && directory.startsWith(mount);
            directory = directory.getParent()) {
          cpuCount = Math.min(cpuCount, readOwnCpuCount(directory));
        }
      }
    }
    return cpuCount;
  }

  private static double readOwnCpuCount(Path directory) throws IOException {
    var text = new StringBuilder();
    for (String name : List.of("cpu.max", "cpu.cfs_quota_us", "cpu.cfs_period_us")) {
      if (Files.exists(directory.resolve(name))) {
        text.append(Files.readString(directory.resolve(name)));
      }
    }
    // No quota is "max" in cgroup v2, and -1 in v1.
    String[] quotaAndPeriod = text.toString().split("\\s", -1);
    return quotaAndPeriod[0].matches("\\d+")
        ? Double.parseDouble(quotaAndPeriod[0]) / Double.parseDouble(quotaAndPeriod[1])
        : Double.POSITIVE_INFINITY;
  }
}
