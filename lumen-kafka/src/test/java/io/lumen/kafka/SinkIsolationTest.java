package io.lumen.kafka;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lumen.kafka.FakeSinkClient.Write;
import io.lumen.protocol.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.lifecycle.BeforeTry;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One topic partition has the keys of all replica sets, as with Kafka's default partitioner. */
class SinkIsolationTest {
  private static final TopicPartition PARTITION = new TopicPartition("readings", 0);
  private static final int SET_COUNT = 5;
  private static final int POLL_RECORDS = 100;
  private static final int POLL_MILLIS = 20;
  private static final int BUFFER_BYTES = 2_000_000;
  private static final int MAX_POLL_BYTES = POLL_RECORDS * 1_000;

  /** The records of 10 s. */
  private static final int EARLY_RECORD_COUNT = 10_000 / POLL_MILLIS * POLL_RECORDS / 10;

  enum Health {
    HEALTHY,
    /** Answers one write in 200 ms. */
    SLOW,
    UNAVAILABLE,
    UNRESPONSIVE,
    /** Has full tables: it refuses the records of {@link #isNewKey}, and stores the others. */
    FULL,
    /** Stores every record, but always has an unanswered write. */
    LATE,
    TIMING_OUT,
    /** Refuses the latest {@link #EARLY_RECORD_COUNT} records, as if their times were ahead. */
    BEHIND_WRITER
  }

  private FakeTaskContext context;
  private FakeSinkClient client;
  private FakeTopicCatalog catalog;
  private SinkPipeline pipeline;
  private Health[] healthBySet;
  private Outcome refusalOutcome = Outcome.OVERLOADED;
  private int newKeyTenths = 1;

  /** The offsets that are acknowledged or in the dead letter queue. */
  private BitSet finishedOffsets;

  /** Whether a committed offset may still refer to the log before a truncation. */
  private boolean isTruncationPending;

  private IntToLongFunction generationByOffset = _ -> 0;

  private boolean isSkipExpiredEnabled;
  private int duplicateCount;
  private int endOffset;
  private int position;
  private int committedOffset;
  private long nowMillis;

  @BeforeEach
  @BeforeTry
  void startPipeline() {
    healthBySet = new Health[SET_COUNT];
    Arrays.fill(healthBySet, Health.HEALTHY);
    finishedOffsets = new BitSet();
    endOffset = 0;
    position = 0;
    committedOffset = 0;
    context = new FakeTaskContext();
    context.assignment.add(PARTITION);
    ErrantRecordReporter reporter =
        (record, cause) -> {
          finishOffset((int) record.kafkaOffset());
          return CompletableFuture.completedFuture(null);
        };
    client = new FakeSinkClient(SET_COUNT);
    catalog = new FakeTopicCatalog(context);
    var config =
        new SinkConfig(
            Map.of(
                SinkConfig.SEEDS,
                "unused:1",
                SinkConfig.BUFFER_BYTES,
                "" + BUFFER_BYTES,
                SinkConfig.SKIP_EXPIRED,
                "" + isSkipExpiredEnabled));
    pipeline =
        new SinkPipeline(
            config,
            context,
            context,
            () -> false,
            client,
            catalog,
            reporter,
            () -> MILLISECONDS.toNanos(nowMillis),
            Duration.ofNanos(1));
    pipeline.resetPartitions(List.of(PARTITION));
  }

  @ParameterizedTest
  @EnumSource(names = {"SLOW", "UNAVAILABLE", "UNRESPONSIVE"})
  void faultyReplicaSetStopsNoOtherAndCatchesUpAfterwards(Health health) {
    healthBySet[0] = health;
    for (int poll = 0; poll < 1_000; poll++) {
      endOffset += POLL_RECORDS / 2;
      runPoll();
    }

    assertThat(findFirstUnfinishedOffset(offset -> getSetIndex(offset) != 0))
        .as("the other sets are at most a second behind")
        .isGreaterThan(endOffset - 1_000 / POLL_MILLIS * POLL_RECORDS / 2);
    assertThat(pipeline.getMetrics().getDeferredTotal()).isGreaterThan(endOffset / SET_COUNT / 2);
    assertCatchesUp();
    assertThat(duplicateCount).isLessThan(endOffset / 100);
  }

