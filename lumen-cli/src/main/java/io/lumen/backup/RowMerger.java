package io.lumen.backup;

import io.lumen.backup.ImportSummary.Result;
import io.lumen.client.LumenException;
import io.lumen.protocol.Generations;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Outcome;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * Makes one attempt to merge rows into the target, and counts their final results. Thread-safe.
 *
 * <p>Invariant: a row is written unchanged or not at all, and replaces a stored version only if
 * their order is known. A row that is not sent is superseded only if no cut-off needs it. See
 * journal/decisions/import-of-versions.md.
 */
final class RowMerger {
  /** A row to retry. */
  record Failure(ImportRow row, Outcome outcome) {}

  private final ImportTarget target;
  private final boolean trustsGenerations;
  private final ImportSummary summary;

  RowMerger(ImportTarget target, boolean trustsGenerations, ImportSummary summary) {
    this.target = target;
    this.trustsGenerations = trustsGenerations;
    this.summary = summary;
  }

  /** Returns whether {@code record} may be written only after a read of its key. */
  boolean needsComparison(BackupRecord record) {
    return record.hasRepeatedTime() || isOrderUnknown(record, 0);
  }

  /** Counts differ between clusters, and a recovery can reuse one for another meter. */
  private boolean isOrderUnknown(BackupRecord record, long storedGeneration) {
    return !trustsGenerations
        && (record.isUnconverted()
            || Generations.isCount(Math.max(record.generation(), storedGeneration)));
  }

  /** Merges rows of which none needs a comparison, and returns the failed ones. */
  List<Failure> writeRows(List<ImportRow> rows) {
    List<Failure> failures = new ArrayList<>();
    List<ImportRow> staleRows = new ArrayList<>();
    callTarget(
        selectWritableRows(rows, failures),
        target::writeRecords,
        failures,
        (row, outcome) -> {
          switch (outcome) {
            case SAVED -> summary.addResult(row, Result.SAVED);
            case SUPERSEDED -> summary.addResult(row, Result.SUPERSEDED);
            case CONFLICT -> summary.addResult(row, Result.VALUE_CONFLICT);
            case STALE_GENERATION -> {
              if (isOrderUnknown(row.record(), Generations.MAX_COUNT)) {
                staleRows.add(row);
              } else {
                summary.addResult(row, Result.SUPERSEDED);
              }
            }
            case UNAVAILABLE, OVERLOADED, TIMEOUT -> failures.add(new Failure(row, outcome));
          }
        });

    // The outcome does not say whether the stored generation is a count or a time.
    callTarget(
        staleRows,
        target::readVersions,
        failures,
        (row, stored) ->
            summary.addResult(
                row,
                isOrderUnknown(row.record(), stored.version().generation())
                    ? Result.ORDER_CONFLICT
                    : Result.SUPERSEDED));
    return failures;
  }

  /** Omits the rows in conflict. It reads the key of each row whose sequence is its time. */
  private List<ImportRow> selectWritableRows(List<ImportRow> rows, List<Failure> failures) {
    List<ImportRow> writableRows = new ArrayList<>();
    List<ImportRow> timedRows = new ArrayList<>();
    long maxGeneration = Generations.computeLimit(System.currentTimeMillis());
    for (ImportRow row : rows) {
      if (row.record().generation() > maxGeneration) {
        summary.addResult(row, Result.FUTURE_GENERATION);
      } else {
        (row.record().hasTimeSequence() ? timedRows : writableRows).add(row);
      }
    }
    callTarget(
        timedRows,
        target::readVersions,
        failures,
        (row, stored) -> {
          if (stored.conflictsWithTimeSequence(row.record())) {
            summary.addResult(row, Result.SEQUENCE_CONFLICT);
          } else {
            writableRows.add(row);
          }
        });
    return writableRows;
  }

  /**
   * Merges rows that need a comparison, in their order, and returns the failed ones. The import
   * must write none of their keys meanwhile.
   */
  List<Failure> compareAndWriteRows(List<ImportRow> rows) {
    List<Failure> failures = new ArrayList<>();
    List<ImportRow> writableRows = new ArrayList<>();
    Map<ByteBuffer, KeyVersion> writableVersionsByKey = new HashMap<>();
    callTarget(
        rows,
        target::readVersions,
        failures,
        (row, readVersion) -> {
          BackupRecord record = row.record();
          KeyVersion stored =
              writableVersionsByKey.getOrDefault(record.wrapKey(), readVersion.version());
          int order = record.getVersion().compareTo(stored);
          if (order != 0
              && !stored.equals(KeyVersion.NEVER_WRITTEN)
              && isOrderUnknown(record, stored.generation())) {
            summary.addResult(row, Result.ORDER_CONFLICT);
          } else if (record.hasRepeatedTime()) {
            boolean isSuperseded =
                record.getVersion().compareTo(readVersion.version()) < 0
                    && !readVersion.isAfterUnclosedCutoff();
            summary.addResult(row, isSuperseded ? Result.SUPERSEDED : Result.TIME_CONFLICT);
          } else {
            writableRows.add(row);
            writableVersionsByKey.put(record.wrapKey(), order < 0 ? stored : record.getVersion());
          }
        });

    failures.addAll(writeRows(writableRows));
    return failures;
  }

  /** Passes each row's result to {@code consumer}, or adds all rows to {@code failures}. */
  private static <T> void callTarget(
      List<ImportRow> rows,
      Function<List<BackupRecord>, List<T>> request,
      List<Failure> failures,
      BiConsumer<ImportRow, T> consumer) {
    if (rows.isEmpty()) {
      return;
    }
    try {
      List<T> results = request.apply(rows.stream().map(ImportRow::record).toList());
      for (int index = 0; index < rows.size(); index++) {
        consumer.accept(rows.get(index), results.get(index));
      }
    } catch (LumenException e) {
      rows.forEach(row -> failures.add(new Failure(row, e.getOutcome())));
    }
  }
}
