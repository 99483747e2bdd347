package io.lumen.quorum;

import io.lumen.ring.ReplicaSet;

/**
 * What a read does if its votes have different values for the newest version of a key.
 *
 * <p>Invariant: a value that two old homes hold is never replaced by another of its version,
 * whichever homes are unreachable. See journal/decisions/majority-value.md.
 */
public enum ConflictPolicy {
  /** For a client, which writes nothing back: the read is disputed, and a node repeats it. */
  PREFER_EARLIER,
  /** Leaves the key to a read with {@link #RESOLVE}, so that no other key waits. */
  REPORT,
  /** Decides conflicts, and so waits for each old home that the read has asked. */
  RESOLVE;

  /** The next step for a key with a conflict. */
  enum Action {
    /** Every home takes the value of the majority, or else the first of three to be received. */
    REPLACE,
    /**
     * A voter with a lower version is offered a value, and the key is read again. A client's copy
     * may reach that voter first, and then be SAVED.
     */
    WRITE_BACK,
    /** Either value may be the saved one, so nothing changes, and the read returns a marker. */
    TIE
  }

  /**
   * Selects the step of a resolving read.
   *
   * @param voteMask the voters, which include two old homes
   * @param versionMask the voters that hold the newest version
   * @param hasMajority whether two old homes hold one value of that version; a marker is no value
   * @param hasMarker whether an old home holds a conflict marker of that version
   */
  static Action selectAction(
      int voteMask, int versionMask, boolean hasMajority, boolean hasMarker) {
    if (hasMajority) {
      return Action.REPLACE;
    } else if (hasMarker) {
      return Action.TIE;
    } else if ((voteMask & ~versionMask & ReplicaSet.OLD_HOME_MASK) != 0) {
      return Action.WRITE_BACK;
    }
    return (ReplicaSet.OLD_HOME_MASK & ~voteMask) == 0 ? Action.REPLACE : Action.TIE;
  }
}
