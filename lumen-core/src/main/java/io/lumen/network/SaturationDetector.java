package io.lumen.network;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Decides whether an event loop needs its workers, with which a write costs more CPU. It is a leaky
 * bucket that fills while the loop is busy, and drains while it sleeps. It counts elapsed time,
 * because a virtual CPU that its host preempts is saturated at a low CPU load. Only the loop's
 * thread uses it. See journal/decisions/node-threads.md.
 */
public class SaturationDetector {
  /** The bucket fills while the loop is busy for over 5/6 of the time. */
  private static final int DRAIN_FACTOR = 5;

  /**
   * The loop has been busy for this long when the workers start. It handles shorter bursts alone.
   */
  private static final long THRESHOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** The part above the threshold spans the gaps in the input of senders that wait for a commit. */
  private static final long CAPACITY_NANOS = THRESHOLD_NANOS + TimeUnit.MILLISECONDS.toNanos(18);

  /** Below this, the machine or the cgroup has no CPU time left for workers. */
  public static final double MIN_CPU_SHARE = 0.7;

  private final LongSupplier clockNanos;
  private long levelNanos;
  private long updateNanos;
  private boolean isSleeping = true;
  private boolean hasSpareCpus = true;

  public SaturationDetector(LongSupplier clockNanos) {
    this.clockNanos = clockNanos;
    updateNanos = clockNanos.getAsLong();
  }

  /** Records that the loop starts or stops waiting for events. */
  final void setSleeping(boolean sleeps) {
    if (sleeps != isSleeping) {
      updateLevel();
      isSleeping = sleeps;
    }
  }

  /** Records the fraction of its runnable time in which the loop did not wait for this kernel. */
  public void recordCpuShare(double cpuShare) {
    hasSpareCpus = cpuShare >= MIN_CPU_SHARE;
  }

  /** Returns whether the loop should use its workers in this turn. */
  public boolean isSaturated() {
    updateLevel();
    return levelNanos > THRESHOLD_NANOS && hasSpareCpus;
  }

  private void updateLevel() {
    long elapsedNanos = clockNanos.getAsLong() - updateNanos;
    updateNanos += elapsedNanos;
    levelNanos += isSleeping ? -DRAIN_FACTOR * elapsedNanos : elapsedNanos;
    levelNanos = Math.max(0, Math.min(levelNanos, CAPACITY_NANOS));
  }
}
