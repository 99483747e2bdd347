package io.lumen.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.protocol.FrameType;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import io.lumen.simulation.FrameRule;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The three new homes of a replica set die after their copy, while another joiner still copies. */
class DeadNewHomeTest extends RingChangeFixture {
  private static final int JOINT_EPOCH = 2;

  private List<SimulatedNode> oldNodes;
  private List<SimulatedNode> newHomes;
  private List<FrameRule> stallRules;

  @BeforeEach
  void beginJoinOfSixNodes() {
    startCluster(3);
    addMeters(60);
    oldNodes = List.copyOf(cluster.getNodes());
    List<SimulatedNode> joiners = new ArrayList<>();
    for (int index = 0; index < 6; index++) {
      joiners.add(cluster.addNode("rack-" + index % Ring.RACK_COUNT));
    }
    joiners.forEach(SimulatedNode::start);
    waitUntilJoint();
    assertThat(getRing().getMembers()).hasSize(9);
    ReplicaSet set =
        getRing().getReplicaSets().stream()
            .filter(it -> it.homes().size() == 2 * Ring.RACK_COUNT)
            .findFirst()
            .orElseThrow();
    newHomes = set.homes().stream().skip(Ring.RACK_COUNT).map(cluster::getNode).toList();
    joiners.removeAll(newHomes);
    stallRules = stallCopies(joiners.getFirst());
    runForSeconds(3);
    assertThat(getRing().getEpoch()).isEqualTo(JOINT_EPOCH);
    for (SimulatedNode home : newHomes) {
      assertThat(
              getNode(0).getNode().getMembership().getView().find(home.getDiskId()).copiedEpoch())
          .isEqualTo(JOINT_EPOCH);
    }
  }

  @Test
  void changeIsAbortedWhileOtherCopyRuns() {
    newHomes.forEach(SimulatedNode::retire);

    assertWithinSeconds(30, () -> getRing().getEpoch() > JOINT_EPOCH);

    assertChangeWasAborted();
  }

  @Test
  void changeDoesNotBecomeFinalWhenOtherCopyEnds() {
    newHomes.forEach(SimulatedNode::retire);
    runForSeconds(2);
    new FrameHolds(cluster).release(stallRules);

    assertWithinSeconds(30, () -> getRing().getEpoch() > JOINT_EPOCH);

    assertChangeWasAborted();
  }

  /** The proposer has no evidence yet, so the change becomes final. */
  @Test
  void recoveryFindsRecordsOfOldHomesIfNewHomesDieDuringPaxos() {
    var holds = new FrameHolds(cluster);
    List<FrameRule> paxosRules =
        holds.hold(cluster.getAddresses(), cluster.getAddresses(), FrameType.ACCEPT);
    holds.release(stallRules);
    assertWithinSeconds(10, () -> paxosRules.stream().anyMatch(FrameRule::hasMatched));
    newHomes.forEach(SimulatedNode::retire);
    holds.release(paxosRules);
    runForSeconds(20);
    assertThat(getRing().getEpoch()).isEqualTo(JOINT_EPOCH + 1);
    assertThat(getRing().getMembers()).hasSize(9);

    cluster.getOperator().recover();
    cluster.waitUntilStable();

    assertAllMetersReadable();
    runForSeconds(2);
    assertThat(
            cluster.getRunningNodes().stream()
                .mapToLong(it -> it.getNode().getStore().getRecordCount())
                .sum())
        .isEqualTo((long) Ring.RACK_COUNT * meters.size());
  }

  private void assertChangeWasAborted() {
    assertThat(getRing().getMembers().stream().map(cluster::getNode))
        .containsAll(oldNodes)
        .doesNotContainAnyElementsOf(newHomes);
    new FrameHolds(cluster).release(stallRules);
    cluster.waitUntilStable();
    assertAllMetersReadable();
  }
}
