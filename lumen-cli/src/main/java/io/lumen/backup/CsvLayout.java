package io.lumen.backup;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Where the records of a CSV file with a {@link ColumnMapping} begin, and its delimiter.
 *
 * <p>If the mapping names a column, they follow the first line that has all the names. Otherwise
 * they begin at the first line whose sequence has the right form. Its value may still be invalid:
 * skipping such lines would hide a pattern that confuses day and month.
 *
 * @param skippedLineCount the lines before the records, the header included
 * @param labels the cells of the header; empty if there is none
 * @param columnCount the width of the header, or else of the first record
 */
record CsvLayout(char delimiter, int skippedLineCount, List<String> labels, int columnCount) {
  private static final int MAX_LISTED_LABELS = 20;

  /** One line, as it splits at one delimiter. */
  private record Candidate(int lineIndex, char delimiter, List<String> cells) {}

  /**
   * Throws {@link IllegalArgumentException} if the first lines of a file do not fit the mapping.
   */
  static CsvLayout find(List<String> lines, ColumnMapping mapping) throws IOException {
    List<String> names =
        mapping.listSelectors().stream().filter(it -> !ColumnMapping.isNumber(it)).toList();
    Predicate<List<String>> isStart =
        names.isEmpty()
            ? cells -> mapping.sequenceFormat().matchesSyntax(getSequenceText(mapping, cells))
            : cells -> listMissingNames(names, cells).isEmpty();
    List<Candidate> rejected = new ArrayList<>();
    for (int lineIndex = 0; lineIndex < lines.size(); lineIndex++) {
      List<Candidate> starts = new ArrayList<>();
      for (char delimiter : CsvCellReader.DELIMITERS) {
        List<String> cells = CsvCellReader.splitLine(lines.get(lineIndex), delimiter);
        if (cells.size() > 1) {
          (isStart.test(cells) ? starts : rejected).add(new Candidate(lineIndex, delimiter, cells));
        }
      }
      if (starts.size() > 1) {
        throw new IllegalArgumentException(
            "the delimiter is ambiguous: line %d has the columns with '%c' and with '%c'"
                .formatted(lineIndex + 1, starts.get(0).delimiter(), starts.get(1).delimiter()));
      } else if (starts.size() == 1) {
        Candidate start = starts.getFirst();
        return names.isEmpty()
            ? fromFirstRecord(start, rejected, mapping)
            : new CsvLayout(start.delimiter(), lineIndex + 1, start.cells(), start.cells().size());
      }
    }
    throw new IllegalArgumentException(
        rejected.isEmpty()
            ? "no line has cells that a comma, a semicolon, a tab or | separates"
            : names.isEmpty()
                ? explainMissingSequence(rejected, mapping)
                : explainMissingHeader(rejected, names));
  }

  /** The header is the line before the first record, if it has all the selected columns. */
  private static CsvLayout fromFirstRecord(
      Candidate record, List<Candidate> earlier, ColumnMapping mapping) {
    int maxNumber =
        mapping.listSelectors().stream().mapToInt(Integer::parseInt).max().orElseThrow();
    List<String> labels =
        earlier.reversed().stream()
            .filter(it -> it.delimiter() == record.delimiter())
            .findFirst()
            .map(Candidate::cells)
            .filter(cells -> cells.size() >= maxNumber)
            .orElse(List.of());
    int columnCount = (labels.isEmpty() ? record.cells() : labels).size();
    return new CsvLayout(record.delimiter(), record.lineIndex(), labels, columnCount);
  }

  /** Returns the index of the selected cell in each row. */
  int getColumnIndex(String selector) {
    if (ColumnMapping.isNumber(selector)) {
      return Integer.parseInt(selector) - 1;
    }
    List<Integer> numbers = listColumnNumbers(selector, labels);
    if (numbers.size() > 1) {
      throw new IllegalArgumentException(
          "the columns %s are all named %s; select one by its number"
              .formatted(numbers, Row.quote(selector)));
    }
    return numbers.getFirst() - 1;
  }

  /** A label keeps its quotes if a space precedes them. */
  private static List<Integer> listColumnNumbers(String name, List<String> labels) {
    return IntStream.range(0, labels.size())
        .filter(index -> ColumnMapping.matchesLabel(name, labels.get(index).replace("\"", "")))
        .mapToObj(index -> index + 1)
        .toList();
  }

  private static List<String> listMissingNames(List<String> names, List<String> labels) {
    return names.stream().filter(name -> listColumnNumbers(name, labels).isEmpty()).toList();
  }

  private static String getSequenceText(ColumnMapping mapping, List<String> cells) {
    return mapping.joinSequenceCells(
        selector -> {
          int index = Integer.parseInt(selector) - 1;
          return index < cells.size()
              ? cells.get(index).replace("\"", "").replaceFirst("^=", "")
              : "";
        });
  }

  /** Shows the last of the widest lines, which is most likely a record. */
  private static String explainMissingSequence(List<Candidate> candidates, ColumnMapping mapping) {
    Candidate widest =
        Collections.max(candidates.reversed(), Comparator.comparingInt(it -> it.cells().size()));
    return "no line has a sequence that is %s; on line %d, it is %s"
        .formatted(
            mapping.sequenceFormat().describeSyntax(),
            widest.lineIndex() + 1,
            Row.quote(getSequenceText(mapping, widest.cells())));
  }

  private static String explainMissingHeader(List<Candidate> candidates, List<String> names) {
    Candidate nearest =
        Collections.max(
            candidates,
            Comparator.comparingInt((Candidate it) -> -listMissingNames(names, it.cells()).size())
                .thenComparingInt(it -> it.cells().size()));
    return "no header has the columns %s; line %d has %s"
        .formatted(
            listMissingNames(names, nearest.cells()).stream().map(Row::quote).toList(),
            nearest.lineIndex() + 1,
            nearest.cells().stream().limit(MAX_LISTED_LABELS).map(Row::quote).toList());
  }
}
