package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.protocol.Outcome;
import io.lumen.simulation.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An old snapshot of a disk starts at another address while the original is running. */
class StartedSnapshotTest {
  /** Of 30 nodes, most hear the snapshot's run without the evidence that it is rolled back. */
  @ParameterizedTest(name = "nodeCount={0}")
  @ValueSource(ints = {3, 30})
  void originalKeepsItsDiskId(int nodeCount) {
    var cluster = new SimulatedCluster(1, nodeCount, ClusterSettings.DEFAULT);
    Gateway client = cluster.addDirectClient();
    Meter meter = cluster.getMeters().add("meter-0");
    SimulatedNode original = cluster.getNode(cluster.getHomes(meter).getFirst());
    long diskId = original.getDiskId();
    writeVersions(cluster, client, meter);
    SimulatedDisk.Snapshot snapshot = original.getDisk().takeSnapshot();
    writeVersions(cluster, client, meter);

    // The checkers assume one process for each name.
    cluster.getListeners().clear();
    var copy =
        new SimulatedNode(
            cluster, original.getName(), original.getRack(), cluster.createAddress("copy"));
    copy.getDisk().restore(snapshot);
    copy.start();
    assertThat(copy.getDiskId()).isEqualTo(diskId);
    cluster.waitUntil("the copy is exposed", () -> copy.getDiskId() != diskId);
    copy.retire();
    cluster.getSimulation().runFor(SECONDS.toNanos(10));

    // The pause outlasts the links, so each co-replica judges the original again.
    original.getProcess().pause();
    cluster.getSimulation().runFor(SECONDS.toNanos(20));
    original.getProcess().resume();
    cluster.getSimulation().runFor(SECONDS.toNanos(30));

    assertThat(original.getDiskId()).isEqualTo(diskId);
    assertThat(original.isVoting()).isTrue();
  }

  private static void writeVersions(SimulatedCluster cluster, Gateway client, Meter meter) {
    for (int round = 0; round < 20; round++) {
      List<Version> versions = List.of(meter.createNextVersion(32));
      assertThat(cluster.join(cluster.getRequests().write(client, versions)))
          .containsExactly(Outcome.SAVED);
    }
    cluster.getSimulation().runFor(SECONDS.toNanos(3));
  }
}
