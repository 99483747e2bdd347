package io.lumen.backup;

import java.time.Duration;

/** The growing delays between the attempts of one request, until a timeout. */
final class Backoff {
  private static final long MAX_DELAY_MILLIS = 1000;

  private final Duration timeout;
  private volatile long deadlineNanos;
  private long delayMillis = 25;

  Backoff(Duration timeout) {
    this.timeout = timeout;
    restartTimeout();
  }

  /** Callable from any thread. */
  void restartTimeout() {
    deadlineNanos = System.nanoTime() + timeout.toNanos();
  }

  /** Sleeps until the next attempt is due; returns false at once if the timeout has passed. */
  boolean awaitRetry() throws InterruptedException {
    if (System.nanoTime() - deadlineNanos >= 0) {
      return false;
    }
    Thread.sleep(delayMillis);
    delayMillis = Math.min(2 * delayMillis, MAX_DELAY_MILLIS);
    return true;
  }
}
