package io.lumen.simulation.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.membership.Problem;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import io.lumen.simulation.Simulation;
import io.lumen.simulation.cluster.ClusterSettings;
import io.lumen.simulation.cluster.Gateway;
import io.lumen.simulation.cluster.Invariant;
import io.lumen.simulation.cluster.SimulatedCluster;
import io.lumen.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The last step of some seeds: one replica set gets steady or bursty writes, while one of its homes
 * meets random conditions with which it would keep up. No node may become SLOW. In a third of the
 * phases one resource of that home is too slow, and it must become SLOW with that cause.
 */
public final class VerdictPhase {
  private enum Condition {
    /** All writes are in 1 to 3 s of every 15 s. */
    BURSTS,
    RECURRING_PAUSES,
    /** Each disk has a latency of up to 80 ms. */
    FSYNC_LATENCY,
    /** The path from the only sender carries a part of the copies. */
    CONGESTED_PATH,
    /** The event loop stalls before and after an interval without writes. */
    STALLS_AROUND_IDLE_TIME,
    /** No home has the capacity for the load, and this one has at least 70% of the others'. */
    OVERLOAD
  }

  private static final int WRITES_PER_SECOND = 1_500;
  private static final int BURST_RATE_MULTIPLE = 4;
  private static final long BURST_PERIOD_NANOS = SECONDS.toNanos(15);
  private static final int KEY_COUNT = 500;
  private static final int BATCH_SIZE = 50;
  private static final int DURATION_SECONDS = 70;

  /** Pauses take up to half of the time, in which no evidence accumulates. */
  private static final int MAX_DETECTION_SECONDS = 150;

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final RandomGenerator random;
  private final LoadScenario scenario;
  private final List<SimulatedNode> homes;
  private final SimulatedNode subject;
  private final Gateway sender;
  private final LoadStream stream;
  private final Set<Condition> conditions = EnumSet.noneOf(Condition.class);
  private final Resource resource;

  public VerdictPhase(SimulatedCluster cluster) {
    this.cluster = cluster;
    simulation = cluster.getSimulation();
    random = simulation.createRandom();
    Ring ring = cluster.getRings().getLatest();
    ReplicaSet set = choose(ring.getReplicaSets());
    homes = set.homes().stream().map(cluster::getNode).toList();
    // The tiny commit buffer of a seed would limit the throughput, and shorten every commit.
    for (SimulatedNode home : homes) {
      home.kill();
      home.setStorageConfig(ClusterSettings.FOR_LOAD.storage());
      home.start();
      cluster.waitUntilStable();
    }
    subject = choose(homes);
    List<Gateway> gateways = new ArrayList<>(cluster.getClients());
    homes.stream().filter(it -> !it.equals(subject)).forEach(it -> gateways.add(it.getGateway()));
    sender = choose(gateways);
    scenario = new LoadScenario(cluster, BATCH_SIZE);
    var keys = new LoadKeys(KEY_COUNT, it -> ring.getReplicaSetIndex(it) == set.index());
    stream = scenario.addStream("Overwrites", List.of(sender), keys);
    resource = choose(List.of(Resource.values()));
  }

  /** Runs the phase, and returns whether it had a slow home. No fault is ended. */
  public boolean run() {
    boolean isSlow = random.nextInt(3) == 0;
    for (Condition condition : Condition.values()) {
      if (random.nextInt(3) == 0 && isCompatible(condition, isSlow)) {
        conditions.add(condition);
      }
    }
    double writeRate =
        WRITES_PER_SECOND * (conditions.contains(Condition.BURSTS) ? BURST_RATE_MULTIPLE : 1);
    stream.setWriteRate(writeRate);
    conditions.forEach(condition -> applyCondition(condition, writeRate));
    if (isSlow) {
      scenario.limitCapacity(subject, resource, random.nextDouble(0.1, 0.4) * writeRate);
    }
    cluster.trace("verdict phase: %s", this);
    checkVerdicts(isSlow ? getCause(resource) : null);
    return isSlow;
  }

  private boolean isCompatible(Condition condition, boolean isSlow) {
    return switch (condition) {
      case BURSTS, FSYNC_LATENCY -> true;
      // A pause can cover a whole burst, which is then no evidence.
      case RECURRING_PAUSES -> !isSlow || !conditions.contains(Condition.BURSTS);
      // A sender that can deliver only what the home can store does not show that it is slow.
      case CONGESTED_PATH -> !isSlow;
      // The stalls must begin and end with the writes, and be told from pauses.
      case STALLS_AROUND_IDLE_TIME -> !isSlow && !conditions.contains(Condition.BURSTS);
      // With another loss of copies, the home could fall below half of the others' throughput.
      case OVERLOAD ->
          !isSlow && EnumSet.of(Condition.BURSTS, Condition.FSYNC_LATENCY).containsAll(conditions);
    };
  }

