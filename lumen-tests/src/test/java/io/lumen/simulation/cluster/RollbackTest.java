package io.lumen.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.protocol.Versions;
import io.lumen.simulation.FrameRule;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Any node can return to the earlier release while one member has not voted with the new one. */
class RollbackTest extends RawRecordFixture {
  private static final int LEVEL = Versions.CURRENT.supportedFeatureLevel();

  @Test
  void failedUpgradeOfTheLastNodePermitsRollback() {
    startCluster(3);
    upgradeAllButLastNode();
    cluster.getNetwork().restrictPartitionsToTcp();
    isolateNodes(List.of(getNode(2)));

    restartWithLevel(getNode(2), LEVEL + 1);
    runForSeconds(10);
    restartWithLevel(getNode(2), LEVEL);
    cluster.getNetwork().heal();

    assertRollbackSucceeds();
  }

  @Test
  void abortedEvictionOfTheLastNodePermitsRollback() {
    startCluster(1, 6, new ClusterSettings(Duration.ofSeconds(20), false));
    addMeters(50);
    upgradeAllButLastNode();
    List<FrameRule> rules = stallCopies(getNode(2));
    getNode(5).kill();
    waitUntilJoint();
    runForSeconds(10);

    getNode(5).start();
    assertWithinSeconds(70, () -> getRing().isStable());
    new FrameHolds(cluster).release(rules);

    assertRollbackSucceeds();
  }

  private void upgradeAllButLastNode() {
    for (SimulatedNode node : cluster.getNodes().subList(0, cluster.getNodes().size() - 1)) {
      restartWithLevel(node, LEVEL + 1);
      cluster.waitUntilStable();
    }
  }

  private void assertRollbackSucceeds() {
    cluster.waitUntilStable();
    assertThat(getRing().getFeatureLevel()).isEqualTo(LEVEL);
    restartWithLevel(getNode(1), LEVEL);
    assertWithinSeconds(10, cluster::isStable);
  }

  private static void restartWithLevel(SimulatedNode node, int level) {
    node.kill();
    node.setSupportedFeatureLevel(level);
    node.start();
  }
}
