package io.lumen.backup;

import io.lumen.client.Reading;
import io.lumen.protocol.Limits;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The cells of one record in a file, and their conversion to a reading. */
final class Row {
  private static final int MAX_QUOTED_CHARS = 40;

  private static final int MAX_SEQUENCE_DIGITS = 19;

  /** What precedes the sequence in GENERATION:SEQUENCE. */
  private static final Pattern GENERATION_PREFIX = Pattern.compile("'?[0-9]{1,13}:(?=[0-9])");

  final long lineNumber;
  private final @Nullable String[] cells = new String[Column.COUNT];

  /** In CSV, the first cell, whatever its column. */
  String firstCell = "";

  /** In CSV, whether the row ends before a {@link Column} that the header names. */
  boolean lacksHeaderColumn;

  /** Whether the sequence is the time of the reading, in Unix milliseconds. */
  boolean hasTimeSequence;

  /** Whether the sequence is the later instant of a local time that occurs twice. */
  boolean hasRepeatedTime;

  /** The results of {@link #getRecord} and {@link #getChecksum}. */
  private @Nullable BackupRecord record;

  private int checksum;

  Row(long lineNumber) {
    this.lineNumber = lineNumber;
  }

  /** Removes surrounding white space, no-break spaces and byte order marks. */
  static String trim(String text) {
    return text.replace('\u00A0', ' ').replace('\uFEFF', ' ').strip();
  }

  /** A faster {@link #trim}, which may keep the no-break spaces within {@code text}. */
  static String trimEnds(String text) {
    return text.isEmpty()
            || (isVisibleAscii(text.charAt(0)) && isVisibleAscii(text.charAt(text.length() - 1)))
        ? text
        : trim(text);
  }

  private static boolean isVisibleAscii(char character) {
    return character > ' ' && character <= '~';
  }

  /** Returns the start of a cell for an error message, without control characters. */
  static String quote(String text) {
    String start =
        text.length() > MAX_QUOTED_CHARS ? text.substring(0, MAX_QUOTED_CHARS) + "..." : text;
    return "'" + start.replaceAll("\\p{Cc}", " ") + "'";
  }

  @Nullable String findCell(Column column) {
    return cells[column.ordinal()];
  }

  /** Returns an empty string for a missing cell. */
  String getTrimmedCell(Column column) {
    String cell = findCell(column);
    return cell == null ? "" : trimEnds(cell);
  }

  void setCell(Column column, String text) {
    if (cells[column.ordinal()] != null) {
      throw new IllegalArgumentException(column.label + " appears twice");
    }
    cells[column.ordinal()] = text;
  }

  /** Does the work of {@link #getRecord} on this thread. That method reports a failure. */
  void tryConvertCells() {
    try {
      convertCells();
    } catch (IllegalArgumentException e) {
      record = null;
    }
  }

  /** Throws {@link IllegalArgumentException} if a cell is missing, malformed or too large. */
  BackupRecord getRecord() {
    return record != null ? record : convertCells();
  }

  /** Returns the record's part of the {@link ExportTotals}, after {@link #getRecord}. */
  int getChecksum() {
    return checksum;
  }

  private BackupRecord convertCells() {
    BackupRecord converted = VersionCells.parseRow(this);
    checksum =
        ExportTotals.computeChecksum(converted, GenerationCells.getChecksumText(this, converted));
    record = converted;
    return converted;
  }

  /** Throws {@link IllegalArgumentException} if a cell is missing, malformed or too large. */
  Reading toReading() {
    byte[] key = decodeKey();
    long sequence = parseSequence();
    byte[] value = decode(Column.VALUE, Column.VALUE_ENCODING);
    Limits.checkValueLength(value.length);
    return new Reading(key, sequence, value);
  }

  byte[] decodeKey() {
    byte[] key = decode(Column.KEY, Column.KEY_ENCODING);
    Limits.checkKeyLength(key.length);
    return key;
  }

  private String getRequiredCell(Column column) {
    String cell = cells[column.ordinal()];
    if (cell == null) {
      throw new IllegalArgumentException(column.label + " is missing");
    }
    return cell;
  }

  private byte[] decode(Column column, Column encodingColumn) {
    String label = cells[encodingColumn.ordinal()];
    CellEncoding encoding =
        label == null ? CellEncoding.TEXT : CellEncoding.parse(label, encodingColumn);
    return encoding.decode(getRequiredCell(column), column);
  }

  /**
   * Returns the sequence in {@code cell}, or a negative number if it is malformed. A spreadsheet or
   * data frame may write a whole number as 42.0; an export may write '42.
   */
  static long findSequence(String cell) {
    String text = trimEnds(cell);
    int start = text.startsWith("'") ? 1 : 0;
    int end = text.length() - (text.endsWith(".0") ? 2 : 0);
    while (start < end - 1 && text.charAt(start) == '0') {
      start++;
    }
    if (start >= end || end - start > MAX_SEQUENCE_DIGITS) {
      return -1;
    }
    long sequence = 0;
    for (int index = start; index < end; index++) {
      int digit = text.charAt(index) - '0';
      if (digit < 0 || digit > 9) {
        return -1;
      }
      sequence = 10 * sequence + digit;
    }
    return sequence;
  }

  /** Returns whether {@code cell} is SEQUENCE or GENERATION:SEQUENCE. */
  static boolean isVersion(String cell) {
    return findSequence(removeGeneration(cell)) >= 0;
  }

  private static String removeGeneration(String cell) {
    if (cell.indexOf(':') < 0) {
      return cell;
    }
    String text = trim(cell);
    Matcher prefix = GENERATION_PREFIX.matcher(text);
    return prefix.lookingAt() ? text.substring(prefix.end()) : text;
  }

  /** Returns the text before the colon of the sequence cell, or an empty string. */
  String getSequencePrefix() {
    String cell = getTrimmedCell(Column.SEQUENCE);
    return cell.substring(0, Math.max(0, cell.indexOf(':')));
  }

  long parseSequence() {
    String cell = getRequiredCell(Column.SEQUENCE);
    long sequence = findSequence(removeGeneration(cell));
    if (sequence < 0) {
      throw new IllegalArgumentException(
          "sequence must be an integer from 0 to %d, in plain digits, or GENERATION:SEQUENCE, but is %s"
              .formatted(Long.MAX_VALUE, quote(cell)));
    }
    return sequence;
  }
}
