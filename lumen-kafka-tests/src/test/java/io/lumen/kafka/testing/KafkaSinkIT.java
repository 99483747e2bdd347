package io.lumen.kafka.testing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.tools.attach.VirtualMachine;
import io.lumen.client.LumenClient;
import io.lumen.client.Reading;
import io.lumen.cluster.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import javax.management.ObjectName;
import javax.management.remote.JMXConnectorFactory;
import javax.management.remote.JMXServiceURL;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** The connector settings of the manual, with good and bad records and tokens. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class KafkaSinkIT extends KafkaTestBase {
  @BeforeAll
  void startSharedProcesses() throws Exception {
    startProcesses(3, 2);
  }

  /** Runs first, because it expects an empty cluster. */
  @Test
  @Order(1)
  void startsDuringAnOutageAndStoresOrReportsEveryRecord() throws Exception {
    try (LumenClient client = LumenClient.connect(cluster.getClientOptions())) {
      await()
          .atMost(LocalCluster.DEFAULT_TIMEOUT)
          .until(() -> client.put("conflict", 1, "first".getBytes(UTF_8)).isAcknowledged());
    }
    sendRecords(
        List.of(
            createRecord("meter-1", 8, "new"),
            createRecord("meter-1", 7, "old"),
            createRecord("conflict", 1, "second"),
            createRecord("negative", -1, "value"),
            createRecord("oversized", 1, "x".repeat(65_537)),
            createRecord("future", 2 * System.currentTimeMillis(), 1, "value"),
            new ProducerRecord<>(TOPIC, "no-header", new byte[1]),
            createRecord("meter-2", Long.MAX_VALUE, "")));

    cluster.killNodes();
    worker.putConnector(CONNECTOR, readManualSettings("write.token"));
    waitForWorkerLog("Cannot connect to Lumen: UNAVAILABLE no seed supplied a ring");
    assertThat(broker.fetchCommittedOffsets(CONNECTOR)).isNotEqualTo(broker.fetchEndOffsets(TOPIC));
    cluster.startNodes();
    cluster.waitUntilVoting();
    waitUntilCaughtUp();

    try (LumenClient client = LumenClient.connect(cluster.getClientOptions())) {
      assertThat(client.scan())
          .containsExactlyInAnyOrder(
              new Reading("meter-1", 8, "new".getBytes(UTF_8)),
              new Reading("meter-2", Long.MAX_VALUE, new byte[0]),
              new Reading("conflict", 1, "first".getBytes(UTF_8)));
    }
    Map<String, String> causes = readDeadLetterCauses();
    assertThat(causes).containsOnlyKeys("conflict", "negative", "oversized", "future", "no-header");
    assertThat(causes.get("future")).contains("ahead of the clock");
    assertThat(causes.get("conflict")).contains("CONFLICT");
    assertThat(causes.get("negative")).contains("-1");
    assertThat(causes.get("oversized")).contains("65537");
    assertThat(causes.get("no-header")).contains("sequence header");
    assertThat(fetchMetric(CONNECTOR, "InvalidTotal")).isEqualTo(4L);
    assertThat(fetchMetric(CONNECTOR, "ConflictTotal")).isEqualTo(1L);
  }

  @Test
  void readTokenFailsTheTaskWithoutCommitting() throws Exception {
    createTopic("read-token", createRecord("meter-1", 1, "value"));

    startConnector("read-token", readManualSettings("read.token"));

    waitForFailure("read-token", "Lumen refused a write");
    assertThat(broker.fetchCommittedOffsets("read-token").values()).doesNotContain(1L);
    assertThat(readDeadLetterCauses()).doesNotContainKey("meter-1");
  }

  @Test
  void storesNoReadingOfAnAbortedTransaction() throws Exception {
    createTopic("aborted");
    try (var producer = broker.createProducer(Map.of("transactional.id", "collector"))) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(copyToTopic("aborted", createRecord("meter-3", 9000, "aborted"))).get();
      producer.abortTransaction();
    }
    sendRecords(List.of(copyToTopic("aborted", createRecord("meter-3", 1, "committed"))));
    Map<String, String> settings = readManualSettings("write.token");

    startConnector("aborted", settings);

    assertThat(waitForReading("meter-3").sequence()).isEqualTo(1);
    settings.remove("consumer.override.isolation.level");
    settings.put("value.converter", "org.apache.kafka.connect.json.JsonConverter");
    JsonNode validation = worker.validateConnector(settings);
    assertThat(validation.get("error_count").asInt()).isEqualTo(2);
    assertThat(validation.findValues("errors").toString())
        .contains("isolation.level=read_committed", "Set value.converter=");
  }

  @Test
  void recordThatExceedsTheDeadLetterLimitFailsTheTaskWithoutCommitting() throws Exception {
    createTopic("large", createRecord("large", 1, "x".repeat(1_047_500)));

    startConnector("large", readManualSettings("write.token"));

    waitForFailure("large", "max.request.size");
    assertThat(broker.fetchCommittedOffsets("large").values()).doesNotContain(1L);
  }

  @Test
  void logsThatCredentialsAreMissing() throws Exception {
    createTopic("anonymous", createRecord("meter-4", 1, "value"));
    Map<String, String> settings = readManualSettings("write.token");
    settings.remove("lumen.credentials.directory");

    startConnector("anonymous", settings);

    waitForWorkerLog("lumen.credentials.directory is not set");
    worker.deleteConnector("anonymous");
  }

  @Test
  void nullValueDeletesUpToItsSequence() throws Exception {
    createTopic(
        "deletions",
        createRecord("retired", 5, "value"),
        createRecord("retired", 5, null),
        createRecord("retired", 4, "late"),
        createRecord("swapped", 0, 9000, "old meter"),
        createRecord("swapped", SWAP_GENERATION, 1, null),
        createRecord("reinstalled", 5, null),
        createRecord("reinstalled", 6, "value"));
    Map<String, String> settings = readManualSettings("write.token");
    settings.put("lumen.delete.enabled", "true");

    startConnector("deletions", settings);

    waitUntilCaughtUp("deletions");
    try (LumenClient client = LumenClient.connect(cluster.getClientOptions())) {
      assertThat(client.get("retired")).isEmpty();
      assertThat(client.get("swapped")).isEmpty();
      assertThat(client.get("reinstalled").orElseThrow().sequence()).isEqualTo(6);
    }
    assertThat(readDeadLetterCauses()).doesNotContainKeys("retired", "reinstalled");
  }

  @Test
  void deletedDeadLetterTopicFailsTheTaskWithoutCommitting() throws Exception {
    createTopic("no-dead-letters", createRecord("meter-7", 1, "value"));
    Map<String, String> settings = readManualSettings("write.token");
    settings.put("errors.deadletterqueue.topic.name", "deleted");
    settings.put("producer.override.max.block.ms", "500");
    startConnector("no-dead-letters", settings);
    waitForReading("meter-7");

    broker.deleteTopic("deleted");
    sendRecords(List.of(copyToTopic("no-dead-letters", createRecord("meter-7", -1, "value"))));

    waitForFailure("no-dead-letters", "Cannot write to the dead letter topic");
    assertThat(broker.fetchCommittedOffsets("no-dead-letters").values()).doesNotContain(2L);
  }

  @Test
  void readsARecreatedTopicFromItsStart() throws Exception {
    createTopic("recreated", createRecord("old-topic", 1, "value"));
    startConnector("recreated", readManualSettings("write.token"));
    waitUntilCaughtUp("recreated");
    worker.pauseConnector("recreated");

    broker.deleteTopic("recreated");
    createTopic("recreated", createRecord("first", 1, "value"), createRecord("second", 1, "value"));
    worker.resumeConnector("recreated");

    waitUntilCaughtUp("recreated");
    try (LumenClient client = LumenClient.connect(cluster.getClientOptions())) {
      assertThat(client.get("first")).isPresent();
      assertThat(client.get("second")).isPresent();
    }
  }

  @Test
  void rewindDoesNotUndoASwapOrAReset() throws Exception {
    createTopic(
        "replay",
        createRecord("replaced", 0, 9000, "old meter"),
        createRecord("reset", 0, 9000, "old meter"),
        createRecord("unnamed", 9000, "old meter"));
    Map<String, String> settings = readManualSettings("write.token");
    settings.put("errors.deadletterqueue.topic.name", "replay-rejected");
    startConnector("replay", settings);
    waitUntilCaughtUp("replay");
    sendRecords(
        List.of(copyToTopic("replay", createRecord("replaced", SWAP_GENERATION, 1, "new meter"))));
    waitUntilCaughtUp("replay");
    try (LumenClient client = LumenClient.connect(cluster.getClientOptions())) {
      assertThat(client.reset("reset", SWAP_GENERATION).isAcknowledged()).isTrue();
      assertThat(client.reset("unnamed", SWAP_GENERATION).isAcknowledged()).isTrue();

      worker.rewindConnector("replay");
      waitUntilCaughtUp("replay");

      assertThat(client.get("replaced"))
          .contains(new Reading("replaced", 1, "new meter".getBytes(UTF_8)));
      assertThat(client.get("reset")).isEmpty();
      assertThat(client.get("unnamed")).isEmpty();
    }
    assertThat(fetchMetric("replay", "SupersededTotal")).isEqualTo(2L);
    List<String> rejectedKeys = new ArrayList<>();
    broker.readTopic("replay-rejected", record -> rejectedKeys.add(record.key()));
    assertThat(rejectedKeys).containsOnly("unnamed");
  }

  @Test
  void expiredRecordsFailTheTaskUnlessTheSettingSkipsThem() throws Exception {
    createTopic("expiry", createRecord("stored", 1, "value"));
    Map<String, String> settings = readManualSettings("write.token");
    startConnector("expiry", settings);
    waitUntilCaughtUp("expiry");
    worker.stopConnector("expiry");
    sendReadings("expiry", "expired");
    broker.deleteRecords("expiry");
    sendReadings("expiry", "retained");

    worker.resumeConnector("expiry");

    waitForFailure("expiry", "partition=expiry-0, firstOffset=1, lastOffset=1");
    assertThat(broker.fetchCommittedOffsets("expiry").values()).containsExactly(1L);
    settings.put("lumen.skip.expired", "true");
    startConnector("expiry", settings);
    waitUntilCaughtUp("expiry");
    assertThat(waitForReading("retained").sequence()).isEqualTo(1);
    assertThat(fetchMetric("expiry", "ExpiredTotal")).isEqualTo(1L);
  }

  @Test
  void compactedTopicFailsTheTaskWithoutCommitting() throws Exception {
    broker.createTopic("compacted", 1, Map.of("cleanup.policy", "delete,compact"));
    sendReadings("compacted", "compacted");

    startConnector("compacted", readManualSettings("write.token"));

    waitForFailure("compacted", "cleanup.policy");
    assertThat(broker.fetchCommittedOffsets("compacted")).isEmpty();
  }

  @Test
  void deadLetterTopicTakesARecordWithAFutureTimestamp() throws Exception {
    broker.createTopic("ahead", 1, Map.of("message.timestamp.after.max.ms", "" + Long.MAX_VALUE));
    long timestamp = System.currentTimeMillis() + Duration.ofDays(1).toMillis();
    sendRecords(List.of(new ProducerRecord<>("ahead", null, timestamp, "ahead", new byte[1])));
    Map<String, String> settings = readManualSettings("write.token");
    settings.put("errors.deadletterqueue.topic.name", "ahead-rejected");

    startConnector("ahead", settings);

    waitUntilCaughtUp("ahead");
    assertThat(broker.fetchEndOffsets("ahead-rejected").values()).containsExactly(1L);
  }

  @Test
  void expiryBeforeAnOperatorsOffsetOrOfMarkersAndAbortedRecordsIsNoLoss() throws Exception {
    createTopic("markers", createRecord("before-connector", 1, "value"));
    broker.deleteRecords("markers");
    broker.setCommittedOffset("markers", new TopicPartition("markers", 0), 1);
    startConnector("markers", readManualSettings("write.token"));
    try (var producer = broker.createProducer(Map.of("transactional.id", "markers"))) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(copyToTopic("markers", createRecord("transactional", 1, "value"))).get();
      producer.commitTransaction();
      producer.beginTransaction();
      producer.send(copyToTopic("markers", createRecord("transactional", 2, "aborted"))).get();
      producer.abortTransaction();
    }
    waitForMetadata("markers", "next=5");

    worker.stopConnector("markers");
    broker.deleteRecords("markers");
    worker.resumeConnector("markers");
    sendReadings("markers", "after-markers");

    waitUntilCaughtUp("markers");
    assertThat(fetchMetric("markers", "ExpiredTotal")).isEqualTo(0L);
  }

  @Test
  void uncleanElectionAfterAnOperatorsOffsetSkipsNoRecord() throws Exception {
    createTopic("operator", createRecord("before-offset", 1, "value"));
    Path shortLog = broker.copyLog("operator");
    sendReadings("operator", "truncated-1", "truncated-2");
    broker.setCommittedOffset("operator", new TopicPartition("operator", 0), 3);
    startConnector("operator", readManualSettings("write.token"));
    waitForMetadata("operator", "0:3 next=3");
    worker.stopConnector("operator");

    broker.restartWithLogs(Map.of("operator", shortLog));
    sendReadings("operator", "elected-1", "elected-2", "elected-3");
    worker.resumeConnector("operator");

    waitUntilCaughtUp("operator");
    try (LumenClient client = LumenClient.connect(cluster.getClientOptions())) {
      assertThat(List.of("elected-1", "elected-2", "elected-3"))
          .allMatch(key -> client.get(key).isPresent());
      assertThat(client.get("before-offset")).isEmpty();
    }
  }

  @Test
  void runningTaskSkipsNoRecordAfterALostEpochOfOnlyFilteredRecords() throws Exception {
    createTopic("filtered", createRecord("common", 1, "value"));
    Path shortLog = broker.copyLog("filtered");
    sendReadings("filtered", "restored-1", "restored-2");
    Path longLog = broker.copyLog("filtered");
    broker.restartWithLogs(Map.of("filtered", shortLog));
    sendRecords(List.of(copyToTopic("filtered", createRecord("tombstone", 1, null))));
    Map<String, String> settings = readManualSettings("write.token");
    settings.put("transforms", "filter");
    settings.put("transforms.filter.type", "org.apache.kafka.connect.transforms.Filter");
    settings.put("transforms.filter.predicate", "tombstone");
    settings.put("predicates", "tombstone");
    settings.put(
        "predicates.tombstone.type",
        "org.apache.kafka.connect.transforms.predicates.RecordIsTombstone");
    startConnector("filtered", settings);
    waitUntilCaughtUp("filtered");

    broker.restartWithLogs(Map.of("filtered", longLog));

    assertThat(waitForReading("restored-1").sequence()).isEqualTo(1);
    assertThat(waitForReading("restored-2").sequence()).isEqualTo(1);
  }

  /** Runs last, because it replaces the cluster. */
  @Test
  @Order(Integer.MAX_VALUE)
  void recreatedClusterFailsTheTaskAndARewindRestoresTheReadings() throws Exception {
    createTopic("restore", createRecord("meter-5", 1, "before"));
    startConnector("restore", readManualSettings("write.token"));
    waitUntilCaughtUp("restore");

    recreateCluster();
    sendRecords(List.of(copyToTopic("restore", createRecord("meter-6", 1, "after"))));

    waitForFailure("restore", "rewind");
    worker.restartTask("restore", 0);
    waitForFailure("restore", "was committed for the Lumen cluster");
    worker.rewindConnector("restore");
    assertThat(waitForReading("meter-5").value()).asString(UTF_8).isEqualTo("before");
    assertThat(waitForReading("meter-6").value()).asString(UTF_8).isEqualTo("after");
  }

  @SafeVarargs
  private void createTopic(String topic, ProducerRecord<String, byte[]>... records)
      throws Exception {
    broker.createTopic(topic, 1);
    sendRecords(Stream.of(records).map(record -> copyToTopic(topic, record)).toList());
  }

  private void sendReadings(String topic, String... keys) throws Exception {
    sendRecords(
        Stream.of(keys).map(key -> copyToTopic(topic, createRecord(key, 1, "value"))).toList());
  }

  /** Starts a connector that consumes the topic of the same name. */
  private void startConnector(String name, Map<String, String> settings) {
    settings.put("name", name);
    settings.put("topics", name);
    worker.putConnector(name, settings);
  }

  private Reading waitForReading(String key) {
    try (LumenClient client = LumenClient.connect(cluster.getClientOptions())) {
      return await()
          .atMost(LocalCluster.DEFAULT_TIMEOUT)
          .until(() -> client.get(key), Optional::isPresent)
          .orElseThrow();
    }
  }

  private void waitUntilCaughtUp(String connector) {
    broker.waitUntilCommitted(connector, broker.fetchEndOffsets(connector));
  }

  private void waitForMetadata(String connector, String expectedSuffix) {
    await()
        .atMost(LocalCluster.DEFAULT_TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(broker.fetchCommits(connector).values())
                    .anyMatch(offset -> offset.metadata().endsWith(expectedSuffix)));
  }

  private void waitForFailure(String connector, String expectedText) {
    await()
        .atMost(LocalCluster.DEFAULT_TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(worker.fetchStatus(connector).findValuesAsText("trace"))
                    .anyMatch(trace -> trace.contains(expectedText)));
  }

  private void waitForWorkerLog(String expectedText) {
    await(expectedText)
        .atMost(LocalCluster.DEFAULT_TIMEOUT)
        .until(
            () -> Files.readString(directory.resolve("worker/worker.log")).contains(expectedText));
  }

  @SuppressWarnings("BanJNDI") // The address is that of this test's own worker.
  private Object fetchMetric(String connector, String attribute) throws Exception {
    var machine = VirtualMachine.attach(Long.toString(worker.getProcess().pid()));
    try (var jmx =
        JMXConnectorFactory.connect(new JMXServiceURL(machine.startLocalManagementAgent()))) {
      var name =
          new ObjectName("io.lumen.kafka:type=sink-task,connector=%s,task=0".formatted(connector));
      return jmx.getMBeanServerConnection().getAttribute(name, attribute);
    } finally {
      machine.detach();
    }
  }

  private Map<String, String> readDeadLetterCauses() {
    Map<String, String> causes = new HashMap<>();
    broker.readTopic(
        "readings-rejected",
        record -> {
          byte[] cause = record.headers().lastHeader("__connect.errors.exception.message").value();
          causes.put(record.key(), new String(cause, UTF_8));
        });
    return causes;
  }
}
