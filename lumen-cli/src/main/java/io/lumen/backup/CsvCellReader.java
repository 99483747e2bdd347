package io.lumen.backup;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Splits CSV with a known delimiter into rows of cells, in bounded memory. */
final class CsvCellReader {
  static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');

  private static final int PEEKED_CHARS = 64 << 10;
  private static final int MAX_COLUMNS = 16_384;
  private static final Pattern LINE_START = Pattern.compile("(?<=\n)|(?<=\r)(?!\n)");

  private final CsvParser parser;
  private final long skippedLineCount;
  private long lineNumber;

  /**
   * Reads the lines that follow the first {@code skippedLineCount}, which the caller has consumed.
   * Spaces belong to the cells, unless {@code headerLabels} show that they pad the columns.
   */
  CsvCellReader(Reader reader, char delimiter, long skippedLineCount, List<String> headerLabels)
      throws IOException {
    this.skippedLineCount = skippedLineCount;
    parser =
        FileFormat.CSV_FACTORY
            .copy()
            .configure(CsvParser.Feature.TRIM_SPACES, isPadded(headerLabels))
            .createParser(reader);
    parser.setSchema(CsvSchema.emptySchema().withColumnSeparator(delimiter));
  }

  private static boolean isPadded(List<String> labels) {
    // A delimiter at the end of the header adds a blank label.
    return labels.stream().skip(1).anyMatch(label -> label.startsWith(" "))
        && labels.stream().skip(1).allMatch(label -> label.startsWith(" ") || label.isBlank());
  }

  /** Throws {@link IllegalArgumentException} if the first cell starts with a byte order mark. */
  static void checkNoByteOrderMark(List<String> cells) {
    if (cells.getFirst().startsWith("\uFEFF")) {
      throw new IllegalArgumentException(
          "the row starts with a byte order mark; remove it, or import concatenated files separately");
    }
  }

  /** Throws {@link IllegalArgumentException} if only a later header pads its columns. */
  void checkPadding(List<String> labels) {
    if (isPadded(labels) && !parser.isEnabled(CsvParser.Feature.TRIM_SPACES)) {
      throw new IllegalArgumentException(
          "this header has spaces after its delimiters, but the first has none; import the files separately");
    }
  }

  /** Returns the first lines with their line ends, without consuming them. The last has none. */
  static List<String> peekLines(BufferedReader reader) throws IOException {
    var start = CharBuffer.allocate(PEEKED_CHARS);
    reader.mark(PEEKED_CHARS + 1);
    for (int count = 0; count >= 0 && start.hasRemaining(); ) {
      count = reader.read(start);
    }
    reader.reset();
    return List.of(LINE_START.split(start.flip(), -1));
  }

  /** Returns the cells of one line, or none if it is empty or is no CSV with this delimiter. */
  static List<String> splitLine(String line, char delimiter) throws IOException {
    try {
      List<String> cells =
          new CsvCellReader(new StringReader(line), delimiter, 0, List.of()).readRow();
      return cells == null ? List.of() : cells;
    } catch (JsonProcessingException | IllegalArgumentException e) {
      return List.of();
    }
  }

  /**
   * Throws {@link IllegalArgumentException} if the row has more than {@code columnCount} cells, and
   * one after {@code lastUsedIndex} is not blank: an unquoted delimiter may have shifted it there.
   */
  static void checkWidth(List<String> cells, int columnCount, int lastUsedIndex) {
    if (cells.size() <= columnCount) {
      return;
    }
    for (int index = Math.min(columnCount, lastUsedIndex + 1); index < cells.size(); index++) {
      if (!cells.get(index).isBlank()) {
        throw new IllegalArgumentException(
            "the row has %d cells, but the header has %d; quote a cell that contains the delimiter, or if all rows end with one, add it to the header"
                .formatted(cells.size(), columnCount));
      }
    }
  }

  /** Returns the next row that is not empty, or null at the end. */
  @Nullable List<String> readRow() throws IOException {
    while (true) {
      lineNumber = skippedLineCount + parser.currentLocation().getLineNr();
      if (parser.nextToken() == null) {
        return null;
      }
      List<String> cells = readCells();
      for (String cell : cells) {
        if (!Row.trimEnds(cell).isEmpty()) {
          return cells;
        }
      }
    }
  }

  private List<String> readCells() throws IOException {
    List<String> cells = new ArrayList<>(Column.COUNT);
    long charCount = 0;
    for (String cell = parser.nextTextValue(); cell != null; cell = parser.nextTextValue()) {
      cells.add(cell);
      charCount += cell.length();
      if (cells.size() > MAX_COLUMNS || charCount > 4 * FileFormat.MAX_CELL_CHARS) {
        throw new IllegalArgumentException(
            "the row is too long: cellCount=%d, charCount=%d".formatted(cells.size(), charCount));
      }
    }
    return cells;
  }

  /** Returns the line on which the row that was last read, or is being read, starts. */
  long getLineNumber() {
    return lineNumber;
  }
}
