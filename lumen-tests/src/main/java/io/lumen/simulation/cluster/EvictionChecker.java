package io.lumen.simulation.cluster;

import io.lumen.membership.MembershipView;
import io.lumen.membership.NodeInfo;
import io.lumen.membership.NodeState;
import io.lumen.ring.ChangeBackoff;
import io.lumen.ring.Ring;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks that a node's rejoin is delayed only if it was SLOW for half of the eviction delay. */
final class EvictionChecker implements NodeListener {
  private record Observation(SimulatedNode observer, long diskId) {}

  private final SimulatedCluster cluster;
  private final Map<SimulatedNode, MembershipView> checkedViews = new HashMap<>();
  private final Map<SimulatedNode, List<NodeInfo>> slowNodesByObserver = new HashMap<>();

  /** The duration of each SLOW interval by its start, both on the observer's clock. */
  private final Map<Observation, Map<Long, Long>> slowIntervals = new HashMap<>();

  EvictionChecker(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Views are immutable, and each instance is filtered once.
  public void onTask(SimulatedNode observer) {
    MembershipView view = observer.getContext().directory.getView();
    if (checkedViews.put(observer, view) != view) {
      slowNodesByObserver.put(
          observer, view.getNodes().stream().filter(it -> it.state() == NodeState.SLOW).toList());
    }
    for (NodeInfo node : slowNodesByObserver.getOrDefault(observer, List.of())) {
      long startNanos = node.stateSinceNanos();
      slowIntervals
          .computeIfAbsent(new Observation(observer, node.diskId()), _ -> new HashMap<>())
          .put(startNanos, observer.getContext().scheduler.getNanos() - startNanos);
    }
  }

  void checkRejoinBackoffs(Ring ring) {
    long delayNanos = cluster.getSettings().evictionDelay().toNanos();
    for (ChangeBackoff backoff : ring.getBackoffs()) {
      if (backoff.scope() == ChangeBackoff.Scope.REJOIN) {
        long slowNanos = findMaxSlowNanos(backoff.diskId());
        Invariant.LIVENESS.check(
            slowNanos >= delayNanos / 2,
            "%s too early: slowNanos=%d, evictionDelayNanos=%d",
            backoff.cause(),
            slowNanos,
            delayNanos);
      }
    }
  }

  private long findMaxSlowNanos(long diskId) {
    return cluster.getNodes().stream()
        .map(observer -> slowIntervals.getOrDefault(new Observation(observer, diskId), Map.of()))
        .mapToLong(intervals -> intervals.values().stream().mapToLong(Long::longValue).sum())
        .max()
        .orElseThrow();
  }
}
