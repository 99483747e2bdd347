package io.lumen.kafka;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.metrics.PluginMetrics;
import org.apache.kafka.connect.sink.SinkTaskContext;

/** Records what a task asks of its consumer. */
final class FakeTaskContext implements SinkTaskContext {
  final Set<TopicPartition> assignment = new HashSet<>();
  final Set<TopicPartition> pausedPartitions = new HashSet<>();
  final Map<TopicPartition, Long> seekOffsets = new HashMap<>();
  long timeoutMillis;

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
    throw new UnsupportedOperationException();
  }

  @Override
  public PluginMetrics pluginMetrics() {
    throw new UnsupportedOperationException();
  }
}
