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
  private final Map<Long, List<CopyWindow>> intervalsByDiskId = new HashMap<>();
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
    intervalsByDiskId.clear();
    skipInterval();
  }

  /** Leaves the interval since the previous call out of the window. */
  void skipInterval() {
    sampledComparisons = readComparisons();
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
   * Adds the interval since the previous call, and returns the window if that ends it. Returns null
   * otherwise, or if no co-replica's heartbeats span half of it: a congested link drops those too,
   * and their absence does not show that this node keeps up.
   */
  @Nullable CopyWindow pollWindow(long nowNanos) {
    addInterval();
    if (nowNanos - startNanos < windowNanos) {
      return null;
    }
    CopyWindow window =
        intervalsByDiskId.values().stream()
            .filter(it -> it.stream().mapToLong(CopyWindow::activeNanos).sum() >= windowNanos / 2)
            .map(CopyWindow::joinIntervals)
            .reduce(CopyWindow::addWindow)
            .orElse(null);
    startNanos = nowNanos;
    intervalsByDiskId.clear();
    return copyCounts.getCoReplicaDiskIds().isEmpty() ? CopyWindow.EMPTY : window;
  }

  private void addInterval() {
    Map<Long, CopyComparison> previousComparisons = sampledComparisons;
    sampledComparisons = readComparisons();
    sampledComparisons.forEach(
        (diskId, last) -> {
          CopyComparison first = previousComparisons.getOrDefault(diskId, last);
          if (!first.equals(last)) {
            intervalsByDiskId
                .computeIfAbsent(diskId, _ -> new ArrayList<>())
                .add(CopyWindow.computeBetween(first, last));
          }
        });
  }
}
