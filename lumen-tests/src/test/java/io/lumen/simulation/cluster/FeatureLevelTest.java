package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lumen.membership.LocalState;
import io.lumen.network.Link;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Versions;
import io.lumen.simulation.FrameRule;
import io.lumen.storage.StorageException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Nodes of releases with different feature levels. The fixture's client supports {@link #LEVEL}.
 */
class FeatureLevelTest extends RingChangeFixture {
  private static final int LEVEL = Versions.CURRENT.supportedFeatureLevel();

  @Test
  void rollingUpgradeRaisesLevelToLowestSupportedOne() {
    startCluster(4);
    addMeters(20);
    for (int index = 0; index < 3; index++) {
      restartWithLevel(getNode(index), LEVEL + 2);
      runForSeconds(10);
      assertAllMetersWritable();
    }
    assertThat(getRing().getEpoch()).isEqualTo(1);

    restartWithLevel(getNode(3), LEVEL + 1);

    client = getNode(0).getGateway();
    while (cluster.getSimulation().getNanos() < SECONDS.toNanos(45)) {
      assertAllMetersWritable();
    }
    assertThat(getRing().getEpoch()).isEqualTo(2);
    assertThat(getRing().getFeatureLevel()).isEqualTo(LEVEL + 1);
  }

  @Test
  void lowerReleaseStartsOnlyWhileUpgradeIsUnfinished() {
    startCluster(3);
    restartWithLevel(getNode(0), LEVEL + 1);
    runForSeconds(20);
    restartWithLevel(getNode(0), LEVEL);
    cluster.waitUntilStable();

    upgradeAllNodes();

    assertThatThrownBy(() -> restartWithLevel(getNode(0), LEVEL))
        .isInstanceOf(StorageException.class)
        .hasMessageContaining(
            "requiredFeatureLevel=%d, supportedFeatureLevel=%d", LEVEL + 1, LEVEL);
  }

  @ParameterizedTest(name = "level={0}")
  @ValueSource(ints = {1, 2})
  void clusterBelowLevel3ReachesThisLevelAndAllowsNoRollback(int level) {
    cluster = SimulatedCluster.startAtFeatureLevel(1, 3, level);
    client = cluster.addClient();
    addMeters(20);
    restartWithLevel(getNode(0), LEVEL);
    runForSeconds(5);
    assertThatThrownBy(() -> restartWithLevel(getNode(0), level))
        .isInstanceOf(StorageException.class);

    cluster.getNodes().forEach(SimulatedNode::kill);
    cluster.getNodes().forEach(node -> restartWithLevel(node, LEVEL));

    assertWithinSeconds(30, () -> getRing().getFeatureLevel() == LEVEL && cluster.isStable());
    assertAllMetersReadable();
  }

  @Test
  void memberThatIsDeadOrHasNoDurableRecordBlocksRise() {
    startCluster(3);
    restartWithLevel(getNode(2), LEVEL + 1);
    runForSeconds(5);
    getNode(2).getDisk().setHung(true);
    restartWithLevel(getNode(0), LEVEL + 1);
    restartWithLevel(getNode(1), LEVEL + 1);
    runForSeconds(20);
    getNode(2).powerOff();
    runForSeconds(40);
    assertThat(getRing().getFeatureLevel()).isEqualTo(LEVEL);

    getNode(2).getDisk().setHung(false);
    getNode(2).start();

    assertWithinSeconds(20, () -> getRing().getFeatureLevel() == LEVEL + 1);
  }

  @Test
  void initializationIsRefusedWhileANodeHasReportedNoLevel() {
    startCluster(3);
    cluster.getNodes().forEach(SimulatedNode::kill);
    runForSeconds(1);
    cluster.getNodes().forEach(this::eraseAndRestart);
    // Release 0.2.0 gossips this state for its first 5 s.
    var state =
        new LocalState(getNode(2).getDiskId(), getNode(2).getContext().runId, null, false, 0);
    getNode(2).getNode().getMembership().updateLocalState(state);
    runForSeconds(4);

    Frame reply =
        sendRequest(
            createClientLink(),
            getNode(0),
            FrameType.INITIALIZE,
            new ByteSink().putInt(3).toBuffer());

    assertThat(reply.decodeText()).contains("has not reported its feature level");
    assertThat(getNode(0).getRing()).isNull();
  }

  @Test
  void lowerReleaseCannotJoin() {
    startCluster(3);
    upgradeAllNodes();
    SimulatedNode joiner = cluster.addNode("rack-0");

    joiner.start();
    runForSeconds(10);

    assertThat(joiner.getStopReason())
        .contains("supports up to level " + LEVEL, "has level " + (LEVEL + 1));
    assertThat(getRing().getEpoch()).isEqualTo(2);
  }

