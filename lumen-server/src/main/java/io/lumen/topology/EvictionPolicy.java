package io.lumen.topology;

import io.lumen.membership.MembershipView;
import io.lumen.membership.NodeInfo;
import io.lumen.membership.NodeState;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides which members are due for eviction: those that have been DOWN or SLOW, in any succession,
 * for the whole delay, and are not in maintenance.
 *
 * <p>Eviction is suspended while so many members are impaired that the cause is a partition, a
 * power cut or overload. The delay then starts again, or the last node to recover would be evicted.
 */
final class EvictionPolicy {
  private static final int MAX_IMPAIRED_PERCENT = 5;

  private final long delayNanos;
  private final Map<Long, Long> impairedSinceNanosByDiskId = new HashMap<>();
  private long lastSuspensionNanos;
  private long lastSampleNanos;

  EvictionPolicy(long delayNanos, long nowNanos) {
    this.delayNanos = delayNanos;
    lastSampleNanos = nowNanos;
    lastSuspensionNanos = nowNanos;
  }

  /** Call it instead of {@link #findDueMembers} while this node is no proposer. */
  void restartDelay(long nowNanos) {
    lastSuspensionNanos = nowNanos;
  }

  /** Records the members' states, and returns those to evict. Call it periodically. */
  List<Member> findDueMembers(Ring ring, MembershipView view, long nowNanos, long nowUnixMillis) {
    List<Member> impaired = new ArrayList<>();
    List<Member> due = new ArrayList<>();
    impairedSinceNanosByDiskId
        .keySet()
        .removeIf(diskId -> ring.findMember(diskId) == null || !isImpaired(view.find(diskId)));
    for (Member member : ring.getMembers()) {
      NodeInfo node = view.find(member.diskId());
      if (node != null && isImpaired(node)) {
        impaired.add(member);
        // The time outside the ring does not count: a node shows its recovery only under load.
        long sinceNanos =
            impairedSinceNanosByDiskId.computeIfAbsent(
                member.diskId(), _ -> Math.max(node.stateSinceNanos(), lastSampleNanos));
        if (nowNanos - sinceNanos >= delayNanos
            && ring.findMaintenance(member.name(), nowUnixMillis) == null) {
          due.add(member);
        }
      }
    }
    lastSampleNanos = nowNanos;
    if (isSuspended(ring, impaired)) {
      restartDelay(nowNanos);
      return List.of();
    }
    return nowNanos - lastSuspensionNanos < delayNanos ? List.of() : due;
  }

  private static boolean isImpaired(@Nullable NodeInfo node) {
    return node != null && (node.state() == NodeState.DOWN || node.state() == NodeState.SLOW);
  }

  private static boolean isSuspended(Ring ring, List<Member> impaired) {
    long evictedCount =
        ring.getFormerMembers().stream()
            .filter(it -> it.transition() == Member.Transition.EVICTING)
            .count();
    long nodeCount = ring.getMembers().size() + evictedCount;
    return impaired.size() + evictedCount > Math.max(1, nodeCount * MAX_IMPAIRED_PERCENT / 100)
        || impaired.stream().anyMatch(it -> !Planner.hasOtherMember(ring, it.rack(), impaired));
  }
}
