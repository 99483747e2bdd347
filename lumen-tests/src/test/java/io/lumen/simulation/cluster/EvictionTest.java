package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.membership.NodeState;
import io.lumen.membership.Problem;
import io.lumen.network.Address;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Status;
import io.lumen.ring.ChangeBackoff;
import io.lumen.simulation.FrameRule;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A home that keeps failing is evicted on time, whatever the other nodes do. */
class EvictionTest extends RawRecordFixture {
  private static final int DELAY_SECONDS = 90;
  private static final ClusterSettings SETTINGS =
      new ClusterSettings(Duration.ofSeconds(DELAY_SECONDS), false);

  @Test
  void abortedEvictionAddsNoRejoinBackoff() {
    startCluster(1, 6, SETTINGS);
    addMeters(50);
    SimulatedNode subject = getNode(5);
    List<FrameRule> rules = stallCopies(getNode(2));
    subject
        .getNode()
        .getMembership()
        .getLocalProblems()
        .reportProblem(Problem.SLOW_DISK, "set by the test");
    assertWithinSeconds(DELAY_SECONDS + 30, () -> !getRing().isStable());

    getNode(2).kill();
    assertWithinSeconds(60, () -> getRing().isStable());
    assertThat(getRing().getBackoffs()).isEmpty();
    getNode(2).start();
    new FrameHolds(cluster).release(rules);

    assertThat(isEvictedWithin(30, subject)).isTrue();
    assertThat(getRing().getBackoffs()).map(ChangeBackoff::delaySeconds).containsExactly(1800);
  }

  @Test
  void processThatRunsFor3SecondsAMinuteIsEvictedUntilItKeepsRunning() {
    startCluster(1, 6, SETTINGS);
    SimulatedNode subject = getNode(5);
    for (int index = 0; index < 5; index++) {
      subject.getProcess().pause();
      runForSeconds(62);
      assertThat(getRing().getEpoch()).as("pause %d", index).isEqualTo(index == 0 ? 1 : 3);
      subject.getProcess().resume();
      runForSeconds(3);
    }

    assertWithinSeconds(15, cluster::isStable);
  }

  @Test
  void otherNodeReceivesThePartitionsInPlaceOfABusyOne() {
    startCluster(1, 9, SETTINGS);
    var keys = IntStream.range(0, 20).mapToObj(EvictionTest::createKey).toList();
    long fsyncNanos = MILLISECONDS.toNanos(400);
    getNode(5).getDisk().setFsyncLatency(fsyncNanos, fsyncNanos + 1);
    getNode(8).kill();

    for (int sequence = 1; sequence <= 5 * (DELAY_SECONDS + 15); sequence++) {
      var _ = startWrite(createRecords(keys, sequence, "value"));
      cluster.getSimulation().runFor(MILLISECONDS.toNanos(200));
    }

    assertThat(getRing().isEvicted(getNode(8).getName())).isTrue();
    assertThat(getState(getNode(5))).isEqualTo(NodeState.BUSY);
  }

  @Test
  void secondAttemptAvoidsTheReceiverWhoseCopyHasStalled() {
    startCluster(1, 9, SETTINGS);
    addMeters(50);
    stallCopies(getNode(5));

    getNode(8).kill();

    // The copy times out after 60 s, and the backoff takes 120 s.
    assertThat(isEvictedWithin(DELAY_SECONDS + 200, getNode(8))).isTrue();
  }

  /** An expected failure: that the home stays is a known issue of the manual. */
  @Test
  void homeWithAFullDiskIsNotEvicted() {
    startCluster(1, 6, SETTINGS);
    SimulatedNode subject = getNode(5);
    subject.getDisk().setFull(true);
    addMeters(1000);
    assertWithinSeconds(10, () -> listProblems(subject).contains(Problem.DISK_FULL));

    assertThat(isEvictedWithin(2 * DELAY_SECONDS, subject)).isFalse();
  }

  /** 42 nodes permit two to be out, and 9 nodes one. */
  @ParameterizedTest
  @CsvSource({"42,20,17", "9,5,8"})
  void nodeThatIsStoppedForMaintenanceDelaysNoOtherEviction(
      int nodeCount, int maintainedIndex, int deadIndex) {
    startCluster(1, nodeCount, SETTINGS);
    SimulatedNode maintainedNode = getNode(maintainedIndex);
    long endUnixMillis = cluster.getSimulation().getUnixMillis() + HOURS.toMillis(2);
    ByteBuffer body =
        new ByteSink().putString(maintainedNode.getName()).putLong(endUnixMillis).toBuffer();
    assertThat(runCommand(getNode(0), FrameType.SET_MAINTENANCE, body).status())
        .isEqualTo(Status.OK);

    maintainedNode.kill();
    getNode(deadIndex).kill();

    assertThat(isEvictedWithin(DELAY_SECONDS + 15, getNode(deadIndex))).isTrue();
    assertThat(getRing().findMember(maintainedNode.getName())).isNotNull();
  }

