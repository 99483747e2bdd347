package io.lumen.http;

import io.lumen.client.ReadResult;
import io.lumen.protocol.Records;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Bounds the results of batch reads in flight. A result's size is unknown until it has arrived, so
 * each read reserves the largest that it could have, and waits its turn if that does not fit. Each
 * connection has one read at most, which bounds the queue. Event loop only.
 */
final class ReadLimiter {
  private record Waiter(long byteCount, CompletableFuture<Boolean> admission) {}

  private final long limitBytes;
  private final Executor eventLoop;
  private final Queue<Waiter> waiters = new ArrayDeque<>();
  private long reservedBytes;

  ReadLimiter(long limitBytes, Executor eventLoop) {
    this.limitBytes = limitBytes;
    this.eventLoop = eventLoop;
  }

  /** Starts {@code read} once there is room, and keeps the room until its future completes. */
  <T> CompletableFuture<T> submitRead(int keyCount, Supplier<CompletableFuture<T>> read) {
    long byteCount = Math.min((long) keyCount * Records.MAX_BYTES, ReadResult.MAX_BYTES);
    var admission = new CompletableFuture<Boolean>();
    waiters.add(new Waiter(byteCount, admission));
    admitWaiters();
    return admission
        .thenCompose(unused -> read.get())
        .whenCompleteAsync(
            (result, failure) -> {
              reservedBytes -= byteCount;
              admitWaiters();
            },
            eventLoop);
  }

  private void admitWaiters() {
    while (!waiters.isEmpty()
        && (reservedBytes == 0 || reservedBytes + waiters.element().byteCount() <= limitBytes)) {
      Waiter waiter = waiters.remove();
      reservedBytes += waiter.byteCount();
      waiter.admission().complete(true);
    }
  }
}
