package io.lumen.backup;

import static java.util.Objects.requireNonNull;

import java.io.BufferedReader;
import java.io.IOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads CSV through a {@link ColumnMapping}. Repeated headers and totals rows are skipped. */
final class MappedCsvRowParser implements RowParser {
  private final ColumnMapping mapping;
  private final Consumer<String> notices;
  private final CsvLayout layout;
  private final Map<String, Integer> indexesBySelector = new HashMap<>();
  private final Map<Integer, Column> unselectedColumnsByIndex = new HashMap<>();
  private final UnselectedColumns unselectedColumns = new UnselectedColumns();
  private final CsvCellReader cellReader;

  MappedCsvRowParser(BufferedReader reader, ColumnMapping mapping, Consumer<String> notices)
      throws IOException {
    this.mapping = mapping;
    this.notices = notices;
    layout = CsvLayout.find(CsvCellReader.peekLines(reader), mapping);
    layout.labels().forEach(ColumnMapping::checkLabel);
    mapping.listSelectors().forEach(it -> indexesBySelector.put(it, layout.getColumnIndex(it)));
    findUnselectedColumns(layout.labels());
    int skippedLineCount = layout.skippedLineCount();
    for (int lineIndex = 0; lineIndex < skippedLineCount; lineIndex++) {
      reader.readLine();
    }
    if (skippedLineCount > 0) {
      notices.accept(
          "Skipped %,d %s before the first record."
              .formatted(skippedLineCount, skippedLineCount == 1 ? "line" : "lines"));
    }
    cellReader = new CsvCellReader(reader, layout.delimiter(), skippedLineCount, layout.labels());
  }

  /** A later header may name the unselected columns differently. */
  private void findUnselectedColumns(List<String> labels) {
    unselectedColumnsByIndex.clear();
    for (int index = 0; index < labels.size(); index++) {
      Column column = UnselectedColumns.findColumn(mapping, labels.get(index));
      if (column != null && !indexesBySelector.containsValue(index)) {
        unselectedColumnsByIndex.put(index, column);
      }
    }
  }

  @Override
  public @Nullable Row readRow() throws IOException {
    for (List<String> cells = cellReader.readRow(); cells != null; cells = cellReader.readRow()) {
      if (isTotalsRow(cells)) {
        notices.accept(TotalsRowFilter.formatNotice(getLineNumber()));
      } else if (isHeader(cells)) {
        cellReader.checkPadding(cells);
        findUnselectedColumns(cells);
      } else {
        return toRow(cells);
      }
    }
    return null;
  }

  private Row toRow(List<String> cells) {
    CsvCellReader.checkNoByteOrderMark(cells);
    CsvCellReader.checkWidth(
        cells, layout.columnCount(), Collections.max(indexesBySelector.values()));
    var row = new Row(getLineNumber());
    mapping.setSelectedCells(row, selector -> getRequiredCell(cells, selector));
    unselectedColumnsByIndex.forEach(
        (index, column) ->
            unselectedColumns.setCell(row, column, index < cells.size() ? cells.get(index) : ""));
    String key = requireNonNull(row.findCell(Column.KEY));
    // A spreadsheet can add up integer sequences, but not times.
    if (mapping.sequenceFormat().equals(SequenceFormat.INTEGER) && TotalsRowFilter.isLabel(key)) {
      throw new IllegalArgumentException(
          "the row with key %s looks like a totals row; delete it, or if it is a meter, add a second key column"
              .formatted(Row.quote(key)));
    }
    row.lacksHeaderColumn = cells.size() < layout.columnCount();
    return row;
  }

  private boolean isHeader(List<String> cells) {
    return !layout.labels().isEmpty()
        && indexesBySelector.keySet().stream()
            .allMatch(it -> getTrimmedCell(cells, it).equals(getTrimmedCell(layout.labels(), it)));
  }

  /** Such a row has a label like Total, and no other text in its sequence columns. */
  private boolean isTotalsRow(List<String> cells) {
    return mapping.sequenceColumns().stream()
            .map(selector -> getTrimmedCell(cells, selector))
            .allMatch(cell -> cell.isEmpty() || TotalsRowFilter.isLabel(cell))
        && cells.stream().anyMatch(TotalsRowFilter::isLabel);
  }

  private String getTrimmedCell(List<String> cells, String selector) {
    int index = requireNonNull(indexesBySelector.get(selector));
    return index < cells.size() ? Row.trim(cells.get(index)) : "";
  }

  private String getRequiredCell(List<String> cells, String selector) {
    int index = requireNonNull(indexesBySelector.get(selector));
    if (index >= cells.size()) {
      throw new IllegalArgumentException(
          "the row ends before column %s: cellCount=%d".formatted(selector, cells.size()));
    }
    return cells.get(index);
  }

  @Override
  public long getLineNumber() {
    return cellReader.getLineNumber();
  }
}
