package io.lumen.allocation;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.lumen.protocol.Partitions;
import io.lumen.protocol.Versions;
import io.lumen.ring.ChangeBackoff;
import io.lumen.ring.CutoffList;
import io.lumen.ring.ForcedEpoch;
import io.lumen.ring.MaintenanceWindow;
import io.lumen.ring.Member;
import io.lumen.ring.Member.Transition;
import io.lumen.ring.PartitionRange;
import io.lumen.ring.Ring;
import io.lumen.ring.RingMetadata;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;

/** Derives each epoch of a ring from the one before. Every function is deterministic. */
public final class RingChanges {

  private RingChanges() {}

  /** Returns the first ring, with {@link TokenAllocator#TOKENS_PER_NODE} tokens for each node. */
  public static Ring create(List<Member> nodes) {
    return create(nodes, TokenAllocator.TOKENS_PER_NODE);
  }

  /** Returns the first ring, with the feature level of this release. */
  public static Ring create(List<Member> nodes, int tokensPerNode) {
    return create(nodes, tokensPerNode, Versions.CURRENT.supportedFeatureLevel());
  }

  /**
   * Returns the first ring. Its cluster ID is a hash of the disk IDs, so two concurrent
   * initializations of the same nodes create the same ring.
   *
   * @throws IllegalArgumentException unless the nodes have distinct names and three racks
   */
  public static Ring create(List<Member> nodes, int tokensPerNode, int featureLevel) {
    List<Member> members = sortByName(nodes);
    List<String> racks = members.stream().map(Member::rack).distinct().sorted().toList();
    if (racks.size() != Ring.RACK_COUNT) {
      throw new IllegalArgumentException("a ring needs exactly 3 racks, but has " + racks);
    }
    for (int index = 0; index < members.size(); index++) {
      if (index > 0 && members.get(index).name().equals(members.get(index - 1).name())) {
        throw new IllegalArgumentException("two nodes are named " + members.get(index).name());
      }
    }
    long[][] owners = TokenAllocator.allocate(groupByRack(members, racks), tokensPerNode);
    List<Ring.Arc> arcs = buildArcs(members, owners, owners, partition -> 1);
    return new Ring(
        computeClusterId(members),
        1,
        Ring.Kind.STABLE,
        RingMetadata.createInitial(featureLevel),
        members,
        arcs);
  }

  /** Returns the cluster ID of a first ring of these nodes. It is never 0. */
  public static long computeClusterId(List<Member> nodes) {
    HashStream64 hash = Hashing.xxh3_64().hashStream();
    sortByName(nodes).forEach(node -> hash.putLong(node.diskId()));
    return hash.getAsLong() | 1;
  }

  private static List<Member> sortByName(List<Member> nodes) {
    return nodes.stream()
        .sorted(
            Comparator.comparingInt((Member member) -> member.name().length())
                .thenComparing(Member::name))
        .toList();
  }

  /**
   * Returns the joint epoch that begins a change. A joining node with the name and rack of a
   * leaving one takes over its partitions.
   *
   * @param leaving the transition of each member that leaves, by disk ID
   */
  public static Ring begin(
      Ring stable, int epoch, Ring.Kind kind, List<Member> joining, Map<Long, Transition> leaving) {
    return begin(stable, epoch, kind, joining, leaving, Set.of());
  }

  /** The same, but the members in {@code pinnedDiskIds} keep exactly their partitions. */
  public static Ring begin(
      Ring stable,
      int epoch,
      Ring.Kind kind,
      List<Member> joining,
      Map<Long, Transition> leaving,
      Set<Long> pinnedDiskIds) {
    List<Member> members = new ArrayList<>();
    Map<Long, Long> replacements = new HashMap<>();
    for (Member member : stable.getMembers()) {
      members.add(member.withTransition(leaving.getOrDefault(member.diskId(), Transition.NONE)));
      for (Member joiner : joining) {
        if (joiner.name().equals(member.name()) && joiner.rack().equals(member.rack())) {
          replacements.put(member.diskId(), joiner.diskId());
          members.add(joiner.withTransition(Transition.JOINING));
        }
      }
    }
    joining.stream()
        .filter(joiner -> !replacements.containsValue(joiner.diskId()))
        .forEach(joiner -> members.add(joiner.withTransition(Transition.JOINING)));

    long[][] oldOwners = getOwners(stable, false);
    long[][] newOwners = getOwners(stable, false);
    for (long[] rackOwners : newOwners) {
      Arrays.setAll(
          rackOwners, index -> replacements.getOrDefault(rackOwners[index], rackOwners[index]));
    }
    if (joining.size() + leaving.size() > 2 * replacements.size()) {
      List<Member> remaining = members.stream().filter(member -> !member.isLeaving()).toList();
      newOwners =
          TokenAllocator.reallocate(
              newOwners, groupByRack(remaining, stable.getRacks()), pinnedDiskIds);
    }
    long[][] targetOwners = newOwners;
    List<Ring.Arc> previous = expandArcs(stable);
    List<Ring.Arc> arcs =
        buildArcs(
            members,
            oldOwners,
            targetOwners,
            partition ->
                hasSameOwners(oldOwners, partition, targetOwners, partition)
                    ? previous.get(partition).changeEpoch()
                    : epoch);
    return new Ring(stable.getClusterId(), epoch, kind, stable.getMetadata(), members, arcs);
  }

