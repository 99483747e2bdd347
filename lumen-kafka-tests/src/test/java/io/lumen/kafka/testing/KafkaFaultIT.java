package io.lumen.kafka.testing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lumen.client.ClientOptions;
import io.lumen.client.LumenClient;
import io.lumen.client.Reading;
import io.lumen.cluster.LocalCluster;
import io.lumen.kafka.LumenPartitioner;
import io.lumen.protocol.Partitions;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BinaryOperator;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** Set the system property {@code lumen.kafka.outageSeconds} for a longer outage of two homes. */
class KafkaFaultIT extends KafkaTestBase {
  private static final Duration OUTAGE =
      Duration.ofSeconds(Long.getLong("lumen.kafka.outageSeconds", 15));
  private static final int TOPIC_PARTITION_COUNT = 8;
  private static final int TICK_MILLIS = 10;
  private static final int NEW_METERS_PER_TICK = 8;

  /** A meter's readings are this many new meters apart, so that they span the faults. */
  private static final int READING_DISTANCE = 1_000;

  /** Each meter sends these sequences and then nothing, so no later reading hides a lost one. */
  private static final int[] SEQUENCES = {1, 3, 2};

  /** Enough for gaps that a replay crosses with seeks. */
  private static final int MIXED_RECORD_COUNT = 120_000;

  private int meterCount;

