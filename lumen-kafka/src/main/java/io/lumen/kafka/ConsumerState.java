package io.lumen.kafka;

import java.util.Collection;
import java.util.OptionalLong;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.sink.SinkRecord;

/** What a task's consumer knows, and Connect's API omits. Only the task's thread may call it. */
interface ConsumerState {
  /** Returns the leader epoch of {@code record}, or {@link EpochHistory#UNKNOWN_EPOCH}. */
  int getLeaderEpoch(SinkRecord record);

  /**
   * Returns the next offset to fetch, or nothing while the consumer resets or validates it. Unlike
   * Connect's consumed offset, it is past transaction markers and aborted records. Never blocks.
   */
  OptionalLong findPosition(TopicPartition partition);

  /**
   * Removes Connect's consumed offsets of {@code partitions}, so that no later commit includes
   * them. Connect does that for lost partitions, but not for revoked ones.
   */
  void removeConsumedOffsets(Collection<TopicPartition> partitions);
}
