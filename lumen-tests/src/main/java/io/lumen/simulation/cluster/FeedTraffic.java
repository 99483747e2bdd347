package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.client.ChangePage;
import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.client.RecoveredException;
import io.lumen.feed.ChangeFeed;
import io.lumen.feed.FeedFilter;
import io.lumen.protocol.KeyVersion;
import io.lumen.ring.PartitionRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Follows the change feed of the workload's meters, and checks F1 to F4. Each page comes from a
 * random gateway, and the consumer sometimes returns to an older cursor.
 */
final class FeedTraffic {
  private static final long MEAN_GAP_NANOS = MILLISECONDS.toNanos(150);

  /** A gateway that was killed or paused does not answer. */
  private static final long ABANDON_NANOS = SECONDS.toNanos(2);

  private static final FeedFilter FILTER = FeedFilter.create(PartitionRange.ALL, null);

  /** {@code requiredVersions} were acknowledged before the round began; null if it has not. */
  private record Position(String cursor, @Nullable Map<Meter, KeyVersion> requiredVersions) {}

  private final SimulatedCluster cluster;
  private final Workload workload;
  private final Map<String, Long> counters;
  private final RandomGenerator random;
  private final Map<Meter, KeyVersion> emittedVersions = new HashMap<>();
  private final List<Position> positions =
      new ArrayList<>(List.of(new Position(ChangePage.FIRST_CURSOR, null)));
  private final Optional<MirrorTarget> mirror;
  private long pollNumber;
  private long nextPollNanos;
  private long roundCount;

  FeedTraffic(SimulatedCluster cluster, Workload workload, Map<String, Long> counters) {
    this.cluster = cluster;
    this.workload = workload;
    this.counters = counters;
    random = cluster.getSimulation().createRandom();

    mirror = random.nextBoolean() ? Optional.of(new MirrorTarget(cluster)) : Optional.empty();
  }

  void start() {
    workload.repeatUntilStopped(
        MEAN_GAP_NANOS, () -> pollPage(workload.chooseGateway(), random.nextInt(1, 40)));
  }

  /** Once the cluster is stable, the cursor still works, and the last writes arrive. */
  void checkLastRounds() {
    long lastRoundCount = roundCount + 2;
    Gateway client = cluster.addDirectClient();
    boolean isEnded =
        cluster.pollUntil(
            () -> {
              pollPage(client, 1000);
              return roundCount >= lastRoundCount;
            },
            SECONDS.toNanos(60));
    Invariant.FEED.check(isEnded, "F4: no round ends on a stable cluster");
    mirror.ifPresent(MirrorTarget::checkRecords);
  }

  private void pollPage(Gateway gateway, int count) {
    if (cluster.getSimulation().getNanos() < nextPollNanos) {
      return;
    }
    nextPollNanos = cluster.getSimulation().getNanos() + ABANDON_NANOS;
    long number = ++pollNumber;
    Position last =
        random.nextInt(50) == 0
            ? positions.get(random.nextInt(positions.size()))
            : positions.getLast();
    var position =
        new Position(
            last.cursor(),
            Objects.requireNonNullElseGet(last.requiredVersions(), this::copyAcknowledgedVersions));
    gateway
        .thread()
        .execute(
            () ->
                cluster
                    .getSimulation()
                    .runOnCompletion(
                        cluster
                            .getRequests()
                            .checkDeadline(
                                gateway,
                                ChangeFeed.readPage(
                                    gateway.router(), position.cursor(), FILTER, count))
                            .<Object>handle(
                                (page, failure) ->
                                    failure == null ? page : LumenException.unwrap(failure)),
                        result -> {
                          if (number == pollNumber) {
                            nextPollNanos = 0;
                            checkResult(position, result);
                          }
                        }));
  }

  private Map<Meter, KeyVersion> copyAcknowledgedVersions() {
    Map<Meter, KeyVersion> versions = new LinkedHashMap<>();
    cluster
        .getMeters()
        .getAll()
        .forEach(meter -> versions.put(meter, meter.getAcknowledgedVersion()));
    return versions;
  }

  private void checkResult(Position position, Object result) {
    switch (result) {
      case ChangePage page -> checkPage(position, page);
      case RecoveredException recovered -> {
        Invariant.FEED.check(
            cluster.getRings().getLatest().hasRecoveredSince(0), "RECOVERED without a recovery");
        positions.add(new Position(recovered.getCursor(), null));
      }
      case LumenException _ -> {}
      default -> throw new AssertionError("A page of the feed has failed: " + result);
    }
  }

  private void checkPage(Position position, ChangePage page) {
    RecordList records = page.records();
    for (int index = 0; index < records.size(); index++) {
      if (Meters.isTracked(records.getBuffer(), records.getOffset(index))) {
        checkVersion(
            cluster.getMeters().identify(records.getBuffer(), records.getOffset(index)).meter,
            records.getVersion(index));
      }
    }
    mirror.ifPresent(it -> it.mergePage(records));
    positions.add(
        new Position(page.cursor(), page.isRoundEnded() ? null : position.requiredVersions()));
    if (page.isRoundEnded()) {
      Objects.requireNonNull(position.requiredVersions())
          .forEach(
              (meter, required) ->
                  Invariant.FEED.check(
                      !required.isAbove(getEmittedVersion(meter)),
                      "F3: a round has ended with %s#%s, but %s was acknowledged before it",
                      meter,
                      getEmittedVersion(meter),
                      required));
      roundCount++;
      counters.merge("feed rounds", 1L, Long::sum);
    }
  }

  private void checkVersion(Meter meter, KeyVersion version) {
    cluster.getDurability().check(Invariant.FEED, meter, version, "F1: when the feed emits it");
    Invariant.FEED.check(
        !getEmittedVersion(meter).isAbove(version),
        "F2: %s#%s follows %s",
        meter,
        version,
        getEmittedVersion(meter));
    emittedVersions.put(meter, version);
    meter.recordRead(version);
    counters.merge("feed records", 1L, Long::sum);
  }

  private KeyVersion getEmittedVersion(Meter meter) {
    return emittedVersions.getOrDefault(meter, KeyVersion.NEVER_WRITTEN);
  }
}
