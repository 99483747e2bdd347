package io.lumen.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lumen.client.Reading;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files in the shapes that utilities and home systems export. */
class ColumnMappingTest {
  private final List<String> notices = new ArrayList<>();

  /** {@code columns} has the key, sequence and value selectors, with a slash between them. */
  private static ColumnMapping createMapping(String columns, String timePattern) {
    String[] selectors = columns.split("/", -1);
    return new ColumnMapping(
        List.of(selectors[0].split(",")),
        List.of(selectors[1].split(",")),
        selectors[2],
        null,
        timePattern.isEmpty()
            ? SequenceFormat.INTEGER
            : new TimeFormat(timePattern, ZoneOffset.UTC, TimeFormatTest.CLOCK));
  }

  private List<String> parseRecords(String columns, String timePattern, String content)
      throws IOException {
    List<String> records = new ArrayList<>();
    FileFormat format = content.startsWith("{") ? FileFormat.JSONL : FileFormat.CSV;
    new ReadingParser("input", format, UTF_8, createMapping(columns, timePattern))
        .parse(
            new ByteArrayInputStream(content.getBytes(UTF_8)),
            notices::add,
            (record, _) -> records.add(formatReading(record.reading())));
    return records;
  }

  private static String formatReading(Reading reading) {
    return "%s|%s|%s"
        .formatted(
            new String(reading.key(), UTF_8),
            Instant.ofEpochMilli(reading.sequence()),
            new String(reading.value(), UTF_8));
  }

  @ParameterizedTest
  @ValueSource(strings = {"1/3/4", "HOME/read at/kWh", "home/3/4"})
  void keepsThePaddingOfValues(String columns) throws IOException {
    String content =
        """
        home,plan,read at,kWh \r
        H1,Night,2026-04-02 06:00:00.0000000, 0.5 \r
        H2,Night,2026-04-02 06:09:13.0000000,Null\r
        """;

    assertThat(parseRecords(columns, "yyyy-MM-dd HH:mm:ss.SSSSSSS", content))
        .containsExactly("H1|2026-04-02T06:00:00Z| 0.5 ", "H2|2026-04-02T06:09:13Z|Null");
  }

  @Test
  void skipsAndCountsTheLinesBeforeTheFirstSequence() throws IOException {
    String content =
        """
        \uFEFFAccount,"Example, Inc.",,
        ,,,
        Start,Meter,Usage,Usage
        04/30/2026 23:45,0071,-,1.25
        """;

    assertThat(parseRecords("2/1/4", "MM/dd/yyyy HH:mm", content))
        .containsExactly("0071|2026-04-30T23:45:00Z|1.25");
    assertThat(notices).containsExactly("Skipped 3 lines before the first record.");
  }

  @ParameterizedTest
  @ValueSource(strings = {"3,4/1,2/5", "Meter,Register/Day,Hour/kWh"})
  void joinsKeyAndSequenceColumns(String columns) throws IOException {
    String content =
        """
        Day;Hour;Meter;Register;kWh;Remark
        02/04/2026;06:15;="0088";Import;1,250;
        Day;Hour;Meter;Register;kWh;Remark
        02/04/2026;06:15;="0088";Export;;
        Total;;;;1,250;
        """;

    assertThat(parseRecords(columns, "dd/MM/yyyy HH:mm", content))
        .containsExactly(
            "0088:Import|2026-04-02T06:15:00Z|1,250", "0088:Export|2026-04-02T06:15:00Z|");
    assertThat(notices).contains("Line 5 is a totals row; it is skipped.");
  }

  @Test
  void readsIntegerSequencesOfAFileWithNoHeader() throws IOException {
    assertThat(parseRecords("3/1/2", "", "1000\tx\tm1\n2000\ty\tm2"))
        .containsExactly("m1|1970-01-01T00:00:01Z|x", "m2|1970-01-01T00:00:02Z|y");
    assertThat(notices).isEmpty();
  }

