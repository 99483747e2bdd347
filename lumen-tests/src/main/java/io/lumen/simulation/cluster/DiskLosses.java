package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import io.lumen.simulation.SimulatedDisk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Destroys disks, as far as the promises cover it: all nodes whose loss is not yet repaired are in
 * one rack and are a minority of any ring, and a running witness is ahead of every rollback.
 */
final class DiskLosses {
  private static final long WITNESS_TIMEOUT_NANOS = SECONDS.toNanos(30);

  /** Shorter, because the end of the faults starts the co-replicas, which are witnesses too. */
  private static final long OBSERVER_TIMEOUT_NANOS = SECONDS.toNanos(4);

  private static final int MAX_SNAPSHOTS_PER_NODE = 3;

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final Runnable faultTerminator;
  private final Map<SimulatedNode, List<SimulatedDisk.Snapshot>> snapshots = new HashMap<>();

  /** The disk IDs that each node has lost, until it votes again or has left the ring. */
  private final Map<SimulatedNode, Set<Long>> lostDiskIds = new LinkedHashMap<>();

  private @Nullable SimulatedNode rolledBackNode;
  private long rolledBackDiskId;

  /** {@code faultTerminator} ends all other faults, so that a witness can be reached. */
  DiskLosses(SimulatedCluster cluster, Runnable faultTerminator) {
    this.cluster = cluster;
    this.faultTerminator = faultTerminator;
    random = cluster.getSimulation().createRandom();
    cluster.getNodes().forEach(this::takeSnapshot);
  }

  void takeSnapshot(SimulatedNode node) {
    List<SimulatedDisk.Snapshot> kept =
        snapshots.computeIfAbsent(node, unused -> new ArrayList<>());
    if (kept.size() == MAX_SNAPSHOTS_PER_NODE) {
      kept.remove(random.nextInt(kept.size()));
    }
    kept.add(node.getDisk().takeSnapshot());
  }

  /** Returns whether a rollback is still undetected; no other fault may begin meanwhile. */
  boolean isAwaitingWitness() {
    return rolledBackNode != null && rolledBackNode.getDiskId() == rolledBackDiskId;
  }

  /** Destroys the machine for good, unless that would exceed the promises. */
  boolean tryDestroy(SimulatedNode node) {
    if (!canLose(node)) {
      return false;
    }
    lose(node, SimulatedDisk::erase);
    node.retire();
    return true;
  }

  /** Damages the node's disk, unless that would exceed the promises. */
  boolean tryLose(Fault fault, SimulatedNode node) {
    return tryLose(fault, node, List.of());
  }

  private boolean tryLose(Fault fault, SimulatedNode node, List<SimulatedNode> excludedWitnesses) {
    if (!canLose(node)) {
      return false;
    }
    var damaged = new SimulatedDisk(random.nextLong());
    damaged.restore(node.getDisk().takeSnapshot());
    damage(fault, node, damaged);
    StoreContent after = cluster.getDurability().recover(node, damaged);
    Consumer<SimulatedDisk> replacement = disk -> disk.restore(damaged.takeSnapshot());
    boolean keepsDiskId =
        cluster.getRings().getRingsFrom(0).stream()
            .anyMatch(ring -> ring.findMember(after.diskId()) != null);
    if (!keepsDiskId && after.diskId() != node.getDiskId() && fault != Fault.ROLLED_BACK_DISK) {
      lose(node, replacement);
      return true;
    }
    // Damage to the last commit looks like a torn tail, and so is a rollback too.
    if (!hasWitness(node, after, excludedWitnesses)) {
      return false;
    }
    faultTerminator.run();
    if (!hasWitness(node, after, excludedWitnesses)) {
      // Ending a graceful stop has restarted the witness.
      return false;
    }
    lose(node, replacement);
    node.start();
    rolledBackNode = node;
    rolledBackDiskId = after.diskId();
    scheduleDiskIdCheck(node, WITNESS_TIMEOUT_NANOS);
    return true;
  }

  private void scheduleDiskIdCheck(SimulatedNode node, long delayNanos) {
    long diskId = rolledBackDiskId;
    cluster
        .getSimulation()
        .schedule(
            delayNanos,
            () ->
                Invariant.P9.check(
                    node.getDiskId() != diskId || node.isRetired(),
                    "%s has kept its disk ID after a witnessed rollback to commit %d",
                    node,
                    node.getNode().getStore().getRecoveredCommit()));
  }