  /** Returns the final epoch of a change: the new homes alone. */
  public static Ring finish(Ring joint) {
    List<Member> remaining =
        joint.getMembers().stream().filter(member -> !member.isLeaving()).toList();
    Set<Long> diskIds = remaining.stream().map(Member::diskId).collect(Collectors.toSet());
    Set<String> names = remaining.stream().map(Member::name).collect(Collectors.toSet());
    var metadata = new MetadataBuilder(joint);
    metadata.formerMembers.addAll(joint.getMembers());
    metadata.formerMembers.removeIf(member -> diskIds.contains(member.diskId()));
    metadata.formerMembers.replaceAll(
        member ->
            member.transition() != Transition.REMOVING
                    && !member.isJoining()
                    && names.contains(member.name())
                ? member.withTransition(Transition.REPLACED)
                : member);
    if (joint.getKind() == Ring.Kind.RECOVERY) {
      markRecoveryEnd(metadata, joint.getEpoch());
    }
    metadata.backoffs.removeIf(backoff -> isEndedByChange(backoff, joint));
    metadata.maintenanceWindows.removeIf(window -> !names.contains(window.name()));
    return buildStableRing(joint, remaining, metadata, true);
  }

  /** A forced epoch may forget the epoch of a closing, whose result clients have read. */
  private static void failUnclosedCutoffs(MetadataBuilder metadata) {
    metadata.cutoffs = metadata.cutoffs.failUnclosed("'lumen recover' ran before it was closed");
  }

  private static void markRecoveryEnd(MetadataBuilder metadata, int recoveryEpoch) {
    metadata.forcedEpochs.add(new ForcedEpoch(recoveryEpoch, recoveryEpoch + 1));
    metadata.formerMembers.replaceAll(
        it -> it.transition() == Transition.EVICTING ? it.withTransition(Transition.LOST) : it);
  }

  /**
   * A disk's own change ends its backoff, and so does a new node in its rack, which adds capacity.
   * A slow node keeps its entry when it rejoins, until its next eviction has added a longer one.
   */
  private static boolean isEndedByChange(ChangeBackoff backoff, Ring joint) {
    Member member = joint.findMember(backoff.diskId());
    if (member == null) {
      return false;
    }
    if (backoff.scope() == ChangeBackoff.Scope.REJOIN) {
      return member.transition() == Transition.EVICTING
          ? joint.getBackoffs().stream()
              .anyMatch(it -> isSameKind(it, backoff) && it.epoch() > backoff.epoch())
          : member.isLeaving();
    }
    return member.transition() != Transition.NONE
        || joint.getMembers().stream()
            .anyMatch(it -> it.isJoining() && it.rack().equals(member.rack()));
  }

  private static boolean isSameKind(ChangeBackoff first, ChangeBackoff second) {
    return first.diskId() == second.diskId() && first.scope() == second.scope();
  }

  /** Returns the epoch that aborts a change: the old homes alone, and no new rejoin backoff. */
  public static Ring abort(Ring joint) {
    List<Member> remaining =
        joint.getMembers().stream().filter(member -> !member.isJoining()).toList();
    var metadata = new MetadataBuilder(joint);
    metadata.backoffs.removeIf(
        it -> it.scope() == ChangeBackoff.Scope.REJOIN && it.epoch() == joint.getEpoch());
    return buildStableRing(joint, remaining, metadata, false);
  }

