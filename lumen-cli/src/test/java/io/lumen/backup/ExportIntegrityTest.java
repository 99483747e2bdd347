package io.lumen.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lumen.client.Reading;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ExportIntegrityTest {
  private static final String PLAIN_FILE = "key,sequence,value\na,10,1.5\nb,20,2.5\nc,30,3.5\n";
  private static final String UNMARKED_HEADER = "key,sequence,value,key_encoding,value_encoding\n";
  private static final List<Reading> READINGS =
      List.of(
          new Reading("a", 10, "1.5".getBytes(UTF_8)),
          new Reading("b", 20, "2.5".getBytes(UTF_8)),
          new Reading("c", 30, "3.5".getBytes(UTF_8)));

  private static byte[] exportReadings(RecordEncoder encoder, List<Reading> readings, int pageSize)
      throws IOException {
    var output = new ByteArrayOutputStream();
    var writer = new ExportWriter(encoder, output);
    writer.writePage(List.of());
    for (int index = 0; index < readings.size(); index += pageSize) {
      writer.writePage(
          FileFormatsTest.toRecords(
              readings.subList(index, Math.min(index + pageSize, readings.size()))));
    }
    writer.writeEnd();
    return output.toByteArray();
  }

  private static String exportText(FileFormat format, boolean isForSpreadsheet) throws IOException {
    return new String(
        exportReadings(new RecordEncoder(format, isForSpreadsheet), READINGS, 2), UTF_8);
  }

  private static void parseInto(FileFormat format, byte[] content, List<Reading> readings)
      throws IOException {
    new ReadingParser("input", format, UTF_8, null)
        .parse(
            new ByteArrayInputStream(content),
            _ -> {},
            (record, _) -> readings.add(record.reading()));
  }

  private static List<Reading> parseText(FileFormat format, String content) throws IOException {
    List<Reading> readings = new ArrayList<>();
    parseInto(format, content.getBytes(UTF_8), readings);
    return readings;
  }

  /** Each write is the content of one text buffer. Escapes double the size of these values. */
  @ParameterizedTest
  @EnumSource(FileFormat.class)
  void buffersOnlyAPartOfALargePageAsText(FileFormat format) throws IOException {
    byte[] value = "\"".repeat(65_536).getBytes(UTF_8);
    List<Reading> readings =
        IntStream.range(0, 31).mapToObj(index -> new Reading("k" + index, 1, value)).toList();
    List<Integer> writeSizes = new ArrayList<>();
    var output =
        new ByteArrayOutputStream() {
          @Override
          public synchronized void write(byte[] bytes, int offset, int length) {
            writeSizes.add(length);
            super.write(bytes, offset, length);
          }
        };
    var writer = new ExportWriter(new RecordEncoder(format, false), output);

    writer.writePage(FileFormatsTest.toRecords(readings));
    writer.writeEnd();

    assertThat(Collections.max(writeSizes)).isLessThan(512 << 10);
    assertThat(parseText(format, output.toString(UTF_8)))
        .containsExactlyInAnyOrderElementsOf(readings);
  }

  @Provide
  Arbitrary<List<Reading>> provideReadings() {
    return new FileFormatsTest().provideReadings();
  }

  @Property(tries = 30, seed = "1")
  void rejectsEveryPrefixAndPassesOnNoTruncatedRow(
      @ForAll FileFormat format,
      @ForAll boolean isForSpreadsheet,
      @ForAll @IntRange(min = 1, max = 4) int pageSize,
      @ForAll("provideReadings") List<Reading> readings)
      throws IOException {
    byte[] content =
        exportReadings(new RecordEncoder(format, isForSpreadsheet), readings, pageSize);
    List<Reading> parsed = new ArrayList<>();
    parseInto(format, content, parsed);
    assertThat(parsed).containsExactlyInAnyOrderElementsOf(readings);

    for (int length = 0; length < content.length; length++) {
      byte[] prefix = Arrays.copyOf(content, length);
      parsed.clear();
      assertThatThrownBy(() -> parseInto(format, prefix, parsed), "length=%d", length)
          .isInstanceOf(BackupException.class);
      assertThat(parsed).isSubsetOf(readings);
    }
  }

  @ParameterizedTest
  @EnumSource
  void rejectsAChangedValueAndAMissingRow(FileFormat format) throws IOException {
    String content = exportText(format, false);

    assertThatThrownBy(() -> parseText(format, content.replace("2.5", "2.6")))
        .hasMessageContainingAll("expected 3 records", "found 3 records", "lumen_export");
    assertThatThrownBy(() -> parseText(format, content.replaceAll(".*3\\.5.*\n", "")))
        .hasMessageContainingAll("expected 3 records", "found 2 records");
  }

  @ParameterizedTest
  @EnumSource
  void rejectsASortedExportThatIsCutBeforeBothMarks(FileFormat format) throws IOException {
    String content = exportText(format, false).replaceAll(".*(start|end:).*\n", "");

    assertThat(content).contains("3.5");
    assertThatThrownBy(() -> parseText(format, content)).hasMessageContaining("truncated");
  }

  @ParameterizedTest
  @EnumSource
  void acceptsConcatenatedExportsOnlyIfAllAreComplete(FileFormat format) throws IOException {
    String content = exportText(format, false);

    assertThat(parseText(format, content + content)).hasSize(6);
    assertThatThrownBy(() -> parseText(format, content + content.replaceAll(".*end:.*\n", "")))
        .hasMessageContaining("truncated");
  }

  @ParameterizedTest
  @EnumSource
  void spreadsheetExportDoesNotHideTheTruncationOfAnother(FileFormat format) throws IOException {
    String editable = exportText(format, true);
    String complete = exportText(format, false);
    String truncated = complete.replaceAll(".*end:.*\n", "");

    assertThatThrownBy(() -> parseText(format, truncated + editable))
        .hasMessageContaining("truncated");
    assertThatThrownBy(() -> parseText(format, editable + truncated))
        .hasMessageContaining("truncated");
    assertThatThrownBy(() -> parseText(format, editable + complete.replace("2.5", "2.6")))
        .hasMessageContaining("separately");
    assertThat(parseText(format, editable + editable)).hasSize(6);
  }

  @Test
  void acceptsAnEmptyExportBesideAnotherButNoHeaderWithoutItsRows() throws IOException {
    String complete = exportText(FileFormat.CSV, false);
    String empty =
        new String(exportReadings(new RecordEncoder(FileFormat.CSV, false), List.of(), 1), UTF_8);
    String header = complete.substring(0, complete.indexOf('\n') + 1);

    assertThat(parseText(FileFormat.CSV, empty + complete + empty)).hasSize(3);
    assertThatThrownBy(() -> parseText(FileFormat.CSV, complete + header))
        .hasMessageContaining("truncated");
  }

  @ParameterizedTest
  @ValueSource(strings = {"9.9E+17", "9.9E17", "9.9E+017"})
  void rejectsARoundedKeyUnlessTheFileStatesEncodings(String key) throws IOException {
    assertThatThrownBy(() -> parseText(FileFormat.CSV, PLAIN_FILE + key + ",1,v\n"))
        .hasMessageContainingAll("line 5", "rounded");
    assertThat(parseText(FileFormat.CSV, UNMARKED_HEADER + key + ",1,v,,\n")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rejectsARowThatASortHasPutAboveTheHeader(boolean isForSpreadsheet) throws IOException {
    List<String> lines =
        new ArrayList<>(
            exportText(FileFormat.CSV, isForSpreadsheet).replace("\uFEFF", "").lines().toList());
    Collections.swap(lines, 0, 1);

    assertThatThrownBy(() -> parseText(FileFormat.CSV, String.join("\n", lines) + "\n"))
        .hasMessageContaining("above its header");
  }

  @Test
  void acceptsAnEditedSpreadsheetExport() throws IOException {
    String content = exportText(FileFormat.CSV, true).replace("2.5", "2.6") + "d,1,v,,,\n";

    assertThat(parseText(FileFormat.CSV, content))
        .hasSize(4)
        .contains(new Reading("b", 20, "2.6".getBytes(UTF_8)));
  }

  @Test
  void acceptsAnUnmarkedExportUnlessItEndsInsideAValue() throws IOException {
    assertThat(parseText(FileFormat.CSV, UNMARKED_HEADER + "a,1,v,,\nTotal,1,v,,\n")).hasSize(2);
    assertThatThrownBy(() -> parseText(FileFormat.CSV, UNMARKED_HEADER + "a,1,AAEC"))
        .hasMessageContaining("line 2: the file is truncated");
    assertThatThrownBy(() -> parseText(FileFormat.CSV, UNMARKED_HEADER + "a,1,AAEC,,"))
        .hasMessageContaining("line 2: the file is truncated");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Total,60,7.5",
        "TOTAL:,,7.5\n",
        "Subtotal,60.0,7.5\nGrand total,60,7.5\n",
        "Summe\n"
      })
  void skipsTotalsRows(String rows) throws IOException {
    assertThat(parseText(FileFormat.CSV, PLAIN_FILE + rows)).isEqualTo(READINGS);
  }

  @Test
  void rejectsAnAmbiguousTotalsLabelOnlyInTheLastRow() throws IOException {
    assertThatThrownBy(() -> parseText(FileFormat.CSV, PLAIN_FILE + "Total,3,7.5\n"))
        .hasMessageContainingAll("line 5", "'Total'", "key_encoding");
    assertThat(parseText(FileFormat.CSV, PLAIN_FILE + "total,3,7.5\nd,1,v\n")).hasSize(5);
  }
}
