package io.lumen.kafka;

import java.util.Map;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.json.JsonConverter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/** Converts Connect's records to readings. A replayed record gives the same reading. */
final class ReadingConverter {
  /** A decoder puts this character in place of bytes that are invalid in its encoding. */
  private static final char REPLACEMENT_CHARACTER = '\uFFFD';

  private final SequenceExtractor sequences;
  private final boolean isDeleteEnabled;
  private final JsonConverter json = new JsonConverter();

  ReadingConverter(SequenceExtractor sequences, boolean isDeleteEnabled) {
    this.isDeleteEnabled = isDeleteEnabled;
    this.sequences = sequences;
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

  /** Throws {@link DataException} if the record lacks a usable sequence or value. */
  PendingRecord convertRecord(SinkRecord record, byte[] key) {
    byte[] value = convertValue(record);
    int payloadBytes = key.length + (value == null ? 0 : value.length);
    long heapBytes = HeapEstimator.estimateRecordBytes(record, payloadBytes);
    return new PendingRecord(record, key, sequences.extractSequence(record), value, heapBytes);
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
