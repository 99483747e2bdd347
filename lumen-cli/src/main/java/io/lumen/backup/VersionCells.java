package io.lumen.backup;

import io.lumen.backup.BackupRecord.Ambiguity;
import io.lumen.backup.BackupRecord.TimeSource;
import io.lumen.client.Reading;
import io.lumen.protocol.Records;

/** Converts the cells of a row to a whole version: reading or tombstone, and its metadata. */
final class VersionCells {
  private VersionCells() {}

  /** Throws {@link IllegalArgumentException} if a cell is missing, malformed or too large. */
  static BackupRecord parseRow(Row row) {
    String encoding = row.getTrimmedCell(Column.VALUE_ENCODING);
    boolean isResetMarker = encoding.equalsIgnoreCase(BackupRecord.RESET_LABEL);
    boolean isTombstone = isResetMarker || encoding.equalsIgnoreCase(BackupRecord.DELETED_LABEL);
    if (isTombstone && !row.getTrimmedCell(Column.VALUE).isEmpty()) {
      throw new IllegalArgumentException("value must be empty if value_encoding is " + encoding);
    }

    Reading reading;
    if (isResetMarker || (!isTombstone && isAbsentKey(row))) {
      reading = new Reading(row.decodeKey(), Records.ABSENT, new byte[0]);
    } else if (isTombstone) {
      reading = new Reading(row.decodeKey(), row.parseSequence(), new byte[0]);
    } else {
      reading = row.toReading();
    }

    long generation = GenerationCells.parseGeneration(row);
    if (isResetMarker && generation == 0) {
      throw new IllegalArgumentException(
          "%s must be above 0 if value_encoding is reset".formatted(Column.LUMEN_GENERATION.label));
    }
    TimeSource timeSource = TimeCells.selectSource(row);
    long time = TimeCells.parseTime(row, timeSource);
    return new BackupRecord(
        reading, generation, isTombstone, time, timeSource, parseAmbiguity(row));
  }

  /** Release 0.2.0 exported such a row for a key whose only write had timed out. */
  private static boolean isAbsentKey(Row row) {
    String sequence = row.getTrimmedCell(Column.SEQUENCE);
    return (sequence.equals("-1") || sequence.equals("'-1"))
        && row.getTrimmedCell(Column.VALUE).matches("'?")
        && row.getTrimmedCell(Column.LUMEN_RECEIVED_AT).matches("'?0");
  }

  private static Ambiguity parseAmbiguity(Row row) {
    String origin = row.getTrimmedCell(Column.LUMEN_ORIGIN);
    if (origin.isEmpty()) {
      return row.hasRepeatedTime ? Ambiguity.REPEATED_LOCAL_TIME : Ambiguity.NONE;
    }
    if (!origin.equalsIgnoreCase(BackupRecord.UNCONVERTED_LABEL)) {
      throw new IllegalArgumentException(
          "%s must be empty or %s, but is %s"
              .formatted(
                  Column.LUMEN_ORIGIN.label, BackupRecord.UNCONVERTED_LABEL, Row.quote(origin)));
    }
    return Ambiguity.UNCONVERTED_DIRECTORY;
  }
}