  @Test
  void joinerRecordsLevelOfRing() {
    startCluster(3);
    upgradeAllNodes();
    SimulatedNode joiner = cluster.addNode("rack-0");
    restartWithLevel(joiner, LEVEL + 1);
    assertThat(cluster.getSimulation().runUntil(joiner::isVoting, SECONDS.toNanos(10))).isTrue();

    assertThatThrownBy(() -> restartWithLevel(joiner, LEVEL)).isInstanceOf(StorageException.class);
  }

  @Test
  void lowerClientGetsNoVoteOnOpenConnections() {
    startCluster(3);
    client = cluster.addDirectClient();
    cluster.getNodes().forEach(node -> restartWithLevel(node, LEVEL + 1));
    cluster.waitUntilStable();
    addMeters(1);
    Meter meter = meters.getFirst();
    long expectedSequence = meter.lastSequence;
    assertWithinSeconds(20, () -> getRing().getFeatureLevel() == LEVEL + 1 && cluster.isStable());

    assertThat(writeMeter(meter).isAcknowledged()).as("isAcknowledged").isFalse();

    assertThat(cluster.getNodes())
        .allMatch(node -> cluster.getReplicas().getSequence(node, meter) == expectedSequence);
  }

  @Test
  void connectionOfLowerClientIsClosedAtItsFirstRequestAfterRise() {
    startCluster(3);
    cluster.getNodes().forEach(node -> restartWithLevel(node, LEVEL + 1));
    Link link = createClientLink();
    assertThat(sendRequest(link, getNode(0), FrameType.GET_TOPOLOGY, Frame.EMPTY_BODY)).isNotNull();
    assertWithinSeconds(20, () -> getNode(0).getRing().getFeatureLevel() == LEVEL + 1);
    assertThat(link.isEstablished()).isTrue();

    Frame reply = sendRequest(link, getNode(0), FrameType.GET_TOPOLOGY, Frame.EMPTY_BODY);

    assertThat(reply).as("reply after the rise").isNull();
  }

  @Test
  void replicaDoesNotVoteAboveLevelOfItsRing() {
    startCluster(3);
    addMeters(1);
    cluster.getNodes().forEach(node -> restartWithLevel(node, LEVEL + 1));
    cluster.waitUntilStable();
    SimulatedNode outdated = getNode(2);
    List<FrameRule> rules =
        new FrameHolds(cluster)
            .hold(List.of(outdated.getAddress()), cluster.getAddresses(), FrameType.GET_TOPOLOGY);
    cluster
        .getNetwork()
        .addRule(
            FrameRule.dropFrames(
                getNode(0).getAddress(),
                outdated.getAddress(),
                frame -> frame.type() == FrameType.ANNOUNCE_RING));
    assertWithinSeconds(20, () -> getRing().getFeatureLevel() == LEVEL + 1);
    getNode(1).kill();
    client = getNode(0).getGateway();

    assertThat(writeMeter(meters.getFirst()).isAcknowledged()).as("isAcknowledged").isFalse();

    assertThat(outdated.getRing().getFeatureLevel()).isEqualTo(LEVEL);
    new FrameHolds(cluster).release(rules);
    runForSeconds(15);
    assertThat(writeMeter(meters.getFirst())).isEqualTo(Outcome.SAVED);
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("createSeeds")
  void noRunningMemberSupportsLessThanRingRequires(long seed) {
    startCluster(seed, 3, ClusterSettings.DEFAULT);
    var random = new SplittableRandom(seed);
    int[] levels = {LEVEL, LEVEL, LEVEL};
    for (int step = 0; step < 40; step++) {
      int index = random.nextInt(levels.length);
      // Mostly an upgrade, otherwise a downgrade to the ring's level or below it.
      levels[index] = getRing().getFeatureLevel() + Math.min(1, random.nextInt(-1, 7));
      getNode(index).powerOff();
      try {
        restartWithLevel(getNode(index), levels[index]);
      } catch (StorageException e) {
        assertThat(e).hasMessageContaining("supportedFeatureLevel=" + levels[index]);
      }
      cluster.getSimulation().runFor(random.nextLong(SECONDS.toNanos(9)));
      for (SimulatedNode node : cluster.getRunningNodes()) {
        assertThat(levels[cluster.getNodes().indexOf(node)])
            .isGreaterThanOrEqualTo(getRing().getFeatureLevel());
      }
    }
    assertThat(getRing().getFeatureLevel()).isGreaterThan(LEVEL);
  }

  static LongStream createSeeds() {
    return LongStream.rangeClosed(1, 10);
  }

  private void upgradeAllNodes() {
    cluster.getNodes().forEach(node -> restartWithLevel(node, LEVEL + 1));
    assertWithinSeconds(20, () -> getRing().getFeatureLevel() == LEVEL + 1);
    runForSeconds(1);
  }

  private static void restartWithLevel(SimulatedNode node, int level) {
    node.kill();
    node.setSupportedFeatureLevel(level);
    node.start();
  }
}
