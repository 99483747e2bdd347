package io.lumen.history;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.lumen.bench.ClientTransport;
import io.lumen.bench.LoadRun;
import io.lumen.bench.LoadSchedule;
import io.lumen.bench.Violations;
import io.lumen.bench.Workload;
import io.lumen.client.AdminClient;
import io.lumen.client.ClientOptions;
import io.lumen.client.Location;
import io.lumen.client.LumenClient;
import io.lumen.cluster.LocalCluster;
import io.lumen.protocol.Outcome;
import io.lumen.verify.Verifier;
import java.io.Writer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Records load on a local cluster while faults are injected; then waits for the replicas to
 * converge with no reads to help, records what each one holds, and reads every meter back.
 */
public final class FaultTestRun {
  private static final Duration CONVERGENCE_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration SETTLE_TIME = Duration.ofSeconds(1);
  private static final double UNLIMITED_SECONDS = 1e7;
  private static final long LIFE_CYCLE_GAP_NANOS = Duration.ofMillis(20).toNanos();
  private static final double FIRST_FAULT_SECONDS = 5;

  private final LocalCluster cluster;
  private final Workload workload;
  private final Consumer<String> progress;
  private final SplittableRandom random;
  private final FaultInjector injector;
  private final Map<String, Object> report = new LinkedHashMap<>();
  private final long startNanos = System.nanoTime();

  /** {@code filter} is needed only for partitions. */
  public FaultTestRun(
      LocalCluster cluster,
      @Nullable PacketFilter filter,
      Workload workload,
      Consumer<String> progress) {
    this.cluster = cluster;
    this.workload = workload;
    this.progress = progress;
    random = new SplittableRandom(workload.randomSeed);
    injector = new FaultInjector(cluster, filter, random, this::printEvent);
  }

  /**
   * Injects the faults in shuffled rounds, for {@code duration} and at least once each. Returns the
   * wrong answers that were noticed as they arrived; a failure to recover is added to them.
   */
  public Violations runFaults(
      List<Fault> faults, Duration duration, boolean isAtMemoryLimit, Writer history) {
    var recorder = new HistoryRecorder(history);
    ClientOptions options = cluster.getClientOptions();
    workload.durationSeconds = UNLIMITED_SECONDS;
    try (var admin = new AdminClient(options);
        var run = new LoadRun(workload, () -> new MixedTransport(options))) {
      LoadSchedule schedule = run.createSchedule(options.timeout());
      CompletableFuture<Map<Fault, Integer>> injection =
          LoadRun.runInThread("faults", () -> injectRounds(faults, duration, isAtMemoryLimit))
              .whenComplete((_, _) -> run.stop());
      var lifeCycle =
          new LifeCycleLoad(
              "life-cycle-",
              new SplittableRandom(workload.randomSeed),
              System::nanoTime,
              System::currentTimeMillis,
              recorder::record);
      CompletableFuture<List<String>> lifeCycleKeys =
          LoadRun.runInThread("life-cycle", () -> runLifeCycleLoad(lifeCycle, options, injection));
      run.runLoad(schedule, List.of(recorder), second -> progress.accept(second.format()));
      try {
        report.put("faults", injection.join());
        Stream<String> keys = Stream.concat(workload.streamKeys(), lifeCycleKeys.join().stream());
        report.put("life_cycle_key_count", lifeCycleKeys.join().size());
        deleteConflictingKeys(lifeCycleKeys.join(), recorder);
        waitUntilConverged(admin);
        inspectReplicas(keys, recorder);
        try (var transport = new ClientTransport(cluster.getClientOptions())) {
          report.put(
              "verified_meter_count",
              run.getHighWaterMarks().verify(transport, options.timeout(), run.getViolations()));
        }
      } catch (RuntimeException e) {
        run.getViolations().add("the cluster did not recover: " + e.getMessage());
      }
      return run.getViolations();
    }
  }

  /** Returns the figures of the run, by their JSON names. */
  public Map<String, Object> getReport() {
    return report;
  }

