package io.lumen.membership;

import java.util.Map;
import java.util.Set;

/** The result of asking every node that is not DOWN for its report. */
public record Survey(Map<Long, NodeReport> reportsByDiskId, Set<Long> unansweredDiskIds) {
  /** A survey that asked no node. */
  public static final Survey EMPTY = new Survey(Map.of(), Set.of());

  public ClusterTotals computeTotals() {
    return reportsByDiskId.values().stream()
        .map(NodeReport::share)
        .reduce(ClusterTotals.ZERO, ClusterTotals::addShare);
  }
}
