package io.lumen.topology;

import io.lumen.peer.NodeContext;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Partitions;
import io.lumen.protocol.Positions;
import io.lumen.protocol.Versions;
import io.lumen.ring.Member;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the records of an unconverted directory whose keys a recovery may have lowered. Before
 * release 0.4.0, a key restarted at generation 0 if a recovery lost it, so such a record could
 * outrank later writes.
 *
 * <p>Invariant: suspect records are neither merged nor discarded without an operator. A ring is
 * stored only after this check, because the earlier ring is its evidence.
 */
public final class SuspectRecords {
  private static final Logger LOG = LoggerFactory.getLogger(SuspectRecords.class);

  /** The replaced or lost disk ID whose records have passed the check. */
  private static final String CHECKED_DISK_KEY = "plain-replacement";

  private static final String SUPERSEDED_PARTITIONS_KEY = "superseded-partitions";

  private final NodeContext context;
  private final String nodeName;
  private final boolean isDiscardAllowed;

  public SuspectRecords(NodeContext context, String nodeName, boolean isDiscardAllowed) {
    this.context = context;
    this.nodeName = nodeName;
    this.isDiscardAllowed = isDiscardAllowed;
  }

  /** Repeats the drops that release 0.3.0 made below level 3, and that the replay has undone. */
  void repeatUnloggedDrops(Ring stored) {
    byte[] value = context.store.getMetadata(SUPERSEDED_PARTITIONS_KEY);
    if (value == null) {
      return;
    }
    var source = new ByteSource(value);
    if (context.store.getLogStartPosition() < source.getLong()) {
      // Release 0.2.0 ignores the stored position, and may have completed a copy.
      BitSet.valueOf(source.getBytes()).stream()
          .filter(it -> !ReplicaSet.isOldHome(findHomeIndex(stored, it)))
          .forEach(context::dropPartition);
      context.store.putMetadata(
          SUPERSEDED_PARTITIONS_KEY, new ByteSink().putLong(0).putBytes(new byte[0]).toArray());
    }
  }

  /**
   * Returns why the node must stop instead of using {@code next}, which may be its current ring.
   * Otherwise returns null, after dropping the suspect records if the operator has allowed that.
   */
  @Nullable String checkRecords(Ring next) {
    if (context.store.isConverted()) {
      return null;
    }
    BitSet partitions = findSuspectPartitions(next);
    long recordCount =
        partitions.stream()
            .mapToLong(
                it ->
                    context.store.countRecords(Positions.getStart(it), Positions.getStart(it + 1)))
            .sum();
    if (recordCount > 0) {
      if (!isDiscardAllowed) {
        return describeMigration(recordCount);
      }
      LOG.warn(
          "Discarding suspect records, as --discard-suspect allows: recordCount={}", recordCount);
      partitions.stream().forEach(context::dropPartition);
    }
    if (isOriginGivenUp(next)) {
      long diskId = DirectoryOrigin.findDiskId(context, next);
      context.store.putMetadata(CHECKED_DISK_KEY, new ByteSink().putLong(diskId).toArray());
    }
    return null;
  }

  private String describeMigration(long recordCount) {
    return """
        The data directory of node %s has suspect records: it may have missed a recovery since an \
        earlier release wrote them, so they could replace later writes. They are still on disk: \
        recordCount=%d, diskId=%016x.
        To merge them and rejoin:
          lumen export --directory %s suspect.jsonl
          lumen import suspect.jsonl
        Then start this node once with --discard-suspect.\
        """
        .formatted(nodeName, recordCount, context.getDiskId(), context.store.getDirectoryPath());
  }

  private BitSet findSuspectPartitions(Ring next) {
    Ring stored = context.currentRing.getRing();
    var partitions = new BitSet();
    if (context.store.getRecordCount() == 0) {
      return partitions;
    }
    boolean mayHaveMissedUnmarkedRecovery =
        precedesRecoveryMarks(stored) && hasGivenUpMemberSince(stored, next);
    if (hasMissedRecovery(next)
        || Eligibility.isReplacedWithoutRecord(context, next)
        || (isOutside(next) && (mayHaveMissedUnmarkedRecovery || hasUncheckedOrigin(next)))) {
      partitions.set(0, Partitions.COUNT);
      return partitions;
    }
    partitions.or(
        RecoveredPartitions.findSuperseded(
            stored, next, DirectoryOrigin.findMember(context, next)));
    if (mayHaveMissedUnmarkedRecovery
        && stored != null
        && next.getEpoch() > stored.getEpoch() + 1) {
      // Such a recovery may have followed the move of one of this member's partitions.
      for (int partition = 0; partition < Partitions.COUNT; partition++) {
        if (findHomeIndex(stored, partition) >= 0
            && !ReplicaSet.isOldHome(findHomeIndex(next, partition))) {
          partitions.set(partition);
        }
      }
    }
    return partitions;
  }

