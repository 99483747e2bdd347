package io.lumen.backup;

import io.lumen.backup.RowMerger.Failure;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * Merges the rows of one pass over a file in batches, and retries the failed ones. Not thread-safe.
 *
 * <p>Invariant: a row that needs a comparison is merged after the earlier rows of its key, and
 * before the later ones. Other rows commute, so their batches run in parallel.
 */
final class RowScheduler implements AutoCloseable {
  private static final int PARALLELISM = 16;
  private static final int MAX_BATCH_RECORDS = 2000;
  private static final int MAX_BATCH_BYTES = 1 << 20;

  private final RowMerger merger;
  private final TransferWindow window;
  private final Workers workers = new Workers(PARALLELISM);
  private final Batch plainBatch = new Batch();
  private final Batch comparedBatch = new Batch();
  private final Set<ByteBuffer> comparedKeys = new HashSet<>();

  /** Each key's highest row with a repeated local time. Any row of the file may supersede it. */
  private final Map<ByteBuffer, ImportRow> deferredRowsByKey = new HashMap<>();

  /** A row that keeps failing for {@code retryTimeout} ends the pass. */
  RowScheduler(RowMerger merger, Duration retryTimeout) {
    this.merger = merger;
    window = new TransferWindow(PARALLELISM, MAX_BATCH_RECORDS, retryTimeout);
  }

  void addRecord(BackupRecord record, long lineNumber) {
    var row = new ImportRow(record, lineNumber, 1);
    if (record.hasRepeatedTime()) {
      deferredRowsByKey.merge(record.wrapKey(), row, RowScheduler::combineRows);
    } else if (merger.needsComparison(record)) {
      addComparedRow(row);
    } else {
      addPlainRow(row);
    }
  }

  /** Returns once every row has a final result, or throws {@link BackupException}. */
  void finishRows() {
    deferredRowsByKey.values().forEach(this::addComparedRow);
    mergePendingRows();
  }

  private static ImportRow combineRows(ImportRow first, ImportRow second) {
    boolean isFirstHigher = first.record().getVersion().compareTo(second.record().getVersion()) > 0;
    return new ImportRow(
        (isFirstHigher ? first : second).record(),
        first.lineNumber(),
        first.rowCount() + second.rowCount());
  }

  private void addPlainRow(ImportRow row) {
    if (!comparedKeys.isEmpty() && comparedKeys.contains(row.record().wrapKey())) {
      mergePendingRows();
    }
    plainBatch.addRow(row);
    if (plainBatch.isFull()) {
      submitBatch(plainBatch, merger::writeRows);
    }
  }

  private void addComparedRow(ImportRow row) {
    comparedKeys.add(row.record().wrapKey());
    comparedBatch.addRow(row);
    if (comparedBatch.isFull()) {
      mergePendingRows();
    }
  }

  private void mergePendingRows() {
    submitBatch(plainBatch, merger::writeRows);
    workers.awaitAll();

    submitBatch(comparedBatch, merger::compareAndWriteRows);
    workers.awaitAll();
    comparedKeys.clear();
  }

  private void submitBatch(Batch batch, Function<List<ImportRow>, List<Failure>> attempt) {
    List<ImportRow> rows = batch.takeRows();
    workers.submit(() -> mergeWithRetries(rows, attempt));
  }

  private void mergeWithRetries(
      List<ImportRow> remainingRows, Function<List<ImportRow>, List<Failure>> attempt)
      throws InterruptedException {
    try (var request = window.openRequest()) {
      while (!remainingRows.isEmpty()) {
        List<ImportRow> attemptedRows =
            remainingRows.subList(0, Math.min(request.awaitAttempt(), remainingRows.size()));
        List<Failure> failures = attempt.apply(attemptedRows);
        attemptedRows.clear();
        remainingRows.addAll(0, failures.stream().map(Failure::row).toList());
        if (failures.isEmpty()) {
          request.recordSuccess();
        } else {
          request.awaitRetry(createException(failures.getFirst()));
        }
      }
    }
  }

  private static BackupException createException(Failure failure) {
    return new BackupException(
        "Cannot write the record on line %d: %s %s"
            .formatted(
                failure.row().lineNumber(), failure.outcome(), failure.outcome().getDescription()));
  }

  @Override
  public void close() {
    workers.close();
  }

  private static final class Batch {
    private List<ImportRow> rows = new ArrayList<>();
    private int byteCount;

    void addRow(ImportRow row) {
      rows.add(row);
      byteCount += row.record().getByteCount();
    }

    boolean isFull() {
      return rows.size() == MAX_BATCH_RECORDS || byteCount >= MAX_BATCH_BYTES;
    }

    List<ImportRow> takeRows() {
      List<ImportRow> takenRows = rows;
      rows = new ArrayList<>();
      byteCount = 0;
      return takenRows;
    }
  }
}
