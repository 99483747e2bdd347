package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import io.lumen.protocol.Versions;
import io.lumen.routing.Router;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A reset fails no other request, and the other keys of a batch fail no write of a reset key. */
class ResetAvailabilityTest extends RawRecordFixture {
  private static final int MAX_SEED = 10;
  private static final long FIRST_GENERATION = 1_700_000_000_000L;
  private static final byte[] VALUE = {1};

  @Test
  void concurrentResetsWritesAndReadsOfOneKeyAllSucceed() {
    startCluster(3);
    for (int round = 1; round <= 30; round++) {
      byte[] key = createKey(round);
      List<CompletableFuture<Boolean>> results = new ArrayList<>();
      long generation = 0;
      for (int step = 0; step < 60; step++) {
        Gateway gateway = getNode(step % 3).getGateway();
        results.add(startDecidedWrite(gateway, new RecordList().add(key, generation, step, VALUE)));
        results.add(
            startCall(gateway, router -> router.readEach(new RecordList().addKey(key)))
                .thenApply(read -> read.failures().isEmpty()));
        if (step % 20 == 10) {
          generation = FIRST_GENERATION + step;
          results.add(startDecidedWrite(gateway, new RecordList().addReset(key, generation)));
        }
        cluster.getSimulation().runFor(MICROSECONDS.toNanos(round * 30L));
      }
      cluster.getSimulation().runFor(MILLISECONDS.toNanos(500));

      assertThat(results).allMatch(result -> result.getNow(false));
      assertThat(readRecords(List.of(key)).getVersion(0)).hasToString(generation + ":59");
    }
  }

  @Test
  void burstOfResetsSucceeds() {
    startCluster(3);
    client = cluster.addDirectClient();

    List<CompletableFuture<Outcome[]>> resets =
        IntStream.range(0, 2000)
            .mapToObj(index -> new RecordList().addReset(createKey(index), FIRST_GENERATION))
            .map(this::startWrite)
            .toList();

    assertThat(resets).map(reset -> cluster.join(reset)[0]).containsOnly(Outcome.SAVED);
  }

  @ParameterizedTest(name = "level={0}")
  @ValueSource(ints = {Versions.PREVIOUS_RELEASE_LEVEL, Versions.GENERATION_LEVEL})
  void stalledResetKeyFailsNoOtherResetKey(int level) {
    for (long seed = 1; seed <= MAX_SEED; seed++) {
      cluster = SimulatedCluster.startAtFeatureLevel(seed, 6, level);
      client = cluster.addClient();
      byte[] stalledKey = createKey(0);
      byte[] otherKey = findKeyWithOtherHomes(listHomes(stalledKey));
      long generation = level < Versions.GENERATION_LEVEL ? 1 : FIRST_GENERATION;
      for (byte[] key : List.of(stalledKey, otherKey)) {
        RecordList marker = new RecordList().addTombstone(key, generation, Records.ABSENT);
        listHomes(key).forEach(home -> storeRecords(home, marker));
      }
      saveRecords(
          new RecordList()
              .add(stalledKey, generation, 1, VALUE)
              .add(otherKey, generation, 1, VALUE));

      listHomes(stalledKey).forEach(home -> holdClientFrames(home, _ -> true));

      RecordList records =
          new RecordList()
              .add(stalledKey, generation, 2, VALUE)
              .add(otherKey, generation, 2, VALUE);
      assertThat(writeRecords(records).getLast())
          .as("outcome with seed=%d", seed)
          .isEqualTo(Outcome.SAVED);
    }
  }

  /** The result is whether the record was acknowledged, or a higher generation overtook it. */
  private static CompletableFuture<Boolean> startDecidedWrite(Gateway gateway, RecordList record) {
    return startCall(gateway, router -> router.write(record))
        .thenApply(it -> it[0].isAcknowledged() || it[0] == Outcome.STALE_GENERATION);
  }

  private static <T> CompletableFuture<T> startCall(
      Gateway gateway, Function<Router, CompletableFuture<T>> request) {
    return CompletableFuture.completedFuture(gateway.router())
        .thenComposeAsync(request, gateway.thread()::execute);
  }

  private static byte[] createKey(int index) {
    return (Meters.UNTRACKED_KEY_PREFIX + index).getBytes(UTF_8);
  }
}
