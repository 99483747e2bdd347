package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.simulation.SimulatedProcess;
import io.lumen.simulation.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** The random choices that all kinds of faults share, and the ends of the faults in progress. */
final class FaultSchedule {
  static final long MIN_DURATION_NANOS = MILLISECONDS.toNanos(5);
  private static final long MAX_DURATION_NANOS = SECONDS.toNanos(12);

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final RandomGenerator random;
  private final List<Runnable> pendingEnds = new ArrayList<>();
  private BooleanSupplier suspensionCondition = () -> false;
  private boolean isRunning = true;

  FaultSchedule(SimulatedCluster cluster, RandomGenerator random) {
    this.cluster = cluster;
    this.random = random;
    simulation = cluster.getSimulation();
  }

  /** No fault may begin while {@code condition} holds. */
  void setSuspensionCondition(BooleanSupplier condition) {
    suspensionCondition = condition;
  }

  /** Ends all faults, and lets no further one begin. */
  void stop() {
    isRunning = false;
    endAll();
  }

  boolean isRunning() {
    return isRunning;
  }

  boolean mayBeginFault() {
    return isRunning && !suspensionCondition.getAsBoolean();
  }

  /** Runs a later step of a fault, unless no fault may begin at that time. */
  void scheduleStep(long delayNanos, Runnable step) {
    simulation.schedule(
        delayNanos,
        () -> {
          if (mayBeginFault()) {
            step.run();
          }
        });
  }

  void pauseProcess(SimulatedProcess process) {
    process.pause();
    scheduleEnd(process::resume);
  }

  void endAll() {
    while (!pendingEnds.isEmpty()) {
      pendingEnds.removeFirst().run();
    }
    cluster.getNodes().forEach(SimulatedNode::start);
  }

  void scheduleEnd(Runnable end) {
    scheduleEnd(drawDurationNanos(), end);
  }

  void scheduleEnd(long delayNanos, Runnable end) {
    cluster.trace("until %.3f", (simulation.getNanos() + delayNanos) / 1e9);
    pendingEnds.add(end);
    simulation.schedule(
        delayNanos,
        () -> {
          if (pendingEnds.remove(end)) {
            end.run();
          }
        });
  }

  /** The higher of two log-uniform samples: mostly around the timeouts, sometimes very short. */
  long drawDurationNanos() {
    double exponent = Math.max(random.nextDouble(), random.nextDouble());
    double ratio = (double) MAX_DURATION_NANOS / MIN_DURATION_NANOS;
    return (long) (MIN_DURATION_NANOS * StrictMath.pow(ratio, exponent));
  }

  List<SimulatedNode> chooseOneOrAll(SimulatedNode node) {
    return random.nextBoolean() ? List.of(node) : cluster.getActiveNodes();
  }

  <T> T choose(List<T> candidates) {
    return candidates.get(random.nextInt(candidates.size()));
  }
}
