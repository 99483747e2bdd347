package io.lumen.simulation.load;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import io.lumen.simulation.Simulation;
import io.lumen.simulation.cluster.Gateway;
import io.lumen.simulation.cluster.Invariant;
import io.lumen.simulation.cluster.SimulatedCluster;
import io.lumen.simulation.cluster.SimulatedNode;
import io.lumen.storage.StorageConfig;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * The last step of some seeds: thousands of writes a second, in calls with keys of all replica
 * sets, while each home of one set is in a random condition until the end.
 *
 * <p>The availability invariant covers the keys that keep a healthy quorum. The goodput invariant
 * covers those whose quorum needs a slow home.
 */
public final class LoadPhase {
  private enum Condition {
    HEALTHY,
    RESTARTED,
    FULL,
    SLOW,
    PAUSED,
    KILLED
  }

  /** Each list is for one kind of phase. The first condition is that of at least one home. */
  private static final List<List<Condition>> CONDITION_MIXES =
      List.of(
          List.of(Condition.SLOW, Condition.SLOW, Condition.HEALTHY, Condition.KILLED),
          List.of(Condition.PAUSED, Condition.PAUSED, Condition.HEALTHY, Condition.SLOW),
          List.of(Condition.FULL, Condition.HEALTHY, Condition.RESTARTED, Condition.KILLED));

  /** The replica writes a second of each slow home. */
  private static final double SLOW_CAPACITY = 2_000;

  /** Below 1, because a tiny log pads and cleans much, and a home may also coordinate. */
  private static final double MIN_GOODPUT_FRACTION = 0.4;

  private static final double READS_PER_WRITE = 0.02;
  private static final int NEW_KEY_RATE = 1_500;
  private static final int KEY_COUNT = 1_000;
  private static final int BATCH_SIZE = 100;
  private static final long MAX_FAULT_DELAY_NANOS = SECONDS.toNanos(2);
  private static final int UNMEASURED_SECONDS = 4;
  private static final int MEASURED_SECONDS = 5;

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final RandomGenerator random;
  private final Ring ring;
  private final Map<SimulatedNode, Condition> conditions = new LinkedHashMap<>();

  public LoadPhase(SimulatedCluster cluster) {
    this.cluster = cluster;
    simulation = cluster.getSimulation();
    random = simulation.createRandom();
    ring = cluster.getRings().getLatest();
  }

  /** Runs the phase, and returns whether the goodput invariant applied. No fault is ended. */
  public boolean run() {
    ReplicaSet set = choose(ring.getReplicaSets());
    List<Condition> mix = choose(CONDITION_MIXES);
    set.homes().forEach(home -> conditions.put(cluster.getNode(home), choose(mix)));
    conditions.put(cluster.getNode(choose(set.homes())), mix.getFirst());

    // The other sets together get about as many keys as this one.
    int setCount = ring.getReplicaSets().size();
    IntPredicate isInSet = partition -> ring.getReplicaSetIndex(partition) == set.index();
    var keys = new LoadKeys(KEY_COUNT, isInSet.or(partition -> partition % setCount == 0));
    var scenario = new LoadScenario(cluster, BATCH_SIZE);
    List<Gateway> gateways = chooseGateways();
    LoadStream stream = scenario.addStream("Overwrites", gateways, keys);
    double loadFactor = random.nextDouble(0.5, conditions.containsValue(Condition.SLOW) ? 4 : 1.5);
    double writeRate = loadFactor * SLOW_CAPACITY * Math.min(2, setCount);
    stream.setWriteRate(writeRate);
    stream.setReadRate(READS_PER_WRITE * writeRate);
    scenario.runUntilSecond(1);

    Resource resource = choose(List.of(Resource.values()));
    String description =
        "%s, slowResource=%s, writeRate=%.0f, gateways=%s, minRelaySetCount=%d"
            .formatted(
                conditions,
                resource,
                writeRate,
                gateways,
                cluster.getSettings().minRelaySetCount());
    cluster.trace("load phase: %s", description);
    conditions.forEach(
        (node, condition) ->
            simulation.schedule(
                random.nextLong(MAX_FAULT_DELAY_NANOS),
                () -> applyCondition(scenario, node, condition, resource)));
    if (conditions.containsValue(Condition.FULL)) {
      int newKeyCount = NEW_KEY_RATE * (UNMEASURED_SECONDS + MEASURED_SECONDS);
      scenario
          .addStream(
              "New keys", List.of(choose(gateways)), LoadKeys.createUnusedKeys(newKeyCount), 1)
          .setWriteRate(NEW_KEY_RATE);
    }
    try {
      scenario.runUntilSecond(UNMEASURED_SECONDS);
      keys.resetCounts();
      scenario.runUntilSecond(UNMEASURED_SECONDS + MEASURED_SECONDS);
      scenario.drainStreams();
      return checkGoodput(keys, description);
    } finally {
      if (cluster.getSettings().isTraced()) {
        cluster.trace("%s", scenario.formatTables(1));
      }
    }
  }

