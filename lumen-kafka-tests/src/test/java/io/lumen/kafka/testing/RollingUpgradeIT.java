package io.lumen.kafka.testing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.lumen.cli.CommandResult;
import io.lumen.client.LumenClient;
import io.lumen.client.Reading;
import io.lumen.cluster.LocalCluster;
import io.lumen.faults.BackgroundLoad;
import io.lumen.protocol.Outcome;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.Producer;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.Test;

/** The manual's upgrade from the previous release, under checked load from Java and Kafka. */
class RollingUpgradeIT extends KafkaTestBase {
  private static final List<String> UPGRADED_NODES =
      List.of("node-0", "node-1", "node-2", "node-3");
  private static final int NEW_FEATURE_LEVEL = 5;
  private static final int TICK_MILLIS = 10;

  /** The previous release deletes or resets these keys at {@link #OLD_SEQUENCE}. */
  private static final String DELETED_KEY = "deleted";

  private static final String RESET_KEY = "reset";
  private static final String REWRITTEN_KEY = "reset-and-rewritten";
  private static final long OLD_SEQUENCE = 9000;

  private static final String SWAPPED_KEY = "swapped";

  private PreviousRelease previousRelease;

  private long rewrittenGeneration = SWAP_GENERATION;

  private long rewrittenSequence;
  private int meterCount;

  @Test
  void upgradesNodeByNodeWithNoFailedRequestOrWrongAnswer() throws Exception {
    startPreviousRelease();
    deleteAndResetKeys();
    Path export = directory.resolve("export.csv");

    // The Java client is upgraded first: this JVM has the new one.
    try (var client = LumenClient.connect(cluster.getClientOptions());
        var javaLoad = new BackgroundLoad(cluster)) {
      try (var producer = broker.createProducer(Map.of());
          var executor = Executors.newSingleThreadScheduledExecutor()) {
        Future<?> kafkaLoad =
            executor.scheduleWithFixedDelay(
                () -> sendNewMeter(producer), 0, TICK_MILLIS, MILLISECONDS);

        runPreviousCommand("remove", "node-4").assertSuccess();
        List<Long> diskIds = waitForDiskIds(UPGRADED_NODES.size());
        runPreviousCommand("export", export).assertSuccess();
        upgradeSink();
        sendRecords(
            List.of(createRecord(SWAPPED_KEY, SWAP_GENERATION, 1, formatValue(SWAPPED_KEY, 1))));
        waitUntilCaughtUp();
        for (String name : UPGRADED_NODES) {
          assertThat(fetchRing().getFeatureLevel()).isEqualTo(PreviousRelease.FEATURE_LEVEL);
          assertClusterServes(client, javaLoad);
          assertThat(client.get(SWAPPED_KEY)).contains(createReading(SWAPPED_KEY, 1));
          waitUntilAsserted(() -> runCommand("check-stop", name).assertSuccess());
          cluster.restartNode(name);
        }
        waitUntilAsserted(
            () -> assertThat(fetchRing().getFeatureLevel()).isEqualTo(NEW_FEATURE_LEVEL));
        assertClusterServes(client, javaLoad);

        assertThat(client.get(SWAPPED_KEY)).contains(createReading(SWAPPED_KEY, 1));
        rewrittenGeneration++;
        writeRewrittenKey();

        cluster.waitUntilVoting(cluster.addNode().name());
        // A node that cannot open its entire data directory takes a new disk ID.
        assertThat(waitForDiskIds(UPGRADED_NODES.size() + 1)).containsAll(diskIds);
        runCommand("import", export).assertSuccess();
        assertClusterServes(client, javaLoad);
        assertThat(kafkaLoad).isNotDone();
      }
      assertThat(javaLoad.stopAndVerify()).as("failed requests").isZero();
      waitUntilCaughtUp();
      waitUntilAsserted(() -> runCommand("verify").assertSuccess());
      assertSinkStoredEveryMeter(client);

      runCommand("reset", REWRITTEN_KEY, ++rewrittenGeneration).assertSuccess();
      // The export has sequence 1 of an earlier generation, and must not undo the reset.
      runCommand("import", export).assertSuccess();
      assertThat(client.get(REWRITTEN_KEY)).isEmpty();
      Reading reading = createReading(REWRITTEN_KEY, 0);
      assertThat(client.put(reading.key(), rewrittenGeneration, 0, reading.value()))
          .isEqualTo(Outcome.SAVED);
      assertThat(client.get(REWRITTEN_KEY)).contains(reading);
    }
  }

  private void startPreviousRelease() throws Exception {
    previousRelease = PreviousRelease.buildRelease();
    startKafka(previousRelease.getPluginArchive());
    cluster =
        LocalCluster.create(
            directory.resolve("cluster"), createClusterOptions(UPGRADED_NODES.size() + 1));
    Runtime.getRuntime().addShutdownHook(new Thread(cluster::close));
    // Both releases use the same cluster.json, and each starts nodes from its own class path.
    previousRelease
        .runLumen("cluster", "start", "--directory", cluster.getDirectory())
        .assertSuccess();
    broker.createTopic(TOPIC, 2);
    worker.putConnector(CONNECTOR, readManualSettings("write.token"));
  }

