package io.lumen.routing;

import io.lumen.network.Scheduler;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Bounds the memory of concurrent asynchronous tasks. They start in their order of arrival, while
 * those in progress take less than the limit, so one task may exceed it. One event loop owns it.
 */
public final class ByteSemaphore {
  private final Scheduler scheduler;
  private final long limitBytes;
  private final ArrayDeque<Runnable> waiters = new ArrayDeque<>();
  private long usedBytes;
  private boolean isResumeScheduled;

  public ByteSemaphore(Scheduler scheduler, long limitBytes) {
    this.scheduler = scheduler;
    this.limitBytes = limitBytes;
  }

  /**
   * Returns the result of {@code task}, which must not wait for another task of this semaphore.
   *
   * @param taskBytes returns the task's memory, just after its start
   */
  public <T> CompletableFuture<T> runTask(
      Supplier<CompletableFuture<T>> task, LongSupplier taskBytes) {
    if (waiters.isEmpty() && usedBytes < limitBytes) {
      return startTask(task, taskBytes);
    }
    var permit = new CompletableFuture<Boolean>();
    waiters.add(() -> permit.complete(true));
    return permit.thenCompose(unused -> startTask(task, taskBytes));
  }

  private <T> CompletableFuture<T> startTask(
      Supplier<CompletableFuture<T>> task, LongSupplier taskBytes) {
    CompletableFuture<T> result = task.get();
    long byteCount = taskBytes.getAsLong();
    usedBytes += byteCount;
    return result.whenComplete((unused, failure) -> releaseBytes(byteCount));
  }

  private void releaseBytes(long byteCount) {
    usedBytes -= byteCount;
    scheduleResume();
  }

  private void scheduleResume() {
    if (!waiters.isEmpty() && usedBytes < limitBytes && !isResumeScheduled) {
      isResumeScheduled = true;
      scheduler.execute(this::resumeWaiter);
    }
  }

  /** One waiter starts in each turn, after the consumers of the earlier results have run. */
  private void resumeWaiter() {
    isResumeScheduled = false;
    waiters.remove().run();
    scheduleResume();
  }
}
