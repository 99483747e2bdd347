package io.lumen.backup;

import io.lumen.client.Reading;
import io.lumen.client.RecordList;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Records;
import io.lumen.protocol.WriterTimes;
import java.nio.ByteBuffer;
import java.time.Instant;

/**
 * One row of a file: a whole version of one key.
 *
 * @param reading has no value unless the row is live, and the sequence -1 in a reset marker
 * @param receiveTime in Unix seconds, or {@link #NO_RECEIVE_TIME}
 */
record BackupRecord(
    Reading reading,
    long generation,
    boolean isTombstone,
    long receiveTime,
    TimeSource timeSource,
    Ambiguity ambiguity) {
  static final long NO_RECEIVE_TIME = -1;

  /** The value encodings of the rows with no value. Release 0.1.0 rejects them. */
  static final String DELETED_LABEL = "deleted";

  static final String RESET_LABEL = "reset";

  /** The lumen_origin cell of {@link Ambiguity#UNCONVERTED_DIRECTORY}. */
  static final String UNCONVERTED_LABEL = "unconverted";

  /** Why the row's version may not show its order, whatever its generation. */
  enum Ambiguity {
    NONE,
    /** A recovery by an old release may since have lowered the key's version. */
    UNCONVERTED_DIRECTORY,
    /** A clock change repeats the row's local time. The sequence is the later instant. */
    REPEATED_LOCAL_TIME
  }

  /** Where the row has its {@code receiveTime}. */
  enum TimeSource {
    /** The column lumen_received_at, which restores what a cluster has stored. */
    RECEIVE_TIME,
    /** The column time, which is a writer's time. */
    TIME_COLUMN,
    /** A writer's time, from which the import has derived the sequence. */
    SEQUENCE
  }

  /** Creates a record as an export has it. */
  BackupRecord(
      Reading reading,
      long generation,
      boolean isTombstone,
      long receiveTime,
      Ambiguity ambiguity) {
    this(reading, generation, isTombstone, receiveTime, TimeSource.RECEIVE_TIME, ambiguity);
  }

  /** Copies an encoded record. */
  static BackupRecord decodeRecord(ByteBuffer buffer, int offset, Ambiguity ambiguity) {
    return new BackupRecord(
        new Reading(
            Records.copyKey(buffer, offset),
            Records.getSequence(buffer, offset),
            Records.copyValue(buffer, offset)),
        Records.getGeneration(buffer, offset),
        Records.isTombstone(buffer, offset),
        Records.getReceiveTime(buffer, offset),
        ambiguity);
  }

  /** Returns the key as an object that is compared by content. */
  ByteBuffer wrapKey() {
    return ByteBuffer.wrap(reading.key());
  }

  KeyVersion getVersion() {
    return new KeyVersion(generation, reading.sequence(), isTombstone && !isResetMarker());
  }

  /** Returns the size of the key and the value. */
  int getByteCount() {
    return reading.key().length + reading.value().length;
  }

  private boolean isResetMarker() {
    return isTombstone && reading.sequence() == Records.ABSENT;
  }

  /** Returns whether the row only says that its key has no version. */
  boolean isAbsentKey() {
    return !isTombstone && reading.sequence() == Records.ABSENT;
  }

  boolean isUnconverted() {
    return ambiguity == Ambiguity.UNCONVERTED_DIRECTORY;
  }

  boolean hasRepeatedTime() {
    return ambiguity == Ambiguity.REPEATED_LOCAL_TIME;
  }

  private boolean hasWriterTime() {
    return timeSource != TimeSource.RECEIVE_TIME;
  }

  boolean hasTimeSequence() {
    return timeSource == TimeSource.SEQUENCE;
  }

  /** Returns the value encoding of a tombstone. */
  String getTombstoneLabel() {
    return isResetMarker() ? RESET_LABEL : DELETED_LABEL;
  }

  /** Returns the lumen_generation cell, which is empty for generation 0. */
  String formatGeneration() {
    return generation == 0 ? "" : Long.toString(generation);
  }

  /**
   * Returns the time to send as a writer's time, or {@link WriterTimes#NONE}. A restored time that
   * is still ahead of {@code clockMillis} was one, and a home would lower it to its own clock.
   */
  long findWriterTime(long clockMillis) {
    boolean isAhead =
        receiveTime > clockMillis / 1000 && receiveTime <= WriterTimes.computeLimit(clockMillis);
    return hasWriterTime() || isAhead ? receiveTime : WriterTimes.NONE;
  }

  /** Adds the version to write, with the result of {@link #findWriterTime}. */
  void addTo(RecordList versions, long writerTime) {
    byte[] key = reading.key();
    if (isTombstone) {
      versions.addTombstone(key, generation, reading.sequence(), writerTime);
    } else if (writerTime == WriterTimes.NONE) {
      versions.add(key, generation, reading.sequence(), reading.value());
    } else {
      versions.add(
          key, generation, reading.sequence(), Instant.ofEpochSecond(writerTime), reading.value());
    }
    if (writerTime == WriterTimes.NONE && receiveTime != NO_RECEIVE_TIME) {
      Records.setRestoredReceiveTime(
          versions.getBuffer(), versions.getOffset(versions.size() - 1), receiveTime);
    }
  }
}
