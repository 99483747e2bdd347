package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import io.lumen.client.RecordList;
import io.lumen.history.HistoryChecker;
import io.lumen.history.LifeCycleLoad;
import io.lumen.history.Operation;
import io.lumen.network.Address;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import io.lumen.ring.Member;
import io.lumen.routing.RouterConfig;
import io.lumen.simulation.FrameRule;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Runs the fault test's {@link LifeCycleLoad} in a simulation, and checks its history. */
final class LifeCycleTraffic {
  private static final long MEAN_GAP_NANOS = MILLISECONDS.toNanos(150);
  private static final int MAX_BURST_REQUESTS = 8;
  private static final long BURST_NANOS = MILLISECONDS.toNanos(20);

  /** Its requests time out while their key is still in use, and their frames arrive after that. */
  private static final RouterConfig SHORT_TIMEOUT_CONFIG =
      RouterConfig.forClient(MILLISECONDS.toNanos(200), 0, RouterConfig.DEFAULT.maxPendingBytes());

  private static final long MEAN_HOLD_GAP_NANOS = MILLISECONDS.toNanos(1000);
  private static final long MAX_HOLD_NANOS = MILLISECONDS.toNanos(1000);

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final HistoryChecker history = new HistoryChecker();
  private final Map<String, Long> counts = new TreeMap<>();
  private final LifeCycleLoad load;

  LifeCycleTraffic(SimulatedCluster cluster) {
    this.cluster = cluster;
    random = cluster.getSimulation().createRandom();
    load =
        new LifeCycleLoad(
            Meters.UNTRACKED_KEY_PREFIX + "life-",
            random,
            cluster.getSimulation()::getNanos,
            cluster.getSimulation()::getUnixMillis,
            this::recordOperation);
  }

  /** Sends bursts of overlapping requests through the workload's gateways, until it stops. */
  void start(Workload workload, Consumer<RecordList> writeListener) {
    Gateway shortTimeoutClient = cluster.startUnlistedClient(SHORT_TIMEOUT_CONFIG);
    workload.repeatUntilStopped(MEAN_HOLD_GAP_NANOS, () -> delayWrites(shortTimeoutClient));
    workload.repeatUntilStopped(
        MEAN_GAP_NANOS,
        () -> {
          for (int remaining = random.nextInt(MAX_BURST_REQUESTS); remaining >= 0; remaining--) {
            Gateway gateway =
                random.nextInt(4) == 0 ? shortTimeoutClient : workload.chooseGateway();
            gateway
                .thread()
                .schedule(
                    random.nextLong(BURST_NANOS),
                    () -> load.sendRequest(new RouterTarget(gateway.router(), writeListener)));
          }
        });
  }

  /** Stalls most of the client's connections at their next write, for a random time. */
  private void delayWrites(Gateway client) {
    var holds = new FrameHolds(cluster);
    List<Address> nodes =
        cluster.getAddresses().stream().filter(_ -> random.nextInt(4) > 0).toList();
    for (FrameType type : List.of(FrameType.WRITE, FrameType.REPLICATE)) {
      List<FrameRule> rules = holds.hold(List.of(client.getAddress()), nodes, type);
      client.thread().schedule(random.nextLong(MAX_HOLD_NANOS), () -> holds.release(rules));
    }
  }

  /**
   * Waits until the homes hold equal versions, with no read to help, and checks the history.
   * Returns how many operations of each kind succeeded.
   */
  Map<String, Long> checkHistory() {
    load.finishHistory();
    boolean hasConverged =
        cluster.pollUntil(
            () -> load.getKeys().stream().allMatch(this::isConverged), MINUTES.toNanos(10));
    Invariant.P8.check(hasConverged, "the homes of a deleted or reset key differ");
    long nowNanos = cluster.getSimulation().getNanos() + 1;
    for (String key : load.getKeys()) {
      KeyVersion version = inspectHomes(key).getFirst().getVersion(0);
      history.add(
          new Operation(
              nowNanos, nowNanos, "homes", Operation.Kind.INSPECT, key, version, 0, Outcome.SAVED));
    }
    List<String> violations = history.checkRules(0, false).examples();
    Invariant.LIFE_CYCLE.check(violations.isEmpty(), "%s", violations);
    return counts;
  }

  private void recordOperation(Operation operation) {
    cluster.trace("history: %s", operation);
    history.add(operation);
    if (operation.outcome().isAcknowledged()) {
      counts.merge("life cycle " + operation.kind(), 1L, Long::sum);
    }
  }

  private boolean isConverged(String key) {
    List<RecordList> versions = inspectHomes(key);
    List<Long> valueHashes =
        versions.stream()
            .filter(it -> !it.isConflict(0))
            .map(it -> Records.getValueHash(it.getBuffer(), 0))
            .toList();
    // Beside a marker, two values stay unless they are equal.
    int expectedHashCount = valueHashes.size() == versions.size() ? 1 : valueHashes.size();
    return versions.stream().map(it -> it.getVersion(0)).distinct().count() == 1
        && valueHashes.stream().distinct().count() == expectedHashCount;
  }

  /** Returns the version entry in each home's table. */
  private List<RecordList> inspectHomes(String key) {
    RecordList absent = new RecordList().addKey(key.getBytes(UTF_8));
    var batch = new RecordBatch();
    batch.wrapPrefix(absent.getBuffer(), 0, absent.getByteCount(), Records.ABSENT);
    List<RecordList> versions = new ArrayList<>();
    for (Member home :
        cluster.getRings().getLatest().getReplicaSet(batch.getPartition(0)).homes()) {
      var version = new RecordList();
      cluster
          .getNode(home)
          .getNode()
          .getStore()
          .lookUp(
              batch,
              (_, buffer, offset, _) ->
                  version.addVersion(buffer == null ? absent.getBuffer() : buffer, offset));
      versions.add(version);
    }
    return versions;
  }
}
