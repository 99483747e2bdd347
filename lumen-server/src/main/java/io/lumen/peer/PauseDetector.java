package io.lumen.peer;

import io.lumen.network.Scheduler;
import java.util.concurrent.TimeUnit;

/**
 * Detects a pause of this node that was long enough for a DOWN verdict. Thread-safe; each method
 * takes the scheduler of the calling thread.
 *
 * <p>The monotonic clock stops while a machine is suspended, and a memory snapshot restores it. So
 * a forward step of the wall clock counts as a pause too, of its own kind.
 */
public final class PauseDetector {
  /** What was detected. A wall-clock step takes precedence. */
  public enum Pause {
    NONE,
    /** The monotonic clock has measured it, so the node's memory is current. */
    MEASURED,
    /** The monotonic clock has omitted it, so the node may have resumed from a memory snapshot. */
    WALL_CLOCK_STEP
  }

  /** A frozen machine is DOWN after 6.2 s. */
  private static final long MAX_PROCESS_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(6);

  /** A node reports itself as DOWN after its event loop has stalled for 30 s. */
  private static final long MAX_EVENT_LOOP_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(29);

  /** During a pause, the wall clock may gain this much on the monotonic one by adjustments. */
  private static final long MAX_OMITTED_NANOS = TimeUnit.SECONDS.toNanos(3);

  private long processNanos;
  private long processUnixMillis;
  private long eventLoopNanos;
  private Pause pause = Pause.NONE;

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
    long gapNanos = Math.max(nowNanos - processNanos, wallClockGapNanos);
    if (gapNanos > MAX_PROCESS_PAUSE_NANOS && pause != Pause.WALL_CLOCK_STEP) {
      // Reads the monotonic clock again, because the pause may have begun after nowNanos.
      long omittedNanos = wallClockGapNanos - (thread.getNanos() - processNanos);
      pause = omittedNanos > MAX_OMITTED_NANOS ? Pause.WALL_CLOCK_STEP : Pause.MEASURED;
    }
    processNanos = nowNanos;
    processUnixMillis = unixMillis;
  }

  /** Returns whether there was a pause since {@link #takePause}. */
  synchronized boolean checkPause(Scheduler eventLoop) {
    recordProcessActivity(eventLoop);
    if (processNanos - eventLoopNanos > MAX_EVENT_LOOP_PAUSE_NANOS && pause == Pause.NONE) {
      pause = Pause.MEASURED;
    }
    eventLoopNanos = processNanos;
    return pause != Pause.NONE;
  }

  /** As {@link #checkPause}, but reports each pause once. */
  public synchronized Pause takePause(Scheduler eventLoop) {
    checkPause(eventLoop);
    Pause result = pause;
    pause = Pause.NONE;
    return result;
  }
}
