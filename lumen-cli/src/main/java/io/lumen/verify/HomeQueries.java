package io.lumen.verify;

import io.lumen.client.LumenException;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Status;
import io.lumen.ring.Member;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** Sends one request to several homes, and remembers those that fail. Thread-safe. */
final class HomeQueries {
  private static final int MAX_RETRIES = 25;
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);
  private static final Executor RETRY_EXECUTOR =
      CompletableFuture.delayedExecutor(RETRY_DELAY.toMillis(), TimeUnit.MILLISECONDS);

  /** Sends one request to one home. */
  interface Transport {
    CompletableFuture<Frame> call(Member home, FrameType type, ByteBuffer body);
  }

  private final Transport transport;
  private final Map<Member, String> failures = new ConcurrentHashMap<>();

  HomeQueries(Transport transport) {
    this.transport = transport;
  }

  /** Returns the reason for each home that has failed; such a home is not asked again. */
  Map<Member, String> getFailures() {
    return failures;
  }

  /** Returns the reply bodies of the homes that answer, in the order of {@code homes}. */
  Map<Member, ByteBuffer> askHomes(List<Member> homes, FrameType type, ByteBuffer body) {
    Map<Member, CompletableFuture<Frame>> calls = new LinkedHashMap<>();
    for (Member home : homes) {
      if (!failures.containsKey(home)) {
        calls.put(home, askHome(home, type, body, MAX_RETRIES));
      }
    }
    Map<Member, ByteBuffer> replies = new LinkedHashMap<>();
    calls.forEach(
        (home, call) -> {
          Throwable failure = call.handle((reply, thrown) -> thrown).join();
          if (failure != null) {
            failures.putIfAbsent(home, String.valueOf(LumenException.unwrap(failure).getMessage()));
          } else if (call.join().status() != Status.OK) {
            failures.putIfAbsent(home, "it replies " + call.join().status());
          } else {
            replies.put(home, call.join().body());
          }
        });
    return replies;
  }

  private CompletableFuture<Frame> askHome(
      Member home, FrameType type, ByteBuffer body, int retryCount) {
    return transport
        .call(home, type, body)
        .thenCompose(
            reply ->
                retryCount > 0 && isTransient(reply.status())
                    ? CompletableFuture.completedFuture(home)
                        .thenComposeAsync(
                            unused -> askHome(home, type, body, retryCount - 1), RETRY_EXECUTOR)
                    : CompletableFuture.completedFuture(reply));
  }

  private static boolean isTransient(Status status) {
    return status == Status.OVERLOADED || status == Status.UNKNOWN_EPOCH;
  }
}
