package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.simulation.SimulatedDisk;
import io.lumen.storage.RecordStore;
import io.lumen.storage.StorageConfig;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A deleted value leaves a node that ordinary repair does not update. */
class ErasurePullTest extends RawRecordFixture {
  private static final byte[] KEY = createKey("deleted");
  private static final byte[] OTHER_KEY = createKey("other");
  private static final byte[] DELETED_VALUE = "a reading that must be erased".getBytes(UTF_8);
  private static final byte[] LARGE_VALUE = new byte[16_000];

  private final RecordList otherRecord = new RecordList().add(OTHER_KEY, 1, new byte[1]);
  private SimulatedNode node;

  @BeforeEach
  void saveFirstReadings() {
    startCluster(3);
    node = getNode(0);
    saveRecords(new RecordList().add(KEY, 1, DELETED_VALUE));
    saveRecords(otherRecord);
    runForSeconds(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitingReplacementErasesOnlyTheDeletedValue(boolean isRewritten) {
    startBlockedReplacement();
    RecordStore store = node.getNode().getStore();
    runForSeconds(60);
    assertThat(store.getDurableCommit())
        .as("commit before a delete")
        .isEqualTo(store.getRecoveredCommit());

    saveRecords(new RecordList().addDeletion(KEY, 1));
    if (isRewritten) {
      saveRecords(new RecordList().add(KEY, 2, LARGE_VALUE));
    }

    assertErasedInTenMinutes();
    assertThat(getRing().findMember(node.getDiskId())).isNull();
    assertNodeHolds(node, otherRecord);
    node.restartWithMemoryLimit(StorageConfig.TINY.memoryLimitBytes());
    assertWithinSeconds(60, () -> cluster.isVotingInLatestRing(node));
  }

  @Test
  void waitingReplacementCompletesTheErasureOfAnEarlierRun() {
    saveRecords(new RecordList().addDeletion(KEY, 1));
    runForSeconds(35);
    startBlockedReplacement();
    assertThat(node.getDisk().containsBytes(DELETED_VALUE)).isTrue();

    assertErasedInTenMinutes();
  }

  @Test
  void fullTableGrowsOnlyInThePartitionOfTheDelete() {
    node.restartWithMemoryLimit(1);
    cluster.waitUntilStable();

    deleteAndEnlargeWithoutNode(LARGE_VALUE);

    assertErasedInTenMinutes();
    assertNodeHolds(node, otherRecord);
  }

  @Test
  void catchUpLeavesDiskSpaceForAnErasure() {
    fillRecoveryReserve(200, 1000);

    deleteAndEnlargeWithoutNode(new byte[2500]);

    assertErasedInTenMinutes();
    node.getDisk().setFull(false);
  }

  /** The delay is a known issue of the manual. */
  @Test
  void diskWithoutARecoveryReserveErasesOnlyWhenSpaceReturns() {
    fillRecoveryReserve(100, 8000);
    deleteAndEnlargeWithoutNode(LARGE_VALUE);
    runForSeconds(600);
    assertThat(node.getDisk().containsBytes(DELETED_VALUE)).isTrue();
    assertThat(node.getNode().getStore().isErasurePending()).isFalse();

    node.getDisk().setFull(false);

    assertErasedInTenMinutes();
  }

  private void startBlockedReplacement() {
    SimulatedDisk.Snapshot snapshot = node.getDisk().takeSnapshot();
    cluster.getDurability().loseDisk(node, disk -> disk.restoreAsCopy(snapshot));
    node.restartWithMemoryLimit(1);
  }

  private void fillRecoveryReserve(int recordCount, int valueBytes) {
    node.getDisk().setFull(true);
    node.kill();
    for (int index = 0; index < recordCount; index++) {
      saveRecords(new RecordList().add(createKey("filler-" + index), 1, new byte[valueBytes]));
    }
    node.start();
    cluster.waitUntilStable();
    assertThat(node.getNode().getStore().getRecordCount()).isLessThan(recordCount);
  }

  private void deleteAndEnlargeWithoutNode(byte[] value) {
    isolateNodes(List.of(node));
    runForSeconds(10);
    saveRecords(new RecordList().addDeletion(KEY, 1));
    saveRecords(new RecordList().add(KEY, 2, value).add(OTHER_KEY, 2, value));
    node.getProcess().resetConnections();
    cluster.getNetwork().heal();
  }

  private void assertErasedInTenMinutes() {
    runForSeconds(600);
    assertThat(node.getDisk().containsBytes(DELETED_VALUE)).isFalse();
  }

  private static byte[] createKey(String name) {
    return (Meters.UNTRACKED_KEY_PREFIX + name).getBytes(UTF_8);
  }
}
