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
import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * Whether some nodes may stop. Every partition must keep a quorum. One that loses a voter must keep
 * a quorum that can take its load: a home that is SLOW, or has yet to keep up, does not count.
 */
public final class StopCheck implements JsonWriter {
  private final ClusterHealth health;
  private final Set<String> names;
  private final Set<Long> affectedDiskIds = new HashSet<>();
  private int affectedPartitionCount;

  /**
   * Evaluates the stop of the nodes with these names.
   *
   * @throws IllegalArgumentException if there is no ring, or no node has one of the names
   */
  public StopCheck(ClusterHealth health, Set<String> names) {
    this.health = health;
    this.names = names;
    Ring ring = health.getRing();
    if (ring == null) {
      throw new IllegalArgumentException("the node has no ring yet");
    }
    Set<String> unknownNames = new TreeSet<>(names);
    health.listNodes().forEach(node -> unknownNames.remove(node.name()));
    ring.getFormerMembers().forEach(member -> unknownNames.remove(member.name()));
    if (!unknownNames.isEmpty()) {
      throw new IllegalArgumentException(
          "the cluster has no node named '%s'".formatted(String.join("', '", unknownNames)));
    }
    for (ReplicaSet set : ring.getReplicaSets()) {
      if (!keepsQuorum(set)) {
        affectedPartitionCount += ClusterHealth.countPartitions(set);
        set.homes().forEach(home -> affectedDiskIds.add(home.diskId()));
      }
    }
  }

  public boolean isSafe() {
    return affectedPartitionCount == 0;
  }

  private boolean keepsQuorum(ReplicaSet set) {
    int votingMask = health.findHomeMask(set, health::canVote);
    int stoppedMask = health.findHomeMask(set, node -> names.contains(node.name()));
    if ((votingMask & stoppedMask) == 0) {
      return set.isQuorum(votingMask);
    }
    // A partition that refuses new keys already loses nothing, and needs restarts to get memory.
    int roomMask = health.findHomeMask(set, health::acceptsNewKeys);
    return set.isQuorum(health.findHomeMask(set, this::canTakeLoad) & ~stoppedMask)
        && set.isQuorum(roomMask) == set.isQuorum(roomMask & ~stoppedMask);
  }

  private boolean canTakeLoad(NodeInfo node) {
    NodeReport report = health.findReport(node);
    Member member = health.findMember(node);
    return health.canVote(node)
        && node.state() != NodeState.SLOW
        && ((report != null && report.hasStarted()) || (member != null && member.isJoining()));
  }

  private String describeObstacle(NodeInfo node) {
    NodeReport report = health.findReport(node);
    if (report == null) {
      return health.describeEvidence(node);
    }
    return node.problems().stream()
        .filter(Problem::preventsReadiness)
        .map(Problem::getCause)
        .findFirst()
        .orElse(report.activity());
  }

  @Override
  public void writeFields(JsonGenerator json) throws IOException {
    json.writeBooleanField("safe", isSafe());
    json.writeNumberField("affected_partitions", affectedPartitionCount);
    json.writeArrayFieldStart("blocking_nodes");
    for (NodeInfo node : health.listNodes()) {
      if (affectedDiskIds.contains(node.diskId())
          && !names.contains(node.name())
          && !(canTakeLoad(node) && health.acceptsNewKeys(node))) {
        json.writeStartObject();
        json.writeStringField("name", node.name());
        json.writeStringField("state", health.getState(node).name());
        json.writeStringField("reason", describeObstacle(node));
        json.writeEndObject();
      }
    }
    json.writeEndArray();
  }
}