  @Test
  void pausesInsteadOfSkippingWhenEveryReplicaSetIsFull() {
    Arrays.fill(healthBySet, Health.UNAVAILABLE);
    endOffset = 50_000;
    IntStream.range(0, 500).forEach(unused -> runPoll());

    assertThat(context.pausedPartitions).containsExactly(PARTITION);
    assertThat(position).isLessThan(endOffset / 10);
    assertCatchesUp();
  }

  /** With TIMEOUT, only one home stores the refused keys. */
  @ParameterizedTest
  @EnumSource(names = {"OVERLOADED", "TIMEOUT"})
  void refusedNewKeysStopNoOverwriteAndAreStoredOnceThereIsRoom(Outcome outcome) {
    refusalOutcome = outcome;
    Arrays.fill(healthBySet, Health.FULL);
    for (int poll = 0; poll < 3_000; poll++) {
      endOffset += POLL_RECORDS / 10;
      runPoll();
    }

    assertThat(findFirstUnfinishedOffset(offset -> !isNewKey(offset)))
        .as("the overwrites are at most a second behind")
        .isGreaterThan(endOffset - 1_000 / POLL_MILLIS * POLL_RECORDS / 10);
    assertCatchesUp();
  }

  @ParameterizedTest
  @EnumSource(names = {"UNAVAILABLE", "FULL"})
  void expiryOfDeferredRecordsFailsTheTaskAndIsNotCommitted(Health health) {
    healthBySet[0] = health;
    runPolls(1_000, POLL_RECORDS / 2);

    catalog.earliestOffset = endOffset / 2;

    assertThatThrownBy(this::assertCatchesUp)
        .hasMessageContaining("lastOffset=" + (endOffset / 2 - 1));
  }

  /** The task cannot fail yet, because its buffer has the last copy of some refused records. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void continuousExpiryOfRefusedKeysStopsNoOverwrite(boolean isSkipEnabled) {
    isSkipExpiredEnabled = isSkipEnabled;
    startPipeline();
    Arrays.fill(healthBySet, Health.FULL);
    runPolls(2_000, POLL_RECORDS / 2);

    for (int segment = 0; segment < 10; segment++) {
      catalog.earliestOffset += 5_000;
      if (isSkipEnabled) {
        finishedOffsets.set(0, (int) catalog.earliestOffset); // The operator has given them up.
      }
      runPolls(100, POLL_RECORDS / 2);
    }

    assertThat(findFirstUnfinishedOffset(offset -> !isNewKey(offset)))
        .as("the overwrites are at most a second behind")
        .isGreaterThan(endOffset - 1_000 / POLL_MILLIS * POLL_RECORDS / 2);
    assertThat(pipeline.getMetrics().getExpiredTotal()).isBetween(1L, 50_000L);
    if (isSkipEnabled) {
      assertCatchesUp();
    } else {
      assertThatThrownBy(this::assertCatchesUp).hasMessageContaining("lastOffset=49999");
    }
  }

  @Test
  void evictedRecordsAreStoredWhileEveryNewRecordIsRefusedAtFirst() {
    Arrays.fill(healthBySet, Health.BEHIND_WRITER);

    runPolls(6_000, POLL_RECORDS / 10);

    assertThat(pipeline.getMetrics().getDeferredTotal()).isPositive();
    assertThat(committedOffset).isGreaterThan(endOffset - 4 * EARLY_RECORD_COUNT);
    assertCatchesUp();
  }

  /** The first {@code earlyCount} records wait for 25 minutes, and the others for some seconds. */
  @ParameterizedTest
  @CsvSource({"25, 2", "25, 20", "5000, 2", "5000, 20"})
  void recordThatWaitsForTheClockDelaysNoneWithAShorterWait(int earlyCount, int waitSeconds) {
    long maxGeneration = client.unixMillis + DAYS.toMillis(1);
    generationByOffset =
        offset ->
            maxGeneration
                + (offset < earlyCount ? MINUTES.toMillis(25) : 6_000 + waitSeconds * 1_000L);
    endOffset = earlyCount;
    runPolls(6_000 / POLL_MILLIS, 0);

    endOffset += 10_000;
    runPolls(45_000 / POLL_MILLIS, 0);

    assertThat(findFirstUnfinishedOffset(offset -> offset >= earlyCount)).isEqualTo(endOffset);
    assertThat(pipeline.getMetrics().getDeferredTotal()).isPositive();
    client.unixMillis += MINUTES.toMillis(25);
    assertCatchesUp();
  }

