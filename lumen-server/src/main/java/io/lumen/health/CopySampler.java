package io.lumen.health;

import io.lumen.membership.CopyComparison;
import io.lumen.membership.Membership;
import io.lumen.peer.CopyCounts;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Cuts the cumulative counts in the co-replicas' heartbeats into {@link CopyWindow}s. */
final class CopySampler {
  private final Membership membership;
  private final CopyCounts copyCounts;
  private final long windowNanos;
  private Map<Long, CopyComparison> startComparisons = new HashMap<>();
  private Map<Long, CopyComparison> sampledComparisons = Map.of();
  private long startNanos;

  CopySampler(Membership membership, CopyCounts copyCounts, long windowNanos, long nowNanos) {
    this.membership = membership;
    this.copyCounts = copyCounts;
    this.windowNanos = windowNanos;
    startNanos = nowNanos;
  }

  void startWindow(long nowNanos) {
    startNanos = nowNanos;
    startComparisons = readComparisons();
  }

  /** If {@code isExcluded}, leaves the interval since the previous call out of the window. */
  void recordSample(boolean isExcluded) {
    Map<Long, CopyComparison> previous = sampledComparisons;
    sampledComparisons = readComparisons();
    if (isExcluded) {
      startComparisons.replaceAll(
          (diskId, start) ->
              start.addInterval(
                  previous.getOrDefault(diskId, start),
                  sampledComparisons.getOrDefault(diskId, start)));
    }
  }

  private Map<Long, CopyComparison> readComparisons() {
    Map<Long, CopyComparison> comparisons = new HashMap<>();
    for (long diskId : copyCounts.getCoReplicaDiskIds()) {
      CopyComparison comparison = membership.findCopyComparison(diskId);
      if (comparison != null) {
        comparisons.put(diskId, comparison);
      }
    }
    return comparisons;
  }

  /**
   * Returns the current window and starts the next one. Returns null if it has not ended, or if no
   * co-replica's heartbeats span half of it: a congested link drops those too, and their absence
   * does not show that this node keeps up.
   */
  @Nullable CopyWindow pollWindow(long nowNanos) {
    if (nowNanos - startNanos < windowNanos) {
      return null;
    }
    Map<Long, CopyComparison> firstComparisons = startComparisons;
    startWindow(nowNanos);
    if (copyCounts.getCoReplicaDiskIds().isEmpty()) {
      return CopyWindow.EMPTY;
    }
    List<CopyWindow> windows = new ArrayList<>();
    firstComparisons.forEach(
        (diskId, first) -> {
          CopyComparison last = startComparisons.getOrDefault(diskId, first);
          if (last.arrivalNanos() - first.arrivalNanos() >= windowNanos / 2) {
            windows.add(CopyWindow.computeBetween(first, last));
          }
        });
    return windows.stream().reduce(CopyWindow::addWindow).orElse(null);
  }
}
