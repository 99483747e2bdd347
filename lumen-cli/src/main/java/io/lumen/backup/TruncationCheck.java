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
  private int startMarkCount;
  private int editableEndMarkCount;
  private int checkedEndMarkCount;

  /** JSON Lines has no header; there, the first mark identifies an export. */
  TruncationCheck(boolean hasExportHeader) {
    isExport = hasExportHeader;
  }

  /** Checks a last row that no line end follows, before it is decoded. */
  void checkUnterminatedRow(Row row) {
    if (isExport
        || row.findCell(Column.LUMEN_EXPORT) != null
        || row.lacksHeaderColumn
        || "".equals(row.findCell(Column.VALUE_ENCODING))) {
      throw new IllegalArgumentException("the file is truncated: its last row has no line end");
    }
  }

  void addRow(Row row) {
    actualTotals.addChecksum(row.getChecksum());
    String cell = row.findCell(Column.LUMEN_EXPORT);
    if (cell == null) {
      return;
    }
    isExport = true;
    String mark = Row.trimEnds(cell);
    switch (mark) {
      case "" -> {}
      case ExportTotals.START_MARK -> startMarkCount++;
      case ExportTotals.END_MARK -> editableEndMarkCount++;
      default -> {
        expectedTotals.addTotals(ExportTotals.parseMark(mark));
        checkedEndMarkCount++;
      }
    }
  }

  /** Returns whether the file is one export with totals, after {@link #checkTotals}. */
  boolean isSingleCheckedExport() {
    return checkedEndMarkCount == 1;
  }

  /** Checks the totals, after every row has been added. */
  void checkTotals(int exportHeaderCount) {
    int exportCount = Math.max(isExport ? 1 : 0, Math.max(exportHeaderCount, startMarkCount));
    int endMarkCount = editableEndMarkCount + checkedEndMarkCount;
    if (endMarkCount < exportCount) {
      throw new IllegalArgumentException(
          "the export is truncated: "
              + (endMarkCount == 0
                  ? "no row has the end mark"
                  : "the file has %d exports, but %d end marks"
                      .formatted(exportCount, endMarkCount))
              + REMEDY);
    }
    if (editableEndMarkCount > 0 && checkedEndMarkCount > 0) {
      throw new IllegalArgumentException(
          "an export cannot be checked in one file with a --spreadsheet export; import them separately");
    }
    if (checkedEndMarkCount > 0 && !actualTotals.matches(expectedTotals)) {
      throw new IllegalArgumentException(
          "the export is truncated or modified: expected %s, but found %s%s"
              .formatted(expectedTotals, actualTotals, REMEDY));
    }
  }
}
