package io.lumen.protocol;

import java.nio.ByteBuffer;

/** Selects one of two stored copies that have different values for one sequence of a key. */
public enum ConflictRule {
  /** The order of {@link Records#compareCopies}. */
  EARLIER_RECEIVE_TIME,
  PREFER_INCOMING,
  PREFER_STORED;

  /**
   * Returns the rule for the next vote of a quorum, whose old homes come first. A new home may have
   * a value from before the ring change.
   */
  public static ConflictRule selectForVote(boolean isOldHome) {
    return isOldHome ? EARLIER_RECEIVE_TIME : PREFER_STORED;
  }

  /** Returns whether a whole incoming record replaces the stored one of its key. */
  public boolean replacesRecord(
      ByteBuffer incoming, int incomingOffset, ByteBuffer stored, int storedOffset) {
    if (this != EARLIER_RECEIVE_TIME
        && Records.compareIgnoringValues(incoming, incomingOffset, stored, storedOffset) == 0
        && !Records.isDuplicate(incoming, incomingOffset, stored, storedOffset)) {
      return this == PREFER_INCOMING;
    }
    return Records.compareCopiesWithValues(incoming, incomingOffset, stored, storedOffset) > 0;
  }
}
