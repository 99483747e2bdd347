package io.lumen.network;

import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * The wait of a thread that others will wait for in turn. If it slept, its virtual CPU would halt,
 * and a busy host can take milliseconds to run that again. See journal/decisions/node-threads.md.
 */
public final class BusyWait {
  /** Longer than a thread takes for one group of frames, unless it has been preempted. */
  private static final long MAX_NANOS = TimeUnit.MICROSECONDS.toNanos(1000);

  private BusyWait() {}

  /** Returns false if the condition is still false after a short time; the caller then sleeps. */
  @SuppressWarnings("ThreadPriorityCheck") // The awaited thread may need this very CPU.
  public static boolean tryWaitUntil(BooleanSupplier condition) {
    long endNanos = System.nanoTime() + MAX_NANOS;
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - endNanos >= 0) {
        return false;
      }
      Thread.yield();
    }
    return true;
  }
}