  private void damage(Fault fault, SimulatedNode node, SimulatedDisk disk) {
    List<SimulatedDisk.Snapshot> kept = snapshots.getOrDefault(node, List.of(disk.takeSnapshot()));
    SimulatedDisk.Snapshot snapshot = kept.get(random.nextInt(kept.size()));
    List<String> fileNames = List.copyOf(disk.listFiles().keySet());
    switch (fault) {
      case ERASED_DISK -> disk.erase();
      case COPIED_DISK -> disk.restoreAsCopy(snapshot);
      case ROLLED_BACK_DISK -> disk.restore(snapshot);
      default -> {
        if (!fileNames.isEmpty() && random.nextInt(3) == 0) {
          disk.deleteFile(fileNames.get(random.nextInt(fileNames.size())));
        } else {
          disk.corruptRandomBit();
        }
      }
    }
  }

  /**
   * A witness is any running node that has been in every ring with this disk, and is not leaving.
   */
  private boolean hasWitness(
      SimulatedNode node, StoreContent restored, List<SimulatedNode> excluded) {
    long diskId = restored.diskId();
    if (diskId != node.getDiskId()) {
      return false;
    }
    List<Ring> rings =
        cluster.getRings().getRingsFrom(0).stream()
            .dropWhile(ring -> ring.findMember(diskId) == null)
            .toList();
    for (SimulatedNode witness : cluster.getRunningNodes()) {
      long heardCommit =
          witness.getNode().getMembership().getWitnessedCommit(diskId, node.getContext().runId);
      long requestCommit = witness.getRun().witnessedCommits.getOrDefault(diskId, 0L);
      if (Math.max(heardCommit, requestCommit) > restored.commit()
          && !witness.equals(node)
          && !excluded.contains(witness)
          && !rings.isEmpty()
          && rings.stream()
              .allMatch(
                  ring -> ring.findMember(diskId) != null && isStayingMember(ring, witness))) {
        return true;
      }
    }
    return false;
  }

  private static boolean isStayingMember(Ring ring, SimulatedNode node) {
    Member member = ring.findMember(node.getDiskId());
    return member != null && !member.isLeaving();
  }

  /**
   * Rolls the disk back while all its co-replicas are stopped, so that only a node which shares no
   * partition with it can expose that. They start again once it has a new disk ID.
   */
  boolean tryRollBackWithoutCoReplicas(SimulatedNode node) {
    List<SimulatedNode> coReplicas =
        cluster.getRings().getLatest().findCoReplicas(node.getDiskId()).stream()
            .map(cluster::getNode)
            .filter(it -> !it.equals(node))
            .toList();
    if (!tryLose(Fault.ROLLED_BACK_DISK, node, coReplicas)) {
      return false;
    }
    coReplicas.forEach(SimulatedNode::kill);
    scheduleDiskIdCheck(node, OBSERVER_TIMEOUT_NANOS);
    startAfterDetection(coReplicas);
    return true;
  }

  private void startAfterDetection(List<SimulatedNode> nodes) {
    if (isAwaitingWitness() && !Objects.requireNonNull(rolledBackNode).isRetired()) {
      cluster.getSimulation().schedule(SECONDS.toNanos(1), () -> startAfterDetection(nodes));
    } else {
      nodes.forEach(SimulatedNode::start);
    }
  }

  private void lose(SimulatedNode node, Consumer<SimulatedDisk> damage) {
    lostDiskIds.computeIfAbsent(node, unused -> new HashSet<>()).add(node.getDiskId());
    cluster.getDurability().loseDisk(node, damage);
  }

  private boolean canLose(SimulatedNode node) {
    Ring ring = cluster.getRings().getLatest();
    lostDiskIds.entrySet().removeIf(entry -> isRepaired(entry.getKey(), entry.getValue(), ring));
    Set<SimulatedNode> lostNodes = new HashSet<>(lostDiskIds.keySet());
    lostNodes.add(node);
    // The margin covers the members that an eviction may take out meanwhile.

    boolean keepsMajority =
        lostNodes.size() == 1
            || (cluster.getOperator().isIdle()
                && ring.isStable()
                && ring.getMembers().size() > 2 * lostNodes.size() + 2);
    return keepsMajority && lostNodes.stream().allMatch(it -> it.getRack().equals(node.getRack()));
  }

  private boolean isRepaired(SimulatedNode node, Set<Long> diskIds, Ring ring) {
    return ring.isStable()
        && diskIds.stream().allMatch(diskId -> ring.findMember(diskId) == null)
        && (node.isRetired() || cluster.isVotingInLatestRing(node));
  }
}
