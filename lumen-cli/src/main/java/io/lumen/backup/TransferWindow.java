package io.lumen.backup;

import io.lumen.client.LumenException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Schedules the attempts of the requests of one export or import. A failure shrinks the window of
 * records in flight, and a success enlarges it. Thread-safe.
 *
 * <p>Invariant: the oldest request may always run, and no request times out while older ones still
 * succeed. So none starves, and a transfer without progress ends after one timeout.
 */
final class TransferWindow {
  private static final int DECREASE_DIVISOR = 4;
  private static final int INCREASE_DIVISOR = 8;

  private final int maxRequestRecords;
  private final int maxWindowRecords;
  private final Duration retryTimeout;

  /** The open requests, oldest first. */
  private final List<Request> requests = new ArrayList<>();

  private int windowRecords;
  private long decreaseCount;
  private @Nullable BackupException failure;

  TransferWindow(int parallelism, int maxRequestRecords, Duration retryTimeout) {
    this.maxRequestRecords = maxRequestRecords;
    this.retryTimeout = retryTimeout;
    maxWindowRecords = parallelism * maxRequestRecords;
    windowRecords = maxWindowRecords;
  }

  synchronized Request openRequest() {
    var request = new Request();
    requests.add(request);
    return request;
  }

  /**
   * Calls {@code attempt} with the record count of each attempt of an export's request, until one
   * succeeds. {@code action} describes the request in an error.
   */
  <T> T runRequest(String action, IntFunction<T> attempt) throws InterruptedException {
    try (var request = openRequest()) {
      while (true) {
        int recordCount = request.awaitAttempt();
        try {
          T result = attempt.apply(recordCount);
          request.recordSuccess();
          return result;
        } catch (LumenException e) {
          request.awaitRetry(
              new BackupException(
                  "The export is incomplete: cannot %s: %s".formatted(action, e.getMessage()), e));
        }
      }
    }
  }

  private int getRequestRecords() {
    return Math.min(windowRecords, maxRequestRecords);
  }

  /** One page or batch, with all its attempts. */
  final class Request implements AutoCloseable {
    private final Backoff backoff = new Backoff(retryTimeout);
    private long decreaseCountAtAttempt;

    /**
     * Waits until this request is within the window, and returns the number of records that fit.
     *
     * @throws BackupException if another request has timed out
     */
    int awaitAttempt() throws InterruptedException {
      synchronized (TransferWindow.this) {
        while (failure == null && requests.indexOf(this) >= windowRecords / getRequestRecords()) {
          TransferWindow.this.wait();
        }
        if (failure != null) {
          throw failure;
        }
        decreaseCountAtAttempt = decreaseCount;
        return getRequestRecords();
      }
    }

    /** Sleeps after a failed attempt, or throws {@code cause} if the timeout has passed. */
    void awaitRetry(BackupException cause) throws InterruptedException {
      synchronized (TransferWindow.this) {
        // The attempts that shared one window shrink it once.
        if (decreaseCountAtAttempt == decreaseCount) {
          decreaseCount++;
          windowRecords = Math.ceilDiv(windowRecords, DECREASE_DIVISOR);
        }
      }
      if (!backoff.awaitRetry()) {
        synchronized (TransferWindow.this) {
          failure = cause;
        }
        throw cause;
      }
    }

    void recordSuccess() {
      synchronized (TransferWindow.this) {
        int increase = Math.ceilDiv(getRequestRecords(), INCREASE_DIVISOR);
        windowRecords = Math.min(maxWindowRecords, windowRecords + increase);
        requests
            .subList(requests.indexOf(this), requests.size())
            .forEach(request -> request.backoff.restartTimeout());
      }
    }

    @Override
    public void close() {
      synchronized (TransferWindow.this) {
        requests.remove(this);
        TransferWindow.this.notifyAll();
      }
    }
  }
}
