package io.lumen.gateway;

import io.lumen.network.Scheduler;
import io.lumen.protocol.Limits;
import java.util.concurrent.TimeUnit;

/**
 * Estimates since when the unexecuted requests of one connection have been waiting, in this node's
 * buffers or in those of TCP. See journal/bug-paused-pipeline-undoes-reset.md.
 *
 * <p>The input that was pending at some time has been consumed once the connection has since waited
 * {@link #DRAIN_WAIT_NANOS} for its client, or received more than the socket buffers hold. No
 * request waits while the connection waits for its client, so that time adds to no request's age.
 * TCP holds no backlog unless the reading of the socket was suspended within that same duration.
 */
final class ArrivalClock {
  private static final long DRAIN_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long DRAIN_BYTES = Limits.MAX_REQUEST_BYTES;

  private final Scheduler scheduler;
  private long arrivalNanos;

  /** The start of the period that {@link #receivedBytes} covers, plus {@link #totalWaitNanos}. */
  private long markNanos;

  private long totalWaitNanos;
  private long receivedBytes;
  private long waitStartNanos;
  private boolean isAwaitingInput;
  private boolean isReading = true;

  /** Since when the socket has been read without interruption, if {@link #isReading}. */
  private long readingStartNanos;

  ArrivalClock(Scheduler scheduler) {
    this.scheduler = scheduler;
    arrivalNanos = scheduler.getNanos();
    markNanos = arrivalNanos;
    readingStartNanos = arrivalNanos - DRAIN_WAIT_NANOS;
    setAwaitingInput(true);
  }

  long getArrivalNanos() {
    return arrivalNanos;
  }

  void setAwaitingInput(boolean isAwaiting) {
    if (isAwaiting && !isAwaitingInput) {
      waitStartNanos = scheduler.getNanos();
    }
    isAwaitingInput = isAwaiting;
  }

  void setReading(boolean isNowReading) {
    if (isNowReading && !isReading) {
      readingStartNanos = scheduler.getNanos();
    }
    isReading = isNowReading;
  }

  void recordInput(int byteCount) {
    long nowNanos = scheduler.getNanos();
    boolean isDrained =
        isAwaitingInput && isReading && nowNanos - readingStartNanos >= DRAIN_WAIT_NANOS;
    long waitNanos = isAwaitingInput ? nowNanos - waitStartNanos : 0;
    isAwaitingInput = false;
    arrivalNanos += waitNanos;
    markNanos += waitNanos;
    totalWaitNanos += waitNanos;
    receivedBytes += byteCount;
    if (isDrained || totalWaitNanos >= DRAIN_WAIT_NANOS || receivedBytes >= DRAIN_BYTES) {
      arrivalNanos = isDrained ? nowNanos : markNanos;
      markNanos = nowNanos;
      totalWaitNanos = 0;
      receivedBytes = 0;
    }
  }
}
