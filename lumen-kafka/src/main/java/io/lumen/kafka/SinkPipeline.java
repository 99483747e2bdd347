package io.lumen.kafka;

import static java.util.Objects.requireNonNullElseGet;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTaskContext;
import org.jspecify.annotations.Nullable;

/**
 * The offsets and the flow control of one sink task. While Lumen answers, the task blocks whenever
 * the window of its {@link SinkBuffer} is full. It skips the records of a full replica set until
 * the {@link PartitionCursor} replays them, and pauses the consumer only if no set takes records.
 * Pausing is not the usual backpressure, because a resumed topic partition waits for the consumer's
 * long poll of the others (journal/decisions/kafka-sink.md).
 *
 * <p>Not thread-safe: Connect calls a task on one thread.
 */
final class SinkPipeline {
  /** The consumer's poll timeout while the task waits for Lumen. */
  static final long POLL_TIMEOUT_MILLIS = 5;

  /** An idle task polls too, because a rebalance within a poll pauses it until that poll ends. */
  private static final long IDLE_POLL_TIMEOUT_MILLIS = 100;

  private static final long RING_REFRESH_INTERVAL_NANOS = SECONDS.toNanos(5);

  /** Allows a batch at the maximum backoff two attempts that each reach the client's timeout. */
  private static final long DRAIN_TIMEOUT_NANOS = SECONDS.toNanos(15);

  private final SinkTaskContext context;
  private final ConsumerState consumer;
  private final BooleanSupplier hasConversionFailed;
  private final SinkClient client;
  private final LongSupplier clock;
  private final SinkMetrics metrics = new SinkMetrics();
  private final SinkBuffer buffer;
  private final ReadingConverter converter;
  private final DeadLetterQueue deadLetters;
  private final BatchWriter writer;
  private final ExpiredRecords expiredRecords;
  private final CompactedTopics compactedTopics;
  private final AssignedPartitions partitions;
  private long nextRingRefreshNanos;

  /** When a task that must fail had finished its required batches; null until then. */
  private @Nullable Long drainStartNanos;

  /** Whether all topic partitions are paused, as they are until each has a start offset. */
  private boolean isPaused = true;

  /** Whether {@link #sendRuns} has thrown, so that a delivered record may be in no batch. */
  private boolean hasFailed;

  SinkPipeline(
      SinkConfig config,
      SinkTaskContext context,
      ConsumerState consumer,
      BooleanSupplier hasConversionFailed,
      SinkClient client,
      TopicCatalog catalog,
      @Nullable ErrantRecordReporter reporter,
      LongSupplier clock,
      Duration stallTimeout) {
    this.context = context;
    this.consumer = consumer;
    this.hasConversionFailed = hasConversionFailed;
    this.client = client;
    this.clock = clock;
    buffer = new SinkBuffer(config.getLong(SinkConfig.BUFFER_BYTES));
    converter = config.createReadingConverter();
    expiredRecords = new ExpiredRecords(config.getBoolean(SinkConfig.SKIP_EXPIRED), metrics);
    compactedTopics = new CompactedTopics(catalog, config.getBoolean(SinkConfig.SKIP_COMPACTED));
    partitions =
        new AssignedPartitions(context, consumer, catalog, expiredRecords, compactedTopics, clock);
    deadLetters = new DeadLetterQueue(reporter, clock);
    writer = new BatchWriter(client, deadLetters, metrics, clock, stallTimeout);
    nextRingRefreshNanos = clock.getAsLong();
    context.timeout(POLL_TIMEOUT_MILLIS);
  }

  SinkMetricsMXBean getMetrics() {
    return metrics;
  }

  /**
   * Call it when a rebalance assigns or revokes partitions. Connect drops the records of the next
   * poll if a wakeup interrupts the rebalance, so all partitions are paused until that has ended.
   */
  void resetPartitions(Collection<TopicPartition> changedPartitions) {
    partitions.removePartitions(changedPartitions);
    setPaused(true);
  }

