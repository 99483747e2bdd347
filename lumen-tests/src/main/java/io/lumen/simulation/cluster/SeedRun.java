package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.allocation.TokenAllocator;
import io.lumen.membership.NodeState;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Versions;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import io.lumen.simulation.Simulation;
import io.lumen.simulation.load.LoadPhase;
import io.lumen.simulation.load.VerdictPhase;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The execution of one seed: a cluster of random size under random load and faults, which must then
 * become stable, converge and serve.
 */
public final class SeedRun {
  private static final int[] NODE_COUNTS = {3, 3, 3, 4, 4, 4, 5, 5, 6, 6, 7, 9, 12};

  /** Every seed that is a multiple of this begins with two lost disks and a recovery. */
  private static final int RECOVERY_SEED_INTERVAL = 10;

  /** Every other seed that is a multiple of this begins with interrupted forced recoveries. */
  private static final int REPEATED_RECOVERY_SEED_INTERVAL = 13;

  /** Every seed that is a multiple of this begins with a ring whose replica sets overlap. */
  private static final int OVERLAPPING_SEED_INTERVAL = 3;

  /** Every seed with remainder 1 also runs a {@link LifeCycleTraffic}. */
  private static final int LIFE_CYCLE_SEED_INTERVAL = 2;

  /** Every seed with remainder 3 also runs an {@link OutageTraffic}. */
  private static final int OUTAGE_SEED_INTERVAL = 4;

  /** Every seed with remainder 2 also runs a {@link FeedTraffic}. */
  private static final int FEED_SEED_INTERVAL = 3;

  /**
   * Every seed with remainder 2 begins at a lower feature level, unless it begins with a recovery.
   */
  private static final int UPGRADE_SEED_INTERVAL = 4;

  /** Every seed with remainder 6 recovers before its upgrade, which leaves suspect records. */
  private static final int OLD_RECOVERY_SEED_INTERVAL = 5 * UPGRADE_SEED_INTERVAL;

  /** Every seed with remainder 1 writes again after its links have closed. */
  private static final int IDLE_SEED_INTERVAL = 5;

  /**
   * In every seed with a remainder below 3, clients open their links as many do with TLS. In three
   * of four such seeds the nodes report a backlog of handshakes, so the clients defer them.
   */
  private static final int LINK_DEFERRAL_SEED_INTERVAL = 11;

  /** Every seed with a remainder below 4 also runs a {@link CutoffTraffic}. */
  private static final int CUTOFF_SEED_INTERVAL = 7;

  /** Every seed that is a multiple of this has wrong clocks. None of them lists silent keys. */
  private static final int CLOCK_SKEW_SEED_INTERVAL = 4;

  private static final Duration MAX_CLOCK_SKEW = Duration.ofHours(6);

  /** Less than the time by which a cut-off is created in advance. */
  private static final Duration CUTOFF_CLOCK_SKEW = Duration.ofSeconds(5);

  /** One seed in this many has the native table, parallel phases, and a replay in shards. */
  private static final int SEEDS_PER_OFF_HEAP_SEED = 3;

  /** In one seed of this many, the direct client has the Java client's workers. */
  private static final int SEEDS_PER_JAVA_CLIENT = 3;

  /** In one seed of this many, catch-ups of any size are divided between their two sources. */
  private static final int SEEDS_PER_DIVIDED_CATCH_UP = 2;

  /** One seed in this many also runs a {@link PortTraffic}. */
  private static final int SEEDS_PER_PORT_TRAFFIC = 2;

  /** One seed in this many ends with a {@link LoadPhase}. */
  private static final int SEEDS_PER_LOAD_PHASE = 4;

  /** Every seed with remainder 7 ends with a {@link ReplacementChecker}. */
  private static final int REPLACEMENT_SEED_INTERVAL = 10;

  /** One of the other seeds in this many ends with a {@link VerdictPhase}. */
  private static final int SEEDS_PER_VERDICT_PHASE = 8;

  /** The result of a seed; {@code failure} is null if it passed. */
  public record Result(
      long seed, @Nullable Throwable failure, long traceHash, Map<String, Long> counters) {}

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final Workload workload;
  private final Optional<RollingUpgrade> upgrade;
  private final Map<String, Long> counters;

