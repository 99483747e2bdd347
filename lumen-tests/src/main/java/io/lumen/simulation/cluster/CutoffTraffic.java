package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.client.ScanPage;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Versions;
import io.lumen.ring.Cutoff;
import io.lumen.ring.CutoffRequest;
import io.lumen.ring.CutoffRequest.Kind;
import io.lumen.ring.CutoffSchedule;
import io.lumen.ring.PartitionRange;
import io.lumen.ring.Ring;
import io.lumen.routing.LifeCycleException;
import io.lumen.routing.Router;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Creates, closes, reads and drops cut-offs beside a {@link Workload}, and adds readings with the
 * writer's time. The workload's other checks show that no write waits for a cut-off.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The checkers see every answer.
final class CutoffTraffic {
  private static final int MAX_CUTOFFS = 4;
  private static final int MIN_LEAD_SECONDS = 17;
  private static final byte[] ANY_KEY = {'*'};

  private final SimulatedCluster cluster;
  private final Workload workload;
  private final RandomGenerator random;
  private final Map<String, Long> counters;
  private final CutoffChecker checker;

  /** Each time is used once, so that it identifies a cut-off. */
  private long lastTime;

  CutoffTraffic(SimulatedCluster cluster, Workload workload, Map<String, Long> counters) {
    this.cluster = cluster;
    this.workload = workload;
    this.counters = counters;
    random = cluster.getSimulation().createRandom();
    checker = new CutoffChecker(cluster);
  }

  /** Creates the first cut-offs, whose times fall into the next seconds of the workload. */
  void start() {
    cluster.getListeners().add(checker);
    if (!hasLevel3()) {
      cluster.join(random.nextInt(4) == 0 ? scheduleDailyCutoff() : createCutoff());
      if (random.nextBoolean()) {
        cluster.join(createCutoff());
      }
      cluster.getSimulation().runFor(SECONDS.toNanos(random.nextInt(8, MIN_LEAD_SECONDS)));
      workload.addTraffic(MILLISECONDS.toNanos(random.nextInt(50, 400)), this::writeReadings);
    }
    workload.addTraffic(MILLISECONDS.toNanos(200), this::sendRequest);
  }

  /** Call it before another load sends {@code record}, whose key is no {@link Meter}. */
  void recordUntrackedWrite(RecordList record) {
    checker.recordUntrackedWrite(record);
  }

  private long getNow() {
    return MILLISECONDS.toSeconds(cluster.getSimulation().getUnixMillis());
  }

  private List<Cutoff> getCutoffs() {
    return cluster.getRings().getLatest().getCutoffs().cutoffs();
  }

  private long chooseTime() {
    lastTime = Math.max(lastTime, getNow() + MIN_LEAD_SECONDS) + random.nextInt(1, 6);
    return lastTime;
  }

  private CompletableFuture<String> scheduleDailyCutoff() {
    LocalTime timeOfDay = LocalTime.ofInstant(Instant.ofEpochSecond(chooseTime()), ZoneOffset.UTC);
    var schedule = new CutoffSchedule(timeOfDay, ZoneOffset.UTC, random.nextInt(15), 1);
    return cluster.getOperator().changeCutoffs(new CutoffRequest(Kind.SCHEDULE, 0, 0, schedule));
  }

  /** The nodes of such a ring stand for release 0.3.0, which has no cut-offs. */
  private boolean hasLevel3() {
    return cluster.getRings().getLatest().getFeatureLevel() < Versions.GENERATION_LEVEL;
  }

  private CompletableFuture<String> createCutoff() {
    if (hasLevel3()) {
      return CompletableFuture.completedFuture("");
    }
    long closeAfterSeconds = random.nextInt(4) == 0 ? 3600 : random.nextInt(15);
    return request(Kind.CREATE, chooseTime(), closeAfterSeconds);
  }

  private CompletableFuture<String> request(Kind kind, long time, long closeAfterSeconds) {
    return cluster
        .getOperator()
        .changeCutoffs(new CutoffRequest(kind, time, closeAfterSeconds, null));
  }