  /**
   * Call it when partitions are revoked. A stopping task is asked for each partition that has a
   * consumed offset, and can commit only all of them or none.
   */
  void closePartitions(Collection<TopicPartition> revokedPartitions) {
    resetPartitions(revokedPartitions);
    consumer.removeConsumedOffsets(revokedPartitions);
  }

  /** Sends the records of one poll, which may be none, and prepares the next poll. */
  void putRecords(Collection<SinkRecord> records) {
    if (hasConversionFailed.getAsBoolean()) {
      throw new ConnectException(
          "Connect dropped a record after a RetriableException of a converter or transformation, although errors.tolerance=none. Its offset is not committed. Restart the task once the cause has ended; errors.log.enable=true logs it");
    }
    try {
      sendRuns(records);
    } catch (RuntimeException | Error e) {
      hasFailed = true;
      throw e;
    }
    writer.processOutcomes();
    while (buffer.isWindowFull()) {
      writer.waitForAttempt();
    }
    deadLetters.checkReports();
    prepareNextPoll();
    if (mustFailTask() && isDrained()) {
      throw requireNonNullElseGet(compactedTopics.findFailure(), expiredRecords::createFailure);
    }
  }

  /**
   * Returns whether a task that must fail may do so now. The buffer may have the last copy of
   * expired or compacted records, so the required batches are stored first. The later ones get only
   * {@link #DRAIN_TIMEOUT_NANOS}: a task that had failed at once would not have read them.
   */
  private boolean isDrained() {
    if (buffer.hasRequiredBatches()) {
      return false;
    }
    if (drainStartNanos == null) {
      drainStartNanos = clock.getAsLong();
    }
    return buffer.getUsedBytes() == 0 || clock.getAsLong() - drainStartNanos >= DRAIN_TIMEOUT_NANOS;
  }

  private boolean mustFailTask() {
    return expiredRecords.mustFailTask() || compactedTopics.findFailure() != null;
  }

  private void sendRuns(Collection<SinkRecord> records) {
    List<SinkRecord> run = new ArrayList<>(records.size());
    for (SinkRecord record : records) {
      if (!run.isEmpty() && !isSuccessor(record, run.get(run.size() - 1))) {
        sendRun(run);
        run.clear();
      }
      run.add(record);
    }
    if (!run.isEmpty()) {
      sendRun(run);
    }
  }

  Map<TopicPartition, OffsetAndMetadata> getCommittableOffsets(
      Map<TopicPartition, OffsetAndMetadata> consumedOffsets) {
    deadLetters.awaitReports();
    return hasFailed || hasConversionFailed.getAsBoolean()
        ? Map.of()
        : partitions.getCommittableOffsets(consumedOffsets);
  }

  private static boolean isSuccessor(SinkRecord record, SinkRecord previous) {
    return isSamePartition(record, previous)
        && record.originalKafkaOffset() > previous.originalKafkaOffset();
  }

  /** Offsets belong to the consumed topic, which a transformation may have renamed. */
  private static boolean isSamePartition(SinkRecord left, SinkRecord right) {
    return left.originalKafkaPartition().equals(right.originalKafkaPartition())
        && left.originalTopic().equals(right.originalTopic());
  }

  /** Sends consecutive records of one topic partition, as one batch for each replica set. */
  private void sendRun(List<SinkRecord> records) {
    SinkRecord first = records.get(0);
    var partition = new TopicPartition(first.originalTopic(), first.originalKafkaPartition());
    PartitionBacklog backlog = partitions.getBacklogs().get(partition);
    if (backlog == null) {
      return; // The seek to the partition's start offset delivers these records again.
    }
    SinkRecord last = records.get(records.size() - 1);
    backlog.beginRun(
        first.originalKafkaOffset(),
        last.originalKafkaOffset(),
        records.size(),
        consumer.getLeaderEpoch(last));
    Map<Integer, List<PendingRecord>> recordsBySet = new HashMap<>();
    for (SinkRecord record : records) {
      collectRecord(record, backlog.getCursor(), recordsBySet);
    }
    for (List<PendingRecord> setRecords : recordsBySet.values()) {
      writer.sendBatch(new PendingBatch(backlog, buffer, setRecords, !mustFailTask()));
    }
  }

