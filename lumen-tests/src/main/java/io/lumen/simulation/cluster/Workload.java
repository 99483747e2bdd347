package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.protocol.Limits;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Partitions;
import io.lumen.ring.PartitionRange;
import io.lumen.ring.ReplicaSet;
import io.lumen.routing.RouterConfig;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * Open-loop meter traffic through the clients and through the nodes' own routers.
 *
 * <p>Meters fall silent one after another, because a live meter's next write would hide a broken
 * copy or repair. Some keys share a hash tag, so that repair must descend within a partition.
 */
@SuppressWarnings("FutureReturnValueIgnored") // CheckedRequests checks every answer.
public final class Workload {
  private static final int MAX_BATCH_SIZE = 12;
  private static final int MIN_LIVE_METERS = 6;

  /** The fast path of an off-heap table takes only overwrites of the same size. */
  private static final int FIXED_VALUE_BYTES = 16;

  /** A link closes after 30 s without use. */
  private static final long IDLE_NANOS = SECONDS.toNanos(40);

  /** Covers a handshake on a healthy network. */
  private static final long COPY_DELAY_NANOS = MILLISECONDS.toNanos(30);

  private static final PartitionRange ALL_PARTITIONS = new PartitionRange(0, Partitions.COUNT - 1);

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final Shape shape;
  private final List<Meter> liveMeters = new ArrayList<>();
  private final List<Runnable> trafficStarts = new ArrayList<>();
  private boolean isRunning;
  private BooleanSupplier isLimitedToClients = () -> false;

  /**
   * The size and mix of a workload.
   *
   * @param meanGapNanos between requests
   * @param largeValueProbability of a value of up to 64 KiB
   * @param silenceProbability that a meter stops reporting after a write
   * @param nodeGatewayProbability that a request goes through a node's router
   */
  public record Shape(
      int meterCount,
      long meanGapNanos,
      double largeValueProbability,
      double silenceProbability,
      double nodeGatewayProbability) {}

  public Workload(SimulatedCluster cluster, Shape shape) {
    this.cluster = cluster;
    this.shape = shape;
    random = cluster.getSimulation().createRandom();
    String prefix = Integer.toHexString(random.nextInt(1 << 16));
    for (int index = 0; index < shape.meterCount(); index++) {
      String key = (index % 4 == 3 && index < 100 ? "{%s}%d" : "%s-%d").formatted(prefix, index);
      int length = random.nextInt(50) == 0 ? Limits.MAX_KEY_BYTES : key.length();
      liveMeters.add(cluster.getMeters().add(key + " ".repeat(length - key.length())));
    }
  }

  public void start() {
    isRunning = true;
    repeatUntilStopped(shape.meanGapNanos(), this::sendRequest);
    trafficStarts.forEach(Runnable::run);
  }

  /** Runs {@code action} at random intervals after each later {@link #start}. */
  void addTraffic(long meanGapNanos, Runnable action) {
    trafficStarts.add(() -> repeatUntilStopped(meanGapNanos, action));
  }

  /** Sends no request through a node's own router while {@code condition} holds. */
  void useOnlyClientsWhile(BooleanSupplier condition) {
    isLimitedToClients = condition;
  }

  boolean isRunning() {
    return isRunning;
  }

  /** Sends nothing more. */
  public void stop() {
    isRunning = false;
  }

  /** Sends nothing more, and runs until every request that was sent has passed its deadline. */
  public void drain() {
    stop();
    cluster.getSimulation().runFor(RouterConfig.DEFAULT.timeoutNanos() + SECONDS.toNanos(1));
  }

  /** Runs {@code action} at random intervals, until the workload stops. */
  void repeatUntilStopped(long meanGapNanos, Runnable action) {
    long gapNanos = (long) (random.nextExponential() * meanGapNanos);
    cluster
        .getSimulation()
        .schedule(
            gapNanos,
            () -> {
              if (isRunning) {
                action.run();
                repeatUntilStopped(meanGapNanos, action);
              }
            });
  }