  /** Half of them are late, and have a sequence that the workload has skipped or used. */
  private void writeReadings() {
    List<Version> readings = workload.chooseLiveMeters().stream().map(this::createReading).toList();
    workload.writeVersions(readings);
    if (random.nextInt(4) == 0) {
      workload.writeVersions(readings.stream().map(this::createEarlierValue).toList());
    }
  }

  /** It races with {@code reading}, so the homes may take values on both sides of a cut-off. */
  private Version createEarlierValue(Version reading) {
    Version version = reading.meter.createVersion(reading.keyVersion, random.nextInt(100));
    version.foreignReceiveTime = reading.foreignReceiveTime - random.nextInt(30);
    version.hasWriterTime = true;
    return version;
  }

  private Version createReading(Meter meter) {
    boolean isLate = random.nextBoolean();
    long sequence = meter.lastSequence + (isLate ? -random.nextInt(1, 6) : 2);
    Version version = meter.createVersion(Math.max(0, sequence), random.nextInt(100));
    version.foreignReceiveTime = getNow() + (isLate ? -random.nextInt(20) : random.nextInt(-2, 3));
    version.hasWriterTime = true;
    return version;
  }

  private void sendRequest() {
    List<Cutoff> cutoffs = getCutoffs();
    int percentile = random.nextInt(100);
    if (percentile < 3 && cutoffs.size() < MAX_CUTOFFS && cluster.getOperator().isIdle()) {
      createCutoff();
    } else if (!cutoffs.isEmpty()) {
      Cutoff cutoff = cutoffs.get(random.nextInt(cutoffs.size()));
      if (percentile < 85) {
        readMeters(
            workload.chooseGateway(),
            cutoff.time(),
            workload.chooseMeters(cluster.getMeters().getAll()));
      } else if (percentile < 96) {
        new Scan(workload.chooseGateway(), cutoff.time()).requestPage(0);
      } else if (cluster.getOperator().isIdle()) {
        boolean isDrop = percentile == 99 && (cutoffs.size() > 1 || random.nextInt(4) == 0);
        request(isDrop ? Kind.DROP : Kind.CLOSE, cutoff.time(), 0);
      }
    }
  }

  /** {@code check} receives the answer, or empty if the request failed or was refused. */
  private <T> void submit(
      Gateway gateway,
      Function<Router, CompletableFuture<T>> request,
      Consumer<Optional<T>> check) {
    gateway
        .thread()
        .execute(
            () ->
                cluster
                    .getSimulation()
                    .runOnCompletion(
                        request
                            .apply(gateway.router())
                            .handle(
                                (answer, failure) -> {
                                  Throwable cause =
                                      failure == null ? null : LumenException.unwrap(failure);
                                  if (cause != null
                                      && !(cause instanceof LumenException
                                          || cause instanceof LifeCycleException)) {
                                    throw new IllegalStateException(
                                        "A request failed without an outcome", cause);
                                  }
                                  return Optional.ofNullable(answer);
                                }),
                        check));
  }

  /** The result tells whether every key was read. */
  private CompletableFuture<Boolean> readMeters(Gateway gateway, long time, List<Meter> meters) {
    var keys = new RecordList();
    meters.forEach(meter -> keys.addKey(meter.key));
    var isComplete = new CompletableFuture<Boolean>();
    submit(
        gateway,
        router -> router.getCutoffs().readEach(time, keys),
        result -> {
          for (int index = 0; result.isPresent() && index < meters.size(); index++) {
            LumenException failure = result.get().findFailure(index, index + 1);
            if (failure == null || failure.getOutcome() == Outcome.CONFLICT) {
              counters.merge("keys read of cut-offs", 1L, Long::sum);
              checker.checkRecord(time, meters.get(index), result.get().records(), index);
            }
          }
          isComplete.complete(
              result.isPresent()
                  && result.get().failures().values().stream()
                      .allMatch(it -> it.getOutcome() == Outcome.CONFLICT));
        });
    return isComplete;
  }