  /** Sends the load until {@code injection} ends, and returns its keys. */
  private static List<String> runLifeCycleLoad(
      LifeCycleLoad load, ClientOptions options, CompletableFuture<?> injection) {
    try (LumenClient client = LumenClient.connect(options);
        var blockingThreads = Executors.newVirtualThreadPerTaskExecutor()) {
      var gaps = new SplittableRandom(0);
      while (!injection.isDone()) {
        load.sendRequest(new ClientTarget(client, blockingThreads));
        LoadRun.sleepUntil(
            System.nanoTime() + (long) (gaps.nextExponential() * LIFE_CYCLE_GAP_NANOS));
      }
    }
    load.finishHistory();
    return load.getKeys();
  }

  private Map<Fault, Integer> injectRounds(
      List<Fault> faults, Duration duration, boolean isAtMemoryLimit) {
    if (isAtMemoryLimit) {
      // Every meter reports first, so that the load then consists of overwrites.
      LoadRun.sleepUntil(
          System.nanoTime() + Workload.toNanos(3 * workload.meterCount / workload.writeRate));
      printEvent("filling the nodes to their memory limit");
      report.put("filler_key_count", TableFiller.fillTables(cluster.getClientOptions()));
    }
    long endNanos = System.nanoTime() + duration.toNanos();
    LoadRun.sleepUntil(System.nanoTime() + Workload.toNanos(FIRST_FAULT_SECONDS));
    Map<Fault, Integer> counts = new EnumMap<>(Fault.class);
    List<Fault> round = new ArrayList<>(faults);
    for (int index = 0; index < round.size() || System.nanoTime() - endNanos < 0; index++) {
      if (index % round.size() == 0) {
        Collections.shuffle(round, random);
      }
      Fault fault = round.get(index % round.size());
      counts.merge(fault, injector.injectFault(fault) ? 1 : 0, Integer::sum);
    }
    injector.waitUntilRecovered();
    return counts;
  }

  /** The homes of a key with a conflict marker differ until it has a higher version. */
  private void deleteConflictingKeys(List<String> keys, HistoryRecorder recorder) {
    try (LumenClient client = LumenClient.connect(cluster.getClientOptions())) {
      for (String key : keys) {
        byte[] keyBytes = key.getBytes(US_ASCII);
        if (client.locate(keyBytes).stream().anyMatch(Location::isConflict)) {
          printEvent("deleting %s, whose version has two values".formatted(key));
          long sendNanos = System.nanoTime();
          Outcome outcome = client.delete(keyBytes);
          recorder.record(
              new Operation(
                  sendNanos,
                  System.nanoTime(),
                  "conflicts",
                  Operation.Kind.DELETE,
                  key,
                  Operation.NO_VERSION,
                  0,
                  outcome));
        }
      }
    }
  }

  private void waitUntilConverged(AdminClient admin) {
    printEvent("waiting until the replicas are equal");
    long waitStartNanos = System.nanoTime();
    while (!new Verifier(admin, SETTLE_TIME, _ -> {}).verifyCluster().isEqual()
        && System.nanoTime() - waitStartNanos < CONVERGENCE_TIMEOUT.toNanos()) {
      LoadRun.sleepUntil(System.nanoTime() + SETTLE_TIME.toNanos());
    }
    report.put("convergence_seconds", (System.nanoTime() - waitStartNanos) / 1e9);
  }

  private void inspectReplicas(Stream<String> keys, HistoryRecorder recorder) {
    printEvent("inspecting the replicas of every key");
    try (LumenClient client = LumenClient.connect(cluster.getClientOptions())) {
      keys.parallel().forEach(key -> inspectKey(client, key, recorder));
    }
  }

  private static void inspectKey(LumenClient client, String key, HistoryRecorder recorder) {
    long sendNanos = System.nanoTime();
    for (Location location : client.locate(key.getBytes(US_ASCII))) {
      recorder.record(
          new Operation(
              sendNanos,
              System.nanoTime(),
              location.home().name(),
              Operation.Kind.INSPECT,
              key,
              location.getVersion(),
              0,
              location.isReachable() ? Outcome.SAVED : Outcome.TIMEOUT));
    }
  }

  private void printEvent(String description) {
    progress.accept(
        ">>> %.1f s: %s".formatted((System.nanoTime() - startNanos) / 1e9, description));
  }
}
