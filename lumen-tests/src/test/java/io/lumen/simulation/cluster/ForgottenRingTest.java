package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.function.Function.identity;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Status;
import io.lumen.simulation.FrameRule;
import io.lumen.simulation.SimulatedDisk;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * A client fetches a chosen ring, and every node then loses power. No change is due after the
 * restart, so no node proposes that epoch again.
 */
class ForgottenRingTest extends RingChangeFixture {
  private static final int JOINT_EPOCH = 2;

  private boolean hasClientJointRing;

  @Test
  void clientRecoversAfterNodesLoseRingThatItFetched() {
    startCluster(6);
    addMeters(40);
    for (SimulatedNode node : cluster.getNodes()) {
      node.getDisk().setFsyncLatency(MILLISECONDS.toNanos(20), MILLISECONDS.toNanos(20));
    }
    fetchJointRing();
    cutPower();
    cluster.getNodes().forEach(SimulatedNode::start);
    assertThat(cluster.getNodes())
        .as("the client's ring is durable")
        .anyMatch(node -> node.getRing().getEpoch() >= JOINT_EPOCH);
    runForSeconds(900);

    assertAllWritesSaved();
  }

  @Test
  void clientLeavesRingThatOnlyDeadNodeHasStored() {
    startCluster(6);
    addMeters(40);
    List<SimulatedNode> others = cluster.getNodes().subList(1, 6);
    var holds = new FrameHolds(cluster);
    List<FrameRule> rules =
        others.stream().flatMap(node -> holds.withholdRings(node).stream()).toList();
    fetchJointRing();
    cutPower();
    holds.release(rules);
    others.forEach(SimulatedNode::start);
    runForSeconds(30);

    assertThat(others).allMatch(node -> node.getRing().getEpoch() < JOINT_EPOCH);
    assertAllWritesSaved();
  }

  @Test
  void checkerAcceptsLossOfUncommittedRing() {
    startCluster(6);
    requestRemoval();
    cluster.getSimulation().runUntil(() -> !getRing().isStable(), MILLISECONDS.toNanos(5000));
    assertThat(getRing().getEpoch()).isEqualTo(JOINT_EPOCH);
    cutPower();
    cluster.getNodes().forEach(SimulatedNode::start);

    cluster.getRings().removeForgottenRing();

    assertThat(getRing().getEpoch()).isOne();
  }

  @Test
  void checkerRejectsLossOfCommittedRing() {
    startCluster(6);
    List<SimulatedDisk.Snapshot> snapshots =
        cluster.getNodes().stream().map(node -> node.getDisk().takeSnapshot()).toList();
    requestRemoval();
    runForSeconds(5);
    cutPower();
    for (int index = 0; index < snapshots.size(); index++) {
      getNode(index).getDisk().restore(snapshots.get(index));
      getNode(index).start();
    }

    assertThatThrownBy(cluster.getRings()::removeForgottenRing)
        .isInstanceOf(Invariant.Violation.class)
        .hasMessageContaining("forgotten a ring that it had committed");
  }

  private void requestRemoval() {
    Frame reply =
        sendRequest(
            createClientLink(),
            getNode(0),
            FrameType.REMOVE,
            Frame.encodeText(getNode(5).getName()));
    assertThat(reply.status()).isEqualTo(Status.OK);
  }

  private void fetchJointRing() {
    cluster
        .getListeners()
        .add(
            new NodeListener() {
              @Override
              public void onRequest(SimulatedNode node, long senderDiskId, Frame request) {
                hasClientJointRing |= senderDiskId == 0 && request.requiredEpoch() == JOINT_EPOCH;
              }
            });
    requestRemoval();
    for (int elapsedMillis = 0; !hasClientJointRing && elapsedMillis < 5000; elapsedMillis++) {
      var _ = cluster.getRequests().read(client, meters);
      cluster.getSimulation().runUntil(() -> hasClientJointRing, MILLISECONDS.toNanos(1));
    }
    assertThat(hasClientJointRing).isTrue();
  }

  private void cutPower() {

    for (SimulatedNode node : cluster.getNodes()) {
      node.getProcess().powerOff();
      node.getDisk().crash(0);
    }
  }

  private void assertAllWritesSaved() {

    assertThat(cluster.getRunningNodes()).allMatch(SimulatedNode::isVoting);
    List<Version> versions = meters.stream().map(meter -> meter.createNextVersion(32)).toList();
    List<Outcome> outcomes = cluster.join(cluster.getRequests().write(client, versions));
    assertThat(outcomes.stream().collect(groupingBy(identity(), counting())))
        .as("outcomes with nodeEpoch=%d", getNode(0).getContext().currentRing.getEpoch())
        .isEqualTo(Map.of(Outcome.SAVED, (long) meters.size()));
  }
}
