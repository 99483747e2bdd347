package io.lumen.kafka;

import static io.lumen.kafka.EpochHistory.UNKNOWN_EPOCH;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.metrics.PluginMetrics;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTaskContext;

/** Records what a task asks of its consumer. */
final class FakeTaskContext implements SinkTaskContext, ConsumerState {
  final Set<TopicPartition> assignment = new HashSet<>();
  final Set<TopicPartition> pausedPartitions = new HashSet<>();
  final Map<TopicPartition, Long> seekOffsets = new HashMap<>();

  /** The leader epoch that begins at each offset of every topic partition. */
  final NavigableMap<Long, Integer> epochsByOffset = new TreeMap<>(Map.of(0L, UNKNOWN_EPOCH));

  /** The position that the next poll reports, once. */
  final Map<TopicPartition, Long> positions = new HashMap<>();

  /** Connect keeps the entries of revoked partitions. */
  final Map<TopicPartition, OffsetAndMetadata> consumedOffsets = new HashMap<>();

  boolean isCommitRequested;
  int leaderEpoch = UNKNOWN_EPOCH;
  long timeoutMillis;

  void startEpoch(long offset) {
    epochsByOffset.tailMap(offset).clear();
    epochsByOffset.put(offset, ++leaderEpoch);
  }

  TopicCatalog.EpochEnd findEpochEnd(int maxEpoch) {
    int epoch = UNKNOWN_EPOCH;
    for (Map.Entry<Long, Integer> entry : epochsByOffset.entrySet()) {
      if (entry.getValue() > maxEpoch) {
        return new TopicCatalog.EpochEnd(epoch == UNKNOWN_EPOCH ? maxEpoch : epoch, entry.getKey());
      }
      epoch = entry.getValue();
    }
    return new TopicCatalog.EpochEnd(epoch, Long.MAX_VALUE);
  }

  @Override
  public int getLeaderEpoch(SinkRecord record) {
    return epochsByOffset.floorEntry(record.originalKafkaOffset()).getValue();
  }

  @Override
  public OptionalLong findPosition(TopicPartition partition) {
    Long position = positions.remove(partition);
    return position == null ? OptionalLong.empty() : OptionalLong.of(position);
  }

  @Override
  public void removeConsumedOffsets(Collection<TopicPartition> partitions) {
    partitions.forEach(consumedOffsets::remove);
  }

  @Override
  public void timeout(long newTimeoutMillis) {
    timeoutMillis = newTimeoutMillis;
  }

  @Override
  public void pause(TopicPartition... partitions) {
    pausedPartitions.addAll(List.of(partitions));
  }

  @Override
  public void resume(TopicPartition... partitions) {
    pausedPartitions.removeAll(List.of(partitions));
  }

  @Override
  public Map<String, String> configs() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void offset(Map<TopicPartition, Long> offsets) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void offset(TopicPartition partition, long offset) {
    seekOffsets.put(partition, offset);
  }

  @Override
  public Set<TopicPartition> assignment() {
    return Set.copyOf(assignment);
  }

  @Override
  public void requestCommit() {
    isCommitRequested = true;
  }

  @Override
  public PluginMetrics pluginMetrics() {
    throw new UnsupportedOperationException();
  }
}
