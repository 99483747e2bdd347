package io.lumen.status;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.function.Function;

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

  /** Returns an array as UTF-8, with an object for each of the {@code elements}. */
  static <T> byte[] encodeArray(Collection<T> elements, Function<T, JsonWriter> writerFactory) {
    var output = new ByteArrayOutputStream();
    writeDocument(
        output,
        json -> {
          json.writeStartArray();
          for (T element : elements) {
            writerFactory.apply(element).writeEnclosedFields(json);
          }
          json.writeEndArray();
        });
    return output.toByteArray();
  }

  /** Writes the object as UTF-8 to a stream in memory. */
  static void writeObject(OutputStream output, JsonWriter writer) {
    writeDocument(output, writer::writeEnclosedFields);
  }

  private void writeEnclosedFields(JsonGenerator json) throws IOException {
    json.writeStartObject();
    writeFields(json);
    json.writeEndObject();
  }

  private static void writeDocument(OutputStream output, JsonWriter rootWriter) {
    try (JsonGenerator json = FACTORY.createGenerator(output)) {
      rootWriter.writeFields(json);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
