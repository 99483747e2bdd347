package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import io.lumen.simulation.SimulatedDisk;
import io.lumen.simulation.Simulation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * Loses two homes of one partition at once, which is outside the promises. The partition must stay
 * unavailable until an operator recovers it, and must then have whatever the remaining disks held.
 * The lost directories may then return, one after the other.
 */
final class RecoveryScenario {
  /** Long enough for a silent machine to be DOWN, and for any automatic change to be tried. */
  private static final int MIN_OUTAGE_SECONDS = 12;

  private static final int COPIED_SURVIVOR_SEED_INTERVAL = 30;

  private static final int UNREPLICATED_METER_COUNT = 4;

  private final SimulatedCluster cluster;
  private final Workload workload;
  private final RandomGenerator random;

  RecoveryScenario(SimulatedCluster cluster, Workload workload) {
    this.cluster = cluster;
    this.workload = workload;
    random = cluster.getSimulation().createRandom();
  }

  /** Returns the number of directories that returned. It leaves the workload running. */
  int run() {
    new BackoffChecker(cluster).waitForBackoffs();
    cluster.waitUntilStable();
    Map<SimulatedNode, SimulatedDisk.Snapshot> copies = new HashMap<>();
    cluster.getNodes().forEach(node -> copies.put(node, node.getDisk().takeSnapshot()));
    cluster.getSimulation().runFor(random.nextLong(SECONDS.toNanos(2)));
    // An eviction that was being agreed may have moved the partition meanwhile.
    cluster.waitUntilStable();
    Meter meter = cluster.getMeters().getAll().getFirst();
    List<Member> lostHomes = new ArrayList<>(cluster.getHomes(meter));
    Member survivor = lostHomes.remove(random.nextInt(lostHomes.size()));
    List<SimulatedNode> lostNodes = lostHomes.stream().map(cluster::getNode).toList();
    if (random.nextInt(4) > 0) {
      writeWithout(cluster.getNode(survivor), lostNodes.getFirst(), meter);
    }
    List<ReturningDirectory> directories =
        lostNodes.stream()
            .filter(_ -> random.nextInt(4) > 0)
            .map(node -> new ReturningDirectory(cluster, node))
            .toList();
    loseDisks(lostNodes, copies);
    if (cluster.getSimulation().getSeed() % COPIED_SURVIVOR_SEED_INTERVAL == 0) {
      copyDirectoryAndAddJoiner(cluster.getNode(survivor));
      lostHomes.add(survivor);
    }
    cluster.getSimulation().runFor(SECONDS.toNanos(MIN_OUTAGE_SECONDS + random.nextInt(20)));
    List<Long> sequences =
        cluster.join(cluster.getRequests().read(cluster.getClients().getFirst(), List.of(meter)));
    Invariant.P9.check(
        sequences.getFirst() == CheckedRequests.FAILED, "%s was read with two homes lost", meter);
    workload.drain();
    acceptLoss(cluster, home -> isLost(home, lostHomes));
    cluster.trace("the operator recovers %s", lostHomes);
    cluster.getOperator().recover();
    if (random.nextBoolean()) {
      interruptRecovery();
    }
    cluster.waitUntilStable();
    cluster.getDurability().checkAll(Invariant.P2, "after the recovery");
    workload.start();
    for (ReturningDirectory directory : directories) {
      cluster.getSimulation().runFor(random.nextLong(SECONDS.toNanos(3)));
      directory.returnAndCheck();
    }
    return directories.size();
  }

  /** Stops {@code survivor}, so that only the two other homes of {@code meter} get some writes. */
  private void writeWithout(SimulatedNode survivor, SimulatedNode coordinator, Meter meter) {
    survivor.kill();
    for (int remaining = UNREPLICATED_METER_COUNT; remaining > 0; remaining--) {
      workload.addMeterThrough(
          coordinator, cluster.getRings().getLatest().getReplicaSet(meter.partition));
      cluster.getSimulation().runFor(random.nextLong(MILLISECONDS.toNanos(200)));
    }
  }

  private void loseDisks(
      List<SimulatedNode> nodes, Map<SimulatedNode, SimulatedDisk.Snapshot> copies) {
    for (SimulatedNode node : nodes) {
      SimulatedDisk.Snapshot copy = Objects.requireNonNull(copies.get(node));
      boolean isCopy = random.nextBoolean();
      cluster.trace("%s loses its disk: isCopy=%s", node, isCopy);
      cluster
          .getDurability()
          .loseDisk(node, isCopy ? disk -> disk.restoreAsCopy(copy) : SimulatedDisk::erase);
      if (!isCopy && random.nextInt(3) == 0) {
        node.retire();
        cluster.addNode(node.getRack());
      }
    }
    if (random.nextBoolean()) {
      // The remaining home then has no witness and no source until the recovery.
      cluster.getNodes().forEach(SimulatedNode::powerOff);
    }
    cluster.getNodes().forEach(SimulatedNode::start);
  }

  /** The only complete copy takes a new disk ID, and a new node competes for its partitions. */
  private void copyDirectoryAndAddJoiner(SimulatedNode node) {
    cluster.trace("the directory of %s is copied", node);
    cluster.getDurability().loseDisk(node, disk -> disk.restoreAsCopy(disk.takeSnapshot()));
    node.start();
    cluster.addNode(node.getRack()).start();
  }

  /** Requires of each key that lost its quorum only what the disks of its homes still hold. */
  static void acceptLoss(SimulatedCluster cluster, Predicate<Member> isLost) {
    Map<SimulatedNode, StoreContent> contents = new HashMap<>();
    for (Meter meter : cluster.getMeters().getAll()) {
      List<Member> homes = cluster.getHomes(meter);
      if (homes.stream().filter(isLost).count() > 1) {
        meter.acceptLossAbove(
            homes.stream()
                .map(
                    home ->
                        contents.computeIfAbsent(
                            cluster.getNode(home), cluster.getDurability()::recover))
                .map(content -> content.getVersion(meter))
                .max(Comparator.naturalOrder())
                .orElseThrow());
      }
    }
  }

  private static boolean isLost(Member home, List<Member> lostHomes) {
    return lostHomes.stream().anyMatch(lost -> lost.diskId() == home.diskId());
  }

  private void interruptRecovery() {
    Simulation simulation = cluster.getSimulation();
    simulation.runUntil(
        () -> cluster.getRings().getLatest().getKind() == Ring.Kind.RECOVERY, SECONDS.toNanos(60));
    simulation.runFor(random.nextLong(MILLISECONDS.toNanos(200)));
    List<SimulatedNode> nodes = cluster.getRunningNodes();
    SimulatedNode node = nodes.get(random.nextInt(nodes.size()));
    cluster.trace("%s loses power during the recovery", node);
    node.powerOff();
    simulation.runFor(random.nextLong(SECONDS.toNanos(2)));
    node.start();
  }
}
