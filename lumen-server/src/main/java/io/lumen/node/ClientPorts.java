package io.lumen.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lumen.http.HttpService;
import io.lumen.resp.RespService;
import io.netty.channel.Channel;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** A node's RESP and HTTP ports, for its orderly stop. */
record ClientPorts(RespService resp, HttpService http, Channel httpListener) {
  /** How long RESP clients have to close their side. An idle pooled connection never does. */
  private static final long RESP_TIMEOUT_MILLIS = 500;

  /** HTTP clients do not resend, so this covers an idle connection's linger and a 5 s deadline. */
  private static final long HTTP_TIMEOUT_MILLIS = 6_000;

  /** Blocks until the connections of both ports have ended, or their timeouts have passed. */
  void endConnections(Executor eventLoop) {
    // A client whose connection ends would otherwise send a request on a new one until the exit.
    httpListener.close().awaitUninterruptibly(HTTP_TIMEOUT_MILLIS);
    CompletableFuture.allOf(
            runWithTimeout(resp::endConnections, eventLoop, RESP_TIMEOUT_MILLIS),
            runWithTimeout(http::endConnections, eventLoop, HTTP_TIMEOUT_MILLIS))
        .join();
  }

  private static CompletableFuture<Boolean> runWithTimeout(
      Supplier<CompletableFuture<Boolean>> action, Executor executor, long timeoutMillis) {
    return CompletableFuture.completedFuture(action)
        .thenComposeAsync(Supplier::get, executor)
        .completeOnTimeout(false, timeoutMillis, MILLISECONDS);
  }
}
