package io.lumen.status;

import com.fasterxml.jackson.core.JsonGenerator;
import io.lumen.membership.NodeInfo;
import io.lumen.membership.NodeReport;
import io.lumen.membership.NodeState;
import io.lumen.membership.Problem;
import io.lumen.ring.Member;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import java.io.IOException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Whether some nodes may stop. Every partition must keep a quorum. One that loses a voter must keep
 * a quorum of homes that reach each other and can take every write that succeeds now.
 */
public final class StopCheck implements JsonWriter {

  private final ClusterHealth health;
  private final Set<String> names;
  private final long checkId;
  private final Map<Integer, FullHomeCheck> fullHomeChecksBySetIndex = new HashMap<>();

  private final Map<Long, String> reasonsByDiskId = new HashMap<>();
  private int affectedPartitionCount;

  private StopCheck(ClusterHealth health, Set<String> names, long checkId) {
    this.checkId = checkId;
    this.health = health;
    this.names = names;
  }

  /**
   * Evaluates the stop of the nodes with these names. It calls back on the event loop.
   *
   * @param pendingCheckId that of the result which this check continues, or null for a new one
   * @throws IllegalArgumentException if {@code source} has no current ring, or no node has one of
   *     the names
   */
  public static void evaluateStop(
      StatusSource source,
      ClusterHealth health,
      Set<String> names,
      @Nullable Long pendingCheckId,
      Consumer<StopCheck> callback) {
    Ring ring = health.getRing();
    if (ring == null) {
      throw new IllegalArgumentException("the node has no ring yet");
    }
    if (source.isRingOutdated()) {
      throw new IllegalArgumentException(
          "the node has an outdated ring; try again, or ask another seed: epoch="
              + ring.getEpoch());
    }
    Set<String> unknownNames = new TreeSet<>(names);
    health.listNodes().forEach(node -> unknownNames.remove(node.name()));
    ring.getFormerMembers().forEach(member -> unknownNames.remove(member.name()));
    if (!unknownNames.isEmpty()) {
      throw new IllegalArgumentException(
          "the cluster has no node named '%s'".formatted(String.join("', '", unknownNames)));
    }
    long checkId =
        pendingCheckId != null
            ? pendingCheckId
            : source.getClusterMonitor().getScheduler().getNanos() ^ source.getStore().getDiskId();
    var check = new StopCheck(health, names, checkId);
    Runnable evaluation =
        () -> {
          ring.getReplicaSets().forEach(check::evaluateSet);
          callback.accept(check);
        };
    check.checkFullHomes(source, evaluation);
  }

  public boolean isSafe() {
    return affectedPartitionCount == 0;
  }

  /** Checks the full homes of the sets that refuse new keys and lose a voter; normally of none. */
  private void checkFullHomes(StatusSource source, Runnable completion) {
    // Starts at 1, so that a synchronous callback cannot complete the loop.
    var pendingCount = new AtomicInteger(1);
    Runnable countDown =
        () -> {
          if (pendingCount.decrementAndGet() == 0) {
            completion.run();
          }
        };
    for (ReplicaSet set : health.listReplicaSets()) {
      if (losesVoter(set) && !acceptsNewKeys(set) && !listOldVoters(set).isEmpty()) {
        List<NodeInfo> voters = listOldVoters(set);
        List<Long> stoppingDiskIds =
            voters.stream().filter(this::isStopped).map(NodeInfo::diskId).toList();
        var fullHomeCheck =
            new FullHomeCheck(source, health, checkId, set, voters, stoppingDiskIds);
        fullHomeChecksBySetIndex.put(set.index(), fullHomeCheck);
        pendingCount.incrementAndGet();
        fullHomeCheck.pollHomes(countDown);
      }
    }
    countDown.run();
  }