  private SeedRun(long seed, boolean isTraced) {
    random = new SplittableRandom(~seed);
    var settings = new ClusterSettings(Duration.ofSeconds(random.nextInt(1, 10)), isTraced);
    if (random.nextBoolean()) {
      settings = settings.withMinRelaySetCount(2);
    }
    if (random.nextInt(SEEDS_PER_OFF_HEAP_SEED) == 0) {
      settings = settings.withOffHeapStorage();
    }
    if (seed % CLOCK_SKEW_SEED_INTERVAL == 0) {
      settings = settings.withMaxClockSkew(hasCutoffs(seed) ? CUTOFF_CLOCK_SKEW : MAX_CLOCK_SKEW);
    }
    int nodeCount = NODE_COUNTS[random.nextInt(NODE_COUNTS.length)];
    boolean isUpgraded =
        seed % UPGRADE_SEED_INTERVAL == 2
            && seed % RECOVERY_SEED_INTERVAL != 0
            && seed % REPEATED_RECOVERY_SEED_INTERVAL != 0;
    cluster =
        new SimulatedCluster(
            seed,
            nodeCount,
            settings,
            seed % OVERLAPPING_SEED_INTERVAL == 0
                ? SimulatedCluster.OVERLAPPING_TOKEN_COUNT
                : TokenAllocator.TOKENS_PER_NODE,
            isUpgraded ? selectOldFeatureLevel(seed) : Versions.CURRENT.supportedFeatureLevel());
    counters = cluster.getCounters();
    if (seed % LINK_DEFERRAL_SEED_INTERVAL < 3) {
      cluster.setMinDeferralClientCount(1);
      cluster.setInboundHandshakeCount(seed % 4 == 0 ? 0 : 100);
    }
    if (random.nextInt(SEEDS_PER_DIVIDED_CATCH_UP) == 0) {
      cluster.setMinSplitRecordCount(0);
    }
    if (random.nextInt(SEEDS_PER_JAVA_CLIENT) == 0) {
      cluster.addJavaClient();
    } else {
      cluster.addDirectClient();
    }
    cluster.addForwardingClient();
    cluster.getNetwork().setSocketBufferBytes(random.nextBoolean() ? 256 << 10 : 16 << 10);
    int meterCount = random.nextInt(4) == 0 ? random.nextInt(60, 200) : random.nextInt(12, 60);
    var shape =
        new Workload.Shape(
            meterCount,
            MILLISECONDS.toNanos(random.nextInt(15, 100)),
            random.nextInt(4) == 0 ? 0.01 : 0,
            meterCount / 1000.0,
            0.4);
    workload = new Workload(cluster, shape);
    upgrade = isUpgraded ? Optional.of(new RollingUpgrade(cluster, workload)) : Optional.empty();
  }

  private static int selectOldFeatureLevel(long seed) {
    return seed % OLD_RECOVERY_SEED_INTERVAL == 6 || seed % (3 * UPGRADE_SEED_INTERVAL) == 2
        ? Versions.PREVIOUS_RELEASE_LEVEL
        : Versions.GENERATION_LEVEL;
  }

  private static boolean hasCutoffs(long seed) {
    return seed % CUTOFF_SEED_INTERVAL < 4;
  }

  /** Runs a seed. The same arguments always give the same execution. */
  public static Result run(long seed, boolean isTraced) {
    SeedRun run = null;
    Throwable failure = null;
    try {
      run = new SeedRun(seed, isTraced);
      run.execute();
      if (seed % REPLACEMENT_SEED_INTERVAL == 7) {
        new ReplacementChecker(seed, isTraced).checkReplacement();
        run.counters.put("replacements of failing homes", 1L);
      }
    } catch (RuntimeException | AssertionError e) {
      failure = e;
    }
    if (run != null) {
      run.cluster.releaseMemory();
    }
    return run == null
        ? new Result(seed, failure, 0, Map.of())
        : new Result(seed, failure, run.cluster.getSimulation().getTraceHash(), run.counters);
  }

