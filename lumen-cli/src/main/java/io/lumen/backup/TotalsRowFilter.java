package io.lumen.backup;

import java.util.Objects;
import java.util.regex.Pattern;

/** Recognizes the totals and subtotals rows of a spreadsheet, which are not records. */
final class TotalsRowFilter {
  private static final Pattern LABEL =
      Pattern.compile(
          "((grand |sub-?)?total(s|e|es)?|total g[eé]n[eé]ral|(eind|sub)?totaal|sum|sum+a|som+[ae]"
              + "|(gesamt|zwischen)?(summe|ergebnis)|gesamt) ?:?",
          Pattern.CASE_INSENSITIVE | Pattern.UNICODE_CASE);

  private long sequenceSum;
  private long sequenceSumAtLastTotal;

  void addSequence(long sequence) {
    sequenceSum += sequence;
  }

  /**
   * Returns whether the row has a label such as Total, and a sequence cell that is empty or the sum
   * of those above it.
   *
   * @throws IllegalArgumentException if only the key of the last row suggests a total
   */
  boolean isTotalsRow(Row row, boolean isLastRow) {
    String key = Objects.requireNonNullElse(row.findCell(Column.KEY), "");
    boolean isKeyLabel = isLabel(key);
    if (!isKeyLabel && (row.firstCell.equals(key) || !isLabel(row.firstCell))) {
      return false;
    }
    String cell = row.getTrimmedCell(Column.SEQUENCE);
    long sequence = Row.findSequence(cell);
    // Outside the key column the label may name a meter's register, so a sum could be a
    // coincidence.
    boolean isSum = sequence == sequenceSum || sequence == sequenceSum - sequenceSumAtLastTotal;
    if (cell.isEmpty() || (isKeyLabel && isSum)) {
      sequenceSumAtLastTotal = sequenceSum;
      return true;
    }
    if (isLastRow && (isKeyLabel || isSum)) {
      throw new IllegalArgumentException(
          ("the last row, with key %s, looks like a totals row; delete it, or if it is a meter,"
                  + " add an empty key_encoding column to the header")
              .formatted(Row.quote(key)));
    }
    return false;
  }

  static String formatNotice(long lineNumber) {
    return "Line %d is a totals row; it is skipped.".formatted(lineNumber);
  }

  static boolean isLabel(String cell) {
    return LABEL.matcher(Row.trim(cell)).matches();
  }
}