  private void deleteAndResetKeys() throws Exception {
    sendRecords(
        Stream.of(DELETED_KEY, RESET_KEY, REWRITTEN_KEY, SWAPPED_KEY)
            .map(key -> createRecord(key, OLD_SEQUENCE, formatValue(key, OLD_SEQUENCE)))
            .toList());
    waitUntilCaughtUp();
    runPreviousCommand("delete", DELETED_KEY).assertSuccess();
    runPreviousCommand("reset", RESET_KEY, SWAP_GENERATION).assertSuccess();
    runPreviousCommand("reset", REWRITTEN_KEY, rewrittenGeneration).assertSuccess();
    writeRewrittenKey();
  }

  /** The new worker continues from the connector settings and offsets that the broker has. */
  private void upgradeSink() throws Exception {
    worker.getProcess().destroy();
    waitUntilAsserted(() -> assertThat(worker.getProcess().isAlive()).isFalse());
    worker.close();
    worker = new ConnectWorker(directory.resolve("upgraded-worker"), broker, PLUGIN_ARCHIVE);
    waitUntilCaughtUp();
  }

  /** Each meter has one reading, so no later reading hides a lost one. */
  @SuppressWarnings("FutureReturnValueIgnored") // A failed send shows as a missing meter.
  private void sendNewMeter(Producer<String, byte[]> producer) {
    String key = "meter:" + meterCount++;
    producer.send(createRecord(key, 1, formatValue(key, 1)));
  }

  private void writeRewrittenKey() throws Exception {
    String value = formatValue(REWRITTEN_KEY, ++rewrittenSequence);
    sendRecords(
        List.of(createRecord(REWRITTEN_KEY, rewrittenGeneration, rewrittenSequence, value)));
    waitUntilCaughtUp();
  }

  private void assertClusterServes(LumenClient client, BackgroundLoad javaLoad) throws Exception {
    javaLoad.waitForWrites();
    assertThat(client.putAll(List.of(createReading(DELETED_KEY, OLD_SEQUENCE))))
        .containsExactly(Outcome.SUPERSEDED);
    assertThat(client.get(DELETED_KEY)).isEmpty();
    assertThat(client.get(RESET_KEY)).isEmpty();
    assertThat(client.get(REWRITTEN_KEY)).contains(createReading(REWRITTEN_KEY, rewrittenSequence));
    writeRewrittenKey();
    assertThat(client.get(REWRITTEN_KEY)).contains(createReading(REWRITTEN_KEY, rewrittenSequence));
    assertEveryNodeCoordinates();
  }

  /** A Java client may send directly to the homes; RESP requests go from node to node. */
  private void assertEveryNodeCoordinates() throws Exception {
    String command =
        "bench --protocol=resp_batch --first-meter=1000000 --meters=100 --write-rate=100"
            + " --read-rate=100 --warmup=0 --duration=1 --verify --json";
    JsonNode report = runCommand((Object[]) command.split(" ", -1)).assertSuccess().parseJson();
    assertThat(report.required("acknowledged_writes").asLong()).as("%s", report).isPositive();
    assertThat(report.required("error_count").asLong()).as("%s", report).isZero();
  }

  private void assertSinkStoredEveryMeter(LumenClient client) {
    assertThat(client.scan().filter(it -> new String(it.key(), UTF_8).startsWith("meter:")).count())
        .isPositive()
        .isEqualTo(meterCount);
    List<Reading> expected =
        IntStream.range(0, meterCount)
            .mapToObj(index -> createReading("meter:" + index, 1))
            .toList();
    assertThat(client.getAll(expected.stream().map(Reading::key).toList()))
        .zipSatisfy(expected, (actual, reading) -> assertThat(actual).contains(reading));
    assertThat(broker.fetchEndOffsets("readings-rejected").values()).containsOnly(0L);
    assertThat(worker.fetchStatus(CONNECTOR).findValuesAsText("state")).containsOnly("RUNNING");
  }

  /** Waits for a stable ring of {@code memberCount} members, and returns their disk IDs. */
  private List<Long> waitForDiskIds(int memberCount) {
    Ring ring =
        await()
            .atMost(LocalCluster.DEFAULT_TIMEOUT)
            .until(this::fetchRing, it -> it.isStable() && it.getMembers().size() == memberCount);
    return ring.getMembers().stream().map(Member::diskId).toList();
  }

  private CommandResult runCommand(Object... arguments) {
    return CommandResult.runLumen(addConnectionOptions(arguments));
  }

  private CommandResult runPreviousCommand(Object... arguments) throws Exception {
    return previousRelease.runLumen(addConnectionOptions(arguments));
  }

  private Object[] addConnectionOptions(Object... arguments) {
    Stream<String> options =
        Stream.concat(
            cluster.getClientOptions().seeds().stream().map(seed -> "--seed=" + seed),
            Stream.of("--credentials=" + cluster.getOptions().findCredentialsDirectory()));
    return Stream.concat(Stream.of(arguments), options).toArray();
  }

  private static void waitUntilAsserted(ThrowingRunnable assertion) {
    await().atMost(LocalCluster.DEFAULT_TIMEOUT).untilAsserted(assertion);
  }

  private static Reading createReading(String key, long sequence) {
    return new Reading(key, sequence, formatValue(key, sequence).getBytes(UTF_8));
  }

  private static String formatValue(String key, long sequence) {
    return key + "#" + sequence;
  }
}
