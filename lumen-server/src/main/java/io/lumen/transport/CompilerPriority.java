package io.lumen.transport;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.storage.Libc;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.concurrent.Executors;
import org.slf4j.LoggerFactory;

/**
 * Keeps the JVM's optimizing compiler from taking half of a single CPU or of a smaller quota. It
 * still gets all idle time. See journal/decisions/warm-start.md and send-interval.md.
 *
 * <p>A nice value orders only the threads of one CPU, and a cgroup's quota goes to whichever thread
 * runs first. So while the compiler is busy under a quota below one CPU, all threads run on one
 * CPU. The monitoring thread is exempt, and so the kernel's placement of it selects that CPU.
 */
public final class CompilerPriority {
  /** The kernel truncates the name to 15 characters. */
  private static final String C2_THREAD_NAME_PREFIX = "C2 Compiler";

  private static final int NICE_VALUE = 10;
  private static final double MIN_BUSY_UTILIZATION = 0.1;
  private static final Path TASK_DIRECTORY = Path.of("/proc/self/task");

  private final int compilerThreadId;
  private double compilerUtilization;
  private boolean isConfined;

  private CompilerPriority(int compilerThreadId) {
    this.compilerThreadId = compilerThreadId;
  }

  /** Does nothing in a JVM without C2. */
  @SuppressWarnings("FutureReturnValueIgnored") // The task runs until the process ends.
  public static void startMonitoring() {
    int threadId;
    try {
      threadId = findCompilerThread();
    } catch (IOException e) {
      LoggerFactory.getLogger(CompilerPriority.class)
          .warn("Cannot lower the compiler's priority, so the start is slower: {}", e.toString());
      return;
    }
    if (threadId == 0) {
      return;
    }
    var priority = new CompilerPriority(threadId);
    if (Runtime.getRuntime().availableProcessors() == 1) {
      priority.lowerPriority();
    }
    var sampler =
        new ThreadLoadSampler(
            TASK_DIRECTORY.resolve(threadId + "/schedstat"),
            (utilization, _) -> priority.compilerUtilization = utilization);
    Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("lumen-compiler-priority").daemon().factory())
        .scheduleWithFixedDelay(() -> priority.updateAffinity(sampler), 0, 1, SECONDS);
  }

  private void lowerPriority() {
    Libc.setNiceValue(compilerThreadId, NICE_VALUE);
  }

  private void updateAffinity(ThreadLoadSampler sampler) {
    compilerUtilization = 0;
    sampler.sampleLoad(System.nanoTime());
    try {
      boolean mustConfine =
          compilerUtilization >= MIN_BUSY_UTILIZATION && CpuQuota.readCpuCount(Path.of("/")) < 1;
      if (mustConfine) {
        lowerPriority();
        var cpus = new BitSet();
        cpus.set(Libc.getCurrentCpu());
        setAffinityOfOtherThreads(cpus);
      } else if (isConfined) {
        setAffinityOfOtherThreads(Libc.getOwnAffinity());
      }
      isConfined = mustConfine;
    } catch (IOException noFreeDescriptor) {
      // The next update repeats it.
    }
  }

  private static void setAffinityOfOtherThreads(BitSet cpus) throws IOException {
    Path ownName = Files.readSymbolicLink(Path.of("/proc/thread-self")).getFileName();
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(TASK_DIRECTORY)) {
      for (Path thread : threads) {
        if (!thread.getFileName().equals(ownName)) {
          Libc.setAffinity(parseThreadId(thread), cpus);
        }
      }
    }
  }

  /** Returns the first C2 thread, or 0. With one CPU, the JVM starts no other. */
  private static int findCompilerThread() throws IOException {
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(TASK_DIRECTORY)) {
      for (Path thread : threads) {
        if (Files.readString(thread.resolve("comm")).startsWith(C2_THREAD_NAME_PREFIX)) {
          return parseThreadId(thread);
        }
      }
    }
    return 0;
  }

  private static int parseThreadId(Path thread) {
    return Integer.parseInt(thread.getFileName().toString());
  }
}
