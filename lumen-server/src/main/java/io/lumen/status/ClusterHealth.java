package io.lumen.status;

import io.lumen.membership.ClusterTotals;
import io.lumen.membership.DataPathReport;
import io.lumen.membership.MembershipView;
import io.lumen.membership.NodeInfo;
import io.lumen.membership.NodeReport;
import io.lumen.membership.NodeState;
import io.lumen.membership.Problem;
import io.lumen.membership.Survey;
import io.lumen.protocol.Partitions;
import io.lumen.ring.Member;
import io.lumen.ring.PartitionRange;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The state of every node and partition at one instant: a membership view, corrected by a survey.
 */
public final class ClusterHealth {
  private final @Nullable Ring ring;
  private final MembershipView view;
  private final Survey survey;

  /** Reports from outside the survey. They only refute a broken link that gossip suggests. */
  private final Map<Long, DataPathReport> recentDataPaths;

  private final Set<Long> pausedDiskIds = new HashSet<>();

  /** The homes of all replica sets that have a quorum; computed on first use. */
  private @Nullable Set<Long> availableHomeDiskIds;

  /**
   * The partitions by their homes. The first three add up to all partitions.
   *
   * @param healthyCount three homes vote, have no problem, and each reach another
   * @param degradedCount a quorum votes, and its homes reach each other
   * @param unavailableCount no such quorum exists, or it cannot serve the keys that a full home
   *     lacks
   * @param fullCount those degraded partitions in which no quorum has room for new keys
   */
  public record PartitionCounts(
      int healthyCount, int degradedCount, int unavailableCount, int fullCount) {
    /** Returns the three states under their public names. */
    Map<String, Integer> toStateMap() {
      return new TreeMap<>(
          Map.of(
              "healthy", healthyCount, "degraded", degradedCount, "unavailable", unavailableCount));
    }
  }

  ClusterHealth(
      @Nullable Ring ring,
      MembershipView view,
      Survey survey,
      Map<Long, DataPathReport> recentDataPaths) {
    this.recentDataPaths = recentDataPaths;
    this.ring = ring;
    this.view = view;
    this.survey = survey;
    survey
        .reportsByDiskId()
        .values()
        .forEach(report -> pausedDiskIds.addAll(report.pausedDiskIds()));
  }

  static int countPartitions(ReplicaSet set) {
    return set.ranges().stream().mapToInt(PartitionRange::getSize).sum();
  }

  @Nullable Ring getRing() {
    return ring;
  }

  ClusterTotals computeTotals() {
    return survey.computeTotals();
  }

  /** Returns the nodes, without the stopped ones that have left the ring: those are no incident. */
  List<NodeInfo> listNodes() {
    return view.getNodes().stream()
        .filter(node -> node.state() != NodeState.DOWN || ring == null || findMember(node) != null)
        .toList();
  }

  @Nullable Member findMember(NodeInfo node) {
    return ring == null ? null : ring.findMember(node.diskId());
  }

  @Nullable NodeReport findReport(NodeInfo node) {
    return survey.reportsByDiskId().get(node.diskId());
  }

  boolean isResponsive(NodeInfo node) {
    return node.state() != NodeState.DOWN
        && !survey.unansweredDiskIds().contains(node.diskId())
        && (!node.isSilent() || findReport(node) != null);
  }

  NodeState getState(NodeInfo node) {
    return switch (node.state()) {
      case SLOW, DOWN -> node.state();
      case BUSY -> node.isSilent() && isResponsive(node) ? NodeState.ALIVE : NodeState.BUSY;
      case ALIVE, SUSPECT -> {
        if (isResponsive(node)) {
          yield NodeState.ALIVE;
        }
        yield pausedDiskIds.contains(node.diskId()) ? NodeState.BUSY : NodeState.SUSPECT;
      }
    };
  }

  /** Explains the state without the figures of the log, which describe only its first moment. */
  String describeEvidence(NodeInfo node) {
    return switch (getState(node)) {
      case ALIVE -> node.state() == NodeState.ALIVE ? node.evidence() : "it answers";
      case BUSY ->
          node.state() == NodeState.BUSY && !node.isSilent()
              ? "its event loop or its disk lags"
              : "its process is paused: it sends no heartbeats, but its kernel accepts connections";
      case SUSPECT -> node.hasAddress() ? "it does not answer" : node.evidence();
      case SLOW, DOWN -> node.evidence();
    };
  }

