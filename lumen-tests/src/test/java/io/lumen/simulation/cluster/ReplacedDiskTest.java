package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.ring.Ring;
import io.lumen.ring.RingMetadata;
import io.lumen.simulation.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk ID whose name another disk has taken never becomes a member again. */
class ReplacedDiskTest {
  @ParameterizedTest(name = "isEvictedFirst={0}")
  @ValueSource(booleans = {false, true})
  void replacedDiskStopsWhileItsSuccessorIsDown(boolean isEvictedFirst) {
    var cluster = new SimulatedCluster(1, 4, new ClusterSettings(Duration.ofSeconds(40), false));
    SimulatedNode replaced = cluster.getNodes().getLast();
    List<SimulatedNode> peers = List.copyOf(cluster.getNodes().subList(0, 3));
    replaced.kill();
    if (isEvictedFirst) {
      cluster.waitUntil(
          "the eviction is final", () -> cluster.getRings().getLatest().isEvicted("node-3"));
    }
    var successor =
        new SimulatedNode(
            cluster, replaced.getName(), replaced.getRack(), cluster.createAddress("successor"));
    successor.start();
    cluster.waitUntil("the successor votes", successor::isVoting);
    cluster.getSimulation().runFor(SECONDS.toNanos(3));
    Ring expectedRing = cluster.getRings().getLatest();
    peers.forEach(SimulatedNode::kill);
    successor.kill();

    peers.forEach(SimulatedNode::start);
    replaced.start();
    cluster.getSimulation().runFor(SECONDS.toNanos(25));
    successor.start();
    cluster.getSimulation().runFor(SECONDS.toNanos(10));

    assertThat(cluster.getRings().getLatest()).isSameAs(expectedRing);
    assertThat(successor.isVoting()).isTrue();
    assertThat(replaced.isRunning()).isFalse();
  }

  @Test
  void diskStopsAlthoughRingOfFirstReleaseOmitsItsReplacement() {
    var cluster = new SimulatedCluster(1, 3, ClusterSettings.DEFAULT);
    cluster.getSimulation().runFor(SECONDS.toNanos(1));
    SimulatedNode replaced = cluster.getNodes().getLast();
    replaced.kill();
    var successor =
        new SimulatedNode(
            cluster, replaced.getName(), replaced.getRack(), cluster.createAddress("successor"));
    successor.start();
    cluster.waitUntil("the successor votes", successor::isVoting);
    Ring ring = cluster.getRings().getLatest();
    var ringWithoutHistory =
        new Ring(
            ring.getClusterId(),
            ring.getEpoch() + 1,
            ring.getKind(),
            RingMetadata.createInitial(ring.getFeatureLevel()),
            ring.getMembers(),
            ring.getArcs());
    cluster.getOperator().announceFirstRing(ringWithoutHistory);
    cluster.waitUntil(
        "the successor adopts the ring", () -> successor.getRing().getFormerMembers().isEmpty());
    successor.kill();

    replaced.start();
    cluster.getSimulation().runFor(SECONDS.toNanos(40));
    successor.start();
    cluster.getSimulation().runFor(SECONDS.toNanos(20));

    assertThat(replaced.isRunning()).isFalse();
    assertThat(successor.isVoting()).isTrue();
  }

  @Test
  void machineRolledBackToReplacedDiskIdTakesNewOne() {
    var cluster = new SimulatedCluster(1, 3, ClusterSettings.DEFAULT);
    cluster.getSimulation().runFor(SECONDS.toNanos(1));
    SimulatedNode node = cluster.getNodes().getLast();
    long replacedDiskId = node.getDiskId();
    SimulatedDisk.Snapshot snapshot = node.getDisk().takeSnapshot();
    cluster.getDurability().loseDisk(node, SimulatedDisk::erase);
    node.start();
    cluster.waitUntilStable();

    cluster.getDurability().loseDisk(node, disk -> disk.restore(snapshot));
    node.start();
    assertThat(node.getDiskId()).isEqualTo(replacedDiskId);
    cluster.waitUntilStable();

    assertThat(node.getDiskId()).isNotEqualTo(replacedDiskId);
  }
}
