package io.lumen.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.lumen.protocol.Limits;
import io.lumen.routing.Router;
import java.time.Duration;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Bounds the bytes of a client's unanswered writes or reads, and ends their admission. Thread-safe.
 */
final class Backpressure {
  private final int maxPendingBytes;

  /** A batch counts as no more than this, so that other callers proceed during a long one. */
  private final int maxRequestBytes;

  /**
   * Held by the caller that has waited longest, so that small requests do not starve a large one.
   */
  private final ReentrantLock waitLock = new ReentrantLock(true);

  private long pendingBytes;
  private long producerLimitBytes = Long.MAX_VALUE;
  private boolean isClosed;

  Backpressure(int maxPendingBytes) {
    this.maxPendingBytes = maxPendingBytes;
    maxRequestBytes =
        Math.min(maxPendingBytes, Math.max(Limits.MAX_REQUEST_BYTES, maxPendingBytes / 2));
  }

  /**
   * Makes the callers that can block wait while this much is unanswered. Their requests would
   * otherwise expire in a queue, and each refusal would admit another.
   */
  synchronized void setProducerLimit(long byteCount) {
    producerLimitBytes = byteCount;
    notifyAll();
  }

  /**
   * Returns whether the request was admitted within {@code maxBlock}. An interrupted thread does
   * not wait.
   */
  boolean admitRequest(int byteCount, Duration maxBlock) {
    if (!maxBlock.isZero()) {
      try {
        return (!waitLock.isLocked() && tryAdmit(byteCount, true))
            || awaitAdmission(byteCount, System.nanoTime() + NANOSECONDS.convert(maxBlock));
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    }
    return tryAdmit(byteCount, false);
  }

  private synchronized boolean tryAdmit(int byteCount, boolean canBlock) {
    if (isClosed) {
      throw new IllegalStateException("The client is closed");
    } else if (pendingBytes + countBytes(byteCount) > maxPendingBytes
        || (canBlock && pendingBytes >= producerLimitBytes)) {
      return false;
    }
    pendingBytes += countBytes(byteCount);
    return true;
  }

  private boolean awaitAdmission(int byteCount, long deadlineNanos) throws InterruptedException {
    if (!waitLock.tryLock(deadlineNanos - System.nanoTime(), NANOSECONDS)) {
      return false;
    }
    try {
      synchronized (this) {
        while (!tryAdmit(byteCount, true)) {
          long remainingNanos = deadlineNanos - System.nanoTime();
          if (remainingNanos <= 0) {
            return false;
          }
          NANOSECONDS.timedWait(this, remainingNanos);
        }
        return true;
      }
    } finally {
      waitLock.unlock();
    }
  }

  /** An admitted request has given up a part of its memory. */
  synchronized void shrinkRequest(int oldByteCount, int newByteCount) {
    pendingBytes -= countBytes(oldByteCount) - countBytes(newByteCount);
    notifyAll();
  }

  /** Replaces an admitted request by several, even if they exceed {@code maxPendingBytes}. */
  synchronized void replaceRequest(int oldByteCount, int[] newByteCounts) {
    pendingBytes -= countBytes(oldByteCount);
    for (int byteCount : newByteCounts) {
      pendingBytes += countBytes(byteCount);
    }
  }

  int getMaxRequestBytes() {
    return maxRequestBytes;
  }

  synchronized void finishRequest(int byteCount) {
    pendingBytes -= countBytes(byteCount);
    notifyAll();
  }

  synchronized void refuseRequests() {
    isClosed = true;
    notifyAll();
  }

  /** Refuses further requests, and waits for the admitted ones to finish. */
  synchronized void close() {
    refuseRequests();
    boolean wasInterrupted = false;
    while (pendingBytes > 0) {
      try {
        wait();
      } catch (InterruptedException e) {
        wasInterrupted = true;
      }
    }
    if (wasInterrupted) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns how many requests without records fit at once. */
  int getMaxQueryCount() {
    return (int) (maxPendingBytes / countBytes(0));
  }

  private long countBytes(int byteCount) {
    return Math.min((long) byteCount + Router.REQUEST_OVERHEAD_BYTES, maxRequestBytes);
  }
}
