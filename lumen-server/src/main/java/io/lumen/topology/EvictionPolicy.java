package io.lumen.topology;

import io.lumen.membership.MembershipConfig;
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
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides which members are due for eviction. Every node keeps the sums, so they outlast the
 * restarts of proposers.
 *
 * <p>Invariant: an impairment begins when a member is DOWN or SLOW, and only that member's own
 * recovery ends it: {@link #RECOVERY_NANOS} of voting, without the time that the next verdict took.
 * The member is due once its impairment has lasted for the delay, while it is DOWN or SLOW and not
 * in maintenance. Eviction as SLOW delays the rejoin, so it needs half of the delay as SLOW. A node
 * that reports NO_GOSSIP can send but not receive, and counts as DOWN.
 *
 * <p>While so many members are impaired that the cause is a partition, a power cut or overload,
 * none is due, and no sum grows. So the last node to recover has the whole delay.
 */
final class EvictionPolicy {
  /** A proposer also takes a sample before each plan. */
  static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final int MAX_IMPAIRED_PERCENT = 5;

  private static final long RECOVERY_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** The longest time that a node takes to report a problem that impairs it. */
  private static final long PROBLEM_DETECTION_NANOS = MembershipConfig.DEFAULT.noProgressNanos();

  /** What this node has observed of one member, or of one evicted node. */
  private static final class History {
    long runId;

    /** The age of that run, without the suspensions. */
    long runNanos;

    @Nullable Impairment impairment;

    /** The last sample at which the node was DOWN. */
    long lastDownNanos;
  }

  private static final class Impairment {
    long totalNanos;
    long slowNanos;

    /** Since the last sample at which the member was DOWN or SLOW. */
    long votingNanos;
  }

  private final long delayNanos;
  private final long recoveryNanos;
  private final Map<Long, History> historiesByDiskId = new HashMap<>();
  private List<Member> dueMembers = List.of();
  private long lastSampleNanos;

  EvictionPolicy(long delayNanos, long nowNanos) {
    this.delayNanos = delayNanos;
    recoveryNanos = Math.min(RECOVERY_NANOS, delayNanos);
    lastSampleNanos = nowNanos;
  }

  long getLastSampleNanos() {
    return lastSampleNanos;
  }

  /** Returns the members to evict, as of the last sample. */
  List<Member> getDueMembers() {
    return dueMembers;
  }

  /** Returns whether a member is due, and {@code proposer} has restarted too recently to know. */
  boolean hasMissedImpairment(Member proposer) {
    History history = historiesByDiskId.get(proposer.diskId());
    return !dueMembers.isEmpty() && (history == null || history.runNanos < delayNanos);
  }

  /**
   * Returns whether an evicted run has returned from DOWN too recently to have recovered. It would
   * otherwise rejoin at each brief wake-up.
   */
  boolean isRecovering(Member joiner, MembershipView view) {
    History history = historiesByDiskId.get(joiner.diskId());
    NodeInfo node = view.find(joiner.diskId());
    return history != null
        && node != null
        && node.runId() == history.runId
        && lastSampleNanos - history.lastDownNanos < recoveryNanos;
  }

  /** Adds the time since the last sample to the sums. Call it periodically. */
  void recordSample(Ring ring, MembershipView view, long nowNanos, long nowUnixMillis) {
    List<Member> impaired =
        ring.getMembers().stream().filter(it -> isImpaired(view.find(it.diskId()))).toList();
    List<Member> evictable =
        impaired.stream()
            .filter(it -> ring.findMaintenance(it.name(), nowUnixMillis) == null)
            .toList();
    List<Long> evictedDiskIds =
        ring.getFormerMembers().stream()
            .filter(it -> it.transition() == Member.Transition.EVICTING)
            .map(Member::diskId)
            .toList();
    int nodeCount = ring.getMembers().size() + evictedDiskIds.size();
    boolean isSuspended =
        evictable.size() + evictedDiskIds.size()
                > Math.max(1, nodeCount * MAX_IMPAIRED_PERCENT / 100)
            || impaired.stream().anyMatch(it -> !Planner.hasOtherMember(ring, it.rack(), impaired));

    historiesByDiskId
        .keySet()
        .removeIf(diskId -> ring.findMember(diskId) == null && !evictedDiskIds.contains(diskId));
    historiesByDiskId.forEach((diskId, history) -> updateRejoin(history, ring, diskId, view));
    List<Member> due = new ArrayList<>();
    for (Member member : ring.getMembers()) {
      NodeInfo node = view.find(member.diskId());
      if (node != null) {
        History history = updateHistory(node, isSuspended, nowNanos);
        if (!isSuspended && evictable.contains(member) && isOverdue(node, history.impairment)) {
          due.add(member);
        }
      }
    }
    dueMembers = due;
    lastSampleNanos = nowNanos;
  }

  private void updateRejoin(History history, Ring ring, long diskId, MembershipView view) {
    NodeInfo node = view.find(diskId);
    if (node == null || isDown(node)) {
      history.lastDownNanos = lastSampleNanos;
    }
    if (ring.findMember(diskId) == null) {
      // The time outside the ring does not count: a node shows its recovery only under load.
      history.impairment = null;
    }
  }

  private History updateHistory(NodeInfo node, boolean isSuspended, long nowNanos) {
    History history = historiesByDiskId.get(node.diskId());
    if (history == null) {
      history = new History();
      history.lastDownNanos = nowNanos - recoveryNanos;
      historiesByDiskId.put(node.diskId(), history);
    }
    long elapsedNanos = nowNanos - lastSampleNanos;
    long countedNanos = isSuspended ? 0 : elapsedNanos;
    history.runNanos = node.runId() == history.runId ? history.runNanos + countedNanos : 0;
    history.runId = node.runId();
    Impairment impairment = history.impairment;
    if (isImpaired(node)) {
      long stateNanos = Math.clamp(nowNanos - node.stateSinceNanos(), 0, countedNanos);
      if (impairment == null || impairment.votingNanos - getDetectionNanos(node) >= recoveryNanos) {
        impairment = new Impairment();
        history.impairment = impairment;
        countedNanos = stateNanos;
      }
      impairment.totalNanos += countedNanos;
      impairment.slowNanos += node.state() == NodeState.SLOW ? stateNanos : 0;
      impairment.votingNanos = 0;
    } else if (impairment != null) {
      impairment.totalNanos += countedNanos;
      impairment.votingNanos += node.voting() ? elapsedNanos : 0;
    }
    return history;
  }

  private boolean isOverdue(NodeInfo node, @Nullable Impairment impairment) {
    return impairment != null
        && impairment.totalNanos >= delayNanos
        && (node.state() != NodeState.SLOW || impairment.slowNanos >= delayNanos / 2);
  }

  /** Returns for how long gossip has shown the impaired node as voting after its fault began. */
  private static long getDetectionNanos(NodeInfo node) {
    return node.state() == NodeState.DOWN ? node.detectionNanos() : PROBLEM_DETECTION_NANOS;
  }

  private static boolean isImpaired(@Nullable NodeInfo node) {
    return node != null && (isDown(node) || node.state() == NodeState.SLOW);
  }

  private static boolean isDown(NodeInfo node) {
    return node.state() == NodeState.DOWN || node.problems().contains(Problem.NO_GOSSIP);
  }
}
