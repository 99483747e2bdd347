package io.lumen.kafka;

import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/**
 * A converted record that Lumen has not acknowledged.
 *
 * @param source is kept because the dead letter queue needs the original
 * @param hasGeneration whether the source names a generation; otherwise {@code generation} is 0
 * @param time of the reading in Unix seconds, or 0
 * @param value null for a deletion
 * @param heapBytes an upper estimate of the heap that the record retains, in all its forms
 */
record PendingRecord(
    SinkRecord source,
    byte[] key,
    boolean hasGeneration,
    long generation,
    long sequence,
    long time,
    byte @Nullable [] value,
    long heapBytes) {
  int getPayloadBytes() {
    return key.length + (value == null ? 0 : value.length);
  }
}
