package io.lumen.backup;

import io.lumen.client.LumenClient;
import io.lumen.protocol.KeyVersion;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs the passes of one import over its file. A write stores the maximum of two versions, so the
 * whole import can be interrupted and repeated. A failed method throws {@link BackupException}.
 */
public final class Importer {
  private final ReadingParser parser;
  private final Duration retryTimeout;
  private final ImportSummary summary = new ImportSummary();
  private final RowMerger merger;
  private final AtomicLong checkedCount = new AtomicLong();

  private boolean hasComparedRows;

  /** The checked file, if the order of its rows can decide the result. */
  private @Nullable Path fileToRank;

  /** The highest rank in {@link #fileToRank} of each key that needs a comparison. */
  private final Map<ByteBuffer, Rank> highestVersionsByKey = new HashMap<>();

  /**
   * A recovery may have superseded any version of an unconverted directory, so those are lowest.
   */
  private record Rank(boolean isConverted, KeyVersion version) {
    static final Comparator<Rank> ORDER =
        Comparator.comparing(Rank::isConverted).thenComparing(Rank::version);

    Rank(BackupRecord record) {
      this(!record.isUnconverted(), record.getVersion());
    }
  }

  /**
   * Creates an import into the cluster of {@code client}.
   *
   * @param trustsGenerations whether reset counts and unconverted directories merge like any row
   * @param retryTimeout a row that keeps failing for this long ends the import
   */
  public Importer(
      LumenClient client, ReadingParser parser, boolean trustsGenerations, Duration retryTimeout) {
    this(new ClusterWriter(client), parser, trustsGenerations, retryTimeout);
  }

  Importer(
      ImportTarget target, ReadingParser parser, boolean trustsGenerations, Duration retryTimeout) {
    this.parser = parser;
    this.retryTimeout = retryTimeout;
    merger = new RowMerger(target, trustsGenerations, summary);
  }

  /** Returns the live summary. Callable from any thread. */
  public ImportSummary getSummary() {
    return summary;
  }

  /** Returns the records that {@link #checkFile} has read. Callable from any thread. */
  public long getCheckedCount() {
    return checkedCount.get();
  }

  /** Reads the whole file before {@link #importFrom}, so that an invalid one imports nothing. */
  public void checkFile(Path file) throws IOException {
    boolean hasUniqueKeys =
        parseFile(
            file,
            (record, _) -> {
              checkedCount.incrementAndGet();

              hasComparedRows |= isRanked(record);
            });

    fileToRank = hasComparedRows && !hasUniqueKeys ? file : null;
  }

  /**
   * Returns once every record has a final result. Of a checked file, the highest row of a key goes
   * first, because another one could otherwise be stored, and conflict with it.
   */
  public void importFrom(InputStream input, Consumer<String> notices) throws IOException {
    if (fileToRank != null) {
      findHighestVersions(fileToRank);
      try (InputStream firstPass = Files.newInputStream(fileToRank)) {
        mergeRecords(firstPass, _ -> {}, this::isHighestRow);
      }
    }
    mergeRecords(input, notices, record -> !isHighestRow(record));
  }

  private boolean isRanked(BackupRecord record) {
    return merger.needsComparison(record) && !record.hasRepeatedTime();
  }

  /** It takes two passes to keep the other keys out of memory. */
  private void findHighestVersions(Path file) throws IOException {
    parseFile(
        file,
        (record, _) -> {
          if (isRanked(record)) {
            highestVersionsByKey.put(record.wrapKey(), new Rank(record));
          }
        });
    parseFile(
        file,
        (record, _) -> {
          if (compareWithHighest(record) > 0) {
            highestVersionsByKey.put(record.wrapKey(), new Rank(record));
          }
        });
  }

  private boolean isHighestRow(BackupRecord record) {
    return !highestVersionsByKey.isEmpty() && compareWithHighest(record) == 0;
  }

  /** Returns -1 if the key needs no comparison, or the record is never written. */
  private int compareWithHighest(BackupRecord record) {
    Rank highest = highestVersionsByKey.get(record.wrapKey());
    return highest == null || record.hasRepeatedTime()
        ? -1
        : Rank.ORDER.compare(new Rank(record), highest);
  }

  private boolean parseFile(Path file, ObjLongConsumer<BackupRecord> consumer) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return parser.parse(input, _ -> {}, consumer);
    }
  }

  private void mergeRecords(
      InputStream input, Consumer<String> notices, Predicate<BackupRecord> isSelected)
      throws IOException {
    try (var scheduler = new RowScheduler(merger, retryTimeout)) {
      parser.parse(
          input,
          notices,
          (record, lineNumber) -> {
            if (isSelected.test(record)) {
              scheduler.addRecord(record, lineNumber);
            }
          });
      scheduler.finishRows();
    }
  }
}
