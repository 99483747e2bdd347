package io.lumen.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatNullPointerException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Timeout.ThreadMode.SEPARATE_THREAD;

import io.lumen.client.ClientStatistics;
import io.lumen.client.KeyResult;
import io.lumen.client.LumenClient;
import io.lumen.client.LumenException;
import io.lumen.client.Reading;
import io.lumen.client.RecordList;
import io.lumen.protocol.Limits;
import io.lumen.protocol.Outcome;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.internal.ThreadExecutorMap;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The batch methods of the Java client against node processes. */
@Timeout(value = 3, unit = MINUTES, threadMode = SEPARATE_THREAD)
class JavaClientIT extends ClusterTestBase {
  @Test
  void sendsTheOriginalRecordsOfAListThatIsReusedInFlight() {
    startCluster(3);
    writeKeys(1);
    try (var writer = LumenClient.connect(cluster.getClientOptions().withTimeout(TIMEOUT))) {
      cluster.pauseNodes("node-1", "node-2");
      var records = new RecordList();
      boolean isCancelled = false;
      for (List<Reading> batch :
          createReadings(2).stream().gather(Gatherers.windowFixed(50)).toList()) {
        records.clear();
        batch.forEach(reading -> records.add(reading.key(), reading.sequence(), reading.value()));
        var outcomes = writer.putAllAsync(records).orTimeout(1, MILLISECONDS);
        isCancelled = !isCancelled;
        if (isCancelled) {
          outcomes.cancel(false);
        }
        outcomes.exceptionally(_ -> List.of()).join();
        records.clear();
        // These records are never submitted.
        batch.forEach(reading -> records.add(reading.key(), 3, reading.value()));
      }
      cluster.resumeNodes("node-1", "node-2");
    }

    assertKeysHave(2);
  }

  /**
   * Busy callbacks make the client add I/O threads, given three cores. Some calls are split, and
   * the last record of each repeats an old sequence.
   */
  @Test
  void overlappingCallsGetTheirOutcomesInOrder() {
    startCluster(3);
    writeKeys(1);
    try (var writer = LumenClient.connect(cluster.getClientOptions().withTimeout(TIMEOUT))) {
      List<CompletableFuture<List<Outcome>>> calls = new ArrayList<>();
      for (int sequence = 1; sequence <= 300; sequence++) {
        var records = new RecordList();
        int otherKeyCount = sequence % 100 == 90 ? 60_000 : 20;
        for (int index = -otherKeyCount; index < 50; index++) {
          String key = index < 0 ? sequence + ":" + index : "shared-" + (sequence + index);
          records.add(key.getBytes(UTF_8), sequence, new byte[1]);
        }
        records.add(records.getKey(otherKeyCount), 0, new byte[1]);
        calls.add(writer.putAllAsync(records).whenComplete((_, _) -> spinForMillis(10)));
        if (sequence > 20) {
          calls.get(sequence - 20).join();
        }
      }

      for (CompletableFuture<List<Outcome>> call : calls) {
        List<Outcome> outcomes = call.join();
        assertThat(Set.copyOf(outcomes.subList(0, outcomes.size() - 1)))
            .containsOnly(Outcome.SAVED);
        assertThat(outcomes.getLast()).isEqualTo(Outcome.SUPERSEDED);
      }
    }
  }

  private static void spinForMillis(int durationMillis) {
    long endNanos = System.nanoTime() + MILLISECONDS.toNanos(durationMillis);
    while (System.nanoTime() - endNanos < 0) {
      Thread.onSpinWait();
    }
  }

  /** One reading is sent by a scheduled flush, and 50 fill a batch within the call. */
  @ParameterizedTest(name = "readingCount={0}")
  @ValueSource(ints = {1, 50})
  void endsEveryCallAndRecoversAfterTheApplicationHeldAllDirectMemory(int readingCount)
      throws Exception {
    startCluster(3);
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:MaxDirectMemorySize=128m",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                DirectMemoryApplication.class.getName(),
                cluster.getClientOptions().seeds().getFirst().toString(),
                Integer.toString(readingCount))
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    closeAfterTest((AutoCloseable) process::destroyForcibly);

