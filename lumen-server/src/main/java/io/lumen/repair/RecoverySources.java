package io.lumen.repair;

import io.lumen.membership.NodeInfo;
import io.lumen.membership.NodeState;
import io.lumen.peer.NodeContext;
import io.lumen.ring.Member;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Selects the members from which a recovery merges a replica set.
 *
 * <p>Any member may hold the only copy of a record: a joining one on a directory that has taken a
 * new disk ID, and another from an aborted copy or from the time when it was a home.
 */
final class RecoverySources {
  /** A member that restarts is DOWN for less than this. */
  private static final long SKIP_DOWN_NANOS = TimeUnit.SECONDS.toNanos(15);

  private RecoverySources() {}

  /** Returns the other homes, and then the remaining members, without the lost ones. */
  static List<Member> findSources(NodeContext context, Ring ring, ReplicaSet set) {
    return Stream.concat(set.homes().stream(), ring.getMembers().stream())
        .distinct()
        .filter(it -> it.diskId() != context.getDiskId())
        .filter(it -> it.transition() != Member.Transition.LOST && !isOptional(context, set, it))
        .toList();
  }

  /** Returns whether the merge needs this member even if it is DOWN. */
  static boolean isRequired(ReplicaSet set, Member member) {
    return member.isJoining() || set.findHome(member.diskId()) >= 0;
  }

  /** Returns whether the merge may end without this member: it is DOWN, and not required. */
  static boolean isOptional(NodeContext context, ReplicaSet set, Member member) {
    NodeInfo node = context.directory.getView().find(member.diskId());
    return node != null
        && !isRequired(set, member)
        && node.state() == NodeState.DOWN
        && context.scheduler.getNanos() - node.stateSinceNanos() >= SKIP_DOWN_NANOS;
  }
}