  @Test
  void everyMeterEndsAtItsHighestSequenceInTheTopic() throws Exception {
    startProcesses(6, TOPIC_PARTITION_COUNT);
    Map<String, String> settings = readManualSettings("write.token");
    // The outage must fill the buffer.
    settings.put("lumen.buffer.bytes", "2000000");
    try (var producer =
            broker.createProducer(Map.of("partitioner.class", LumenPartitioner.class.getName()));
        var executor = Executors.newSingleThreadScheduledExecutor()) {
      Future<?> load =
          executor.scheduleWithFixedDelay(
              () -> sendReadings(producer), 0, TICK_MILLIS, MILLISECONDS);

      rebalanceTasks(settings, List.of(List.of(0, 1, 2), List.of(3, 4, 5), List.of(6, 7)));
      worker.killAndRestart();
      waitUntilCaughtUp();
      broker.killAndRestart();
      waitUntilCaughtUp();
      for (String name : List.of("node-0", "node-1", "node-2")) {
        cluster.killNodes(name);
        waitUntilCaughtUp();
        cluster.startNodes(name);
        cluster.waitUntilVoting(name);
      }
      rebalanceTasks(settings, List.of(List.of(0, 1, 2, 3, 4, 5, 6, 7)));
      runOutageOfTwoHomes();
      assertThat(load).isNotDone();
    }
    waitUntilCaughtUp();
    runPauseWithMixedTopicPartitions();

    assertLumenEqualsTopic();
    assertThat(broker.fetchEndOffsets("readings-rejected").values()).containsOnly(0L);
    assertThat(worker.fetchStatus(CONNECTOR).findValuesAsText("state")).doesNotContain("FAILED");
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The expected readings are read from the topic.
  private void sendReadings(Producer<String, byte[]> producer) {
    for (int count = 0; count < NEW_METERS_PER_TICK; count++) {
      meterCount++;
      for (int index = 0; index < SEQUENCES.length; index++) {
        String key = "meter:" + (meterCount - index * READING_DISTANCE);
        producer.send(createRecord(key, SEQUENCES[index], key + "#" + SEQUENCES[index]));
      }
    }
  }

  private void rebalanceTasks(Map<String, String> settings, List<List<Integer>> expected) {
    settings.put("tasks.max", Integer.toString(expected.size()));
    worker.putConnector(CONNECTOR, settings);
    await()
        .atMost(LocalCluster.DEFAULT_TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(
            () ->
                assertThat(broker.fetchAssignments(CONNECTOR))
                    .containsExactlyInAnyOrderElementsOf(expected));
    waitUntilCaughtUp();
  }

  /** Ends with a killed worker, so that only committed offsets protect the unavailable keys. */
  private void runOutageOfTwoHomes() throws Exception {
    Ring ring = fetchRing();
    List<String> killed = getHomes(ring, 0).subList(0, 2);
    cluster.killNodes(killed.toArray(String[]::new));
    Map<TopicPartition, Long> offsetsAtKill = broker.fetchEndOffsets(TOPIC);
    List<TopicPartition> unavailable =
        offsetsAtKill.keySet().stream()
            .filter(it -> getHomes(ring, it.partition()).containsAll(killed))
            .toList();
    Thread.sleep(OUTAGE);

    Map<TopicPartition, Long> availableOffsets = broker.fetchEndOffsets(TOPIC);
    availableOffsets.keySet().removeAll(unavailable);
    assertThat(availableOffsets)
        .isNotEmpty()
        .allSatisfy((key, offset) -> assertThat(offset).isGreaterThan(offsetsAtKill.get(key)));
    broker.waitUntilCommitted(CONNECTOR, availableOffsets);
    Map<TopicPartition, Long> committed = broker.fetchCommittedOffsets(CONNECTOR);
    assertThat(unavailable).isNotEmpty().allMatch(it -> committed.get(it) <= offsetsAtKill.get(it));

    worker.killAndRestart();
    cluster.startNodes();
    cluster.waitUntilVoting();
  }

  /** With Kafka's partitioner, every topic partition has keys of both replica sets. */
  @SuppressWarnings("FutureReturnValueIgnored") // The expected readings are read from the topic.
  private void runPauseWithMixedTopicPartitions() {
    Ring ring = fetchRing();
    String[] paused = getHomes(ring, 0).subList(0, 2).toArray(String[]::new);
    List<byte[]> availableKeys = new ArrayList<>();
    cluster.pauseNodes(paused);
    try (var producer = broker.createProducer(Map.of())) {
      for (int index = 0; index < MIXED_RECORD_COUNT; index++) {
        String key = "mixed:" + index;
        producer.send(createRecord(key, 1, key));
        int partition = LumenClient.computePartition(key.getBytes(UTF_8));
        if (ring.getReplicaSetIndex(partition) != ring.getReplicaSetIndex(0)) {
          availableKeys.add(key.getBytes(UTF_8));
        }
      }
    }

    assertThat(availableKeys).hasSizeGreaterThan(MIXED_RECORD_COUNT / 4);
    String seed = cluster.getNode(getHomes(ring, 0).getLast()).getAddress().toString();
    var options =
        ClientOptions.forSeeds(seed).withCredentials(cluster.getClientOptions().credentials());
    try (LumenClient client = LumenClient.connect(options)) {
      await()
          .atMost(LocalCluster.DEFAULT_TIMEOUT)
          .until(() -> client.getAll(availableKeys).stream().allMatch(Optional::isPresent));
    }
    cluster.resumeNodes(paused);
    waitUntilCaughtUp();
  }

  private static List<String> getHomes(Ring ring, int topicPartition) {
    int firstPartition = topicPartition * Partitions.COUNT / TOPIC_PARTITION_COUNT;
    return ring.getReplicaSet(firstPartition).homes().stream().map(Member::name).toList();
  }

  private void assertLumenEqualsTopic() {
    Map<String, Reading> expected = new HashMap<>();
    broker.readTopic(
        TOPIC,
        record -> {
          var sequence = new String(record.headers().lastHeader("sequence").value(), UTF_8);
          expected.merge(
              record.key(),
              new Reading(record.key(), Long.parseLong(sequence), record.value()),
              BinaryOperator.maxBy(Comparator.comparingLong(Reading::sequence)));
        });
    assertThat(expected.size()).isGreaterThan(READING_DISTANCE * SEQUENCES.length);
    System.out.printf("Comparing with the topic: meterCount=%d%n", expected.size());
    try (LumenClient client = LumenClient.connect(cluster.getClientOptions())) {
      client
          .scan()
          .forEach(it -> assertThat(it).isEqualTo(expected.remove(new String(it.key(), UTF_8))));
    }
    assertThat(expected.size()).as("meters missing from Lumen").isZero();
  }
}
