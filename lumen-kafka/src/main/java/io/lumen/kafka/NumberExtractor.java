package io.lumen.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.util.Date;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.header.Header;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/** Finds the sequence, the generation or the time of a record, in one header or field. */
final class NumberExtractor {
  enum Source {
    HEADER,
    INT64_HEADER,
    FIELD,
    TIMESTAMP
  }

  /** As Unix seconds this is in the year 5138, and as milliseconds in 1973. */
  private static final long MIN_TIME_MILLIS = 100_000_000_000L;

  private static final int MAX_DIGIT_COUNT = 19;
  private static final JsonFactory JSON = new JsonFactory();

  /** Lenient parsing takes the offsets +01, +0100 and +01:00. */
  private static final DateTimeFormatter TIME_FORMAT =
      new DateTimeFormatterBuilder()
          .parseCaseInsensitive()
          .append(DateTimeFormatter.ISO_LOCAL_DATE_TIME)
          .parseLenient()
          .optionalStart()
          .appendOffset("+HH", "Z")
          .optionalEnd()
          .parseDefaulting(ChronoField.OFFSET_SECONDS, 0)
          .toFormatter(Locale.ROOT)
          .withResolverStyle(ResolverStyle.STRICT);

  private final String quantity;
  private final Source source;
  private final String name;
  private final List<String> fieldPath;

  /** The {@code quantity} is the name of the number in error messages. */
  NumberExtractor(String quantity, Source source, String name) {
    this.quantity = quantity;
    this.source = source;
    this.name = name;
    fieldPath = List.of(name.split("\\.", -1));
  }

  /** Returns the number, or throws {@link DataException} if it is missing or malformed. */
  long extractNumber(SinkRecord record) {
    return parseNumber(extractContent(record));
  }

  /** Like {@link #extractNumber}, in Unix seconds. Only a plain integer has no known unit. */
  long extractUnixSeconds(SinkRecord record) {
    Object content = extractContent(record);
    long time = parseNumber(content);
    boolean isMillis =
        time >= MIN_TIME_MILLIS
            || source == Source.TIMESTAMP
            || content instanceof Date
            || isTimeText(decodeText(content));
    return isMillis ? Math.floorDiv(time, 1000) : time;
  }

  private Object extractContent(SinkRecord record) {
    Object content = findContent(record);
    if (content != null) {
      return content;
    }
    // Deleting the current sequence instead would be unsafe to replay.
    throw new DataException(
        source == Source.FIELD && record.value() == null
            ? "A record with a null value must have its %s in the header '%s'"
                .formatted(quantity, name)
            : "The record has no " + describeSource());
  }

  /**
   * Returns the number, or null if it is missing. A deletion has a header in place of the field.
   *
   * @throws DataException if it is malformed
   */
  @Nullable Long findNumber(SinkRecord record) {
    Object content = findContent(record);
    return content == null ? null : parseNumber(content);
  }

  private @Nullable Object findContent(SinkRecord record) {
    return switch (source) {
      case HEADER -> findHeader(record);
      case INT64_HEADER -> decodeInt64(findHeader(record));
      case FIELD -> record.value() == null ? findHeader(record) : findField(record.value());
      case TIMESTAMP -> findProducerTimestamp(record);
    };
  }

  /** The exception fails the task, because every record of the topic would be a dead letter. */
  private @Nullable Long findProducerTimestamp(SinkRecord record) {
    if (record.timestampType() == TimestampType.LOG_APPEND_TIME) {
      throw new ConnectException(
          ("lumen.%s.source=timestamp needs the producer's timestamp, but the broker has replaced"
                  + " it: %s, message.timestamp.type=LogAppendTime. Use another source. Or set"
                  + " message.timestamp.type=CreateTime, set the connector's offsets beyond such"
                  + " records, and resend them")
              .formatted(quantity, RecordWarning.describePosition(record)));
    }
    return record.timestamp();
  }

  @SuppressWarnings("JavaUtilDate") // Connect represents its Timestamp type as a Date.
  private long parseNumber(Object content) {
    if (content instanceof Long number) {
      return number;
    } else if (content instanceof Date date) {
      return date.getTime();
    } else if (content instanceof byte[] bytes) {
      long number = parseDigits(bytes);
      if (number >= 0) {
        return number;
      }
    }
    String text = decodeText(content);
    try {
      return isTimeText(text) ? parseTimeMillis(text) : Long.parseLong(text);
    } catch (NumberFormatException | DateTimeException | ArithmeticException e) {
      throw new DataException(
          ("The %s must be a decimal integer below 2^63, or an ISO 8601 time such as"
                  + " 2026-03-01T12:00:00Z, but is '%.40s'")
              .formatted(describeSource(), text.replaceAll("\\p{Cntrl}", "?")));
    }
  }

