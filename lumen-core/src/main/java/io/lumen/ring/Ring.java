package io.lumen.ring;

import io.lumen.protocol.Fence;
import io.lumen.protocol.Partitions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One immutable epoch of the ring: the members, and the home of every partition in each rack.
 *
 * <p>A stable ring names one home per rack and partition. A joint ring names the old and the new
 * homes of a change in progress. Only nodes derive one epoch from another.
 */
public final class Ring {
  public static final int RACK_COUNT = 3;

  /** The feature level that every release supports. */
  public static final int INITIAL_FEATURE_LEVEL = 1;

  /** Ordinals are stored: append only. */
  public enum Kind {
    STABLE,
    JOINT,
    /** A joint epoch that gives up lost disks; every remaining home merges from all the others. */
    RECOVERY
  }

  /**
   * Consecutive partitions with the same homes and history. Its end is a token of those homes.
   *
   * @param oldHomes indexes of members, in rack order
   * @param newHomes the same after the change in progress
   */
  public record Arc(
      PartitionRange range, List<Integer> oldHomes, List<Integer> newHomes, int changeEpoch) {}

  private final long clusterId;
  private final int epoch;
  private final Kind kind;
  private final RingMetadata metadata;
  private final List<Member> members;
  private final List<Member> formerMembers;
  private final List<Arc> arcs;
  private final Map<Long, Member> membersByDiskId = new HashMap<>();
  private final List<ReplicaSet> replicaSets = new ArrayList<>();
  private final short[] replicaSetIndexes = new short[Partitions.COUNT];

  /** {@code arcs} must cover all partitions, in order. */
  public Ring(
      long clusterId,
      int epoch,
      Kind kind,
      RingMetadata metadata,
      List<Member> members,
      List<Arc> arcs) {
    this.clusterId = clusterId;
    this.epoch = epoch;
    this.kind = kind;
    this.metadata = metadata;
    this.members = List.copyOf(members);
    formerMembers = metadata.formerMembers().stream().filter(it -> !it.isJoining()).toList();
    this.arcs = List.copyOf(arcs);
    members.forEach(member -> membersByDiskId.put(member.diskId(), member));
    Map<List<List<Integer>>, List<Arc>> arcsByHomes = new LinkedHashMap<>();
    for (Arc arc : arcs) {
      arcsByHomes
          .computeIfAbsent(List.of(arc.oldHomes(), arc.newHomes()), homes -> new ArrayList<>())
          .add(arc);
    }
    arcsByHomes.values().forEach(this::addReplicaSet);
  }

  private void addReplicaSet(List<Arc> setArcs) {
    List<Integer> homeIndexes = new ArrayList<>(setArcs.get(0).oldHomes());
    int newHomeMask = 0;
    for (Integer newHome : setArcs.get(0).newHomes()) {
      if (!homeIndexes.contains(newHome)) {
        homeIndexes.add(newHome);
      }
      newHomeMask |= 1 << homeIndexes.indexOf(newHome);
    }
    List<PartitionRange> ranges = new ArrayList<>();
    int changeEpoch = 0;
    for (Arc arc : setArcs) {
      changeEpoch = Math.max(changeEpoch, arc.changeEpoch());
      boolean isAdjacent =
          !ranges.isEmpty() && ranges.get(ranges.size() - 1).last() + 1 == arc.range().first();
      int first = isAdjacent ? ranges.remove(ranges.size() - 1).first() : arc.range().first();
      ranges.add(new PartitionRange(first, arc.range().last()));
    }
    int setIndex = replicaSets.size();
    for (PartitionRange range : ranges) {
      Arrays.fill(replicaSetIndexes, range.first(), range.last() + 1, (short) setIndex);
    }
    List<Member> homes = homeIndexes.stream().map(members::get).toList();
    replicaSets.add(
        new ReplicaSet(
            setIndex, homes, newHomeMask, new Fence(epoch, changeEpoch), List.copyOf(ranges)));
  }

  public long getClusterId() {
    return clusterId;
  }

  /** Returns the epoch; the first ring has epoch 1. */
  public int getEpoch() {
    return epoch;
  }

  public Kind getKind() {
    return kind;
  }

  public RingMetadata getMetadata() {
    return metadata;
  }

  public CutoffList getCutoffs() {
    return metadata.cutoffs();
  }

  public int getFeatureLevel() {
    return metadata.featureLevel();
  }

  /**
   * Returns whether this ring is {@code other}, or was derived from it. Paxos gives an epoch one
   * successor, so only a forced epoch can begin a second branch.
   */
  public boolean descendsFrom(Ring other) {
    List<ForcedEpoch> shared =
        metadata.forcedEpochs().stream().filter(it -> it.epoch() <= other.epoch).toList();
    return clusterId == other.clusterId
        && descendsFromEpoch(other.epoch)
        && shared.equals(other.metadata.forcedEpochs());
  }

  /** Returns whether this ring, or one that it was derived from, has {@code otherEpoch}. */
  public boolean descendsFromEpoch(int otherEpoch) {
    return otherEpoch <= epoch
        && metadata.forcedEpochs().stream()
            .noneMatch(it -> it.parentEpoch() < otherEpoch && otherEpoch < it.epoch());
  }

  /** Returns the maintenance window of the node of this name, unless it has ended. */
  public @Nullable MaintenanceWindow findMaintenance(String name, long nowUnixMillis) {
    return metadata.maintenanceWindows().stream()
        .filter(it -> it.name().equals(name) && it.endUnixMillis() > nowUnixMillis)
        .findFirst()
        .orElse(null);
  }