    assertThat(process.waitFor(1, MINUTES)).as("the application has ended").isTrue();
    assertThat(process.inputReader().lines())
        .containsExactly("without memory: [TIMEOUT]", "with memory: [SAVED]", "closed");
  }

  @Test
  @SuppressWarnings("NullAway")
  void nullArgumentFailsOnlyItsOwnCall() {
    startCluster(3);

    assertThatNullPointerException().isThrownBy(() -> client.locate(null));
    assertThatNullPointerException().isThrownBy(() -> client.scan(0, null, 10));

    writeKeys(1);
  }

  /** Netty stops an event loop by itself after a failure outside of a task. */
  @Test
  void closeEndsTheCallsOfAnIoThreadThatHasEnded() throws Exception {
    startCluster(3);
    var writer = LumenClient.connect(cluster.getClientOptions().withTimeout(TIMEOUT));
    cluster.pauseNodes("node-1", "node-2");
    var ioThread =
        writer
            .putAsync(new byte[1], 1, new byte[0])
            .thenApply(_ -> ThreadExecutorMap.currentExecutor());
    cluster.resumeNodes("node-1", "node-2");
    EventExecutor eventLoop = ioThread.join();
    cluster.pauseNodes("node-1", "node-2");
    var write = writer.putAsync(new byte[1], 2, new byte[0]);
    eventLoop.shutdownGracefully(0, 0, MILLISECONDS).get();

    writer.close();

    assertThat(write).isDone();
    cluster.resumeNodes("node-1", "node-2");
  }

  @Test
  void refusesAKeyWithAnUnpairedSurrogate() {
    startCluster(3);
    String key = "meter-\uD842";

    assertThatIllegalArgumentException().isThrownBy(() -> client.put(key, 1, new byte[0]));
    assertThatIllegalArgumentException().isThrownBy(() -> client.get(key));
    assertThatIllegalArgumentException().isThrownBy(() -> client.delete(key));
    assertThatIllegalArgumentException().isThrownBy(() -> client.delete(key, 1));
    assertThatIllegalArgumentException().isThrownBy(() -> client.reset(key, 1_700_000_000_000L));
    assertThatIllegalArgumentException().isThrownBy(() -> new Reading(key, 1, new byte[0]));
  }

  @Test
  void writesAndReadsABatchBeyondTheRequestLimits() {
    startCluster(3);
    client = closeAfterTest(LumenClient.connect(cluster.getClientOptions().withTimeout(TIMEOUT)));
    List<Reading> readings =
        IntStream.range(0, 55_000)
            .mapToObj(
                index ->
                    new Reading(
                        "key-" + index,
                        index,
                        new byte[index < 700 ? Limits.MAX_VALUE_BYTES : index % 50]))
            .toList();
    List<byte[]> keys = readings.stream().map(Reading::key).toList();

    waitUntil(() -> client.putAll(readings).stream().allMatch(Outcome.SAVED::equals));

    assertThat(client.getAll(keys)).isEqualTo(readings.stream().map(Optional::of).toList());
  }

  @Test
  void namesTheIndexOfAnInvalidRecordAndSendsNothing() {
    startCluster(3);
    var readings = new ArrayList<>(createReadings(1));
    readings.set(17, new Reading("", 1, new byte[0]));
    List<byte[]> keys = readings.stream().map(Reading::key).toList();
    RecordList records = new RecordList().add(keys.get(0), 1, new byte[0]).addKey(keys.get(1));

    assertThatIllegalArgumentException()
        .isThrownBy(() -> client.putAll(readings))
        .withMessageStartingWith("readings[17]: key must be");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> client.getAll(keys))
        .withMessageStartingWith("keys[17]: key must be");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> client.putAllAsync(records).join())
        .withMessageStartingWith("records[1]: sequence must be");
    assertThat(client.scan()).isEmpty();
  }

  @Test
  void reportsAndCountsTheOutcomeOfEachKey() {
    startCluster(4);
    writeKeys(2);
    Ring ring = getRing();
    List<Reading> readings = createReadings(2);
    List<byte[]> keys = readings.stream().map(Reading::key).toList();
    // Only node-0 and node-3 share a rack, so the keys of node-0 lose two homes.
    List<Integer> failedIndexes =
        IntStream.range(0, KEY_COUNT)
            .filter(index -> hasHome(ring, keys.get(index), "node-0"))
            .boxed()
            .toList();
    cluster.killNodes("node-0", "node-1");

    List<KeyResult> results =
        await()
            .atMost(TIMEOUT)
            .until(
                () -> client.getEach(keys),
                each ->
                    each.stream().filter(it -> it.getFailure().isPresent()).count()
                        == failedIndexes.size());

    for (int index = 0; index < KEY_COUNT; index++) {
      assertThat(results.get(index).getKey()).isEqualTo(keys.get(index));
      if (failedIndexes.contains(index)) {
        assertThatThrownBy(results.get(index)::getReading).isInstanceOf(LumenException.class);
      } else {
        assertThat(results.get(index).getReading()).contains(readings.get(index));
      }
    }
    ClientStatistics earlier = client.getStatistics();
    long startNanos = System.nanoTime();
    int firstIndex = failedIndexes.getFirst();
    var outcomes = client.putAllAsync(createReadings(1));
    assertThatThrownBy(() -> client.getAll(keys))
        .hasMessageEndingWith("keys[%d]=key-%d", firstIndex, firstIndex);
    assertThat(outcomes.join()).contains(Outcome.SUPERSEDED);

    ClientStatistics statistics = client.getStatistics().minus(earlier);
    for (Outcome outcome : Outcome.values()) {
      assertThat(statistics.writes().getRecordCount(outcome))
          .isEqualTo(outcomes.join().stream().filter(outcome::equals).count());
    }
    assertThat(statistics.reads().getRequestCount()).isEqualTo(1);
    assertThat(statistics.reads().getRecordCount()).isEqualTo(KEY_COUNT);
    assertThat(statistics.reads().getRecordCount(Outcome.UNAVAILABLE))
        .isEqualTo(failedIndexes.size());
    assertThat(statistics.reads().getLatency(50))
        .isPositive()
        .isLessThan(Duration.ofNanos(2 * (System.nanoTime() - startNanos)));
  }

  private static boolean hasHome(Ring ring, byte[] key, String name) {
    return ring.getReplicaSet(LumenClient.computePartition(key)).homes().stream()
        .map(Member::name)
        .anyMatch(name::equals);
  }
}
