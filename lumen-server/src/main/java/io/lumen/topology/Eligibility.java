package io.lumen.topology;

import io.lumen.peer.NodeContext;
import io.lumen.peer.PeerLinks;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import org.jspecify.annotations.Nullable;

/** Finds out whether a node outside the ring can never join it, and so should stop. */
public final class Eligibility {
  private Eligibility() {}

  /** Returns why this node must stop, or null if it is a member, may become one, or must wait. */
  public static @Nullable String findRefusal(
      NodeContext context, PeerLinks links, RingKeeper keeper, String name, String rack) {
    Ring ring = context.getRing();
    if (ring == null || context.findSelf() != null) {
      return null;
    }
    if (ring.wasRemoved(context.getDiskId())) {
      if (!keeper.checkRingStored()) {
        return null;
      }
      return "Node %s was removed from the cluster. To add it again, start it with an empty data directory."
          .formatted(name);
    }
    if (!ring.getRacks().contains(rack)) {
      return "Rack %s is not one of the cluster's racks: %s".formatted(rack, ring.getRacks());
    }
    for (Member member : ring.getMembers()) {
      if (member.name().equals(name)
          && member.transition() == Member.Transition.NONE
          && links.checkReachable(member.diskId())) {
        return "The name %s belongs to a live node at %s. Choose another name, or stop that node first."
            .formatted(name, context.findAddress(member.diskId()));
      }
    }
    return null;
  }
}
