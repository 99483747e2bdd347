package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Status;
import io.lumen.simulation.FrameRule;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An empty reply to an operator's request means that the request has taken effect. */
class OperatorReplyTest extends RingChangeFixture {
  @Test
  void isolatedSeedDoesNotReportSuccessFromOutdatedRing() {
    startCluster(6);
    SimulatedNode seed = getNode(0);
    ByteBuffer abortBody = new ByteSink().putInt(1).toBuffer();
    assertSuccess(runCommand(seed, FrameType.SET_MAINTENANCE, encodeWindow(0)));
    assertSuccess(runCommand(seed, FrameType.ABORT_CHANGE, abortBody));
    cluster
        .getNetwork()
        .partition(
            List.of(seed.getAddress()),
            cluster.getNodes().stream().skip(1).map(SimulatedNode::getAddress).toList());
    long endUnixMillis = cluster.getSimulation().getUnixMillis() + HOURS.toMillis(1);
    assertSuccess(runCommand(getNode(2), FrameType.SET_MAINTENANCE, encodeWindow(endUnixMillis)));

    assertThat(
            List.of(
                sendRequest(createClientLink(), seed, FrameType.SET_MAINTENANCE, encodeWindow(0)),
                sendRequest(createClientLink(), seed, FrameType.ABORT_CHANGE, abortBody)))
        .allSatisfy(reply -> assertThat(reply.decodeText()).contains("epoch 1 is the latest"));
  }

  @Test
  void endOfMaintenanceCancelsAPendingWindow() {
    startCluster(6);
    SimulatedNode seed = getNode(0);
    cluster
        .getNetwork()
        .partition(
            List.of(seed.getAddress()),
            cluster.getNodes().stream().skip(1).map(SimulatedNode::getAddress).toList());
    runForSeconds(20);
    long endUnixMillis = cluster.getSimulation().getUnixMillis() + HOURS.toMillis(1);
    sendRequest(createClientLink(), seed, FrameType.SET_MAINTENANCE, encodeWindow(endUnixMillis));
    sendRequest(createClientLink(), seed, FrameType.SET_MAINTENANCE, encodeWindow(0));

    cluster.getNetwork().heal();
    runForSeconds(20);

    assertThat(getRing().findMaintenance("node-4", 0)).isNull();
  }

  @Test
  void removesJoinerThatDiedDuringItsCopy() {
    startCluster(3);
    addMeters(50);
    SimulatedNode joiner = cluster.addNode("rack-0");
    List<FrameRule> rules = startStalledJoin(joiner);
    joiner.kill();

    assertSuccess(runCommand(getNode(1), FrameType.REMOVE, Frame.encodeText(joiner.getName())));

    new FrameHolds(cluster).release(rules);
    joiner.start();
    assertWithinSeconds(30, joiner::isRetired);
  }

  @ParameterizedTest(name = "isRemoved={0}")
  @ValueSource(booleans = {true, false})
  void joinerThatGossipHasForgottenJoinsUnlessItIsRemoved(boolean isRemoved) {
    startCluster(3);
    addMeters(50);
    SimulatedNode joiner = cluster.addNode("rack-0");
    List<FrameRule> rules = startStalledJoin(joiner);
    joiner.kill();
    runForSeconds(120);
    cluster.getRunningNodes().forEach(SimulatedNode::powerOff);
    cluster.getNodes().subList(0, 3).forEach(SimulatedNode::start);
    SimulatedNode otherJoiner = cluster.addNode("rack-1");
    otherJoiner.start();
    assertWithinSeconds(30, otherJoiner::isVoting);
    assertThat(getRing().getFormerMembers()).isEmpty();

    if (isRemoved) {
      assertSuccess(runCommand(getNode(1), FrameType.REMOVE, Frame.encodeText(joiner.getName())));
    }

    new FrameHolds(cluster).release(rules);
    joiner.start();
    assertWithinSeconds(30, isRemoved ? joiner::isRetired : joiner::isVoting);
  }

  @Test
  void removesLongDeadJoinerThroughARestartedSeedBelowLevel3() {
    cluster = SimulatedCluster.startAtFeatureLevel(1, 3, 2);
    client = cluster.addClient();
    addMeters(20);
    SimulatedNode joiner = cluster.addNode("rack-0");
    startStalledJoin(joiner);
    joiner.kill();
    runForSeconds(120);
    getNode(1).kill();
    getNode(1).start();
    runForSeconds(5);

    assertSuccess(runCommand(getNode(1), FrameType.REMOVE, Frame.encodeText(joiner.getName())));

    joiner.start();
    assertWithinSeconds(30, joiner::isRetired);
  }

  @Test
  void removesNodeThatDiedWhileItWaitedForAnotherChange() {
    startCluster(3);
    addMeters(50);
    SimulatedNode waiting = cluster.addNode("rack-1");
    waiting.restartWithMemoryLimit(1);
    runForSeconds(5);
    waiting.kill();
    runForSeconds(20);
    SimulatedNode stalled = cluster.addNode("rack-0");
    stallCopies(stalled);
    stalled.start();
    runForSeconds(120);

    assertSuccess(runCommand(getNode(1), FrameType.REMOVE, Frame.encodeText(waiting.getName())));

    waiting.restartWithMemoryLimit(64 << 20);
    assertWithinSeconds(30, waiting::isRetired);
  }

  @Test
  void removalWithoutPaxosQuorumHasOneWaitReason() {
    startCluster(4);
    List.of(cluster.addNode("rack-1"), cluster.addNode("rack-1"), cluster.addNode("rack-1"))
        .forEach(SimulatedNode::start);
    cluster.waitUntilStable();
    cluster.getNodes().stream()
        .filter(node -> node.getRack().equals("rack-1"))
        .forEach(SimulatedNode::kill);
    runForSeconds(20);

    for (int second = 0; second < 20; second++) {
      Frame reply =
          sendRequest(createClientLink(), getNode(0), FrameType.REMOVE, Frame.encodeText("node-3"));
      assertThat(reply.decodeText()).contains("needs a majority");
      runForSeconds(1);
    }
  }

  private static ByteBuffer encodeWindow(long endUnixMillis) {
    return new ByteSink().putString("node-4").putLong(endUnixMillis).toBuffer();
  }

  private static void assertSuccess(Frame reply) {
    assertThat(reply.decodeText()).isEmpty();
    assertThat(reply.status()).isEqualTo(Status.OK);
  }
}
