package io.lumen.kafka.testing;

import static java.util.stream.Collectors.toMap;
import static org.awaitility.Awaitility.await;

import io.lumen.cluster.FreePorts;
import io.lumen.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.commons.io.file.PathUtils;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** A Kafka cluster of one process on loopback, with the queries that tests need. */
public final class KafkaBroker implements AutoCloseable {
  private static final String CONFIG =
      """
      process.roles=broker,controller
      node.id=1
      listeners=PLAINTEXT://%1$s,CONTROLLER://%2$s
      controller.listener.names=CONTROLLER
      controller.quorum.voters=1@%2$s
      log.dirs=%3$s
      auto.create.topics.enable=false
      offsets.topic.replication.factor=1
      offsets.topic.num.partitions=1
      transaction.state.log.replication.factor=1
      transaction.state.log.min.isr=1
      transaction.state.log.num.partitions=1
      group.initial.rebalance.delay.ms=0
      """;

  private final Path configPath;
  private final Path logPath;
  private final Path dataDirectory;
  private final String address;
  private final Admin admin;
  private KafkaProcess process;

  /** Formats the storage and starts the broker. Requests wait until it is ready. */
  public KafkaBroker(Path directory) throws IOException {
    int port = FreePorts.reserve(2);
    address = "127.0.0.1:" + port;
    configPath = Files.createDirectories(directory).resolve("broker.properties");
    logPath = directory.resolve("broker.log");
    dataDirectory = directory.resolve("data");
    Files.writeString(
        configPath, CONFIG.formatted(address, "127.0.0.1:" + (port + 1), dataDirectory));
    String clusterId = "--cluster-id=" + Uuid.randomUuid();
    new KafkaProcess(
            logPath, "kafka.tools.StorageTool", "format", clusterId, "--config=" + configPath)
        .awaitSuccess();
    process = new KafkaProcess(logPath, "kafka.Kafka", configPath.toString());
    admin = Admin.create(createClientConfig(Map.of()));
  }

  public String getAddress() {
    return address;
  }

  public void killAndRestart() throws IOException {
    restartWithLogs(Map.of());
  }

  /** Copies the log of the first partition of an idle topic, and returns the copy's directory. */
  public Path copyLog(String topic) throws IOException {
    Path copy = Files.createTempDirectory(configPath.getParent(), topic);
    PathUtils.copyDirectory(dataDirectory.resolve(topic + "-0"), copy);
    return copy;
  }

  /**
   * Kills the broker, and starts it with results of {@link #copyLog}. For a consumer that is an
   * unclean election: a new leader epoch with another replica's log.
   */
  public void restartWithLogs(Map<String, Path> copiesByTopic) throws IOException {
    process.killProcess();
    for (Map.Entry<String, Path> entry : copiesByTopic.entrySet()) {
      Path partitionDirectory = dataDirectory.resolve(entry.getKey() + "-0");
      PathUtils.cleanDirectory(partitionDirectory);
      PathUtils.copyDirectory(entry.getValue(), partitionDirectory);
    }
    process = new KafkaProcess(logPath, "kafka.Kafka", configPath.toString());
  }

  /** Creates a topic, and waits until all its partitions answer. */
  public void createTopic(String topic, int partitionCount) {
    createTopic(topic, partitionCount, Map.of());
  }

  public void createTopic(String topic, int partitionCount, Map<String, String> settings) {
    var newTopic = new NewTopic(topic, partitionCount, (short) 1).configs(settings);
    join(admin.createTopics(List.of(newTopic)).all());
    await()
        .atMost(LocalCluster.DEFAULT_TIMEOUT)
        .ignoreExceptions()
        .until(() -> fetchEndOffsets(topic).size() == partitionCount);
  }

  /** Deletes a topic, and waits until the broker no longer lists it. */
  public void deleteTopic(String topic) {
    join(admin.deleteTopics(List.of(topic)).all());
    await()
        .atMost(LocalCluster.DEFAULT_TIMEOUT)
        .until(() -> !join(admin.listTopics().names()).contains(topic));
  }

