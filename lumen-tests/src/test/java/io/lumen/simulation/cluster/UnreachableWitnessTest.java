package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.simulation.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node restarts while only its own link to a voting home is broken. */
class UnreachableWitnessTest extends RingChangeFixture {
  private SimulatedNode restartedNode;
  private SimulatedNode witness;
  private SimulatedNode thirdHome;

  @BeforeEach
  void startThreeNodes() {
    startCluster(3);
    addMeters(10);
    runForSeconds(1);
    restartedNode = getNode(0);
    witness = getNode(1);
    thirdHome = getNode(2);
  }

  /**
   * Without a heartbeat after the writes, the handshake succeeds and the catch-up restores them.
   */
  @ParameterizedTest(name = "isCommitWitnessed={0}")
  @ValueSource(booleans = {true, false})
  void rolledBackNodeDoesNotVoteUntilItReachesWitness(boolean isCommitWitnessed) {
    long diskId = restartedNode.getDiskId();
    rollBackWritesThatThirdHomeMissed(isCommitWitnessed);
    breakLinkAndStart();

    assertThat(cluster.pollUntil(restartedNode::isVoting, SECONDS.toNanos(60))).isFalse();
    assertThat(restartedNode.getDiskId()).isEqualTo(diskId);
    assertThat(restartedNode.getNode().getActivity())
        .contains("connection to " + witness.getName());
    assertAllMetersReadable();

    cluster.getNetwork().heal();
    cluster.waitUntilStable();
    assertThat(restartedNode.getDiskId() != diskId).isEqualTo(isCommitWitnessed);
    assertAllMetersReadable();
  }

  /** A restarted witness stays unverified, because it completes no handshake. */
  @ParameterizedTest(name = "isWitnessRestarted={0}")
  @ValueSource(booleans = {true, false})
  void rolledBackNodeWaitsForWitnessWithBlockedTcp(boolean isWitnessRestarted) {
    rollBackWritesThatThirdHomeMissed(true);
    cluster.getNetwork().restrictPartitionsToTcp();
    cluster.getNetwork().partition(List.of(witness.getAddress()), cluster.getAddresses());
    if (isWitnessRestarted) {
      witness.kill();
      witness.start();
    }
    runForSeconds(20);
    restartedNode.start();

    assertThat(cluster.pollUntil(restartedNode::isVoting, SECONDS.toNanos(60))).isFalse();

    cluster.getNetwork().heal();
    cluster.waitUntilStable();
    assertAllMetersReadable();
  }

  /** Neither of the two restarted homes has heard of the witness. */
  @Test
  void rolledBackNodeWaitsForPausedWitnessIfThirdHomeRestartsToo() {
    long diskId = restartedNode.getDiskId();
    rollBackWritesThatThirdHomeMissed(true);
    witness.getProcess().pause();
    thirdHome.kill();
    thirdHome.start();
    restartedNode.start();

    assertThat(cluster.pollUntil(restartedNode::isVoting, SECONDS.toNanos(10))).isFalse();

    witness.getProcess().resume();
    cluster.waitUntilStable();
    assertThat(restartedNode.getDiskId()).isNotEqualTo(diskId);
    assertAllMetersReadable();
  }

  @Test
  void twoRestartedHomesVoteOnceTheThirdIsDown() {
    cluster.getNodes().forEach(SimulatedNode::powerOff);
    restartedNode.start();
    thirdHome.start();

    assertWithinSeconds(18, () -> restartedNode.isVoting() && thirdHome.isVoting());
    assertAllMetersReadable();
  }

  @Test
  void nodesWaitForEachOtherIfBothRestart() {
    restartedNode.kill();
    witness.kill();
    breakLinkAndStart();
    witness.start();

    runForSeconds(60);
    assertThat(List.of(restartedNode, witness)).noneMatch(SimulatedNode::isVoting);

    cluster.getNetwork().heal();
    assertWithinSeconds(15, cluster::isStable);
  }

  @Test
  void intactNodeVotesOnceUnreachableHomeIsDown() {
    restartedNode.kill();
    breakLinkAndStart();
    runForSeconds(10);
    assertThat(restartedNode.isVoting()).isFalse();

    witness.powerOff();

    assertWithinSeconds(20, restartedNode::isVoting);
    assertAllMetersWritable();
  }

  @ParameterizedTest(name = "isOneWay={0}")
  @ValueSource(booleans = {true, false})
  void nodeVotesBesideBlockedHomeThatHasNotVotedSince(boolean isOneWay) {
    blockWitness(isOneWay);
    runForSeconds(12);

    for (int restartIndex = 0; restartIndex < 2; restartIndex++) {
      assertAllMetersWritable();
      restartedNode.powerOff();
      restartedNode.start();
      assertWithinSeconds(10, restartedNode::isVoting);
      assertAllMetersReadable();
    }
  }

  /** The witness has no evidence of the rollback, but its vote count has risen. */
  @ParameterizedTest(name = "isOneWay={0}")
  @ValueSource(booleans = {true, false})
  void rolledBackNodeWaitsForBlockedHomeThatHasVotedSince(boolean isOneWay) {
    blockWitness(isOneWay);
    runForSeconds(13);
    cluster.getNetwork().heal();
    runForSeconds(20);
    rollBackWritesThatThirdHomeMissed(false);
    blockWitness(isOneWay);

    // The first run must not store the new count for the second.
    for (int restartIndex = 0; restartIndex < 2; restartIndex++) {
      restartedNode.start();
      assertThat(cluster.pollUntil(restartedNode::isVoting, SECONDS.toNanos(40))).isFalse();
      restartedNode.kill();
    }

    cluster.getNetwork().heal();
    restartedNode.start();
    cluster.waitUntilStable();
    assertAllMetersReadable();
  }

  /** Drops all packets to the witness, or else its TCP in both directions. */
  private void blockWitness(boolean isOneWay) {
    if (isOneWay) {
      cluster.getNetwork().partitionOneWay(cluster.getAddresses(), List.of(witness.getAddress()));
    } else {
      cluster.getNetwork().restrictPartitionsToTcp();
      cluster.getNetwork().partition(cluster.getAddresses(), List.of(witness.getAddress()));
    }
  }

  private void rollBackWritesThatThirdHomeMissed(boolean isCommitWitnessed) {
    cluster.getNetwork().partition(List.of(thirdHome.getAddress()), cluster.getAddresses());
    SimulatedDisk.Snapshot snapshot = restartedNode.getDisk().takeSnapshot();
    assertAllMetersWritable();
    runForSeconds(isCommitWitnessed ? 1 : 0);
    cluster.getDurability().loseDisk(restartedNode, disk -> disk.restore(snapshot));
    thirdHome.getProcess().resetConnections();
    cluster.getNetwork().heal();
  }

  private void breakLinkAndStart() {
    cluster
        .getNetwork()
        .partition(List.of(restartedNode.getAddress()), List.of(witness.getAddress()));
    restartedNode.start();
  }
}
