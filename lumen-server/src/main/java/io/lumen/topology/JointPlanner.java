package io.lumen.topology;

import io.lumen.allocation.RingChanges;
import io.lumen.ring.ChangeBackoff;
import io.lumen.ring.ChangeBackoff.Scope;
import io.lumen.ring.Member;
import io.lumen.ring.Member.Transition;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Decides whether a joint epoch becomes final or is aborted.
 *
 * <p>Invariant: a final epoch needs every new home's copy report for this joint epoch, and each of
 * those homes must still be live. An abort is always safe.
 */
final class JointPlanner {
  /** A change is aborted when a node that it needs has been down for this long. */
  private static final long ABORT_DOWN_NANOS = TimeUnit.SECONDS.toNanos(15);

  private final Ring ring;
  private final ClusterSnapshot snapshot;
  private final CopyProgress progress;

  JointPlanner(Ring ring, ClusterSnapshot snapshot, CopyProgress progress) {
    this.progress = progress;
    this.ring = ring;
    this.snapshot = snapshot;
  }

  /**
   * Finishes the change once every copy is reported and {@code finishWaitReason} is empty, or
   * aborts it if a copy cannot complete.
   */
  Plan planEnd(String finishWaitReason) {
    Map<Member, List<ReplicaSet>> pendingSets = ring.findCopiedSets();
    boolean isNewHomeGone =
        pendingSets.keySet().stream().anyMatch(home -> snapshot.isGone(home, ABORT_DOWN_NANOS));
    List<Member> silentHomes =
        pendingSets.keySet().stream().filter(home -> !snapshot.isLive(home)).toList();
    pendingSets.keySet().removeIf(home -> snapshot.hasCopied(home, ring.getEpoch()));
    List<Member> homes = List.copyOf(pendingSets.keySet());
    if (isNewHomeGone
        || pendingSets.values().stream().flatMap(List::stream).anyMatch(this::lacksSources)) {
      // No backoff: the change cannot begin again while that node is down.
      return Plan.propose(RingChanges.abort(ring));
    }
    if (homes.isEmpty()) {
      return finishWaitReason.isEmpty() ? planFinish(silentHomes) : Plan.waitFor(finishWaitReason);
    }
    List<Member> stalled = homes.stream().filter(progress::isStalled).toList();
    if (!stalled.isEmpty()) {
      return planStallAbort(stalled);
    }
    return Plan.waitFor(
        "%s copying for epoch %d: stepCount=%d"
            .formatted(
                ClusterSnapshot.joinNames(homes),
                ring.getEpoch(),
                homes.stream().mapToLong(home -> snapshot.getReport(home).copyStepCount()).sum()));
  }

  /** Every copy is reported; {@code silentHomes} are the new homes that are SUSPECT or DOWN. */
  private Plan planFinish(List<Member> silentHomes) {
    if (silentHomes.isEmpty()) {
      return Plan.propose(RingChanges.finish(ring));
    }
    // A home that another observer still hears never becomes DOWN.
    long timeoutNanos = TimeUnit.SECONDS.toNanos(CopyProgress.TIMEOUT_SECONDS);
    List<Member> stalled =
        silentHomes.stream().filter(home -> snapshot.isSuspect(home, timeoutNanos)).toList();
    return stalled.isEmpty()
        ? Plan.waitFor(
            "waiting for a heartbeat of %s before epoch %d becomes final"
                .formatted(ClusterSnapshot.joinNames(silentHomes), ring.getEpoch()))
        : planStallAbort(stalled);
  }

  Plan planOperatorAbort() {
    return planAbort(findChangingMembers().map(this::createOperatorBackoff));
  }

  /** A removal is never retried, so its entry only fails the command, and delays no eviction. */
  private ChangeBackoff createOperatorBackoff(Member member) {
    String cause = "an operator ran 'lumen abort-change'";
    return member.transition() == Transition.REMOVING
        ? new ChangeBackoff(
            member.diskId(), Scope.AUTOMATIC_CHANGES, List.of(), ring.getEpoch() + 1, 0, cause)
        : createBackoff(member, Scope.AUTOMATIC_CHANGES, List.of(), cause);
  }

  private Plan planStallAbort(List<Member> stalledHomes) {
    String cause =
        "the copy of %s made no progress for %d s"
            .formatted(ClusterSnapshot.joinNames(stalledHomes), CopyProgress.TIMEOUT_SECONDS);
    return planAbort(
        findChangingMembers()
            .filter(member -> stalledHomes.stream().anyMatch(home -> causesCopy(member, home)))
            .map(member -> createBackoff(member, Scope.ALL_CHANGES, stalledHomes, cause)));
  }

  private boolean lacksSources(ReplicaSet set) {
    return !snapshot.findMissingSources(ring.getKind(), set, ABORT_DOWN_NANOS).isEmpty();
  }

  /**
   * Partitions move onto a joining node because it joins, and onto another home because members
   * leave its rack. If none does, they restore a bound that any of the changes may have broken.
   */
  private boolean causesCopy(Member member, Member home) {
    if (home.isJoining()) {
      return member.equals(home);
    }
    List<Member> leaving =
        findChangingMembers()
            .filter(it -> it.isLeaving() && it.rack().equals(home.rack()))
            .toList();
    return leaving.isEmpty() || leaving.contains(member);
  }

  private Stream<Member> findChangingMembers() {
    return ring.getMembers().stream()
        .filter(it -> it.transition() != Transition.NONE && it.transition() != Transition.LOST);
  }

  private Plan planAbort(Stream<ChangeBackoff> backoffs) {
    return Plan.propose(RingChanges.addBackoffs(RingChanges.abort(ring), backoffs.toList()));
  }

  /**
   * A restart of the member, or of a stalled home that copies because of it, ends the delay, unless
   * that node is in a crash loop.
   */
  private ChangeBackoff createBackoff(
      Member member, Scope scope, List<Member> stalledHomes, String cause) {
    List<ChangeBackoff.Run> runs =
        Stream.concat(
                Stream.of(member), stalledHomes.stream().filter(home -> causesCopy(member, home)))
            .distinct()
            .filter(node -> !progress.isCrashLooping(node))
            .map(snapshot::getRun)
            .toList();
    return BackoffPolicy.createBackoff(ring, member.diskId(), scope, runs, cause);
  }
}