  private void applyCondition(Condition condition, double writeRate) {
    switch (condition) {
      case BURSTS -> {
        long burstNanos = drawNanos(1_000, 3_000);
        repeatInterval(
            burstNanos,
            BURST_PERIOD_NANOS - burstNanos,
            BURST_PERIOD_NANOS,
            () -> stream.setWriteRate(0),
            () -> stream.setWriteRate(writeRate));
      }
      case RECURRING_PAUSES -> {
        long pauseNanos = drawNanos(500, 3_000);
        repeatInterval(
            drawNanos(1_000, 5_000),
            pauseNanos,
            pauseNanos + drawNanos(4_000, 12_000),
            subject.getProcess()::pause,
            subject.getProcess()::resume);
      }
      case FSYNC_LATENCY ->
          homes.forEach(
              home -> {
                long latencyNanos = drawNanos(1, 64);
                home.getDisk().setFsyncLatency(latencyNanos, 5 * latencyNanos / 4);
              });
      case CONGESTED_PATH ->
          cluster
              .getNetwork()
              .setUplinkBandwidth(
                  List.of(sender.getAddress()),
                  List.of(subject.getAddress()),
                  Math.round(random.nextDouble(0.1, 0.9) * writeRate * LoadKeys.RECORD_BYTES));
      case STALLS_AROUND_IDLE_TIME -> {
        long idleStartNanos = stallEventLoop(drawNanos(0, 3_000), drawNanos(2_000, 12_000));
        long idleEndNanos = idleStartNanos + drawNanos(3_000, 15_000);
        simulation.schedule(idleStartNanos, () -> stream.setWriteRate(0));
        simulation.schedule(idleEndNanos, () -> stream.setWriteRate(writeRate));
        stallEventLoop(idleEndNanos, drawNanos(500, 3_000));
      }
      case OVERLOAD -> {
        double capacity = random.nextDouble(0.4, 0.8) * writeRate;
        double share = random.nextDouble(0.7, 1);
        homes.forEach(
            it ->
                scenario.limitCapacity(it, resource, (it.equals(subject) ? share : 1) * capacity));
      }
    }
  }

  /** Returns the delay until the stall ends. */
  private long stallEventLoop(long delayNanos, long durationNanos) {
    simulation.schedule(delayNanos, subject.getGateway().thread()::pause);
    simulation.schedule(delayNanos + durationNanos, subject.getGateway().thread()::resume);
    return delayNanos + durationNanos;
  }

  private void repeatInterval(
      long delayNanos, long durationNanos, long periodNanos, Runnable onStart, Runnable onEnd) {
    for (long nanos = delayNanos;
        nanos < SECONDS.toNanos(MAX_DETECTION_SECONDS);
        nanos += periodNanos) {
      simulation.schedule(nanos, onStart);
      simulation.schedule(nanos + durationNanos, onEnd);
    }
  }

  private void checkVerdicts(@Nullable Problem expected) {
    int maxSeconds = expected == null ? DURATION_SECONDS : MAX_DETECTION_SECONDS;
    for (int second = 1; second <= maxSeconds; second++) {
      scenario.runUntilSecond(second);
      for (SimulatedNode node : cluster.getRunningNodes()) {
        for (Problem problem : node.getNode().getMembership().getLocalProblems().getProblems()) {
          if (problem.getEffect() == Problem.Effect.MISSES_COPIES) {
            Invariant.VERDICT.check(
                node.equals(subject) && problem == expected,
                "%s has %s in second %d: expected=%s, %s",
                node,
                problem,
                second,
                expected,
                this);
            return;
          }
        }
      }
    }
    Invariant.VERDICT.check(expected == null, "no node has %s: %s", expected, this);
  }

  private static Problem getCause(Resource resource) {
    return switch (resource) {
      case DISK -> Problem.SLOW_DISK;
      case CPU -> Problem.SLOW_CPU;
      case LINK -> Problem.SLOW_NETWORK;
    };
  }

  private long drawNanos(long minMillis, long maxMillis) {
    return random.nextLong(MILLISECONDS.toNanos(minMillis), MILLISECONDS.toNanos(maxMillis));
  }

  private <T> T choose(List<T> candidates) {
    return candidates.get(random.nextInt(candidates.size()));
  }

  @Override
  public String toString() {
    return "subject=%s, sender=%s, resource=%s, conditions=%s"
        .formatted(subject, sender, resource, conditions);
  }
}
