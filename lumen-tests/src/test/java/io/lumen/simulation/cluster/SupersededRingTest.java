package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Status;
import io.lumen.ring.Ring;
import io.lumen.simulation.FrameRule;
import io.lumen.simulation.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Two racks choose an epoch that the third misses, and then fail. The third is recovered with one
 * replacement in each other rack, and the failed machines return. From 6 nodes on, they are at
 * least as many as the recovered nodes.
 */
class SupersededRingTest extends RingChangeFixture {
  private final List<SimulatedNode> returningMachines = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {3, 6, 12})
  void onlyReturningMachinesAreAbandonedAndTheyNeverVote(int nodeCount) {
    loseTwoRacks(nodeCount);
    cluster.getOperator().recover();
    cluster.waitUntilStable();
    assertAllMetersWritable();

    returningMachines.forEach(SimulatedNode::start);

    assertThat(
            cluster
                .getSimulation()
                .runUntil(
                    () ->
                        returningMachines.stream().anyMatch(SimulatedNode::isVoting)
                            || cluster.getRunningNodes().stream()
                                .anyMatch(RepeatedRecoveryScenario::reportsAbandonedRing),
                    SECONDS.toNanos(30)))
        .isFalse();
    assertReturningMachinesServeNothing();
    assertAllMetersReadable();
    assertThat(
            runCommand(returningMachines.getFirst(), FrameType.RECOVER, Frame.EMPTY_BODY)
                .decodeText())
        .contains("abandoned ring");

    cluster.getNodes().forEach(SimulatedNode::kill);
    runForSeconds(30);
    assertReturningMachinesServeNothing();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 6, 12})
  void recoveryEndsAlthoughMachinesReturnDuringItsCopy(int nodeCount) {
    loseTwoRacks(nodeCount);
    List<FrameRule> rules = stallCopies(getNode(0));
    cluster.getOperator().recover();
    assertWithinSeconds(10, () -> getRing().getKind() == Ring.Kind.RECOVERY);
    runForSeconds(1);

    returningMachines.forEach(SimulatedNode::start);
    BooleanSupplier isAnyVoting =
        () -> returningMachines.stream().anyMatch(SimulatedNode::isVoting);
    assertThat(cluster.getSimulation().runUntil(isAnyVoting, SECONDS.toNanos(5))).isFalse();
    assertThat(getRing().getKind()).isEqualTo(Ring.Kind.RECOVERY);
    assertThat(cluster.getRunningNodes()).noneMatch(RepeatedRecoveryScenario::reportsAbandonedRing);
    new FrameHolds(cluster).release(rules);
    cluster.waitUntilStable();
    runForSeconds(15);

    assertReturningMachinesServeNothing();
    assertAllMetersReadable();
  }

  /** {@link ReturningDirectory} checks that it does not vote, and that it keeps each version. */
  @Test
  void returnedDirectoryWithASkippedEpochKeepsItsRecords() {
    List<SimulatedNode> lostNodes = chooseEpochInTwoRacks(3);
    var directory = new ReturningDirectory(cluster, lostNodes.getFirst());
    eraseDisks(lostNodes);
    cluster.getOperator().recover();
    cluster.waitUntilStable();

    directory.returnAndCheck();

    assertAllMetersReadable();
  }

  private void assertReturningMachinesServeNothing() {
    for (SimulatedNode machine : returningMachines) {
      assertThat(RepeatedRecoveryScenario.reportsAbandonedRing(machine)).isTrue();
      assertThat(machine.getNode().getStore().getRecordCount()).isPositive();
      assertThat(
              cluster.join(cluster.getRequests().read(machine.getGateway(), meters.subList(0, 1))))
          .containsOnly(CheckedRequests.FAILED);
      var versions = List.of(meters.getFirst().createNextVersion(32));
      assertThat(cluster.join(cluster.getRequests().write(machine.getGateway(), versions)))
          .doesNotContain(Outcome.SAVED);
    }
  }

  /** Returns the nodes that hold the epoch. */
  private List<SimulatedNode> chooseEpochInTwoRacks(int nodeCount) {
    startCluster(nodeCount);
    addMeters(60);
    runForSeconds(1);
    String survivingRack = getNode(2).getRack();
    List<SimulatedNode> lostNodes =
        cluster.getNodes().stream().filter(it -> !it.getRack().equals(survivingRack)).toList();
    cluster.getNodes().stream().filter(it -> !lostNodes.contains(it)).forEach(SimulatedNode::kill);
    long endUnixMillis = getNode(0).getContext().scheduler.getUnixMillis() + HOURS.toMillis(1);
    var window = new ByteSink().putString(getNode(2).getName()).putLong(endUnixMillis);
    assertThat(runCommand(getNode(0), FrameType.SET_MAINTENANCE, window.toBuffer()).status())
        .isEqualTo(Status.OK);
    runForSeconds(1);
    return lostNodes;
  }

  private void loseTwoRacks(int nodeCount) {
    List<SimulatedNode> lostNodes = chooseEpochInTwoRacks(nodeCount);
    for (SimulatedNode node : lostNodes) {
      var machine =
          new SimulatedNode(
              cluster, node.getName(), node.getRack(), cluster.createAddress("returning"));
      machine.getDisk().restore(node.getDisk().takeSnapshot());
      returningMachines.add(machine);
    }
    eraseDisks(lostNodes);
  }

  private void eraseDisks(List<SimulatedNode> lostNodes) {
    lostNodes.forEach(node -> cluster.getDurability().loseDisk(node, SimulatedDisk::erase));
    lostNodes.stream().skip(2).forEach(SimulatedNode::retire);
    cluster.getRings().abandonLatest();
    cluster.getNodes().forEach(SimulatedNode::start);
    runForSeconds(30);
  }
}
