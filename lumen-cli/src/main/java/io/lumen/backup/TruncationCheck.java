package io.lumen.backup;

/**
 * Verifies that a file is complete, as far as its content can show that. A failed check throws
 * {@link IllegalArgumentException}.
 */
final class TruncationCheck {
  private static final String REMEDY =
      "; to import an edited or partial export, delete its %s column or fields"
          .formatted(Column.LUMEN_EXPORT.label);

  private final ExportTotals actualTotals = new ExportTotals();
  private final ExportTotals expectedTotals = new ExportTotals();
  private boolean isExport;
  private boolean hasEndMark;
  private boolean isEditable;

  /** JSON Lines has no header; there, the first mark identifies an export. */
  TruncationCheck(boolean hasExportHeader) {
    isExport = hasExportHeader;
  }

  /** Returns whether the header or a row so far has identified the file as an export. */
  boolean isExport() {
    return isExport;
  }

  /** Checks a last row that no line end follows, before it is decoded. */
  void checkUnterminatedRow(Row row) {
    if (isExport || row.findCell(Column.LUMEN_EXPORT) != null || row.lacksHeaderColumn) {
      throw new IllegalArgumentException("the file is truncated: its last row has no line end");
    }
  }

  void addRow(Row row, BackupRecord record) {
    actualTotals.addRecord(record);
    String cell = row.findCell(Column.LUMEN_EXPORT);
    if (cell == null) {
      return;
    }
    isExport = true;
    String mark = Row.trim(cell);
    hasEndMark |= mark.startsWith(ExportTotals.END_MARK);
    switch (mark) {
      case "", ExportTotals.START_MARK -> {}
      case ExportTotals.END_MARK -> isEditable = true;
      default -> expectedTotals.addTotals(ExportTotals.parseMark(mark));
    }
  }

  /** Checks the totals, after every row has been added. */
  void checkTotals() {
    if (isExport && !hasEndMark) {
      throw new IllegalArgumentException(
          "the export is truncated: no row has the end mark" + REMEDY);
    }
    if (isExport && !isEditable && !actualTotals.matches(expectedTotals)) {
      throw new IllegalArgumentException(
          "the export is truncated or modified: expected %s, but found %s%s"
              .formatted(expectedTotals, actualTotals, REMEDY));
    }
  }
}
