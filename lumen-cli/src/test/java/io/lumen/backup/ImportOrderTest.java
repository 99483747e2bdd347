package io.lumen.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.protocol.Generations;
import io.lumen.protocol.KeyVersion;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which version of a key an import keeps, and which rows it reports as conflicts. */
class ImportOrderTest {
  private static final String HEADER =
      "key,sequence,value,value_encoding,lumen_generation,lumen_origin\n";
  private static final String UNCONVERTED_SUFFIX = " unconverted";
  private static final ReadingParser PARSER =
      new ReadingParser("input", FileFormat.CSV, UTF_8, null);

  /** In Berlin, 02:00 to 03:00 occurs twice on 26 October 2025. */
  private static final ReadingParser LOCAL_TIME_PARSER =
      new ReadingParser(
          "input",
          FileFormat.CSV,
          UTF_8,
          new ColumnMapping(
              List.of("1"),
              List.of("2"),
              "3",
              null,
              new TimeFormat(
                  "iso",
                  ZoneId.of("Europe/Berlin"),
                  InstantSource.fixed(Instant.parse("2026-01-01T00:00:00Z")))));

  @TempDir Path directory;
  private MemoryTarget target = new MemoryTarget();

  /** {@code text} is a version of the key k, with an optional {@link #UNCONVERTED_SUFFIX}. */
  private static String formatRow(String text) {
    KeyVersion version = KeyVersion.parseText("row", text.replace(UNCONVERTED_SUFFIX, ""));
    String encoding = version.isDeleted() ? "deleted" : version.sequence() < 0 ? "reset" : "";
    return "k,%d,,%s,%d,%s\n"
        .formatted(
            version.sequence(),
            encoding,
            version.generation(),
            text.endsWith(UNCONVERTED_SUFFIX) ? "unconverted" : "");
  }

  private static String formatFile(List<String> versions) {
    return versions.stream().map(ImportOrderTest::formatRow).collect(joining("", HEADER, ""));
  }

  private ImportSummary importVersions(boolean trustsGenerations, List<String> versions)
      throws IOException {
    return importText(PARSER, trustsGenerations, false, formatFile(versions));
  }

  private ImportSummary importText(
      ReadingParser parser, boolean trustsGenerations, boolean isPipe, String content)
      throws IOException {
    Path file = Files.writeString(directory.resolve("input.csv"), content);
    var importer = new Importer(target, parser, trustsGenerations, Duration.ZERO);
    if (!isPipe) {
      importer.checkFile(file);
    }
    try (InputStream input = Files.newInputStream(file)) {
      importer.importFrom(input, _ -> {});
    }
    return importer.getSummary();
  }

