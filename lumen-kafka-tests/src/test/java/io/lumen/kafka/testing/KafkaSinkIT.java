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
    assertThat(causes).containsOnlyKeys("conflict", "negative", "oversized", "no-header");
    assertThat(causes.get("conflict")).contains("CONFLICT");
    assertThat(causes.get("negative")).contains("-1");
    assertThat(causes.get("oversized")).contains("65537");
    assertThat(causes.get("no-header")).contains("sequence header");
    assertThat(fetchMetric("InvalidTotal")).isEqualTo(3L);
    assertThat(fetchMetric("ConflictTotal")).isEqualTo(1L);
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
        createRecord("reinstalled", 5, null),
        createRecord("reinstalled", 6, "value"));
    Map<String, String> settings = readManualSettings("write.token");
    settings.put("lumen.delete.enabled", "true");

    startConnector("deletions", settings);

    broker.waitUntilCommitted("deletions", broker.fetchEndOffsets("deletions"));
    try (LumenClient client = LumenClient.connect(cluster.getClientOptions())) {
      assertThat(client.get("retired")).isEmpty();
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
    broker.waitUntilCommitted("recreated", broker.fetchEndOffsets("recreated"));
    worker.pauseConnector("recreated");

    broker.deleteTopic("recreated");
    createTopic("recreated", createRecord("first", 1, "value"), createRecord("second", 1, "value"));
    worker.resumeConnector("recreated");

    broker.waitUntilCommitted("recreated", broker.fetchEndOffsets("recreated"));
    try (LumenClient client = LumenClient.connect(cluster.getClientOptions())) {
      assertThat(client.get("first")).isPresent();
      assertThat(client.get("second")).isPresent();
    }
  }

  @Test
  void replayDoesNotUndoAReset() throws Exception {
    long oldMillis = System.currentTimeMillis() - 10_000;
    var oldRecord = createRecord("replaced", 9000, "old meter");
    createTopic("replay");
    sendRecords(
        List.of(
            new ProducerRecord<>(
                "replay", 0, oldMillis, oldRecord.key(), oldRecord.value(), oldRecord.headers())));
    Map<String, String> settings = readManualSettings("write.token");
    settings.put("errors.deadletterqueue.topic.name", "replay-rejected");
    startConnector("replay", settings);
    broker.waitUntilCommitted("replay", broker.fetchEndOffsets("replay"));
    try (LumenClient client = LumenClient.connect(cluster.getClientOptions())) {
      client.reset("replaced", 1_700_000_000_000L);
    }

    worker.rewindConnector("replay");
    sendRecords(List.of(copyToTopic("replay", createRecord("replaced", 1, "new meter"))));

    broker.waitUntilCommitted("replay", broker.fetchEndOffsets("replay"));
    assertThat(waitForReading("replaced").value()).asString(UTF_8).isEqualTo("new meter");
    List<String> rejectedValues = new ArrayList<>();
    broker.readTopic(
        "replay-rejected", record -> rejectedValues.add(new String(record.value(), UTF_8)));
    assertThat(rejectedValues).containsOnly("old meter");
  }

  /** Runs last, because it replaces the cluster. */
  @Test
  @Order(Integer.MAX_VALUE)
  void recreatedClusterFailsTheTaskAndARewindRestoresTheReadings() throws Exception {
    createTopic("restore", createRecord("meter-5", 1, "before"));
    startConnector("restore", readManualSettings("write.token"));
    broker.waitUntilCommitted("restore", broker.fetchEndOffsets("restore"));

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

  private static ProducerRecord<String, byte[]> copyToTopic(
      String topic, ProducerRecord<String, byte[]> record) {
    return new ProducerRecord<>(topic, null, record.key(), record.value(), record.headers());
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
  private Object fetchMetric(String attribute) throws Exception {
    var machine = VirtualMachine.attach(Long.toString(worker.getProcess().pid()));
    try (var jmx =
        JMXConnectorFactory.connect(new JMXServiceURL(machine.startLocalManagementAgent()))) {
      var name = new ObjectName("io.lumen.kafka:type=sink-task,connector=lumen,task=0");
      return jmx.getMBeanServerConnection().getAttribute(name, attribute);
    } finally {
      machine.detach();
    }
  }

  private void sendRecords(List<ProducerRecord<String, byte[]>> records) throws Exception {
    try (var producer = broker.createProducer(Map.of())) {
      for (ProducerRecord<String, byte[]> record : records) {
        producer.send(record).get();
      }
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
