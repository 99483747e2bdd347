package io.lumen.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lumen.client.LumenClient;
import io.lumen.client.RecordList;
import io.lumen.client.SilentKey;
import io.lumen.protocol.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;

/** Sends a {@link LifeCycleLoad} through the Java client. */
record ClientTarget(LumenClient client, Executor blockingThreads) implements LifeCycleLoad.Target {
  @Override
  public CompletableFuture<Outcome> writeRecord(RecordList record) {
    // As in an import, only the router accepts a receive time.
    return record.getReceiveTime(0) == 0
        ? client.putAllAsync(record).thenApply(List::getFirst)
        : CompletableFuture.supplyAsync(
            () -> client.callRouter(router -> router.write(record))[0], blockingThreads);
  }

  @Override
  public CompletableFuture<Outcome> deleteCurrent(byte[] key) {
    return client.deleteAsync(key);
  }

  @Override
  public CompletableFuture<RecordList> readKeys(RecordList keys) {
    return client.getAllAsync(keys);
  }

  @Override
  public CompletableFuture<Map<String, Long>> listSilent(int seconds, String pattern) {
    return CompletableFuture.supplyAsync(
        () ->
            client
                .scanSilent(Duration.ofSeconds(seconds), pattern, LumenClient.ALL_PARTITIONS)
                .collect(
                    Collectors.toMap(
                        key -> new String(key.getKey(), UTF_8), SilentKey::getSequence)),
        blockingThreads);
  }
}
