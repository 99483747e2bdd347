package io.lumen.experiments.ring;

import io.lumen.allocation.TokenAllocator;
import io.lumen.ring.Ring;
import io.lumen.simulation.ring.ChurnDriver;
import io.lumen.simulation.ring.ChurnDriver.RemovalPolicy;
import io.lumen.simulation.ring.ChurnDriver.Step;
import io.lumen.simulation.ring.RingMetrics;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Prints the ring tables of journal/decisions/token-count.md. The argument is a seed. */
public final class TokenCountComparison {
  private final long seed;
  private final int nodeCount;

  private TokenCountComparison(long seed, int nodeCount) {
    this.seed = seed;
    this.nodeCount = nodeCount;
  }

  public static void main(String[] arguments) {
    if (arguments.length != 1) {
      throw new IllegalArgumentException("Usage: SEED");
    }
    System.out.println(
        "| Nodes | Sequence | Tokens | Max load | Min load | Peers, mean (max) | Replica sets"
            + " | Ranges | Moved/ideal | Two failures lose a quorum |");
    for (int nodeCount : new int[] {30, 300, 1_000}) {
      new TokenCountComparison(Long.parseLong(arguments[0]), nodeCount).printSequences();
    }
  }

  private void printSequences() {
    int rackSize = nodeCount / Ring.RACK_COUNT;
    printRows("Fresh", driver -> {});
    printRows("One join", driver -> driver.tryChange(0, true, RemovalPolicy.RANDOM));
    printRows("One join in each rack", driver -> driver.growRacksInTurn(1, 1));
    printRows("+30%, racks in turn", driver -> driver.growRacksInTurn(rackSize * 3 / 10, 1));
    printRows("+30%, rack by rack", driver -> driver.growRacksInTurn(1, rackSize * 3 / 10));
    printRows(
        "+30%, random racks", driver -> driver.resize(nodeCount * 13 / 10, RemovalPolicy.RANDOM));
    printRows("+100%, racks in turn", driver -> driver.growRacksInTurn(rackSize, 1));
    printRows("One eviction", driver -> driver.tryChange(0, false, RemovalPolicy.RANDOM));
    printRows("100 evictions and rejoins", driver -> driver.evictAndRejoin(100));
    printRows("-30%", driver -> driver.resize(nodeCount * 7 / 10, RemovalPolicy.RANDOM));
    printRows("Churn", driver -> driver.churn(nodeCount, RemovalPolicy.RANDOM));
  }

  /** Loads are the extremes of all steps; the other columns describe the last ring. */
  private void printRows(String name, Consumer<ChurnDriver> sequence) {
    List<Integer> rackSizes = List.of((nodeCount + 2) / 3, (nodeCount + 1) / 3, nodeCount / 3);
    for (int tokenCount : new int[] {1, 2, 4}) {
      List<Step> steps = new ArrayList<>();
      var driver =
          new ChurnDriver(
              seed,
              rackSizes,
              nodes -> TokenAllocator.allocate(nodes, tokenCount),
              TokenAllocator::reallocate,
              steps::add);
      steps.add(new Step(driver.measureRing(), nodeCount, 0, 0, 0, 0));
      sequence.accept(driver);
      RingMetrics last = steps.getLast().metrics();
      // Two failed nodes take a quorum away exactly if they are co-replicas.
      double quorumLossProbability = last.meanCoReplicas() / (steps.getLast().nodeCount() - 1);
      System.out.printf(
          "| %d | %s | %d | %.2f | %.2f | %.1f (%d) | %d | %d | %.2f | %.2f%% |%n",
          nodeCount,
          name,
          tokenCount,
          steps.stream().mapToDouble(step -> step.metrics().maxLoadRatio()).max().orElseThrow(),
          steps.stream().mapToDouble(step -> step.metrics().minLoadRatio()).min().orElseThrow(),
          last.meanCoReplicas(),
          last.maxCoReplicas(),
          last.replicaSetCount(),
          last.rangeCount(),
          steps.stream().mapToDouble(Step::movedCount).sum()
              / Math.max(1, steps.stream().mapToDouble(Step::idealCount).sum()),
          100 * quorumLossProbability);
    }
  }
}
