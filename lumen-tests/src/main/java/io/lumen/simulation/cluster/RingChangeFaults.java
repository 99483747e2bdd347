package io.lumen.simulation.cluster;

import io.lumen.network.Address;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/** The joins and removals of the random mix, with joiners that cannot complete their copy. */
final class RingChangeFaults implements FaultGroup {
  private static final int MAX_NODES = 13;

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final FaultSchedule schedule;
  private final NetworkFaults networkFaults;
  private final DiskLosses diskLosses;
  private final LastingFaults lastingFaults;
  private final FaultTriggers triggers;
  private final Set<SimulatedNode> removedNodes = new HashSet<>();

  /** The nodes that stop receiving when a joint epoch admits them. */
  private final Set<SimulatedNode> armedJoiners = new HashSet<>();

  RingChangeFaults(FaultContext context) {
    cluster = context.cluster();
    random = context.random();
    schedule = context.schedule();
    networkFaults = context.networkFaults();
    diskLosses = context.diskLosses();
    lastingFaults = context.lastingFaults();
    triggers = context.triggers();
  }

  @Override
  public void registerFaults(FaultMix mix) {
    mix.registerConditional(Fault.JOIN, _ -> addNodes());
    mix.registerConditional(Fault.REMOVAL, node -> removeNode(node, false));
    mix.registerConditional(Fault.DEAD_NODE_REMOVAL, node -> removeNode(node, true));
    for (Fault fault : List.of(Fault.UNDERSIZED_JOINER, Fault.HALF_REACHABLE_JOINER)) {
      mix.registerConditional(fault, peer -> addImpairedNode(fault, peer));
    }
  }

  @Override
  public void onJointEpoch(Ring ring) {
    for (Member member : ring.getMembers()) {
      if (armedJoiners.remove(cluster.getNode(member))) {
        blockInboundTraffic(cluster.getNode(member));
      }
    }
  }

  private boolean addNodes() {
    if (cluster.getNodes().size() >= MAX_NODES) {
      return false;
    }
    for (int remaining = random.nextInt(4) == 0 ? 3 : 1; remaining > 0; remaining--) {
      cluster.addNode("rack-" + random.nextInt(Ring.RACK_COUNT)).start();
    }
    triggers.armRingChangeTriggers();
    return true;
  }

  /** Adds a node to the rack of {@code peer} that cannot complete its copy. */
  private boolean addImpairedNode(Fault fault, SimulatedNode peer) {
    if (cluster.getNodes().size() >= MAX_NODES) {
      return false;
    }
    SimulatedNode joiner = cluster.addNode(peer.getRack());
    if (fault == Fault.UNDERSIZED_JOINER) {
      lastingFaults.limitMemory(
          joiner, peer.getNode().getStore().getMemoryBytes() / random.nextInt(2, 10));
    } else {
      armedJoiners.add(joiner);
    }
    joiner.start();
    return true;
  }

  private void blockInboundTraffic(SimulatedNode node) {
    List<Address> sources = new ArrayList<>(cluster.getAddresses());
    if (random.nextBoolean()) {
      sources.remove(schedule.choose(sources));
    }
    lastingFaults.addHalfReachableNode(
        node, networkFaults.startPartition(sources, List.of(node.getAddress()), true));
  }

  private boolean removeNode(SimulatedNode node, boolean isDead) {
    boolean hasRackMate =
        cluster.getActiveNodes().stream()
            .filter(other -> !other.equals(node) && !removedNodes.contains(other))
            .anyMatch(other -> other.getRack().equals(node.getRack()));
    boolean isMember = cluster.getRings().getLatest().findMember(node.getDiskId()) != null;
    if (!hasRackMate
        || !isMember
        || removedNodes.contains(node)
        || (isDead && !diskLosses.tryDestroy(node))) {
      return false;
    }
    removedNodes.add(node);
    cluster.getOperator().remove(node);
    triggers.armRingChangeTriggers();
    return true;
  }
}
