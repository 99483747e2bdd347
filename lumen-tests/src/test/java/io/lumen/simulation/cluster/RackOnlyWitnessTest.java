package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.network.Address;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node restarts beside a co-replica that only its own rack hears, and that is never DOWN. */
class RackOnlyWitnessTest extends RingChangeFixture {
  private SimulatedNode witness;
  private SimulatedNode restartedNode;

  @BeforeEach
  void startSixNodes() {
    startCluster(6);
    addMeters(50);
    witness = getNode(5);
    List<Long> coReplicaDiskIds =
        getRing().findCoReplicas(witness.getDiskId()).stream().map(it -> it.diskId()).toList();
    restartedNode =
        cluster.getNodes().stream()
            .filter(it -> coReplicaDiskIds.contains(it.getDiskId()))
            .findFirst()
            .orElseThrow();
  }

  @Test
  void nodeVotesIfTheWitnessHasNotVotedSince() {
    isolateWitness();
    runForSeconds(40);

    restartedNode.kill();
    restartedNode.start();

    assertWithinSeconds(10, restartedNode::isVoting);
    assertAllMetersReadable();
  }

  @Test
  void nodeWaitsIfTheWitnessHasVotedSince() {
    isolateWitness();
    runForSeconds(40);
    cluster.getNetwork().heal();
    cluster.waitUntilStable();
    assertAllMetersWritable();

    restartedNode.kill();
    isolateWitness();
    restartedNode.start();

    assertThat(cluster.pollUntil(restartedNode::isVoting, SECONDS.toNanos(30))).isFalse();
  }

  /** Expected to fail once a witness's count of votes outlasts its restart. */
  @Test
  void nodeWaitsIfTheWitnessRestartsWithIt() {
    isolateWitness();
    runForSeconds(40);

    witness.kill();
    restartedNode.kill();
    witness.start();
    restartedNode.start();

    assertThat(cluster.pollUntil(restartedNode::isVoting, SECONDS.toNanos(60))).isFalse();
  }

  private void isolateWitness() {
    List<Address> otherRackAddresses =
        cluster.getNodes().stream()
            .filter(it -> !it.getRack().equals(witness.getRack()))
            .map(SimulatedNode::getAddress)
            .toList();
    cluster.getNetwork().partition(List.of(witness.getAddress()), otherRackAddresses);
  }
}
