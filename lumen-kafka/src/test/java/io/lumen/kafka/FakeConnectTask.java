package io.lumen.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.sink.SinkRecord;

/** The bookkeeping of offsets in Connect's {@code WorkerSinkTask}, for one start of a task. */
final class FakeConnectTask {
  private final SinkPipeline pipeline;
  private final FakeTaskContext context;
  private final FakeTopicCatalog catalog;

  /** Includes seeks. Connect commits the entry of a partition that the task's result omits. */
  private final Map<TopicPartition, OffsetAndMetadata> lastCommittedOffsets = new HashMap<>();

  private final Map<TopicPartition, Long> positions = new HashMap<>();

  FakeConnectTask(SinkPipeline pipeline, FakeTaskContext context, FakeTopicCatalog catalog) {
    this.pipeline = pipeline;
    this.context = context;
    this.catalog = catalog;
    context.assignment.clear();
    context.consumedOffsets.clear();
    context.seekOffsets.clear();
  }

  void assignPartition(TopicPartition partition) {
    context.assignment.add(partition);
    OffsetAndMetadata committed = catalog.committedOffsets.get(partition);
    seekTo(partition, committed == null ? catalog.earliestOffset : committed.offset());
    pipeline.resetPartitions(List.of(partition));
  }

  /** A wakeup of the consumer does not stop the commit, but skips what follows it. */
  void revokePartition(TopicPartition partition, boolean hasWakeup) {
    commitOffsets(Set.of(partition));
    pipeline.closePartitions(List.of(partition));
    context.assignment.remove(partition);
    if (!hasWakeup) {
      lastCommittedOffsets.remove(partition);
    }
  }

  /** Call it before each poll or rebalance. */
  void applySeeks() {
    context.seekOffsets.forEach(this::seekTo);
    context.seekOffsets.clear();
  }

  private void seekTo(TopicPartition partition, long offset) {
    positions.put(partition, offset);
    context.positions.remove(partition);
    context.consumedOffsets.put(partition, new OffsetAndMetadata(offset));
    lastCommittedOffsets.put(partition, new OffsetAndMetadata(offset));
  }

  long getPosition(TopicPartition partition) {
    return positions.get(partition);
  }

  /** Delivers the records of a fetch that has ended before {@code endOffset}. */
  void putRecords(TopicPartition partition, List<SinkRecord> records, long endOffset) {
    positions.put(partition, endOffset);
    context.positions.put(partition, endOffset);
    pipeline.putRecords(records);
    context.consumedOffsets.put(partition, new OffsetAndMetadata(endOffset));
  }

  void putNothing() {
    pipeline.putRecords(List.of());
  }

  void stopTask() {
    commitOffsets(context.consumedOffsets.keySet());
  }

  void commitOffsets(Set<TopicPartition> partitions) {
    var request = new HashMap<>(context.consumedOffsets);
    request.keySet().retainAll(partitions);
    Map<TopicPartition, OffsetAndMetadata> result = pipeline.getCommittableOffsets(request);
    if (result.isEmpty()) {
      return;
    }
    var offsets = new HashMap<>(lastCommittedOffsets);
    offsets.keySet().retainAll(partitions);
    offsets.putAll(result);
    assertThat(offsets.keySet()).as("the committed partitions").isSubsetOf(context.assignment);
    catalog.committedOffsets.putAll(offsets);
    lastCommittedOffsets.putAll(offsets);
  }
}
