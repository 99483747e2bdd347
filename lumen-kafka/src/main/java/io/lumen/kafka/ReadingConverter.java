package io.lumen.kafka;

import io.lumen.client.LumenClient;
import java.util.Map;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.json.JsonConverter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/** Converts Connect's records to readings. A replayed record gives the same reading. */
final class ReadingConverter {
  /** A decoder puts this character in place of bytes that are invalid in its encoding. */
  private static final char REPLACEMENT_CHARACTER = '\uFFFD';

  static final String GENERATION_HEADER = "lumen-generation";

  /** Allows for a producer's slow clock, but not for a wrong time zone. */
  private static final long MAX_TIME_LEAD_SECONDS = 30 * 60;

  private final NumberExtractor sequences;
  private final @Nullable NumberExtractor times;
  private final NumberExtractor headerGenerations =
      new NumberExtractor("generation", NumberExtractor.Source.HEADER, GENERATION_HEADER);
  private final @Nullable NumberExtractor fieldGenerations;
  private final boolean isDeleteEnabled;
  private final JsonConverter json = new JsonConverter();

  ReadingConverter(
      NumberExtractor sequences,
      @Nullable NumberExtractor times,
      @Nullable String generationFieldName,
      boolean isDeleteEnabled) {
    fieldGenerations =
        generationFieldName == null
            ? null
            : new NumberExtractor("generation", NumberExtractor.Source.FIELD, generationFieldName);
    this.isDeleteEnabled = isDeleteEnabled;
    this.sequences = sequences;
    this.times = times;
    json.configure(
        Map.of(
            "schemas.enable",
            false,
            "decimal.format",
            "NUMERIC",
            "replace.null.with.default",
            false),
        false);
  }

  /** Returns the key's bytes, or throws {@link DataException}. */
  static byte[] convertKey(SinkRecord record) {
    checkText("key", record.key());
    byte[] key = ConnectValues.toBytesOrNull(record.key());
    if (key == null) {
      throw new DataException(
          "The key must be bytes or a string, but is %s"
              .formatted(record.key() == null ? null : record.key().getClass().getName()));
    }
    return key;
  }

  /** Throws {@link DataException} if the record lacks a usable version or value. */
  PendingRecord convertRecord(SinkRecord record, byte[] key) {
    byte[] value = convertValue(record);
    int payloadBytes = key.length + (value == null ? 0 : value.length);
    long heapBytes = HeapEstimator.estimateRecordBytes(record, payloadBytes);
    long sequence = sequences.extractNumber(record);
    Long generation = findGeneration(record);
    var converted =
        new PendingRecord(
            record,
            key,
            generation != null,
            generation == null ? 0 : generation,
            sequence,
            extractTime(record),
            value,
            heapBytes);
    checkTimestamp(converted);
    return converted;
  }

  /** By the present clock alone, a replay would store a record that was rejected before. */
  private static void checkTimestamp(PendingRecord record) {
    Long timestamp = record.source().timestamp();
    if (timestamp == null) {
      return;
    }
    try {
      LumenClient.checkClock(record.generation(), 0, timestamp);
    } catch (IllegalArgumentException e) {
      throw new DataException(
          "With the record's Kafka timestamp as the clock, the " + e.getMessage(), e);
    }
    if (record.time() > timestamp / 1000 + MAX_TIME_LEAD_SECONDS) {
      throw new DataException(
          "The time must be at most %d s after the record's Kafka timestamp (%d Unix seconds), but is %d"
              .formatted(MAX_TIME_LEAD_SECONDS, timestamp / 1000, record.time()));
    }
  }

  /** Returns 0 for the time of arrival. */
  private long extractTime(SinkRecord record) {
    if (times == null) {
      return 0;
    }
    long time = times.extractUnixSeconds(record);
    if (time <= 0) {
      throw new DataException("The time must be at least 1 in Unix seconds, but is " + time);
    }
    return time;
  }

  /** Returns null if neither the header nor the field names a generation. */
  private @Nullable Long findGeneration(SinkRecord record) {
    Long headerGeneration = headerGenerations.findNumber(record);
    Long fieldGeneration = fieldGenerations == null ? null : fieldGenerations.findNumber(record);
    if (headerGeneration == null) {
      return fieldGeneration;
    }
    if (fieldGeneration != null && !fieldGeneration.equals(headerGeneration)) {
      throw new DataException(
          "The record names two generations: %d in the header '%s', and %d in the field of %s"
              .formatted(
                  headerGeneration,
                  GENERATION_HEADER,
                  fieldGeneration,
                  SinkConfig.GENERATION_NAME));
    }
    return headerGeneration;
  }

  /** Keeps bytes or text unchanged, and encodes any other value as JSON. Null is a deletion. */
  private byte @Nullable [] convertValue(SinkRecord record) {
    if (record.value() == null) {
      if (isDeleteEnabled) {
        return null;
      }
      throw new DataException(
          "The value is null; to delete the keys of such records, set %s=true"
              .formatted(SinkConfig.DELETE_ENABLED));
    }
    checkText("value", record.value());
    byte[] value = ConnectValues.toBytesOrNull(record.value());
    return value != null
        ? value
        : json.fromConnectData(record.topic(), record.valueSchema(), record.value());
  }

  private static void checkText(String part, @Nullable Object content) {
    if (content instanceof String text && text.indexOf(REPLACEMENT_CHARACTER) >= 0) {
      throw new DataException(
          "The %s contains U+FFFD, so its converter may have replaced bytes; set %s.converter=%s"
              .formatted(part, part, ConnectRequirements.BYTE_ARRAY_CONVERTER));
    }
  }
}
