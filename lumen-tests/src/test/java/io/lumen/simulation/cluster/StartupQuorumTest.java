package io.lumen.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.network.Address;
import io.lumen.protocol.Versions;
import io.lumen.ring.Ring;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two homes of a key start while they reach no other member. */
class StartupQuorumTest extends RingChangeFixture {
  @ParameterizedTest(name = "isOnlyTcpBlocked={0}")
  @ValueSource(booleans = {false, true})
  void homesThatMissedARecoveryDoNotVote(boolean isOnlyTcpBlocked) {
    List<SimulatedNode> allHomes = startClusterAndFindHomes();
    List<SimulatedNode> homes = allHomes.subList(0, 2);
    homes.forEach(SimulatedNode::powerOff);
    runForSeconds(40);
    recoverCluster();
    assertAllMetersWritable();
    List<Address> addresses = homes.stream().map(SimulatedNode::getAddress).toList();
    List<Address> otherAddresses = new ArrayList<>(cluster.getAddresses());
    otherAddresses.removeAll(addresses);
    if (isOnlyTcpBlocked) {
      cluster.getNetwork().restrictPartitionsToTcp();
      // The catch-up would wait for a live third home.
      allHomes.getLast().kill();
      runForSeconds(5);
    }
    cluster.getNetwork().partition(addresses, otherAddresses);

    homes.forEach(SimulatedNode::start);
    runForSeconds(40);

    assertThat(homes).noneMatch(SimulatedNode::isVoting);
    assertThat(homes.getFirst().getNode().getActivity())
        .contains(isOnlyTcpBlocked ? "later ring" : "majority of the members");
    cluster.getNetwork().heal();
    List<Long> lostDiskIds = homes.stream().map(SimulatedNode::getDiskId).toList();
    assertWithinSeconds(
        20,
        () -> {
          List<SimulatedNode> unchanged =
              homes.stream().filter(it -> lostDiskIds.contains(it.getDiskId())).toList();
          assertThat(unchanged).noneMatch(SimulatedNode::isVoting);
          return unchanged.isEmpty();
        });
  }

  @Test
  void isolatedMinorityWithAStoredRecoveryEpochDoesNotVote() {
    List<SimulatedNode> allHomes = startClusterAndFindHomes();
    List<SimulatedNode> homes = allHomes.subList(0, 2);
    for (SimulatedNode home : homes) {
      cluster.getNodes().stream()
          .filter(it -> it.getRack().equals(home.getRack()) && !it.equals(home))
          .findFirst()
          .orElseThrow()
          .powerOff();
    }
    runForSeconds(40);
    cluster.getOperator().requestRecoveryStep(allHomes.getLast());
    cluster.getNodes().forEach(this::stallCopies);
    runForSeconds(2);
    assertThat(getRing().getKind()).isEqualTo(Ring.Kind.RECOVERY);
    cluster.getRunningNodes().forEach(SimulatedNode::powerOff);

    homes.forEach(SimulatedNode::start);
    runForSeconds(40);

    assertThat(homes).noneMatch(it -> it.getNode().getVotingState().isVerified());
  }

  @Test
  void restartedMinorityVotesAfterARecovery() {
    List<SimulatedNode> homes = startClusterAndFindHomes();
    cluster.getNodes().forEach(SimulatedNode::powerOff);
    homes.forEach(SimulatedNode::start);
    runForSeconds(40);
    assertThat(homes).noneMatch(SimulatedNode::isVoting);

    recoverCluster();

    assertThat(homes).allMatch(SimulatedNode::isVoting);
    assertAllMetersReadable();
  }

  @Test
  void homeVotesBelowLevel5IfItsPeerHasMetTheMajority() {
    cluster = SimulatedCluster.startAtFeatureLevel(1, 9, Versions.GENERATION_LEVEL);
    List<SimulatedNode> homes =
        getRing().getReplicaSet(0).homes().stream().limit(2).map(cluster::getNode).toList();
    cluster.getNodes().stream().filter(it -> !homes.contains(it)).forEach(SimulatedNode::powerOff);
    runForSeconds(60);

    homes.getFirst().kill();
    homes.getFirst().start();

    assertWithinSeconds(20, homes.getFirst()::isVoting);
  }

  @Test
  void minorityVotesIfEveryPartitionHasAQuorum() {
    startCluster(3);
    for (int index = 0; index < 2; index++) {
      SimulatedNode node = cluster.addNode(getNode(2).getRack());
      node.start();
      assertWithinSeconds(60, node::isVoting);
    }
    addMeters(10);
    cluster.getNodes().forEach(SimulatedNode::powerOff);

    getNode(0).start();
    getNode(1).start();

    assertWithinSeconds(20, () -> getNode(0).isVoting() && getNode(1).isVoting());
    assertAllMetersReadable();
  }

  private List<SimulatedNode> startClusterAndFindHomes() {
    startCluster(9);
    addMeters(1);
    return cluster.getHomes(meters.getFirst()).stream().map(cluster::getNode).toList();
  }

  private void recoverCluster() {
    cluster.getOperator().recover();
    assertWithinSeconds(60, cluster.getOperator()::isIdle);
    runForSeconds(3);
  }
}
