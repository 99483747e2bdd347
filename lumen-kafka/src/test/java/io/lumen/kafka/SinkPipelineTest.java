package io.lumen.kafka;

import static io.lumen.protocol.Outcome.CONFLICT;
import static io.lumen.protocol.Outcome.SAVED;
import static io.lumen.protocol.Outcome.STALE_GENERATION;
import static io.lumen.protocol.Outcome.SUPERSEDED;
import static io.lumen.protocol.Outcome.TIMEOUT;
import static io.lumen.protocol.Outcome.UNAVAILABLE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lumen.client.RecordList;
import io.lumen.kafka.FakeSinkClient.Write;
import io.lumen.protocol.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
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

/** A record's key is its topic partition, and its sequence is its offset. */
class SinkPipelineTest {
  private static final int PARTITION_COUNT = 4;
  private static final long GENERATION = 1_700_000_000_000L;
  private static final int BUFFER_RECORDS = 40;
  private static final int RECORD_HEAP_BYTES = 768;
  private static final List<TopicPartition> PARTITIONS =
      IntStream.range(0, PARTITION_COUNT).mapToObj(it -> new TopicPartition("raw", it)).toList();

  private final Map<String, String> settings =
      new HashMap<>(
          Map.of(
              SinkConfig.SEEDS,
              "unused:1",
              SinkConfig.BUFFER_BYTES,
              "" + BUFFER_RECORDS * RECORD_HEAP_BYTES));
  private FakeTaskContext context;
  private FakeSinkClient client;
  private FakeTopicCatalog catalog;
  private ErrantRecordReporter reporter;
  private List<Write> writes;
  private long[] consumedOffsets;

  /** For each topic partition, the offsets that are acknowledged or in the dead letter queue. */
  private List<BitSet> finishedOffsets;

  private long nowNanos;
  private Duration stallTimeout = Duration.ZERO;
  private SinkPipeline pipeline;

  @BeforeEach
  @BeforeTry
  void resetState() {
    context = new FakeTaskContext();
    context.assignment.addAll(PARTITIONS);
    catalog = new FakeTopicCatalog(context);
    client = new FakeSinkClient(PARTITION_COUNT);
    writes = client.writes;
    consumedOffsets = new long[PARTITION_COUNT];
    finishedOffsets = PARTITIONS.stream().map(unused -> new BitSet()).toList();
    reporter =
        (record, cause) -> {
          finishedOffsets.get(record.originalKafkaPartition()).set((int) record.kafkaOffset());
          return CompletableFuture.completedFuture(null);
        };
    startPipeline();
  }

  @Property(seed = "1", tries = 100)
  void commitsExactlyTheFinishedPrefixUnderRandomOutcomesAndRebalances(@ForAll long seed) {
    // No replica set fills this buffer. SinkIsolationTest covers skipped records.
    settings.remove(SinkConfig.BUFFER_BYTES);
    startPipeline();
    var random = new SplittableRandom(seed);
    for (int step = 0; step < 300; step++) {
      int partition = random.nextInt(PARTITION_COUNT);
      if (random.nextInt(30) == 0) {
        consumedOffsets[partition] = getCommittableOffset(partition);
        finishedOffsets.get(partition).clear((int) consumedOffsets[partition], Integer.MAX_VALUE);
        catalog.committedOffsets.put(
            PARTITIONS.get(partition), new OffsetAndMetadata(consumedOffsets[partition]));
        pipeline.resetPartitions(List.of(PARTITIONS.get(partition)));
        // Late outcomes from before the rebalance must have no effect.
        takeWrites(partition).forEach(write -> completeWrite(write, () -> CONFLICT));
      } else if (random.nextInt(3) > 0 && !writes.isEmpty()) {
        completeWrite(
            writes.remove(random.nextInt(writes.size())),
            () -> Outcome.values()[random.nextInt(Outcome.values().length)]);
      } else {
        pollRecords(partition, random.nextInt(1, 12));
      }
      advanceClock(random.nextInt(100));

      assertThat(getCommittableOffset(partition))
          .isEqualTo(finishedOffsets.get(partition).nextClearBit(0));
    }
    advanceClock(2_000);
    writes.forEach(write -> completeWrite(write, () -> SAVED));
    advanceClock(0);
    assertThat(IntStream.range(0, PARTITION_COUNT).mapToLong(this::getCommittableOffset).toArray())
        .isEqualTo(consumedOffsets);
    assertThat(context.pausedPartitions).isEmpty();
  }