  @Test
  void onlyTheLastKeyCellMayContainTheSeparator() throws IOException {
    String header = "site,meter,n,kWh\n";

    assertThat(parseRecords("site,meter/n/kWh", "", header + "north,1:7,0,v\n"))
        .containsExactly("north:1:7|1970-01-01T00:00:00Z|v");
    assertThatThrownBy(() -> parseRecords("site,meter/n/kWh", "", header + "north:1,7,0,v\n"))
        .hasMessageContainingAll("line 2", "only the last key column");
  }

  @Test
  void selectsJsonFieldsByName() throws IOException {
    String content = "{\"id\":7,\"at\":\"2026-04-02T06:00+02:00\",\"tags\":[1],\"state\":1.50}\n";

    assertThat(parseRecords("id/at/state", "iso", content))
        .containsExactly("7|2026-04-02T04:00:00Z|1.50");
  }

  /** A tilde in {@code lines} is a line end. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          id/n/kWh | ``         | id,n,kWh,kWh~a,1,2,3            | columns [3, 4] are all named 'kWh'
          id/n/Wh  | ``         | Report,1~id,n,kWh~a,1,2         | columns ['Wh']; line 2 has ['id', 'n', 'kWh']
          1/2/3    | ``         | id,at,kWh~a,01/02/2026,2        | needs --time-format); on line 2, it is '01/02/2026'
          1/2/3    | MM/dd/yyyy | a,28/02/2026,1~a,01/03/2026,2   | line 1: the time '28/02/2026' is invalid
          1/2/3    | iso        | a,2026-04-02,1~b,yesterday,2    | line 2: the sequence 'yesterday'
          1/2/3    | ``         | id,n,kWh~a,1,0,25               | line 2: the row has 4 cells, but the header has 3
          1/2/4    | ``         | id,n,kWh~a,1,2                  | line 2: the row ends before column 4
          1/2/3    | ``         | a,1,b;2;c                       | the delimiter is ambiguous
          1/2/3    | ``         | a 1 b                           | no line has cells
          1,2/3/4  | ``         | a,In,1,2~,Out,1,3               | line 2: key column 1 is empty
          1/2/3    | ``         | 9.9E+17,1,2                     | a spreadsheet has rounded
          1/2/3    | ``         | a,1,2~b,2,3~Total,3,5           | line 3: the row with key 'Total' looks like
          1/2/3    | ``         | key,sequence,value,lumen_export~a,1,2,end | column of an export
          1/2/3    | yyyyMMdd   | 100,NEM12,1~200,M1,E1~300,20260402,0.5,0.5,A~900 | line 3: the row has 5 cells
          id/n/v   | ``         | {"id":"a","n":1,"v":null}       | line 1: the field named 'v' is missing
          """)
  void namesTheCauseOfARejection(
      String columns, String timePattern, String lines, String expectedCause) {
    assertThatThrownBy(() -> parseRecords(columns, timePattern, lines.replace('~', '\n') + "\n"))
        .isInstanceOf(BackupException.class)
        .hasMessageContaining(expectedCause);
  }

  @Test
  void rejectsShiftedCellsBeforeAnEmptyColumn() throws IOException {
    assertThat(parseRecords("id/n/kWh", "", "id,n,kWh,flag\na,1,234.5,,\n")).hasSize(1);
    assertThatThrownBy(() -> parseRecords("id/n/kWh", "", "id,n,kWh,flag\na,1,1,234.5,\n"))
        .hasMessageContaining("line 2: the row has 5 cells");
  }

  @Test
  void rejectsConcatenatedFilesThatWouldChangeAKey() {
    assertThatThrownBy(() -> parseRecords("1/2/3", "", "\uFEFF7001;5;a\n\uFEFF7002;5;b\n"))
        .hasMessageContaining("line 2: the row starts with a byte order mark");
    assertThatThrownBy(() -> parseRecords("id/n/kWh", "", "n,id,kWh\n1,a,2\nn, id, kWh\n1, b, 2\n"))
        .hasMessageContaining("line 3: this header has spaces");
  }

  @Test
  void rejectsAFileThatEndsInsideARow() {
    assertThatThrownBy(() -> parseRecords("1/2/3", "", "id,n,kWh,unit\na,1,0.2"))
        .hasMessageContaining("line 2: the file is truncated");
  }
}