  private void execute() {
    Simulation simulation = cluster.getSimulation();
    cluster.getReplicas().startSampling();
    cluster.getAvailability().start();
    new VerdictChecker(cluster).startSampling();
    var generations = new GenerationTraffic(cluster, workload, counters);
    generations.start();
    var ports = new PortTraffic(cluster, workload, generations);
    if (random.nextInt(SEEDS_PER_PORT_TRAFFIC) == 0) {
      ports.start();
    }
    Optional<CutoffTraffic> cutoffs =
        hasCutoffs(simulation.getSeed())
            ? Optional.of(new CutoffTraffic(cluster, workload, counters))
            : Optional.empty();
    cutoffs.ifPresent(CutoffTraffic::start);
    workload.start();
    if (simulation.getSeed() % RECOVERY_SEED_INTERVAL == 0) {
      injectFaults(EnumSet.range(Fault.LOSSY_NETWORK, Fault.FULL_DISK), random.nextInt(2, 10));
      counters.put("returned directories", (long) new RecoveryScenario(cluster, workload).run());
    } else if (simulation.getSeed() % REPEATED_RECOVERY_SEED_INTERVAL == 0) {
      counters.put("abandoned rings", (long) new RepeatedRecoveryScenario(cluster, workload).run());
    } else if (simulation.getSeed() % OLD_RECOVERY_SEED_INTERVAL == 6) {
      simulation.runFor(random.nextLong(SECONDS.toNanos(5)));
      counters.put("returned directories", (long) new RecoveryScenario(cluster, workload).run());
    }
    Optional<LifeCycleTraffic> lifeCycle =
        simulation.getSeed() % LIFE_CYCLE_SEED_INTERVAL == 1
            ? Optional.of(new LifeCycleTraffic(cluster))
            : Optional.empty();
    lifeCycle.ifPresent(
        traffic ->
            traffic.start(
                workload, record -> cutoffs.ifPresent(it -> it.recordUntrackedWrite(record))));
    if (simulation.getSeed() % OUTAGE_SEED_INTERVAL == 3) {
      new OutageTraffic(cluster, workload, counters).start();
    }
    Optional<FeedTraffic> feed =
        simulation.getSeed() % FEED_SEED_INTERVAL == 2
            ? Optional.of(new FeedTraffic(cluster, workload, counters))
            : Optional.empty();
    feed.ifPresent(FeedTraffic::start);
    Set<Fault> faults = EnumSet.allOf(Fault.class);
    if (cluster.getSettings().maxClockSkew().isZero()) {
      faults.remove(Fault.CLOCK_SKEW);
    }
    LastingFaults lastingFaults = injectFaults(faults, random.nextInt(10, 40));
    simulation.runFor(random.nextLong(SECONDS.toNanos(1)));
    upgrade.ifPresent(RollingUpgrade::waitForUpgrades);
    workload.drain();
    ports.waitForReplies();
    if (!lastingFaults.isEmpty()) {
      lastingFaults.checkServiceAndEnd();
      counters.put("seeds with lasting faults", 1L);
    }
    // SLOW outlasts its cause by some seconds, in which an eviction can still add a backoff.
    cluster.waitUntil("no node is SLOW", () -> !hasSlowNode());
    cluster.getRings().removeForgottenRing();
    new BackoffChecker(cluster).waitForBackoffs();
    cluster.waitUntilStable();
    if (upgrade.isPresent()) {
      upgrade.get().waitForFeatureLevel();
      counters.put("upgrades", 1L);
    }
    counters.put(
        "seeds that needed repair", cluster.getReplicas().findDifference() == null ? 0L : 1L);
    cluster.getReplicas().waitUntilConverged();
    // Any connection that a fault has left hanging expires within this time.
    simulation.runFor(SECONDS.toNanos(6));
    cluster.waitUntilStable();
    cluster.getDurability().checkAll(Invariant.P2, "at the end");
    cluster.getReplicas().checkSavedValues();
    lifeCycle.ifPresent(traffic -> counters.putAll(traffic.checkHistory()));
    long orphanCount = cluster.replaceOrphanedClients();
    if (orphanCount > 0) {
      counters.put("clients with no live address", orphanCount);
    }
    cutoffs.ifPresent(CutoffTraffic::checkCutoffsAndEnd);
    feed.ifPresent(FeedTraffic::checkLastRounds);
    generations.checkReplay();
    workload.checkService();
    if (simulation.getSeed() % IDLE_SEED_INTERVAL == 1) {
      workload.checkCopiesOfIdleSenders();
    }
    if (random.nextInt(SEEDS_PER_LOAD_PHASE) == 0) {
      counters.put("load phases", 1L);
      counters.put("load phases with a slow quorum", new LoadPhase(cluster).run() ? 1L : 0L);
    } else if (random.nextInt(SEEDS_PER_VERDICT_PHASE) == 0) {
      counters.put("verdict phases", 1L);
      counters.put("verdict phases with a slow home", new VerdictPhase(cluster).run() ? 1L : 0L);
    }
    collectCounters();
  }

  private boolean hasSlowNode() {
    return cluster.getRunningNodes().stream()
        .flatMap(node -> node.getContext().directory.getView().getNodes().stream())
        .anyMatch(node -> node.state() == NodeState.SLOW);
  }

  private LastingFaults injectFaults(Set<Fault> faults, int durationSeconds) {
    var injector = new FaultInjector(cluster, workload, faults);
    injector.start();
    upgrade.ifPresent(it -> it.scheduleUpgrades(injector::isAwaitingWitness));
    cluster.getSimulation().runFor(SECONDS.toNanos(durationSeconds));
    if (random.nextBoolean()) {
      // The differences that the last faults have left are then for repair alone to find.
      workload.stop();
    }
    injector.stop();
    injector
        .getCounts()
        .forEach((fault, count) -> counters.merge("fault " + fault, count, Long::sum));
    return injector.getLastingFaults();
  }

  private void collectCounters() {
    CheckedRequests requests = cluster.getRequests();
    for (Outcome outcome : Outcome.values()) {
      counters.put("write " + outcome, requests.getWriteCount(outcome));
    }
    counters.put("keys read", requests.getReadCount());
    counters.put("complete scans", requests.getScanCount());
    counters.put("events", cluster.getSimulation().getEventCount());
    counters.put("virtual seconds", NANOSECONDS.toSeconds(cluster.getSimulation().getNanos()));
    for (Ring ring : cluster.getRings().getRingsFrom(2)) {
      counters.merge("epoch " + ring.getKind(), 1L, Long::sum);
      for (Member member : ring.getMembers()) {
        if (member.transition() != Member.Transition.NONE) {
          counters.merge("member " + member.transition(), 1L, Long::sum);
        }
      }
    }
  }
}
