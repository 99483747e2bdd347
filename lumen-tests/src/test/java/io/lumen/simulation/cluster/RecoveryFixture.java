package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.protocol.ByteSink;
import io.lumen.simulation.SimulatedDisk;
import java.util.List;
import java.util.stream.IntStream;

/** The steps of the tests in which a directory returns after a recovery. */
abstract class RecoveryFixture extends RawRecordFixture {
  static final List<byte[]> KEYS =
      IntStream.range(0, 200)
          .mapToObj(index -> (Meters.UNTRACKED_KEY_PREFIX + index).getBytes(UTF_8))
          .toList();

  /** Starts nodes that stay at {@code featureLevel}; below level 4, no directory is converted. */
  void startClusterAtLevel(int nodeCount, int featureLevel) {
    cluster = SimulatedCluster.startAtFeatureLevel(1, nodeCount, featureLevel);
    client = cluster.addClient();
    runForSeconds(1);
  }

  /** Returns the keys that have the homes of the first one. */
  List<byte[]> listKeysOfFirstSet() {
    return KEYS.stream().filter(it -> listHomes(it).equals(listHomes(KEYS.getFirst()))).toList();
  }

  SimulatedNode findNonHome(byte[] key) {
    return cluster.getNodes().stream()
        .filter(it -> !listHomes(key).contains(it))
        .findFirst()
        .orElseThrow();
  }

  void evictNode(SimulatedNode node) {
    node.kill();
    assertWithinSeconds(400, () -> getRing().isEvicted(node.getName()));
    runForSeconds(3);
  }

  void runRecovery() {
    runForSeconds(20);
    cluster.getOperator().recover();
    assertWithinSeconds(120, cluster.getOperator()::isIdle);
    runForSeconds(3);
    client = cluster.addClient();
    runForSeconds(1);
  }

  static void damageStoredRings(SimulatedDisk disk, boolean isIdentityLost) {
    assertThat(disk.corruptOccurrences(new ByteSink().putString("ring").toArray())).isPositive();
    if (isIdentityLost) {
      disk.deleteFile("identity");
    }
  }

  /** Returns a stopped node with the name of {@code node} and a directory of {@code snapshot}. */
  SimulatedNode createSecondMachine(
      SimulatedNode node, SimulatedDisk.Snapshot snapshot, boolean isCopy) {
    var machine =
        new SimulatedNode(cluster, node.getName(), node.getRack(), cluster.createAddress("second"));
    restoreDirectory(machine.getDisk(), snapshot, isCopy);
    return machine;
  }

  static void restoreDirectory(
      SimulatedDisk disk, SimulatedDisk.Snapshot snapshot, boolean isCopy) {
    if (isCopy) {
      disk.restoreAsCopy(snapshot);
    } else {
      disk.restore(snapshot);
    }
  }
}
