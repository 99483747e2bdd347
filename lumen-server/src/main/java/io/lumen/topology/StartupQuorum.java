package io.lumen.topology;

import io.lumen.peer.NodeContext;
import io.lumen.ring.Member;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import java.util.function.Predicate;

/**
 * Keeps a minority that starts in isolation from voting, because the other members may have given
 * it up in a recovery. A DOWN member counts if this node or one of its peers has met it.
 */
public final class StartupQuorum {
  private StartupQuorum() {}

  /** Returns whether gossip has shown this run a Paxos quorum, or a quorum of every replica set. */
  public static boolean isMet(NodeContext context) {
    Ring ring = context.currentRing.getRing();
    Predicate<Member> isKnown = it -> context.directory.findAddress(it.diskId()) != null;
    return ring == null
        || PaxosQuorum.isQuorum(ring.getAcceptors(), isKnown)
        || ring.getReplicaSets().stream()
            .allMatch(
                set ->
                    set.homes().stream().limit(Ring.RACK_COUNT).filter(isKnown).count()
                        >= ReplicaSet.QUORUM_SIZE);
  }
}
