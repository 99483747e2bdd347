package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.membership.Problem;
import io.lumen.ring.Ring;
import io.lumen.simulation.SimulatedDisk;
import io.lumen.simulation.Simulation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Erases most disks, and cuts the power during one or two forced recoveries, each time when only
 * the forcing node has stored its ring. That machine is replaced, and returns after a last recovery
 * has completed. No node or client may follow its ring, and it must keep its records.
 */
final class RepeatedRecoveryScenario {
  private static final int MIN_NODE_COUNT = 5;

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final Workload workload;
  private final RandomGenerator random;
  private final List<SimulatedNode> lostNodes = new ArrayList<>();
  private final List<SimulatedNode> returningMachines = new ArrayList<>();

  RepeatedRecoveryScenario(SimulatedCluster cluster, Workload workload) {
    this.cluster = cluster;
    this.workload = workload;
    simulation = cluster.getSimulation();
    random = simulation.createRandom();
  }

  /** Returns the number of rings that were abandoned. */
  int run() {
    while (cluster.getNodes().size() < MIN_NODE_COUNT) {
      addNode();
    }
    cluster.waitUntilStable();
    simulation.runFor(SECONDS.toNanos(random.nextInt(3, 6)));
    workload.drain();
    List<SimulatedNode> survivors = new ArrayList<>(cluster.getNodes());
    Collections.shuffle(survivors, random);
    while (lostNodes.size() <= survivors.size()) {
      lostNodes.add(survivors.removeLast());
      cluster.getDurability().loseDisk(lostNodes.getLast(), SimulatedDisk::erase);
    }
    lostNodes.forEach(SimulatedNode::start);
    do {
      abandonRecoveryAt(survivors.removeLast());
    } while (survivors.size() > 1 && random.nextBoolean());
    acceptLoss();
    cluster.getOperator().recover();
    cluster.waitUntilStable();
    workload.start();
    returnMachines();
    return returningMachines.size();
  }

  private void addNode() {
    cluster.addNode("rack-" + random.nextInt(Ring.RACK_COUNT)).start();
  }

  private void abandonRecoveryAt(SimulatedNode forcingNode) {
    int parentEpoch = cluster.getRings().getLatest().getEpoch();
    cluster.getNodes().forEach(node -> node.getDisk().setHung(!node.equals(forcingNode)));
    cluster.waitUntil(
        forcingNode + " forces an epoch",
        () -> {
          boolean hasForced = cluster.getRings().getLatest().getEpoch() > parentEpoch;
          if (!hasForced) {
            cluster.getOperator().requestRecoveryStep(forcingNode);
          }
          return hasForced;
        });
    // Clients may fetch the ring meanwhile.
    simulation.runFor(random.nextLong(SECONDS.toNanos(4)));
    cluster.trace(
        "power fails during the recovery, and the machine of %s is replaced", forcingNode);
    for (SimulatedNode node : cluster.getNodes()) {
      node.getProcess().powerOff();
      node.getDisk().crash(0);
      node.getDisk().setHung(false);
    }
    int forcedEpoch = cluster.getRings().getLatest().getEpoch();
    cluster.getRings().abandonLatest();
    var machine =
        new SimulatedNode(
            cluster,
            forcingNode.getName(),
            forcingNode.getRack(),
            cluster.createAddress("returning"));
    machine.getDisk().restore(forcingNode.getDisk().takeSnapshot());
    if (readStoredEpoch(machine) == forcedEpoch) {
      returningMachines.add(machine);
    }
    lostNodes.add(forcingNode);
    cluster.getDurability().loseDisk(forcingNode, SimulatedDisk::erase);
    cluster.getNodes().forEach(SimulatedNode::start);
    simulation.runFor(SECONDS.toNanos(random.nextInt(20, 40)));
  }

  private static int readStoredEpoch(SimulatedNode machine) {
    machine.start();
    machine.powerOff();
    return machine.getContext().currentRing.getEpoch();
  }

  /** Requires of each key that lost its quorum only what its remaining home holds. */
  private void acceptLoss() {
    RecoveryScenario.acceptLoss(cluster, home -> lostNodes.contains(cluster.getNode(home)));
  }

  private void returnMachines() {
    returningMachines.forEach(SimulatedNode::start);
    List<Long> recordCounts = countReturnedRecords();
    cluster.waitUntil(
        returningMachines + " report their abandoned rings",
        () -> returningMachines.stream().allMatch(RepeatedRecoveryScenario::reportsAbandonedRing));
    addNode();
    simulation.runFor(SECONDS.toNanos(random.nextInt(1, 10)));
    cluster.waitUntilStable();
    cluster.getDurability().checkAll(Invariant.P2, "after the return of an abandoned ring");
    Invariant.P2.check(
        recordCounts.equals(countReturnedRecords()),
        "the record counts of %s have changed",
        returningMachines);
    returningMachines.forEach(SimulatedNode::retire);
  }

  static boolean reportsAbandonedRing(SimulatedNode node) {
    return node.getNode()
        .getMembership()
        .getLocalProblems()
        .getProblems()
        .contains(Problem.ABANDONED_RING);
  }

  private List<Long> countReturnedRecords() {
    return returningMachines.stream().map(it -> it.getNode().getStore().getRecordCount()).toList();
  }
}