  /** Adds the record to {@code recordsBySet}, unless it is skipped or invalid. */
  private void collectRecord(
      SinkRecord record, PartitionCursor cursor, Map<Integer, List<PendingRecord>> recordsBySet) {
    long offset = record.originalKafkaOffset();
    boolean isNew = cursor.advanceTo(offset);
    // A record without a usable key has no replica set, and is reported at its first delivery.
    boolean isAdmitted = isNew;
    try {
      byte[] key = ReadingConverter.convertKey(record);
      int setIndex = buffer.findSetIndex(key);
      isAdmitted =
          isNew
              ? cursor.admitNewRecord(setIndex, offset, buffer.getFullSets())
              : cursor.admitReplayedRecord(setIndex, offset);
      if (isAdmitted) {
        PendingRecord converted = converter.convertRecord(record, key);
        recordsBySet.computeIfAbsent(setIndex, unused -> new ArrayList<>()).add(converted);
      } else if (isNew) {
        metrics.countDeferredRecords(1);
      }
    } catch (DataException e) {
      if (isAdmitted) {
        metrics.countInvalidRecord();
        deadLetters.reportRecord(record, e);
      }
    }
  }

  private void prepareNextPoll() {
    long nowNanos = clock.getAsLong();
    boolean isConnected = client.pollConnection();
    // Gaps are recorded by replica set index, so the indexes must not change while there are any.
    if (isConnected && nowNanos - nextRingRefreshNanos >= 0 && !hasGaps()) {
      nextRingRefreshNanos = nowNanos + RING_REFRESH_INTERVAL_NANOS;
      buffer.setReplicaSetIndexes(client.getReplicaSetIndexes());
    }
    buffer.updateFullSets();
    boolean isStarted = isConnected && partitions.finishPoll(client.getClusterId());
    BitSet acceptingSets = buffer.takeAcceptingSets();
    BitSet recoveredSets = buffer.takeRecoveredSets();
    partitions
        .getBacklogs()
        .forEach(
            (partition, backlog) -> {
              PartitionCursor cursor = backlog.getCursor();
              cursor.requeueEvictedOffsets(
                  setIndex -> buffer.getBlockedBatchCount(setIndex) > 0,
                  acceptingSets,
                  recoveredSets);
              cursor.requeueEarlyOffsets(client.getUnixMillis());
              cursor
                  .planSeek(nowNanos, buffer.getFullSets())
                  .ifPresent(offset -> context.offset(partition, offset));
            });
    // A task that must fail drains its buffer. Blocked batches can delay that without limit.
    boolean mustPause =
        !isStarted
            || (mustFailTask() && !(buffer.hasRequiredBatches() && buffer.hasBlockedBatches()))
            || buffer.getFullSets().cardinality() == buffer.getSetCount();
    // A partition that Connect assigned without a call of the task can have either pause state.
    if (mustPause != isPaused || partitions.hasPendingSeeks()) {
      setPaused(mustPause);
    }
    boolean isIdle = !isPaused && buffer.getUsedBytes() == 0 && !hasGaps();
    context.timeout(isIdle ? IDLE_POLL_TIMEOUT_MILLIS : POLL_TIMEOUT_MILLIS);
    metrics.setState(isConnected, buffer.getUsedBytes());
  }

  private boolean hasGaps() {
    return partitions.getBacklogs().values().stream()
        .anyMatch(backlog -> backlog.getCursor().hasGaps());
  }

  private void setPaused(boolean newIsPaused) {
    isPaused = newIsPaused;
    TopicPartition[] assignment = context.assignment().toArray(TopicPartition[]::new);
    if (isPaused) {
      context.pause(assignment);
    } else {
      context.resume(assignment);
    }
  }
}