  private void sendRequest() {
    int percentile = random.nextInt(100);
    if (percentile < 2) {
      List<Meter> meters = new ArrayList<>(chooseMeters(liveMeters));
      meters.set(0, addMeter(ALL_PARTITIONS));
      write(meters);
    } else if (percentile < 52) {
      write(chooseMeters(liveMeters));
    } else if (percentile < 85) {
      read(chooseMeters(random.nextInt(4) == 0 ? cluster.getMeters().getAll() : liveMeters));
    } else if (percentile < 99) {
      raceReadsWithWrite();
    } else {
      scan();
    }
  }

  /** Reads a few meters while their new versions are on some homes only, or not yet durable. */
  void raceReadsWithWrite() {
    if (!isRunning) {
      return;
    }
    List<Meter> meters = chooseMeters(liveMeters);
    write(meters);
    for (int remaining = random.nextInt(1, 4); remaining > 0; remaining--) {
      long delayNanos = random.nextLong(MILLISECONDS.toNanos(random.nextBoolean() ? 3 : 50));
      cluster.getSimulation().schedule(delayNanos, () -> read(meters));
    }
  }

  /** Writes one meter of the replica set, possibly a silent one, through the node's own router. */
  void writeThrough(SimulatedNode node, ReplicaSet set) {
    List<Meter> meters =
        cluster.getMeters().getAll().stream()
            .filter(meter -> set.ranges().stream().anyMatch(meter::isIn))
            .toList();
    if (isRunning && node.isRunning() && !meters.isEmpty()) {
      Meter meter = meters.get(random.nextInt(meters.size()));
      cluster.getRequests().write(node.getGateway(), List.of(chooseVersion(meter)));
    }
  }

  /** Sends {@code version} again, with the same or another value. */
  void repeatSequence(Version version) {
    if (isRunning) {
      Version repeated =
          random.nextBoolean()
              ? version
              : version.meter.createVersion(version.keyVersion, chooseValueLength());
      cluster.getRequests().write(chooseGateway(), List.of(repeated));
    }
  }

  void writeAndReadThrough(Gateway gateway) {
    List<Version> versions = chooseMeters(liveMeters).stream().map(this::chooseVersion).toList();
    cluster.getRequests().write(gateway, versions);
    cluster.getRequests().read(gateway, chooseMeters(liveMeters));
  }

  /** Writes the only reading of a new meter in the first range of the replica set. */
  void addMeterThrough(SimulatedNode node, ReplicaSet set) {
    if (isRunning && node.isRunning()) {
      Version version = chooseVersion(addMeter(set.ranges().getFirst()));
      cluster.getRequests().write(node.getGateway(), List.of(version));
    }
  }

  /** Writes enough new meters to fill a disk that cannot grow. They report only once. */
  void addLargeMeters() {
    for (int remaining = 8 * cluster.getActiveNodes().size(); remaining > 0; remaining--) {
      Version version = addMeter(ALL_PARTITIONS).createNextVersion(random.nextInt(8192));
      cluster.getRequests().write(chooseGateway(), List.of(version));
    }
  }

  /** Adds a meter that is not among the live ones. */
  private Meter addMeter(PartitionRange range) {
    while (true) {
      String key =
          "new-%d-%d".formatted(cluster.getMeters().getAll().size(), random.nextInt(1 << 24));
      int partition = Partitions.compute(key.getBytes(UTF_8));
      if (partition >= range.first() && partition <= range.last()) {
        return cluster.getMeters().add(key);
      }
    }
  }

  private void write(List<Meter> meters) {
    writeVersions(meters.stream().map(this::chooseVersion).toList());
  }

  /** Writes through a random gateway. Each of the meters may then stop reporting. */
  void writeVersions(List<Version> versions) {
    cluster.getRequests().write(chooseGateway(), versions);
    for (Version version : versions) {
      if (liveMeters.size() > MIN_LIVE_METERS && random.nextDouble() < shape.silenceProbability()) {
        liveMeters.remove(version.meter);
      }
    }
  }

  private void read(List<Meter> meters) {
    cluster.getRequests().read(chooseGateway(), meters);
  }

  private void scan() {
    int maxSize = Partitions.COUNT * 20 / Math.max(20, cluster.getNodes().size());
    int first = random.nextInt(Partitions.COUNT);
    int last = Math.min(Partitions.COUNT - 1, first + random.nextInt(maxSize));
    scanThrough(chooseGateway(), new PartitionRange(first, last));
  }

