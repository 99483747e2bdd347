package io.lumen.topology;

import io.lumen.ring.Member;
import io.lumen.ring.Member.Transition;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import io.lumen.ring.RingChanges;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides which epoch should follow a ring. Only {@link #planJoint} bears on safety, by requiring
 * every copy report; all else here is policy, and Paxos makes concurrent plans agree.
 */
final class Planner {
  /** The next ring, or what prevents one; neither if there is nothing to do. */
  record Plan(@Nullable Ring ring, String obstacle) {
    static final Plan NONE = new Plan(null, "");

    static Plan propose(Ring ring) {
      return new Plan(ring, "");
    }

    static Plan waitFor(String format, Object... arguments) {
      return new Plan(null, format.formatted(arguments));
    }
  }

  /** Nodes that join and leave together. */
  private record Change(List<Member> joining, Map<Long, Transition> leaving) {}

  /** A change is given up when a node that it needs has been down for this long. */
  private static final long ABORT_DOWN_NANOS = TimeUnit.SECONDS.toNanos(15);

  private static final long MAX_JOINT_NANOS = TimeUnit.HOURS.toNanos(2);
  private static final int MAX_DOWN_PERCENT = 5;

  private final Ring ring;
  private final Census census;

  Planner(Ring ring, Census census) {
    this.ring = ring;
    this.census = census;
  }

  /** Finishes the change in progress once every copy is reported, or gives it up if it is stuck. */
  Plan planJoint(long jointAgeNanos) {
    Set<Member> copying = new LinkedHashSet<>();
    boolean isStuck = jointAgeNanos > MAX_JOINT_NANOS;
    for (ReplicaSet set : ring.getReplicaSets()) {
      for (Member home : findCopyingHomes(ring, set)) {
        if (!census.hasCopied(home)) {
          copying.add(home);
          isStuck |=
              census.isGone(home, ABORT_DOWN_NANOS)
                  || !findMissingSources(ring, set, ABORT_DOWN_NANOS).isEmpty();
        }
      }
    }
    if (copying.isEmpty()) {
      return Plan.propose(RingChanges.finish(ring));
    }
    return isStuck
        ? Plan.propose(RingChanges.abort(ring))
        : Plan.waitFor(
            "%s copying for epoch %d", Census.joinNames(List.copyOf(copying)), ring.getEpoch());
  }

  /**
   * Begins all joins, replacements, removals and evictions that are due. If they cannot begin
   * together, it tries the one selected by {@code attemptCount}, so that none blocks the others.
   */
  Plan planStable(Collection<String> removals, long evictionDelayNanos, int attemptCount) {
    List<Change> changes = new ArrayList<>();
    Map<Long, Transition> removed = new LinkedHashMap<>();
    for (String name : removals) {
      Member member = census.findMember(name);
      if (member == null && ring.isEvicted(name)) {
        return Plan.propose(RingChanges.removeEvicted(ring, name));
      } else if (member != null) {
        removed.put(member.diskId(), Transition.REMOVING);
      }
    }
    if (!removed.isEmpty()) {
      changes.add(new Change(List.of(), removed));
    }
    for (Member candidate : census.getCandidates()) {
      Member sameNameMember = census.findMember(candidate.name());
      if (sameNameMember == null) {
        changes.add(new Change(List.of(candidate), Map.of()));
      } else if (!removed.containsKey(sameNameMember.diskId())) {
        changes.add(
            new Change(List.of(candidate), Map.of(sameNameMember.diskId(), Transition.LOST)));
      }
    }
    Map<Long, Transition> evicted = findEvictions(evictionDelayNanos);
    evicted.keySet().removeAll(removed.keySet());
    if (!evicted.isEmpty()) {
      changes.add(new Change(List.of(), evicted));
    }
    if (changes.isEmpty()) {
      return Plan.NONE;
    }
    Plan plan = begin(combine(changes), ring.getEpoch() + 1, Ring.Kind.JOINT);
    return plan.ring() != null || changes.size() == 1
        ? plan
        : begin(changes.get(attemptCount % changes.size()), ring.getEpoch() + 1, Ring.Kind.JOINT);
  }

  /** Returns whether so many members are down that it looks like a partition or a power cut. */
  boolean isEvictionSuspended() {
    List<Member> down = ring.getMembers().stream().filter(it -> census.isDown(it, 0)).toList();
    long evictedCount =
        ring.getFormerMembers().stream()
            .filter(it -> it.transition() == Transition.EVICTING)
            .count();
    long nodeCount = ring.getMembers().size() + evictedCount;
    boolean isRackDown =
        !down.isEmpty() && ring.getRacks().stream().anyMatch(rack -> !hasOtherMember(rack, down));
    return isRackDown
        || down.size() + evictedCount > Math.max(1, nodeCount * MAX_DOWN_PERCENT / 100);
  }

  private Map<Long, Transition> findEvictions(long evictionDelayNanos) {
    Map<Long, Transition> evictions = new LinkedHashMap<>();
    if (!isEvictionSuspended()) {
      ring.getMembers().stream()
          .filter(
              member -> census.isDown(member, evictionDelayNanos) && !census.isSuperseded(member))
          .forEach(member -> evictions.put(member.diskId(), Transition.EVICTING));
    }
    return evictions;
  }

  private boolean hasOtherMember(String rack, List<Member> excluded) {
    return ring.getMembers().stream()
        .anyMatch(it -> it.rack().equals(rack) && !excluded.contains(it));
  }

  /** Returns the members whose loss has left some partition without a quorum. */
  List<Member> findLostMembers() {
    return ring.getReplicaSets().stream()
        .flatMap(set -> census.findMissingQuorum(set, 0).stream())
        .distinct()
        .toList();
  }

  /**
   * Gives up the lost members of a stable ring, in favour of their replacements if they have any.
   */
  Plan planRecovery(int epoch, boolean isForced) {
    List<Member> lost = findLostMembers();
    if (lost.isEmpty() && isForced) {
      // Every partition has a quorum, but Paxos has none, so no other change can replace them.
      lost = ring.getMembers().stream().filter(member -> census.isGone(member, 0)).toList();
    }
    Map<Long, Transition> leaving = new LinkedHashMap<>();
    lost.forEach(member -> leaving.put(member.diskId(), Transition.LOST));
    List<Member> joining = new ArrayList<>();
    for (Member candidate : census.getCandidates()) {
      Member sameNameMember = census.findMember(candidate.name());
      joining.add(candidate);
      if (sameNameMember != null) {
        leaving.put(sameNameMember.diskId(), Transition.LOST);
      }
    }
    return lost.isEmpty()
        ? Plan.NONE
        : begin(new Change(joining, leaving), epoch, Ring.Kind.RECOVERY);
  }

  private static Change combine(List<Change> changes) {
    var combined = new Change(new ArrayList<>(), new LinkedHashMap<>());
    for (Change change : changes) {
      combined.joining().addAll(change.joining());
      combined.leaving().putAll(change.leaving());
    }
    return combined;
  }

  private Plan begin(Change change, int epoch, Ring.Kind kind) {
    List<Member> leaving =
        ring.getMembers().stream().filter(it -> change.leaving().containsKey(it.diskId())).toList();
    for (String rack : ring.getRacks()) {
      if (!hasOtherMember(rack, leaving)
          && change.joining().stream().noneMatch(it -> it.rack().equals(rack))) {
        return Plan.waitFor("rack %s would have no node; start another node in it", rack);
      }
    }
    Ring joint = RingChanges.begin(ring, epoch, kind, change.joining(), change.leaving());
    boolean isEviction = change.leaving().containsValue(Transition.EVICTING);
    for (ReplicaSet set : joint.getReplicaSets()) {
      for (Member home : findCopyingHomes(joint, set)) {
        if (census.isGone(home, 0) || (isEviction && !census.isAlive(home))) {
          return Plan.waitFor(
              "%s would receive partitions but is not alive; start it, or remove it at the same time",
              home.name());
        }
        List<Member> missing = findMissingSources(joint, set, 0);
        if (!missing.isEmpty()) {
          return Plan.waitFor(
              "partition %d lacks sources, because %s are down or lost; start them, or run"
                  + " 'lumen recover --accept-data-loss'",
              set.ranges().getFirst().first(), Census.joinNames(missing));
        }
      }
    }
    return Plan.propose(joint);
  }

  private List<Member> findMissingSources(Ring joint, ReplicaSet set, long minDownNanos) {
    if (joint.getKind() != Ring.Kind.RECOVERY) {
      return census.findMissingQuorum(set, minDownNanos);
    }
    return set.homes().stream()
        .filter(home -> home.transition() != Transition.LOST && census.isGone(home, minDownNanos))
        .toList();
  }

  private static List<Member> findCopyingHomes(Ring joint, ReplicaSet set) {
    return set.isMoving()
        ? set.homes().stream()
            .filter(home -> joint.mustCopy(set, set.findHome(home.diskId())))
            .toList()
        : List.of();
  }
}
