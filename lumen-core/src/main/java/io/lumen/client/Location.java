package io.lumen.client;

import io.lumen.protocol.ConflictMarkers;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Records;
import io.lumen.ring.Member;

/**
 * What one home holds for a key, read without a quorum.
 *
 * @param sequence -1 if the home holds no reading or is unreachable
 * @param deletedSequence the sequence up to which the home holds a deletion, or -1
 * @param generation that of the home's reading, deletion or reset; 0 if it has none
 * @param valueHash tells two values of one version apart; 0 without a reading
 */
public record Location(
    Member home,
    boolean isReachable,
    long sequence,
    long deletedSequence,
    long generation,
    long valueHash) {
  /** Creates a location without a value hash. */
  public Location(
      Member home, boolean isReachable, long sequence, long deletedSequence, long generation) {
    this(home, isReachable, sequence, deletedSequence, generation, 0);
  }

  /** Creates the location of a key of generation 0. */
  public Location(Member home, boolean isReachable, long sequence, long deletedSequence) {
    this(home, isReachable, sequence, deletedSequence, 0);
  }

  /** Creates the location of a key of generation 0 that is not deleted. */
  public Location(Member home, boolean isReachable, long sequence) {
    this(home, isReachable, sequence, Records.ABSENT);
  }

  /** Returns whether the home holds no value of its version, because the saved one is unknown. */
  public boolean isConflict() {
    return valueHash == ConflictMarkers.VALUE_HASH;
  }

  /** Returns the version that the home holds, or {@code 0:none} if it is unreachable. */
  public KeyVersion getVersion() {
    return new KeyVersion(generation, Math.max(sequence, deletedSequence), deletedSequence >= 0);
  }
}
