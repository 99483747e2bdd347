package io.lumen.simulation.cluster;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** The random subset of the fault kinds that one seed injects, and the action of each kind. */
final class FaultMix {
  private final SimulatedCluster cluster;
  private final RandomGenerator random;

  /** Each enabled kind, as many times as its weight. */
  private final List<Fault> weightedFaults = new ArrayList<>();

  private final Map<Fault, Predicate<SimulatedNode>> actions = new EnumMap<>(Fault.class);
  private final Map<Fault, Long> counts = new EnumMap<>(Fault.class);

  FaultMix(SimulatedCluster cluster, RandomGenerator random, Set<Fault> allowedFaults) {
    this.cluster = cluster;
    this.random = random;
    double enabledShare = random.nextDouble(0.3, 1.2);
    while (weightedFaults.isEmpty()) {
      for (Fault fault : allowedFaults) {
        int weight = random.nextDouble() < enabledShare ? fault.weight : 0;
        weightedFaults.addAll(Collections.nCopies(weight, fault));
      }
    }
  }

  /** Sets the action of a kind, which receives a random node that has not left for good. */
  void register(Fault fault, Consumer<SimulatedNode> action) {
    registerConditional(
        fault,
        node -> {
          action.accept(node);
          return true;
        });
  }

  /** The same, for an action that returns false if the fault is not possible now. */
  void registerConditional(Fault fault, Predicate<SimulatedNode> action) {
    actions.put(fault, action);
  }

  /** Returns false if the chosen fault was not possible. */
  boolean injectRandomFault(SimulatedNode node) {
    Fault fault = weightedFaults.get(random.nextInt(weightedFaults.size()));
    cluster.trace("FAULT %s at %s", fault, node);
    if (requireNonNull(actions.get(fault), fault + " has no action").test(node)) {
      countFault(fault);
      return true;
    }
    cluster.trace("skipped: it would exceed the promises or the cluster's limits");
    return false;
  }

  boolean isEnabled(Fault fault) {
    return weightedFaults.contains(fault);
  }

  void countFault(Fault fault) {
    counts.merge(fault, 1L, Long::sum);
  }

  Map<Fault, Long> getCounts() {
    return counts;
  }
}
