package io.lumen.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lumen.backup.BackupRecord.Ambiguity;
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
      @ForAll FileFormat format,
      @ForAll boolean isForSpreadsheet,
      @ForAll boolean isUnconverted,
      @ForAll long seed)
      throws IOException {
    var random = new SplittableRandom(seed);
    Ambiguity ambiguity = isUnconverted ? Ambiguity.UNCONVERTED_DIRECTORY : Ambiguity.NONE;
    List<BackupRecord> records =
        Stream.generate(() -> drawRecord(random, ambiguity)).limit(5).toList();

    assertThat(
            parseRecords(
                format, exportRecords(new RecordEncoder(format, isForSpreadsheet), records)))
        .containsExactlyInAnyOrderElementsOf(records);
  }

  @ParameterizedTest
  @CsvSource({
    "deleted,text",
    "1800000000,1800000001",
    "1700000000000,1700000000001",
    "unconverted,''"
  })
  void checksumCoversTheWholeVersion(String original, String replacement) throws IOException {
    var record =
        new BackupRecord(
            new Reading("key", 7, new byte[0]),
            1_700_000_000_000L,
            true,
            1_800_000_000,
            Ambiguity.UNCONVERTED_DIRECTORY);
    String content = exportRecords(new RecordEncoder(FileFormat.CSV, false), List.of(record));

    assertThatThrownBy(() -> parseRecords(FileFormat.CSV, content.replace(original, replacement)))
        .hasMessageContaining("truncated or modified");
  }

  @Property(seed = "1")
  void skipsTheRowOfAnAbsentKey(@ForAll FileFormat format, @ForAll boolean isForSpreadsheet)
      throws IOException {
    var absent = createRecord("absent", 0, -1, false);
    var live = createRecord("live", 0, 7, false);

    assertThat(
            parseRecords(
                format,
                exportRecords(new RecordEncoder(format, isForSpreadsheet), List.of(absent, live))))
        .containsExactly(live);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          CSV   | added,6,v
          JSONL | {"key":"added","sequence":6,"value":"v"}
          """)
  void rowAddedToASpreadsheetExportHasNoReceiveTime(FileFormat format, String line)
      throws IOException {
    String content =
        exportRecords(new RecordEncoder(format, true), List.of(createRecord("key", 32, 7, false)));

    assertThat(parseRecords(format, content + line + "\n"))
        .extracting(BackupRecord::receiveTime)
        .containsExactly(0L, BackupRecord.NO_RECEIVE_TIME);
  }

  @Test
  void checksumOfAnExportWithoutReceiveTimesDetectsChanges() throws IOException {
    var totals = new ExportTotals();
    totals.addRecord(parseRecords(FileFormat.CSV, HEADER + "k,6,v\n").getFirst(), "");
    String content =
        "key,sequence,value,lumen_export,lumen_generation\nk,6,v," + totals.formatMark() + ",\n";

    assertThat(parseRecords(FileFormat.CSV, content)).hasSize(1);
    assertThatThrownBy(() -> parseRecords(FileFormat.CSV, content.replace(",\n", ",32\n")))
        .hasMessageContaining("truncated or modified");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a,1,v,deleted,,              | value must be empty
          a,-1,,reset,,                | lumen_generation must be
          a,1,v,,1800000000000,        | lumen_received_at must be Unix seconds
          """)
  void namesTheMalformedCell(String row, String expectedMessage) {
    assertThatThrownBy(() -> parseRecords(FileFormat.CSV, HEADER + row + "\n"))
        .hasMessageContaining("line 2: " + expectedMessage);
  }

  /** Returns a record with an empty value, and an unknown receive time. */
  static BackupRecord createRecord(
      String key, long generation, long sequence, boolean isTombstone) {
    return new BackupRecord(
        new Reading(key, sequence, new byte[0]), generation, isTombstone, 0, Ambiguity.NONE);
  }

  private static BackupRecord drawRecord(SplittableRandom random, Ambiguity ambiguity) {
    long generation = List.of(0L, 1L, 31L, 32L, 1_700_000_000_001L).get(random.nextInt(5));
    boolean isTombstone = random.nextBoolean();
    long sequence = random.nextLong(isTombstone && generation > 0 ? Records.ABSENT : 0, 2);
    var reading = new Reading("key", sequence, new byte[isTombstone ? 0 : random.nextInt(2)]);
    long receiveTime = random.nextBoolean() ? 0 : random.nextLong(SilenceFilter.MAX_SECONDS);
    return new BackupRecord(reading, generation, isTombstone, receiveTime, ambiguity);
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
