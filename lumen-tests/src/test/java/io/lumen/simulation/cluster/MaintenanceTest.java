package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Status;
import io.lumen.simulation.FrameRule;
import java.util.List;
import org.junit.jupiter.api.Test;

class MaintenanceTest extends RingChangeFixture {
  private static final String NAME = "node-5";

  @Test
  void windowSurvivesRestartsAndEndsOnTime() {
    startCluster(6);
    getNode(5).kill();
    runForSeconds(60);
    assertThat(beginMaintenance(NAME, 20).status()).isEqualTo(Status.OK);

    // The command's success means that the window is durable.
    restartOtherNodes();
    runForSeconds(400);
    restartOtherNodes();
    runForSeconds(790);
    assertThat(getRing().getEpoch()).isEqualTo(2);

    assertWithinSeconds(20, () -> getRing().isEvicted(NAME));
    assertThat(getRing().getMetadata().maintenanceWindows()).isEmpty();
    assertThat(beginMaintenance(NAME, 20).decodeText()).contains("already evicted");
  }

  @Test
  void endPermitsEvictionWhileNodeIsDown() {
    startCluster(6);
    beginMaintenance(NAME, 60);
    beginMaintenance("node-4", 60);
    getNode(5).kill();
    runForSeconds(400);
    assertThat(getRing().isEvicted(NAME)).isFalse();

    assertThat(setMaintenance(NAME, 0).status()).isEqualTo(Status.OK);

    assertWithinSeconds(10, () -> getRing().isEvicted(NAME));
    assertThat(getRing().findMaintenance("node-4", 0)).isNotNull();
    assertThat(setMaintenance(NAME, 0).status()).isEqualTo(Status.OK);
  }

  @Test
  void abortsEvictionInProgress() {
    startCluster(6);
    addMeters(50);
    List<FrameRule> rules = stallCopies(getNode(2));
    getNode(5).kill();
    assertWithinSeconds(330, () -> !getRing().isStable());

    assertThat(beginMaintenance(NAME, 60).status()).isEqualTo(Status.OK);
    new FrameHolds(cluster).release(rules);
    runForSeconds(200);

    assertThat(getRing().getEpoch()).isEqualTo(3);
    assertThat(getRing().findMember(NAME)).isNotNull();
  }

  @Test
  void refusesUnknownNameAndEndOutsideTheLimits() {
    startCluster(6);

    assertThat(beginMaintenance("node-6", 60).decodeText()).contains("no node named 'node-6'");
    assertThat(setMaintenance("node-6", 0).decodeText()).contains("no node named 'node-6'");
    assertThat(beginMaintenance(NAME, -1).decodeText()).contains("by the node's clock");
    assertThat(beginMaintenance(NAME, DAYS.toMinutes(31)).decodeText()).contains("720 hours");
    assertThat(getRing().getEpoch()).isEqualTo(1);
  }

  private void restartOtherNodes() {
    List<SimulatedNode> nodes = cluster.getRunningNodes();
    nodes.forEach(SimulatedNode::powerOff);
    nodes.forEach(SimulatedNode::start);
  }

  private Frame beginMaintenance(String name, long minutes) {
    return setMaintenance(
        name, cluster.getSimulation().getUnixMillis() + MINUTES.toMillis(minutes));
  }

  private Frame setMaintenance(String name, long endUnixMillis) {
    return runCommand(
        getNode(3),
        FrameType.SET_MAINTENANCE,
        new ByteSink().putString(name).putLong(endUnixMillis).toBuffer());
  }
}
