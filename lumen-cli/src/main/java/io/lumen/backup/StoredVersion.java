package io.lumen.backup;

import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Records;
import io.lumen.protocol.WriterTimes;
import java.util.concurrent.TimeUnit;

/**
 * What the target of an import holds for a key.
 *
 * @param time the Unix seconds by which cut-offs select it, or 0 if unknown
 * @param hasWriterTime whether its writer stated {@code time}, which is otherwise its arrival
 * @param isAfterUnclosedCutoff whether a cut-off before {@code time} still accepts late readings
 */
record StoredVersion(
    KeyVersion version, long time, boolean hasWriterTime, boolean isAfterUnclosedCutoff) {
  /** September 2001 in Unix milliseconds: far above a counter, or a time in seconds. */
  private static final long MIN_TIME_SEQUENCE = 1_000_000_000_000L;

  /** A sequence may be a local time. */
  private static final long MAX_WRITER_TIME_DISTANCE_SECONDS = TimeUnit.DAYS.toSeconds(1);

  /** The longest gap in a meter's history. An arrival says less, because it may be a backfill's. */
  private static final long MAX_ROW_DISTANCE_SECONDS = TimeUnit.DAYS.toSeconds(3653);

  /**
   * Returns whether {@code row}, whose sequence is its time, would replace a later reading, or
   * outrank all further sequences of a writer that does not use Unix milliseconds.
   */
  boolean conflictsWithTimeSequence(BackupRecord row) {
    // The cut-off has the last reading of the earlier generation, which no read shows.
    if (isAfterUnclosedCutoff && row.generation() < version.generation()) {
      return true;
    }
    if (version.sequence() == Records.ABSENT || row.getVersion().compareTo(version) <= 0) {
      return false;
    }
    return (row.generation() == version.generation() && !hasTimeSequence(row))
        || (!version.isDeleted() && getReadingTime(row) > row.receiveTime());
  }

  /**
   * Returns whether the sequence, as Unix milliseconds, fits the writer's time, or else the row's.
   */
  private boolean hasTimeSequence(BackupRecord row) {
    long sequenceTime = convertSequence(version.sequence());
    boolean isPlausible =
        (hasWriterTime && !version.isDeleted())
            ? Math.abs(sequenceTime - time) <= MAX_WRITER_TIME_DISTANCE_SECONDS
            : Math.abs(sequenceTime - row.receiveTime()) <= MAX_ROW_DISTANCE_SECONDS;
    return sequenceTime == time || (version.sequence() >= MIN_TIME_SEQUENCE && isPlausible);
  }

  /** An arrival includes the ingest lag, which a sequence does not. */
  private long getReadingTime(BackupRecord row) {
    return hasWriterTime || !hasTimeSequence(row)
        ? time
        : Math.min(time, convertSequence(version.sequence()));
  }

  /**
   * Returns the writer's time of a sequence in Unix milliseconds, never {@link WriterTimes#NONE}.
   */
  static long convertSequence(long unixMillis) {
    return Math.max(1, unixMillis / 1000);
  }
}