  private static String decodeText(Object content) {
    return content instanceof byte[] bytes ? new String(bytes, UTF_8) : content.toString();
  }

  private static boolean isTimeText(String text) {
    return text.indexOf(':') >= 0;
  }

  /**
   * The fast path for the usual header. The result is negative unless the bytes are 1 to 19 digits
   * below 2^63; 19 digits are below 2^64, so an overflow sets the sign bit.
   */
  private static long parseDigits(byte[] bytes) {
    if (bytes.length == 0 || bytes.length > MAX_DIGIT_COUNT) {
      return -1;
    }
    long number = 0;
    for (byte character : bytes) {
      if (character < '0' || character > '9') {
        return -1;
      }
      number = 10 * number + (character - '0');
    }
    return number;
  }

  /** A time without an offset is in UTC. */
  private static long parseTimeMillis(String text) {
    TemporalAccessor time = TIME_FORMAT.parse(text.replace(' ', 'T').replace(',', '.'));
    return OffsetDateTime.from(time).toInstant().toEpochMilli();
  }

  private @Nullable Long decodeInt64(@Nullable Object header) {
    if (header == null) {
      return null;
    }
    if (!(header instanceof byte[] bytes) || bytes.length != Long.BYTES) {
      throw new DataException(
          "The %s must be 8 bytes, with header.converter=%s"
              .formatted(describeSource(), ConnectRequirements.BYTE_ARRAY_CONVERTER));
    }
    // As an integer, eight digits exceed 3 * 10^18, which would supersede all later readings.
    if (parseDigits(bytes) >= 0) {
      throw new DataException(
          "The %s must be an 8-byte integer, but is the text '%s'"
              .formatted(describeSource(), new String(bytes, UTF_8)));
    }
    return ByteBuffer.wrap(bytes).getLong();
  }

  private String describeSource() {
    return switch (source) {
      case HEADER, INT64_HEADER -> "%s header '%s'".formatted(quantity, name);
      case FIELD -> "%s field '%s'".formatted(quantity, name);
      case TIMESTAMP -> "timestamp";
    };
  }

  /** Returns the last header of that name, or else the last whose name differs only in case. */
  private @Nullable Object findHeader(SinkRecord record) {
    Header header = record.headers().lastWithName(name);
    if (header == null) {
      for (Header candidate : record.headers()) {
        if (candidate.key().equalsIgnoreCase(name)) {
          header = candidate;
        }
      }
    }
    return header == null ? null : header.value();
  }

  private @Nullable Object findField(@Nullable Object value) {
    byte[] json = ConnectValues.toBytesOrNull(value);
    if (json != null) {
      return findJsonField(json);
    }
    Object field = value;
    for (String fieldName : fieldPath) {
      field = findChild(field, fieldName);
    }
    return field;
  }

  private static @Nullable Object findChild(@Nullable Object parent, String fieldName) {
    if (parent instanceof Struct struct && struct.schema().field(fieldName) != null) {
      return struct.getWithoutDefault(fieldName);
    }
    return parent instanceof Map<?, ?> map ? map.get(fieldName) : null;
  }

  /** Returns the text of the field. The document is parsed only up to it. */
  private @Nullable String findJsonField(byte[] json) {
    try (JsonParser parser = JSON.createParser(json)) {
      parser.nextToken();
      for (String fieldName : fieldPath) {
        if (!moveToFieldValue(parser, fieldName)) {
          return null;
        }
      }
      String text = parser.getText();
      if (parser.currentToken().isNumeric()) {
        checkNumberEnd(parser, json);
      }
      return parser.currentToken() == JsonToken.VALUE_NULL ? null : text;
    } catch (IOException e) {
      throw new DataException("The value must be JSON with the " + describeSource(), e);
    }
  }

  /** The parser ends a number at any other character, and at the end of a truncated document. */
  private static void checkNumberEnd(JsonParser parser, byte[] json) throws JsonParseException {
    int endOffset = (int) parser.currentLocation().getByteOffset(); // -1 unless it is UTF-8.
    if (endOffset >= json.length || (endOffset >= 0 && ",} \t\r\n".indexOf(json[endOffset]) < 0)) {
      throw new JsonParseException(parser, "A number has no delimiter: endOffset=" + endOffset);
    }
  }

  /** Returns false unless the parser is at the start of an object that has the field. */
  private static boolean moveToFieldValue(JsonParser parser, String fieldName) throws IOException {
    if (parser.currentToken() != JsonToken.START_OBJECT) {
      return false;
    }
    for (String next = parser.nextFieldName(); next != null; next = parser.nextFieldName()) {
      parser.nextToken();
      if (next.equals(fieldName)) {
        return true;
      }
      parser.skipChildren();
    }
    return false;
  }
}
