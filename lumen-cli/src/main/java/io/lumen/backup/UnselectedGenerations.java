package io.lumen.backup;

import org.jspecify.annotations.Nullable;

/**
 * Passes on the generations of one file whose {@link ColumnMapping} selects no column for them. Its
 * column named generation may instead hold other data, such as generated energy, but not both.
 */
final class UnselectedGenerations {
  private boolean hasTimeCell;
  private @Nullable String otherCell;

  /** Returns the column that {@code label} names, if it is one that this class reads. */
  static @Nullable Column findColumn(ColumnMapping mapping, String label) {
    Column column = mapping.generationColumn() == null ? Column.find(label) : null;
    return column == Column.GENERATION || column == Column.LUMEN_GENERATION ? column : null;
  }

  /** Throws {@link IllegalArgumentException} once the column has both times and other data. */
  void setCell(Row row, Column column, String cell) {
    String text = Row.trim(ColumnMapping.removeTextFormula(cell));
    if (column == Column.LUMEN_GENERATION || GenerationCells.isTimeLike(text)) {
      row.setCell(column, text);
      hasTimeCell |= column == Column.GENERATION;
    } else if (!text.isEmpty() && Row.findSequence(text) != 0) {
      otherCell = text;
    }
    if (hasTimeCell && otherCell != null) {
      throw new IllegalArgumentException(
          ("the column generation has times in Unix milliseconds, but also %s; correct that cell,"
                  + " or add --generation-column generation if it is a reset count")
              .formatted(Row.quote(otherCell)));
    }
  }
}
