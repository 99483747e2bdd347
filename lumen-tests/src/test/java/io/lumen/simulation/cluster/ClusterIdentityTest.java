package io.lumen.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.network.Address;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Status;
import io.lumen.simulation.FrameRule;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node without a ring neither creates a second cluster nor joins one other than its seeds'. */
class ClusterIdentityTest extends RingChangeFixture {
  @Test
  void initializationIsRefusedOnJoinerThatHasNotFetchedRing() {
    startCluster(3);
    addMeters(20);
    List<SimulatedNode> joiners = getRing().getRacks().stream().map(cluster::addNode).toList();

    assertInitializationIsRefused(joiners, 6);

    cluster.waitUntilStable();
    assertAllMetersReadable();
  }

  @Test
  void initializationIsRefusedOnReplacedDiskThatHasNotFetchedRing() {
    startCluster(3);
    List<SimulatedNode> replacements = List.of(getNode(1), getNode(2));
    replacements.forEach(this::eraseAndRestart);

    assertInitializationIsRefused(replacements, 3);

    assertWithinSeconds(20, () -> replacements.stream().allMatch(it -> it.getRing() != null));
    assertThat(replacements)
        .allMatch(it -> it.getRing().getClusterId() == getRing().getClusterId());
  }

  private void assertInitializationIsRefused(List<SimulatedNode> newNodes, int nodeCount) {
    var holds = new FrameHolds(cluster);
    List<FrameRule> rules = new ArrayList<>();
    newNodes.forEach(node -> rules.addAll(holds.withholdRings(node)));
    newNodes.forEach(SimulatedNode::start);
    runForSeconds(10);

    Frame reply =
        sendRequest(
            createClientLink(),
            newNodes.getFirst(),
            FrameType.INITIALIZE,
            new ByteSink().putInt(nodeCount).toBuffer());

    assertThat(reply.status()).isNotEqualTo(Status.OK);
    assertThat(reply.decodeText()).contains("already initialized");
    assertThat(newNodes).allMatch(node -> node.getRing() == null);
    holds.release(rules);
  }

  @Test
  void nodeAtAddressOfDeadMemberWaitsForItsOwnSeeds() {
    startCluster(3);
    SimulatedNode node = startAtAddressOfDeadMember(List.of(cluster.createAddress("other-seed")));

    runForSeconds(60);

    assertThat(node.getRing()).isNull();
    assertThat(getNode(0).getNode().getMembership().getView().find(node.getDiskId())).isNull();
  }

  @Test
  void seedIsFoundByItsClusterOnlyAfterOtherSeedsHadTimeToAnswer() {
    startCluster(3);
    SimulatedNode node =
        startAtAddressOfDeadMember(
            List.of(getNode(2).getAddress(), cluster.createAddress("other-seed")));

    runForSeconds(2);
    assertThat(node.getRing()).isNull();
    assertWithinSeconds(30, () -> node.getRing() != null);
  }

  @Test
  void seedAtAddressOfDeadMemberStaysWithSeedsThatHaveNoRing() {
    startCluster(3);
    SimulatedNode otherSeed = cluster.addNode(getNode(0).getRack());
    List<Address> seeds = List.of(otherSeed.getAddress(), getNode(2).getAddress());
    otherSeed.setSeeds(seeds);
    SimulatedNode node = startAtAddressOfDeadMember(seeds);
    otherSeed.start();

    runForSeconds(60);

    assertThat(List.of(node, otherSeed)).allMatch(it -> it.getRing() == null);

    node.kill();
    node.setSeeds(List.of(getNode(0).getAddress()));
    node.start();
    assertWithinSeconds(30, () -> node.getRing() != null);
  }

  private SimulatedNode startAtAddressOfDeadMember(List<Address> seeds) {
    getNode(2).retire();
    runForSeconds(10);
    SimulatedNode node = cluster.addNode(getNode(2).getRack());
    node.moveTo(getNode(2).getAddress());
    node.setSeeds(seeds);
    node.start();
    return node;
  }
}
