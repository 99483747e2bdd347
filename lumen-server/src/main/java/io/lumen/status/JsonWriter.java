package io.lumen.status;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Writes the fields of one JSON object with Jackson's streaming API, which loads few classes. */
@FunctionalInterface
public interface JsonWriter {
  JsonFactory FACTORY = new JsonFactory();

  void writeFields(JsonGenerator json) throws IOException;

  /** Returns the object as UTF-8. */
  static byte[] encodeObject(JsonWriter writer) {
    return encodeObject(256, writer);
  }

  /** Returns the object as UTF-8; {@code expectedBytes} sizes the buffer. */
  static byte[] encodeObject(int expectedBytes, JsonWriter writer) {
    var output = new ByteArrayOutputStream(expectedBytes);
    try (JsonGenerator json = FACTORY.createGenerator(output)) {
      json.writeStartObject();
      writer.writeFields(json);
      json.writeEndObject();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toByteArray();
  }
}
