package io.lumen.outage;

import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.network.Scheduler;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Partitions;
import io.lumen.protocol.SilenceFilter;
import io.lumen.routing.Router;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The watches of a node's viewers. Those with the same filter share one {@link SilentSet}.
 *
 * <p>Invariant: after each refresh, a watch's viewers together retain no more than one outdated set
 * of the largest size, which is what viewers that keep up need. The slowest are ended beyond that.
 */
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

    /** The viewers that have a position. */
    final List<Viewer> viewers = new ArrayList<>();

    long refreshCount;
    boolean isRefreshing = true;

    Watch(ByteBuffer key, SilentSet set) {
      this.key = key;
      this.set = set;
    }

    /** After a failure, {@link #nextRefresh} stays failed, and ends every viewer. */
    @SuppressWarnings("FutureReturnValueIgnored") // nextRefresh carries the result.
    void refreshSet() {
      isRefreshing = false;
      if (endIfUnused()) {
        return;
      }
      isRefreshing = true;
      Scheduler scheduler = router.getEnvironment().scheduler();
      long nextNanos = scheduler.getNanos() + SilentSet.REFRESH_INTERVAL.toNanos();
      set.refresh(router)
          .whenComplete(
              (unused, failure) -> {
                CompletableFuture<Void> refresh = nextRefresh;
                isRefreshing = false;
                if (failure != null) {
                  watchesByFilter.remove(key, this);
                  refresh.completeExceptionally(failure);
                  return;
                }
                refreshCount++;
                endSlowViewers();
                nextRefresh = new CompletableFuture<>();
                scheduler.schedule(Math.max(0, nextNanos - scheduler.getNanos()), this::refreshSet);
                endIfUnused();
                refresh.complete(null);
              });
    }

    /** Frees the filter and its memory, unless a viewer or a refresh uses them. */
    boolean endIfUnused() {
      if (isRefreshing || !viewers.isEmpty()) {
        return false;
      }
      watchesByFilter.remove(key, this);
      set.clear();
      return true;
    }

    private void endSlowViewers() {
      long freeBytes =
          maxSetBytes + (long) Partitions.COUNT * SilenceEvents.SNAPSHOT_OVERHEAD_BYTES;
      Set<RecordList> countedSnapshots = Collections.newSetFromMap(new IdentityHashMap<>());
      viewers.sort(Comparator.comparingLong(viewer -> -viewer.oldestRefreshNumber));
      for (Viewer viewer : List.copyOf(viewers)) {
        if (freeBytes >= 0) {
          freeBytes -= Objects.requireNonNull(viewer.events).countRetainedBytes(countedSnapshots);
        }
        if (freeBytes < 0) {
          viewer.dropPosition();
        }
      }
    }
  }

  /** One viewer. Its first round has an event for each key that is silent. */
  public final class Viewer {
    private final Watch watch;

    /** Null once the viewer was too slow, or is closed. */
    private @Nullable SilenceEvents events;

    private CompletableFuture<Void> awaitedRefresh;

    /** The latest refresh when its last complete round began. It retains no older snapshot. */
    private long oldestRefreshNumber;

    /** The same for its current round, or -1 between rounds. */
    private long roundRefreshNumber = -1;

    private Viewer(Watch watch) {
      this.watch = watch;
      events = new SilenceEvents(watch.set, List.of());
      awaitedRefresh = watch.firstRefresh;
      oldestRefreshNumber = watch.refreshCount;
      watch.viewers.add(this);
      viewerCount++;
    }

    /** As {@link SilenceEvents#runStep}. A round first waits for a refresh. */
    public CompletableFuture<Boolean> runStep(SilenceEvents.Listener listener) {
      return awaitedRefresh
          .thenCompose(
              unused -> {
                roundRefreshNumber =
                    roundRefreshNumber < 0 ? watch.refreshCount : roundRefreshNumber;
                return getPosition().runStep(router, listener);
              })
          .thenApply(
              isRoundEnded -> {
                if (isRoundEnded) {
                  oldestRefreshNumber = roundRefreshNumber;
                  roundRefreshNumber = -1;
                  awaitedRefresh = watch.nextRefresh;
                }
                return isRoundEnded;
              });
    }

    private SilenceEvents getPosition() {
      if (events == null) {
        throw new LumenException(
            Outcome.OVERLOADED, "the stream was read too slowly; reconnect, or use a pattern");
      }
      return events;
    }

    private void dropPosition() {
      events = null;
      watch.viewers.remove(this);
    }

    /** Call it once. */
    public void close() {
      dropPosition();
      viewerCount--;
      watch.endIfUnused();
    }
  }
}