  /** Closes, reads and drops every cut-off of a healthy cluster. */
  void checkCutoffsAndEnd() {
    if (cluster.getRings().getLatest().getCutoffs().schedule() != null) {
      Invariant.C5.check(
          cluster.pollUntil(
              () -> cluster.getRings().getLatest().getCutoffs().isNextDailyCutoffOpen(getNow()),
              SECONDS.toNanos(30)),
          "the next daily cut-off is missing or has failed: %s",
          getCutoffs());
      String refusal = cluster.join(request(Kind.SCHEDULE, 0, 0));
      Invariant.LIVENESS.check(refusal.isEmpty(), "the schedule does not end: %s", refusal);
    }
    for (Cutoff listed : getCutoffs()) {
      long time = listed.time();
      cluster.getSimulation().runFor(SECONDS.toNanos(Math.max(0, time + 1 - getNow())));
      String refusal = cluster.join(request(Kind.CLOSE, time, 0));
      cluster.waitUntilStable();
      Ring ring = cluster.getRings().getLatest();
      Cutoff cutoff = ring.getCutoffs().findCutoff(time);
      if (cutoff != null && cutoff.storedState() == Cutoff.State.CLOSED) {
        checkClosedCutoff(time);
      } else if (cutoff != null && cutoff.hasResult()) {
        List<Meter> meters =
            cluster.getMeters().getAll().stream()
                .filter(it -> cutoff.isReadable(it.partition))
                .toList();
        Invariant.LIVENESS.check(
            meters.isEmpty()
                || cluster.join(readMeters(cluster.getClients().getFirst(), time, meters)),
            "the remaining partitions of the cut-off at %d cannot be read",
            time);
      } else {
        Invariant.LIVENESS.check(
            cutoff == null || cutoff.storedState() == Cutoff.State.FAILED,
            "a cut-off does not close: %s",
            refusal);
      }
      counters.merge(describeEnd(cutoff), 1L, Long::sum);
      cluster.join(request(Kind.DROP, time, 0));
    }
    cluster.waitUntilStable();
    for (SimulatedNode node : cluster.getActiveNodes()) {
      Invariant.LIVENESS.check(
          node.getContext().store.getSpaces().getSpaceIds().isEmpty() || !getCutoffs().isEmpty(),
          "%s has kept records of a dropped cut-off",
          node);
    }
  }

  private static String describeEnd(@Nullable Cutoff cutoff) {
    if (cutoff == null || cutoff.storedState() == Cutoff.State.CLOSED) {
      return cutoff == null ? "cut-offs dropped" : "cut-offs closed";
    }
    return "cut-offs failed: " + cutoff.failure().replaceAll("node-\\d+|\\d+", "N");
  }

  private void checkClosedCutoff(long time) {
    for (Gateway client : cluster.getClients()) {
      boolean isRead = cluster.join(readMeters(client, time, cluster.getMeters().getAll()));
      var scan = new Scan(client, time);
      scan.requestPage(0);
      Invariant.LIVENESS.check(
          isRead && cluster.join(scan.isComplete), "the cut-off at %d cannot be read", time);
    }
  }

  private final class Scan {
    final CompletableFuture<Boolean> isComplete = new CompletableFuture<>();
    final Set<Meter> seenMeters = new LinkedHashSet<>();
    final int pageSize = random.nextInt(5, 60);
    final Gateway gateway;
    final long time;

    Scan(Gateway gateway, long time) {
      this.gateway = gateway;
      this.time = time;
    }

    void requestPage(long cursor) {
      submit(
          gateway,
          it -> it.getCutoffs().scan(time, cursor, PartitionRange.ALL, pageSize, ANY_KEY, true),
          page -> page.ifPresentOrElse(this::checkPage, () -> isComplete.complete(false)));
    }

    void checkPage(ScanPage page) {
      RecordList records = page.records();
      for (int index = 0; index < records.size(); index++) {
        if (Meters.isTracked(records.getBuffer(), records.getOffset(index))) {
          Meter meter =
              Objects.requireNonNull(cluster.getMeters().find(records.getKey(index)), "meter");
          Invariant.SCAN.check(seenMeters.add(meter), "%s is repeated in a cut-off", meter);
          checker.checkRecord(time, meter, records, index);
        }
      }
      if (page.cursor() != 0) {
        requestPage(page.cursor());
      } else {
        cluster.getMeters().getAll().stream()
            .filter(meter -> !seenMeters.contains(meter))
            .forEach(meter -> checker.checkAbsence(time, meter));
        isComplete.complete(true);
      }
    }
  }
}