  @Test
  void recordsThatWaitForTheClockAreStoredWhileMoreOfThemArrive() {
    long maxGeneration = client.unixMillis + DAYS.toMillis(1);
    generationByOffset =
        offset -> offset % 2 == 0 ? 0 : maxGeneration + 20_000 + offset / 10 * (long) POLL_MILLIS;

    runPolls(6_000, 10);

    assertThat(findFirstUnfinishedOffset(offset -> offset % 2 == 0))
        .as("the other records are at most a second behind")
        .isGreaterThan(endOffset - 1_000 / POLL_MILLIS * 10);
    assertThat(committedOffset).isGreaterThan(endOffset - 40_000 / POLL_MILLIS * 10);
    assertCatchesUp();
  }

  @Test
  void recordThatWaitsForTheClockDelaysNoneThatIsRefusedBriefly() {
    long maxGeneration = client.unixMillis + DAYS.toMillis(1);
    generationByOffset = offset -> offset < 25 ? maxGeneration + MINUTES.toMillis(25) : 0;
    endOffset = 25;
    runPolls(500, 0);
    Arrays.fill(healthBySet, Health.BEHIND_WRITER);
    runPolls(50, POLL_RECORDS / 2);

    Arrays.fill(healthBySet, Health.HEALTHY);
    runPolls(500, 0);

    assertThat(findFirstUnfinishedOffset(offset -> offset >= 25)).isEqualTo(endOffset);
  }

  @Test
  void taskOnACompactedTopicFailsAlthoughEveryNewRecordIsRefusedAtFirst() {
    Arrays.fill(healthBySet, Health.BEHIND_WRITER);
    runPolls(500, POLL_RECORDS / 10);
    catalog.isCompacted = true;

    assertThatThrownBy(() -> runPolls(3_000, POLL_RECORDS / 10))
        .hasMessageContaining("cleanup.policy");
  }

  @Test
  void taskThatMustFailWaitsForARefusedRecordThatItHadBuffered() {
    Arrays.fill(healthBySet, Health.FULL);
    runPolls(2, 10);
    catalog.isCompacted = true;
    runPolls(3_000, 1);
    assertThat(findFirstUnfinishedOffset(offset -> !isNewKey(offset)))
        .isGreaterThan(endOffset - 1_000 / POLL_MILLIS);

    Arrays.fill(healthBySet, Health.BEHIND_WRITER);

    assertThatThrownBy(() -> runPolls(3_000, 10)).hasMessageContaining("cleanup.policy");
    assertThat(finishedOffsets.nextClearBit(0)).isGreaterThanOrEqualTo(20);
  }

  /** Two full homes cause a prompt TIMEOUT for a new key that the third one has stored. */
  @ParameterizedTest
  @CsvSource({"OVERLOADED, 1", "OVERLOADED, 9", "TIMEOUT, 1", "TIMEOUT, 9"})
  void highRateOfRefusedKeysDelaysNoOverwrite(Outcome outcome, int tenths) {
    refusalOutcome = outcome;
    newKeyTenths = tenths;
    Arrays.fill(healthBySet, Health.FULL);

    runPolls(3_000, POLL_RECORDS / 2);

    assertThat(findFirstUnfinishedOffset(offset -> !isNewKey(offset)))
        .as("the overwrites are at most a second behind")
        .isGreaterThan(endOffset - 1_000 / POLL_MILLIS * POLL_RECORDS / 2);
    assertCatchesUp();
  }

  @Test
  void overwritesThatTimeOutBrieflyOnFullNodesAreRetried() {
    assertOverwritesAreStoredAfterStall(50);
  }

  /** With TIMEOUT, only one home stores the refused keys. */
  @ParameterizedTest
  @EnumSource(names = {"OVERLOADED", "TIMEOUT"})
  void overwritesAreStoredAfterALongStallOfFullNodes(Outcome outcome) {
    refusalOutcome = outcome;
    assertOverwritesAreStoredAfterStall(500);
    assertCatchesUp();
  }

