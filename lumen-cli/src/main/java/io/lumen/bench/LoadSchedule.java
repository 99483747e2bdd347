package io.lumen.bench;

/**
 * The instants of one run, as values of {@link System#nanoTime}.
 *
 * @param measureNanos the end of the warm-up
 * @param timeoutNanos the request deadline, which is also the latency of a miss
 */
public record LoadSchedule(long startNanos, long measureNanos, long endNanos, long timeoutNanos) {
  /** Returns the seconds from the start of the run to {@code nanos}. */
  public double toElapsedSeconds(long nanos) {
    return (nanos - startNanos) / 1e9;
  }

  double getDurationSeconds() {
    return (endNanos - measureNanos) / 1e9;
  }

  /** Returns the wall-clock time of an instant, for comparison with other machines' records. */
  static double toUnixSeconds(long nanos) {
    return System.currentTimeMillis() / 1e3 + (nanos - System.nanoTime()) / 1e9;
  }
}
