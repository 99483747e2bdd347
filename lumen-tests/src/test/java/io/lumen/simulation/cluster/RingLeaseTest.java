package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.network.Address;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Status;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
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

    runRecoveryUntil(survivor, () -> getRing().hasRecoveredSince(0));

    assertThat(homes).noneMatch(SimulatedNode::isVoting);
    client = survivor.getGateway();
    saveRecords(createRecord(2));
    client = homes.getFirst().getGateway();
    assertRequestsFail();
  }

  /** Two racks renew their leases long after they are DOWN, until half of their nodes stop. */
  @Test
  void remainderOfAnIsolatedMajorityStopsVotingBeforeARecoveryEnds() {
    startCluster(6);
    List<SimulatedNode> homes = listHomes(KEY).subList(0, 2);
    SimulatedNode survivor = listHomes(KEY).getLast();
    List<SimulatedNode> lostNodes =
        cluster.getNodes().stream().filter(it -> !it.getRack().equals(survivor.getRack())).toList();
    List<SimulatedNode> replacements =
        homes.stream().map(it -> cluster.addNode(it.getRack())).toList();
    isolateNodes(lostNodes);
    replacements.forEach(SimulatedNode::start);
    runForSeconds(35);
    lostNodes.stream().filter(it -> !homes.contains(it)).forEach(SimulatedNode::kill);
    assertThat(homes).allMatch(SimulatedNode::isVoting);

    runRecoveryUntil(survivor, () -> getRing().hasRecoveredSince(0));

    assertThat(homes).noneMatch(SimulatedNode::isVoting);
  }

  /** Three of six members are cut off, and span more racks than the others. */
  @Test
  void isolatedHalfStopsVotingBeforeARecoveryEnds() {
    startCluster(3);
    for (String rack : List.of("rack-0", "rack-0", "rack-1")) {
      cluster.addNode(rack).start();
      cluster.waitUntilStable();
    }
    saveRecords(createRecord(1));
    List<SimulatedNode> homes = listHomes(KEY);
    SimulatedNode survivor = homes.get(1);
    SimulatedNode nonHome = survivor.equals(getNode(1)) ? getNode(5) : getNode(1);
    SimulatedNode replacement = cluster.addNode("rack-2");
    isolateNodes(List.of(homes.getFirst(), nonHome, homes.getLast()));
    replacement.start();
    runForSeconds(20);

    runRecoveryUntil(survivor, () -> getRing().hasRecoveredSince(0));

    runForSeconds(3);
    client = survivor.getGateway();
    saveRecords(createRecord(2));
    client = homes.getFirst().getGateway();
    assertRequestsFail();
  }

  /** The lost members have chosen an epoch, so they abandon their ring, and are not DOWN. */
  @Test
  void recoveryEndsAlthoughItsLostMembersReconnect() {
    startCluster(3);
    List<SimulatedNode> lostNodes = List.of(getNode(0), getNode(1));
    SimulatedNode survivor = getNode(2);
    List<SimulatedNode> replacements =
        lostNodes.stream().map(it -> cluster.addNode(it.getRack())).toList();
    cluster
        .getNetwork()
        .partition(
            lostNodes.stream().map(SimulatedNode::getAddress).toList(),
            Stream.concat(Stream.of(survivor), replacements.stream())
                .map(SimulatedNode::getAddress)
                .toList());
    long endUnixMillis = survivor.getContext().scheduler.getUnixMillis() + HOURS.toMillis(1);
    var window = new ByteSink().putString(survivor.getName()).putLong(endUnixMillis);
    assertThat(runCommand(getNode(0), FrameType.SET_MAINTENANCE, window.toBuffer()).status())
        .isEqualTo(Status.OK);
    replacements.forEach(SimulatedNode::start);
    runForSeconds(10);
    cluster.getRings().abandonLatest();
    runRecoveryUntil(survivor, () -> getRing().getKind() == Ring.Kind.RECOVERY);

    cluster.getNetwork().heal();

    runRecoveryUntil(survivor, () -> getRing().isStable());
    assertThat(getRing().hasRecoveredSince(0)).isTrue();
    assertThat(lostNodes)
        .noneMatch(it -> survivor.getContext().directory.isDown(it.getDiskId()) || it.isVoting());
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
  @ValueSource(ints = {3, 4, 9, 60})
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

  /** The run spans two renewals. A request to every member would be 59 datagrams at once. */
  @Test
  void renewalLimitsItsUnansweredRequests() {
    startCluster(60);
    runForSeconds(5);
    Address address = getNode(30).getAddress();
    Map<Long, Integer> datagramCountsByNanos = new HashMap<>();
    cluster
        .getNetwork()
        .dropDatagrams(
            (source, _) -> {
              if (source.equals(address)) {
                datagramCountsByNanos.merge(cluster.getSimulation().getNanos(), 1, Integer::sum);
              }
              return false;
            });

    runForSeconds(13);

    assertThat(datagramCountsByNanos.values()).contains(16).allMatch(count -> count < 32);
  }

  /**
   * The node gets no datagram after its start. The 8 members that it asks first are live, but
   * unreachable from it, and the other 8 are the rest of its majority.
   */
  @Test
  void renewalAsksEveryMemberOverTcp() {
    startCluster(17);
    SimulatedNode node = getNode(0);
    List<Member> members = new ArrayList<>(getRing().getMembers());
    Collections.rotate(members, -Math.floorMod(node.getDiskId(), members.size()));
    members.removeIf(it -> it.diskId() == node.getDiskId());
    List<Address> unreachableAddresses =
        members.stream()
            .limit(8)
            .map(it -> node.getContext().directory.findAddress(it.diskId()))
            .toList();
    node.kill();
    cluster.getNetwork().partition(List.of(node.getAddress()), unreachableAddresses);
    cluster.getNetwork().dropDatagrams((_, destination) -> destination.equals(node.getAddress()));
    node.setSeeds(
        cluster.getAddresses().stream().filter(it -> !unreachableAddresses.contains(it)).toList());
    node.start();

    assertWithinSeconds(5, () -> node.getNode().getVotingState().hasLease());
  }

  private void runRecoveryUntil(SimulatedNode node, BooleanSupplier condition) {
    for (int step = 0; step < 60 && !condition.getAsBoolean(); step++) {
      cluster.getOperator().requestRecoveryStep(node);
      runForSeconds(1);
    }
    assertThat(condition.getAsBoolean()).as("condition after 60 recovery steps").isTrue();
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
