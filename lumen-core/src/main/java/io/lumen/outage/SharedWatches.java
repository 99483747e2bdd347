package io.lumen.outage;

import io.lumen.client.LumenException;
import io.lumen.network.Scheduler;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.SilenceFilter;
import io.lumen.routing.Router;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The watches of a node's viewers. Those with the same filter share one {@link SilentSet}. */
public final class SharedWatches {
  private static final int MAX_FILTER_COUNT = 4;
  private static final int MAX_VIEWER_COUNT = 256;

  private final Router router;
  private final long maxSetBytes;
  private final Map<ByteBuffer, Watch> watchesByFilter = new HashMap<>();
  private int viewerCount;

  /** {@code maxBytes} bounds the silent keys of all watches together. */
  public SharedWatches(Router router, long maxBytes) {
    this.router = router;
    maxSetBytes = maxBytes / MAX_FILTER_COUNT;
  }

  /** The caller must close the viewer. It throws {@link LumenException} if there are too many. */
  public Viewer openViewer(SilenceFilter filter) {
    ByteBuffer key = filter.encode(new ByteSink()).toBuffer();
    Watch watch = watchesByFilter.get(key);
    if (viewerCount == MAX_VIEWER_COUNT
        || (watch == null && watchesByFilter.size() == MAX_FILTER_COUNT)) {
      throw new LumenException(
          Outcome.OVERLOADED,
          "a node serves %d watches with %d different filters; use another node"
              .formatted(MAX_VIEWER_COUNT, MAX_FILTER_COUNT));
    } else if (watch == null) {
      watch = new Watch(key, new SilentSet(filter, maxSetBytes));
      watchesByFilter.put(key, watch);
      router.getEnvironment().scheduler().execute(watch::refreshSet);
    }
    return new Viewer(watch);
  }

  private final class Watch {
    final ByteBuffer key;
    final SilentSet set;
    final CompletableFuture<Void> firstRefresh = new CompletableFuture<>();
    CompletableFuture<Void> nextRefresh = firstRefresh;
    int openViewerCount;

    Watch(ByteBuffer key, SilentSet set) {
      this.key = key;
      this.set = set;
    }

    /** After a failure, {@link #nextRefresh} stays failed, and ends every viewer. */
    @SuppressWarnings("FutureReturnValueIgnored") // nextRefresh carries the result.
    void refreshSet() {
      if (openViewerCount == 0) {
        watchesByFilter.remove(key);
        return;
      }
      Scheduler scheduler = router.getEnvironment().scheduler();
      long nextNanos = scheduler.getNanos() + SilentSet.REFRESH_INTERVAL.toNanos();
      set.refresh(router)
          .whenComplete(
              (unused, failure) -> {
                CompletableFuture<Void> refresh = nextRefresh;
                if (failure != null) {
                  watchesByFilter.remove(key);
                  refresh.completeExceptionally(failure);
                  return;
                }
                nextRefresh = new CompletableFuture<>();
                scheduler.schedule(Math.max(0, nextNanos - scheduler.getNanos()), this::refreshSet);
                refresh.complete(null);
              });
    }
  }

  /** One viewer. Its first round has an event for each key that is silent. */
  public final class Viewer {
    private final Watch watch;
    private final SilenceEvents events;
    private CompletableFuture<Void> awaitedRefresh;

    private Viewer(Watch watch) {
      this.watch = watch;
      events = new SilenceEvents(watch.set, List.of());
      awaitedRefresh = watch.firstRefresh;
      watch.openViewerCount++;
      viewerCount++;
    }

    /** As {@link SilenceEvents#runStep}. A round first waits for a refresh. */
    public CompletableFuture<Boolean> runStep(SilenceEvents.Listener listener) {
      return awaitedRefresh
          .thenCompose(unused -> events.runStep(router, listener))
          .thenApply(
              isRoundEnded -> {
                if (isRoundEnded) {
                  awaitedRefresh = watch.nextRefresh;
                }
                return isRoundEnded;
              });
    }

    /** Call it once. */
    public void close() {
      watch.openViewerCount--;
      viewerCount--;
    }
  }
}
