package io.lumen.network;

/** One thread's clocks and task queue: an event loop, or its simulation. */
public interface Scheduler {
  /** Returns monotonic nanoseconds from an arbitrary origin. Callable from any thread. */
  long getNanos();

  /** Returns the wall clock, which may be wrong or jump. No wrong answer may follow from that. */
  long getUnixMillis();

  /** Runs the task on this scheduler's thread, after the current task. Callable from any thread. */
  void execute(Runnable task);

  /** Runs the task on this scheduler's thread, no earlier than {@code delayNanos} from now. */
  void schedule(long delayNanos, Runnable task);

  /**
   * Lets socket input wait, for {@code durationNanos} at most, until this thread polls for it, once
   * in each {@code intervalNanos}, or wakes for a task. It is a hint that saves wake-ups.
   */
  default void pollInputFor(long durationNanos, long intervalNanos) {}

  /** Runs the task repeatedly, with {@code delayNanos} before each run. */
  default void repeat(long delayNanos, Runnable task) {
    schedule(
        delayNanos,
        () -> {
          task.run();
          repeat(delayNanos, task);
        });
  }
}
