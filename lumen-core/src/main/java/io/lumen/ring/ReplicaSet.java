package io.lumen.ring;

import io.lumen.protocol.Fence;
import java.util.List;

/**
 * The partitions of one ring that have the same homes, and their quorum rule.
 *
 * <p>Sets of homes are bit masks over the indexes of {@link #homes}. The first three homes are the
 * old homes, in rack order; in a joint epoch the new homes that differ follow.
 *
 * @param index the position in {@link Ring#getReplicaSets}
 * @param newHomeMask the three homes after the change in progress; the old ones if none moves
 * @param fence what a request to these homes carries
 */
public record ReplicaSet(
    int index, List<Member> homes, int newHomeMask, Fence fence, List<PartitionRange> ranges) {
  public static final int OLD_HOME_MASK = 0b111;
  public static final int QUORUM_SIZE = 2;

  /** Returns whether the homes in {@code mask} include two old homes and two new homes. */
  public boolean isQuorum(int mask) {
    return isOldQuorum(mask) && isNewQuorum(mask);
  }

  public static boolean isOldQuorum(int mask) {
    return Integer.bitCount(mask & OLD_HOME_MASK) >= QUORUM_SIZE;
  }

  private boolean isNewQuorum(int mask) {
    return Integer.bitCount(mask & newHomeMask) >= QUORUM_SIZE;
  }

  /** Returns whether the homes of any of these partitions have changed after {@code epoch}. */
  public boolean hasChangedSince(int epoch) {
    return changeEpoch() > epoch;
  }

  /** Returns the last epoch that changed the homes of any of these partitions. */
  public int changeEpoch() {
    return fence.changeEpoch();
  }

  public boolean isMoving() {
    return newHomeMask != OLD_HOME_MASK;
  }

  /** Returns the index of the home with this disk ID, or -1. */
  public int findHome(long diskId) {
    for (int homeIndex = 0; homeIndex < homes.size(); homeIndex++) {
      if (homes.get(homeIndex).diskId() == diskId) {
        return homeIndex;
      }
    }
    return -1;
  }

  public static boolean isOldHome(int homeIndex) {
    return homeIndex >= 0 && homeIndex < Ring.RACK_COUNT;
  }
}
