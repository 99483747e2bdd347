package io.lumen.topology;

import io.lumen.membership.MembershipView;
import io.lumen.membership.NodeInfo;
import io.lumen.membership.NodeState;
import io.lumen.membership.Problem;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides which members are due for eviction: those that have been DOWN or SLOW, in any succession,
 * for the whole delay, and are not in maintenance. Eviction as SLOW delays the rejoin, so it also
 * requires that the member has been SLOW for half of the delay in total.
 *
 * <p>An impairment ends only when the member has voted for {@link #RECOVERY_NANOS}, so the restarts
 * of a crash loop do not start the delay again. A member is due only while it is DOWN or SLOW. One
 * that reports NO_GOSSIP can send but not receive, and counts as DOWN.
 *
 * <p>Eviction is suspended while so many members are impaired that the cause is a partition, a
 * power cut or overload. The delay then starts again, or the last node to recover would be evicted.
 */
final class EvictionPolicy {
  private static final int MAX_IMPAIRED_PERCENT = 5;

  private static final long RECOVERY_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** The interval since a member became DOWN or SLOW, of which {@code slowNanos} were SLOW. */
  private record Impairment(long startNanos, long slowNanos) {}

  private final long delayNanos;
  private final Map<Long, Impairment> impairmentsByDiskId = new HashMap<>();

  /** For each member with an impairment that votes again, the time at which the impairment ends. */
  private final Map<Long, Long> recoveryEndNanosByDiskId = new HashMap<>();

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
    removeEndedImpairments(ring, view, nowNanos);
    for (Member member : ring.getMembers()) {
      NodeInfo node = view.find(member.diskId());
      if (node != null && isImpaired(node)) {
        impaired.add(member);
        Impairment impairment = extendImpairment(node, nowNanos);
        if (nowNanos - impairment.startNanos() >= delayNanos
            && (node.state() != NodeState.SLOW || impairment.slowNanos() >= delayNanos / 2)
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

  private void removeEndedImpairments(Ring ring, MembershipView view, long nowNanos) {
    for (long diskId : List.copyOf(impairmentsByDiskId.keySet())) {
      NodeInfo node = view.find(diskId);
      long endNanos =
          Objects.requireNonNullElse(
              recoveryEndNanosByDiskId.remove(diskId),
              nowNanos + Math.min(RECOVERY_NANOS, delayNanos));
      if (ring.findMember(diskId) == null || nowNanos - endNanos >= 0) {
        impairmentsByDiskId.remove(diskId);
      } else if (node != null && node.voting() && !isImpaired(node)) {
        recoveryEndNanosByDiskId.put(diskId, endNanos);
      }
    }
  }

  private Impairment extendImpairment(NodeInfo node, long nowNanos) {
    // The time outside the ring does not count: a node shows its recovery only under load.
    long startNanos = Math.max(node.stateSinceNanos(), lastSampleNanos);
    long slowNanos = node.state() == NodeState.SLOW ? nowNanos - startNanos : 0;
    return impairmentsByDiskId.merge(
        node.diskId(),
        new Impairment(startNanos, slowNanos),
        (earlier, _) -> new Impairment(earlier.startNanos(), earlier.slowNanos() + slowNanos));
  }

  private static boolean isImpaired(@Nullable NodeInfo node) {
    return node != null
        && (node.state() == NodeState.DOWN
            || node.state() == NodeState.SLOW
            || node.problems().contains(Problem.NO_GOSSIP));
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
