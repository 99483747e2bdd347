package io.lumen.backup;

import io.lumen.client.Reading;
import io.lumen.protocol.Records;
import io.lumen.protocol.SilenceFilter;
import java.util.HexFormat;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Parses the cells of an export that go beyond a reading: tombstone, receive time and generation.
 */
final class VersionCells {
  private static final Pattern GENERATION =
      Pattern.compile(
          "'?([1-9]|[12][0-9]|3[01]):([0-9a-f]{16})(?::([1-9][0-9]{0,12})(?::([0-9a-f]{4}))?)?");

  private VersionCells() {}

  /** Throws {@link IllegalArgumentException} if a cell is missing, malformed or too large. */
  static BackupRecord parseRow(Row row) {
    String encoding = getCell(row, Column.VALUE_ENCODING);
    boolean isResetMarker = encoding.equalsIgnoreCase(BackupRecord.RESET_LABEL);
    boolean isTombstone = isResetMarker || encoding.equalsIgnoreCase(BackupRecord.DELETED_LABEL);
    if (isTombstone && !getCell(row, Column.VALUE).isEmpty()) {
      throw new IllegalArgumentException("value must be empty if value_encoding is " + encoding);
    }
    if (!isTombstone && isAbsentKey(row)) {
      return new BackupRecord(
          new Reading(row.decodeKey(), Records.ABSENT, new byte[0]), false, 0, 0, 0, 0, true);
    }
    Reading reading =
        isTombstone
            ? new Reading(
                row.decodeKey(), isResetMarker ? Records.ABSENT : row.parseSequence(), new byte[0])
            : row.toReading();
    long receiveTime = parseReceiveTime(getCell(row, Column.LUMEN_RECEIVED_AT));
    String generationCell = getCell(row, Column.LUMEN_GENERATION);
    if (generationCell.isEmpty() && !isResetMarker) {
      return new BackupRecord(
          reading, isTombstone, receiveTime, 0, 0, 0, receiveTime != BackupRecord.NO_RECEIVE_TIME);
    }
    Matcher generation = GENERATION.matcher(generationCell);
    if (!generation.matches()) {
      throw new IllegalArgumentException(
          "%s must be GENERATION:CLUSTER_ID[:RESET_AT[:ORIGIN]], with a generation from 1 to %d, but is %s"
              .formatted(
                  Column.LUMEN_GENERATION.label,
                  io.lumen.protocol.Generations.MAX,
                  Row.quote(generationCell)));
    }
    long clusterId = HexFormat.fromHexDigitsToLong(generation.group(2));
    return new BackupRecord(
        reading,
        isTombstone,
        receiveTime,
        Integer.parseInt(generation.group(1)),
        clusterId,
        0,
        true);
  }

  /** Release 0.2.0 exported such a row for a key whose only write had timed out. */
  private static boolean isAbsentKey(Row row) {
    String sequence = getCell(row, Column.SEQUENCE);
    return (sequence.equals("-1") || sequence.equals("'-1"))
        && getCell(row, Column.VALUE).matches("'?")
        && getCell(row, Column.LUMEN_RECEIVED_AT).matches("'?0");
  }

  private static long parseReceiveTime(String cell) {
    if (cell.isEmpty()) {
      return BackupRecord.NO_RECEIVE_TIME;
    }
    long seconds = Row.findSequence(cell);
    if (seconds < 0 || seconds >= SilenceFilter.MAX_SECONDS) {
      throw new IllegalArgumentException(
          "%s must be Unix seconds, but is %s"
              .formatted(Column.LUMEN_RECEIVED_AT.label, Row.quote(cell)));
    }
    return seconds;
  }

  private static String getCell(Row row, Column column) {
    return Row.trim(Objects.requireNonNullElse(row.findCell(column), ""));
  }
}
