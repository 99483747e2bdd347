package io.lumen.topology;

import io.lumen.allocation.RingChanges;
import io.lumen.membership.MembershipConfig;
import io.lumen.ring.ChangeBackoff;
import io.lumen.ring.Member;
import io.lumen.ring.Member.Transition;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides which change follows a stable ring. Only {@link #findRecordedFeatureLevel} bears on
 * safety; all else is policy, and Paxos makes concurrent plans agree.
 */
final class Planner {
  /** Asks a new home whether it could copy these replica sets. */
  interface CopyCheck {
    CopyCheck SKIP = (home, sets) -> Plan.NONE;

    /** Returns {@link Plan#NONE} if it could, and otherwise a pending or a blocked plan. */
    Plan checkCopy(Member home, List<ReplicaSet> sets);
  }

  /** Nodes that join and leave together. */
  private record Change(List<Member> joining, Map<Long, Transition> leaving) {}

  /** Half of the time after which gossip forgets a DOWN node outside the ring. */
  private static final long ABSENT_JOINER_DOWN_NANOS =
      MembershipConfig.DEFAULT.forgetAfterNanos() / 2;

  /** Bounds the work of one plan. An allocation takes milliseconds. */
  private static final int MAX_ALLOCATION_COUNT = 8;

  private final Ring ring;
  private final ClusterSnapshot snapshot;
  private final CopyCheck copyCheck;
  private final int attemptIndex;

  /** The joining nodes whose check has failed. */
  private final Set<Member> rejectedJoiners = new HashSet<>();

  /** {@code attemptIndex} selects the change to try alone if the due ones cannot begin together. */
  Planner(Ring ring, ClusterSnapshot snapshot, CopyCheck copyCheck, int attemptIndex) {
    this.ring = ring;
    this.snapshot = snapshot;
    this.copyCheck = copyCheck;
    this.attemptIndex = attemptIndex;
  }

  /**
   * Plans what is due, in this order: replacements, a higher feature level, other changes. A
   * replacement that has stalled before comes after the joiners whose copy is complete.
   */
  Plan planStable(Collection<String> namesToRemove, List<Member> membersToEvict) {
    Plan plan = planChanges(namesToRemove, membersToEvict);
    if (plan.kind() == Plan.Kind.NONE) {
      plan = checkEvictionBackoffs(membersToEvict);
    }
    return plan.isActive() ? plan : recordAbsentJoiners().map(Plan::propose).orElse(plan);
  }

  /** A removal must find these disks after gossip has forgotten them. */
  private Optional<Ring> recordAbsentJoiners() {
    List<Member> joiners = snapshot.findDownJoiners(ABSENT_JOINER_DOWN_NANOS);
    if (ring.getAbsentJoiners().containsAll(joiners)) {
      return Optional.empty();
    }
    // A full history drops the new entries, and the proposal would then repeat forever.
    return Optional.of(RingChanges.recordAbsentJoiners(ring, joiners))
        .filter(next -> next.getAbsentJoiners().containsAll(joiners));
  }

  private Plan checkEvictionBackoffs(List<Member> membersToEvict) {
    for (Member member : membersToEvict) {
      Plan backoff = snapshot.checkBackoff(member.diskId(), Transition.EVICTING);
      if (backoff.isBlocked()) {
        return Plan.blockOn(
            "%s is due for eviction, but %s".formatted(member.name(), backoff.waitReason()));
      }
    }
    return Plan.NONE;
  }

  private Plan planChanges(Collection<String> namesToRemove, List<Member> membersToEvict) {
    Map<Long, Transition> removed = new LinkedHashMap<>();
    for (String name : namesToRemove) {
      Member member = ring.findMember(name);
      if (member != null) {
        removed.put(member.diskId(), Transition.REMOVING);
      } else if (!snapshot.findNonMembers(name).isEmpty()) {
        return Plan.propose(RingChanges.removeNonMembers(ring, snapshot.findNonMembers(name)));
      }
    }
    if (findReplacements(namesToRemove).stream().allMatch(this::hasStalled)) {
      Plan resumed = resumeJoins();
      if (resumed.isActive()) {
        return resumed;
      }
    }
    Plan replacement = planReplacements(namesToRemove);
    if (replacement.isActive()) {
      return replacement;
    }
    int featureLevel = findRecordedFeatureLevel();
    if (featureLevel > ring.getFeatureLevel()) {
      return Plan.propose(RingChanges.raiseFeatureLevel(ring, featureLevel));
    }
    List<Change> changes = new ArrayList<>();
    removed.keySet().removeIf(diskId -> isBackingOff(diskId, Transition.REMOVING));
    if (!removed.isEmpty()) {
      changes.add(new Change(List.of(), removed));
    }
    changes.addAll(findJoins());
    // No replacement can begin, so a member for which one waits is evicted too.
    changes.addAll(
        findEvictions(
            membersToEvict.stream().filter(it -> !removed.containsKey(it.diskId())).toList()));
    Plan plan = changes.isEmpty() ? replacement : beginInOrderOfRisk(changes);
    if (plan.isActive() || namesToRemove.isEmpty()) {
      return plan;
    }
    // A removal that cannot begin must not leave the partitions of a lost disk with two copies.
    Plan fallback = planReplacements(List.of());
    return fallback.isActive() ? fallback : plan;
  }

  /** Members of one rack leave together, because each could receive the others' partitions. */
  private List<Change> findEvictions(List<Member> members) {
    Map<String, Change> changesByRack = new LinkedHashMap<>();
    for (Member member : members) {
      if (!isBackingOff(member.diskId(), Transition.EVICTING)) {
        changesByRack
            .computeIfAbsent(member.rack(), _ -> new Change(List.of(), new LinkedHashMap<>()))
            .leaving()
            .put(member.diskId(), Transition.EVICTING);
      }
    }
    return List.copyOf(changesByRack.values());
  }

  private List<Change> findJoins() {
    return snapshot.getCandidates().stream()
        .filter(it -> ring.findMember(it.name()) == null)
        .filter(it -> !isBackingOff(it.diskId(), Transition.JOINING))
        .map(it -> new Change(List.of(it), Map.of()))
        .toList();
  }

  /** Begins the joins whose copy was complete when another node's stall aborted it. */
  private Plan resumeJoins() {
    return snapshot.checkStablePeriod().isBlocked()
        ? beginMatching(
            findJoins(), join -> snapshot.hasCopied(join.joining().getFirst(), ring.getEpoch() - 1))
        : Plan.NONE;
  }

  /**
   * Keeps the changes that may stall from delaying the others. First come the resumed joins, and
   * last the changes that have stalled.
   */
  private Plan beginInOrderOfRisk(List<Change> changes) {
    Plan stablePeriod = snapshot.checkStablePeriod();
    if (stablePeriod.isBlocked()) {
      Plan resumed = resumeJoins();
      return resumed.isActive() ? resumed : stablePeriod;
    }
    Plan plan = beginMatching(changes, change -> !hasStalled(change));
    return plan.isActive() || changes.stream().noneMatch(this::hasStalled)
        ? plan
        : beginAny(changes);
  }

  private Plan beginMatching(List<Change> changes, Predicate<Change> filter) {
    List<Change> matching = changes.stream().filter(filter).toList();
    return matching.isEmpty() ? Plan.NONE : beginAny(matching);
  }

  private boolean hasStalled(Change change) {
    // A replacement is judged by its new disk alone.
    Stream<Long> diskIds =
        change.joining().isEmpty()
            ? change.leaving().keySet().stream()
            : change.joining().stream().map(Member::diskId);
    return diskIds.anyMatch(diskId -> BackoffPolicy.hasStalled(ring, diskId));
  }

  /** Begins the replacements of lost disks, with no other change that could delay them. */
  Plan planReplacements(Collection<String> namesToRemove) {
    return beginMatching(findReplacements(namesToRemove), _ -> true);
  }

  private List<Change> findReplacements(Collection<String> namesToRemove) {
    List<Change> changes = new ArrayList<>();
    for (Member candidate : snapshot.getCandidates()) {
      Member lost = ring.findMember(candidate.name());
      if (lost != null
          && !namesToRemove.contains(lost.name())
          && !snapshot.isReplacementRetryDelayed(candidate.diskId())
          && !isBackingOff(candidate.diskId(), Transition.JOINING)) {
        changes.add(new Change(List.of(candidate), Map.of(lost.diskId(), Transition.LOST)));
      }
    }
    return changes;
  }

  /** Returns the highest level that every member has recorded durably, or 0 if one is gone. */
  private int findRecordedFeatureLevel() {
    return ring.getMembers().stream()
        .mapToInt(it -> snapshot.isGone(it, 0) ? 0 : snapshot.getReport(it).recordedFeatureLevel())
        .min()
        .orElseThrow();
  }

  private boolean isBackingOff(long diskId, Transition transition) {
    return snapshot.checkBackoff(diskId, transition).isBlocked();
  }

  /** Begins all changes, or else those without a rejected joiner, or else a single one. */
  private Plan beginAny(List<Change> changes) {
    Plan plan = begin(combine(changes), ring.getEpoch() + 1, Ring.Kind.JOINT);
    if (plan.isActive() || changes.size() == 1) {
      return plan;
    }
    List<Change> remaining =
        changes.stream()
            .filter(change -> Collections.disjoint(change.joining(), rejectedJoiners))
            .toList();
    Plan fallback =
        beginAny(
            remaining.isEmpty() || remaining.size() == changes.size()
                ? List.of(changes.get(Math.floorMod(attemptIndex, changes.size())))
                : remaining);
    // A shortage of the combination is no verdict on each of its changes.
    return fallback.isActive() ? fallback : Plan.blockOn(plan.waitReason());
  }

  static boolean hasOtherMember(Ring ring, String rack, List<Member> excluded) {
    return ring.getMembers().stream()
        .anyMatch(it -> it.rack().equals(rack) && !excluded.contains(it));
  }

  /** Returns the members whose loss has left some partition without a quorum. */
  List<Member> findLostMembers() {
    return ring.getReplicaSets().stream()
        .flatMap(set -> snapshot.findMissingQuorum(set, 0).stream())
        .distinct()
        .toList();
  }

  /**
   * A recovery gives up all members that are gone if it can begin only without them. A forced one
   * also does if no partition lacks a quorum: without a Paxos quorum, no other change removes them.
   */
  List<Member> findMembersToGiveUp(boolean isForced, Predicate<Member> hasRecords) {
    List<Member> lost = findLostMembers();
    List<Member> gone = ring.getMembers().stream().filter(it -> snapshot.isGone(it, 0)).toList();
    if ((lost.isEmpty() && !isForced) || gone.size() == lost.size()) {
      return lost;
    }
    Predicate<List<Member>> canBegin =
        members -> beginRecovery(ring.getEpoch() + 1, members, hasRecords).isActive();
    return lost.isEmpty() || (!canBegin.test(lost) && canBegin.test(gone)) ? gone : lost;
  }

  /**
   * Gives up the lost members of a stable ring, in favour of their replacements if they have any.
   * Another waiting node is admitted only if it {@code hasRecords} for the merge, or its rack loses
   * a member: it could stall the recovery, and can join afterwards.
   */
  Plan planRecovery(int epoch, boolean isForced, Predicate<Member> hasRecords) {
    return beginRecovery(epoch, findMembersToGiveUp(isForced, hasRecords), hasRecords);
  }

  private Plan beginRecovery(int epoch, List<Member> lost, Predicate<Member> hasRecords) {
    Map<Long, Transition> leaving = new LinkedHashMap<>();
    lost.forEach(member -> leaving.put(member.diskId(), Transition.LOST));
    List<Member> candidates = snapshot.selectCandidates(hasRecords);
    Set<String> shrinkingRacks =
        lost.stream()
            .filter(
                member ->
                    candidates.stream()
                        .noneMatch(
                            it ->
                                it.name().equals(member.name()) && it.rack().equals(member.rack())))
            .map(Member::rack)
            .collect(Collectors.toSet());
    List<Member> joining = new ArrayList<>();
    for (Member candidate : candidates) {
      Member sameNameMember = ring.findMember(candidate.name());
      if (sameNameMember != null) {
        leaving.put(sameNameMember.diskId(), Transition.LOST);
      }
      if (sameNameMember != null
          || shrinkingRacks.contains(candidate.rack())
          || hasRecords.test(candidate)) {
        joining.add(candidate);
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
      if (!hasOtherMember(ring, rack, leaving)
          && change.joining().stream().noneMatch(it -> it.rack().equals(rack))) {
        return Plan.blockOn("rack %s would have no node; start another node in it".formatted(rack));
      }
    }
    Set<Long> stalledDiskIds = findStalledReceivers(change, leaving);
    Plan plan =
        stalledDiskIds.isEmpty()
            ? Plan.NONE
            : allocatePartitions(change, epoch, kind, stalledDiskIds);
    return plan.isActive() ? plan : allocatePartitions(change, epoch, kind, new HashSet<>());
  }

  /** Returns the members whose copy stalled the last eviction, if their racks have others. */
  private Set<Long> findStalledReceivers(Change change, List<Member> leaving) {
    List<Member> excluded = new ArrayList<>(leaving);
    ring.getBackoffs().stream()
        .filter(it -> it.scope() == ChangeBackoff.Scope.ALL_CHANGES)
        .filter(it -> change.leaving().get(it.diskId()) == Transition.EVICTING)
        .flatMap(it -> it.runs().stream())
        .map(run -> ring.findMember(run.diskId()))
        .filter(Objects::nonNull)
        .forEach(excluded::add);
    return excluded.stream()
        .filter(it -> !leaving.contains(it) && hasOtherMember(ring, it.rack(), excluded))
        .map(Member::diskId)
        .collect(Collectors.toCollection(HashSet::new));
  }

  /**
   * Adds each rejected receiver to {@code pinnedDiskIds} and repeats, while its rack has others.
   */
  private Plan allocatePartitions(
      Change change, int epoch, Ring.Kind kind, Set<Long> pinnedDiskIds) {
    Plan firstPlan = null;
    for (int allocationIndex = 0; allocationIndex < MAX_ALLOCATION_COUNT; allocationIndex++) {
      Ring joint =
          RingChanges.begin(ring, epoch, kind, change.joining(), change.leaving(), pinnedDiskIds);
      List<Member> rejectedHomes = new ArrayList<>();
      Plan plan = checkJoint(joint, rejectedHomes);
      if (plan.isActive()) {
        return plan;
      }
      firstPlan = Objects.requireNonNullElse(firstPlan, plan);
      rejectedHomes.forEach(home -> pinnedDiskIds.add(home.diskId()));
      if (rejectedHomes.isEmpty()
          || !rejectedHomes.stream().allMatch(home -> hasAlternative(joint, home, pinnedDiskIds))) {
        break;
      }
    }
    return Objects.requireNonNull(firstPlan);
  }

  /**
   * Returns whether others of its rack may receive the partitions in place of {@code home}. Uneven
   * shares last until the next change, so the removal of a live member does not accept them.
   */
  private boolean hasAlternative(Ring joint, Member home, Set<Long> pinnedDiskIds) {
    List<Member> rackMembers =
        joint.getMembers().stream().filter(it -> it.rack().equals(home.rack())).toList();
    return joint.getKind() == Ring.Kind.JOINT
        && !home.isJoining()
        && rackMembers.stream()
            .noneMatch(it -> it.transition() == Transition.REMOVING && !snapshot.isGone(it, 0))
        && rackMembers.stream()
            .anyMatch(it -> !it.isLeaving() && !pinnedDiskIds.contains(it.diskId()));
  }

  /** Adds the members that cannot receive partitions to {@code rejectedHomes}. */
  private Plan checkJoint(Ring joint, List<Member> rejectedHomes) {
    boolean isEviction =
        joint.getMembers().stream().anyMatch(it -> it.transition() == Transition.EVICTING);
    Predicate<Member> isUnfit =
        home -> snapshot.isGone(home, 0) || (isEviction && !snapshot.isAlive(home));
    Map<Member, List<ReplicaSet>> copiedSets = joint.findCopiedSets();
    for (Map.Entry<Member, List<ReplicaSet>> entry : copiedSets.entrySet()) {
      Member home = entry.getKey();
      if (isUnfit.test(home)) {
        // All at once, so that the number of allocations does not grow with the rack.
        joint.getMembers().stream()
            .filter(it -> it.rack().equals(home.rack()) && !it.isLeaving() && isUnfit.test(it))
            .forEach(rejectedHomes::add);
        return Plan.blockOn(
            home.name()
                + " would receive partitions but is not alive, or is BUSY; start or repair it, or remove it at the same time");
      }
      for (ReplicaSet set : entry.getValue()) {
        List<Member> missing = snapshot.findMissingSources(joint.getKind(), set, 0);
        if (!missing.isEmpty()) {
          return Plan.blockOn(
              "partition %d lacks sources, because %s are down or lost; start them, or run 'lumen recover --accept-data-loss'"
                  .formatted(set.ranges().getFirst().first(), ClusterSnapshot.joinNames(missing)));
        }
      }
    }
    return checkCopies(delayRejoins(joint), copiedSets, rejectedHomes);
  }

  /** Outside the ring a slow node is still live, so it would rejoin at once. */
  private Ring delayRejoins(Ring joint) {
    return RingChanges.addBackoffs(
        joint,
        joint.getMembers().stream()
            .filter(it -> it.transition() == Transition.EVICTING && snapshot.isSlow(it))
            .map(
                it ->
                    BackoffPolicy.createBackoff(
                        ring,
                        it.diskId(),
                        ChangeBackoff.Scope.REJOIN,
                        List.of(snapshot.getRun(it)),
                        it.name() + " was evicted as SLOW"))
            .toList());
  }

  /** Asks all new homes at once. A failed check outranks a pending one. */
  private Plan checkCopies(
      Ring joint, Map<Member, List<ReplicaSet>> copiedSets, List<Member> rejectedHomes) {
    Plan plan = Plan.propose(joint);
    for (Map.Entry<Member, List<ReplicaSet>> entry : copiedSets.entrySet()) {
      Plan result = copyCheck.checkCopy(entry.getKey(), entry.getValue());
      if (result.isBlocked()) {
        rejectedHomes.add(entry.getKey());
        if (entry.getKey().isJoining()) {
          rejectedJoiners.add(entry.getKey().withTransition(Transition.NONE));
        }
      }
      if (!plan.isBlocked() && result.kind() != Plan.Kind.NONE) {
        plan = result;
      }
    }
    return plan;
  }
}
