package io.lumen.transport;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.storage.Libc;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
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
  private static final Logger LOG = LoggerFactory.getLogger(CompilerPriority.class);

  /** The kernel truncates the name to 15 characters. */
  private static final String C2_THREAD_NAME_PREFIX = "C2 Compiler";

  private static final int NICE_VALUE = 10;
  private static final double MIN_BUSY_UTILIZATION = 0.1;

  private final ThreadLoadSampler sampler;
  private double compilerUtilization;

  /** The directories of the threads that the last update has confined to one CPU. */
  private List<Path> confinedThreads = List.of();

  /** The JVM adds and ends further compiler threads, but keeps the first. */
  private CompilerPriority(Path firstCompilerThread) {
    sampler =
        new ThreadLoadSampler(
            firstCompilerThread.resolve("schedstat"),
            (utilization, _) -> compilerUtilization = utilization);
  }

  /** Does nothing in a JVM without C2. */
  @SuppressWarnings("FutureReturnValueIgnored") // The task runs until the process ends.
  public static void startMonitoring() {
    try {
      for (Path thread : listOtherThreads()) {
        if (isCompiler(thread)) {
          if (Runtime.getRuntime().availableProcessors() == 1) {
            Libc.setNiceValue(parseThreadId(thread), NICE_VALUE);
          }
          Executors.newSingleThreadScheduledExecutor(
                  Thread.ofPlatform().name("lumen-compiler-priority").daemon().factory())
              .scheduleWithFixedDelay(new CompilerPriority(thread)::updateAffinity, 0, 1, SECONDS);
          return;
        }
      }
    } catch (IOException e) {
      LOG.warn("Cannot lower the compiler's priority, so the start is slower: {}", e.toString());
    }
  }

  private void updateAffinity() {
    compilerUtilization = 0;
    try {
      sampler.sampleLoad(System.nanoTime());
      if (compilerUtilization >= MIN_BUSY_UTILIZATION && CpuQuota.readCpuCount(Path.of("/")) < 1) {
        confineThreads();
      } else if (!confinedThreads.isEmpty()) {
        setAffinity(listOtherThreads(), Libc.getOwnAffinity());
        confinedThreads = List.of();
      }
    } catch (IOException | DirectoryIteratorException endedThreadOrNoFreeDescriptor) {
      // The next update repeats it.
    } catch (RuntimeException e) {
      // The executor would silently cancel all later updates.
      LOG.error("Cannot update the threads' CPU affinity", e);
    }
  }

  private void confineThreads() throws IOException {
    List<Path> threads = listOtherThreads();
    for (Path thread : threads) {
      if (!confinedThreads.contains(thread) && isCompiler(thread)) {
        Libc.setNiceValue(parseThreadId(thread), NICE_VALUE);
      }
    }
    var cpus = new BitSet();
    cpus.set(Libc.getCurrentCpu());
    setAffinity(threads, cpus);
    confinedThreads = threads;
  }

  private static void setAffinity(List<Path> threads, BitSet cpus) {
    threads.forEach(thread -> Libc.setAffinity(parseThreadId(thread), cpus));
  }

  /** Returns the directories of all threads but the calling one, the oldest first. */
  private static List<Path> listOtherThreads() throws IOException {
    Path ownName = Files.readSymbolicLink(Path.of("/proc/thread-self")).getFileName();
    List<Path> threads = new ArrayList<>();
    try (DirectoryStream<Path> entries =
        Files.newDirectoryStream(
            Path.of("/proc/self/task"), it -> !it.getFileName().equals(ownName))) {
      entries.forEach(threads::add);
    }
    return threads;
  }

  private static boolean isCompiler(Path thread) throws IOException {
    return Files.readString(thread.resolve("comm")).startsWith(C2_THREAD_NAME_PREFIX);
  }

  private static int parseThreadId(Path thread) {
    return Integer.parseInt(thread.getFileName().toString());
  }
}
