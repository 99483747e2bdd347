package io.lumen.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.simulation.SimulatedDisk;
import io.lumen.storage.StorageConfig;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A copy of a member's directory cannot replace that member, because it lacks the memory. */
class WaitingReplacementTest extends RingChangeFixture {
  private SimulatedNode replacement;

  @BeforeEach
  void startBlockedReplacement() {
    startCluster(3);
    addMeters(20);
    runForSeconds(1);
    replacement = getNode(0);
    SimulatedDisk.Snapshot snapshot = replacement.getDisk().takeSnapshot();
    cluster.getDurability().loseDisk(replacement, disk -> disk.restoreAsCopy(snapshot));
    addMeters(20);
    replacement.setStorageConfig(StorageConfig.TINY.withMemoryLimitBytes(1));
    replacement.start();
  }

  @Test
  void keepsItsRecordsAndJoinsLater() {
    runForSeconds(600);

    assertThat(getRing().findMember(replacement.getDiskId())).isNull();
    assertThat(replacement.getNode().getStore().getRecordCount()).isEqualTo(20);
    replacement.restartWithMemoryLimit(StorageConfig.TINY.memoryLimitBytes());
    assertWithinSeconds(60, () -> cluster.isVotingInLatestRing(replacement));
    assertThat(replacement.getNode().getStore().getRecordCount()).isEqualTo(meters.size());
  }

  @Test
  void keepsItsRecordsAfterAnOutageOfAnotherHome() {
    getNode(1).powerOff();
    runForSeconds(600);
    getNode(1).start();
    runForSeconds(170);

    assertThat(replacement.getNode().getStore().getRecordCount()).isEqualTo(20);
  }
}
