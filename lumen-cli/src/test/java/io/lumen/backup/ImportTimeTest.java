package io.lumen.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lumen.client.RecordList;
import io.lumen.protocol.WriterTimes;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The time that an import sends with a row, and the rows that it refuses for their time. */
class ImportTimeTest {
  /** 2026-01-01T00:00Z. */
  private static final long TIME = 1_767_225_600;

  private static final ColumnMapping TIME_MAPPING =
      createMapping(
          new TimeFormat(
              "iso", ZoneId.of("Europe/Berlin"), InstantSource.fixed(Instant.ofEpochSecond(TIME))));
  private static final ColumnMapping INTEGER_MAPPING = createMapping(SequenceFormat.INTEGER);

  private final MemoryTarget target = new MemoryTarget();

  private static ColumnMapping createMapping(SequenceFormat format) {
    return new ColumnMapping(List.of("key"), List.of("sequence"), "value", null, format);
  }

  private ImportSummary importText(@Nullable ColumnMapping mapping, String content)
      throws IOException {
    FileFormat format = content.startsWith("{") ? FileFormat.JSONL : FileFormat.CSV;
    var parser = new ReadingParser("input", format, UTF_8, mapping);
    var importer = new Importer(target, parser, false, Duration.ZERO);
    importer.importFrom(new ByteArrayInputStream(content.getBytes(UTF_8)), _ -> {});
    return importer.getSummary();
  }

  /** Returns the last row as a client sends it at {@code clockSeconds}. */
  private RecordList encodeLastRow(long clockSeconds) {
    var records = new RecordList();
    BackupRecord record = target.getWrittenRecords().getLast();
    record.addTo(records, record.findWriterTime(1000 * clockSeconds));
    return records;
  }