  private void assertOverwritesAreStoredAfterStall(int stallPollCount) {
    Arrays.fill(healthBySet, Health.FULL);
    runPolls(500, POLL_RECORDS / 10);
    Arrays.fill(healthBySet, Health.TIMING_OUT);
    runPolls(stallPollCount, POLL_RECORDS / 10);
    int stallEndOffset = endOffset;

    Arrays.fill(healthBySet, Health.FULL);
    runPolls(1_000, POLL_RECORDS / 10);

    assertThat(findFirstUnfinishedOffset(offset -> !isNewKey(offset)))
        .as("the first unstored overwrite")
        .isGreaterThanOrEqualTo(stallEndOffset);
  }

  @Test
  void refusedRecordsAreStoredWhileEveryWriteIsLate() {
    Arrays.fill(healthBySet, Health.FULL);
    runPolls(1_000, POLL_RECORDS / 10);
    int refusedEndOffset = endOffset;

    Arrays.fill(healthBySet, Health.LATE);
    runPolls(1_500, POLL_RECORDS / 2);

    assertThat(committedOffset).isGreaterThanOrEqualTo(refusedEndOffset);
  }

  @Property(seed = "1", tries = 15)
  void skipsNoRecordOfALogThatIsTruncatedDuringReplays(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    context.startEpoch(0);
    for (int round = 0; round < 15; round++) {
      healthBySet[0] = round % 3 == 0 ? Health.UNAVAILABLE : Health.HEALTHY;
      runPolls(random.nextInt(round % 3 == 0 ? 500 : 60), POLL_RECORDS / 2);
      // The new leader's log grows past the old one before the next fetch.
      int offset = Math.max(0, endOffset - random.nextInt(5_000));
      context.startEpoch(offset);
      finishedOffsets.clear(offset, endOffset);
      if (context.pausedPartitions.isEmpty()) {
        applySeek();
      }
      position = Math.min(position, offset);
      isTruncationPending = true;
    }
    runPolls(1_000, 0);
    isTruncationPending = false;

    assertCatchesUp();
    assertThat(finishedOffsets.nextClearBit(0)).isEqualTo(endOffset);
  }

  private void runPolls(int pollCount, int recordsPerPoll) {
    for (int poll = 0; poll < pollCount; poll++) {
      endOffset += recordsPerPoll;
      runPoll();
    }
  }

  @Property(seed = "1", tries = 15)
  void commitsNoEvictedRecordUnderRandomFaultsRewindsAndRingChanges(@ForAll long seed) {
    runRandomFaults(
        seed, random -> random.nextInt(4) > 0 ? Health.FULL : Health.values()[random.nextInt(4)]);
  }

  @Property(seed = "1", tries = 25)
  void commitsNoUnfinishedRecordUnderRandomFaultsRewindsAndRingChanges(@ForAll long seed) {
    runRandomFaults(seed, random -> Health.values()[random.nextInt(4)]);
  }

  private void runRandomFaults(long seed, Function<SplittableRandom, Health> healthGenerator) {
    var random = new SplittableRandom(seed);
    int meanPollsPerFault = random.nextInt(2, 100);
    for (int poll = 0; poll < 1_500; poll++) {
      if (random.nextInt(meanPollsPerFault) == 0) {
        healthBySet[random.nextInt(SET_COUNT)] = healthGenerator.apply(random);
      }
      switch (random.nextInt(1_000)) {
        case 0 -> {
          applySeek();
          position = random.nextInt(committedOffset, position + 1);
        }
        case 1 -> Arrays.setAll(client.setIndexes, it -> (client.setIndexes[it] + 1) % SET_COUNT);
        default -> endOffset += random.nextInt(POLL_RECORDS);
      }
      runPoll();
    }
    assertCatchesUp();
  }

  private void assertCatchesUp() {
    Arrays.fill(healthBySet, Health.HEALTHY);
    for (int poll = 0; poll < 10_000 && committedOffset < endOffset; poll++) {
      runPoll();
    }
    assertThat(committedOffset).isEqualTo(endOffset);
    assertThat(pipeline.getMetrics().getBufferedBytes()).isZero();
  }

