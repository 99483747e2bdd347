package io.lumen.protocol;

import java.nio.ByteBuffer;

/** Selects one of two stored copies that have different values for one sequence of a key. */
public enum ConflictRule {
  /** The order of {@link Records#compareCopies}. */
  EARLIER_RECEIVE_TIME,
  /** The order of release 0.2.0. Homes converge only if all use the same order. */
  HIGHER_VALUE_HASH,
  PREFER_INCOMING,
  PREFER_STORED;

  /** Returns the order by which the homes of a ring with {@code featureLevel} converge. */
  public static ConflictRule forFeatureLevel(int featureLevel) {
    return featureLevel >= Versions.RECEIVE_TIME_ORDER_LEVEL
        ? EARLIER_RECEIVE_TIME
        : HIGHER_VALUE_HASH;
  }

  /**
   * Returns the rule for the next vote of a quorum, whose old homes come first. A new home may have
   * a value from before the ring change.
   */
  public ConflictRule selectForVote(boolean isOldHome) {
    return isOldHome || this == HIGHER_VALUE_HASH ? this : PREFER_STORED;
  }

  /** Returns whether a whole incoming record replaces the stored one of its key. */
  public boolean replacesRecord(
      ByteBuffer incoming, int incomingOffset, ByteBuffer stored, int storedOffset) {
    if ((this == PREFER_INCOMING || this == PREFER_STORED)
        && Records.compareIgnoringValues(incoming, incomingOffset, stored, storedOffset) == 0
        && !Records.isDuplicate(incoming, incomingOffset, stored, storedOffset)) {
      return this == PREFER_INCOMING;
    }
    int order = compareByHash(incoming, incomingOffset, stored, storedOffset);
    return order != 0
        ? order > 0
        : Records.compareCopiesWithValues(incoming, incomingOffset, stored, storedOffset) > 0;
  }

  /**
   * As {@link #replacesRecord}, for a stored version entry and a rule of {@link #forFeatureLevel}.
   */
  public boolean replacesVersion(
      ByteBuffer incoming, int incomingOffset, ByteBuffer stored, int storedOffset) {
    int order = compareByHash(incoming, incomingOffset, stored, storedOffset);
    return order != 0
        ? order > 0
        : Records.compareCopies(incoming, incomingOffset, stored, storedOffset) > 0;
  }

  /** Returns 0 unless this rule compares value hashes before receive times. */
  private int compareByHash(ByteBuffer left, int leftOffset, ByteBuffer right, int rightOffset) {
    return this == HIGHER_VALUE_HASH
        ? Records.compareVersions(left, leftOffset, right, rightOffset)
        : 0;
  }
}
