package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.network.Address;
import io.lumen.protocol.Outcome;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Running homes lose contact with the other members. */
class RingLeaseTest extends RecoveryFixture {
  private static final byte[] KEY = KEYS.getFirst();

  /** The operator begins as soon as the homes are DOWN, while they still hold their leases. */
  @ParameterizedTest(name = "isOneWay={0}")
  @ValueSource(booleans = {false, true})
  void isolatedHomesStopVotingBeforeARecoveryEnds(boolean isOneWay) {
    startCluster(9);
    saveRecords(createRecord(1));
    List<SimulatedNode> homes = listHomes(KEY).subList(0, 2);
    SimulatedNode survivor = listHomes(KEY).getLast();
    List<Address> addresses = homes.stream().map(SimulatedNode::getAddress).toList();
    if (isOneWay) {
      List<Address> otherAddresses =
          cluster.getAddresses().stream().filter(it -> !addresses.contains(it)).toList();
      cluster.getNetwork().partitionOneWay(addresses, otherAddresses);
    } else {
      isolateNodes(homes);
    }
    assertWithinSeconds(
        15,
        () ->
            homes.stream().allMatch(it -> survivor.getContext().directory.isDown(it.getDiskId())));
    assertThat(homes).allMatch(SimulatedNode::isVoting);

    for (int step = 0; step < 60 && !getRing().hasRecoveredSince(0); step++) {
      cluster.getOperator().requestRecoveryStep(survivor);
      runForSeconds(1);
    }

    assertThat(getRing().hasRecoveredSince(0)).isTrue();
    assertThat(homes).noneMatch(SimulatedNode::isVoting);
    client = survivor.getGateway();
    saveRecords(createRecord(2));
    client = homes.getFirst().getGateway();
    assertRequestsFail();
  }

  /** By their monotonic clocks, the homes have neither paused nor outlived their leases. */
  @Test
  void suspendedHomesDoNotVoteAfterARecovery() {
    startCluster(9);
    saveRecords(createRecord(1));
    List<SimulatedNode> homes = listHomes(KEY).subList(0, 2);
    isolateNodes(homes);
    homes.forEach(it -> it.getProcess().pause());
    runRecovery();
    saveRecords(createRecord(2));

    homes.forEach(it -> it.getProcess().resumeFromSuspension());

    client = homes.getFirst().getGateway();
    assertRequestsFail();
  }

  @Test
  void clusterVotesAgainAfterAllWallClocksStepForward() {
    startCluster(3);
    saveRecords(createRecord(1));

    cluster.getNodes().forEach(it -> it.getProcess().setClockOffsetMillis(60_000));

    saveRecords(createRecord(2));
  }

  @Test
  void minorityVotesAgainOnceItReachesTheMajority() {
    startCluster(9);
    List<SimulatedNode> homes = listHomes(KEY).subList(0, 2);
    isolateNodes(homes);
    runForSeconds(14);
    client = homes.getFirst().getGateway();
    saveRecords(createRecord(1));
    assertWithinSeconds(7, () -> homes.stream().noneMatch(SimulatedNode::isVoting));
    assertThat(homes.getFirst().getNode().getActivity()).contains("majority of the members");

    cluster.getNetwork().heal();

    assertWithinSeconds(20, () -> homes.stream().allMatch(SimulatedNode::isVoting));
    assertThat(readRecords(List.of(KEY)).getSequence(0)).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 9})
  void otherRacksVoteThroughoutTheOutageOfOne(int nodeCount) {
    startCluster(nodeCount);
    String rack = getNode(0).getRack();
    cluster.getNodes().stream()
        .filter(it -> it.getRack().equals(rack))
        .forEach(SimulatedNode::powerOff);

    assertThat(
            cluster.pollUntil(
                () -> !cluster.getRunningNodes().stream().allMatch(SimulatedNode::isVoting),
                SECONDS.toNanos(60)))
        .isFalse();
  }

  private void assertRequestsFail() {
    assertThat(callRouter(() -> client.router().readEach(new RecordList().addKey(KEY))).failures())
        .hasSize(1);
    assertThat(writeRecords(createRecord(3))).containsExactly(Outcome.UNAVAILABLE);
  }

  private static RecordList createRecord(long sequence) {
    return new RecordList().add(KEY, sequence, new byte[1]);
  }
}