  /** Runs one iteration of Connect's loop, and checks the invariants. */
  private void runPoll() {
    nowMillis += POLL_MILLIS;
    client.unixMillis += POLL_MILLIS;
    answerWrites();
    applySeek();
    if (context.pausedPartitions.isEmpty()) {
      position = Math.max(position, (int) catalog.earliestOffset); // auto.offset.reset=earliest
    }
    List<SinkRecord> records = new ArrayList<>();
    while (context.pausedPartitions.isEmpty()
        && position < endOffset
        && records.size() < POLL_RECORDS) {
      records.add(createRecord(position++));
    }
    context.positions.put(PARTITION, (long) position);
    pipeline.putRecords(records);
    var consumed = Map.of(PARTITION, new OffsetAndMetadata(position));
    catalog.committedOffsets.putAll(pipeline.getCommittableOffsets(consumed));
    committedOffset = (int) catalog.committedOffsets.get(PARTITION).offset();

    if (!isTruncationPending) {
      assertThat(committedOffset).isLessThanOrEqualTo(finishedOffsets.nextClearBit(0));
    }
    assertThat(pipeline.getMetrics().getBufferedBytes()).isLessThan(BUFFER_BYTES + MAX_POLL_BYTES);
  }

  private void applySeek() {
    Long offset = context.seekOffsets.remove(PARTITION);
    position = offset == null ? position : offset.intValue();
  }

  private void answerWrites() {
    var answeredSets = new BitSet();
    for (Write write : client.writes) {
      int setIndex = write.records().getKey(0)[0];
      switch (healthBySet[setIndex]) {
        case HEALTHY -> completeWrite(write, Outcome.SAVED);
        case UNAVAILABLE -> completeWrite(write, Outcome.UNAVAILABLE);
        case SLOW -> {
          if (nowMillis % 200 == 0 && !answeredSets.get(setIndex)) {
            answeredSets.set(setIndex);
            completeWrite(write, Outcome.SAVED);
          }
        }
        case LATE -> {
          if (client.writes.reversed().stream()
              .takeWhile(later -> !later.equals(write))
              .anyMatch(later -> later.records().getKey(0)[0] == setIndex)) {
            completeWrite(write, Outcome.SAVED);
          }
        }
        case TIMING_OUT -> completeWrite(write, Outcome.TIMEOUT);
        case BEHIND_WRITER ->
            completeWrite(
                write,
                it -> it < endOffset - EARLY_RECORD_COUNT ? Outcome.SAVED : Outcome.OVERLOADED);
        case UNRESPONSIVE -> {}
        case FULL -> completeWrite(write, it -> isNewKey(it) ? refusalOutcome : Outcome.SAVED);
      }
    }
    client.writes.removeIf(write -> write.outcomes().isDone());
  }

  private void completeWrite(Write write, Outcome outcome) {
    completeWrite(write, _ -> outcome);
  }

  private void completeWrite(Write write, IntFunction<Outcome> outcomeByOffset) {
    List<Outcome> outcomes = new ArrayList<>();
    for (int index = 0; index < write.records().size(); index++) {
      Outcome outcome = outcomeByOffset.apply((int) write.records().getSequence(index));
      outcomes.add(outcome);
      if (outcome.isAcknowledged()) {
        finishOffset((int) write.records().getSequence(index));
      }
    }
    write.outcomes().complete(outcomes);
  }

  private void finishOffset(int offset) {
    duplicateCount += finishedOffsets.get(offset) ? 1 : 0;
    finishedOffsets.set(offset);
  }

  private int findFirstUnfinishedOffset(IntPredicate filter) {
    return IntStream.range(0, endOffset)
        .filter(filter.and(offset -> !finishedOffsets.get(offset)))
        .findFirst()
        .orElse(endOffset);
  }

  private boolean isNewKey(int offset) {
    return offset % 10 < newKeyTenths;
  }

  private static int getSetIndex(int offset) {
    return new SplittableRandom(offset).nextInt(SET_COUNT);
  }

  /** A few records have no key or no sequence. */
  private SinkRecord createRecord(int offset) {
    byte[] key = offset % 997 == 0 ? null : new byte[] {(byte) getSetIndex(offset)};
    var record = new SinkRecord(PARTITION.topic(), 0, null, key, null, new byte[1], offset);
    if (offset % 991 != 0) {
      record.headers().addLong("sequence", offset);
    }
    record.headers().addLong("lumen-generation", generationByOffset.applyAsLong(offset));
    return record;
  }
}
