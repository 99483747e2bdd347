package io.lumen.backup;

import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Records;
import io.lumen.protocol.WriterTimes;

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
    return (row.generation() == version.generation() && !hasTimeSequence())
        || (!version.isDeleted() && getReadingTime() > row.receiveTime());
  }

  private boolean hasTimeSequence() {
    return version.sequence() >= MIN_TIME_SEQUENCE || convertSequence(version.sequence()) == time;
  }

  /** An arrival includes the ingest lag, which a sequence does not. */
  private long getReadingTime() {
    return hasWriterTime || !hasTimeSequence()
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