  private int findHomeIndex(Ring ring, int partition) {
    return ring.getReplicaSet(partition).findHome(context.getDiskId());
  }

  /** A disk that joins in its stored ring may have reported its copy, and must keep it. */
  private boolean isOutside(Ring next) {
    Member self = next.findMember(context.getDiskId());
    return self == null || (self.isJoining() && next.getEpoch() != context.currentRing.getEpoch());
  }

  /** Returns whether the origin was given up, and no ring of level 3 has shown by what. */
  private boolean hasUncheckedOrigin(Ring next) {
    Ring stored = context.currentRing.getRing();
    byte[] checked = context.store.getMetadata(CHECKED_DISK_KEY);
    return (checked == null
            || new ByteSource(checked).getLong() != DirectoryOrigin.findDiskId(context, next))
        && isOriginGivenUp(stored == null || precedesRecoveryMarks(stored) ? next : stored);
  }

  /** Release 0.2.0 keeps no former disk IDs, so the origin of its copy is known only by name. */
  private boolean isOriginGivenUp(Ring ring) {
    long diskId = DirectoryOrigin.findDiskId(context, ring);
    boolean isKnown = DirectoryOrigin.hasJoined(ring, diskId);
    return listGivenUpMembers(ring).stream()
        .anyMatch(it -> isKnown ? it.diskId() == diskId : it.name().equals(nodeName));
  }

  private static boolean hasGivenUpMemberSince(@Nullable Ring stored, Ring next) {
    List<Member> earlier = stored == null ? List.of() : listGivenUpMembers(stored);
    return !earlier.containsAll(listGivenUpMembers(next));
  }

  private static List<Member> listGivenUpMembers(Ring ring) {
    return ring.getFormerMembers().stream()
        .filter(
            it ->
                it.transition() == Member.Transition.REPLACED
                    || it.transition() == Member.Transition.LOST)
        .toList();
  }

  /**
   * Returns whether a recovery of {@code next} has ended without the member that wrote the records.
   */
  private boolean hasMissedRecovery(Ring next) {
    if (!(next.hasRecoveredSince(context.currentRing.getEpoch())
        || hasUnmarkedRecovery(context.currentRing.getRing(), next))) {
      return false;
    }
    Member self = next.findMember(context.getDiskId());
    if (self != null && !self.isJoining()) {
      return false;
    }
    Member origin = DirectoryOrigin.findMember(context, next);
    if (origin == null) {
      return true;
    }
    Member laterOrigin = next.findMember(origin.diskId());
    Ring stored = context.currentRing.getRing();
    return laterOrigin == null
        || laterOrigin.isJoining()
        || (DirectoryOrigin.hasAbortedJoin(context, origin)
            && RecoveredPartitions.hasMerged(stored, next, origin))
        || (stored != null
            && origin.diskId() != context.getDiskId()
            && RecoveredPartitions.hasUnprovenMerge(stored, next, origin));
  }

  /**
   * Returns whether a recovery has given up a member of {@code previous}, although release 0.2.0
   * has not marked its end. That member is LOST, or REPLACED after a forced epoch.
   */
  private static boolean hasUnmarkedRecovery(@Nullable Ring previous, Ring next) {
    if (previous == null || !precedesRecoveryMarks(previous)) {
      return false;
    }
    // A recovery in progress can still merge this disk's records.
    boolean wasForced =
        next.getKind() != Ring.Kind.RECOVERY
            && next.getMetadata().forcedEpochs().stream()
                .anyMatch(it -> it.epoch() > previous.getEpoch());
    return previous.getMembers().stream()
        .anyMatch(it -> next.wasLost(it.diskId()) || (wasForced && next.wasReplaced(it.diskId())));
  }

  /** Returns whether release 0.2.0 can have ended a recovery after the ring {@code stored}. */
  private static boolean precedesRecoveryMarks(@Nullable Ring stored) {
    return stored == null || stored.getFeatureLevel() < Versions.PREVIOUS_RELEASE_LEVEL;
  }
}
