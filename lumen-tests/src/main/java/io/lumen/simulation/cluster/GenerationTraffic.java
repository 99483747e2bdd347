package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lumen.history.MeterSwaps;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Records;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Gatherers;

/** Adds swaps, resets, deletes, late resends, imports and racing values to a {@link Workload}. */
@SuppressWarnings("FutureReturnValueIgnored") // CheckedRequests checks every answer.
final class GenerationTraffic {
  private static final int MAX_EXPORTS = 4;
  private static final int MAX_IMPORTED_ROWS = 16;
  private static final int REPLAYED_VERSIONS_PER_METER = 3;
  private static final int REPLAY_BATCH_SIZE = 40;

  private final SimulatedCluster cluster;
  private final Workload workload;
  private final RandomGenerator random;
  private final Map<String, Long> counters;
  private final List<List<Version.Row>> exports = new ArrayList<>();

  /** Adds the number of requests of each kind to {@code counters}. */
  GenerationTraffic(SimulatedCluster cluster, Workload workload, Map<String, Long> counters) {
    this.cluster = cluster;
    this.workload = workload;
    this.counters = counters;
    random = cluster.getSimulation().createRandom();
  }

  /** Sends requests whenever the workload runs. */
  void start() {
    workload.addTraffic(MILLISECONDS.toNanos(random.nextInt(60, 600)), this::sendRequest);
  }

  private void sendRequest() {
    List<Meter> meters = workload.chooseLiveMeters();

    int percentile = random.nextInt(100);
    if (percentile < 8) {
      raceValues(meters);
    } else if (percentile < 22) {
      write("late resends", meters.stream().map(this::chooseOldVersion).toList());
    } else if (percentile < 35) {
      write("deletes", List.of(createDeletion(meters.getFirst())));
    } else if (percentile < 42) {
      exportTable();
    } else if (percentile < 52) {
      importExport();
    } else if (percentile < 60) {
      write("imports of another cluster", meters.stream().map(this::createForeignVersion).toList());
    } else if (percentile < 80) {
      write("swaps", meters.stream().limit(3).map(this::createSwap).toList());
    } else if (percentile < 88) {
      Meter meter = meters.getFirst();
      write("swaps behind a reading", List.of(meter.createNextVersion(16), createSwap(meter)));
    } else {
      write("resets", List.of(createReset(meters.getFirst())));
    }
  }

  private void write(String kind, List<Version> versions) {
    counters.merge(kind, 1L, Long::sum);
    workload.writeVersions(versions);
  }

  /** Sends two values of each meter's next version through two random gateways at once. */
  private void raceValues(List<Meter> meters) {
    List<Version> first = meters.stream().map(it -> it.createNextVersion(16)).toList();
    write("racing values", first);
    workload.writeVersions(
        first.stream().map(it -> it.meter.createVersion(it.keyVersion, 16)).toList());
  }

  private Version chooseOldVersion(Meter meter) {
    return meter.versions.isEmpty()
        ? meter.createNextVersion(16)
        : meter.versions.get(random.nextInt(meter.versions.size()));
  }

  Version createDeletion(Meter meter) {
    long sequence = Math.max(0, meter.lastSequence + random.nextInt(-1, 2));
    return meter.getTombstone(new KeyVersion(meter.getLastVersion().generation(), sequence, true));
  }

  Version createReset(Meter meter) {
    long generation =
        MeterSwaps.chooseResetGeneration(
            meter.getLastVersion().generation(), cluster.getSimulation().getUnixMillis(), random);
    return meter.getTombstone(new KeyVersion(generation, Records.ABSENT, false));
  }

  /** One in three differs from the meter's last reading only in its generation. */
  Version createSwap(Meter meter) {
    KeyVersion last = meter.getLastVersion();
    long generation =
        MeterSwaps.chooseSwapGeneration(
            last.generation(), cluster.getSimulation().getUnixMillis(), random);
    if (last.hasReading() && random.nextInt(3) == 0) {
      byte[] value = meter.findVersions(last).getFirst().value;
      return meter.addVersion(new KeyVersion(generation, last.sequence(), false), value);
    }
    return meter.createVersion(
        new KeyVersion(generation, random.nextInt(3), false), random.nextInt(200));
  }

  /** Returns the next reading, which another cluster has received up to an hour ago. */
  private Version createForeignVersion(Meter meter) {
    Version version = meter.createNextVersion(random.nextInt(200));
    version.foreignReceiveTime =
        MILLISECONDS.toSeconds(cluster.getSimulation().getUnixMillis()) - random.nextInt(1, 3600);
    return version;
  }

  /** Keeps the rows of one node's table, which may be behind or ahead of its co-replicas. */
  private void exportTable() {
    List<SimulatedNode> nodes = cluster.getRunningNodes();
    if (nodes.isEmpty()) {
      return;
    }
    StoreContent content =
        cluster.getMeters().inspect(nodes.get(random.nextInt(nodes.size())).getNode().getStore());
    if (exports.size() == MAX_EXPORTS) {
      exports.remove(random.nextInt(MAX_EXPORTS));
    }
    exports.add(content.listRows(cluster.getMeters().getAll()));
  }

  /** Writes random rows of all exports, so that a key can occur several times, in any order. */
  private void importExport() {
    List<Version.Row> rows = new ArrayList<>(exports.stream().flatMap(List::stream).toList());
    if (!rows.isEmpty()) {
      Collections.shuffle(rows, random);
      counters.merge("imports", 1L, Long::sum);
      cluster
          .getRequests()
          .writeRows(workload.chooseGateway(), rows.stream().limit(MAX_IMPORTED_ROWS).toList());
    }
  }

  /**
   * Checks V2 on a healthy cluster: concurrent requests through all gateways send each meter's
   * highest version and random others in a random order, and every home must end with the highest.
   */
  void checkReplay() {
    List<Version> versions = new ArrayList<>();
    List<Meter> meters =
        cluster.getMeters().getAll().stream().filter(it -> !it.versions.isEmpty()).toList();
    for (Meter meter : meters) {
      versions.add(meter.findVersions(meter.getLastVersion()).getFirst());
      for (int remaining = REPLAYED_VERSIONS_PER_METER; remaining > 0; remaining--) {
        versions.add(chooseOldVersion(meter));
      }
    }
    Collections.shuffle(versions, random);
    long errorCount = cluster.getRequests().getErrorCount();
    versions.stream()
        .gather(Gatherers.windowFixed(REPLAY_BATCH_SIZE))
        .map(batch -> cluster.getRequests().write(workload.chooseGateway(), batch))
        .toList()
        .forEach(cluster::join);
    Invariant.LIVENESS.check(
        cluster.getRequests().getErrorCount() == errorCount, "a replayed write failed");
    cluster.getReplicas().waitUntilConverged();
    cluster.getReplicas().checkLastVersions(Invariant.V2, meters);
  }
}
