package io.lumen.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.io.SerializedString;
import io.lumen.client.Location;
import io.lumen.client.RecordList;
import io.lumen.outage.PrefixCounts;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Limits;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import io.lumen.protocol.WriterTimes;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The JSON form of records. Sequences and generations are written as strings, because a JavaScript
 * number holds only 53 bits. Every parse method throws {@link IllegalArgumentException} for invalid
 * input.
 */
final class RecordJson {
  private static final int EXPECTED_RECORD_COUNT = 128;
  private static final int MAX_FIELD_OVERHEAD_BYTES = 80;
  private static final SerializedString KEY = new SerializedString("key");
  private static final SerializedString KEY_BASE64 = new SerializedString("key_base64");
  private static final SerializedString PREFIX = new SerializedString("prefix");
  private static final SerializedString PREFIX_BASE64 = new SerializedString("prefix_base64");
  private static final SerializedString GENERATION = new SerializedString("generation");
  private static final SerializedString SEQUENCE = new SerializedString("sequence");
  private static final SerializedString VALUE_BASE64 = new SerializedString("value_base64");
  private static final SerializedString RECEIVED_AT = new SerializedString("received_at");

  /** More than the base64 form of the largest value. */
  private static final int MAX_STRING_LENGTH = 2 * Limits.MAX_VALUE_BYTES;

  /** The factory caches thousands of field names across requests, unknown ones too. */
  private static final int MAX_NAME_LENGTH = 64;

