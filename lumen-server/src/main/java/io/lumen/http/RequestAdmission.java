package io.lumen.http;

import io.lumen.gateway.Quota;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Lets the one request of an HTTP connection wait for a {@link Quota}. Event loop only, except for
 * {@link #checkOpen}.
 */
final class RequestAdmission {
  private record Waiter(
      Quota.Share share, long byteCount, int setIndex, CompletableFuture<Boolean> admitted) {}

  private @Nullable Waiter waiter;
  private volatile boolean isClosed;

  /** The future completes once the bytes are acquired, and fails if the connection closes first. */
  CompletableFuture<Boolean> acquire(Quota.Share share, long byteCount, int setIndex) {
    if (isClosed) {
      return CompletableFuture.failedFuture(createClosedException());
    }
    var admitted = new CompletableFuture<Boolean>();
    waiter = new Waiter(share, byteCount, setIndex, admitted);
    tryAdmit();
    return admitted;
  }

  void tryAdmit() {
    Waiter current = waiter;
    if (current != null && current.share().tryAcquire(current.byteCount(), current.setIndex())) {
      waiter = null;
      current.admitted().complete(true);
    }
  }

  /** Throws {@link HttpException} if the connection has closed. */
  void checkOpen() {
    if (isClosed) {
      throw createClosedException();
    }
  }

  void close() {
    isClosed = true;
    Waiter current = waiter;
    waiter = null;
    if (current != null) {
      current.admitted().completeExceptionally(createClosedException());
    }
  }

  private static HttpException createClosedException() {
    return new HttpException(HttpResponseStatus.SERVICE_UNAVAILABLE, "the connection is closed");
  }
}
