package io.lumen.simulation.cluster;

import io.lumen.ring.ReplicaSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class PartialRestartTest extends RingChangeFixture {
  @Test
  void clusterFormsWithoutItsSeedAfterEachReplicaSetHasRunAlone() {
    startCluster(6);
    runForSeconds(5);
    SimulatedNode seed = getNode(0);
    cluster.getNodes().forEach(node -> node.setSeeds(List.of(seed.getAddress())));
    cluster.getNodes().forEach(SimulatedNode::powerOff);
    seed.retire();
    for (ReplicaSet set : getRing().getReplicaSets()) {
      List<SimulatedNode> homes = set.homes().stream().map(cluster::getNode).toList();
      homes.forEach(SimulatedNode::start);
      runForSeconds(10);
      homes.forEach(SimulatedNode::powerOff);
    }

    List<SimulatedNode> nodes = cluster.getActiveNodes();
    nodes.forEach(SimulatedNode::start);

    assertWithinSeconds(
        60, () -> nodes.stream().allMatch(node -> hasAddress(nodes.getFirst(), node)));
  }

  private static boolean hasAddress(SimulatedNode observer, SimulatedNode node) {
    return observer.getContext().directory.findAddress(node.getDiskId()) != null;
  }
}
