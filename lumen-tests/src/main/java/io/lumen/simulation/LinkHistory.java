package io.lumen.simulation;

import io.lumen.network.Address;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** When the last fault between each two addresses ended. */
final class LinkHistory {
  private final Simulation simulation;
  private final Map<List<Address>, Long> faultEndNanos = new HashMap<>();
  private long globalFaultEndNanos = Long.MIN_VALUE;

  LinkHistory(Simulation simulation) {
    this.simulation = simulation;
  }

  void recordFaultEnd(Address source, Address destination) {
    recordFault(source, destination, 0);
  }

  void recordFault(Address source, Address destination, long durationNanos) {
    faultEndNanos.merge(
        List.of(source, destination), simulation.getNanos() + durationNanos, Math::max);
  }

  /** Records the end of a fault of all links. */
  void recordGlobalFaultEnd() {
    globalFaultEndNanos = simulation.getNanos();
  }

  long getLastFaultEndNanos(Address source, Address destination) {
    return Math.max(
        globalFaultEndNanos,
        faultEndNanos.getOrDefault(List.of(source, destination), Long.MIN_VALUE));
  }
}