  /** Returns the next epoch, in which evicted or waiting nodes count as removed. Nothing moves. */
  public static Ring removeNonMembers(Ring stable, List<Member> nodes) {
    var metadata = new MetadataBuilder(stable);
    for (Member node : nodes) {
      metadata.backoffs.removeIf(backoff -> backoff.diskId() == node.diskId());
      metadata.formerMembers.removeIf(former -> former.diskId() == node.diskId());
      metadata.formerMembers.add(node.withTransition(Transition.REMOVING));
    }
    return buildStableRing(stable, stable.getMembers(), metadata, false);
  }

  /**
   * Returns the next epoch, in which {@code joiners} replace the absent joiners of the same names.
   * Nothing moves.
   */
  public static Ring recordAbsentJoiners(Ring stable, List<Member> joiners) {
    Set<String> names = joiners.stream().map(Member::name).collect(Collectors.toSet());
    var metadata = new MetadataBuilder(stable);
    metadata.formerMembers.removeIf(it -> it.isJoining() && names.contains(it.name()));
    // A full history drops its first entries, and those of former members matter more.
    joiners.forEach(it -> metadata.formerMembers.addFirst(it.withTransition(Transition.JOINING)));
    return buildStableRing(stable, stable.getMembers(), metadata, false);
  }

  /**
   * Returns the next stable epoch with the old homes, in which {@code windows} replace those of the
   * same names. It drops the windows that have ended at {@code nowUnixMillis}.
   */
  public static Ring setMaintenance(
      Ring ring, List<MaintenanceWindow> windows, long nowUnixMillis) {
    Ring next = abort(ring);
    var metadata = new MetadataBuilder(next);
    for (MaintenanceWindow window : windows) {
      metadata.maintenanceWindows.removeIf(it -> it.name().equals(window.name()));
      metadata.maintenanceWindows.add(window);
    }
    metadata.maintenanceWindows.removeIf(it -> it.endUnixMillis() <= nowUnixMillis);
    return copyRing(next, next.getEpoch(), metadata, next.getArcs());
  }

  /** Returns the next epoch, with other cut-offs. Nothing moves. */
  public static Ring setCutoffs(Ring stable, CutoffList cutoffs) {
    var metadata = new MetadataBuilder(stable);
    metadata.cutoffs = cutoffs;
    return copyRing(stable, stable.getEpoch() + 1, metadata, stable.getArcs());
  }

  /**
   * Returns the next epoch, with a higher feature level. It counts as a change of every partition,
   * so a replica votes on a request only if both sides have the same level.
   */
  public static Ring raiseFeatureLevel(Ring stable, int featureLevel) {
    var metadata = new MetadataBuilder(stable);
    metadata.featureLevel = featureLevel;
    return changeAllPartitions(stable, stable.getEpoch() + 1, metadata);
  }

  /**
   * Returns {@code proposal} as an epoch that follows {@code parentEpoch} without Paxos. It counts
   * as a change of every partition, so the epoch fence rejects every request of another branch.
   * Every unclosed cut-off fails.
   */
  public static Ring markForced(Ring proposal, int parentEpoch) {
    return markForced(proposal, parentEpoch, false);
  }

  /** The same, but {@code keepsCutoffs} leaves the cut-offs unchanged. */
  public static Ring markForced(Ring proposal, int parentEpoch, boolean keepsCutoffs) {
    var metadata = new MetadataBuilder(proposal);
    metadata.forcedEpochs.add(new ForcedEpoch(parentEpoch, proposal.getEpoch()));
    if (!keepsCutoffs) {
      failUnclosedCutoffs(metadata);
    }
    return changeAllPartitions(proposal, proposal.getEpoch(), metadata);
  }

  /**
   * Returns {@code proposal} with {@code backoffs}, which replace those of equal disk and scope. An
   * earlier rejoin backoff stays until the eviction is final.
   */
  public static Ring addBackoffs(Ring proposal, List<ChangeBackoff> backoffs) {
    var metadata = new MetadataBuilder(proposal);
    for (ChangeBackoff added : backoffs) {
      metadata.backoffs.removeIf(
          it -> isSameKind(it, added) && it.scope() != ChangeBackoff.Scope.REJOIN);
      metadata.backoffs.add(added);
    }
    return copyRing(proposal, proposal.getEpoch(), metadata, proposal.getArcs());
  }

