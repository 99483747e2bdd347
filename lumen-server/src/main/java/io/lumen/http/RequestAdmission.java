package io.lumen.http;

import io.lumen.gateway.Quota;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Lets the one request of an HTTP connection wait for a {@link Quota}. Event loop only. */
final class RequestAdmission {
  private record Waiter(
      Quota.Share share, long byteCount, int setIndex, CompletableFuture<Boolean> admitted) {}

  private @Nullable Waiter waiter;
  private boolean isClosed;

  /** The future completes once the bytes are acquired, and never if the connection closes first. */
  CompletableFuture<Boolean> acquire(Quota.Share share, long byteCount, int setIndex) {
    var admitted = new CompletableFuture<Boolean>();
    waiter = isClosed ? null : new Waiter(share, byteCount, setIndex, admitted);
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

  void close() {
    isClosed = true;
    waiter = null;
  }
}
