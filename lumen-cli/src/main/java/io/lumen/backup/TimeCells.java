package io.lumen.backup;

import io.lumen.backup.BackupRecord.TimeSource;
import io.lumen.protocol.SilenceFilter;
import io.lumen.protocol.WriterTimes;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.regex.Pattern;

/** Reads the time of a row, in Unix seconds. */
final class TimeCells {
  /** September 2001. A lower number in a column named time may be a duration, or a date. */
  private static final long MIN_WRITER_TIME = 1_000_000_000;

  /** Saves the cost of an exception for each row of a column with local times. */
  private static final Pattern OFFSET_SUFFIX =
      Pattern.compile("[^:]*+:[0-9:.]*+ ?([Zz]|[+-][0-9:]+)");

  private TimeCells() {}

  static TimeSource selectSource(Row row) {
    if (row.hasTimeSequence) {
      return TimeSource.SEQUENCE;
    }
    return row.getTrimmedCell(Column.TIME).isEmpty()
            || !row.getTrimmedCell(Column.LUMEN_RECEIVED_AT).isEmpty()
        ? TimeSource.RECEIVE_TIME
        : TimeSource.TIME_COLUMN;
  }

  /** Throws {@link IllegalArgumentException} if the cell of {@code source} is invalid. */
  static long parseTime(Row row, TimeSource source) {
    return switch (source) {
      case RECEIVE_TIME -> parseReceiveTime(row.getTrimmedCell(Column.LUMEN_RECEIVED_AT));
      case TIME_COLUMN -> parseWriterTime(row.getTrimmedCell(Column.TIME));
      case SEQUENCE -> StoredVersion.convertSequence(row.parseSequence());
    };
  }

  /** Returns the Unix seconds in {@code text}, or those of its ISO time with an offset, or -1. */
  static long findWriterTime(String text) {
    long seconds = Row.findSequence(text);
    if (seconds >= 0) {
      return seconds >= MIN_WRITER_TIME && seconds < SilenceFilter.MAX_SECONDS ? seconds : -1;
    } else if (!OFFSET_SUFFIX.matcher(text).matches()) {
      return -1;
    }
    try {
      return OffsetDateTime.parse(text, TimeFormat.ISO_FORMATTER).toEpochSecond();
    } catch (DateTimeParseException e) {
      return -1;
    }
  }

  private static long parseWriterTime(String cell) {
    long seconds = findWriterTime(cell);
    if (seconds <= WriterTimes.NONE) {
      throw new IllegalArgumentException(
          ("the column time is %s, which is neither Unix seconds nor an ISO time with an offset;"
                  + " convert it if it is the time of the reading, or add --value-column value to"
                  + " skip it")
              .formatted(Row.quote(cell)));
    }
    WriterTimes.checkClock(seconds, System.currentTimeMillis());
    return seconds;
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
}
