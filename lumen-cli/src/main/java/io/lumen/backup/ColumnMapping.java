package io.lumen.backup;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where a file with columns of its own has the parts of a record. A column is selected by its name,
 * or by its number from 1.
 *
 * @param keyColumns their cells are joined with a colon
 * @param sequenceColumns their cells are joined with a space
 * @param generationColumn null unless the user has selected one
 */
public record ColumnMapping(
    List<String> keyColumns,
    List<String> sequenceColumns,
    String valueColumn,
    @Nullable String generationColumn,
    SequenceFormat sequenceFormat) {
  private static final Pattern COLUMN_NUMBER = Pattern.compile("[0-9]{1,9}");

  /** Exporters write {@code ="0042"} to make a spreadsheet keep the text 0042. */
  private static final Pattern TEXT_FORMULA = Pattern.compile("=\"([^\"]*)\"");

  /** What a spreadsheet makes of a long meter ID. Many IDs round to the same one. */
  private static final Pattern ROUNDED_NUMBER =
      Pattern.compile("[0-9](([.,][0-9]+)?[Ee]\\+[0-9]{2,3}|[.,][0-9]+[Ee][0-9]{2})");

  /** Throws {@link IllegalArgumentException} if a selector is empty or 0. */
  public ColumnMapping {
    keyColumns = normalizeSelectors("--key-column", keyColumns);
    sequenceColumns = normalizeSelectors("--sequence-column", sequenceColumns);
    valueColumn = normalizeSelectors("--value-column", List.of(valueColumn)).getFirst();
    if (generationColumn != null) {
      generationColumn =
          normalizeSelectors("--generation-column", List.of(generationColumn)).getFirst();
    }
  }

  private static List<String> normalizeSelectors(String optionName, List<String> selectors) {
    List<String> trimmed = selectors.stream().map(Row::trim).toList();
    if (trimmed.isEmpty() || trimmed.stream().anyMatch(selector -> selector.matches("0*"))) {
      throw new IllegalArgumentException(
          "%s takes column names, or numbers from 1, but is %s"
              .formatted(optionName, Row.quote(String.join(",", selectors))));
    }
    return trimmed;
  }

  static boolean isNumber(String selector) {
    return COLUMN_NUMBER.matcher(selector).matches();
  }

  static boolean matchesLabel(String selector, String label) {
    return selector.equalsIgnoreCase(Row.trim(label));
  }

  /** Rejects a column that changes the meaning of the others, which a mapping would ignore. */
  static void checkLabel(String label) {
    Column column = Column.find(label);
    if (column == Column.KEY_ENCODING
        || column == Column.VALUE_ENCODING
        || column == Column.LUMEN_EXPORT
        || column == Column.LUMEN_ORIGIN) {
      throw new IllegalArgumentException(
          "the file has the %s column of an export; import it without column and time options"
              .formatted(column.label));
    }
  }

  List<String> listSelectors() {
    return Stream.of(
            keyColumns.stream(),
            sequenceColumns.stream(),
            Stream.of(valueColumn),
            Stream.ofNullable(generationColumn))
        .flatMap(selectors -> selectors)
        .distinct()
        .toList();
  }

  /** {@code cellGetter} returns the cell of a selector, here and in {@link #setSelectedCells}. */
  String joinSequenceCells(UnaryOperator<String> cellGetter) {
    return sequenceColumns.stream()
        .map(selector -> removeTextFormula(Row.trim(cellGetter.apply(selector))))
        .collect(Collectors.joining(" "));
  }

  /** Sets the cells that a file with the standard columns would have. */
  void setSelectedCells(Row row, UnaryOperator<String> cellGetter) {
    SequenceFormat.Sequence sequence = sequenceFormat.parseSequence(joinSequenceCells(cellGetter));
    row.setCell(Column.SEQUENCE, sequence.cell());
    row.hasRepeatedTime = sequence.isRepeatedTime();
    row.hasTimeSequence = !sequenceFormat.equals(SequenceFormat.INTEGER);
    row.setCell(Column.KEY, joinKeyCells(cellGetter));
    row.setCell(Column.VALUE, removeTextFormula(cellGetter.apply(valueColumn)));
    if (generationColumn != null) {
      row.setCell(Column.LUMEN_GENERATION, removeTextFormula(cellGetter.apply(generationColumn)));
    }
  }

  /** Only the last cell may have a colon, so that distinct rows never share a key. */
  private String joinKeyCells(UnaryOperator<String> cellGetter) {
    List<String> parts =
        keyColumns.stream()
            .map(selector -> toKeyPart(selector, cellGetter.apply(selector)))
            .toList();
    for (int index = 0; index < parts.size() - 1; index++) {
      if (parts.get(index).contains(":")) {
        throw new IllegalArgumentException(
            "key column %s is %s, but only the last key column may contain ':', which joins them; reorder --key-column"
                .formatted(keyColumns.get(index), Row.quote(parts.get(index))));
      }
    }
    return String.join(":", parts);
  }

  private static String toKeyPart(String selector, String cell) {
    String text = removeTextFormula(cell);
    if (Row.trim(text).isEmpty()) {
      throw new IllegalArgumentException("key column %s is empty".formatted(selector));
    }
    checkNotRounded(selector, cell);
    return text;
  }

  static void checkNotRounded(String selector, String cell) {
    if (ROUNDED_NUMBER.matcher(Row.trimEnds(cell)).matches()) {
      throw new IllegalArgumentException(
          "key column %s is %s, a number that a spreadsheet has rounded; use the original file"
              .formatted(selector, Row.quote(cell)));
    }
  }

  static String removeTextFormula(String cell) {
    if (!cell.startsWith("=")) {
      return cell;
    }
    Matcher matcher = TEXT_FORMULA.matcher(cell);
    return matcher.matches() ? matcher.group(1) : cell;
  }
}
