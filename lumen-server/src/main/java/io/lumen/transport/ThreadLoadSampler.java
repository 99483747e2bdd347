package io.lumen.transport;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Measures how long one thread runs and waits for a CPU, from the kernel's scheduler statistics.
 * The wait includes a cgroup's throttling and other processes' use of the CPU, but not a pause.
 */
public final class ThreadLoadSampler {
  /** Receives the samples. */
  public interface Listener {
    /**
     * @param utilization the fraction of the time in which the thread ran or waited for a CPU
     * @param cpuShare the fraction of that in which it ran
     */
    void onSample(double utilization, double cpuShare);
  }

  private record Counters(long nanos, long runNanos, long waitNanos) {}

  private final Path statisticsFile;
  private final Listener listener;
  private Counters previous = new Counters(0, 0, 0);

  /** {@code statisticsFile} is the {@code schedstat} of a thread. */
  ThreadLoadSampler(Path statisticsFile, Listener listener) {
    this.statisticsFile = statisticsFile;
    this.listener = listener;
  }

  /** Returns a sampler of the thread that calls {@link #sampleLoad}. */
  public static ThreadLoadSampler forCallingThread(Listener listener) {
    return new ThreadLoadSampler(Path.of("/proc/thread-self/schedstat"), listener);
  }

  /** Reports the load since the previous successful call, if there was one. */
  public void sampleLoad(long nowNanos) {
    String[] fields;
    try {
      fields = Files.readString(statisticsFile).split(" ", -1);
    } catch (IOException noFreeDescriptor) {
      return;
    }
    Counters start = previous;
    Counters end = new Counters(nowNanos, Long.parseLong(fields[0]), Long.parseLong(fields[1]));
    previous = end;
    double runNanos = (double) (end.runNanos - start.runNanos);
    double runnableNanos = runNanos + (double) (end.waitNanos - start.waitNanos);
    if (start.runNanos > 0 && runnableNanos > 0) {
      listener.onSample(
          runnableNanos / (double) (end.nanos - start.nanos), runNanos / runnableNanos);
    }
  }
}