  /** Expected to fail: passes while this known issue exists. */
  @Test
  void timeAsSequenceOfANewKeySupersedesItsLaterCounter() throws IOException {
    importText(TIME_MAPPING, "key,sequence,value\nk,2025-12-31T23:50Z,old\n");

    ImportSummary summary = importText(INTEGER_MAPPING, "key,sequence,value\nk,10,new\n");

    assertThat(summary.getSupersededCount()).isOne();
    assertThat(summary.getConflictCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {-600, 0, 60})
  void timeFormatSendsAWriterTime(long leadSeconds) throws IOException {
    Instant time = Instant.ofEpochSecond(TIME + leadSeconds);
    importText(TIME_MAPPING, "key,sequence,value\nk,%s,v\n".formatted(time));

    assertThat(encodeLastRow(TIME).getWriterTime(0)).isEqualTo(TIME + leadSeconds);
  }

  @Test
  void timeFormatRejectsATimeOverAMinuteAhead() {
    assertThatThrownBy(
            () -> importText(TIME_MAPPING, "key,sequence,value\nk,2026-01-01T00:01:01Z,v\n"))
        .hasMessageContainingAll("line 2", "over a minute in the future");
  }

  /** The row is of 1767225000. The stored time is an arrival, or a writer's time. */
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # case                  | stored sequence | arrival    | writer     | encoding | row generation | result
          later counter           | 10              |            | 1767225600 |          | 0              | conflict
          later counter, untimed  | 10              | 1767225600 |            |          | 0              | conflict
          earlier counter         | 10              |            | 1767220000 |          | 0              | conflict
          counter of 0.1.0        | 10              | 0          |            |          | 0              | conflict
          13-digit counter        | 1000000000042   |            | 1767220000 |          | 0              | conflict
          the same, untimed       | 1000000000042   | 1767220000 |            |          | 0              | conflict
          the same, of 0.1.0      | 1000000000042   | 0          |            |          | 0              | conflict
          time of 0.1.0           | 1767220000000   | 0          |            |          | 0              | saved
          Unix seconds            | 1767220000      | 1767220000 |            |          | 0              | conflict
          deleted counter         | 10              | 1767225600 |            | deleted  | 0              | conflict
          earlier time            | 1767220000000   |            | 1767220000 |          | 0              | saved
          earlier time, with lag  | 1767220000000   | 1767225600 |            |          | 0              | saved
          time before 2001        | 900000000000    |            |            |          | 0              | conflict
          the same, with its time | 900000000000    | 900000000  |            |          | 0              | saved
          later writer's time     | 1767220000000   |            | 1767225600 |          | 0              | conflict
          later time              | 1767225600000   |            | 1767225600 |          | 0              | superseded
          swap after a counter    | 10              |            | 1767220000 |          | 1700000000000  | saved
          swap before a counter   | 10              |            | 1767225600 |          | 1700000000000  | conflict
          swap after a deletion   | 10              | 1767225600 |            | deleted  | 1700000000000  | saved
          """)
  void timeAsSequenceNeitherReplacesALaterReadingNorBlocksACounter(
      String name,
      long sequence,
      @Nullable String arrivalTime,
      @Nullable String writerTime,
      @Nullable String encoding,
      long generation,
      String expectedResult)
      throws IOException {
    importText(
        null,
        "key,sequence,value,lumen_received_at,time,value_encoding\nk,%d,,%s,%s,%s\n"
            .formatted(sequence, arrivalTime, writerTime, encoding)
            .replace("null", ""));
    Map<String, String> storedVersions = target.listVersions();

    ImportSummary summary =
        importText(
            TIME_MAPPING,
            "key,sequence,value,lumen_generation\nk,2025-12-31T23:50Z,v,%d\n"
                .formatted(generation));

    assertThat(summary.getRecordCount()).isOne();
    assertThat(
            Map.of(
                "saved", summary.getSavedCount(),
                "superseded", summary.getSupersededCount(),
                "conflict", summary.getConflictCount()))
        .as(name)
        .containsEntry(expectedResult, 1L);
    assertThat(target.listVersions())
        .isEqualTo(
            expectedResult.equals("saved")
                ? Map.of("k", generation + ":1767225000000")
                : storedVersions);
    assertThat(target.getWrittenRecords()).hasSize(expectedResult.equals("conflict") ? 1 : 2);
  }

  @Test
  void statedVersionReplacesALaterReading() throws IOException {
    importText(null, "key,sequence,value,time\nk,10,v,1767225600\n");
    importText(null, "key,sequence,value,time\nk,11,v,1767225000\n");

    assertThat(target.listVersions()).isEqualTo(Map.of("k", "0:11"));
  }

  /** In Berlin, 02:45 of 26 October 2025 occurs twice. */
  @ParameterizedTest
  @CsvSource({"1767225599, 2", "1767225600, 0"})
  void repeatedLocalTimeIsAConflictIfAnUnclosedCutoffMayNeedIt(
      long cutoffTime, long expectedConflictCount) throws IOException {
    target.setUnclosedCutoffTime(cutoffTime);

    ImportSummary summary =
        importText(
            TIME_MAPPING,
            "key,sequence,value\nk,2025-10-26 02:45,a\nk,2025-10-26 02:45,b\nk,2026-01-01 01:00,c\n");

    assertThat(summary.getConflictCount()).isEqualTo(expectedConflictCount);
    assertThat(summary.getSupersededCount()).isEqualTo(2 - expectedConflictCount);
  }

  @Test
  void sendsASupersededRowOfACountedGeneration() throws IOException {
    importText(null, "key,sequence,value\nk,1700000000000:1,v\n");

    assertThat(importText(null, "key,sequence,value\nk,1:9,v\n").getSupersededCount()).isOne();
    assertThat(target.getWrittenRecords().getLast().generation()).isOne();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "key,sequence,value,Time\nk,1,v,1767225600\n",
        "key,sequence,value,time\nk,1,v,2026-01-01T01:00+01:00\n",
        "key,sequence,value,time\nk,1,v,2026-01-01T01:00:00+0100\n",
        "key,sequence,value,time\nk,1,v,2026-01-01 00:00:00Z\n",
        "{\"key\":\"k\",\"sequence\":1,\"value\":\"v\",\"time\":1767225600}\n"
      })
  void columnNamedTimeIsAWriterTime(String content) throws IOException {
    importText(null, content);
    assertThat(encodeLastRow(TIME).getWriterTime(0)).isEqualTo(TIME);

    importText(INTEGER_MAPPING, content);
    assertThat(encodeLastRow(TIME).getWriterTime(0)).isEqualTo(TIME);
  }

  @ParameterizedTest
  @ValueSource(strings = {"2026-01-01 00:00", "900", "1.77E+09"})
  void otherDataNamedTimeIsSkippedOnlyWithColumnOptions(String cell) throws IOException {
    String content = "key,sequence,value,time\nk,1,v,%s\n".formatted(cell);

    assertThatThrownBy(() -> importText(null, content))
        .hasMessageContainingAll("line 2", cell, "--value-column value");
    assertThatThrownBy(() -> importText(INTEGER_MAPPING, content + "m,1,v,1767225600\n"))
        .hasMessageContainingAll("line 3", cell);
    importText(INTEGER_MAPPING, content);
    assertThat(encodeLastRow(TIME).getReceiveTime(0)).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"1767225600000", "1767225600.5", "2026-01-01 00:00:00 UTC"})
  void instantInAnotherFormatIsRejectedAlsoWithColumnOptions(String cell) {
    String content = "key,sequence,value,time\nk,1,v,%s\n".formatted(cell);

    assertThatThrownBy(() -> importText(null, content))
        .hasMessageContainingAll("line 2", cell, "--value-column value");
    assertThatThrownBy(() -> importText(INTEGER_MAPPING, content))
        .hasMessageContainingAll("line 2", cell, "rename the column");
  }

  @Test
  void selectedColumnNamedTimeMayHaveUnixMilliseconds() throws IOException {
    var mapping =
        new ColumnMapping(List.of("key"), List.of("time"), "value", null, SequenceFormat.INTEGER);

    importText(mapping, "key,time,value\nk,1767225600000,v\n");

    assertThat(target.listVersions()).isEqualTo(Map.of("k", "0:1767225600000"));
  }

  @ParameterizedTest
  @CsvSource({"1767225599, 1", "1767225600, 0"})
  void timeAsSequenceIsAConflictIfAnUnclosedCutoffPrecedesASwap(
      long cutoffTime, long expectedConflictCount) throws IOException {
    importText(null, "key,sequence,value,time\nk,1767225600000:1,v,1767225600\n");
    target.setUnclosedCutoffTime(cutoffTime);

    ImportSummary summary = importText(TIME_MAPPING, "key,sequence,value\nk,2025-12-31T20:00Z,v\n");

    assertThat(summary.getConflictCount()).isEqualTo(expectedConflictCount);
    assertThat(target.getWrittenRecords()).hasSize(2 - (int) expectedConflictCount);
  }

  @Test
  void columnOptionsSkipAnObjectNamedTime() throws IOException {
    String content = "{\"time\":{\"key\":1},\"key\":\"k\",\"sequence\":1,\"value\":\"v\"}\n";

    assertThat(importText(INTEGER_MAPPING, content).getSavedCount()).isOne();
  }

  @Test
  void futureGenerationOfAnExportFailsOnlyItsRow() throws IOException {
    ImportSummary summary =
        importText(null, "key,sequence,value,lumen_export\nk,8000000000000:1,v,start\nm,1,v,end\n");

    assertThat(summary.describeConflicts())
        .singleElement()
        .asString()
        .contains("lines [2]", "one day ahead");
    assertThat(target.listVersions()).isEqualTo(Map.of("m", "0:1"));
  }

  @Test
  void futureGenerationOfAnUnmarkedJsonRowFailsOnlyThatRow() throws IOException {
    ImportSummary summary =
        importText(
            null,
            """
            {"key":"a","sequence":1,"value":"v","lumen_export":"start","lumen_received_at":1767225600}
            {"key":"k","sequence":1,"value":"v","lumen_received_at":1767225600,"lumen_generation":8000000000000}
            {"key":"m","sequence":1,"value":"v","lumen_export":"end","lumen_received_at":1767225600}
            """);

    assertThat(summary.describeConflicts()).singleElement().asString().contains("lines [2]");
    assertThat(target.listVersions()).isEqualTo(Map.of("a", "0:1", "m", "0:1"));
  }

  @Test
  void rejectsAFutureTimeInTheColumnNamedTime() {
    assertThatThrownBy(() -> importText(null, "key,sequence,value,time\nk,1,v,4000000000\n"))
        .hasMessageContainingAll("line 2", "at most 60 s ahead");
  }

  @ParameterizedTest
  @CsvSource({"-600, false", "0, false", "1, true", "60, true", "61, false"})
  void restoredTimeThatIsStillAheadStaysAWriterTime(long leadSeconds, boolean isWriterTime)
      throws IOException {
    importText(INTEGER_MAPPING, "key,sequence,value,lumen_received_at\nk,1,v,1767225600\n");

    RecordList records = encodeLastRow(TIME - leadSeconds);
    assertThat(records.getReceiveTime(0)).isEqualTo(TIME);
    assertThat(records.getWriterTime(0)).isEqualTo(isWriterTime ? TIME : WriterTimes.NONE);
  }
}
