package io.lumen.experiments.ring;

import io.lumen.allocation.TokenAllocator;
import io.lumen.simulation.ring.ChurnDriver;
import io.lumen.simulation.ring.ChurnDriver.RemovalPolicy;
import io.lumen.simulation.ring.ChurnDriver.Step;
import io.lumen.simulation.ring.RingMetrics;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;

/** Prints the tables of journal/decisions/ring.md. Arguments: an allocator's name, and a seed. */
public final class RingComparison {
  private final List<Step> steps = new ArrayList<>();
  private final long seed;
  private final Function<List<List<Long>>, long[][]> allocator;
  private final BiFunction<long[][], List<List<Long>>, long[][]> reallocator;

  private RingComparison(String name, long seed) {
    this.seed = seed;
    if (name.matches("random-[0-9]+")) {
      int tokensPerNode = Integer.parseInt(name.substring("random-".length()));
      allocator = nodes -> RandomTokens.allocate(nodes, tokensPerNode);
    } else if (name.equals("allocated") || name.equals("fresh")) {
      allocator = TokenAllocator::allocate;
    } else {
      throw new IllegalArgumentException(
          "allocator must be allocated, fresh or random-TOKENS, but is '%s'".formatted(name));
    }
    reallocator =
        name.equals("allocated")
            ? TokenAllocator::reallocate
            : (owners, nodes) -> allocator.apply(nodes);
  }

  public static void main(String[] arguments) {
    if (arguments.length != 2) {
      throw new IllegalArgumentException("Usage: allocated|fresh|random-TOKENS SEED");
    }
    new RingComparison(arguments[0], Long.parseLong(arguments[1])).printTables();
  }

  private void printTables() {
    createDriver(333).resize(1_000, RemovalPolicy.RANDOM);
    long coldNanos = steps.removeLast().elapsedNanos();
    System.out.printf("First call in this JVM, 1,000 nodes: %.0f ms%n", coldNanos / 1e6);
    for (int rackSize : new int[] {3, 30, 100, 333}) {
      System.out.printf(
          "Fresh, %d nodes: %s%n", 3 * rackSize, createDriver(rackSize).measureRing());
    }
    System.out.println(
        "| Sequence | Steps | Max load | Min load | Max co-replicas | Final mean co-replicas"
            + " | Final ranges | Moved/ideal | Worst step | Steps that touch another rack"
            + " | Slowest call, ms |");
    ChurnDriver driver = createDriver(1);
    driver.resize(1_000, RemovalPolicy.RANDOM);
    printRow("Grow 3 to 1,000");
    driver.churn(1_000, RemovalPolicy.RANDOM);
    printRow("then churn");
    driver.resize(300, RemovalPolicy.RANDOM);
    printRow("then shrink to 300");
    driver.churn(1_000, RemovalPolicy.RANDOM);
    printRow("then churn");
    driver.resize(3, RemovalPolicy.RANDOM);
    printRow("then shrink to 3");
    for (int rackSize : new int[] {3, 15, 100}) {
      for (RemovalPolicy removalPolicy :
          List.of(RemovalPolicy.RANDOM, RemovalPolicy.OLDEST, RemovalPolicy.LEAST_LOADED)) {
        createDriver(rackSize).churn(1_000, removalPolicy);
        printRow("Churn at %d, %s".formatted(3 * rackSize, removalPolicy));
      }
    }
    createDriver(100).skewRacks(RemovalPolicy.RANDOM);
    printRow("Each rack of 100 to 200, 50, 100");
    driver = createDriver(333);
    for (int rackSize : new int[] {300, 150, 20, 1, 333}) {
      driver.resizeAtOnce(List.of(rackSize, rackSize, rackSize), 0);
      printRow("At once to " + 3 * rackSize);
    }
  }

  private ChurnDriver createDriver(int rackSize) {
    List<Integer> rackSizes = List.of(rackSize, rackSize, rackSize);
    return new ChurnDriver(seed, rackSizes, allocator, reallocator, steps::add);
  }

  private void printRow(String sequence) {
    RingMetrics last = steps.getLast().metrics();
    System.out.printf(
        "| %s | %d | %.2f | %.2f | %.0f | %.1f | %d | %.2f | %.1f | %.1f%% | %.0f |%n",
        sequence,
        steps.size(),
        findMax(step -> step.metrics().maxLoadRatio()),
        -findMax(step -> -step.metrics().minLoadRatio()),
        findMax(step -> step.metrics().maxCoReplicas()),
        last.meanCoReplicas(),
        last.rangeCount(),
        steps.stream().mapToDouble(Step::movedCount).sum()
            / steps.stream().mapToDouble(Step::idealCount).sum(),
        findMax(step -> step.movedCount() / Math.max(1, step.idealCount())),
        100.0
            * steps.stream().filter(step -> step.unchangedRackMovedCount() > 0).count()
            / steps.size(),
        findMax(step -> step.elapsedNanos() / 1e6));
    steps.clear();
  }

  private double findMax(ToDoubleFunction<Step> metric) {
    return steps.stream().mapToDouble(metric).max().orElseThrow();
  }
}