  @Test
  void retriesOnlyFailedRecordsAfterABackoff() {
    pollRecords(0, 3);
    writes.removeFirst().outcomes().complete(List.of(SAVED, TIMEOUT, SUPERSEDED));
    context.timeoutMillis = 0;
    advanceClock(0);
    assertThat(writes).isEmpty();
    assertThat(context.timeoutMillis).as("an idle task is polled again").isPositive();

    advanceClock(50);
    assertThat(writes.getFirst().records().size()).isEqualTo(1);
    assertThat(writes.getFirst().records().getSequence(0)).isEqualTo(1);
  }

  @Test
  void unavailableKeysDelayOnlyTheCommitsOfTheirTopicPartition() {
    for (int round = 0; round < 100; round++) {
      pollRecords(0, 5);
      pollRecords(1, 5);
      takeWrites(0).forEach(write -> completeWrite(write, () -> UNAVAILABLE));
      takeWrites(1).forEach(write -> completeWrite(write, () -> SAVED));
      advanceClock(10);
    }

    assertThat(pipeline.getMetrics().getBufferedBytes())
        .isLessThan(BUFFER_RECORDS * RECORD_HEAP_BYTES);
    assertThat(getCommittableOffset(0)).isZero();
    assertThat(getCommittableOffset(1)).isEqualTo(500);
  }

  @Test
  void slowWritesBlockTheTaskInsteadOfPausingTopicPartitions() {
    stallTimeout = Duration.ofMinutes(1);
    startPipeline();
    pollRecords(0, BUFFER_RECORDS / 3);
    CompletableFuture<List<Outcome>> outcomes =
        writes
            .getFirst()
            .outcomes()
            .completeOnTimeout(Collections.nCopies(BUFFER_RECORDS / 3, SAVED), 100, MILLISECONDS);

    pollRecords(0, BUFFER_RECORDS / 3);

    assertThat(outcomes).isDone();
    assertThat(getCommittableOffset(0)).isEqualTo(BUFFER_RECORDS / 3);
    assertThat(context.pausedPartitions).isEmpty();
  }

  @Test
  void invalidRecordsDoNotFailTheirBatch() {
    SinkRecord withoutSequence = createRecord(0, 1);
    withoutSequence.headers().clear();
    pipeline.putRecords(List.of(withoutSequence, createRecord(0, 65_537), createRecord(0, 1)));

    assertThat(finishedOffsets.getFirst().stream()).containsExactly(0, 1);
    assertThat(writes.getFirst().records().size()).isEqualTo(1);
    assertThat(getCommittableOffset(0)).isEqualTo(2);
  }

  @Test
  void conflictWithoutDeadLetterQueueFailsTheTaskAndIsNotCommitted() {
    reporter = null;
    startPipeline();
    pollRecords(0, 2);
    writes.getFirst().outcomes().complete(List.of(SAVED, CONFLICT));

    assertThatThrownBy(() -> advanceClock(0))
        .hasMessageContainingAll("topic=raw, partition=0, offset=1", "CONFLICT");
    assertThat(getCommittableOffset(0)).isLessThanOrEqualTo(1);
  }

  @Test
  void failedDeadLetterWritePreventsEveryLaterCommit() {
    var report = new CompletableFuture<Void>();
    reporter = (record, cause) -> report;
    startPipeline();
    pipeline.putRecords(List.of(createRecord(0, 65_537)));
    report.completeExceptionally(new Exception("too large"));

    assertThatThrownBy(() -> advanceClock(0)).hasRootCauseMessage("too large");
    assertThatThrownBy(() -> getCommittableOffset(0)).hasRootCauseMessage("too large");
    assertThatThrownBy(() -> getCommittableOffset(0)).hasRootCauseMessage("too large");
  }

