package io.lumen.topology;

import io.lumen.membership.NodeInfo;
import io.lumen.membership.NodeState;
import io.lumen.network.Address;
import io.lumen.peer.NodeContext;
import io.lumen.peer.PeerLinks;
import io.lumen.protocol.Versions;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import org.jspecify.annotations.Nullable;

/** Finds out whether a node outside the ring can never join it, and so should stop. */
public final class Eligibility {
  private static final String REPLACED_CAUSE = "was replaced by another one";
  private static final String MISSED_RECOVERY_CAUSE =
      "took no part in a recovery, so its records could replace later writes";

  private Eligibility() {}

  /** Returns why this node must stop, or null if it is a member, may become one, or must wait. */
  public static @Nullable String findRefusal(
      NodeContext context, PeerLinks links, RingLearner learner, String name, String rack) {
    if (learner.getVersionMismatch() != null) {
      return "Node %s cannot join the cluster: %s.".formatted(name, learner.getVersionMismatch());
    }
    Ring ring = context.currentRing.getRing();
    String cause =
        ring != null && ring.wasLost(context.getDiskId())
            ? MISSED_RECOVERY_CAUSE
            : learner.getAdoptionRefusal();
    if (cause != null) {
      return describeRefusedDirectory(context, name, cause);
    }
    if (ring == null || context.currentRing.findSelf() != null) {
      return null;
    }
    if (ring.wasRemoved(context.getDiskId())) {
      if (!learner.checkRingStored()) {
        return null;
      }
      return "Node %s was removed from the cluster. To add it again, start it with an empty data directory."
          .formatted(name);
    }
    if (ring.wasReplaced(context.getDiskId())) {
      NodeInfo successor = findSuccessor(context, name);
      boolean isAddressPending =
          successor == null
              ? ring.findMember(name) != null
              : !successor.hasAddress() && successor.state() != NodeState.DOWN;
      return isAddressPending ? null : describeRefusedDirectory(context, name, REPLACED_CAUSE);
    }
    if (!ring.getRacks().contains(rack)) {
      return "Rack %s is not one of the cluster's racks: %s".formatted(rack, ring.getRacks());
    }
    for (Member member : ring.getMembers()) {
      if (member.name().equals(name)
          && member.transition() == Member.Transition.NONE
          && !isDown(context, member)
          && links.checkReachable(member.diskId())) {
        return "The name %s belongs to a live node at %s. Choose another name, or stop that node first."
            .formatted(name, context.directory.findAddress(member.diskId()));
      }
    }
    return null;
  }

  /** A member with a hung disk answers handshakes, but is DOWN, so the proposers replace it. */
  private static boolean isDown(NodeContext context, Member member) {
    NodeInfo node = context.directory.getView().find(member.diskId());
    return node != null && node.state() == NodeState.DOWN;
  }

  private static String describeRefusedDirectory(NodeContext context, String name, String cause) {
    return "The data directory of node %s %s: diskId=%016x. To use this machine again, start it with an empty data directory."
        .formatted(name, cause, context.getDiskId());
  }

  /** Returns why this disk, given its stored ring, must not adopt {@code next}, or null. */
  static @Nullable String findAdoptionRefusal(NodeContext context, Ring next) {
    if (hasMissedRecovery(context, next)) {
      return MISSED_RECOVERY_CAUSE;
    }
    return isReplacedWithoutRecord(context, next) || isGivenUpWithoutRing(context, next)
        ? REPLACED_CAUSE
        : null;
  }

  /** Without a stored ring, a plain replacement looks like a recovery of release 0.2.0. */
  private static boolean isGivenUpWithoutRing(NodeContext context, Ring next) {
    long diskId = DirectoryOrigin.findDiskId(context, next);
    return context.currentRing.getRing() == null
        && context.store.getRecordCount() > 0
        && (next.wasReplaced(diskId) || next.wasLost(diskId));
  }

  /** Release 0.1.0 kept no replaced disk among the former members. */
  private static boolean isReplacedWithoutRecord(NodeContext context, Ring next) {
    Member self = context.currentRing.findSelf();
    if (self == null || self.isJoining()) {
      return false;
    }
    Member later = next.findMember(self.diskId());
    return (later == null || later.isJoining())
        && next.getFormerMembers().stream().noneMatch(it -> it.diskId() == self.diskId())
        && next.getMembers().stream()
            .anyMatch(it -> it.name().equals(self.name()) && it.diskId() != self.diskId());
  }

  /**
   * Returns whether this disk has records from before a recovery of {@code next} that did not merge
   * them. A recovery can lower a key's version, so such a record could outrank later writes.
   */
  private static boolean hasMissedRecovery(NodeContext context, Ring next) {
    if (context.store.getRecordCount() == 0
        || !(next.hasRecoveredSince(context.currentRing.getEpoch())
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
  static boolean precedesRecoveryMarks(@Nullable Ring stored) {
    return stored == null || stored.getFeatureLevel() < Versions.LOGGED_DROP_LEVEL;
  }

  /**
   * Returns whether this replaced disk runs at the address of the disk that replaced it. That
   * machine was then rolled back to before the replacement.
   */
  public static boolean isRolledBackBeforeReplacement(
      NodeContext context, String name, Address address) {
    NodeInfo successor = findSuccessor(context, name);
    return successor != null && successor.address().equals(address);
  }

  /** Returns the member that holds the name of this disk, if this disk was replaced. */
  private static @Nullable NodeInfo findSuccessor(NodeContext context, String name) {
    Ring ring = context.currentRing.getRing();
    Member member =
        ring != null
                && context.currentRing.findSelf() == null
                && ring.wasReplaced(context.getDiskId())
            ? ring.findMember(name)
            : null;
    return member == null ? null : context.directory.getView().find(member.diskId());
  }
}