  @Test
  void receiverThatRestartsBesideADeadCoReplicaVotesDuringItsCopyChecks() {
    startCluster(1, 9, SETTINGS);
    SimulatedNode receiver = getNode(5);
    cluster.getNode(getRing().findCoReplicas(receiver.getDiskId()).iterator().next()).kill();
    getNode(8).kill();
    receiver.kill();
    cluster.getOperator().remove(getNode(8));
    getNode(2).kill();
    runForSeconds(3);

    receiver.start();

    assertWithinSeconds(20, receiver::isVoting);
  }

  /** Nodes 0 to 2 are the proposers. */
  @ParameterizedTest
  @CsvSource({"5,5,5", "0,1,2"})
  void restartsOfOtherNodesOnlyPauseTheDelay(int first, int second, int third) {
    startCluster(1, 9, SETTINGS);
    getNode(8).kill();
    for (int index : List.of(first, second, third)) {
      runForSeconds(DELAY_SECONDS / 3 - 2);
      getNode(index).kill();
      runForSeconds(3);
      getNode(index).start();
    }

    assertThat(getRing().getEpoch()).isEqualTo(1);
    assertThat(isEvictedWithin(20, getNode(8))).isTrue();
  }

  @ParameterizedTest(name = "isTcpOnly={0}")
  @ValueSource(booleans = {false, true})
  void nodeThatReachesOnlyItsRackLeavesTheSlotMapsAndIsEvicted(boolean isTcpOnly) {
    startCluster(1, 6, SETTINGS);
    addMeters(50);
    SimulatedNode subject = getNode(5);
    if (isTcpOnly) {
      cluster.getNetwork().restrictPartitionsToTcp();
    }
    cluster.getNetwork().partition(List.of(subject.getAddress()), listAddresses(0, 1, 3, 4));

    runForSeconds(30);

    for (SimulatedNode node : cluster.getNodes().subList(0, 5)) {
      assertThat(node.getContext().directory.isSuspected(subject.getDiskId())).isTrue();
      assertThat(listProblems(node)).isEmpty();
    }
    assertThat(listProblems(subject)).containsExactly(Problem.PEER_TCP_BLOCKED);
    assertThat(isEvictedWithin(DELAY_SECONDS + 5, subject)).isTrue();
    assertAllMetersWritable();
  }

  @Test
  void briefPausesOfThePeersDoNotHideBlockedTcp() {
    startCluster(1, 3, SETTINGS);
    cluster.getNetwork().restrictPartitionsToTcp();
    cluster.getNetwork().partition(listAddresses(2), listAddresses(0, 1));

    for (int index = 0; index < 3; index++) {
      cluster.getNodes().subList(0, 2).forEach(node -> node.getProcess().pause());
      runForSeconds(3);
      cluster.getNodes().subList(0, 2).forEach(node -> node.getProcess().resume());
      runForSeconds(7);
    }

    assertThat(listProblems(getNode(2))).containsExactly(Problem.PEER_TCP_BLOCKED);
  }

  @Test
  void isolatedRackDoesNotBecomeSlow() {
    startCluster(1, 6, SETTINGS);
    cluster.getNetwork().partition(listAddresses(2, 5), listAddresses(0, 1, 3, 4));

    runForSeconds(60);

    assertThat(listProblems(getNode(5))).noneMatch(Problem::preventsVoting);
  }

  @Test
  void rackWithoutUdpToTheOthersGossipsOverTcp() {
    startCluster(1, 6, SETTINGS);
    List<Address> rack = listAddresses(2, 5);
    cluster
        .getNetwork()
        .dropDatagrams(
            (source, destination) -> rack.contains(source) != rack.contains(destination));

    runForSeconds(80);

    for (SimulatedNode node : cluster.getNodes()) {
      assertThat(getState(node)).isEqualTo(NodeState.ALIVE);
      assertThat(listProblems(node))
          .isEqualTo(rack.contains(node.getAddress()) ? List.of(Problem.UDP_BLOCKED) : List.of());
    }
  }

  private List<Address> listAddresses(int... indexes) {
    return IntStream.of(indexes).mapToObj(index -> getNode(index).getAddress()).toList();
  }

  private boolean isEvictedWithin(int seconds, SimulatedNode node) {
    return cluster.pollUntil(
        () -> getRing().isStable() && getRing().isEvicted(node.getName()),
        SECONDS.toNanos(seconds));
  }

  private NodeState getState(SimulatedNode node) {
    return getNode(0).getNode().getMembership().getView().find(node.getDiskId()).state();
  }

  private static List<Problem> listProblems(SimulatedNode node) {
    return node.getNode().getMembership().getLocalProblems().getProblems();
  }

  private static byte[] createKey(int index) {
    return (Meters.UNTRACKED_KEY_PREFIX + index).getBytes(UTF_8);
  }
}