  private boolean checkGoodput(LoadKeys keys, String description) {
    long sentCount = keys.countWrites(this::needsSlowHome);
    long acknowledgedCount = keys.countAcknowledgements(this::needsSlowHome);
    // After an eviction, the keys have other homes.
    if (sentCount < KEY_COUNT || !cluster.getRings().getLatest().equals(ring)) {
      return false;
    }
    double capacityShare = (double) sentCount / (double) keys.countWrites(this::mayUseSlowHome);
    double possibleCount =
        Math.min((double) sentCount, capacityShare * SLOW_CAPACITY * MEASURED_SECONDS);
    Invariant.GOODPUT.check(
        acknowledgedCount >= MIN_GOODPUT_FRACTION * possibleCount,
        "%d of %.0f possible writes were acknowledged; %s",
        acknowledgedCount,
        possibleCount,
        description);
    return true;
  }

  private boolean needsSlowHome(int partition) {
    List<Condition> homeConditions =
        ring.getReplicaSet(partition).homes().stream()
            .map(home -> getCondition(cluster.getNode(home)))
            .toList();
    int healthyCount = Collections.frequency(homeConditions, Condition.HEALTHY);
    int slowCount = Collections.frequency(homeConditions, Condition.SLOW);
    return healthyCount < ReplicaSet.QUORUM_SIZE
        && healthyCount + slowCount >= ReplicaSet.QUORUM_SIZE;
  }

  /** A slow home also spends its capacity on third copies, and on the records that it relays. */
  private boolean mayUseSlowHome(int partition) {
    return ring.getReplicaSets().size() >= cluster.getSettings().minRelaySetCount()
        || ring.getReplicaSet(partition).homes().stream()
            .anyMatch(home -> getCondition(cluster.getNode(home)) == Condition.SLOW);
  }

  private Condition getCondition(SimulatedNode node) {
    return conditions.getOrDefault(node, Condition.HEALTHY);
  }

  /** Chooses one to three of the clients and the healthy nodes. */
  private List<Gateway> chooseGateways() {
    List<Gateway> candidates = new ArrayList<>(cluster.getClients());
    cluster.getRunningNodes().stream()
        .filter(node -> getCondition(node) == Condition.HEALTHY)
        .forEach(node -> candidates.add(node.getGateway()));
    return Stream.generate(() -> choose(candidates))
        .limit(random.nextInt(1, 4))
        .distinct()
        .toList();
  }

  private static void applyCondition(
      LoadScenario scenario, SimulatedNode node, Condition condition, Resource resource) {
    switch (condition) {
      case HEALTHY -> {}
      case RESTARTED -> node.restartWithMemoryLimit(StorageConfig.TINY.memoryLimitBytes());
      case FULL -> node.restartWithMemoryLimit(node.getNode().getStore().getMemoryBytes());
      case SLOW -> scenario.limitCapacity(node, resource, SLOW_CAPACITY);
      case PAUSED -> node.getProcess().pause();
      case KILLED -> node.kill();
    }
  }

  private <T> T choose(List<T> candidates) {
    return candidates.get(random.nextInt(candidates.size()));
  }
}
