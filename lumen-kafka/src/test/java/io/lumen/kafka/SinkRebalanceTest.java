package io.lumen.kafka;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.entry;

import io.lumen.protocol.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Where a task starts to read, with the call sequences of Connect's interrupted rebalances. */
class SinkRebalanceTest {
  private static final TopicPartition FIRST = new TopicPartition("readings", 0);
  private static final TopicPartition SECOND = new TopicPartition("readings", 1);

  private final FakeTaskContext context = new FakeTaskContext();
  private final FakeSinkClient client = new FakeSinkClient(1);
  private final FakeTopicCatalog catalog = new FakeTopicCatalog(context);
  private SinkPipeline pipeline;
  private long nowNanos;
  private boolean hasConversionFailed;

  @BeforeEach
  void startPipeline() {
    var config = new SinkConfig(Map.of(SinkConfig.SEEDS, "unused:1"));
    pipeline =
        new SinkPipeline(
            config,
            context,
            context,
            () -> hasConversionFailed,
            client,
            catalog,
            null,
            () -> nowNanos,
            Duration.ZERO);
    context.assignment.add(FIRST);
    pipeline.resetPartitions(List.of(FIRST));
  }

  /** Connect drops the first poll that returns after a wakeup in a revocation. */
  @Test
  void retainedAndAddedPartitionsArePausedUntilThePollOfARebalanceHasEnded() {
    context.assignment.add(SECOND);
    pollNothing();
    assertThat(context.pausedPartitions).isEmpty();

    pipeline.resetPartitions(List.of(SECOND));
    assertThat(context.pausedPartitions).containsExactlyInAnyOrder(FIRST, SECOND);

    pollNothing();
    assertThat(context.pausedPartitions).isEmpty();
  }

  @Test
  void partitionThatConnectNeverOpenedStartsAtItsCommittedOffset() {
    pollNothing();
    context.assignment.add(SECOND);
    catalog.committedOffsets.put(SECOND, new OffsetAndMetadata(10));

    pollRecord(SECOND, 510);

    assertThat(context.seekOffsets).containsEntry(SECOND, 10L);
    assertThat(commitOffset(SECOND, 511).get(SECOND).offset()).isEqualTo(10);
    storeRecord(SECOND, 10);
    assertThat(commitOffset(SECOND, 11).get(SECOND).offset()).isEqualTo(11);
  }

  @Test
  void consumesAndCommitsNothingUntilTheBrokersSupplyTheStartOffset() {
    catalog.isAvailable = false;
    catalog.earliestOffset = 7;
    pollNothing();
    assertThat(context.pausedPartitions).containsExactly(FIRST);

    catalog.isAvailable = true;
    assertThat(commitOffset(FIRST, 100)).isEmpty();
    pollNothing();
    assertThat(context.seekOffsets).containsExactly(entry(FIRST, 7L));
    assertThat(context.pausedPartitions).isEmpty();
  }

  @Test
  void commitsNothingUnlessTheTopicIdIsConfirmed() {
    pollNothing();
    storeRecord(FIRST, 0);

    catalog.isAvailable = false;

    assertThat(commitOffset(FIRST, 1)).isEmpty();
  }

  @Test
  void recreatedTopicIsReadFromItsStartAlthoughTheOldOffsetWasCommittedToIt() {
    pollNothing();
    storeRecord(FIRST, 299);
    commitOffset(FIRST, 300);
    context.seekOffsets.clear();

    catalog.topicId = new Uuid(2, 2);
    storeRecord(FIRST, 300);

    assertThat(commitOffset(FIRST, 301)).isEmpty();
    pollNothing();
    assertThat(context.seekOffsets).containsExactly(entry(FIRST, 0L));
  }

  @Test
  void restartedTaskContinuesOnlyInTheClusterOfItsOffsets() {
    client.clusterId = -5;
    pollNothing();
    storeRecord(FIRST, 0);
    commitOffset(FIRST, 1);

    startPipeline();
    pollNothing();
    assertThat(context.seekOffsets).containsExactly(entry(FIRST, 1L));

    client.clusterId = 6;
    startPipeline();
    assertThatThrownBy(this::pollNothing).hasMessageContainingAll("readings-0", "rewind");
  }

