package io.lumen.topology;

import io.lumen.membership.NodeInfo;
import io.lumen.membership.NodeState;
import io.lumen.network.Address;
import io.lumen.peer.NodeContext;
import io.lumen.peer.PeerLinks;
import io.lumen.ring.Member;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import org.jspecify.annotations.Nullable;

/** Finds out whether a node outside the ring can never join it, and so should stop. */
public final class Eligibility {
  private Eligibility() {}

  /** Returns why this node must stop, or null if it is a member, may become one, or must wait. */
  public static @Nullable String findRefusal(
      NodeContext context, PeerLinks links, RingLearner learner, String name, String rack) {
    if (learner.getVersionMismatch() != null) {
      return "Node %s cannot join the cluster: %s.".formatted(name, learner.getVersionMismatch());
    }
    if (learner.getRingRefusal() != null) {
      return learner.getRingRefusal();
    }
    Ring ring = context.currentRing.getRing();
    if (ring == null || context.currentRing.findSelf() != null || learner.isWriteBackPending()) {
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
      return isAddressPending ? null : describeReplacedDirectory(context);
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

  static String describeReplacedDirectory(NodeContext context) {
    return "The data directory was replaced by another one: path=%s, diskId=%016x. To use this machine again, start it with an empty data directory."
        .formatted(context.store.getDirectoryPath(), context.getDiskId());
  }

  /** Release 0.1.0 kept no replaced disk among the former members. */
  static boolean isReplacedWithoutRecord(NodeContext context, Ring next) {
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
   * Returns why a disk whose ID was lost or replaced continues under a new one, or null. A replaced
   * disk that the cluster does not need stops instead, and does not displace its successor.
   */
  public static @Nullable String findNewDiskIdReason(
      NodeContext context, RingLearner learner, String name, Address address) {
    Ring ring = context.currentRing.getRing();
    if (ring == null || learner.isAbandoned() || context.currentRing.findSelf() != null) {
      return null;
    }
    boolean wasReplaced = ring.wasReplaced(context.getDiskId());
    if (ring.wasLost(context.getDiskId()) || (wasReplaced && learner.isWriteBackPending())) {
      return "has missed a recovery";
    }
    NodeInfo successor = findSuccessor(context, name);
    if (successor == null) {
      return null;
    } else if (successor.address().equals(address)) {
      return "was rolled back: a later disk ID was in use at this address";
    }
    return successor.state() == NodeState.DOWN
            && ring.getReplicaSets().stream()
                .anyMatch(set -> context.hasRecords(set) && lacksQuorum(context, set))
        ? "was replaced, but has records of partitions without a quorum"
        : null;
  }

  private static boolean lacksQuorum(NodeContext context, ReplicaSet set) {
    return set.homes().stream().limit(Ring.RACK_COUNT).filter(it -> !isDown(context, it)).count()
        < ReplicaSet.QUORUM_SIZE;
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
