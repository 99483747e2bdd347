package io.lumen.kafka;

import io.lumen.protocol.Limits;
import java.nio.ByteBuffer;
import org.apache.kafka.connect.errors.DataException;
import org.jspecify.annotations.Nullable;

/** Reads the unstructured types of Connect's data model. */
final class ConnectValues {
  private ConnectValues() {}

  /** Returns the content of bytes, the UTF-8 encoding of a string, and null for any other type. */
  static byte @Nullable [] toBytesOrNull(@Nullable Object value) {
    if (value instanceof byte[] bytes) {
      return bytes;
    } else if (value instanceof String text) {
      try {
        return Limits.encodeText("a string", text);
      } catch (IllegalArgumentException e) {
        throw new DataException(e.getMessage(), e);
      }
    } else if (value instanceof ByteBuffer buffer) {
      var bytes = new byte[buffer.remaining()];
      buffer.get(buffer.position(), bytes);
      return bytes;
    }
    return null;
  }
}