  private static Ring changeAllPartitions(Ring ring, int epoch, MetadataBuilder metadata) {
    List<Ring.Arc> arcs =
        ring.getArcs().stream()
            .map(arc -> new Ring.Arc(arc.range(), arc.oldHomes(), arc.newHomes(), epoch))
            .toList();
    return copyRing(ring, epoch, metadata, arcs);
  }

  private static Ring copyRing(
      Ring ring, int epoch, MetadataBuilder metadata, List<Ring.Arc> arcs) {
    return new Ring(
        ring.getClusterId(), epoch, ring.getKind(), metadata.build(), ring.getMembers(), arcs);
  }

  /** Returns the arc of each partition. */
  private static List<Ring.Arc> expandArcs(Ring ring) {
    return ring.getArcs().stream()
        .flatMap(arc -> Collections.nCopies(arc.range().getSize(), arc).stream())
        .toList();
  }

  private static Ring buildStableRing(
      Ring ring, List<Member> remaining, MetadataBuilder metadata, boolean useNewHomes) {
    int epoch = ring.getEpoch() + 1;
    List<Member> members =
        remaining.stream().map(member -> member.withTransition(Transition.NONE)).toList();
    long[][] owners = getOwners(ring, useNewHomes);
    List<Ring.Arc> previous = expandArcs(ring);
    List<Ring.Arc> arcs =
        buildArcs(
            members,
            owners,
            owners,
            partition -> {
              Ring.Arc arc = previous.get(partition);
              return arc.oldHomes().equals(arc.newHomes()) ? arc.changeEpoch() : epoch;
            });
    return new Ring(ring.getClusterId(), epoch, Ring.Kind.STABLE, metadata.build(), members, arcs);
  }

  private static List<List<Long>> groupByRack(List<Member> members, List<String> racks) {
    return racks.stream()
        .map(
            rack ->
                members.stream().filter(it -> it.rack().equals(rack)).map(Member::diskId).toList())
        .toList();
  }

  /** Returns the disk ID of each home, indexed by rack and partition. */
  private static long[][] getOwners(Ring ring, boolean useNewHomes) {
    long[][] owners = new long[Ring.RACK_COUNT][Partitions.COUNT];
    for (Ring.Arc arc : ring.getArcs()) {
      for (int rack = 0; rack < Ring.RACK_COUNT; rack++) {
        int memberIndex = (useNewHomes ? arc.newHomes() : arc.oldHomes()).get(rack);
        long diskId = ring.getMembers().get(memberIndex).diskId();
        Arrays.fill(owners[rack], arc.range().first(), arc.range().last() + 1, diskId);
      }
    }
    return owners;
  }

  private static List<Ring.Arc> buildArcs(
      List<Member> members, long[][] oldOwners, long[][] newOwners, IntUnaryOperator changeEpochs) {
    Map<Long, Integer> memberIndexes = new HashMap<>();
    members.forEach(member -> memberIndexes.put(member.diskId(), memberIndexes.size()));
    List<Ring.Arc> arcs = new ArrayList<>();
    int first = 0;
    for (int next = 1; next <= Partitions.COUNT; next++) {
      if (next == Partitions.COUNT
          || !hasSameOwners(oldOwners, first, oldOwners, next)
          || !hasSameOwners(newOwners, first, newOwners, next)
          || changeEpochs.applyAsInt(first) != changeEpochs.applyAsInt(next)) {
        arcs.add(
            new Ring.Arc(
                new PartitionRange(first, next - 1),
                getHomes(oldOwners, first, memberIndexes),
                getHomes(newOwners, first, memberIndexes),
                changeEpochs.applyAsInt(first)));
        first = next;
      }
    }
    return arcs;
  }

  private static boolean hasSameOwners(
      long[][] left, int leftPartition, long[][] right, int rightPartition) {
    for (int rack = 0; rack < Ring.RACK_COUNT; rack++) {
      if (left[rack][leftPartition] != right[rack][rightPartition]) {
        return false;
      }
    }
    return true;
  }

  private static List<Integer> getHomes(
      long[][] owners, int partition, Map<Long, Integer> memberIndexes) {
    return Arrays.stream(owners)
        .map(rackOwners -> Objects.requireNonNull(memberIndexes.get(rackOwners[partition])))
        .toList();
  }
}