  /** Returns whether the node's votes count now. A joining home votes before its copy ends. */
  boolean canVote(NodeInfo node) {
    return mayVote(node) && isResponsive(node);
  }

  /** Returns whether the node votes, or will as soon as a stall has ended. */
  boolean mayVote(NodeInfo node) {
    Member member = findMember(node);
    return member != null
        && (member.isJoining() ? node.report().isVerified() : node.voting())
        && node.state() != NodeState.DOWN
        && node.problems().stream().noneMatch(Problem::preventsVoting);
  }

  boolean isHealthy(NodeInfo node) {
    return canVote(node) && node.problems().stream().noneMatch(Problem::preventsReadiness);
  }

  boolean lacksCutoffRecords(NodeInfo node) {
    NodeReport report = findReport(node);
    return report != null && report.lacksCutoffRecords();
  }

  /** Returns why the node is not ready, or null if it is. */
  @Nullable String findNotReadyReason(NodeInfo node) {
    NodeReport report = findReport(node);
    if (report == null || !isResponsive(node)) {
      return "it does not answer";
    }
    for (Problem problem : node.problems()) {
      if (problem.preventsReadiness()) {
        return problem.getCause();
      }
    }
    if (!report.hasStarted()) {
      return report.activity();
    }
    if (!canVote(node)) {
      return "gossip does not yet show that it votes";
    }
    return hasAnyQuorum(node.diskId()) ? null : "none of its partitions has a quorum";
  }

  private boolean hasAnyQuorum(long diskId) {
    if (availableHomeDiskIds == null) {
      availableHomeDiskIds =
          listReplicaSets().stream()
              .filter(this::isAvailable)
              .flatMap(set -> listHomes(set, findHomeMask(set, it -> !isCutOff(set, it))).stream())
              .map(NodeInfo::diskId)
              .collect(Collectors.toSet());
    }
    return availableHomeDiskIds.contains(diskId);
  }

  /** Returns whether {@code home} reaches no other old home, and so gets none of their copies. */
  private boolean isCutOff(ReplicaSet set, NodeInfo home) {
    int linkedMask =
        findHomeMask(set, other -> other.diskId() != home.diskId() && !isLinkBroken(home, other));
    return (ReplicaSet.OLD_HOME_MASK & linkedMask) == 0;
  }

  List<ReplicaSet> listReplicaSets() {
    return ring == null ? List.of() : ring.getReplicaSets();
  }

  boolean isAvailable(ReplicaSet set) {
    return isConnectedQuorum(set, findHomeMask(set, this::canVote), this::isLinkBroken);
  }

  boolean hasUnavailableKeys(ReplicaSet set) {
    return !isAvailable(set) || hasUnreadableKeys(set);
  }

  /** Returns whether no quorum of the homes accepts new keys. */
  boolean isFull(ReplicaSet set) {
    return !set.isQuorum(findHomeMask(set, this::acceptsNewKeys));
  }

  /** A saved record that a home lacks and refuses is readable only from both other homes. */
  private boolean hasUnreadableKeys(ReplicaSet set) {
    int votingMask = findHomeMask(set, this::canVote);
    int refusingMask =
        findHomeMask(set, it -> it.problems().contains(Problem.RECOVERY_RESERVE_FULL));
    return (ReplicaSet.OLD_HOME_MASK & ~votingMask) != 0
        && !set.isQuorum(votingMask & ~refusingMask);
  }

  /** Returns whether a home in {@code mask} reaches a quorum of the homes in {@code mask}. */
  boolean isConnectedQuorum(ReplicaSet set, int mask, BiPredicate<NodeInfo, NodeInfo> isBroken) {
    for (NodeInfo home : listHomes(set, mask)) {
      if (set.isQuorum(mask & findHomeMask(set, other -> !isBroken.test(home, other)))) {
        return true;
      }
    }
    return false;
  }

  boolean isLinkBroken(NodeInfo first, NodeInfo second) {
    return first.diskId() != second.diskId()
        && (reportsBrokenLink(first, second) || reportsBrokenLink(second, first));
  }

