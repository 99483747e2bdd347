package io.lumen.quorum;

import io.lumen.ring.Member;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import java.util.function.LongPredicate;

/**
 * What a read does if its votes have different values for the newest version of a key.
 *
 * <p>Invariant: a value that two old homes hold is replaced only by a read during which one of them
 * is DOWN and does not answer. See journal/decisions/majority-value.md.
 *
 * @param isResolving whether the read decides conflicts. It then waits for each old home that it
 *     has asked.
 * @param absentMask the old homes that are DOWN, lost, replaced or being evicted, whose votes a
 *     decision does not need
 */
public record ConflictPolicy(boolean requiresMajority, boolean isResolving, int absentMask) {
  /** For a client, which writes nothing back: the read is disputed, and a node repeats it. */
  public static final ConflictPolicy PREFER_EARLIER = new ConflictPolicy(false, false, 0);

  /** Leaves the key to a read with {@link #createResolving}, so that no other key waits. */
  public static final ConflictPolicy REPORT = new ConflictPolicy(true, false, 0);

  /** The next step for a key with a conflict. */
  enum Action {
    /** Every home takes the value of the majority, or else the one that was received first. */
    REPLACE,
    /**
     * A voter with a lower version is offered a value, and the key is read again. A client's copy
     * may reach that voter first, and then be SAVED.
     */
    WRITE_BACK,
    /** The key is read again, because the third home may hold either value. */
    WAIT
  }

  /** Returns the policy that decides conflicts, with the vote of each old home that is not DOWN. */
  public static ConflictPolicy createResolving(ReplicaSet set, LongPredicate isDiskDown) {
    int absentMask = 0;
    for (int index = 0; index < Ring.RACK_COUNT; index++) {
      Member home = set.homes().get(index);
      boolean isAbsent =
          home.transition() == Member.Transition.LOST
              || home.transition() == Member.Transition.EVICTING
              || home.transition() == Member.Transition.REPLACED
              || isDiskDown.test(home.diskId());
      absentMask |= isAbsent ? 1 << index : 0;
    }
    return new ConflictPolicy(true, true, absentMask);
  }

  /**
   * Selects the step of a resolving read.
   *
   * @param voteMask the voters, which include two old homes
   * @param versionMask the voters that hold the newest version
   * @param hasMajority whether two old homes hold one value of that version
   */
  Action selectAction(int voteMask, int versionMask, boolean hasMajority) {
    if (hasMajority) {
      return Action.REPLACE;
    } else if ((voteMask & ~versionMask & ReplicaSet.OLD_HOME_MASK) != 0) {
      return Action.WRITE_BACK;
    }
    return (ReplicaSet.OLD_HOME_MASK & ~absentMask & ~voteMask) == 0 ? Action.REPLACE : Action.WAIT;
  }
}
