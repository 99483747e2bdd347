package io.lumen.peer;

import java.util.concurrent.TimeUnit;

/** Detects a pause of this node that was long enough for a DOWN verdict. Thread-safe. */
public final class PauseDetector {
  /** A frozen machine is DOWN after 6.2 s. */
  private static final long MAX_PROCESS_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(6);

  /** A node reports itself as DOWN after its event loop has stalled for 30 s. */
  private static final long MAX_EVENT_LOOP_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(29);

  private long processNanos;
  private long eventLoopNanos;
  private boolean hasPaused;

  public PauseDetector(long nowNanos) {
    processNanos = nowNanos;
    eventLoopNanos = nowNanos;
  }

  /** Records that some thread of the process is running. */
  public synchronized void recordProcessActivity(long nowNanos) {
    hasPaused |= nowNanos - processNanos > MAX_PROCESS_PAUSE_NANOS;
    processNanos = nowNanos;
  }

  /** Returns whether there was a pause since {@link #takePause}. Call it on the event loop. */
  synchronized boolean checkPause(long nowNanos) {
    recordProcessActivity(nowNanos);
    hasPaused |= nowNanos - eventLoopNanos > MAX_EVENT_LOOP_PAUSE_NANOS;
    eventLoopNanos = nowNanos;
    return hasPaused;
  }

  /** As {@link #checkPause}, but reports each pause once. */
  public synchronized boolean takePause(long nowNanos) {
    boolean result = checkPause(nowNanos);
    hasPaused = false;
    return result;
  }
}