  /** Gossip names no peer, but both ends of a broken link have the problem. */
  private boolean reportsBrokenLink(NodeInfo node, NodeInfo peer) {
    DataPathReport dataPath = findDataPath(node);
    return dataPath != null
        ? !dataPath.canReach(peer.diskId())
        : node.problems().contains(Problem.PEER_UNREACHABLE)
            && peer.problems().contains(Problem.PEER_UNREACHABLE)
            && !isLinkConfirmed(node, peer);
  }

  /** Returns whether at least one end has a recent report, and no such report names the other. */
  private boolean isLinkConfirmed(NodeInfo first, NodeInfo second) {
    DataPathReport firstPath = recentDataPaths.get(first.diskId());
    DataPathReport secondPath = recentDataPaths.get(second.diskId());
    return (firstPath != null || secondPath != null)
        && (firstPath == null || firstPath.canReach(second.diskId()))
        && (secondPath == null || secondPath.canReach(first.diskId()));
  }

  /** Returns whether a replica set has a quorum of voting homes, but no connected one. */
  boolean hasDisconnectedQuorum() {
    return view.getNodes().stream().anyMatch(it -> it.problems().contains(Problem.PEER_UNREACHABLE))
        && listReplicaSets().stream()
            .anyMatch(set -> set.isQuorum(findHomeMask(set, this::canVote)) && !isAvailable(set));
  }

  /** Without a report of its commits, any lag of a node may be that of its disk. */
  boolean hasSlowCommits(NodeInfo node) {
    DataPathReport dataPath = findDataPath(node);
    return dataPath != null ? dataPath.hasSlowCommits() : getState(node) == NodeState.BUSY;
  }

  private @Nullable DataPathReport findDataPath(NodeInfo node) {
    NodeReport report = findReport(node);
    return report == null ? null : report.dataPath();
  }

  /** Returns the homes in {@code mask} that the view contains. */
  List<NodeInfo> listHomes(ReplicaSet set, int mask) {
    List<NodeInfo> homes = new ArrayList<>();
    for (int homeIndex = 0; homeIndex < set.homes().size(); homeIndex++) {
      NodeInfo node = view.find(set.homes().get(homeIndex).diskId());
      if (node != null && (mask & 1 << homeIndex) != 0) {
        homes.add(node);
      }
    }
    return homes;
  }

  boolean acceptsNewKeys(NodeInfo node) {
    return canVote(node) && !refusesNewKeys(node);
  }

  static boolean refusesNewKeys(NodeInfo node) {
    return node.problems().stream()
        .anyMatch(it -> it.getEffect() == Problem.Effect.REFUSES_NEW_KEYS);
  }

  /** Returns the bit mask of the homes that match. */
  int findHomeMask(ReplicaSet set, Predicate<NodeInfo> predicate) {
    int mask = 0;
    for (int homeIndex = 0; homeIndex < set.homes().size(); homeIndex++) {
      NodeInfo node = view.find(set.homes().get(homeIndex).diskId());
      mask |= node != null && predicate.test(node) ? 1 << homeIndex : 0;
    }
    return mask;
  }

  /** Omits the unavailable partitions that still serve the keys which their full home holds. */
  int countPartitionsWithoutQuorum() {
    return Partitions.COUNT
        - listReplicaSets().stream()
            .filter(this::isAvailable)
            .mapToInt(ClusterHealth::countPartitions)
            .sum();
  }

  /** Before the first ring, every partition is unavailable. */
  public PartitionCounts computePartitionCounts() {
    int healthyCount = 0;
    int availableCount = 0;
    int fullCount = 0;
    for (ReplicaSet set : listReplicaSets()) {
      if (!hasUnavailableKeys(set)) {
        int count = countPartitions(set);
        int unhealthyMask =
            ReplicaSet.OLD_HOME_MASK
                & ~findHomeMask(
                    set, it -> isHealthy(it) && !isCutOff(set, it) && !lacksCutoffRecords(it));
        availableCount += count;
        healthyCount += unhealthyMask == 0 ? count : 0;
        fullCount += isFull(set) ? count : 0;
      }
    }
    return new PartitionCounts(
        healthyCount, availableCount - healthyCount, Partitions.COUNT - availableCount, fullCount);
  }
}