  public boolean isStable() {
    return kind == Kind.STABLE;
  }

  /** Returns the members, including those that are joining or leaving. */
  public List<Member> getMembers() {
    return members;
  }

  /** Returns the members that have left, each with the transition that took it out. */
  public List<Member> getFormerMembers() {
    return formerMembers;
  }

  /** Returns the disks that became DOWN before they had joined, and may still return and join. */
  public List<Member> getAbsentJoiners() {
    return metadata.formerMembers().stream().filter(Member::isJoining).toList();
  }

  public List<ChangeBackoff> getBackoffs() {
    return metadata.backoffs();
  }

  /** Returns whether an operator took this disk out for good. */
  public boolean wasRemoved(long diskId) {
    return hasFormerMember(diskId, Member.Transition.REMOVING);
  }

  /** Returns whether another disk has taken this one's name, which is permanent too. */
  public boolean wasReplaced(long diskId) {
    return hasFormerMember(diskId, Member.Transition.REPLACED);
  }

  /** Returns whether a recovery has ended without this disk, which is permanent too. */
  public boolean wasLost(long diskId) {
    return hasFormerMember(diskId, Member.Transition.LOST);
  }

  /** Returns whether a recovery has ended in an epoch later than {@code sinceEpoch}. */
  public boolean hasRecoveredSince(int sinceEpoch) {
    return metadata.forcedEpochs().stream()
        .anyMatch(it -> it.isRecoveryEnd() && it.epoch() > sinceEpoch);
  }

  private boolean hasFormerMember(long diskId, Member.Transition transition) {
    return getFormerMembers().stream()
        .anyMatch(it -> it.diskId() == diskId && it.transition() == transition);
  }

  /**
   * Returns whether the node of this name was evicted, and has neither rejoined nor been removed.
   */
  public boolean isEvicted(String name) {
    return getFormerMembers().stream()
        .anyMatch(it -> it.name().equals(name) && it.transition() == Member.Transition.EVICTING);
  }

  public @Nullable Member findMember(long diskId) {
    return membersByDiskId.get(diskId);
  }

  /** Returns the member of this name; during a replacement, the one that leaves. */
  public @Nullable Member findMember(String name) {
    return members.stream().filter(it -> it.name().equals(name)).findFirst().orElse(null);
  }

  /** Returns the rack names, in the order of every replica set's old homes. */
  public List<String> getRacks() {
    return arcs.get(0).oldHomes().stream().map(index -> members.get(index).rack()).toList();
  }

  public List<ReplicaSet> getReplicaSets() {
    return replicaSets;
  }

  public int getReplicaSetIndex(int partition) {
    return replicaSetIndexes[partition];
  }

  public ReplicaSet getReplicaSet(int partition) {
    return replicaSets.get(replicaSetIndexes[partition]);
  }

  /** Returns the replica sets of which this disk is an old or a new home. */
  public List<ReplicaSet> findReplicaSets(long diskId) {
    return replicaSets.stream().filter(set -> set.findHome(diskId) >= 0).toList();
  }

  /** Returns the other members that share a partition with this disk. */
  public Set<Member> findCoReplicas(long diskId) {
    Set<Member> coReplicas = new LinkedHashSet<>();
    findReplicaSets(diskId).forEach(set -> coReplicas.addAll(set.homes()));
    coReplicas.removeIf(member -> member.diskId() == diskId);
    return coReplicas;
  }

  /** Returns whether any partition of the range changed homes after {@code sinceEpoch}. */
  public boolean hasChanged(PartitionRange range, int sinceEpoch) {
    return arcs.stream()
        .anyMatch(
            arc ->
                arc.changeEpoch() > sinceEpoch
                    && arc.range().first() <= range.last()
                    && arc.range().last() >= range.first());
  }

  /** Returns the partitions that changed homes after {@code sinceEpoch}. */
  public List<PartitionRange> findChangedRanges(int sinceEpoch) {
    return arcs.stream().filter(arc -> arc.changeEpoch() > sinceEpoch).map(Arc::range).toList();
  }

  /** Returns whether a home must copy the replica set, and report, before this epoch can end. */
  public boolean mustCopy(ReplicaSet set, int homeIndex) {
    boolean isNewHome = set.isMoving() && (set.newHomeMask() & 1 << homeIndex) != 0;
    return isNewHome && (kind == Kind.RECOVERY || !ReplicaSet.isOldHome(homeIndex));
  }

  /**
   * Returns a new map from each home that must copy in this epoch to the replica sets it copies.
   */
  public Map<Member, List<ReplicaSet>> findCopiedSets() {
    Map<Member, List<ReplicaSet>> setsByHome = new LinkedHashMap<>();
    for (ReplicaSet set : replicaSets) {
      for (int homeIndex = 0; homeIndex < set.homes().size(); homeIndex++) {
        if (mustCopy(set, homeIndex)) {
          setsByHome
              .computeIfAbsent(set.homes().get(homeIndex), home -> new ArrayList<>())
              .add(set);
        }
      }
    }
    return setsByHome;
  }

  /** Returns the members among which Paxos chooses the next epoch. */
  public List<Member> getAcceptors() {
    Member.Transition excluded =
        kind == Kind.RECOVERY ? Member.Transition.LOST : Member.Transition.JOINING;
    return members.stream().filter(member -> member.transition() != excluded).toList();
  }

  public List<Arc> getArcs() {
    return arcs;
  }

  @Override
  public String toString() {
    return "Ring[epoch=%d, kind=%s, memberCount=%d]".formatted(epoch, kind, members.size());
  }
}
