package io.lumen.status;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;

/** Writes the fields of one JSON object with Jackson's streaming API, which loads few classes. */
@FunctionalInterface
public interface JsonWriter {
  JsonFactory FACTORY = new JsonFactory();

  void writeFields(JsonGenerator json) throws IOException;

  /** Returns the object as UTF-8. */
  static byte[] encodeObject(JsonWriter writer) {
    var output = new ByteArrayOutputStream();
    writeObject(output, writer);
    return output.toByteArray();
  }

  /** Writes the object as UTF-8 to a stream in memory. */
  static void writeObject(OutputStream output, JsonWriter writer) {
    try (JsonGenerator json = FACTORY.createGenerator(output)) {
      json.writeStartObject();
      writer.writeFields(json);
      json.writeEndObject();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
