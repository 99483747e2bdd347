package io.lumen.kafka;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.entry;

import io.lumen.protocol.Outcome;
import java.time.Duration;
import java.util.HashMap;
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
  private final Map<String, String> settings = new HashMap<>(Map.of(SinkConfig.SEEDS, "unused:1"));
  private SinkPipeline pipeline;
  private long nowNanos;
  private boolean hasConversionFailed;

  @BeforeEach
  void startPipeline() {
    var config = new SinkConfig(settings);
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
    catalog.committedOffsets.put(FIRST, new OffsetAndMetadata(7));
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

    assertThat(context.seekOffsets).containsExactly(entry(FIRST, expectedOffset));
    assertThat(context.pausedPartitions).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"0, 100", "120, 120"})
  void restartedTaskValidatesNoOffsetBeyondItsLastRecord(long earliestOffset, long expectedOffset) {
    context.startEpoch(0);
    pollNothing();
    storeRecord(FIRST, 99);
    commitFilteredRecords(FIRST, 150);
    catalog.earliestOffset = earliestOffset;

    startPipeline();

    for (int poll = 0; poll < 2; poll++) {
      pollNothing();
      assertThat(context.seekOffsets).containsExactly(entry(FIRST, expectedOffset));
    }
  }

  @Test
  void topicThatIsRecreatedDuringAStartIsReadFromItsStart() {
    context.startEpoch(0);
    pollNothing();
    storeRecord(FIRST, 99);
    commitOffset(FIRST, 100);
    startPipeline();
    pollNothing();

    catalog.topicId = new Uuid(2, 2);
    commitOffset(FIRST, 100);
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
    electLeader(150);
    storeRecord(FIRST, 169);
    commitOffset(FIRST, 170);

    context.epochsByOffset.tailMap(100L).clear();
    context.startEpoch(firstLogEndOffset);
    startPipeline();

    assertSeeksTo(expectedOffset);
  }

  @Test
  void runningTaskRewindsAfterALostEpochOfOnlyFilteredRecords() {
    context.startEpoch(0);
    pollNothing();
    storeRecord(FIRST, 99);
    commitOffset(FIRST, 100);
    electLeader(100);
    commitFilteredRecords(FIRST, 150);

    context.epochsByOffset.remove(100L);
    context.startEpoch(200);
    storeRecord(FIRST, 199);
    commitOffset(FIRST, 200);

    assertSeeksTo(100);
  }

  @Test
  void logWithoutAnyRememberedEpochIsReadFromItsStart() {
    context.startEpoch(0);
    pollNothing();
    for (int offset = 100; offset <= 100 + EpochHistory.MAX_EPOCH_COUNT; offset++) {
      electLeader(offset);
      storeRecord(FIRST, offset);
      commitOffset(FIRST, offset + 1);
    }

    context.epochsByOffset.tailMap(100L).clear();
    context.startEpoch(200);
    startPipeline();
    assertSeeksTo(0);

    catalog.earliestOffset = 7;
    assertStartFails("firstOffset=0, lastOffset=6");
  }

  /** Kafka replaces an epoch without records, as between a broker's restart and its reelection. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 2 * EpochHistory.MAX_EPOCH_COUNT})
  void cleanElectionsReplayOnlyTheUncommittedRecords(int electionCount) {
    storeTwoEpochs();
    storeRecord(FIRST, 150);

    for (int index = 0; index < electionCount; index++) {
      context.startEpoch(151);
      assertThat(commitOffset(FIRST, 151).get(FIRST).offset()).isEqualTo(150);
      assertSeeksTo(150);
    }

    storeRecord(FIRST, 150);
    assertThat(commitOffset(FIRST, 151).get(FIRST).offset()).isEqualTo(151);
  }

  /** The consumer has prefetched them, or still fetches from the deposed leader. */
  @Test
  void recordsOfTheDeposedLeadersLogAreNotCommitted() {
    storeTwoEpochs();
    electLeader(160);

    int leaderEpoch = context.epochsByOffset.remove(160L);
    pollRecord(FIRST, 170);
    context.epochsByOffset.put(160L, leaderEpoch);
    client.writes.removeLast().outcomes().complete(List.of(Outcome.SAVED));

    assertThat(commitOffset(FIRST, 171).get(FIRST).offset()).isEqualTo(150);
    assertSeeksTo(150);
  }

  @Test
  void offsetAdvancesOnlyOnceALeaderConfirmsItsEpoch() {
    storeTwoEpochs();
    storeRecord(FIRST, 150);
    catalog.leaderlessPartitions.add(FIRST);
    assertThat(commitOffset(FIRST, 151).get(FIRST).offset()).isEqualTo(150);

    catalog.leaderlessPartitions.clear();

    assertThat(commitOffset(FIRST, 151).get(FIRST).offset()).isEqualTo(151);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leaderlessPartitionStopsNoOther(boolean hasCommittedFilteredRecords) {
    context.assignment.add(SECOND);
    if (hasCommittedFilteredRecords) {
      pollNothing();
      pollNothing();
      commitFilteredRecords(SECOND, 10);
    }
    catalog.leaderlessPartitions.add(SECOND);

    startPipeline();
    pollNothing();

    assertThat(context.pausedPartitions).isEmpty();
    assertThat(context.seekOffsets).containsEntry(SECOND, hasCommittedFilteredRecords ? 10L : 0L);
    storeRecord(FIRST, 0);
    assertThat(commitOffset(FIRST, 1).get(FIRST).offset()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void expiryOfCommittedFilteredRecordsKeepsTheOffset(boolean hasLeader) {
    context.startEpoch(0);
    pollNothing();
    storeRecord(FIRST, 9);
    commitFilteredRecords(FIRST, 1000);
    catalog.earliestOffset = 1000;
    if (!hasLeader) {
      catalog.leaderlessPartitions.add(FIRST);
    }

    startPipeline();
    assertSeeksTo(1000);
    assertThat(commitOffset(FIRST, 1000).get(FIRST).offset()).isEqualTo(1000);

    catalog.leaderlessPartitions.clear();
    startPipeline();
    assertSeeksTo(1000);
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
    catalog.committedOffsets.put(FIRST, new OffsetAndMetadata(7));
    pollNothing();
    pollNothing();
    commitFilteredRecords(FIRST, 350);

    context.startEpoch(50);
    startPipeline();

    assertSeeksTo(7);
  }

  /** The second case is a clean election, which removes the empty epoch of the assignment. */
  @ParameterizedTest
  @CsvSource({"0, 50, 50", "340, 340, 340", "340, 50, 50", "300, 320, 320"})
  void offsetWithoutAnEpochIsCommittedWithOneAtItsAssignment(
      long epochStartOffset, long nextEpochStartOffset, long expectedOffset) {
    context.startEpoch(0);
    context.startEpoch(epochStartOffset);
    catalog.committedOffsets.put(FIRST, new OffsetAndMetadata(340));
    assertSeeksTo(340);
    assertThat(context.isCommitRequested).isTrue();
    commitOffset(FIRST, 340);

    context.startEpoch(nextEpochStartOffset);
    startPipeline();

    assertSeeksTo(expectedOffset);
  }

  @Test
  void offsetOfThePreviousReleaseKeepsItsEpochs() {
    context.startEpoch(0);
    context.startEpoch(50);
    String metadata =
        "lumen.cluster=%016x topic=%s epochs=-1:7,0:100".formatted(1, catalog.topicId);
    catalog.committedOffsets.put(FIRST, new OffsetAndMetadata(100, metadata));

    assertSeeksTo(50);
  }

  @Test
  void recordsThatExpireWhileTheTaskIsStoppedFailEveryStartUntilARewind() {
    storeTwoEpochs();
    catalog.earliestOffset = 200;

    for (int start = 0; start < 2; start++) {
      startPipeline();
      assertThatThrownBy(this::pollNothing)
          .hasMessageContainingAll(
              "partition=readings-0, firstOffset=150, lastOffset=199",
              "rewind",
              "lumen.skip.expired=true");
      assertThat(commitOffset(FIRST, 200).get(FIRST).offset()).isEqualTo(150);
    }

    catalog.committedOffsets.put(FIRST, new OffsetAndMetadata(200));
    startPipeline();
    assertSeeksTo(200);
  }

  @Test
  void expiryOfTheGroupsOffsetsHidesNoExpiredRecord() {
    storeTwoEpochs();
    catalog.committedOffsets.clear();
    catalog.earliestOffset = 200;

    assertStartFails("firstOffset=0, lastOffset=199");
  }

  @Test
  void recordsThatExpireBeforeTheFirstConnectionFailTheTask() {
    client.isConnected = false;
    pollNothing();
    catalog.earliestOffset = 100;

    client.isConnected = true;

    assertThatThrownBy(this::pollNothing).hasMessageContaining("firstOffset=0, lastOffset=99");
  }

  /** Kafka's epoch cache begins at the log's start, so it hides an earlier divergence. */
  @ParameterizedTest
  @CsvSource({"149, 110", "149, 120", "99, 110", "99, 120"})
  void expiryOfTheRecordsOfAnUncleanElectionFailsTheTask(long lastOffset, long epochStartOffset) {
    context.startEpoch(0);
    pollNothing();
    storeRecord(FIRST, lastOffset);
    commitFilteredRecords(FIRST, 150);

    context.startEpoch(epochStartOffset);
    catalog.earliestOffset = 120;

    assertStartFails("lastOffset=119");
  }

  /**
   * A limit: the election at 150 is clean, and the one at 120 has lost the new records 120 to 149.
   * The brokers give the same answers, because the log starts exactly at the committed offset.
   */
  @ParameterizedTest
  @ValueSource(longs = {150, 120})
  void expiryUpToTheCommittedOffsetHidesAnUncleanElection(long epochStartOffset) {
    storeTwoEpochs();
    context.startEpoch(epochStartOffset);
    catalog.earliestOffset = 150;

    startPipeline();

    assertSeeksTo(150);
    assertThat(pipeline.getMetrics().getExpiredTotal()).isZero();
  }

  @Test
  void expiryAfterALostEpochOfOnlyFilteredRecordsFailsTheTask() {
    storeTwoEpochs();
    electLeader(150);
    commitFilteredRecords(FIRST, 200);

    context.epochsByOffset.remove(150L);
    context.startEpoch(250);
    catalog.earliestOffset = 170;

    assertStartFails("lastOffset=169");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void expiryOfFilteredRecordsAfterCleanElectionsIsNoLoss(int electionCount) {
    storeTwoEpochs();
    electLeader(150);
    commitFilteredRecords(FIRST, 200);
    for (int index = 0; index < electionCount; index++) {
      electLeader(200);
      commitOffset(FIRST, 200);
    }
    catalog.earliestOffset = 170;

    startPipeline();
    assertSeeksTo(170);

    commitFilteredRecords(FIRST, 200);
    context.startEpoch(200);
    startPipeline();
    assertSeeksTo(170);
  }

  /** After a wakeup, Connect would commit its last offset of the revoked partition again. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stoppingTaskCommitsItsPartitionsAndNoRevokedOne(boolean hasWakeup) {
    var task = new FakeConnectTask(pipeline, context, catalog);
    task.assignPartition(FIRST);
    task.assignPartition(SECOND);
    task.putNothing();
    task.applySeeks();
    task.revokePartition(SECOND, hasWakeup);
    var nextOwnersOffset = new OffsetAndMetadata(500);
    catalog.committedOffsets.put(SECOND, nextOwnersOffset);
    task.putNothing();
    task.putRecords(FIRST, List.of(createRecord(FIRST, 0)), 1);
    client.writes.removeLast().outcomes().complete(List.of(Outcome.SAVED));
    task.putNothing();

    task.stopTask();

    assertThat(catalog.committedOffsets.get(FIRST).offset()).isEqualTo(1);
    assertThat(catalog.committedOffsets).containsEntry(SECOND, nextOwnersOffset);
  }

  /**
   * An open bug: this test fails once the start continues. Release 0.4.0 recorded no epoch for the
   * aborted offsets 10 to 13, so an unclean election at offset 10 would give the same answers.
   */
  @Test
  void offsetOfThePreviousReleaseReportsExpiredAbortedRecordsAfterACleanElection() {
    context.startEpoch(0);
    context.startEpoch(10);
    String metadata =
        "lumen.cluster=%016x topic=%s epochs=0:10 next=14".formatted(1, catalog.topicId);
    catalog.committedOffsets.put(FIRST, new OffsetAndMetadata(10, metadata));
    catalog.earliestOffset = 12;

    assertStartFails("firstOffset=0, lastOffset=11");
  }

  /** An open bug: this test fails once the task reports the offsets 0 to 4 as removed. */
  @Test
  void offsetsThatAnEarlierCompactionRemovedAreCommitted() {
    pollNothing();
    storeRecord(FIRST, 5);

    assertThat(commitOffset(FIRST, 6).get(FIRST).offset()).isEqualTo(6);
  }

  @Test
  void taskOnACompactedTopicFailsAlthoughEveryNewRecordWaitsForTheClock() {
    pollNothing();
    catalog.isCompacted = true;

    assertThatThrownBy(
            () -> {
              for (int offset = 0; offset < 60; offset++) {
                pollEarlyRecordUnlessPaused(offset);
                if (offset == 10) {
                  commitOffset(FIRST, offset + 1);
                }
              }
            })
        .hasMessageContaining("cleanup.policy");

    assertThat(pipeline.getMetrics().getSavedTotal()).isGreaterThanOrEqualTo(11);
  }

  /** Stores all writes, advances the clocks by 1 s, and polls a record that waits for 30 s. */
  private void pollEarlyRecordUnlessPaused(long offset) {
    client.writes.forEach(write -> write.outcomes().complete(List.of(Outcome.SAVED)));
    client.writes.clear();
    client.unixMillis += 1_000;
    pollNothing();
    if (context.pausedPartitions.isEmpty()) {
      SinkRecord record = createRecord(FIRST, offset);
      record.headers().addLong("lumen-generation", client.unixMillis + DAYS.toMillis(1) + 30_000);
      pipeline.putRecords(List.of(record));
    }
  }

  @ParameterizedTest
  @CsvSource({"true, cleanup.policy=delete", "false, DescribeConfigs"})
  void topicThatMayBeCompactedFailsTheStartUnlessTheSettingAcceptsIt(
      boolean isDescribeConfigsAllowed, String expectedRemedy) {
    catalog.isCompacted = true;
    catalog.isDescribeConfigsAllowed = isDescribeConfigsAllowed;
    assertThatThrownBy(this::pollNothing)
        .hasMessageContainingAll("readings", expectedRemedy, "lumen.skip.compacted=true");

    settings.put(SinkConfig.SKIP_COMPACTED, "true");
    startPipeline();
    pollNothing();
    storeRecord(FIRST, 5);

    assertThat(commitOffset(FIRST, 6).get(FIRST).offset()).isEqualTo(6);
  }

  @Test
  void runningTaskStoresItsBufferedRecordsAndThenFailsIfTheTopicBecomesCompacted() {
    pollNothing();
    catalog.isCompacted = true;
    pollRecord(FIRST, 5);

    assertThat(commitOffset(FIRST, 6)).isEmpty();
    pollNothing();
    assertThat(context.pausedPartitions).containsExactly(FIRST);

    client.writes.removeLast().outcomes().complete(List.of(Outcome.SAVED));
    assertThatThrownBy(this::pollNothing).hasMessageContaining("cleanup.policy");
    catalog.isCompacted = false;
    assertThat(commitOffset(FIRST, 6)).isEmpty();
  }

  @Test
  void runningTaskStoresItsBufferedRecordsAndThenFailsIfTheConsumerSkipsExpiredOnes() {
    storeTwoEpochs();
    pollRecord(FIRST, 150);
    catalog.earliestOffset = 200;

    pollRecord(FIRST, 200);
    pollNothing();
    assertThat(context.pausedPartitions).containsExactly(FIRST);
    assertThat(commitOffset(FIRST, 201).get(FIRST).offset()).isEqualTo(150);

    client.writes.forEach(write -> write.outcomes().complete(List.of(Outcome.SAVED)));
    assertThatThrownBy(this::pollNothing).hasMessageContaining("lastOffset=199");
    assertThat(pipeline.getMetrics())
        .extracting("savedTotal", "expiredTotal")
        .containsExactly(4L, 50L);
  }

  @Test
  void settingSkipsExpiredRecordsAndCountsThemOnce() {
    settings.put(SinkConfig.SKIP_EXPIRED, "true");
    startPipeline();
    storeTwoEpochs();
    catalog.earliestOffset = 200;

    commitOffset(FIRST, 150);
    assertSeeksTo(200);
    commitOffset(FIRST, 150); // Connect has not applied the seek yet.
    electLeader(200);
    storeRecord(FIRST, 200);

    assertThat(commitOffset(FIRST, 201).get(FIRST).offset()).isEqualTo(201);
    assertThat(pipeline.getMetrics().getExpiredTotal()).isEqualTo(50);
  }

  /** The consumer's position passes the marker, but Connect's consumed offset does not. */
  @Test
  void expiryOfATransactionMarkerIsNoLoss() {
    storeTwoEpochs();
    context.positions.put(FIRST, 151L);
    pollNothing();

    catalog.earliestOffset = 151;
    assertThat(commitOffset(FIRST, 150).get(FIRST).offset()).isEqualTo(150);
    startPipeline();

    assertSeeksTo(151);
    assertThat(pipeline.getMetrics().getExpiredTotal()).isZero();
  }

  @Test
  void expiryOfCompactedOffsetsBeforeTheirCommitIsNoLoss() {
    storeTwoEpochs();
    storeRecord(FIRST, 500);

    catalog.earliestOffset = 501;

    assertThat(commitOffset(FIRST, 501).get(FIRST).offset()).isEqualTo(501);
  }

  @Test
  void consecutiveRecordsNeedNoRequestBeforeTheirCommitAndMayExpire() {
    storeTwoEpochs();
    catalog.logStateRequestCount = 0;
    storeRecord(FIRST, 150);
    storeRecord(FIRST, 151);
    assertThat(catalog.logStateRequestCount).isZero();

    catalog.earliestOffset = 152;

    assertThat(commitOffset(FIRST, 152).get(FIRST).offset()).isEqualTo(152);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void missingOrOperatorsOffsetBelowTheLogStartFailsTheTask(boolean hasOffset, boolean hasLeader) {
    catalog.earliestOffset = 7;
    if (hasOffset) {
      catalog.committedOffsets.put(FIRST, new OffsetAndMetadata(0));
    }
    if (!hasLeader) {
      catalog.leaderlessPartitions.add(FIRST);
      pollNothing();
      commitOffset(FIRST, 7);
      catalog.leaderlessPartitions.clear();
      commitOffset(FIRST, 7);
    }

    assertThatThrownBy(this::pollNothing)
        .hasMessageContainingAll("firstOffset=0, lastOffset=6", "--to-earliest");
    assertThat(commitOffset(FIRST, 7).get(FIRST).offset()).isZero();
  }

  @Test
  void partitionThatARecreatedTopicLacksStopsNoOther() {
    context.assignment.add(SECOND);
    catalog.partitionCount = 1;
    catalog.committedOffsets.put(FIRST, new OffsetAndMetadata(7));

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
    commitOffset(FIRST, 100);
    electLeader(100);
    storeRecord(FIRST, 149);
    assertThat(commitOffset(FIRST, 150).get(FIRST).offset()).isEqualTo(150);
    context.seekOffsets.clear();
  }

  /** Starts an epoch at {@code offset}, and lets the task notice that. */
  private void electLeader(long offset) {
    context.startEpoch(offset);
    commitOffset(FIRST, offset);
    pollNothing();
    context.seekOffsets.clear();
  }

  private void commitFilteredRecords(TopicPartition partition, long endOffset) {
    context.positions.put(partition, endOffset);
    pollNothing();
    assertThat(commitOffset(partition, endOffset).get(partition).offset()).isEqualTo(endOffset);
  }

  private void assertStartFails(String expectedMessage) {
    startPipeline();
    assertThatThrownBy(this::pollNothing).hasMessageContaining(expectedMessage);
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
    pipeline.putRecords(List.of(createRecord(partition, offset)));
  }

  private static SinkRecord createRecord(TopicPartition partition, long offset) {
    var record =
        new SinkRecord(
            partition.topic(), partition.partition(), null, new byte[1], null, new byte[1], offset);
    record.headers().addLong("sequence", offset);
    return record;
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