  @Test
  void deadLetterWriteThatFailsAtOnceFailsTheTaskBeforeTheNextWrite() {
    List<SinkRecord> reportedRecords = new ArrayList<>();
    reporter =
        (record, cause) -> {
          reportedRecords.add(record);
          return CompletableFuture.failedFuture(new Exception("timeout"));
        };
    startPipeline();

    assertThatThrownBy(
            () -> pipeline.putRecords(List.of(createRecord(0, 65_537), createRecord(0, 65_537))))
        .hasMessageContainingAll("offset=0", "65537", "dead letter topic");
    assertThat(reportedRecords).hasSize(1);
    assertThatThrownBy(() -> getCommittableOffset(0)).hasRootCauseMessage("timeout");
  }

  @Test
  void deadLetterWriteThatSucceedsAtOnceIsConfirmed() {
    settings.put(SinkConfig.DEAD_LETTER_TOPIC, "rejected");
    startPipeline();

    pipeline.putRecords(List.of(createRecord(0, 65_537)));

    assertThat(getCommittableOffset(0)).isEqualTo(1);
  }

  @Test
  void countsEveryOutcomeAndInvalidRecords() {
    pipeline.putRecords(List.of(createRecord(0, 65_537)));
    List<Outcome> outcomes = new ArrayList<>();
    for (Outcome outcome : Outcome.values()) {
      outcomes.addAll(Collections.nCopies(outcome.ordinal() + 2, outcome));
    }
    pollRecords(0, outcomes.size());
    writes.getFirst().outcomes().complete(outcomes);
    advanceClock(0);

    assertThat(pipeline.getMetrics())
        .extracting(
            "invalidTotal",
            "savedTotal",
            "supersededTotal",
            "conflictTotal",
            "unavailableTotal",
            "overloadedTotal",
            "timeoutTotal")
        .containsExactly(1L + 8L, 2L, 3L, 4L, 5L, 6L, 7L);
  }

  @Test
  void staleRecordIsSupersededOnlyIfItNamesAGeneration() {
    List<SinkRecord> records =
        List.of(
            createRecordOfGeneration(0), createRecord(0, 1), createRecordOfGeneration(GENERATION));
    pipeline.putRecords(records);
    assertThat(writes.getFirst().records().getGeneration(2)).isEqualTo(GENERATION);

    writes.getFirst().outcomes().complete(Collections.nCopies(3, STALE_GENERATION));
    advanceClock(0);

    assertThat(finishedOffsets.getFirst().stream()).as("dead letters").containsExactly(1);
    assertThat(pipeline.getMetrics())
        .extracting("supersededTotal", "invalidTotal")
        .containsExactly(2L, 1L);
    assertThat(getCommittableOffset(0)).isEqualTo(3);
  }

  @Test
  void generationOutOfRangeOrAheadOfTheClockDoesNotFailItsBatch() {
    long futureMillis = System.currentTimeMillis() + Duration.ofDays(2).toMillis();

    pipeline.putRecords(
        List.of(
            createRecordOfGeneration(futureMillis),
            createRecordOfGeneration(-1),
            createRecordOfGeneration(Long.MAX_VALUE),
            createRecordOfGeneration(GENERATION)));

    assertThat(finishedOffsets.getFirst().stream()).as("dead letters").containsExactly(0, 1, 2);
    assertThat(writes).singleElement().returns(1, write -> write.records().size());
  }

  @Test
  void recordThatIsValidByItsTimestampWaitsForTheClockAndDelaysNoOther() {
    pipeline.putRecords(List.of(createRecordAheadOfClock(Duration.ofHours(1)), createRecord(0, 1)));
    takeWrites(0).forEach(write -> completeWrite(write, () -> SAVED));
    advanceClock(2_000);
    assertThat(finishedOffsets.getFirst().stream()).containsExactly(1);
    assertThat(getCommittableOffset(0)).isZero();

    client.unixMillis += Duration.ofHours(1).toMillis();
    advanceClock(0);
    advanceClock(2_000);
    takeWrites(0).forEach(write -> completeWrite(write, () -> SAVED));
    advanceClock(0);

    assertThat(getCommittableOffset(0)).isEqualTo(2);
    assertThat(pipeline.getMetrics())
        .extracting("savedTotal", "invalidTotal")
        .containsExactly(2L, 0L);
  }

