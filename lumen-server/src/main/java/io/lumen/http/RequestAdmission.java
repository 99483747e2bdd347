package io.lumen.http;

import io.lumen.gateway.AdmissionClock;
import io.lumen.gateway.Backend;
import io.lumen.gateway.Quota;
import io.lumen.gateway.RecordGateway;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Lets the one request of an HTTP connection wait for a {@link Quota}. Event loop only, except for
 * {@link #checkOpen}.
 */
final class RequestAdmission {
  private record Waiter(
      Quota.Share share,
      long byteCount,
      int setIndex,
      int recordCount,
      CompletableFuture<Boolean> admitted) {}

  private final RecordGateway.Account account;
  private long arrivalNanos;
  private @Nullable Waiter waiter;
  private volatile boolean isClosed;

  RequestAdmission(RecordGateway.Account account) {
    this.account = account;
  }

  /** The next request is complete. */
  void recordArrival() {
    arrivalNanos = account.admissionClock.getNanos();
  }

  /** Returns the connection's backend, with what the wait has left of the request's timeout. */
  Backend getBackend() {
    return account.getBackendAfterWait(getWaitedNanos());
  }

  private long getWaitedNanos() {
    return account.admissionClock.getNanos() - arrivalNanos;
  }

  /**
   * The future completes once the bytes are acquired. It fails if the connection closes or the
   * request expires first.
   */
  CompletableFuture<Boolean> acquire(Quota.Share share, long byteCount, int setIndex) {
    return acquire(share, byteCount, setIndex, 0);
  }

  /** The same; the metrics count {@code recordCount} failed records if the request expires. */
  CompletableFuture<Boolean> acquire(
      Quota.Share share, long byteCount, int setIndex, int recordCount) {
    if (isClosed) {
      return CompletableFuture.failedFuture(createClosedException());
    }
    var admitted = new CompletableFuture<Boolean>();
    waiter = new Waiter(share, byteCount, setIndex, recordCount, admitted);
    tryAdmit();
    return admitted;
  }

  void tryAdmit() {
    Waiter current = waiter;
    if (current == null) {
      return;
    }
    account.admissionClock.endWait();
    if (getWaitedNanos() >= AdmissionClock.MAX_WAIT_NANOS) {
      waiter = null;
      current
          .admitted()
          .completeExceptionally(
              account.refuseExpiredRequest(
                  current.share() == account.writes, current.recordCount()));
    } else if (current.share().tryAcquire(current.byteCount(), current.setIndex())) {
      waiter = null;
      current.admitted().complete(true);
    } else {
      account.admissionClock.startWait(arrivalNanos);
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
