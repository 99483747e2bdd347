package io.lumen.faults;

import static io.lumen.cli.CommandResult.createProcess;
import static io.lumen.cli.CommandResult.runProcess;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.cli.Facility;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A node process in a memory cgroup (version 1) of its own, below the cgroup of the test. */
final class CgroupNode implements AutoCloseable {
  private final Path cgroup;
  private final Path logPath;
  private final ProcessBuilder builder;
  private Process process;
  private long peakBytes;

  /** Starts the node. {@code builder} is its command line without the cgroup. */
  CgroupNode(ProcessBuilder builder, Path logPath, long limitBytes) throws Exception {
    this.builder = builder;
    this.logPath = logPath;
    cgroup =
        Facility.findMemoryCgroup()
            .resolve("lumen-%d-%s".formatted(ProcessHandle.current().pid(), logPath.getFileName()));
    // Version 1 counts socket buffers separately, and only once they have a limit.
    String script =
        "mkdir \"$0\" && cd \"$0\" && echo 0 >memory.swappiness"
            + " && echo $1 >memory.limit_in_bytes && echo $1 >memory.kmem.tcp.limit_in_bytes";
    Facility.MEMORY_CGROUPS.assumeSuccess(
        runProcess(createProcess("sh", "-c", script, cgroup, limitBytes)));
    String launcher = "echo $$ >\"$0/cgroup.procs\" && exec \"$@\"";
    builder.command().addAll(0, createProcess("sh", "-c", launcher, cgroup).command());
    builder.redirectErrorStream(true).redirectOutput(Redirect.appendTo(logPath.toFile()));
    process = builder.start();
  }

  long getPid() {
    return process.pid();
  }

  /** Returns the node's own threads, without those of the JVM. */
  List<String> listThreadIds() throws IOException {
    List<String> threadIds = new ArrayList<>();
    try (var threads = Files.newDirectoryStream(Path.of("/proc", "" + process.pid(), "task"))) {
      for (Path thread : threads) {
        try {
          if (Files.readString(thread.resolve("comm")).startsWith("lumen-")) {
            threadIds.add(thread.getFileName().toString());
          }
        } catch (IOException endedThread) {
          // The JVM ends idle compiler threads.
        }
      }
    }
    return threadIds;
  }

  void killAndRestart() throws Exception {
    assertAlive();
    process.destroyForcibly().waitFor();
    process = builder.start();
  }

  void assertAlive() throws IOException {
    assertThat(process.isAlive())
        .as("%s is alive: oomKillCount=%d", logPath, readCounter("memory.oom_control", "oom_kill"))
        .isTrue();
  }

  /** Returns a number from the node's log line {@code Resource plan}. */
  long readPlanValue(String name) throws IOException {
    Matcher matcher = Pattern.compile(name + "=(\\d+)").matcher(Files.readString(logPath));
    assertThat(matcher.find()).as("%s in %s", name, logPath).isTrue();
    return Long.parseLong(matcher.group(1));
  }

  /** Returns the highest sum of anonymous memory and socket buffers at any call so far. */
  long samplePeakBytes() {
    try {
      String socketBytes = Files.readString(cgroup.resolve("memory.kmem.tcp.usage_in_bytes"));
      peakBytes =
          Math.max(
              peakBytes, readCounter("memory.stat", "rss") + Long.parseLong(socketBytes.strip()));
      return peakBytes;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private long readCounter(String fileName, String counterName) throws IOException {
    return Files.readAllLines(cgroup.resolve(fileName)).stream()
        .filter(line -> line.startsWith(counterName + " "))
        .mapToLong(line -> Long.parseLong(line.substring(counterName.length() + 1)))
        .sum();
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
    ClusterTestBase.waitUntil(() -> Files.deleteIfExists(cgroup));
  }
}
