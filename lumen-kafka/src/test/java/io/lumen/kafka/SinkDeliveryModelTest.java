package io.lumen.kafka;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.kafka.FakeSinkClient.Write;
import io.lumen.protocol.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkRecord;

/**
 * A task under random faults of Connect, Kafka and Lumen. Invariants: a committed offset passes no
 * record that is neither stored, filtered, a dead letter, nor given up by the operator after a
 * failure that named it; and no record is both stored and a dead letter.
 */
class SinkDeliveryModelTest {
  @Property(seed = "1", tries = 100, shrinking = ShrinkingMode.OFF)
  void commitsOnlyFinishedRecordsAndStoresNoDeadLetter(@ForAll long seed) {
    new Model(seed, false).runFaults();
  }

  /** An offset may refer to the log before an election, so only the last one is checked. */
  @Property(seed = "1", tries = 100, shrinking = ShrinkingMode.OFF)
  void skipsNoRecordAfterUncleanElections(@ForAll long seed) {
    new Model(seed, true).runFaults();
  }

  /** The records at one offset of both partitions. Their IDs are {@code firstId + partition}. */
  private record Entry(int firstId, long timestamp, long generation, boolean isFiltered) {}

  /**
   * The log's start is odd, and other boundaries are even. So no log of an unclean election starts
   * exactly at an offset of the old log, which no consumer can tell from a clean election.
   */
  private static final class Model {
    private static final List<TopicPartition> PARTITIONS =
        List.of(new TopicPartition("readings", 0), new TopicPartition("readings", 1));
    private static final Pattern EXPIRED_RANGE =
        Pattern.compile("partition=readings-(\\d), firstOffset=(\\d+), lastOffset=(\\d+)");

    private final FakeTaskContext context = new FakeTaskContext();
    private final FakeTopicCatalog catalog = new FakeTopicCatalog(context);
    private final FakeSinkClient client = new FakeSinkClient(1);
    private final List<Entry> log = new ArrayList<>();
    private final BitSet storedIds = new BitSet();
    private final BitSet rejectedIds = new BitSet();
    private final BitSet compactedIds = new BitSet();
    private final BitSet abandonedIds = new BitSet();
    private final SplittableRandom random;
    private final boolean hasUncleanElections;
    private FakeConnectTask task;
    private int nextId;
    private long nowNanos;

    Model(long seed, boolean hasUncleanElections) {
      random = new SplittableRandom(seed);
      this.hasUncleanElections = hasUncleanElections;
      client.unixMillis = 1_800_000_000_000L;
      context.startEpoch(0);
      startTask();
    }

    void runFaults() {
      for (int step = 0; step < 300; step++) {
        injectFault();
        runPoll(random.nextInt(4) == 0, random.nextInt(3) > 0);
      }
      client.isConnected = true;
      advanceClock(HOURS.toMillis(2));
      startTask();
      for (int step = 0; step < log.size() + 20; step++) {
        runPoll(true, true);
      }
      for (TopicPartition partition : PARTITIONS) {
        assertThat(catalog.committedOffsets.get(partition).offset()).isEqualTo(log.size());
        assertCommittedRecordsAreFinished(partition);
      }
    }

    private void injectFault() {
      switch (random.nextInt(60)) {
        case 0 -> startTask();
        case 1 -> {
          task.stopTask();
          if (random.nextInt(3) == 0) {
            catalog.committedOffsets.clear(); // offsets.retention.minutes
          }
          client.isConnected = random.nextBoolean();
          startTask();
        }
        case 2, 3, 4 -> movePartition(PARTITIONS.get(random.nextInt(2)));
        case 5, 6 -> expireRecords();
        case 7 -> electLeader();
        case 8 -> {
          electLeader();
          appendRecords();
          expireRecords();
        }
        case 9 -> compactRecords();
        case 10, 11 -> advanceClock(MINUTES.toMillis(20));
        case 12, 13, 14, 15 -> client.isConnected = true;
        default -> {
          if (random.nextInt(4) == 0) {
            appendRecords();
          }
        }
      }
    }

    /** Some generations are near their limit, with a timestamp that Kafka 4 accepts by default. */
    private void appendRecords() {
      boolean isFiltered = random.nextInt(3) == 0;
      for (int pairCount = random.nextInt(1, 10); pairCount > 0; pairCount--) {
        long timestamp = client.unixMillis;
        long generation = 0;
        if (random.nextInt(40) == 0) {
          timestamp += random.nextBoolean() ? 0 : random.nextLong(HOURS.toMillis(1));
          generation = timestamp + DAYS.toMillis(1) + MINUTES.toMillis(random.nextInt(-150, 150));
        }
        for (int index = 0; index < 2; index++) {
          log.add(new Entry(nextId, timestamp, generation, isFiltered));
          nextId += PARTITIONS.size();
        }
      }
    }

    private void expireRecords() {
      if (!log.isEmpty()) {
        long offset = (log.size() - 1L - random.nextInt(60)) | 1;
        catalog.earliestOffset = Math.max(catalog.earliestOffset, offset);
      }
    }

    private void compactRecords() {
      if (!log.isEmpty() && !hasUncleanElections) {
        catalog.isCompacted = true;
        int firstId = log.get(Math.max(0, log.size() - 1 - random.nextInt(10))).firstId();
        compactedIds.set(firstId, firstId + PARTITIONS.size());
      }
    }

