package io.lumen.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The witness of a resumed snapshot lives, but stalls for longer than a start-up check waits. */
class MemorySnapshotTest extends MemorySnapshotFixture {
  private static final int WITNESS_PAUSE_SECONDS = 4;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void snapshotWhoseWallClockAdvancesServesNoOldReading(long seed) {
    startClusterWithRecord(seed);
    saveRecordAfterSnapshot();
    runForSeconds(5);

    healDuringWitnessPause(WITNESS_PAUSE_SECONDS);
    getNode(0).getProcess().resumeFromSuspension();

    assertReadsAreCurrent();
  }

  private void startClusterWithRecord(long seed) {
    startCluster(seed, 3, ClusterSettings.DEFAULT);
    saveRecords(new RecordList().add(KEY, 1, new byte[1]));
    runForSeconds(1);
  }

  private void assertReadsAreCurrent() {
    for (int second = 0; second < 30; second++) {
      assertThat(readsSequenceBelow(2)).as("stale read in iteration %d", second).isFalse();
      runForSeconds(1);
    }
    client = getNode(1).getGateway();
    assertThat(readRecords(List.of(KEY)).getSequence(0)).isEqualTo(2);
  }
}
