package io.lumen.kafka.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.lumen.client.AdminClient;
import io.lumen.cluster.ClusterOptions;
import io.lumen.cluster.LocalCluster;
import io.lumen.credentials.CredentialsWriter;
import io.lumen.ring.Ring;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Real processes for each test class: a broker, a Connect worker, and Lumen nodes with TLS. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class KafkaTestBase {
  static final String TOPIC = "readings";
  static final String CONNECTOR = "lumen";
  static final long SWAP_GENERATION = 1_700_000_000_000L;
  static final Path CHECKOUT = Path.of(System.getProperty("lumen.checkout"));
  static final Path PLUGIN_ARCHIVE =
      CHECKOUT.resolve(
          "lumen-kafka/target/lumen-kafka-%s-plugin.zip"
              .formatted(System.getProperty("lumen.version")));

  private static final Pattern JSON_BLOCK = Pattern.compile("(?s)```json\n(.*?)```");

  Path directory;
  KafkaBroker broker;
  ConnectWorker worker;
  LocalCluster cluster;
  private ClusterOptions clusterOptions;

  @BeforeAll
  void setDirectory(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path newDirectory) {
    directory = newDirectory;
  }

  void startProcesses(int nodeCount, int topicPartitionCount) throws Exception {
    startKafka(PLUGIN_ARCHIVE);
    cluster = LocalCluster.start(directory.resolve("cluster"), createClusterOptions(nodeCount));
    broker.createTopic(TOPIC, topicPartitionCount);
  }

  void startKafka(Path pluginArchive) throws IOException {
    broker = new KafkaBroker(directory.resolve("broker"));
    worker = new ConnectWorker(directory.resolve("worker"), broker, pluginArchive);
  }

  ClusterOptions createClusterOptions(int nodeCount) throws Exception {
    Path credentials = directory.resolve("credentials");
    new CredentialsWriter(credentials, List.of(), Duration.ofDays(1)).createCluster();
    clusterOptions = ClusterOptions.onFreePorts(nodeCount).withCredentials(credentials, false);
    return clusterOptions;
  }

  /** Replaces the cluster by an empty one with the same addresses and credentials. */
  void recreateCluster() throws Exception {
    cluster.close();
    cluster = LocalCluster.start(directory.resolve("new-cluster"), clusterOptions);
  }

  @AfterAll
  void stopProcesses() {
    try (var _ = cluster;
        var _ = broker;
        var _ = worker) {
      // Closes those that were started, in reverse order.
    }
  }

  /** Returns the connector settings of the manual, with this cluster's addresses and a token. */
  Map<String, String> readManualSettings(String tokenFileName) throws IOException {
    String manual = Files.readString(CHECKOUT.resolve("docs/clients/kafka.md"));
    String json = JSON_BLOCK.matcher(manual).results().findFirst().orElseThrow().group(1);
    Map<String, String> settings = new ObjectMapper().readValue(json, new TypeReference<>() {});
    Path credentials = Files.createTempDirectory(directory, "client");
    for (String name : List.of("ca.crt", tokenFileName)) {
      Files.copy(directory.resolve("credentials").resolve(name), credentials.resolve(name));
    }
    settings.replace("lumen.credentials.directory", credentials.toString());
    settings.replace(
        "lumen.seeds",
        cluster.getNodes().stream()
            .map(node -> node.getAddress().toString())
            .collect(Collectors.joining(",")));
    settings.put("errors.deadletterqueue.topic.replication.factor", "1");
    return settings;
  }

  static ProducerRecord<String, byte[]> createRecord(String key, long sequence, String value) {
    var record = new ProducerRecord<>(TOPIC, key, value == null ? null : value.getBytes(UTF_8));
    record.headers().add("sequence", Long.toString(sequence).getBytes(UTF_8));
    return record;
  }

  static ProducerRecord<String, byte[]> createRecord(
      String key, long generation, long sequence, String value) {
    var record = createRecord(key, sequence, value);
    record.headers().add("lumen-generation", Long.toString(generation).getBytes(UTF_8));
    return record;
  }

  static ProducerRecord<String, byte[]> copyToTopic(
      String topic, ProducerRecord<String, byte[]> record) {
    return new ProducerRecord<>(topic, null, record.key(), record.value(), record.headers());
  }

  void sendRecords(List<ProducerRecord<String, byte[]>> records) throws Exception {
    try (var producer = broker.createProducer(Map.of())) {
      for (ProducerRecord<String, byte[]> record : records) {
        producer.send(record).get();
      }
    }
  }

  Ring fetchRing() {
    try (var admin = new AdminClient(cluster.getClientOptions())) {
      return admin.getTopology().ring();
    }
  }

  void waitUntilCaughtUp() {
    broker.waitUntilCommitted(CONNECTOR, broker.fetchEndOffsets(TOPIC));
  }
}
