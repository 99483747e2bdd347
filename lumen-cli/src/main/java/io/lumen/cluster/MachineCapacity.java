package io.lumen.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What this machine has left for new node processes. */
record MachineCapacity(long memoryMebibytes, long threadCount, long diskMebibytes) {
  /**
   * What one idle node takes besides shared pages, rounded up from the figures in
   * journal/decisions/jvm-options.md.
   */
  private static final MachineCapacity SMALL_NODE = new MachineCapacity(50, 17, 10);

  private static final MachineCapacity DEFAULT_NODE = new MachineCapacity(192, 24, 160);
  private static final int MEBIBYTE_SHIFT = 20;

  /** Throws {@link ClusterException} unless the machine has the resources and ports for nodes. */
  static void checkMachine(Path directory, String profile, List<LocalNode> nodes) {
    long newCount = nodes.stream().filter(node -> !Files.exists(node.getDataPath())).count();
    measure(directory).checkFit(profile, nodes.size(), newCount);
    for (LocalNode node : nodes) {
      for (int port : List.of(node.peerPort(), node.respPort(), node.httpPort())) {
        FreePorts.findBindFailure(node.host(), port)
            .ifPresent(
                reason -> {
                  throw new ClusterException(
                      "%s cannot listen on %s:%d: %s; no node was started"
                          .formatted(node.name(), node.host(), port, reason));
                });
      }
    }
  }

  void checkFit(String profile, long processCount, long newDirectoryCount) {
    boolean isSmall = profile.equals(ClusterOptions.SMALL_PROFILE);
    MachineCapacity node = isSmall ? SMALL_NODE : DEFAULT_NODE;
    List<String> shortages = new ArrayList<>();
    addShortage(shortages, "MiB of memory", processCount * node.memoryMebibytes, memoryMebibytes);
    addShortage(shortages, "threads", processCount * node.threadCount, threadCount);
    addShortage(shortages, "MiB of disk", newDirectoryCount * node.diskMebibytes, diskMebibytes);
    if (!shortages.isEmpty()) {
      throw new ClusterException(
          "this machine is too small for %d nodes: they need %s. Use fewer --nodes%s"
              .formatted(
                  processCount,
                  String.join("; ", shortages),
                  isSmall ? "" : " or --profile small"));
    }
  }

  private static void addShortage(
      List<String> shortages, String unit, long required, long available) {
    if (required > available) {
      shortages.add("%d %s, but %d are available".formatted(required, unit, available));
    }
  }

  private static MachineCapacity measure(Path directory) {
    long memoryMebibytes =
        Math.min(
            readNumber("/proc/meminfo", "MemAvailable:\\s+(\\d+)") >> 10,
            readCgroupLimit("memory.max") >> MEBIBYTE_SHIFT);
    long threadLimit =
        Math.min(
            Math.min(readNumber("/proc/sys/kernel/pid_max"), readCgroupLimit("pids.max")),
            Math.min(
                readNumber("/proc/sys/kernel/threads-max"),
                readNumber("/proc/self/limits", "Max processes\\s+(\\d+)")));
    long usedThreadCount = readNumber("/proc/loadavg", "/(\\d+)");
    try {
      long diskMebibytes = Files.getFileStore(directory).getUsableSpace() >> MEBIBYTE_SHIFT;
      return new MachineCapacity(memoryMebibytes, threadLimit - usedThreadCount, diskMebibytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the limit of the enclosing container; outside one, the file does not exist. */
  private static long readCgroupLimit(String name) {
    String path = "/sys/fs/cgroup/" + name;
    return Files.exists(Path.of(path)) ? readNumber(path) : Long.MAX_VALUE;
  }

  private static long readNumber(String path) {
    return readNumber(path, "(\\d+)");
  }

  /** Returns the pattern's first group, or the largest value if the file says "unlimited". */
  private static long readNumber(String path, String pattern) {
    Matcher matcher = Pattern.compile(pattern).matcher(Processes.readKernelValue(path));
    return matcher.find() ? Long.parseLong(matcher.group(1)) : Long.MAX_VALUE;
  }
}
