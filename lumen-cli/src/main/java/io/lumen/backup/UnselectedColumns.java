package io.lumen.backup;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Passes on the generations and times of one file whose {@link ColumnMapping} selects no column for
 * them. Its column named generation or time may instead hold other data, such as generated energy,
 * but not both.
 */
final class UnselectedColumns {
  /** An instant that is no writer's time: Unix seconds with a fraction, smaller units, or UTC. */
  private static final Pattern UNSUPPORTED_TIME =
      Pattern.compile(
          "'?(\\d{10}[.,]\\d+|\\d{10}(\\d{3}){1,3}(\\.\\d+)?|.*:\\d\\d[\\d.]* ?(UTC|GMT))");

  private boolean hasTimeCell;
  private @Nullable String otherCell;
  private boolean hasWriterTime;
  private @Nullable String otherTimeCell;

  /** Returns the column that {@code label} names, if it is one that this class reads. */
  static @Nullable Column findColumn(ColumnMapping mapping, String label) {
    Column column = Column.find(label);
    if (column == Column.GENERATION || column == Column.LUMEN_GENERATION) {
      return mapping.generationColumn() == null ? column : null;
    }
    boolean isTime = column == Column.TIME || column == Column.LUMEN_RECEIVED_AT;
    return isTime && mapping.sequenceFormat().equals(SequenceFormat.INTEGER) ? column : null;
  }

  /** Throws {@link IllegalArgumentException} once the column has both times and other data. */
  void setCell(Row row, Column column, String cell) {
    String text = Row.trim(ColumnMapping.removeTextFormula(cell));
    switch (column) {
      case GENERATION -> setGenerationCell(row, text);
      case TIME -> setTimeCell(row, text);
      default -> row.setCell(column, text);
    }
  }

  private void setTimeCell(Row row, String text) {
    if (TimeCells.findWriterTime(text) >= 0) {
      row.setCell(Column.TIME, text);
      hasWriterTime = true;
    } else if (UNSUPPORTED_TIME.matcher(text).matches()) {
      throw new IllegalArgumentException(
          ("the column time is %s, which is neither whole Unix seconds nor an ISO time with an"
                  + " offset; convert it if it is the time of the reading, or rename the column")
              .formatted(Row.quote(text)));
    } else if (!text.isEmpty()) {
      otherTimeCell = text;
    }
    if (hasWriterTime && otherTimeCell != null) {
      throw new IllegalArgumentException(
          "the column time has times of readings, but also %s; correct that cell, or rename the column"
              .formatted(Row.quote(otherTimeCell)));
    }
  }

  private void setGenerationCell(Row row, String text) {
    if (GenerationCells.isTimeLike(text)) {
      row.setCell(Column.GENERATION, text);
      hasTimeCell = true;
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
