package io.lumen.backup;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads CSV. The header is the first line that names the key, sequence and value columns, and it
 * decides the delimiter. Other columns and empty rows are skipped. A later header, as in
 * concatenated files, applies to the rows after it.
 */
final class CsvRowParser implements RowParser {
  private static final List<Column> REQUIRED = List.of(Column.KEY, Column.SEQUENCE, Column.VALUE);

  private record Header(int lineIndex, char delimiter, List<String> labels) {}

  private final Header firstHeader;
  private final CsvCellReader cellReader;

  /** What each cell of a row holds; null for a column that is not ours. */
  private @Nullable Column[] columns;

  private int sequenceIndex;
  private int exportHeaderCount;

  CsvRowParser(BufferedReader reader, Consumer<String> notices) throws IOException {
    firstHeader = skipToHeader(reader);
    int skippedLineCount = firstHeader.lineIndex();
    if (skippedLineCount > 0) {
      notices.accept(
          "The header is on line %d; the lines above it are skipped."
              .formatted(skippedLineCount + 1));
    }
    setHeader(firstHeader.labels());
    cellReader =
        new CsvCellReader(reader, firstHeader.delimiter(), skippedLineCount, firstHeader.labels());
  }

  private CsvRowParser(CsvRowParser predecessor, Reader reader, long precedingLineCount)
      throws IOException {
    firstHeader = predecessor.firstHeader;
    columns = predecessor.columns;
    sequenceIndex = predecessor.sequenceIndex;
    cellReader =
        new CsvCellReader(
            reader, firstHeader.delimiter(), precedingLineCount, firstHeader.labels());
  }

  /** Creates a parser for later rows of the file, which begins with this one's current header. */
  CsvRowParser createSuccessor(Reader reader, long precedingLineCount) throws IOException {
    return new CsvRowParser(this, reader, precedingLineCount);
  }

  boolean hasSameColumns(CsvRowParser other) {
    return Arrays.equals(columns, other.columns);
  }

  /** Returns the number of lines above the first header. The constructor consumes only those. */
  int getSkippedLineCount() {
    return firstHeader.lineIndex();
  }

  private static Header skipToHeader(BufferedReader reader) throws IOException {
    List<String> lines = CsvCellReader.peekLines(reader);
    for (int lineIndex = 0; lineIndex < lines.size(); lineIndex++) {
      for (char delimiter : CsvCellReader.DELIMITERS) {
        List<String> labels =
            List.of(lines.get(lineIndex).replace("\"", "").split(Pattern.quote("" + delimiter)));
        if (namesRequiredColumns(labels)) {
          if (lineIndex == lines.size() - 1) {
            throw new IllegalArgumentException("the file is truncated: its header has no line end");
          }
          checkSkippedLines(lines.subList(0, lineIndex), delimiter, labels);
          return new Header(lineIndex, delimiter, labels);
        }
      }
      reader.readLine();
    }
    throw new IllegalArgumentException(
        "the header must name the columns key, sequence and value, but the file starts with "
            + Row.quote(lines.getFirst().strip())
            + "; select other columns with --key-column, --sequence-column and --value-column");
  }

  /** An export with no totals would lose the rows that a sort has moved above its header. */
  private static void checkSkippedLines(List<String> lines, char delimiter, List<String> labels)
      throws IOException {
    List<@Nullable Column> named = Arrays.asList(findColumns(labels));
    int sequenceIndex = named.indexOf(Column.SEQUENCE);
    for (String line : named.contains(Column.LUMEN_EXPORT) ? lines : List.<String>of()) {
      List<String> cells = CsvCellReader.splitLine(line, delimiter);
      if (cells.size() > sequenceIndex && cells.get(sequenceIndex).matches("'?-?[0-9]+")) {
        throw new IllegalArgumentException(
            "the export has rows above its header; keep the header first when you sort it");
      }
    }
  }

  @Override
  public @Nullable Row readRow() throws IOException {
    for (List<String> cells = cellReader.readRow(); cells != null; cells = cellReader.readRow()) {
      if (!isHeader(cells)) {
        return toRow(cells);
      }
      // The first header is read here too.
      cellReader.checkPadding(cells);
      setHeader(cells);
      exportHeaderCount += hasHeaderColumn(Column.LUMEN_EXPORT) ? 1 : 0;
    }
    return null;
  }

  private boolean isHeader(List<String> cells) {
    return (sequenceIndex >= cells.size() || !Row.isVersion(cells.get(sequenceIndex)))
        && namesRequiredColumns(cells);
  }

  private void setHeader(List<String> labels) {
    columns = findColumns(labels);
    sequenceIndex = Arrays.asList(columns).indexOf(Column.SEQUENCE);
  }

  private static boolean namesRequiredColumns(List<String> labels) {
    return labels.stream().map(Column::find).toList().containsAll(REQUIRED);
  }

  private static @Nullable Column[] findColumns(List<String> labels) {
    return labels.stream().map(Column::find).toArray(Column[]::new);
  }

  @Override
  public int getExportHeaderCount() {
    return exportHeaderCount;
  }

  private Row toRow(List<String> cells) {
    var row = new Row(getLineNumber());
    row.firstCell = cells.getFirst();
    for (int index = cells.size(); index < columns.length; index++) {
      row.lacksHeaderColumn |= columns[index] != null;
    }
    int lastUsedIndex = 0;
    for (int index = 0; index < Math.min(cells.size(), columns.length); index++) {
      Column column = columns[index];
      if (column != null) {
        row.setCell(column, cells.get(index));
        lastUsedIndex = index;
      }
    }
    // An export writes a key that starts with U+FEFF as text, with an empty key_encoding.
    if (!"".equals(row.findCell(Column.KEY_ENCODING))) {
      CsvCellReader.checkNoByteOrderMark(cells);
    }
    CsvCellReader.checkWidth(cells, columns.length, lastUsedIndex);
    return row;
  }

  @Override
  public boolean hasHeaderColumn(Column column) {
    return Arrays.asList(columns).contains(column);
  }

  @Override
  public long getLineNumber() {
    return cellReader.getLineNumber();
  }
}
