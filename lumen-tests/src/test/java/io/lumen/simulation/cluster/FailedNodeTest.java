package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.membership.NodeState;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Status;
import io.lumen.simulation.FrameRule;
import io.lumen.storage.StorageConfig;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A failed node is replaced or evicted, so that its partitions have three copies again. */
class FailedNodeTest extends RingChangeFixture {
  private static final String NAME = "node-5";

  @Test
  void replacesRunningNodeWhoseDiskHangs() {
    startCluster(3);
    addMeters(20);
    SimulatedNode hung = getNode(2);
    hung.getDisk().setHung(true);
    assertAllMetersWritable();
    assertWithinSeconds(40, () -> getState(hung) == NodeState.DOWN);

    SimulatedNode replacement = cluster.addReplacement(hung);
    replacement.start();
    runForSeconds(10);

    assertThat(cluster.isVotingInLatestRing(replacement)).isTrue();
    assertAllMetersReadable();
  }

  @Test
  void joinDoesNotBecomeFinalOntoStoppingNode() {
    startCluster(3);
    addMeters(20);
    SimulatedNode joiner = cluster.addNode("rack-0");
    joiner.start();
    waitUntilJoint();

    joiner.getContext().scheduler.execute(joiner.getNode()::drain);
    runForSeconds(2);
    joiner.kill();

    assertWithinSeconds(30, () -> getRing().isStable());
    assertThat(getRing().findMember(joiner.getName())).isNull();
  }

  @Test
  void evictsNodeInCrashLoop() {
    startCluster(6);
    SimulatedNode node = getNode(5);
    long deadlineNanos = cluster.getSimulation().getNanos() + SECONDS.toNanos(330);

    while (!getRing().isEvicted(NAME) && cluster.getSimulation().getNanos() < deadlineNanos) {
      node.start();
      runForSeconds(1);
      node.kill();
      runForSeconds(9);
    }

    assertThat(getRing().isEvicted(NAME)).isTrue();
  }

  @Test
  void evictionDelayStartsAgainAfterNodeHasVoted() {
    startCluster(6);
    getNode(5).kill();
    runForSeconds(280);
    getNode(5).start();
    runForSeconds(15);

    getNode(5).kill();
    runForSeconds(295);

    assertThat(getRing().getEpoch()).isEqualTo(1);
  }

  @ParameterizedTest(name = "isRestarted={0}")
  @ValueSource(booleans = {false, true})
  void evictsNodeThatReceivesNothing(boolean isRestarted) {
    startCluster(6);
    addMeters(20);
    SimulatedNode node = getNode(5);
    cluster.getNetwork().partitionOneWay(cluster.getAddresses(), List.of(node.getAddress()));
    if (isRestarted) {
      runForSeconds(1);
      node.kill();
      node.start();
    }

    assertWithinSeconds(340, () -> getRing().isEvicted(NAME));

    cluster.getNetwork().heal();
    assertWithinSeconds(30, cluster::isStable);
  }

  @Test
  void evictsNodeWhoseRemovalWasAborted() {
    startCluster(6);
    addMeters(20);
    List<FrameRule> rules = stallCopies(getNode(2));
    requestRemoval();
    waitUntilJoint();
    abortChange();
    assertThat(requestRemoval().decodeText()).contains("was aborted", "abort-change");
    new FrameHolds(cluster).release(rules);

    getNode(5).kill();

    assertWithinSeconds(320, () -> getRing().isEvicted(NAME));
  }

  @Test
  void reportsEvictionThatItsAbortDelays() {
    startCluster(6);
    addMeters(20);
    List<FrameRule> rules = stallCopies(getNode(2));
    getNode(5).kill();
    assertWithinSeconds(320, () -> !getRing().isStable());
    abortChange();
    new FrameHolds(cluster).release(rules);
    runForSeconds(60);

    assertThat(getRing().getEpoch()).isEqualTo(3);
    // The first reply to a request has the proposer's previous wait reason.
    assertThat(requestRemoval().decodeText()).contains("due for eviction", "abort-change");
  }

  @Test
  void evictsLostDiskWhoseReplacementLacksMemory() {
    startCluster(6);
    addMeters(50);
    SimulatedNode node = getNode(5);
    node.setStorageConfig(StorageConfig.TINY.withMemoryLimitBytes(1));
    eraseAndRestart(node);

    assertWithinSeconds(320, () -> getRing().isEvicted(NAME));

    node.restartWithMemoryLimit(64 << 20);
    assertWithinSeconds(20, cluster::isStable);
    assertThat(getRing().isEvicted(NAME)).isFalse();
    assertAllMetersReadable();
  }

  private Frame requestRemoval() {
    return sendRequest(createClientLink(), getNode(0), FrameType.REMOVE, Frame.encodeText(NAME));
  }

  private void abortChange() {
    var body = new ByteSink().putInt(getRing().getEpoch());
    assertThat(runCommand(getNode(0), FrameType.ABORT_CHANGE, body.toBuffer()).status())
        .isEqualTo(Status.OK);
  }

  private NodeState getState(SimulatedNode node) {
    return getNode(0).getNode().getMembership().getView().find(node.getDiskId()).state();
  }
}
