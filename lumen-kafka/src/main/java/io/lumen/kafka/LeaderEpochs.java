package io.lumen.kafka;

import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.sink.SinkRecord;

/**
 * Kafka's leader epochs, which Connect's API omits. A log that was truncated reuses offsets, so
 * only an offset together with an epoch identifies a position.
 */
interface LeaderEpochs {
  int UNKNOWN_EPOCH = -1;

  int getEpoch(SinkRecord record);

  /** Seeks at once. If the log was truncated before that position, the consumer continues there. */
  void seekWithEpoch(TopicPartition partition, OffsetAndMetadata position);
}
