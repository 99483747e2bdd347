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

  /** A reading may arrive in a backfill, and be deleted long after it was taken. */
  private static final long MAX_ARRIVAL_DISTANCE_SECONDS = TimeUnit.DAYS.toSeconds(366);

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
   * Returns whether the sequence, as Unix milliseconds, fits the stored time, or else the row's.
   */
  private boolean hasTimeSequence(BackupRecord row) {
    long sequenceTime = convertSequence(version.sequence());
    long maxDistanceSeconds =
        hasWriterTime && !version.isDeleted()
            ? MAX_WRITER_TIME_DISTANCE_SECONDS
            : MAX_ARRIVAL_DISTANCE_SECONDS;
    return sequenceTime == time
        || (version.sequence() >= MIN_TIME_SEQUENCE
            && Math.abs(sequenceTime - (time == 0 ? row.receiveTime() : time))
                <= maxDistanceSeconds);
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