    private void electLeader() {
      if (hasUncleanElections) {
        long endOffset = Math.max(catalog.earliestOffset + 1, log.size() - random.nextInt(30));
        log.subList((int) Math.min(endOffset & ~1, log.size()), log.size()).clear();
      }
      context.startEpoch(log.size());
    }

    private void movePartition(TopicPartition partition) {
      task.applySeeks();
      if (context.assignment.contains(partition)) {
        task.revokePartition(partition, random.nextBoolean());
      } else {
        task.assignPartition(partition);
      }
    }

    private void startTask() {
      client.writes.clear();
      var pipeline =
          new SinkPipeline(
              new SinkConfig(Map.of(SinkConfig.SEEDS, "unused:1")),
              context,
              context,
              () -> false,
              client,
              catalog,
              (record, _) -> {
                rejectedIds.set(
                    ((Long) record.headers().lastWithName("sequence").value()).intValue());
                return CompletableFuture.completedFuture(null);
              },
              () -> nowNanos,
              Duration.ZERO);
      task = new FakeConnectTask(pipeline, context, catalog);
      PARTITIONS.forEach(task::assignPartition);
    }

    private void runPoll(boolean mustCommit, boolean mustAnswerWrites) {
      advanceClock(1_000);
      if (mustAnswerWrites) {
        storeWrites();
      }
      try {
        for (TopicPartition partition : PARTITIONS) {
          pollPartition(partition);
        }
      } catch (ConnectException e) {
        task.stopTask();
        acceptLoss(e.getMessage());
        startTask();
      }
      if (mustCommit) {
        task.commitOffsets(context.assignment());
      }
      assertThat(storedIds.intersects(rejectedIds)).as("a dead letter is stored").isFalse();
      if (!hasUncleanElections) {
        PARTITIONS.forEach(this::assertCommittedRecordsAreFinished);
      }
    }

    private void pollPartition(TopicPartition partition) {
      task.applySeeks();
      if (!context.assignment.contains(partition) || context.pausedPartitions.contains(partition)) {
        task.putNothing();
        return;
      }
      long position = task.getPosition(partition);
      if (position < catalog.earliestOffset || position > log.size()) {
        position = catalog.earliestOffset; // auto.offset.reset=earliest
      }
      long endOffset = Math.min(log.size(), (position + random.nextInt(2, 12)) & ~1);
      List<SinkRecord> records = new ArrayList<>();
      for (int offset = (int) position; offset < endOffset; offset++) {
        Entry entry = log.get(offset);
        if (!entry.isFiltered() && !compactedIds.get(entry.firstId())) {
          records.add(createRecord(partition, offset, entry));
        }
      }
      task.putRecords(partition, records, endOffset);
    }

    private static SinkRecord createRecord(TopicPartition partition, int offset, Entry entry) {
      var record =
          new SinkRecord(
              partition.topic(),
              partition.partition(),
              null,
              new byte[1],
              null,
              new byte[1],
              offset,
              entry.timestamp(),
              TimestampType.CREATE_TIME);
      record.headers().addLong("sequence", entry.firstId() + partition.partition());
      record.headers().addLong("lumen-generation", entry.generation());
      return record;
    }

    private void storeWrites() {
      for (Write write : client.writes) {
        for (int index = 0; index < write.records().size(); index++) {
          storedIds.set((int) write.records().getSequence(index));
        }
        write.outcomes().complete(Collections.nCopies(write.records().size(), Outcome.SAVED));
      }
      client.writes.clear();
    }

    /** The operator gives up what the failure names, and follows its advice. */
    private void acceptLoss(String message) {
      if (message.contains("cleanup.policy")) {
        abandonedIds.or(compactedIds);
        catalog.isCompacted = false;
        return;
      }
      List<MatchResult> ranges = EXPIRED_RANGE.matcher(message).results().toList();
      assertThat(ranges).as(message).isNotEmpty();
      for (MatchResult range : ranges) {
        int partition = Integer.parseInt(range.group(1));
        int endOffset = Integer.parseInt(range.group(3)) + 1;
        // The message says that an unclean election can have reused earlier offsets.
        log.subList(hasUncleanElections ? 0 : Integer.parseInt(range.group(2)), endOffset)
            .forEach(entry -> abandonedIds.set(entry.firstId() + partition));
        catalog.committedOffsets.put(PARTITIONS.get(partition), new OffsetAndMetadata(endOffset));
      }
    }

    private void assertCommittedRecordsAreFinished(TopicPartition partition) {
      OffsetAndMetadata committed = catalog.committedOffsets.get(partition);
      int endOffset = committed == null ? 0 : (int) committed.offset();
      assertThat(
              log.subList(0, endOffset).stream()
                  .filter(
                      it -> !it.isFiltered() && !isFinished(it.firstId() + partition.partition()))
                  .findFirst())
          .as("an unfinished record below %s of %s", committed, partition)
          .isEmpty();
    }

    private boolean isFinished(int id) {
      return storedIds.get(id) || rejectedIds.get(id) || abandonedIds.get(id);
    }

    private void advanceClock(long millis) {
      nowNanos += MILLISECONDS.toNanos(millis);
      client.unixMillis += millis;
    }
  }
}
