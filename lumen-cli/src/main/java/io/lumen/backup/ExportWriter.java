package io.lumen.backup;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Writes one export, with the marks that {@link TruncationCheck} verifies.
 *
 * <p>Invariant: no proper prefix of the output is a valid input of import. Every row is a record,
 * so the first record that arrives is withheld to become the last row, which carries the end mark.
 * Either all records are from an unconverted directory, or none is. Thread-safe.
 */
final class ExportWriter {
  /**
   * The size of keys and values that ends a chunk. Escapes can make its text several times larger.
   */
  private static final int CHUNK_BYTES = 128 << 10;

  private final RecordEncoder encoder;
  private final OutputStream output;
  private final ExportTotals totals = new ExportTotals();
  private final AtomicLong recordCount = new AtomicLong();
  private @Nullable BackupRecord lastRecord;
  private boolean hasStartRow;

  ExportWriter(RecordEncoder encoder, OutputStream output) {
    this.encoder = encoder;
    this.output = output;
  }

  /** Takes no lock, because a blocked write to a pipe holds that. */
  long getRecordCount() {
    return recordCount.get();
  }

  /** Appends {@code page} in chunks, between which other threads may append theirs. */
  void writePage(List<BackupRecord> page) throws IOException {
    int startIndex = 0;
    int chunkBytes = 0;
    for (int index = 0; index < page.size(); index++) {
      chunkBytes += page.get(index).getByteCount();
      if (chunkBytes >= CHUNK_BYTES || index == page.size() - 1) {
        writeChunk(page.subList(startIndex, index + 1));
        startIndex = index + 1;
        chunkBytes = 0;
      }
    }
  }

  /** Encodes {@code chunk} outside the lock, and appends it. */
  private void writeChunk(List<BackupRecord> chunk) throws IOException {
    var chunkTotals = new ExportTotals();
    chunk.forEach(record -> chunkTotals.addRecord(record, record.formatGeneration()));
    var lines = new ByteArrayOutputStream();
    encoder.writeRecords(chunk.subList(takeMarkedRows(chunk), chunk.size()), "", lines);
    synchronized (this) {
      lines.writeTo(output);
      totals.addTotals(chunkTotals);
    }
    recordCount.addAndGet(chunk.size());
  }

  /** Returns how many leading records of {@code page} became the last row or the first row. */
  private synchronized int takeMarkedRows(List<BackupRecord> page) throws IOException {
    int index = 0;
    if (lastRecord == null && !page.isEmpty()) {
      lastRecord = page.get(index++);
      encoder.writeHeader(lastRecord.isUnconverted(), output);
    }
    if (!hasStartRow && index < page.size()) {
      encoder.writeRecords(List.of(page.get(index++)), ExportTotals.START_MARK, output);
      hasStartRow = true;
    }
    return index;
  }

  /** Completes the export. Call it only after every page has been written. */
  synchronized void writeEnd() throws IOException {
    if (lastRecord == null) {
      encoder.writeEmptyExport(output);
    } else {
      String mark = encoder.isForSpreadsheet() ? ExportTotals.END_MARK : totals.formatMark();
      encoder.writeRecords(List.of(lastRecord), mark, output);
    }
    output.flush();
  }
}