  /** Advances the start of each partition to its end, as the expiry of all records does. */
  public void deleteRecords(String topic) {
    Map<TopicPartition, RecordsToDelete> request = new HashMap<>();
    fetchEndOffsets(topic)
        .forEach(
            (partition, offset) -> request.put(partition, RecordsToDelete.beforeOffset(offset)));
    join(admin.deleteRecords(request).all());
  }

  public KafkaProducer<String, byte[]> createProducer(Map<String, String> settings) {
    return new KafkaProducer<>(
        createClientConfig(settings), new StringSerializer(), new ByteArraySerializer());
  }

  public Map<TopicPartition, Long> fetchEndOffsets(String topic) {
    Map<TopicPartition, OffsetSpec> request =
        join(admin.describeTopics(List.of(topic)).allTopicNames()).values().stream()
            .flatMap(description -> description.partitions().stream())
            .collect(
                toMap(it -> new TopicPartition(topic, it.partition()), _ -> OffsetSpec.latest()));
    return join(admin.listOffsets(request).all()).entrySet().stream()
        .collect(toMap(Map.Entry::getKey, entry -> entry.getValue().offset()));
  }

  public Map<TopicPartition, Long> fetchCommittedOffsets(String connector) {
    return fetchCommits(connector).entrySet().stream()
        .collect(toMap(Map.Entry::getKey, entry -> entry.getValue().offset()));
  }

  /** Returns the committed offsets with their metadata. */
  public Map<TopicPartition, OffsetAndMetadata> fetchCommits(String connector) {
    return join(
        admin.listConsumerGroupOffsets(getGroup(connector)).partitionsToOffsetAndMetadata());
  }

  /** Sets an offset as an operator does, without metadata. The connector must not run. */
  public void setCommittedOffset(String connector, TopicPartition partition, long offset) {
    var offsets = Map.of(partition, new OffsetAndMetadata(offset));
    join(admin.alterConsumerGroupOffsets(getGroup(connector), offsets).all());
  }

  /** Waits until the connector has committed at least {@code offsets}. */
  public void waitUntilCommitted(String connector, Map<TopicPartition, Long> offsets) {
    await("committed offsets reach " + offsets)
        .atMost(LocalCluster.DEFAULT_TIMEOUT)
        .failFast(process::checkAlive)
        .until(
            () -> fetchCommittedOffsets(connector),
            committed ->
                offsets.entrySet().stream()
                    .allMatch(it -> committed.getOrDefault(it.getKey(), 0L) >= it.getValue()));
  }

  /** Returns the sorted topic partitions of each of the connector's tasks. */
  public List<List<Integer>> fetchAssignments(String connector) {
    return join(admin.describeConsumerGroups(List.of(getGroup(connector))).all()).values().stream()
        .flatMap(group -> group.members().stream())
        .map(member -> member.assignment().topicPartitions())
        .map(partitions -> partitions.stream().map(TopicPartition::partition).sorted().toList())
        .toList();
  }

  /** Passes every record that the topic has now to {@code visitor}. */
  public void readTopic(String topic, Consumer<ConsumerRecord<String, byte[]>> visitor) {
    Map<TopicPartition, Long> endOffsets = fetchEndOffsets(topic);
    try (var consumer =
        new KafkaConsumer<>(
            createClientConfig(
                Map.of("auto.offset.reset", "earliest", "max.poll.records", "100000")),
            new StringDeserializer(),
            new ByteArrayDeserializer())) {
      consumer.assign(endOffsets.keySet());
      await()
          .atMost(LocalCluster.DEFAULT_TIMEOUT)
          .pollInSameThread()
          .until(
              () -> {
                consumer.poll(Duration.ofSeconds(1)).forEach(visitor);
                return endOffsets.entrySet().stream()
                    .allMatch(end -> consumer.position(end.getKey()) >= end.getValue());
              });
    }
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
    process.killProcess();
  }

  private Map<String, Object> createClientConfig(Map<String, String> settings) {
    Map<String, Object> config = new HashMap<>(settings);
    config.put("bootstrap.servers", address);
    return config;
  }

  private static String getGroup(String connector) {
    return "connect-" + connector;
  }

  private static <T> T join(KafkaFuture<T> future) {
    return future.toCompletionStage().toCompletableFuture().join();
  }
}
