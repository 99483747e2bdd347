package io.lumen.backup;

import io.lumen.client.Reading;
import io.lumen.client.RecordList;
import io.lumen.protocol.Records;
import java.nio.ByteBuffer;
import java.util.HexFormat;

/**
 * One row of a file: a reading, and in an export the rest of its version.
 *
 * @param reading has no value unless the row is live, and the sequence -1 in a reset marker
 * @param receiveTime in Unix seconds, or {@link #NO_RECEIVE_TIME}
 * @param clusterId the cluster that counted {@code generation}; 0 for generation 0
 * @param resetId the ID of the key's latest reset, or 0 if unknown
 * @param isExported whether it is a row of an export, which does not count as a new write
 */
public record BackupRecord(
    Reading reading,
    boolean isTombstone,
    long receiveTime,
    long generation,
    long clusterId,
    long resetId,
    boolean isExported) {
  static final long NO_RECEIVE_TIME = -1;

  /** The value encodings of the rows with no value. Earlier releases reject them. */
  static final String DELETED_LABEL = "deleted";

  static final String RESET_LABEL = "reset";

  static BackupRecord fromVersion(RecordList versions, int index, long clusterId) {
    ByteBuffer buffer = versions.getBuffer();
    int offset = versions.getOffset(index);
    long generation = versions.getGeneration(index);
    return new BackupRecord(
        new Reading(
            versions.getKey(index), Records.getSequence(buffer, offset), versions.getValue(index)),
        Records.isTombstone(buffer, offset),
        versions.getReceiveTime(index),
        generation,
        generation == 0 ? 0 : clusterId,
        0,
        true);
  }

  boolean isResetMarker() {
    return isTombstone && reading.sequence() == Records.ABSENT;
  }

  /** Returns whether the row only says that its key has no version. */
  boolean isAbsentKey() {
    return !isTombstone && reading.sequence() == Records.ABSENT;
  }

  /** Returns the value encoding of a tombstone. */
  String getTombstoneLabel() {
    return isResetMarker() ? RESET_LABEL : DELETED_LABEL;
  }

  String formatGeneration() {
    return generation == 0 ? "" : generation + ":" + HexFormat.of().toHexDigits(clusterId);
  }

  long getResetRank() {
    return generation;
  }

  /** Adds the version to write. */
  void addTo(RecordList versions) {
    if (isTombstone) {
      versions.addTombstone(reading.key(), generation, reading.sequence());
    } else {
      versions.add(reading.key(), generation, reading.sequence(), reading.value());
    }
    int offset = versions.getOffset(versions.size() - 1);

    if (receiveTime != NO_RECEIVE_TIME) {
      Records.setRestoredReceiveTime(versions.getBuffer(), offset, receiveTime);
    }
  }
}