  /** Returns the numbers of saved, superseded and conflicting rows. */
  private static List<Long> listCounts(ImportSummary summary) {
    return List.of(
        summary.getSavedCount(), summary.getSupersededCount(), summary.getConflictCount());
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # case                         | stored          | row                | result
          higher sequence                | 0:5             | 0:6                | saved
          old backup after a swap        | 1700000000000:5 | 0:9000             | superseded
          lagging standby gets the swap  | 0:9000          | 1700000000000:5    | saved
          export of a lagging standby    | 1700000000001:5 | 1700000000000:9000 | superseded
          two resets for one meter       | 1700000000000:5 | 1700000000000:none | superseded
          time above a count             | 31:9000         | 32:none            | saved
          count below a time             | 32:1            | 31:9000            | superseded
          equal counted version          | 1:5             | 1:5                | saved
          count for a lagging standby    | 0:9000          | 1:5                | conflict
          no count, after a reset        | 1:5             | 0:9000             | conflict
          old meter under an equal count | 1:5             | 1:9000             | conflict
          new meter under an equal count | 1:9000          | 1:5                | conflict
          duplicate reset, higher count  | 1:5             | 2:none             | conflict
          lower count                    | 31:9000         | 30:5               | conflict
          counted deletion               | 1:5             | 1:5:deleted        | conflict
          directory with the same record | 0:5             | 0:5 unconverted    | saved
          directory before a recovery    | 0:5             | 0:9000 unconverted | conflict
          directory with a lower record  | 0:9000          | 0:5 unconverted    | conflict
          """)
  void rowReplacesAStoredVersionOnlyIfTheirOrderIsKnown(
      String name, String stored, String row, String expectedResult) throws IOException {
    String rowVersion = row.replace(UNCONVERTED_SUFFIX, "");
    assertThat(listCounts(importVersions(false, List.of(stored)))).containsExactly(1L, 0L, 0L);

    assertThat(listCounts(importVersions(false, List.of(row))))
        .as(name)
        .isEqualTo(
            Stream.of("saved", "superseded", "conflict")
                .map(result -> result.equals(expectedResult) ? 1L : 0L)
                .toList());
    assertThat(target.listVersions())
        .isEqualTo(Map.of("k", expectedResult.equals("saved") ? rowVersion : stored));

    assertThat(importVersions(true, List.of(row)).getConflictCount()).isZero();
    assertThat(target.listVersions())
        .isEqualTo(Map.of("k", findHighest(List.of(stored, rowVersion))));
  }

  private static String findHighest(List<String> versions) {
    return Collections.max(versions.stream().map(it -> KeyVersion.parseText("row", it)).toList())
        .toString();
  }

  private static String drawVersion(Random random) {
    long generation = List.of(0L, 1L, 30L, 31L, 32L, 33L, 1700000000000L).get(random.nextInt(7));
    long sequence = random.nextInt(generation == 0 ? 0 : -1, 3);
    return new KeyVersion(generation, sequence, sequence >= 0 && random.nextBoolean()).toString();
  }

  private static List<String> drawRowsWithDuplicates(Random random) {
    List<String> versions =
        new ArrayList<>(
            Stream.generate(() -> drawVersion(random)).limit(random.nextInt(1, 6)).toList());
    versions.addAll(List.copyOf(versions.subList(0, random.nextInt(versions.size()))));
    Collections.shuffle(versions, random);
    return versions;
  }

  /** Only a highest version with a count can be left out, and the import then reports that. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyOrderOfImportsStoresTheHighestVersion(boolean trustsGenerations) throws IOException {
    var random = new Random(1);
    for (int trial = 0; trial < 300; trial++) {
      target = new MemoryTarget();
      List<String> versions = drawRowsWithDuplicates(random);
      long conflictCount = 0;
      for (String version : versions) {
        conflictCount += importVersions(trustsGenerations, List.of(version)).getConflictCount();
      }

      String highest = findHighest(versions);
      boolean isCount = Generations.isCount(KeyVersion.parseText("row", highest).generation());
      if (trustsGenerations || !isCount || conflictCount == 0) {
        assertThat(target.listVersions()).as("%s", versions).isEqualTo(Map.of("k", highest));
      } else {
        assertThat(target.listVersions().get("k")).isIn(versions);
      }
    }
  }

  @Test
  void everyOrderOfAFilesRowsGivesOneStateAndOneSummary() throws IOException {
    var random = new Random(2);
    for (int trial = 0; trial < 300; trial++) {
      target = new MemoryTarget();
      List<String> versions = drawRowsWithDuplicates(random);
      ImportSummary first = importVersions(false, versions);
      assertThat(target.listVersions()).isEqualTo(Map.of("k", findHighest(versions)));

      target = new MemoryTarget();
      ImportSummary second = importVersions(false, versions.reversed());
      assertThat(target.listVersions()).isEqualTo(Map.of("k", findHighest(versions)));
      assertThat(second.getRecordCount()).isEqualTo(versions.size());
      assertThat(second.getConflictCount()).as("%s", versions).isEqualTo(first.getConflictCount());
    }
  }

  @ParameterizedTest
  @CsvSource({"0:9000, 1:5", "1:9000, 2:5", "0:5 unconverted, 0:6 unconverted"})
  void highestRowGoesBeforeManyBatchesOfLowerOnes(String lower, String highest) throws IOException {
    List<String> versions = new ArrayList<>(Collections.nCopies(10_000, lower));
    versions.add(highest);

    assertThat(listCounts(importVersions(false, versions))).containsExactly(1L, 0L, 10_000L);
    assertThat(target.listVersions())
        .isEqualTo(Map.of("k", highest.replace(UNCONVERTED_SUFFIX, "")));
  }

  @ParameterizedTest
  @CsvSource({"0:5, 0:9000 unconverted", "0:9000 unconverted, 0:5"})
  void convertedRowGoesBeforeAHigherUnconvertedOne(String first, String second) throws IOException {
    assertThat(listCounts(importVersions(false, List.of(first, second))))
        .containsExactly(1L, 0L, 1L);
    assertThat(target.listVersions()).isEqualTo(Map.of("k", "0:5"));
  }

  /** An expected failure, which passes while a cluster does not store the origin of a row. */
  @Test
  void unconvertedRowOfAnEarlierImportWinsSilently() throws IOException {
    importVersions(false, List.of("0:9000 unconverted"));

    assertThat(listCounts(importVersions(false, List.of("0:5")))).containsExactly(0L, 1L, 0L);
  }

  @ParameterizedTest
  @CsvSource({"0:9000, 1:5", "1:5, 0:9000", "1:5, 2:1", "2:1, 1:5"})
  void pipeKeepsItsFirstRowAndReportsTheOther(String first, String second) throws IOException {
    ImportSummary summary = importText(PARSER, false, true, formatFile(List.of(first, second)));

    assertThat(target.listVersions()).isEqualTo(Map.of("k", first));
    assertThat(summary.describeConflicts())
        .singleElement()
        .asString()
        .contains("lines [3]", "--trust-generations");
  }

  private ImportSummary importLocalTimes(boolean isPipe, List<String> times) throws IOException {
    String content =
        IntStream.range(0, times.size())
            .mapToObj(index -> "k,2025-10-26 %s,%d\n".formatted(times.get(index), index))
            .collect(joining());
    return importText(LOCAL_TIME_PARSER, true, isPipe, content);
  }

  private static Map<String, String> createStateAt(String instant) {
    return Map.of("k", "0:" + Instant.parse(instant).toEpochMilli());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsTheRowsOfARepeatedHourUnlessALaterReadingExists(boolean isPipe) throws IOException {
    ImportSummary ambiguous = importLocalTimes(isPipe, List.of("01:45", "02:00", "02:45", "02:00"));
    assertThat(listCounts(ambiguous)).containsExactly(1L, 0L, 3L);
    assertThat(ambiguous.describeConflicts().getFirst()).contains("lines [2]", "occur twice");
    assertThat(target.listVersions()).isEqualTo(createStateAt("2025-10-25T23:45:00Z"));

    // The stored reading is after the first 02:15, and before the second.
    importLocalTimes(isPipe, List.of("02:45+02:00"));
    assertThat(listCounts(importLocalTimes(isPipe, List.of("02:15")))).containsExactly(0L, 0L, 1L);

    assertThat(listCounts(importLocalTimes(isPipe, List.of("02:00", "02:45", "02:00", "03:00"))))
        .containsExactly(1L, 3L, 0L);
    assertThat(target.listVersions()).isEqualTo(createStateAt("2025-10-26T02:00:00Z"));
  }
}
