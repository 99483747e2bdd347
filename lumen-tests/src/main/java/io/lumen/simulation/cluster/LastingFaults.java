package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import io.lumen.storage.StorageConfig;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The faults that only an operator ends: memory limits, full disks and unusable joiners. They
 * outlast all other faults, and the cluster must serve while they are in force.
 */
final class LastingFaults {
  /** Covers the abort of a few stalled ring changes, each after a minute. */
  private static final long SERVICE_TIMEOUT_NANOS = MINUTES.toNanos(5);

  private static final long POLL_NANOS = SECONDS.toNanos(5);

  private final SimulatedCluster cluster;
  private final Set<SimulatedNode> memoryLimitedNodes = new LinkedHashSet<>();
  private final Set<SimulatedNode> diskLimitedNodes = new LinkedHashSet<>();
  private final Set<SimulatedNode> halfReachableNodes = new LinkedHashSet<>();
  private final List<Runnable> networkRepairs = new ArrayList<>();

  LastingFaults(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** Sets the node's memory limit from its next start on. */
  void limitMemory(SimulatedNode node, long limitBytes) {
    cluster.trace("%s gets memoryLimitBytes=%d", node, limitBytes);
    node.setStorageConfig(StorageConfig.TINY.withMemoryLimitBytes(Math.max(1, limitBytes)));
    memoryLimitedNodes.add(node);
  }

  /** Leaves the node the disk space that its files have now. */
  void limitDisk(SimulatedNode node) {
    node.getDisk().setCapacityBytes(node.getDisk().getUsedBytes());
    diskLimitedNodes.add(node);
  }

  /** Records that the node receives nothing from some peers until {@code networkRepair} runs. */
  void addHalfReachableNode(SimulatedNode node, Runnable networkRepair) {
    halfReachableNodes.add(node);
    networkRepairs.add(networkRepair);
  }

  boolean isHalfReachable(SimulatedNode node) {
    return halfReachableNodes.contains(node);
  }

  void repairNetwork() {
    networkRepairs.forEach(Runnable::run);
    networkRepairs.clear();
    halfReachableNodes.clear();
  }

  boolean isEmpty() {
    return cluster.getNodes().stream().noneMatch(this::isImpaired);
  }

  /** Checks that the cluster serves despite these faults, and then ends them. */
  void checkServiceAndEnd() {
    long deadlineNanos = cluster.getSimulation().getNanos() + SERVICE_TIMEOUT_NANOS;
    for (String failure = findFailure(); failure != null; failure = findFailure()) {
      Invariant.LIVENESS.check(
          cluster.getSimulation().getNanos() < deadlineNanos,
          "%s; memoryLimited=%s, diskLimited=%s, halfReachable=%s",
          failure,
          memoryLimitedNodes,
          diskLimitedNodes,
          halfReachableNodes);
      cluster.getSimulation().runFor(POLL_NANOS);
    }
    cluster.trace("lasting faults end");
    // A restart applies a new memory limit.
    for (SimulatedNode node : cluster.getNodes()) {
      if (memoryLimitedNodes.contains(node)) {
        node.setStorageConfig(StorageConfig.TINY);
        node.kill();
      }
    }
    repairNetwork();
    diskLimitedNodes.forEach(node -> node.getDisk().setFull(false));
    cluster.getNodes().forEach(SimulatedNode::start);
  }

  private boolean isImpaired(SimulatedNode node) {
    return memoryLimitedNodes.contains(node)
        || diskLimitedNodes.contains(node)
        || halfReachableNodes.contains(node);
  }

  /** Describes what does not work although it could, or returns null. */
  private @Nullable String findFailure() {
    cluster.getRings().removeForgottenRing();
    Ring ring = cluster.getRings().getLatest();
    if (!ring.isStable()) {
      return "the ring change has not ended: " + ring;
    }
    Map<SimulatedNode, StoreContent> contents = new HashMap<>();
    for (SimulatedNode node : cluster.getRunningNodes()) {
      contents.put(node, cluster.getMeters().inspect(node.getNode().getStore()));
    }
    // A new disk can be admitted only if the homes in the two other racks are its sources.
    Set<String> degradedRacks = new LinkedHashSet<>();
    ring.getMembers().stream()
        .filter(it -> !isVoter(it))
        .forEach(it -> degradedRacks.add(it.rack()));
    for (SimulatedNode node : cluster.getActiveNodes()) {
      boolean mustVote =
          (node.isRunning() && ring.findMember(node.getDiskId()) != null)
              ? !halfReachableNodes.contains(node) && !lacksDiskSpace(node, contents)
              : !isImpaired(node)
                  && !new BackoffChecker(cluster).hasRejoinBackoff(node)
                  && Set.of(node.getRack()).containsAll(degradedRacks);
      if (mustVote && !cluster.isVotingInLatestRing(node)) {
        return "%s does not vote: %s".formatted(node, node.getNode().getActivity());
      }
    }
    return findRequestFailure(contents);
  }

  /** Reads each meter that has two voters, and overwrites it if that makes nothing grow. */
  private @Nullable String findRequestFailure(Map<SimulatedNode, StoreContent> contents) {
    List<Meter> readMeters = new ArrayList<>();
    List<Version> overwrites = new ArrayList<>();
    Gateway gateway = null;
    for (Meter meter : cluster.getMeters().getAll()) {
      List<SimulatedNode> voters =
          cluster.getHomes(meter).stream().filter(this::isVoter).map(cluster::getNode).toList();
      if (voters.stream().filter(it -> !lacksDiskSpace(it, meter, contents)).count() >= 2) {
        gateway = voters.getFirst().getGateway();
        readMeters.add(meter);
        int valueLength =
            voters.stream().mapToInt(it -> getRecordSize(it, meter, contents)).min().orElseThrow()
                - Records.computeSize(meter.key.length, meter.getLastVersion().generation(), 0);
        // The other meters keep their differences, for the later check of repair.
        if (valueLength >= 0 && valueLength < 1024 && readMeters.size() % 4 == 1) {
          overwrites.add(meter.createNextVersion(valueLength));
        }
      }
    }
    if (gateway == null) {
      return null;
    }
    CheckedRequests requests = cluster.getRequests();
    int failedIndex =
        cluster.join(requests.read(gateway, readMeters)).indexOf(CheckedRequests.FAILED);
    if (failedIndex >= 0) {
      return "a read of %s through %s failed".formatted(readMeters.get(failedIndex), gateway);
    }
    List<Outcome> outcomes = cluster.join(requests.write(gateway, overwrites));
    return outcomes.stream().allMatch(Outcome.SAVED::equals)
        ? null
        : "the overwrites %s got %s".formatted(overwrites, outcomes);
  }

  private boolean isVoter(Member member) {
    SimulatedNode node = cluster.getNode(member);
    return node.isVoting()
        && node.getDiskId() == member.diskId()
        && !halfReachableNodes.contains(node);
  }

  private boolean lacksDiskSpace(SimulatedNode node, Map<SimulatedNode, StoreContent> contents) {
    return cluster.getMeters().getAll().stream().anyMatch(it -> lacksDiskSpace(node, it, contents));
  }

  /** Returns whether the node is a home with a full disk, and another home has a larger record. */
  private boolean lacksDiskSpace(
      SimulatedNode node, Meter meter, Map<SimulatedNode, StoreContent> contents) {
    List<SimulatedNode> homes = cluster.getHomes(meter).stream().map(cluster::getNode).toList();
    int recordSize = getRecordSize(node, meter, contents);
    return node.getNode().getStore().isDiskFull()
        && homes.contains(node)
        && homes.stream().anyMatch(home -> getRecordSize(home, meter, contents) > recordSize);
  }

  /** Returns -1 if the node lacks the meter. */
  private static int getRecordSize(
      SimulatedNode node, Meter meter, Map<SimulatedNode, StoreContent> contents) {
    StoreContent content = contents.get(node);
    Version version = content == null ? null : content.versions().get(meter);
    return version == null ? -1 : version.computeSize();
  }
}