  private void evaluateSet(ReplicaSet set) {
    int remainingMask =
        health.findHomeMask(set, home -> !isStopped(home) && findBlockingReason(set, home) == null);
    if (losesVoter(set)
        ? health.isConnectedQuorum(set, remainingMask, health::isLinkBroken)
        : health.isAvailable(set)) {
      return;
    }
    affectedPartitionCount += ClusterHealth.countPartitions(set);
    List<NodeInfo> homes = health.listHomes(set, health.findHomeMask(set, it -> !isStopped(it)));
    for (NodeInfo home : homes) {
      Optional.ofNullable(findBlockingReason(set, home))
          .or(() -> describeBrokenLink(home, homes))
          .ifPresent(reason -> reasonsByDiskId.putIfAbsent(home.diskId(), reason));
    }
  }

  private boolean isStopped(NodeInfo node) {
    return names.contains(node.name());
  }

  private boolean losesVoter(ReplicaSet set) {
    return health.findHomeMask(set, home -> isStopped(home) && isVoter(home)) != 0;
  }

  /** Each unknown counts against the stop: a stalled node votes if it stops, and not otherwise. */
  private boolean isVoter(NodeInfo home) {
    return isStopped(home) ? health.mayVote(home) : health.canVote(home);
  }

  private boolean acceptsNewKeys(ReplicaSet set) {
    return set.isQuorum(
        health.findHomeMask(set, it -> isVoter(it) && !ClusterHealth.refusesNewKeys(it)));
  }

  private List<NodeInfo> listOldVoters(ReplicaSet set) {
    return health.listHomes(
        set, ReplicaSet.OLD_HOME_MASK & health.findHomeMask(set, this::isVoter));
  }

  /** Returns why {@code home} cannot replace a stopped home of {@code set}, or null if it can. */
  private @Nullable String findBlockingReason(ReplicaSet set, NodeInfo home) {
    NodeReport report = health.findReport(home);
    if (report == null) {
      return health.describeEvidence(home);
    }
    // A partition that refuses new keys already needs restarts to get memory.
    boolean mayBeFull = !acceptsNewKeys(set);
    for (Problem problem : home.problems()) {
      if (problem.preventsReadiness()
          && !(mayBeFull && problem.getEffect() == Problem.Effect.REFUSES_NEW_KEYS)) {
        return problem.getCause();
      }
    }
    Member member = health.findMember(home);
    if (!health.canVote(home)
        || home.state() == NodeState.SLOW
        || report.lacksCutoffRecords()
        || !(report.hasStarted() || (member != null && member.isJoining()))) {
      return report.activity();
    }
    if (health.hasSlowCommits(home)) {
      return "its commits are slow, so writes that need it may time out";
    }
    return health.acceptsNewKeys(home) || !losesVoter(set) ? null : findMissingKeys(set, home);
  }

  private @Nullable String findMissingKeys(ReplicaSet set, NodeInfo fullHome) {
    FullHomeCheck fullHomeCheck = fullHomeChecksBySetIndex.get(set.index());
    return fullHomeCheck != null
            && listOldVoters(set).stream().anyMatch(it -> it.diskId() == fullHome.diskId())
        ? fullHomeCheck.findBlockingReason(fullHome)
        : "it is full, and still joining";
  }

  private Optional<String> describeBrokenLink(NodeInfo home, List<NodeInfo> homes) {
    return homes.stream()
        .filter(health::canVote)
        .filter(other -> health.isLinkBroken(home, other))
        .findFirst()
        .map(other -> "it does not reach %s over TCP".formatted(other.name()));
  }

  @Override
  public void writeFields(JsonGenerator json) throws IOException {
    json.writeBooleanField("safe", isSafe());
    json.writeNumberField("affected_partitions", affectedPartitionCount);
    if (!isSafe()
        && fullHomeChecksBySetIndex.values().stream().anyMatch(FullHomeCheck::isRunning)) {
      json.writeStringField("pending_check_id", HexFormat.of().toHexDigits(checkId));
    }
    json.writeArrayFieldStart("blocking_nodes");
    for (NodeInfo node : health.listNodes()) {
      String reason = reasonsByDiskId.get(node.diskId());
      if (reason != null) {
        json.writeStartObject();
        json.writeStringField("name", node.name());
        json.writeStringField("state", health.getState(node).name());
        json.writeStringField("reason", reason);
        json.writeEndObject();
      }
    }
    json.writeEndArray();
  }
}
