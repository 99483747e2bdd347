package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.simulation.SimulatedDisk;
import io.lumen.storage.RecordStore;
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

  @Test
  void twoCopiedHomesEraseBeforeTheirLateMove() {
    List<SimulatedNode> movedNodes = List.of(node, coReplica);
    List<Long> expectedDiskIds = movedNodes.stream().map(SimulatedNode::getDiskId).toList();
    movedNodes.forEach(this::moveDirectory);
    movedNodes.forEach(SimulatedNode::start);
    runForSeconds(5);
    saveRecords(new RecordList().addDeletion(deletedKey, 1));
    runForSeconds(600);
    boolean wasErased = !node.getDisk().containsBytes(DELETED_VALUE);

    movedNodes.forEach(CopiedHomeErasureTest::restartAsMoved);

    assertThat(movedNodes).map(SimulatedNode::getDiskId).isEqualTo(expectedDiskIds);
    assertThat(wasErased).isTrue();
    runForSeconds(600);
    assertAllMetersReadable();
    assertThat(node.getDisk().containsBytes(DELETED_VALUE)).isFalse();
  }

  @Test
  void lateMoveSucceedsWithoutAnErasureBesideADeadHome() {
    long originalDiskId = node.getDiskId();
    coReplica.kill();
    moveDirectory(node);
    node.start();
    runForSeconds(65);

    restartAsMoved(node);

    assertThat(node.getDiskId()).isEqualTo(originalDiskId);
  }

  /** After 60 s, the erasure is still running. */
  @ParameterizedTest(name = "delaySeconds={0}")
  @ValueSource(ints = {60, 600})
  void lateMoveSucceedsAfterAnErasureBesideADeadHome(int delaySeconds) {
    long originalDiskId = node.getDiskId();
    coReplica.kill();
    moveDirectory(node);
    startCopyAndDeleteKey();
    runForSeconds(delaySeconds);
    long copyDiskId = node.getDiskId();
    node.powerOff();
    node.start();
    runForSeconds(5);
    assertThat(node.getDiskId()).isEqualTo(copyDiskId);

    restartAsMoved(node);

    assertWithinSeconds(30, node::isVoting);
    assertAllMetersReadable();
    runForSeconds(300);
    assertThat(node.getDiskId()).isEqualTo(originalDiskId);
    assertThat(node.getDisk().containsBytes(DELETED_VALUE)).isFalse();
  }

  @Test
  void copyErasesBesideAnEmptyReplacementBeforeItsLateMove() {
    long originalDiskId = node.getDiskId();
    moveDirectory(node);
    cluster.getDurability().loseDisk(coReplica, SimulatedDisk::erase);
    coReplica.start();
    startCopyAndDeleteKey();
    runForSeconds(600);
    assertThat(node.getDisk().containsBytes(DELETED_VALUE)).isFalse();

    restartAsMoved(node);

    cluster.waitUntilStable();
    assertThat(node.getDiskId()).isEqualTo(originalDiskId);
    assertAllMetersReadable();
  }

  @Test
  void erasureDoesNotHideThatTheOriginalHasRunSinceTheCopy() {
    long originalDiskId = node.getDiskId();
    node.getNode().getStore().close();
    SimulatedDisk.Snapshot snapshot = node.getDisk().takeSnapshot();
    node.kill();
    node.start();
    cluster.waitUntilStable();
    storeRecords(node, new RecordList().add(deletedKey, 2, DELETED_VALUE));
    runForSeconds(1);
    long originalCommit = node.getNode().getStore().getDurableCommit();
    coReplica.kill();
    cluster.getDurability().loseDisk(node, disk -> disk.restoreAsCopy(snapshot));
    startCopyAndDeleteKey();
    runForSeconds(600);
    RecordStore copy = node.getNode().getStore();
    assertThat(originalCommit)
        .isStrictlyBetween(copy.getRecoveredCommit(), copy.getDurableCommit());

    restartAsMoved(node);

    assertThat(node.getDiskId()).isEqualTo(originalDiskId);
    assertWithinSeconds(5, () -> node.getDiskId() != originalDiskId);
    assertThat(node.getNode().getVotingState().getVoteCount()).isZero();
  }

  @Test
  void copyThatHasJoinedKeepsItsNewDiskId() {
    moveDirectory(node);
    node.start();
    cluster.waitUntilStable();
    long copyDiskId = node.getDiskId();

    restartAsMoved(node);

    assertThat(node.getDiskId()).isEqualTo(copyDiskId);
  }

  private void startCopyAndDeleteKey() {
    node.start();
    runForSeconds(5);
    saveRecords(new RecordList().addDeletion(deletedKey, 2));
  }

  private static void restartAsMoved(SimulatedNode moved) {
    moved.kill();
    moved.setStorageConfig(StorageConfig.TINY.withMovedDirectory(true));
    moved.start();
  }

  private void moveDirectory(SimulatedNode moved) {
    moved.getNode().getStore().close();
    cluster.getDurability().loseDisk(moved, disk -> disk.restoreAsCopy(disk.takeSnapshot()));
  }
}
