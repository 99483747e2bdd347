package io.lumen.outage;

import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.network.Scheduler;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Partitions;
import io.lumen.protocol.SilenceFilter;
import io.lumen.routing.ByteSemaphore;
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
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The watches of a node's viewers. Those with the same filter share one {@link SilentSet}.
 *
 * <p>Invariant: after each refresh, a watch's viewers together retain no more than one outdated set
 * of the largest size, which is what viewers that keep up need. The slowest are ended beyond that,
 * and whenever all watches together exceed their quota. If that is not enough, the watch fails.
 */
public final class SharedWatches {
  private static final int MAX_FILTER_COUNT = 4;
  private static final int MAX_VIEWER_COUNT = 256;

  private final Router router;
  private final long maxSetBytes;
  private final LongSupplier quotaBytes;
  private final ByteSemaphore steps;
  private final Map<ByteBuffer, Watch> watchesByFilter = new HashMap<>();
  private int viewerCount;

  /**
   * {@code maxBytes} bounds the silent keys of all watches together. {@code quotaBytes} returns the
   * present limit on all that they retain.
   */
  public SharedWatches(Router router, long maxBytes, LongSupplier quotaBytes) {
    this.router = router;
    this.quotaBytes = quotaBytes;
    maxSetBytes = maxBytes / MAX_FILTER_COUNT;
    steps = new ByteSemaphore(router.getEnvironment().scheduler(), maxSetBytes / 4);
  }

  private long getFreeBytes() {
    return quotaBytes.getAsLong()
        - watchesByFilter.values().stream().mapToLong(Watch::getChargedBytes).sum();
  }

  private String describeExhaustedQuota() {
    return "the watches and cut-offs of this node leave no heap for this one; use a pattern, or another node: quotaBytes=%d"
        .formatted(quotaBytes.getAsLong());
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
    } else if (getFreeBytes() < SilenceEvents.POSITION_BYTES + SilentSet.ARRAY_BYTES) {
      throw new LumenException(Outcome.OVERLOADED, describeExhaustedQuota());
    } else if (watch == null) {
      watch = new Watch(key, filter);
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

    /** The set and its outdated snapshots at their last count, plus all later snapshots. */
    long snapshotBytes = SilentSet.ARRAY_BYTES;

    Watch(ByteBuffer key, SilenceFilter filter) {
      this.key = key;
      set = new SilentSet(filter, maxSetBytes, this::chargeSnapshots);
    }

    long getChargedBytes() {
      return snapshotBytes + (long) viewers.size() * SilenceEvents.POSITION_BYTES;
    }

    private void chargeSnapshots(long byteCount) {
      snapshotBytes += byteCount;
      if (getFreeBytes() < 0) {
        endSlowViewers();
        if (viewers.isEmpty()) {
          throw new IllegalArgumentException(describeExhaustedQuota());
        }
      }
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
                  // A stalled connection keeps its viewer for a while.
                  for (Viewer viewer : List.copyOf(viewers)) {
                    viewer.dropPosition(LumenException.unwrap(failure).getMessage());
                  }
                  endIfUnused();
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
      long maxOutdatedBytes =
          maxSetBytes + (long) Partitions.COUNT * SilenceEvents.SNAPSHOT_OVERHEAD_BYTES;
      long availableBytes = getFreeBytes() + getChargedBytes() - set.getRetainedBytes();
      long outdatedBytes = 0;
      long keptCount = 0;
      String endReason = null;
      snapshotBytes = set.getRetainedBytes();
      Set<RecordList> countedSnapshots = Collections.newSetFromMap(new IdentityHashMap<>());
      viewers.sort(Comparator.comparingLong(viewer -> -viewer.oldestRefreshNumber));
      for (Viewer viewer : List.copyOf(viewers)) {
        if (endReason == null) {
          outdatedBytes +=
              Objects.requireNonNull(viewer.events).countRetainedBytes(countedSnapshots);
          if (outdatedBytes > maxOutdatedBytes) {
            endReason = "the stream was read too slowly; reconnect, or use a pattern";
          } else if (outdatedBytes + ++keptCount * SilenceEvents.POSITION_BYTES > availableBytes) {
            endReason = describeExhaustedQuota();
          } else {
            snapshotBytes = set.getRetainedBytes() + outdatedBytes;
          }
        }
        if (endReason != null) {
          viewer.dropPosition(endReason);
        }
      }
    }
  }

  /** One viewer. Its first round has an event for each key that is silent. */
  public final class Viewer {
    private final Watch watch;

    /** Null once the viewer was too slow, or is closed. */
    private @Nullable SilenceEvents events;

    private @Nullable String endReason;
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
              unused ->
                  steps.runTask(() -> startStep(listener), () -> getPosition().getStepBytes()))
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

    private CompletableFuture<Boolean> startStep(SilenceEvents.Listener listener) {
      roundRefreshNumber = roundRefreshNumber < 0 ? watch.refreshCount : roundRefreshNumber;
      return getPosition().runStep(router, listener);
    }

    private SilenceEvents getPosition() {
      if (events == null) {
        throw new LumenException(Outcome.OVERLOADED, String.valueOf(endReason));
      }
      return events;
    }

    private void dropPosition(@Nullable String reason) {
      endReason = reason;
      events = null;
      watch.viewers.remove(this);
    }

    /** Call it once. */
    public void close() {
      dropPosition("the viewer is closed");
      viewerCount--;
      watch.endIfUnused();
    }
  }
}
