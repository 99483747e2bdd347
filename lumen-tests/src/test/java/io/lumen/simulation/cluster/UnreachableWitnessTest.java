package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.network.Address;
import io.lumen.peer.VotingState;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Outcome;
import io.lumen.simulation.FrameRule;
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
  void rolledBackNodeVotesOnlyWithTheRecordsOfTheWitness(boolean isCommitWitnessed) {
    long diskId = restartedNode.getDiskId();
    rollBackWritesThatThirdHomeMissed(isCommitWitnessed);
    // The third home gets the witness's records neither by repair nor for the restarted node.
    FrameRule rule =
        cluster
            .getNetwork()
            .addRule(
                FrameRule.rewriteFrames(
                    thirdHome.getAddress(),
                    witness.getAddress(),
                    frame -> frame.type() == FrameType.GET_WATERMARK,
                    CutoffScript::clearEpoch));
    breakLinkAndStart();

    assertThat(cluster.pollUntil(restartedNode::isVoting, SECONDS.toNanos(60))).isFalse();
    assertThat(restartedNode.getNode().getActivity())
        .contains("connection to " + witness.getName());

    cluster.getNetwork().removeRule(rule);
    assertWithinSeconds(5, restartedNode::isVoting);
    assertThat(cluster.getMeters().getAll())
        .allMatch(it -> cluster.getReplicas().getSequence(restartedNode, it) == it.lastSequence);
    assertThat(restartedNode.getDiskId()).isEqualTo(diskId);
    assertAllMetersReadable();

    cluster.getNetwork().heal();
    runForSeconds(15);
    cluster.waitUntilStable();
    assertThat(restartedNode.getDiskId() != diskId).isEqualTo(isCommitWitnessed);
    assertAllMetersReadable();
  }

  /** The witness gets the write only after the third home has pulled from it. */
  @Test
  void lostVoteCompletesNoQuorumOnceTheRolledBackNodeVotes() {
    var holds = new FrameHolds(cluster);
    Gateway writer = cluster.addDirectClient();
    List<Address> writerAddresses = List.of(writer.getAddress());
    client = writer;
    assertAllMetersWritable();
    runForSeconds(5);
    SimulatedDisk.Snapshot snapshot = restartedNode.getDisk().takeSnapshot();
    holds.hold(writerAddresses, cluster.getAddresses(), FrameType.WRITE);
    holds.hold(writerAddresses, List.of(thirdHome.getAddress()), FrameType.REPLICATE);
    List<FrameRule> rules =
        holds.hold(writerAddresses, List.of(witness.getAddress()), FrameType.REPLICATE);
    Meter meter = cluster.getMeters().getAll().getFirst();
    var outcomes = cluster.getRequests().write(writer, List.of(meter.createNextVersion(32)));
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(50));
    assertThat(cluster.getReplicas().getSequence(restartedNode, meter))
        .isEqualTo(meter.lastSequence);
    cluster.getDurability().loseDisk(restartedNode, disk -> disk.restore(snapshot));
    cluster.getNetwork().partition(writerAddresses, List.of(restartedNode.getAddress()));
    breakLinkAndStart();

    assertWithinSeconds(15, restartedNode::isVoting);
    holds.release(rules);

    assertThat(cluster.join(outcomes)).containsExactly(Outcome.TIMEOUT);
  }

  @Test
  void nodeVotesAfterAMoveToAnAddressThatCannotReachTheWitness() {
    Address address = cluster.createAddress("moved");
    cluster.getNetwork().partitionOneWay(List.of(address), List.of(witness.getAddress()));
    restartedNode.moveTo(address);
    restartedNode.start();

    assertWithinSeconds(15, restartedNode::isVoting);
    assertAllMetersReadable();
  }

  @Test
  void nodeVotesAfterAClockStepBesideABrokenLink() {
    breakLink();
    restartedNode.setClockOffsetMillis(10_000);
    assertWithinSeconds(1, () -> !restartedNode.isVoting());

    assertWithinSeconds(15, restartedNode::isVoting);
    assertAllMetersReadable();
  }

  /** The node has no connection for 0.5 s, which does not count toward the timeout of 2 s. */
  @Test
  void connectionResetsOnlySuspendTheWitnessTimeout() {
    witness.kill();
    restartedNode.kill();
    restartedNode.start();
    runForSeconds(1);
    for (int index = 0; index < 50; index++) {
      restartedNode.getProcess().resetConnections();
      cluster.getSimulation().runFor(MILLISECONDS.toNanos(10));
    }
    VotingState voting = restartedNode.getNode().getVotingState();

    assertThat(cluster.pollUntil(voting::isVerified, MILLISECONDS.toNanos(800))).isFalse();
    assertThat(cluster.pollUntil(voting::isVerified, MILLISECONDS.toNanos(500))).isTrue();
  }

  /** Another disk with the witness's name shows a replacement only at the witness's address. */
  @ParameterizedTest(name = "isSameAddress={0}")
  @ValueSource(booleans = {true, false})
  void restartOfAllNodesDoesNotWaitForAReplacedDisk(boolean isSameAddress) {
    runForSeconds(2);
    cluster.getNodes().forEach(SimulatedNode::kill);
    cluster.getDurability().loseDisk(witness, SimulatedDisk::erase);
    if (!isSameAddress) {
      witness.moveTo(cluster.createAddress("moved"));
    }
    cluster.getNodes().forEach(SimulatedNode::start);

    runForSeconds(7);

    assertThat(restartedNode.isVoting() && thirdHome.isVoting()).isEqualTo(isSameAddress);
    cluster.waitUntilStable();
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
  void bothEndsOfTheLinkVoteAfterTheyRestart() {
    restartedNode.kill();
    witness.kill();
    breakLinkAndStart();
    witness.start();

    assertWithinSeconds(15, () -> restartedNode.isVoting() && witness.isVoting());
    assertAllMetersReadable();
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
    breakLink();
    restartedNode.start();
  }

  private void breakLink() {
    cluster
        .getNetwork()
        .partition(List.of(restartedNode.getAddress()), List.of(witness.getAddress()));
  }
}
