package io.lumen.routing;

import io.lumen.ring.PartitionRange;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Counts the keys of the cluster, with one {@link KeyCountPass} at a time. It has its router's
 * threading rules.
 *
 * <p>Invariant: a caller gets only the result of a pass that began after its call.
 */
public final class KeyCounter {
  private final Router router;
  private final long timeoutNanos;
  private final List<CompletableFuture<Long>> waiters = new ArrayList<>();
  private boolean isRunning;

  public KeyCounter(Router router, long timeoutNanos) {
    this.router = router;
    this.timeoutNanos = timeoutNanos;
  }

  /** Returns the number of keys that have a reading, or a failure, within the timeout. */
  public CompletableFuture<Long> countKeys() {
    var result = new CompletableFuture<Long>();
    waiters.add(result);
    router
        .getEnvironment()
        .scheduler()
        .schedule(
            timeoutNanos,
            () -> {
              if (!result.isDone()) {
                result.completeExceptionally(KeyCountPass.createTimeoutFailure());
              }
            });
    startPassIfIdle();
    return result;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callers get any failure.
  private void startPassIfIdle() {
    if (isRunning || waiters.isEmpty()) {
      return;
    }
    isRunning = true;
    List<CompletableFuture<Long>> callers = List.copyOf(waiters);
    waiters.clear();
    KeyCountPass.countKeys(router, PartitionRange.ALL, timeoutNanos)
        .whenComplete(
            (keyCount, failure) -> {
              isRunning = false;
              startPassIfIdle();
              for (CompletableFuture<Long> caller : callers) {
                if (failure == null) {
                  caller.complete(keyCount);
                } else {
                  caller.completeExceptionally(failure);
                }
              }
            });
  }
}
