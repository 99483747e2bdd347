package io.lumen.topology;

import io.lumen.protocol.Partitions;
import io.lumen.ring.ForcedEpoch;
import io.lumen.ring.Member;
import io.lumen.ring.PartitionRange;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds the partitions whose records in an unconverted directory a completed recovery has
 * superseded.
 *
 * <p>Invariant: once a recovery has given up a partition's quorum, its earlier records count only
 * on a disk that the recovery had to merge. A recovery can lower a key's version, so a record on
 * any other disk could outrank later writes.
 */
final class RecoveredPartitions {
  private RecoveredPartitions() {}

  /**
   * Returns the partitions that are suspect when a disk replaces the ring {@code previous}, which
   * is null if it has none, with {@code next}. If the two rings do not show which homes a partition
   * had at the recovery, any change from the recovery's end on counts as a lost quorum.
   *
   * @param origin the member that wrote the disk's records, if it is known
   */
  static BitSet findSuperseded(@Nullable Ring previous, Ring next, @Nullable Member origin) {
    int previousEpoch = previous == null ? 0 : previous.getEpoch();
    List<ForcedEpoch> ends = listRecoveryEnds(next, previousEpoch);
    var partitions = new BitSet(Partitions.COUNT);
    if (ends.isEmpty()) {
      return partitions;
    }
    int recoveryEpoch = ends.getLast().parentEpoch();
    boolean hasAdoptedRecovery = recoveryEpoch == previousEpoch;
    boolean areHomesKnown = previous != null && areHomesKnown(previous, next, recoveryEpoch);
    Ring earlier = Objects.requireNonNullElse(previous, next);
    // The final epoch of a recovery changes each partition that has lost a home.
    for (PartitionRange range : next.findChangedRanges(ends.getFirst().parentEpoch())) {
      for (int partition = range.first(); partition <= range.last(); partition++) {
        ReplicaSet earlierSet = earlier.getReplicaSet(partition);
        boolean isMerged =
            origin != null
                && isMerged(origin, earlierSet, next.getReplicaSet(partition), hasAdoptedRecovery);
        partitions.set(partition, !isMerged && !(areHomesKnown && hasQuorum(earlierSet, next)));
      }
    }
    return partitions;
  }

  /** Returns whether a disk keeps a recovered partition only because {@code origin} was merged. */
  static boolean hasMerged(@Nullable Ring previous, Ring next, Member origin) {
    return !findMerged(previous, next, origin).isEmpty();
  }

  /**
   * Returns whether a copy of the directory of {@code origin} would keep a recovered partition that
   * {@code origin} may have dropped before the recovery, and regained since. Unlike the original
   * directory, a copy can have missed both changes.
   */
  static boolean hasUnprovenMerge(Ring previous, Ring next, Member origin) {
    BitSet merged = findMerged(previous, next, origin);
    if (merged.isEmpty()) {
      return false;
    }
    int recoveryEpoch = listRecoveryEnds(next, previous.getEpoch()).getLast().parentEpoch();
    return recoveryEpoch != previous.getEpoch()
        && !(areHomesKnown(previous, next, recoveryEpoch)
            && merged.stream().allMatch(it -> isOldAndNewHome(origin, previous.getReplicaSet(it))));
  }

  private static BitSet findMerged(@Nullable Ring previous, Ring next, Member origin) {
    BitSet partitions = findSuperseded(previous, next, null);
    partitions.andNot(findSuperseded(previous, next, origin));
    return partitions;
  }

  private static List<ForcedEpoch> listRecoveryEnds(Ring ring, int sinceEpoch) {
    return ring.getMetadata().forcedEpochs().stream()
        .filter(it -> it.isRecoveryEnd() && it.epoch() > sinceEpoch)
        .toList();
  }

  /** A change takes two epochs, so one missed epoch adds no home that {@code previous} lacks. */
  private static boolean areHomesKnown(Ring previous, Ring next, int recoveryEpoch) {
    return findParentEpoch(next, recoveryEpoch) <= previous.getEpoch() + 1;
  }

  private static boolean isOldAndNewHome(Member member, ReplicaSet set) {
    int homeIndex = set.findHome(member.diskId());
    return ReplicaSet.isOldHome(homeIndex) && (set.newHomeMask() & 1 << homeIndex) != 0;
  }

  /** A recovery cannot end without the remaining homes of a partition, and the joining members. */
  private static boolean isMerged(
      Member origin, ReplicaSet earlierSet, ReplicaSet nextSet, boolean hasAdoptedRecovery) {
    boolean wasHome = earlierSet.findHome(origin.diskId()) >= 0;
    return hasAdoptedRecovery
        ? wasHome || origin.isJoining()
        : wasHome && ReplicaSet.isOldHome(nextSet.findHome(origin.diskId()));
  }

  private static int findParentEpoch(Ring ring, int epoch) {
    return ring.getMetadata().forcedEpochs().stream()
        .filter(it -> it.epoch() == epoch)
        .mapToInt(ForcedEpoch::parentEpoch)
        .findFirst()
        .orElse(epoch - 1);
  }

  /** Returns whether a quorum of the homes of {@code set} are still members of {@code ring}. */
  private static boolean hasQuorum(ReplicaSet set, Ring ring) {
    int mask = 0;
    for (int homeIndex = 0; homeIndex < set.homes().size(); homeIndex++) {
      mask |= ring.findMember(set.homes().get(homeIndex).diskId()) != null ? 1 << homeIndex : 0;
    }
    return set.isQuorum(mask);
  }
}
