package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.history.LifeCycleLoad;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.SilenceFilter;
import io.lumen.ring.ForcedEpoch;
import io.lumen.ring.PartitionRange;
import io.lumen.ring.Ring;
import io.lumen.routing.LifeCycleException;
import io.lumen.routing.Router;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Sends a {@link LifeCycleLoad} through a router. Call it on the router's thread. */
record RouterTarget(Router router, Consumer<RecordList> writeListener)
    implements LifeCycleLoad.Target {
  /** Small enough that homes cut their lists. */
  private static final int PAGE_KEYS = 2;

  RouterTarget(Router router) {
    this(router, _ -> {});
  }

  @Override
  public CompletableFuture<Outcome> writeRecord(RecordList record) {
    writeListener.accept(record);
    return router.write(record, new Outcome[1], true).thenApply(outcomes -> outcomes[0]);
  }

  @Override
  public CompletableFuture<Outcome> deleteCurrent(byte[] key) {
    return router
        .getLifeCycle()
        .deleteCurrent(key)
        .thenApply(deletion -> deletion.outcome())
        // The checkers then require that the refused delete has no effect.
        .exceptionallyCompose(
            failure ->
                LumenException.unwrap(failure) instanceof LifeCycleException && hasRecovered()
                    ? CompletableFuture.completedFuture(Outcome.UNAVAILABLE)
                    : CompletableFuture.failedFuture(failure));
  }

  private boolean hasRecovered() {
    Ring ring = router.getEnvironment().directory().getRing();
    return ring != null
        && ring.getMetadata().forcedEpochs().stream().anyMatch(ForcedEpoch::isRecoveryEnd);
  }

  @Override
  public CompletableFuture<RecordList> readKeys(RecordList keys) {
    return router.read(keys);
  }

  @Override
  public CompletableFuture<Map<String, Long>> listSilent(int seconds, String pattern) {
    return listFrom(0, new SilenceFilter(seconds, pattern.getBytes(UTF_8)), new TreeMap<>());
  }

  private CompletableFuture<Map<String, Long>> listFrom(
      long cursor, SilenceFilter filter, Map<String, Long> sequences) {
    return router
        .getLifeCycle()
        .scanSilent(cursor, PartitionRange.ALL, PAGE_KEYS, filter)
        .thenCompose(
            page -> {
              for (int index = 0; index < page.records().size(); index++) {
                var key = new String(page.records().getKey(index), UTF_8);
                Invariant.SCAN.check(
                    sequences.put(key, page.records().getSequence(index)) == null,
                    "%s is listed twice",
                    key);
              }
              return page.cursor() == 0
                  ? CompletableFuture.completedFuture(sequences)
                  : listFrom(page.cursor(), filter, sequences);
            });
  }
}