  /** An open bug: this test fails once a replay rejects the record again. */
  @Test
  void replayStoresADeadLetterWhoseTimestampWasHoursAhead() {
    SinkRecord record = createRecordAheadOfClock(Duration.ofHours(3));
    pipeline.putRecords(List.of(record));
    assertThat(finishedOffsets.getFirst().stream()).as("dead letters").containsExactly(0);

    client.unixMillis += Duration.ofHours(3).toMillis();
    startPipeline();
    pipeline.putRecords(List.of(record));

    assertThat(writes).hasSize(1);
  }

  @Test
  void refusedTokenFailsTheTaskAlsoForARecordWithAGeneration() {
    pipeline.putRecords(List.of(createRecordOfGeneration(GENERATION)));
    writes.getFirst().outcomes().completeExceptionally(FakeSinkClient.createRefusal("read token"));

    assertThatThrownBy(() -> advanceClock(0)).hasMessageContaining("read token");
  }

  @Test
  void consumesNothingUntilConnected() {
    client.isConnected = false;
    startPipeline();
    assertThat(context.pausedPartitions).hasSameElementsAs(PARTITIONS);

    client.isConnected = true;
    advanceClock(0);
    assertThat(context.pausedPartitions).isEmpty();
  }

  @Test
  void refusedWriteFailsTheTaskAndIsNotCommitted() {
    pollRecords(0, 2);
    writes.getFirst().outcomes().completeExceptionally(new IllegalStateException("revoked"));

    assertThatThrownBy(() -> advanceClock(0)).hasMessageContaining("revoked");
    assertThat(getCommittableOffset(0)).isZero();
  }

  private void startPipeline() {
    pipeline =
        new SinkPipeline(
            new SinkConfig(settings),
            context,
            context,
            () -> false,
            client,
            catalog,
            reporter,
            () -> nowNanos,
            stallTimeout);
    pipeline.resetPartitions(PARTITIONS);
    advanceClock(0);
  }

  private List<Write> takeWrites(int partition) {
    List<Write> taken =
        writes.stream().filter(it -> it.records().getKey(0)[0] == partition).toList();
    writes.removeAll(taken);
    return taken;
  }

  private void completeWrite(Write write, Supplier<Outcome> outcomeSupplier) {
    RecordList records = write.records();
    List<Outcome> outcomes = new ArrayList<>();
    for (int index = 0; index < records.size(); index++) {
      outcomes.add(outcomeSupplier.get());
      if (outcomes.getLast().isAcknowledged()) {
        finishedOffsets.get(records.getKey(index)[0]).set((int) records.getSequence(index));
      }
    }
    write.outcomes().complete(outcomes);
  }

  /** Delivers records unless the topic partition is paused. */
  private void pollRecords(int partition, int recordCount) {
    if (!context.pausedPartitions.contains(PARTITIONS.get(partition))) {
      pipeline.putRecords(
          IntStream.range(0, recordCount).mapToObj(unused -> createRecord(partition, 1)).toList());
    }
  }

  /** Returns the next record, as a transformation that renames the topic would deliver it. */
  private SinkRecord createRecord(int partition, int valueBytes) {
    long offset = consumedOffsets[partition]++;
    SinkRecord record =
        new SinkRecord("raw", partition, null, null, null, null, offset)
            .newRecord(
                "renamed",
                0,
                null,
                new byte[] {(byte) partition},
                null,
                new byte[valueBytes],
                null);
    record.headers().addLong("sequence", offset);
    return record;
  }

  private SinkRecord createRecordOfGeneration(long generation) {
    SinkRecord record = createRecord(0, 1);
    record.headers().addLong("lumen-generation", generation);
    return record;
  }

  /** Returns a record with the highest generation that its timestamp allows. */
  private SinkRecord createRecordAheadOfClock(Duration lead) {
    long timestamp = client.unixMillis + lead.toMillis();
    SinkRecord record = createRecordOfGeneration(timestamp + Duration.ofDays(1).toMillis());
    return record.newRecord("raw", 0, null, record.key(), null, record.value(), timestamp);
  }

  private void advanceClock(int millis) {
    nowNanos += MILLISECONDS.toNanos(millis);
    pipeline.putRecords(List.of());
  }

  private long getCommittableOffset(int partition) {
    TopicPartition key = PARTITIONS.get(partition);
    var consumed = Map.of(key, new OffsetAndMetadata(consumedOffsets[partition]));
    return pipeline.getCommittableOffsets(consumed).get(key).offset();
  }
}
