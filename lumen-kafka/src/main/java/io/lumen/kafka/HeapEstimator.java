package io.lumen.kafka;

import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Map;
import org.apache.kafka.connect.data.Field;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.header.Header;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/** Upper estimates of the heap that a pending record retains. */
final class HeapEstimator {
  /** The consumer's, Connect's and the sink's objects for a record without headers. */
  private static final int RECORD_BYTES = 512;

  private static final int HEADER_BYTES = 160;

  /** An object's header, fields and padding, and its slot or entry in a container. */
  private static final int OBJECT_BYTES = 64;

  private HeapEstimator() {}

  /**
   * Counts the consumed bytes, the converted objects, the bytes to store, and their copy in the
   * request.
   *
   * @param payloadBytes the length of the key and the value to store
   */
  static long estimateRecordBytes(SinkRecord record, int payloadBytes) {
    long byteCount = RECORD_BYTES + 2L * payloadBytes;
    // With ByteArrayConverter, the first three are the same arrays.
    if (!(record.key() instanceof byte[] && record.value() instanceof byte[])) {
      byteCount += payloadBytes + estimateBytes(record.key()) + estimateBytes(record.value());
    }
    for (Header header : record.headers()) {
      int copyCount = header.value() instanceof byte[] ? 1 : 2;
      byteCount += HEADER_BYTES + header.key().length() + copyCount * estimateBytes(header.value());
    }
    return byteCount;
  }

  private static long estimateBytes(@Nullable Object value) {
    long byteCount = OBJECT_BYTES;
    if (value instanceof byte[] bytes) {
      byteCount += bytes.length;
    } else if (value instanceof String text) {
      byteCount += (long) Character.BYTES * text.length();
    } else if (value instanceof ByteBuffer buffer) {
      byteCount += buffer.capacity();
    } else if (value instanceof Struct struct) {
      for (Field field : struct.schema().fields()) {
        byteCount += estimateBytes(struct.get(field));
      }
    } else if (value instanceof Map<?, ?> map) {
      byteCount += estimateBytes(map.keySet()) + estimateBytes(map.values());
    } else if (value instanceof Collection<?> elements) {
      for (Object element : elements) {
        byteCount += estimateBytes(element);
      }
    }
    return byteCount;
  }
}