  @ParameterizedTest
  @CsvSource({"100, 100", "250, 200"})
  void restartedTaskContinuesWhereTheLogWasTruncated(long epochStartOffset, long expectedOffset) {
    context.startEpoch(0);
    pollNothing();
    storeRecord(FIRST, 199);
    commitOffset(FIRST, 200);
    context.startEpoch(epochStartOffset);

    // A task that consumes nothing commits the same epoch again.
    startPipeline();
    pollNothing();
    commitOffset(FIRST, 200);
    startPipeline();
    pollNothing();
    assertThat(context.pausedPartitions).containsExactly(FIRST);
    pollNothing();

    assertThat(context.seekOffsets).containsExactly(entry(FIRST, expectedOffset));
    assertThat(context.pausedPartitions).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"0, 100", "120, 120"})
  void restartedTaskValidatesNoOffsetBeyondItsLastRecord(long earliestOffset, long expectedOffset) {
    context.startEpoch(0);
    pollNothing();
    storeRecord(FIRST, 99);
    context.startEpoch(100);
    assertThat(commitOffset(FIRST, 150).get(FIRST).offset()).isEqualTo(150);
    catalog.earliestOffset = earliestOffset;

    startPipeline();

    for (int poll = 0; poll < 2; poll++) {
      pollNothing();
      assertThat(context.seekOffsets).containsExactly(entry(FIRST, expectedOffset));
    }
  }

  @Test
  void recreatedTopicGetsNoSeekWithTheOldEpoch() {
    context.startEpoch(0);
    pollNothing();
    storeRecord(FIRST, 99);
    commitOffset(FIRST, 100);
    startPipeline();
    pollNothing();

    catalog.topicId = new Uuid(2, 2);
    pollNothing();

    assertThat(context.seekOffsets).containsExactly(entry(FIRST, 0L));
    assertThat(context.pausedPartitions).isEmpty();
  }

  /** The first leader's log ends before, at or after the position, or has the next record. */
  @ParameterizedTest
  @CsvSource({"120, false", "150, false", "200, false", "200, true"})
  void runningTaskRewindsAfterASecondUncleanElection(long firstLogEndOffset, boolean hasRecord) {
    storeTwoEpochs();

    context.epochsByOffset.remove(100L);
    context.startEpoch(firstLogEndOffset);
    if (hasRecord) {
      storeRecord(FIRST, 150);
    }
    commitOffset(FIRST, hasRecord ? 151 : 150);

    assertSeeksTo(100);
    assertThat(commitOffset(FIRST, 100).get(FIRST).offset()).isEqualTo(100);
  }

  @ParameterizedTest
  @CsvSource({"120, 100", "200, 100", "50, 50"})
  void restartedTaskRewindsPastEveryLostEpoch(long firstLogEndOffset, long expectedOffset) {
    storeTwoEpochs();
    context.startEpoch(150);
    storeRecord(FIRST, 169);
    commitOffset(FIRST, 170);

    context.epochsByOffset.tailMap(100L).clear();
    context.startEpoch(firstLogEndOffset);
    startPipeline();

    assertSeeksTo(expectedOffset);
  }

  /** Expected to fail: the task cannot distinguish that epoch from one without records. */
  @Test
  void runningTaskMissesALostEpochOfOnlyFilteredRecords() {
    context.startEpoch(0);
    pollNothing();
    storeRecord(FIRST, 99);
    context.startEpoch(100);
    commitOffset(FIRST, 150);

    context.epochsByOffset.remove(100L);
    context.startEpoch(200);
    storeRecord(FIRST, 199);
    context.seekOffsets.clear();
    commitOffset(FIRST, 200);

    assertThatThrownBy(() -> assertSeeksTo(100)).hasMessageContaining("readings-0=100");
  }

  @Test
  void logWithoutAnyRememberedEpochIsReadFromItsStart() {
    context.startEpoch(0);
    pollNothing();
    for (int offset = 100; offset <= 100 + EpochHistory.MAX_EPOCH_COUNT; offset++) {
      context.startEpoch(offset);
      storeRecord(FIRST, offset);
      commitOffset(FIRST, offset + 1);
    }

    context.epochsByOffset.tailMap(100L).clear();
    context.startEpoch(200);
    catalog.earliestOffset = 7;
    startPipeline();

    assertSeeksTo(7);
  }

  @Test
  void cleanElectionCausesNoSeek() {
    storeTwoEpochs();
    context.startEpoch(150);
    storeRecord(FIRST, 150);

    assertThat(commitOffset(FIRST, 151).get(FIRST).offset()).isEqualTo(151);
    pollNothing();
    assertThat(context.seekOffsets).isEmpty();
  }

  /** Kafka replaces an epoch without records, as between a broker's restart and its reelection. */
  @Test
  void cleanElectionsWithAnEmptyEpochCauseNoSeek() {
    storeTwoEpochs();
    storeRecord(FIRST, 150);
    context.startEpoch(151);
    context.startEpoch(151);

    assertThat(commitOffset(FIRST, 151).get(FIRST).offset()).isEqualTo(151);
    pollNothing();
    assertThat(context.seekOffsets).isEmpty();
  }

  @Test
  void storedRecordsOfOneEpochAreCommittedWithoutALeader() {
    storeTwoEpochs();
    storeRecord(FIRST, 150);
    catalog.leaderlessPartitions.add(FIRST);

    assertThat(commitOffset(FIRST, 151).get(FIRST).offset()).isEqualTo(151);
  }

  @Test
  void partitionThatStartsWithoutALeaderIsNotReplayedAfterACleanElection() {
    storeTwoEpochs();
    catalog.leaderlessPartitions.add(FIRST);
    startPipeline();
    assertSeeksTo(150);
    context.seekOffsets.clear();

    catalog.leaderlessPartitions.clear();
    context.startEpoch(150);
    storeRecord(FIRST, 150);

    assertThat(commitOffset(FIRST, 151).get(FIRST).offset()).isEqualTo(151);
    pollNothing();
    assertThat(context.seekOffsets).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leaderlessPartitionStopsNoOther(boolean hasCommittedFilteredRecords) {
    context.assignment.add(SECOND);
    if (hasCommittedFilteredRecords) {
      pollNothing();
      pollNothing();
      assertThat(commitOffset(SECOND, 10).get(SECOND).offset()).isEqualTo(10);
    }
    catalog.leaderlessPartitions.add(SECOND);

    startPipeline();
    pollNothing();

    assertThat(context.pausedPartitions).isEmpty();
    assertThat(context.seekOffsets).containsEntry(SECOND, 0L);
    storeRecord(FIRST, 0);
    assertThat(commitOffset(FIRST, 1).get(FIRST).offset()).isEqualTo(1);
  }

  /** Expected to fail without a leader: the start offset is not checked against the log start. */
  @ParameterizedTest
  @CsvSource({"true, 1000", "false, 10"})
  void leaderlessStartCommitsAnExpiredOffset(boolean hasLeader, long expectedOffset) {
    context.startEpoch(0);
    pollNothing();
    storeRecord(FIRST, 9);
    assertThat(commitOffset(FIRST, 1000).get(FIRST).offset()).isEqualTo(1000);
    catalog.earliestOffset = 1000;
    if (!hasLeader) {
      catalog.leaderlessPartitions.add(FIRST);
    }

    startPipeline();
    assertSeeksTo(expectedOffset);
    assertThat(commitOffset(FIRST, expectedOffset).get(FIRST).offset()).isEqualTo(expectedOffset);

    catalog.leaderlessPartitions.clear();
    startPipeline();
    assertSeeksTo(expectedOffset);
  }

  @Test
  void partitionThatStartsWithoutALeaderCommitsNoProgressUntilItsEpochsAreChecked() {
    storeTwoEpochs();
    catalog.leaderlessPartitions.add(FIRST);
    startPipeline();
    assertSeeksTo(150);

    context.epochsByOffset.remove(100L);
    context.startEpoch(200);
    storeRecord(FIRST, 199);
    assertThat(commitOffset(FIRST, 200).get(FIRST).offset()).isEqualTo(150);
    catalog.leaderlessPartitions.clear();
    commitOffset(FIRST, 200);

    assertSeeksTo(100);
  }

  /** Connect commits when it closes a failed task, with the consumed offset of the old log. */
  @Test
  void taskThatFailsAfterATruncationSkipsNoRecord() {
    storeTwoEpochs();
    context.startEpoch(50);
    var recordWithoutKey = new SinkRecord(FIRST.topic(), 0, null, null, null, new byte[1], 50);
    assertThatThrownBy(() -> pipeline.putRecords(List.of(recordWithoutKey)))
        .isInstanceOf(ConnectException.class);
    commitOffset(FIRST, 150);

    startPipeline();

    assertSeeksTo(50);
  }

  @Test
  void recordThatConnectDroppedAfterAFailedConversionFailsTheTaskAndIsNotCommitted() {
    pollNothing();
    storeRecord(FIRST, 0);

    hasConversionFailed = true;

    assertThatThrownBy(() -> pollRecord(FIRST, 2)).hasMessageContaining("RetriableException");
    assertThat(commitOffset(FIRST, 3)).isEmpty();
  }

  @Test
  void restartedTaskReadsATruncatedLogAgainIfEveryRecordWasFiltered() {
    context.startEpoch(0);
    catalog.earliestOffset = 7;
    pollNothing();
    pollNothing();
    assertThat(commitOffset(FIRST, 350).get(FIRST).offset()).isEqualTo(350);

    context.startEpoch(50);
    startPipeline();

    assertSeeksTo(7);
  }

  /** Expected to fail: an offset without an epoch does not identify the log that it refers to. */
  @Test
  void offsetWithoutAnEpochMissesATruncation() {
    context.startEpoch(0);
    catalog.committedOffsets.put(FIRST, new OffsetAndMetadata(340));
    context.startEpoch(50);

    assertThatThrownBy(() -> assertSeeksTo(50)).hasMessageContaining("readings-0=340");
  }

  @Test
  void partitionThatARecreatedTopicLacksStopsNoOther() {
    context.assignment.add(SECOND);
    catalog.partitionCount = 1;
    catalog.earliestOffset = 7;

    pollNothing();

    assertThat(context.seekOffsets).containsEntry(FIRST, 7L);
    assertThat(commitOffset(SECOND, 0)).isEmpty();
    assertThat(context.pausedPartitions).isEmpty();
  }

  /** Commits the offsets below 100 with the leader epoch 0, and those below 150 with epoch 1. */
  private void storeTwoEpochs() {
    context.startEpoch(0);
    pollNothing();
    storeRecord(FIRST, 99);
    context.startEpoch(100);
    storeRecord(FIRST, 149);
    assertThat(commitOffset(FIRST, 150).get(FIRST).offset()).isEqualTo(150);
    context.seekOffsets.clear();
  }

  private void assertSeeksTo(long expectedOffset) {
    pollNothing();
    pollNothing();
    assertThat(context.seekOffsets).containsExactly(entry(FIRST, expectedOffset));
  }

  private void pollNothing() {
    nowNanos += SECONDS.toNanos(1);
    pipeline.putRecords(List.of());
  }

  private void pollRecord(TopicPartition partition, long offset) {
    var record =
        new SinkRecord(
            partition.topic(), partition.partition(), null, new byte[1], null, new byte[1], offset);
    record.headers().addLong("sequence", offset);
    pipeline.putRecords(List.of(record));
  }

  private void storeRecord(TopicPartition partition, long offset) {
    pollRecord(partition, offset);
    client.writes.removeLast().outcomes().complete(List.of(Outcome.SAVED));
    pollNothing();
  }

  private Map<TopicPartition, OffsetAndMetadata> commitOffset(
      TopicPartition partition, long consumedOffset) {
    var offsets =
        pipeline.getCommittableOffsets(Map.of(partition, new OffsetAndMetadata(consumedOffset)));
    catalog.committedOffsets.putAll(offsets);
    return offsets;
  }
}