  private static final JsonFactory PARSER_FACTORY =
      JsonFactory.builder()
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxStringLength(MAX_STRING_LENGTH)
                  .maxNameLength(MAX_NAME_LENGTH)
                  .build())
          .build();

  private final JsonParser parser;
  private final ByteSink body;
  private final RecordList records;
  private final boolean hasValues;

  /** The key and value bytes of {@link #records}. */
  private long payloadByteCount;

  private RecordJson(JsonParser parser, ByteSink body, boolean hasValues, RecordList records) {
    this.body = body;
    this.records = records;
    this.parser = parser;
    this.hasValues = hasValues;
  }

  /** Parses {@code {"records": [{"key": ..., "sequence": ..., "value": ...}]}}. */
  static RecordList parseRecords(ByteSink body) {
    return parseBody(body, true);
  }

  /** Parses {@code {"keys": ["text", {"key_base64": ...}]}}. */
  static RecordList parseKeys(ByteSink body) {
    return parseBody(body, false);
  }

  /** Parses a decimal integer from 0 to 2^63-1. */
  static long parseNonNegative(String name, String text) {
    try {
      long number = Long.parseLong(text);
      if (number >= 0) {
        return number;
      }
    } catch (NumberFormatException e) {
      // Reported below, with the range.
    }
    throw new IllegalArgumentException(
        "%s must be an integer from 0 to %d, but is '%s'".formatted(name, Long.MAX_VALUE, text));
  }

  /** Parses a writer's time in Unix seconds. */
  static long parseTime(String name, String text) {
    return WriterTimes.checkRange(parseNonNegative(name, text));
  }

  private static RecordList parseBody(ByteSink body, boolean hasValues) {
    RecordList records = RecordList.createPooled(EXPECTED_RECORD_COUNT, body.getSize());
    if (!PlainRecordParser.tryParse(body, hasValues, records)) {
      parseAnyBody(body, hasValues, records);
    }
    return records;
  }

  /** Adds the records of {@code body}, or without {@code hasValues} its keys, to an empty list. */
  static void parseAnyBody(ByteSink body, boolean hasValues, RecordList records) {
    try (JsonParser parser =
        PARSER_FACTORY.createParser(body.getBuffer().array(), 0, body.getSize())) {
      new RecordJson(parser, body, hasValues, records).parseArray(hasValues ? "records" : "keys");
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException("invalid JSON: " + e.getOriginalMessage(), e);
    } catch (IOException e) {
      throw new IllegalArgumentException("invalid JSON: " + e.getMessage(), e);
    }
  }

  private void parseArray(String arrayName) throws IOException {
    String expectedShape = "body must be {\"" + arrayName + "\": [...]}";
    require(
        parser.nextToken() == JsonToken.START_OBJECT
            && arrayName.equals(parser.nextFieldName())
            && parser.nextToken() == JsonToken.START_ARRAY,
        expectedShape);
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      if (records.size() == Limits.MAX_REQUEST_RECORDS) {
        throw new HttpException(
            HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE,
            "request must have at most %d records, but has more"
                .formatted(Limits.MAX_REQUEST_RECORDS));
      }
      try {
        parseElement();
        int last = records.size() - 1;
        payloadByteCount +=
            Records.getValueEnd(records.getBuffer(), records.getOffset(last))
                - Records.HEADER_BYTES;
        Limits.checkRequestSize(records.size(), payloadByteCount);
      } catch (IllegalArgumentException e) {
        throw createElementError(arrayName, records.size(), e);
      }
    }
    require(
        parser.nextToken() == JsonToken.END_OBJECT && parser.nextToken() == null, expectedShape);
  }

  static IllegalArgumentException createElementError(
      String arrayName, int index, IllegalArgumentException cause) {
    return new IllegalArgumentException(
        "%s[%d]: %s".formatted(arrayName, index, cause.getMessage()), cause);
  }

  private void parseElement() throws IOException {
    if (!hasValues && parser.hasToken(JsonToken.VALUE_STRING)) {
      records.addKey(readBytes("key", null));
      return;
    }
    require(
        parser.hasToken(JsonToken.START_OBJECT),
        hasValues ? "must be an object" : "must be a string or an object");
    byte[] key = null;
    byte[] value = null;
    long generation = Records.ABSENT;
    long sequence = Records.ABSENT;
    long time = WriterTimes.NONE;
    for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
      parser.nextToken();
      switch (field) {
        case "key", "key_base64" -> key = readBytes(field, key);
        case "value", "value_base64" -> value = readBytes(field, value);
        case "generation" -> {
          require(generation == Records.ABSENT, "generation is given twice");
          generation = parseNonNegative(field, parser.getText());
        }
        case "sequence" -> {
          require(sequence == Records.ABSENT, "sequence is given twice");
          sequence = parseNonNegative(field, parser.getText());
        }
        case "time" -> {
          require(time == WriterTimes.NONE, "time is given twice");
          time = parseTime(field, parser.getText());
        }
        // The records of a response can be written again; the homes set their own time.
        case "received_at" -> parseNonNegative(field, parser.getText());
        default -> throw new IllegalArgumentException("unknown field '" + field + "'");
      }
    }
    if (key == null) {
      throw new IllegalArgumentException("key or key_base64 is required");
    } else if (!hasValues) {
      records.addKey(key);
    } else if (value == null || sequence == Records.ABSENT) {
      throw new IllegalArgumentException("sequence, and value or value_base64, are required");
    } else if (time != WriterTimes.NONE) {
      records.add(key, Math.max(0, generation), sequence, Instant.ofEpochSecond(time), value);
    } else {
      records.add(key, Math.max(0, generation), sequence, value);
    }
  }

  private byte[] readBytes(String field, byte @Nullable [] previous) throws IOException {
    if (previous != null || !parser.hasToken(JsonToken.VALUE_STRING)) {
      throw new IllegalArgumentException(field + " must be a string, given once and in one form");
    }
    if (field.endsWith("_base64")) {
      return decodeBase64();
    }
    return Limits.encodeText(field, parser.getText());
  }

  /** Decodes the current string from the body's own bytes, unless it has escape sequences. */
  private byte[] decodeBase64() throws IOException {
    int start = (int) parser.currentTokenLocation().getByteOffset() + 1;
    // The start is 0 for UTF-16 input, which has no byte offsets.
    int length = PlainRecordParser.findQuote(body.getBuffer(), start, body.getSize()) - start;
    if (start > 0 && length <= MAX_STRING_LENGTH) {
      try {
        return Base64.getDecoder().decode(body.getBuffer().slice(start, length)).array();
      } catch (IllegalArgumentException e) {
        // A backslash is not base64. Any other cause is reported by the second attempt.
      }
    }
    return Base64.getDecoder().decode(parser.getText());
  }

  /** Returns a view of one record's value. */
  static ByteBuffer sliceValue(RecordList records, int index) {
    ByteBuffer buffer = records.getBuffer();
    int offset = records.getOffset(index);
    int valueLength = Records.getValueLength(buffer, offset);
    return buffer.slice(offset + Records.getValueEnd(buffer, offset) - valueLength, valueLength);
  }

  private static void require(boolean condition, String message) {
    if (!condition) {
      throw new IllegalArgumentException(message);
    }
  }

  /** Returns about how many bytes {@link #writeRecords} writes. */
  static int estimateBytes(RecordList records) {
    return records.getByteCount() / 3 * 4 + (records.size() + 1) * MAX_FIELD_OVERHEAD_BYTES;
  }

  /** Writes the field {@code records}, with null for a key that has no reading. */
  static void writeRecords(JsonGenerator json, RecordList records, boolean hasValues)
      throws IOException {
    json.writeArrayFieldStart("records");
    for (int index = 0; index < records.size(); index++) {
      long sequence = records.getSequence(index);
      if (sequence == Records.ABSENT) {
        json.writeNull();
        continue;
      }
      json.writeStartObject();
      writeKey(json, records.getKey(index));
      writeGeneration(json, records.getGeneration(index));
      json.writeFieldName(SEQUENCE);
      json.writeString(Long.toString(sequence));
      if (hasValues) {
        writeValue(json, records, index);
      }
      json.writeFieldName(RECEIVED_AT);
      json.writeNumber(records.getReceiveTime(index));
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  /** Writes the field {@code records} of a page of the feed. A tombstone has no value field. */
  static void writeChanges(JsonGenerator json, RecordList records) throws IOException {
    json.writeArrayFieldStart("records");
    for (int index = 0; index < records.size(); index++) {
      json.writeStartObject();
      writeVersionFields(json, records, index);
      if (records.getSequence(index) != Records.ABSENT) {
        writeValue(json, records, index);
      }
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private static void writeValue(JsonGenerator json, RecordList records, int index)
      throws IOException {
    if (records.isConflict(index)) {
      json.writeStringField("outcome", Outcome.CONFLICT.name());
    } else {
      writeBase64(json, VALUE_BASE64, sliceValue(records, index));
    }
  }

  static void writeVersionFields(JsonGenerator json, RecordList records, int index)
      throws IOException {
    writeKey(json, records.getKey(index));
    json.writeStringField("version", records.getVersion(index).toString());
    json.writeNumberField("time", records.getReceiveTime(index));
  }

  static void writeKey(JsonGenerator json, byte[] key) throws IOException {
    writeBytes(json, KEY, KEY_BASE64, key);
  }

  /** Returns about how many bytes {@link #writeCounts} writes. */
  static int estimateBytes(PrefixCounts counts) {
    return counts.getCountsByPrefix().keySet().stream()
            .mapToInt(prefix -> prefix.length / 3 * 4 + MAX_FIELD_OVERHEAD_BYTES / 2)
            .sum()
        + MAX_FIELD_OVERHEAD_BYTES;
  }

  static void writeCounts(JsonGenerator json, PrefixCounts counts) throws IOException {
    json.writeNumberField("count", counts.sumCounts());
    json.writeArrayFieldStart("prefixes");
    for (Map.Entry<byte[], Long> entry : counts.getCountsByPrefix().entrySet()) {
      json.writeStartObject();
      writeBytes(json, PREFIX, PREFIX_BASE64, entry.getKey());
      json.writeNumberField("count", entry.getValue());
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private static void writeBytes(
      JsonGenerator json, SerializedString textField, SerializedString base64Field, byte[] bytes)
      throws IOException {
    if (isAscii(bytes) || ByteBufUtil.isText(Unpooled.wrappedBuffer(bytes), UTF_8)) {
      json.writeFieldName(textField);
      json.writeUTF8String(bytes, 0, bytes.length);
    } else {
      writeBase64(json, base64Field, ByteBuffer.wrap(bytes));
    }
  }

  /** Omits generation 0, so that a node of release 0.3.0 accepts such a record in a write. */
  private static void writeGeneration(JsonGenerator json, long generation) throws IOException {
    if (generation != 0) {
      json.writeFieldName(GENERATION);
      json.writeString(Long.toString(generation));
    }
  }

  private static boolean isAscii(byte[] bytes) {
    int bits = 0;
    for (byte next : bytes) {
      bits |= next;
    }
    return bits >= 0;
  }

  private static void writeBase64(JsonGenerator json, SerializedString field, ByteBuffer bytes)
      throws IOException {
    // The JDK's encoder is vectorized; Jackson's is not.
    byte[] encoded = Base64.getEncoder().encode(bytes).array();
    json.writeFieldName(field);
    json.writeRawUTF8String(encoded, 0, encoded.length);
  }

  static void writeHomes(JsonGenerator json, List<Location> locations) throws IOException {
    json.writeArrayFieldStart("homes");
    for (Location location : locations) {
      boolean hasReading = location.isReachable() && location.sequence() != Records.ABSENT;
      json.writeStartObject();
      json.writeStringField("name", location.home().name());
      json.writeBooleanField("reachable", location.isReachable());
      writeGeneration(json, location.generation());
      json.writeStringField("sequence", hasReading ? Long.toString(location.sequence()) : null);
      boolean isDeleted = location.isReachable() && location.deletedSequence() >= 0;
      json.writeStringField(
          "deleted_sequence", isDeleted ? Long.toString(location.deletedSequence()) : null);
      json.writeEndObject();
    }
    json.writeEndArray();
  }
}
