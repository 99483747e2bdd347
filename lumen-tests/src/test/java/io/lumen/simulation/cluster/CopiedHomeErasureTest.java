package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.storage.StorageConfig;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A home that was moved without a declaration has one replica set with a quorum, and one without.
 */
class CopiedHomeErasureTest extends RawRecordFixture {
  private static final byte[] DELETED_VALUE = "a reading that must be erased".getBytes(UTF_8);

  private SimulatedNode node;
  private SimulatedNode coReplica;
  private byte[] deletedKey;

  @BeforeEach
  void saveFirstReadings() {
    cluster =
        new SimulatedCluster(
            1, 7, ClusterSettings.DEFAULT, SimulatedCluster.OVERLAPPING_TOKEN_COUNT);
    client = cluster.addClient();
    runForSeconds(1);
    addMeters(100);
    List<byte[]> keys =
        IntStream.range(0, 100)
            .mapToObj(index -> (Meters.UNTRACKED_KEY_PREFIX + index).getBytes(UTF_8))
            .toList();
    // The set without a quorum comes first in a round, and shares a source with the other one.
    List<SimulatedNode> homes =
        getRing().getReplicaSets().getFirst().homes().stream().map(cluster::getNode).toList();
    coReplica = homes.getFirst();
    node = homes.get(1);
    deletedKey =
        keys.stream()
            .filter(key -> listHomes(key).containsAll(homes.subList(1, 3)))
            .filter(key -> !listHomes(key).contains(coReplica))
            .findFirst()
            .orElseThrow();
    saveRecords(new RecordList().add(deletedKey, 1, DELETED_VALUE));
    runForSeconds(1);
  }

  @Test
  void setWithoutAQuorumDoesNotBlockTheErasureOfAnother() {
    coReplica.kill();
    moveDirectory(node);
    node.start();
    runForSeconds(5);

    saveRecords(new RecordList().addDeletion(deletedKey, 1));
    runForSeconds(600);

    assertThat(cluster.isVotingInLatestRing(node)).isFalse();
    assertThat(node.getDisk().containsBytes(DELETED_VALUE)).isFalse();
  }

  /** The delay is a known issue of the README. */
  @Test
  void twoCopiedHomesEraseOnlyAfterTheirLateMove() {
    List<SimulatedNode> movedNodes = List.of(node, coReplica);
    List<Long> expectedDiskIds = movedNodes.stream().map(SimulatedNode::getDiskId).toList();
    movedNodes.forEach(this::moveDirectory);
    movedNodes.forEach(SimulatedNode::start);
    runForSeconds(5);
    saveRecords(new RecordList().addDeletion(deletedKey, 1));
    runForSeconds(600);
    boolean wasErased = !node.getDisk().containsBytes(DELETED_VALUE);

    movedNodes.forEach(SimulatedNode::kill);
    movedNodes.forEach(it -> it.setStorageConfig(StorageConfig.TINY.withMovedDirectory(true)));
    movedNodes.forEach(SimulatedNode::start);

    assertThat(movedNodes).map(SimulatedNode::getDiskId).isEqualTo(expectedDiskIds);
    assertThat(wasErased).isFalse();
    runForSeconds(600);
    assertAllMetersReadable();
    assertThat(node.getDisk().containsBytes(DELETED_VALUE)).isFalse();
  }

  /** With the delete, expected to fail: a known issue of the README. */
  @ParameterizedTest(name = "hasDelete={0}")
  @ValueSource(booleans = {false, true})
  void erasureBesideADeadHomeDefeatsALateMove(boolean hasDelete) {
    long originalDiskId = node.getDiskId();
    coReplica.kill();
    moveDirectory(node);
    node.start();
    runForSeconds(5);
    if (hasDelete) {
      saveRecords(new RecordList().addDeletion(deletedKey, 1));
    }
    runForSeconds(60);

    node.kill();
    node.setStorageConfig(StorageConfig.TINY.withMovedDirectory(true));
    node.start();

    assertThat(node.getDiskId() != originalDiskId).isEqualTo(hasDelete);
  }

  private void moveDirectory(SimulatedNode moved) {
    moved.getNode().getStore().close();
    cluster.getDurability().loseDisk(moved, disk -> disk.restoreAsCopy(disk.takeSnapshot()));
  }
}
