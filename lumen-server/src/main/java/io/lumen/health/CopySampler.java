package io.lumen.health;

import io.lumen.membership.CopyComparison;
import io.lumen.membership.Membership;
import io.lumen.peer.PeerLinks;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Cuts the cumulative counts in the co-replicas' heartbeats into {@link CopyWindow}s. */
final class CopySampler {
  private final Membership membership;
  private final PeerLinks links;
  private final long windowNanos;
  private Map<Long, CopyComparison> startComparisons = Map.of();
  private long startNanos;

  CopySampler(Membership membership, PeerLinks links, long windowNanos, long nowNanos) {
    this.membership = membership;
    this.links = links;
    this.windowNanos = windowNanos;
    startNanos = nowNanos;
  }

  void startWindow(long nowNanos) {
    startNanos = nowNanos;
    startComparisons = new HashMap<>();
    for (long diskId : links.getCoReplicaDiskIds()) {
      CopyComparison comparison = membership.findCopyComparison(diskId);
      if (comparison != null) {
        startComparisons.put(diskId, comparison);
      }
    }
  }

  /** Returns the current window and starts the next one, or returns null if it has not ended. */
  @Nullable CopyWindow pollWindow(long nowNanos) {
    long durationNanos = nowNanos - startNanos;
    if (durationNanos < windowNanos) {
      return null;
    }
    Map<Long, CopyComparison> firstComparisons = startComparisons;
    startWindow(nowNanos);
    CopyWindow window = CopyWindow.EMPTY;
    for (Map.Entry<Long, CopyComparison> first : firstComparisons.entrySet()) {
      CopyComparison last = startComparisons.getOrDefault(first.getKey(), first.getValue());
      window = window.addWindow(CopyWindow.computeBetween(first.getValue(), last, durationNanos));
    }
    return window;
  }
}
