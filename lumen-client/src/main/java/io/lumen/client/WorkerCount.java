package io.lumen.client;

/** Decides how many I/O threads share a client's calls. See journal/decisions/client-threads.md. */
final class WorkerCount {
  /** Above this CPU load, a thread's queueing delay rises steeply. */
  private static final double MAX_LOAD = 0.85;

  /**
   * A thread is given up if the load of the others would stay below this. That estimate is too
   * high, because each thread has its own packets and its own part of every write.
   */
  private static final double MAX_LOAD_AFTER_DECREASE = 0.8;

  private static final int SAMPLES_PER_INCREASE = 2;
  private static final int SAMPLES_PER_DECREASE = 4;

  private final int maxCount;
  private int count = 1;

  /** The consecutive samples that call for an increase, or their negated count for a decrease. */
  private int trend;

  WorkerCount(int maxCount) {
    this.maxCount = maxCount;
  }

  /** Takes the CPU load of one of the threads, from 0 to 1, and returns the new count. */
  int recordLoad(double load) {
    if (load > MAX_LOAD && count < maxCount) {
      trend = Math.max(0, trend) + 1;
    } else if (load * count < MAX_LOAD_AFTER_DECREASE * (count - 1)) {
      trend = Math.min(0, trend) - 1;
    } else {
      trend = 0;
    }
    if (trend == SAMPLES_PER_INCREASE || trend == -SAMPLES_PER_DECREASE) {
      count += Integer.signum(trend);
      trend = 0;
    }
    return count;
  }
}
