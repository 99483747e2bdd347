package io.lumen.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.lumen.client.Reading;
import io.lumen.kafka.NumberExtractor.Source;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.data.Timestamp;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadingConverterTest {
  private static final long TIMESTAMP_MILLIS = 1_700_000_000_000L;

  @Test
  void readsTheLastHeaderOfAnyIntegralOrTextType() {
    for (Object sequence : List.of((byte) 42, 42, 42L, "42", "42".getBytes(UTF_8))) {
      SinkRecord record = createRecord("meter-1", ByteBuffer.wrap(new byte[] {0, 1, 2}, 1, 2));
      record.headers().addLong("sequence", 1).add("sequence", sequence, null);

      assertThat(convertRecord(Source.HEADER, "sequence", record))
          .isEqualTo(new Reading("meter-1", 42, new byte[] {1, 2}));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "1x", "9223372036854775808", "9999999999999999999", "18446744073709551617"})
  void rejectsAHeaderThatIsNoIntegerOrWouldWrap(String text) {
    SinkRecord record = createRecord("a", "b");
    record.headers().addBytes("n", text.getBytes(UTF_8));

    assertRejected(Source.HEADER, record, "but is '" + text + "'");
  }

  @Test
  void readsTheTimestamp() {
    assertThat(convertRecord(Source.TIMESTAMP, "sequence", createRecord("a", "b")).sequence())
        .isEqualTo(TIMESTAMP_MILLIS);
  }

  @Test
  void readsANestedFieldOfRawJsonAndKeepsTheBytes() {
    String json =
        "{\"n\": 1, \"x\": [{\"meta\": {\"n\": 2}}],  \"meta\": {\"n\": 9007199254740993}}";

    assertThat(convertRecord(Source.FIELD, "meta.n", createRecord("a", json)))
        .isEqualTo(new Reading("a", 9_007_199_254_740_993L, json.getBytes(UTF_8)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"{\"n\":0}", "\uFEFF{\"n\":0}", "{\"é\":1,\"n\":0\n}", "{\"n\":0,\"x\":NaN}"})
  void readsANumberBeforeAnyDelimiter(String json) {
    assertThat(convertRecord(Source.FIELD, "n", createRecord("a", json)).sequence()).isZero();
  }

  @Test
  void storesAStructOrMapAsJson() {
    Schema schema = SchemaBuilder.struct().field("time", Timestamp.SCHEMA).build();
    Struct struct = new Struct(schema).put("time", Date.from(Instant.ofEpochMilli(7)));
    for (Object value : List.of(struct, Map.of("time", 7))) {
      assertThat(convertRecord(Source.FIELD, "time", createRecord("a", value)))
          .isEqualTo(new Reading("a", 7, "{\"time\":7}".getBytes(UTF_8)));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "binary",
        "[1]",
        "{\"other\": [",
        "{\"other\": 1}",
        "{\"n\": null}",
        "{\"n\": {}}",
        "{\"n\": 1.5}",
        "{\"n\": 12x3}",
        "{\"n\": 123",
        "{\"n\": \"2023-02-30T00:00:00Z\"}",
        "{\"n\": \"+999999999-01-01T00:00:00Z\"}",
        "{\"n\": \"22:13:20\"}",
        "{\"n\": 9223372036854775808}"
      })
  void rejectsAValueWithoutAnIntegralField(String value) {
    assertRejected(Source.FIELD, createRecord("a", value), "sequence field 'n'");
  }

  @Test
  void keepsANullFieldThatHasADefault() {
    Schema schema =
        SchemaBuilder.struct()
            .field("kwh", SchemaBuilder.float64().optional().defaultValue(0.0).build())
            .build();

    assertThat(convertRecord(Source.TIMESTAMP, "n", createRecord("a", new Struct(schema))).value())
        .asString(UTF_8)
        .isEqualTo("{\"kwh\":null}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2023-11-14T22:13:20Z",
        "2023-11-14t22:13:20.000999z",
        "2023-11-14T23:13:20+01:00",
        "2023-11-15T03:43:20,000+0530",
        "2023-11-14 17:13:20-05",
        "2023-11-14T22:13:20"
      })
  void readsAnIso8601TimeAsUnixMilliseconds(String time) {
    SinkRecord record = createRecord("a", "{\"n\": \"" + time + "\"}");
    record.headers().addBytes("n", time.getBytes(UTF_8));

    assertThat(convertRecord(Source.FIELD, "n", record).sequence()).isEqualTo(TIMESTAMP_MILLIS);
    assertThat(convertRecord(Source.HEADER, "n", record).sequence()).isEqualTo(TIMESTAMP_MILLIS);
  }

  @Test
  void readsAnInt64HeaderButRejectsEightDigitsAndOtherLengths() {
    SinkRecord record = createRecord("a", "b");
    record.headers().addBytes("n", ByteBuffer.allocate(8).putLong(10_000_042).array());
    assertThat(convertRecord(Source.INT64_HEADER, "n", record).sequence()).isEqualTo(10_000_042);
    assertRejected(Source.HEADER, record, "decimal integer");

    record.headers().addBytes("n", "10000042".getBytes(UTF_8));
    assertRejected(Source.INT64_HEADER, record, "the text '10000042'");

    record.headers().addBytes("n", new byte[4]);
    assertRejected(Source.INT64_HEADER, record, "8 bytes");
  }

  @Test
  void rejectsTextInWhichAConverterReplacedBytes() {
    var text = new String(new byte[] {'a', (byte) 0x80}, UTF_8);

    assertRejected(Source.TIMESTAMP, createRecord(text, "b"), "key.converter");
    assertRejected(Source.TIMESTAMP, createRecord("a", text), "value.converter");
  }

  @Test
  void deletionTakesItsSequenceFromAHeaderIfTheSourceIsAField() {
    var converter =
        new ReadingConverter(new NumberExtractor("sequence", Source.FIELD, "n"), null, null, true);
    SinkRecord record = createRecord("a", null);
    assertThatExceptionOfType(DataException.class)
        .isThrownBy(() -> converter.convertRecord(record, new byte[1]))
        .withMessageContaining("header 'n'");

    record.headers().addString("n", "7");
    assertThat(converter.convertRecord(record, new byte[1]))
        .returns(7L, PendingRecord::sequence)
        .returns(null, PendingRecord::value);
  }

  @Test
  void readsTheGenerationFromTheHeaderOrTheField() {
    assertThat(convertGeneration("{\"meter\": {\"g\": 7}}", Map.of())).isEqualTo(7);
    assertThat(convertGeneration("{\"meter\": {\"g\": 7}}", Map.of("lumen-generation", "7")))
        .isEqualTo(7);
    assertThat(convertGeneration("{}", Map.of("lumen-generation", "0"))).isZero();
    assertThat(convertGeneration("{}", Map.of("lumen-generation", "2023-11-14T22:13:20Z")))
        .isEqualTo(TIMESTAMP_MILLIS);
    assertThat(convertGeneration("{}", Map.of())).isNull();
    assertThat(convertGeneration("{\"meter\": {\"g\": null}}", Map.of())).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"lumen-generation", "meter.g"})
  void deletionTakesItsGenerationFromAHeader(String headerName) {
    assertThat(convertGeneration(null, Map.of(headerName, "7"))).isEqualTo(7);
  }

  @Test
  void rejectsAMalformedOrAmbiguousGeneration() {
    assertThatExceptionOfType(DataException.class)
        .isThrownBy(() -> convertGeneration("{}", Map.of("lumen-generation", "new")))
        .withMessageContainingAll("generation header 'lumen-generation'", "'new'");
    assertThatExceptionOfType(DataException.class)
        .isThrownBy(
            () -> convertGeneration("{\"meter\": {\"g\": 7}}", Map.of("lumen-generation", "8")))
        .withMessageContaining("two generations");
  }

  /** Returns null if the record names no generation. */
  private static Long convertGeneration(String value, Map<String, String> headers) {
    var config =
        new SinkConfig(
            Map.of(
                SinkConfig.SEEDS, "unused:1",
                SinkConfig.SEQUENCE_SOURCE, "timestamp",
                SinkConfig.GENERATION_NAME, "meter.g",
                SinkConfig.DELETE_ENABLED, "true"));
    SinkRecord record = createRecord("a", value);
    headers.forEach(record.headers()::addString);
    PendingRecord converted = config.createReadingConverter().convertRecord(record, new byte[1]);
    return converted.hasGeneration() ? converted.generation() : null;
  }

  @ParameterizedTest
  @ValueSource(strings = {"1677672000", "1677672000999", "\"2023-03-01T13:00:00+01:00\""})
  void readsATimeInSecondsMillisecondsOrIso8601(String time) {
    assertThat(convertTime("field", "{\"time\":" + time + "}")).isEqualTo(1677672000);
  }

  @Test
  void guessesTheUnitOnlyOfAPlainInteger() {
    assertThat(convertTime("field", "{\"time\":21600}")).isEqualTo(21_600);
    assertThat(convertTime("field", "{\"time\":\"1970-01-01T06:00:00Z\"}")).isEqualTo(21_600);
    Schema schema = SchemaBuilder.struct().field("time", Timestamp.SCHEMA).build();
    Struct struct = new Struct(schema).put("time", Date.from(Instant.ofEpochSecond(21_600)));
    assertThat(convertTime("field", struct)).isEqualTo(21_600);
    SinkRecord record = createRecord("a", "b", 21_600_000, TimestampType.CREATE_TIME);
    assertThat(new NumberExtractor("time", Source.TIMESTAMP, "n").extractUnixSeconds(record))
        .isEqualTo(21_600);
  }

  /** The present clock allows all four. */
  @Test
  void limitsTheGenerationAndTheTimeByTheRecordsTimestamp() {
    long maxGeneration = TIMESTAMP_MILLIS + Duration.ofDays(1).toMillis();
    long maxTime = TIMESTAMP_MILLIS / 1000 + 1800;
    assertThat(convertGeneration("{}", Map.of("lumen-generation", "" + maxGeneration)))
        .isEqualTo(maxGeneration);
    assertThat(convertTime("field", Map.of("time", maxTime))).isEqualTo(maxTime);

    assertThatExceptionOfType(DataException.class)
        .isThrownBy(
            () -> convertGeneration("{}", Map.of("lumen-generation", "" + (maxGeneration + 1))))
        .withMessageContainingAll("Kafka timestamp", "generation");
    assertThatExceptionOfType(DataException.class)
        .isThrownBy(() -> convertTime("field", Map.of("time", maxTime + 1)))
        .withMessageContainingAll("Kafka timestamp", "1800 s");
  }

  /** A {@link DataException} would make every record a dead letter. */
  @Test
  void brokersTimestampAsTheSourceFailsTheTask() {
    SinkRecord record = createRecord("a", "b", TIMESTAMP_MILLIS, TimestampType.LOG_APPEND_TIME);
    record.headers().addLong("n", 7);

    assertThat(convertRecord(Source.HEADER, "n", record).sequence()).isEqualTo(7);
    assertThatExceptionOfType(ConnectException.class)
        .isThrownBy(() -> convertRecord(Source.TIMESTAMP, "n", record))
        .isNotInstanceOf(DataException.class)
        .withMessageContainingAll("lumen.sequence.source=timestamp", "LogAppendTime");
  }

  @Test
  void readsAHeaderInAnyCaseButPrefersTheExactName() {
    assertThat(convertGeneration("{}", Map.of("Lumen-Generation", "7"))).isEqualTo(7);
    assertThat(convertGeneration("{}", Map.of("Lumen-Generation", "7", "lumen-generation", "8")))
        .isEqualTo(8);
  }

  @Test
  void takesATimeOnlyOnRequest() {
    assertThat(convertTime("arrival", "{\"time\":1772366400}")).isZero();
    assertThat(convertTime("timestamp", "{}")).isEqualTo(TIMESTAMP_MILLIS / 1000);
    assertThatExceptionOfType(DataException.class)
        .isThrownBy(() -> convertTime("field", "{}"))
        .withMessageContaining("no time field 'time'");
    assertThatExceptionOfType(DataException.class)
        .isThrownBy(() -> convertTime("field", "{\"time\":0}"))
        .withMessageContaining("Unix seconds");
  }

  private static long convertTime(String source, Object value) {
    var config =
        new SinkConfig(
            Map.of(
                SinkConfig.SEEDS,
                "unused:1",
                SinkConfig.SEQUENCE_SOURCE,
                "timestamp",
                SinkConfig.TIME_SOURCE,
                source));
    return config
        .createReadingConverter()
        .convertRecord(createRecord("a", value), new byte[1])
        .time();
  }

  @Test
  void rejectsAMissingHeaderKeyOrValue() {
    assertRejected(Source.HEADER, createRecord("a", "b"), "no sequence header 'n'");
    assertRejected(Source.TIMESTAMP, createRecord(null, "b"), "key must be bytes or a string");
    assertRejected(Source.TIMESTAMP, createRecord(7L, "b"), "java.lang.Long");
    assertRejected(Source.TIMESTAMP, createRecord("a", null), "value is null");
  }

  @Test
  void rejectsInvalidSettingsByName() {
    assertThatExceptionOfType(ConfigException.class)
        .isThrownBy(() -> new SinkConfig(Map.of(SinkConfig.SEEDS, "localhost:port")))
        .withMessageContaining(SinkConfig.SEEDS);
  }

  private static void assertRejected(Source source, SinkRecord record, String expectedMessage) {
    assertThatExceptionOfType(DataException.class)
        .isThrownBy(() -> convertRecord(source, "n", record))
        .withMessageContaining(expectedMessage);
  }

  private static Reading convertRecord(Source source, String name, SinkRecord record) {
    PendingRecord converted =
        new ReadingConverter(new NumberExtractor("sequence", source, name), null, null, false)
            .convertRecord(record, ReadingConverter.convertKey(record));
    return new Reading(converted.key(), converted.sequence(), converted.value());
  }

  private static SinkRecord createRecord(Object key, Object value) {
    return createRecord(key, value, TIMESTAMP_MILLIS, TimestampType.CREATE_TIME);
  }

  private static SinkRecord createRecord(
      Object key, Object value, long timestamp, TimestampType timestampType) {
    Schema schema = value instanceof Struct struct ? struct.schema() : null;
    return new SinkRecord("readings", 0, null, key, schema, value, 0, timestamp, timestampType);
  }
}
