package io.lumen.backup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lumen.client.Reading;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class FileFormatsTest {
  private static final String HEADER = "key,sequence,value\n";
  private static final List<Reading> EXPECTED =
      List.of(createReading("007", 1, "é"), createReading("m2", 9007199254740993L, ""));

  private static Reading createReading(String key, long sequence, String value) {
    return new Reading(key.getBytes(UTF_8), sequence, value.getBytes(UTF_8));
  }

  static List<BackupRecord> toRecords(List<Reading> readings) {
    return readings.stream()
        .map(it -> new BackupRecord(it, 0, false, 1_800_000_000, BackupRecord.Ambiguity.NONE))
        .toList();
  }

  private static List<Reading> parse(FileFormat format, byte[] content) throws IOException {
    List<Reading> readings = new ArrayList<>();
    new ReadingParser("input", format, UTF_8, null)
        .parse(
            new ByteArrayInputStream(content),
            notice -> {},
            (record, line) -> readings.add(record.reading()));
    return readings;
  }

  private static byte[] encode(FileFormat format, List<Reading> readings) throws IOException {
    return encode(new RecordEncoder(format, false), readings);
  }

  private static byte[] encode(RecordEncoder encoder, List<Reading> readings) throws IOException {
    var output = new ByteArrayOutputStream();
    var writer = new ExportWriter(encoder, output);
    // The writer moves its first record to the end.
    List<Reading> rotated = new ArrayList<>(readings);
    Collections.rotate(rotated, 1);
    writer.writePage(toRecords(rotated));
    writer.writeEnd();
    return output.toByteArray();
  }

  @Provide
  Arbitrary<List<Reading>> provideReadings() {
    Arbitrary<byte[]> cells =
        Arbitraries.oneOf(
            Arbitraries.bytes().array(byte[].class).ofMaxSize(12),
            Arbitraries.strings()
                .withChars("=+-@'\"\\#,;| \t\r\n01aé\u00A0\uFEFF\u2028")
                .ofMaxLength(5)
                .map(text -> text.getBytes(UTF_8)));
    return Combinators.combine(
            cells.filter(key -> key.length > 0), Arbitraries.longs().greaterOrEqual(0), cells)
        .as(Reading::new)
        .list()
        .ofMaxSize(20);
  }

  @Property(tries = 2000, seed = "1")
  void roundTripsAnyBytes(
      @ForAll FileFormat format,
      @ForAll boolean isForSpreadsheet,
      @ForAll("provideReadings") List<Reading> readings)
      throws IOException {
    assertThat(parse(format, encode(new RecordEncoder(format, isForSpreadsheet), readings)))
        .isEqualTo(readings);
  }

  @Property(tries = 2000, seed = "1")
  void startsNoCellWithAFormulaUnderAnyDelimiter(@ForAll("provideReadings") List<Reading> readings)
      throws IOException {
    List<Reading> withoutCommas =
        readings.stream()
            .filter(
                it -> !(new String(it.key(), UTF_8) + new String(it.value(), UTF_8)).contains(","))
            .toList();

    assertThat(new String(encode(FileFormat.CSV, withoutCommas), UTF_8))
        .doesNotContainPattern("[,;\t\r\n][ \"]*([=+@]|-[^0-9])");
  }

  @Test
  void exportsOrdinaryTextLiterally() throws IOException {
    List<Reading> readings = List.of(createReading("007", 1, "-1.5"), createReading("k", 2, "=A1"));

    assertThat(new String(encode(FileFormat.CSV, readings), UTF_8).replace("\"", "").lines())
        .containsExactly(
            "key,sequence,value,key_encoding,value_encoding,lumen_export,lumen_received_at,lumen_generation",
            "007,1,-1.5,,,start,1800000000,",
            "k,2,'=A1,,apostrophe,end:2:26eba4af,1800000000,");
    assertThat(
            new String(encode(new RecordEncoder(FileFormat.CSV, true), readings), UTF_8)
                .replace("\"", ""))
        .contains("\n'007,'1,'-1.5,apostrophe,apostrophe,start,'1800000000,\n");
    assertThat(new String(encode(FileFormat.JSONL, readings), UTF_8))
        .endsWith(
            "}\n{\"key\":\"k\",\"sequence\":2,\"value\":\"=A1\",\"lumen_export\":\"end:2:26eba4af\",\"lumen_received_at\":1800000000}\n");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\uFEFFkey,sequence,value\r\n007,1,é\r\nm2,9007199254740993,\r\n",
        "\"Sequence\";\"KEY \";Note;Value\n\n1.0;007;x;é\n;;;\n9007199254740993;m2;;",
        "sep=;\rMeters\r\rkey;sequence;value;\r007;1;é;\rm2;9007199254740993;;\r",
        "key, sequence, value\n007, 1, é\nkey, sequence, value\nm2, 9007199254740993, \n",
        "sequence, key, value, note,\r\n1, 007, é, ok,\r\n9007199254740993, m2, , ok,\r\n",
        "key\tsequence\tvalue\n007\t1\té\nm2\t9007199254740993\t\n"
      })
  void readsCsvAsSpreadsheetsSaveIt(String content) throws IOException {
    assertThat(parse(FileFormat.CSV, content.getBytes(UTF_8))).isEqualTo(EXPECTED);
    assertThat(parse(FileFormat.CSV, content.replace("\uFEFF", "").getBytes(UTF_16)))
        .isEqualTo(EXPECTED);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        HEADER + "\uFEFFa,1,v\n",
        "key,sequence,value,key_encoding\n\uFEFF'a,1,v,apostrophe\n"
      })
  void rejectsAByteOrderMarkBeforeARecord(String content) {
    assertThatThrownBy(() -> parse(FileFormat.CSV, content.getBytes(UTF_8)))
        .hasMessageContaining("line 2: the row starts with a byte order mark");
  }

  @Test
  void exportedKeyMayStartWithAByteOrderMark() throws IOException {
    List<Reading> readings = List.of(createReading("\uFEFFa", 1, "v"));

    assertThat(parse(FileFormat.CSV, encode(FileFormat.CSV, readings))).isEqualTo(readings);
  }

  @Test
  void readsJsonLinesAsEditorsSaveThem() throws IOException {
    String content =
        """
        \uFEFF{"Key": "007", "sequence": "1", "value": "é", "note": {"key": NaN}}\r
        \r
        {"key": "m2", "sequence": 9007199254740993, "value": ""}\
        """;

    assertThat(parse(FileFormat.JSONL, content.getBytes(UTF_8))).isEqualTo(EXPECTED);
  }

  static Stream<Arguments> provideMalformedFiles() {
    String row = "{\"key\":\"a\",\"sequence\":1,\"value\":\"v\"}\n";
    return Stream.of(
        Arguments.of(FileFormat.CSV, "", "line 1: the header"),
        Arguments.of(FileFormat.CSV, "a,1,v\n", "line 1: the header"),
        Arguments.of(
            FileFormat.CSV, "title\n" + HEADER + "a,1,\"x\ny\"\n\nb,1E+5,v", "line 6: seq"),
        Arguments.of(FileFormat.CSV, HEADER + "a,1,v\r\n\r\nb,-1,v\r\n", "line 4: sequence"),
        Arguments.of(FileFormat.CSV, HEADER + "a,1.000,v\n", "line 2: sequence"),
        Arguments.of(FileFormat.CSV, HEADER + "a,9223372036854775808,v\n", "line 2: sequence"),
        Arguments.of(FileFormat.CSV, HEADER + "a,1,1,5\n", "line 2: the row has 4 cells"),
        Arguments.of(
            FileFormat.CSV, "key,sequence,value,flag\na,1,1,5,\n", "line 2: the row has 5"),
        Arguments.of(
            FileFormat.CSV, HEADER + "sequence, key, value\n1, a, v\n", "line 2: this header"),
        Arguments.of(
            FileFormat.CSV, HEADER + "sequence, key, value,\n1, a, v,\n", "line 2: this header"),
        Arguments.of(FileFormat.CSV, HEADER + "a,1\n", "line 2: value is missing"),
        Arguments.of(FileFormat.CSV, HEADER + ",1,v\n", "line 2: key must be 1 to 256"),
        Arguments.of(FileFormat.CSV, HEADER + "a,1,v\nb,1,é\n", "line 3: value is not valid text"),
        Arguments.of(FileFormat.CSV, HEADER + "a,1,\"v\nb,1,v\n", "line 2: Missing closing quote"),
        Arguments.of(FileFormat.CSV, HEADER + "a,1,\"" + "v\n".repeat(1 << 20), "line 2: a cell"),
        Arguments.of(FileFormat.JSONL, row + "\n{\"key\":\"a\",\n" + row, "line 3: "),
        Arguments.of(FileFormat.JSONL, row.replace("\"v\"", "NaN"), "line 1: value is NaN, which"),
        Arguments.of(
            FileFormat.JSONL, row.replace("1", "-Infinity"), "line 1: sequence is -Infinity"),
        Arguments.of(FileFormat.JSONL, row.replace("1", "+1"), "line 1: Unexpected character"),
        Arguments.of(FileFormat.JSONL, "// note\n" + row, "line 1: Unexpected character"),
        Arguments.of(FileFormat.JSONL, row + "oops\n", "line 2: "),
        Arguments.of(FileFormat.JSONL, row + row.replace("\"v\"", "[]"), "line 2: value must be"));
  }

  @ParameterizedTest(name = "{index}: {2}")
  @MethodSource("provideMalformedFiles")
  void namesTheLineOfAnError(FileFormat format, String content, String expectedMessage) {
    assertThatThrownBy(() -> parse(format, content.getBytes(ISO_8859_1)))
        .isInstanceOf(BackupException.class)
        .hasMessageStartingWith("input, " + expectedMessage)
        .hasMessageNotContaining("Feature");
  }
}
