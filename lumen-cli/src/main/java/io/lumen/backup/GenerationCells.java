package io.lumen.backup;

import io.lumen.protocol.Generations;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the generation of a row, from its columns and from a sequence of the form G:42. */
final class GenerationCells {
  /** Releases 0.2.0 and 0.3.0 exported COUNT:CLUSTER_ID[:RESET_AT[:ORIGIN]]. */
  private static final Pattern OLD_CELL =
      Pattern.compile(
          "'?(([1-9]|[12][0-9]|3[01]):[0-9a-f]{16}(:[1-9][0-9]{0,12}(:[0-9a-f]{4})?)?)");

  /** A number of 12 or 13 digits, as people and spreadsheets write Unix milliseconds. */
  private static final Pattern TIME_LIKE_NUMBER =
      Pattern.compile(
          "[^\\d.,]*(\\d{12,13}(\\.0+)?|\\d{1,3}([.,'\\h]\\d{3}){3,4}|\\d([.,]\\d+)?[Ee]\\+?0?1[12])",
          Pattern.UNICODE_CHARACTER_CLASS);

  /** The start of a date in any order of its fields, which the parser then rejects. */
  private static final Pattern DATE =
      Pattern.compile("'?\\d{1,4}([-/])\\w{1,9}\\1\\d{1,4}|\\d\\d?\\.\\d\\d?\\.\\d{2,4}");

  private GenerationCells() {}

  /**
   * Returns whether {@code cell} is a date or has the magnitude of a time, and so is no amount of
   * energy.
   */
  static boolean isTimeLike(String cell) {
    String text = Row.trim(cell);
    return TIME_LIKE_NUMBER.matcher(text).matches() || DATE.matcher(text).lookingAt();
  }

  /**
   * Returns the generation, or 0 if no cell names one.
   *
   * @throws IllegalArgumentException if a cell is malformed, or two cells disagree
   */
  static long parseGeneration(Row row) {
    long generation = parseExportedCell(row.getTrimmedCell(Column.LUMEN_GENERATION));
    generation = combine(generation, parseUnselectedCell(row.getTrimmedCell(Column.GENERATION)));
    generation = combine(generation, parseNumber(row.getSequencePrefix()));
    // A cluster may have stored such a generation, which then fails only its own row of a backup.
    if (generation > Generations.MAX_COUNT && !isExported(row)) {
      Generations.checkClock(generation, System.currentTimeMillis());
    }
    return Math.max(0, generation);
  }

  /** In JSON Lines of release 0.4.0, only the rows with a mark have lumen_export. */
  private static boolean isExported(Row row) {
    return row.findCell(Column.LUMEN_EXPORT) != null
        || row.findCell(Column.LUMEN_RECEIVED_AT) != null;
  }

  /** Returns the lumen_generation cell as its exporter added it to the checksum. */
  static String getChecksumText(Row row, BackupRecord record) {
    if (!Generations.isCount(record.generation())) {
      return record.formatGeneration();
    }
    Matcher oldCell = OLD_CELL.matcher(row.getTrimmedCell(Column.LUMEN_GENERATION));
    return oldCell.matches() ? oldCell.group(1) : record.formatGeneration();
  }

  private static long parseExportedCell(String cell) {
    if (cell.indexOf(':') < 0) {
      return parseNumber(cell);
    }
    Matcher oldCell = OLD_CELL.matcher(cell);
    return parseNumber(oldCell.matches() ? oldCell.group(2) : cell);
  }

  /** In a meter's file, a column named generation may also hold the generated energy. */
  private static long parseUnselectedCell(String cell) {
    if (!cell.isEmpty() && !isTimeLike(cell) && Row.findSequence(cell) != 0) {
      throw new IllegalArgumentException(
          ("the column generation is %s, which is no time in Unix milliseconds; add"
                  + " --generation-column generation if it is the key's generation, or"
                  + " --value-column value if it is other data")
              .formatted(Row.quote(cell)));
    }
    return parseNumber(cell);
  }

  /** Returns -1 for an empty cell. */
  private static long parseNumber(String cell) {
    if (cell.isEmpty()) {
      return -1;
    }
    long generation = Row.findSequence(cell);
    if (generation < 0 || generation > Generations.MAX) {
      throw new IllegalArgumentException(
          ("the generation must be 0 or a time in Unix milliseconds, in plain digits, but is %s;"
                  + " if a spreadsheet has rounded it, use the original file")
              .formatted(Row.quote(cell)));
    }
    return generation;
  }

  private static long combine(long first, long second) {
    if (first >= 0 && second >= 0 && first != second) {
      throw new IllegalArgumentException(
          "the row names two generations, %d and %d".formatted(first, second));
    }
    return Math.max(first, second);
  }
}
