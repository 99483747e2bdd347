package io.lumen.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lumen.client.Reading;
import io.lumen.protocol.Records;
import io.lumen.protocol.SilenceFilter;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tombstones, receive times and generations in an export. */
class VersionCellsTest {
  private static final String HEADER =
      "key,sequence,value,value_encoding,lumen_received_at,lumen_generation\n";

  @Property(tries = 300, seed = "1")
  void everyKindOfVersionRoundTrips(
      @ForAll FileFormat format, @ForAll boolean isForSpreadsheet, @ForAll long seed)
      throws IOException {
    var random = new SplittableRandom(seed);
    List<BackupRecord> records = Stream.generate(() -> drawRecord(random)).limit(5).toList();

    assertThat(
            parseRecords(
                format, exportRecords(new RecordEncoder(format, isForSpreadsheet), records)))
        .containsExactlyInAnyOrderElementsOf(records);
  }

  @ParameterizedTest
  @CsvSource({"deleted,text", "1800000000,1800000001", "3:0,4:0", ":17000,:17001"})
  void checksumCoversTheWholeVersion(String original, String replacement) throws IOException {
    var record =
        new BackupRecord(
            new Reading("key", 7, new byte[0]),
            true,
            1_800_000_000,
            3,
            1,
            1_700_000_000_000L,
            true);
    String content = exportRecords(new RecordEncoder(FileFormat.CSV, false), List.of(record));

    assertThatThrownBy(() -> parseRecords(FileFormat.CSV, content.replace(original, replacement)))
        .hasMessageContaining("truncated or modified");
  }

  @Property(seed = "1")
  void skipsTheRowOfAnAbsentKey(@ForAll FileFormat format, @ForAll boolean isForSpreadsheet)
      throws IOException {
    var absent = new BackupRecord(new Reading("absent", -1, new byte[0]), false, 0, 0, 0, 0, true);
    var live = new BackupRecord(new Reading("live", 7, new byte[0]), false, 1000, 0, 0, 0, true);

    assertThat(
            parseRecords(
                format,
                exportRecords(new RecordEncoder(format, isForSpreadsheet), List.of(absent, live))))
        .containsExactly(live);
  }

  @Test
  void rowAddedToASpreadsheetExportIsANewWrite() throws IOException {
    var record = new BackupRecord(new Reading("key", 7, new byte[0]), false, 1000, 0, 0, 0, true);
    String content = exportRecords(new RecordEncoder(FileFormat.CSV, true), List.of(record));

    assertThat(parseRecords(FileFormat.CSV, content + "added,6,v\n"))
        .extracting(BackupRecord::isExported)
        .containsExactly(true, false);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          CSV   | key,sequence,value,lumen_export | k,6,v,end | ``
          CSV   | key,sequence,value,lumen_export,lumen_received_at | k,6,v,start, | b,6,v,end,
          CSV   | key,sequence,value,lumen_export,lumen_generation | k,6,v,end,1:0000000000000001 | ``
          JSONL | `` | {"key":"k","sequence":6,"value":"v","lumen_export":"end"} | ``
          """)
  void rejectsAnExportWhoseReceiveTimesWereDeleted(
      FileFormat format, String firstLine, String secondLine, String thirdLine) {
    String content = String.join("\n", firstLine, secondLine, thirdLine) + "\n";

    assertThatThrownBy(() -> parseRecords(format, content))
        .hasMessageContainingAll("line 2: ", "no lumen_received_at", "delete its lumen_export");
  }

  @Test
  void lineAddedToAJsonLinesExportIsANewWrite() throws IOException {
    var record = new BackupRecord(new Reading("key", 7, new byte[0]), false, 1000, 0, 0, 0, true);
    String content = exportRecords(new RecordEncoder(FileFormat.JSONL, true), List.of(record));

    assertThat(
            parseRecords(
                FileFormat.JSONL, content + "{\"key\":\"b\",\"sequence\":6,\"value\":\"v\"}\n"))
        .extracting(BackupRecord::isExported)
        .containsExactly(true, false);
  }

  @Test
  void rowsBelowAPlainHeaderAfterAnExportAreNewWrites() throws IOException {
    var record = new BackupRecord(new Reading("key", 7, new byte[0]), false, 1000, 0, 0, 0, true);
    String content = exportRecords(new RecordEncoder(FileFormat.CSV, true), List.of(record));

    assertThat(parseRecords(FileFormat.CSV, content + "added,6,v\nkey,sequence,value\nk,6,v\n"))
        .extracting(BackupRecord::isExported)
        .containsExactly(true, false, false);
  }

  @Test
  void exportWithoutReceiveTimesAndMarksHasNewWrites() throws IOException {
    String content =
        "key,sequence,value,key_encoding,value_encoding\n007,1,-1.5,,\nk,2,'=A1,,apostrophe\n";

    assertThat(parseRecords(FileFormat.CSV, content))
        .hasSize(2)
        .noneMatch(BackupRecord::isExported);
    assertThat(parseRecords(FileFormat.CSV, "key,sequence,value,received_at\na,1,v,noon\n"))
        .hasSize(1)
        .noneMatch(BackupRecord::isExported);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a,1,v,deleted,,              | value must be empty
          a,-1,,reset,,                | lumen_generation must be
          a,1,v,,,32:0000000000000001  | lumen_generation must be
          a,1,v,,1800000000000,        | lumen_received_at must be Unix seconds
          """)
  void namesTheMalformedCell(String row, String expectedMessage) {
    assertThatThrownBy(() -> parseRecords(FileFormat.CSV, HEADER + row + "\n"))
        .hasMessageContaining("line 2: " + expectedMessage);
  }

  private static BackupRecord drawRecord(SplittableRandom random) {
    int generation = random.nextBoolean() ? 0 : random.nextInt(31) + 1;
    boolean isTombstone = random.nextBoolean();
    long sequence = random.nextLong(isTombstone && generation > 0 ? Records.ABSENT : 0, 2);
    var reading = new Reading("key", sequence, new byte[isTombstone ? 0 : random.nextInt(2)]);
    long receiveTime = random.nextBoolean() ? 0 : random.nextLong(SilenceFilter.MAX_SECONDS);
    return new BackupRecord(
        reading,
        isTombstone,
        receiveTime,
        generation,
        generation == 0 ? 0 : random.nextLong(),
        0,
        true);
  }

  private static String exportRecords(RecordEncoder encoder, List<BackupRecord> records)
      throws IOException {
    var output = new ByteArrayOutputStream();
    var writer = new ExportWriter(encoder, output);
    writer.writePage(records);
    writer.writeEnd();
    return output.toString(UTF_8);
  }

  private static List<BackupRecord> parseRecords(FileFormat format, String content)
      throws IOException {
    List<BackupRecord> records = new ArrayList<>();
    new ReadingParser("input", format, UTF_8, null)
        .parse(
            new ByteArrayInputStream(content.getBytes(UTF_8)),
            _ -> {},
            (record, _) -> records.add(record));
    return records;
  }
}
