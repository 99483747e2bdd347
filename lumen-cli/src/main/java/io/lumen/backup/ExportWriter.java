package io.lumen.backup;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes one export, with the marks that {@link TruncationCheck} verifies.
 *
 * <p>Invariant: no proper prefix of the output is a valid input of import. Every row is a record,
 * so the first record that arrives is withheld to become the last row, which carries the end mark.
 * Thread-safe.
 */
final class ExportWriter {
  private final RecordEncoder encoder;
  private final OutputStream output;
  private final ExportTotals totals = new ExportTotals();
  private @Nullable BackupRecord lastRecord;
  private boolean hasStartRow;

  ExportWriter(RecordEncoder encoder, OutputStream output) {
    this.encoder = encoder;
    this.output = output;
  }

  /** Encodes the page outside the lock, and appends it. */
  void writePage(List<BackupRecord> page) throws IOException {
    var pageTotals = new ExportTotals();
    page.forEach(pageTotals::addRecord);
    var lines = new ByteArrayOutputStream();
    encoder.writeRecords(page.subList(takeMarkedRows(page), page.size()), "", lines);
    synchronized (this) {
      lines.writeTo(output);
      totals.addTotals(pageTotals);
    }
  }

  /** Returns how many leading records of {@code page} became the last row or the first row. */
  private synchronized int takeMarkedRows(List<BackupRecord> page) throws IOException {
    int index = 0;
    if (lastRecord == null && !page.isEmpty()) {
      encoder.writeHeader(output);
      lastRecord = page.get(index++);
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
