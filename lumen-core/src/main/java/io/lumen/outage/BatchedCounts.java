package io.lumen.outage;

import io.lumen.client.LumenException;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Outcome;
import io.lumen.routing.Router;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Lets the viewers of one gateway who ask the same thing share one {@link CountRequest} and its
 * result. One who arrives during a request gets the next, which begins after the arrival.
 */
public final class BatchedCounts {
  private static final int MAX_QUERY_COUNT = 8;

  private final Router router;

  /** For each query in progress, by its encoding: the viewers of the next request. */
  private final Map<ByteBuffer, List<CompletableFuture<PrefixCounts>>> waitersByQuery =
      new HashMap<>();

  public BatchedCounts(Router router) {
    this.router = router;
  }

  /** As {@link CountRequest#countKeys}. The result must not be changed. */
  public CompletableFuture<PrefixCounts> countKeys(SilentQuery query) {
    ByteBuffer key = query.encode(new ByteSink()).toBuffer();
    var result = new CompletableFuture<PrefixCounts>();
    List<CompletableFuture<PrefixCounts>> waiters = waitersByQuery.get(key);
    if (waiters != null) {
      waiters.add(result);
    } else if (waitersByQuery.size() == MAX_QUERY_COUNT) {
      result.completeExceptionally(
          new LumenException(
              Outcome.OVERLOADED,
              "a node runs %d different counts at once".formatted(MAX_QUERY_COUNT)));
    } else {
      startRequest(key, query, List.of(result));
    }
    return result;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The viewers get any failure.
  private void startRequest(
      ByteBuffer key, SilentQuery query, List<CompletableFuture<PrefixCounts>> viewers) {
    List<CompletableFuture<PrefixCounts>> waiters = new ArrayList<>();
    waitersByQuery.put(key, waiters);
    CountRequest.countKeys(router, query, CountRequest.LONG_TIMEOUT.toNanos())
        .whenComplete(
            (counts, failure) -> {
              waitersByQuery.remove(key);
              if (!waiters.isEmpty()) {
                startRequest(key, query, waiters);
              }
              for (CompletableFuture<PrefixCounts> viewer : viewers) {
                if (failure == null) {
                  viewer.complete(counts);
                } else {
                  viewer.completeExceptionally(failure);
                }
              }
            });
  }
}
