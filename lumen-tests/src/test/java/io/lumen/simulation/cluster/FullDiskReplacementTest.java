package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.protocol.Outcome;
import io.lumen.storage.StorageConfig;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A disk of the same size replaces a lost one after new keys have filled all disks. */
class FullDiskReplacementTest extends RawRecordFixture {
  @ParameterizedTest(name = "capacityKiB={0}, batchSize={1}, reserveKeyCount={2}")
  @CsvSource({"16384,400,0", "20000,400,0", "61440,400,0", "30000,500,0", "16384,100,280"})
  void equalDiskReplacesALostOne(int capacityKiB, int batchSize, int reserveKeyCount) {
    startCluster(3);
    restartNodesWith(
        new StorageConfig(128 << 20, 256 << 10, false, 1 << 20, 512 << 10, 16 << 20, false));
    cluster.getNodes().forEach(node -> node.getDisk().setCapacityBytes(capacityKiB << 10));
    List<Outcome> outcomes;
    int keyCount = 0;
    do {
      var records = new RecordList();
      while (records.size() < batchSize) {
        records.add((Meters.UNTRACKED_KEY_PREFIX + keyCount++).getBytes(UTF_8), 1, new byte[1000]);
      }
      outcomes = writeRecords(records);
    } while (outcomes.contains(Outcome.SAVED));
    runForSeconds(60);
    assertThat(getNode(0).getNode().getStore().isDiskFull()).isTrue();
    if (reserveKeyCount > 0) {
      fillRecoveryReserves(reserveKeyCount);
    }
    long expectedCount = getNode(0).getNode().getStore().getRecordCount();

    SimulatedNode replacement = getNode(2);
    eraseAndRestart(replacement);
    replacement.getDisk().setCapacityBytes(capacityKiB << 10);
    runForSeconds(60);

    assertThat(cluster.isVotingInLatestRing(replacement))
        .as(replacement.getNode().getActivity())
        .isTrue();
    assertThat(replacement.getNode().getStore().getRecordCount()).isEqualTo(expectedCount);
  }

  /** The first two homes catch up on keys that only the third has. */
  private void fillRecoveryReserves(int keyCount) {
    getNode(2).getDisk().setFull(false);
    runForSeconds(10);
    for (int index = 0; index < keyCount; index += 20) {
      var records = new RecordList();
      while (records.size() < 20) {
        String key = Meters.UNTRACKED_KEY_PREFIX + "reserve-" + (index + records.size());
        records.add(key.getBytes(UTF_8), 1, new byte[1000]);
      }
      storeRecords(getNode(2), records);
    }
    List.of(getNode(0), getNode(1)).forEach(SimulatedNode::kill);
    List.of(getNode(0), getNode(1)).forEach(SimulatedNode::start);
    runForSeconds(30);
    assertThat(getNode(0).getNode().getStore().getRecordCount())
        .isEqualTo(getNode(2).getNode().getStore().getRecordCount());
  }
}
