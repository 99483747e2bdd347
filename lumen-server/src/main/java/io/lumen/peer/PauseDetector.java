package io.lumen.peer;

import io.lumen.network.Scheduler;
import java.util.concurrent.TimeUnit;

/**
 * Detects a pause of this node that was long enough for a DOWN verdict. Thread-safe; each method
 * takes the scheduler of the calling thread.
 *
 * <p>The monotonic clock stops while a machine is suspended, and a memory snapshot restores it. So
 * a forward step of the wall clock counts as a pause too.
 */
public final class PauseDetector {
  /** A frozen machine is DOWN after 6.2 s. */
  private static final long MAX_PROCESS_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(6);

  /** A node reports itself as DOWN after its event loop has stalled for 30 s. */
  private static final long MAX_EVENT_LOOP_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(29);

  private long processNanos;
  private long processUnixMillis;
  private long eventLoopNanos;
  private boolean hasPaused;

  public PauseDetector(Scheduler eventLoop) {
    processNanos = eventLoop.getNanos();
    processUnixMillis = eventLoop.getUnixMillis();
    eventLoopNanos = processNanos;
  }

  /** Records that some thread of the process is running. */
  public synchronized void recordProcessActivity(Scheduler thread) {
    long nowNanos = thread.getNanos();
    long unixMillis = thread.getUnixMillis();
    long wallClockGapNanos = TimeUnit.MILLISECONDS.toNanos(unixMillis - processUnixMillis);
    hasPaused |= Math.max(nowNanos - processNanos, wallClockGapNanos) > MAX_PROCESS_PAUSE_NANOS;
    processNanos = nowNanos;
    processUnixMillis = unixMillis;
  }

  /** Returns whether there was a pause since {@link #takePause}. */
  synchronized boolean checkPause(Scheduler eventLoop) {
    recordProcessActivity(eventLoop);
    hasPaused |= processNanos - eventLoopNanos > MAX_EVENT_LOOP_PAUSE_NANOS;
    eventLoopNanos = processNanos;
    return hasPaused;
  }

  /** As {@link #checkPause}, but reports each pause once. */
  public synchronized boolean takePause(Scheduler eventLoop) {
    boolean result = checkPause(eventLoop);
    hasPaused = false;
    return result;
  }
}
