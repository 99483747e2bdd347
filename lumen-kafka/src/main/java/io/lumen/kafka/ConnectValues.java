package io.lumen.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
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
        return toBytesOrNull(UTF_8.newEncoder().encode(CharBuffer.wrap(text)));
      } catch (CharacterCodingException e) {
        throw new DataException("a string has an unpaired surrogate, which UTF-8 cannot encode", e);
      }
    } else if (value instanceof ByteBuffer buffer) {
      var bytes = new byte[buffer.remaining()];
      buffer.get(buffer.position(), bytes);
      return bytes;
    }
    return null;
  }
}