  void scanThrough(Gateway gateway, PartitionRange range) {
    cluster.getRequests().scan(gateway, range, random.nextInt(1, 40));
  }

  /** Mostly the next reading; otherwise a duplicate, a stale or a conflicting one. */
  Version chooseVersion(Meter meter) {
    int percentile = meter.versions.isEmpty() ? 0 : random.nextInt(100);
    if (percentile < 86) {
      return meter.createVersion(meter.lastSequence + random.nextInt(1, 3), chooseValueLength());
    } else if (percentile < 96) {
      int age = random.nextInt(Math.min(meter.versions.size(), 3));
      return meter.versions.get(meter.versions.size() - 1 - age);
    }
    long sequence = Math.max(0, meter.lastSequence - (percentile < 98 ? 0 : random.nextInt(4)));
    return meter.createVersion(sequence, chooseValueLength());
  }

  private int chooseValueLength() {
    if (random.nextDouble() < shape.largeValueProbability()) {
      return Math.min(Limits.MAX_VALUE_BYTES, random.nextInt(4096, 80_000));
    }
    if (cluster.getSettings().storage().isOffHeap() && random.nextInt(4) != 0) {
      return FIXED_VALUE_BYTES;
    }
    return random.nextInt(20) == 0 ? 0 : random.nextInt(8, 200);
  }

  List<Meter> chooseLiveMeters() {
    return chooseMeters(liveMeters);
  }

  /** Chooses distinct meters; those at the start of {@code candidates} are the busiest. */
  List<Meter> chooseMeters(List<Meter> candidates) {
    Set<Meter> meters = new LinkedHashSet<>();
    int count = random.nextBoolean() ? 1 : random.nextInt(1, MAX_BATCH_SIZE + 1);
    for (int index = 0; index < count; index++) {
      meters.add(candidates.get(random.nextInt(1 + random.nextInt(candidates.size()))));
    }
    return List.copyOf(meters);
  }

  Gateway chooseGateway() {
    SimulatedNode node = cluster.getNodes().get(random.nextInt(cluster.getNodes().size()));
    if (node.isRunning()
        && random.nextDouble() < shape.nodeGatewayProbability()
        && !isLimitedToClients.getAsBoolean()) {
      return node.getGateway();
    }
    return cluster.getClients().get(random.nextInt(cluster.getClients().size()));
  }

  /** Checks that the first write of an idle or a new sender reaches all homes without repair. */
  void checkCopiesOfIdleSenders() {
    cluster.getSimulation().runFor(IDLE_NANOS);
    Gateway newClient = cluster.addDirectClient();
    for (Gateway gateway : List.of(newClient, chooseGateway(), chooseGateway())) {
      List<Meter> meters = chooseMeters(cluster.getMeters().getAll());
      List<Version> versions = meters.stream().map(it -> it.createNextVersion(16)).toList();
      cluster.join(cluster.getRequests().write(gateway, versions));
      cluster.getSimulation().runFor(COPY_DELAY_NANOS);
      cluster.getReplicas().checkLastVersions(Invariant.THIRD_COPY, meters);
    }
  }

  /** Checks that every gateway can write, read and scan every meter without an error. */
  public void checkService() {
    CheckedRequests requests = cluster.getRequests();
    List<Meter> meters = cluster.getMeters().getAll();
    List<Gateway> gateways = new ArrayList<>(cluster.getClients());
    cluster.getRunningNodes().forEach(node -> gateways.add(node.getGateway()));
    long errorCount = requests.getErrorCount();
    for (Gateway gateway : gateways) {
      cluster.join(requests.read(gateway, meters));
      Invariant.LIVENESS.check(
          requests.getErrorCount() == errorCount, "a read through %s failed", gateway);
    }
    boolean isScanned = cluster.join(requests.scan(chooseGateway(), ALL_PARTITIONS, 50));
    Invariant.LIVENESS.check(isScanned, "a scan failed");
    List<Version> versions = meters.stream().map(meter -> meter.createNextVersion(16)).toList();
    List<Outcome> outcomes = cluster.join(requests.write(chooseGateway(), versions));
    Invariant.LIVENESS.check(
        outcomes.stream().allMatch(Outcome.SAVED::equals), "new readings got %s", outcomes);
  }
}
