package io.lumen.storage;

import static io.lumen.storage.TestRecords.createReadings;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.protocol.Partitions;
import org.junit.jupiter.api.Test;

/** Free chunks do not make a table full. */
class TableCompactorTest {
  private static final int LIMIT_BYTES = 4 << 20;

  @Test
  void oneSilentMeterDoesNotKeepAWholePageOfItsSizeClass() {
    var harness = new StoreHarness(1, StorageConfig.SMALL.withMemoryLimitBytes(LIMIT_BYTES));
    for (int round = 0; round < 50; round++) {
      harness.writeDurably(createReadings(round, 600, round, 1000 - 16 * round));

      assertThat(harness.store.isTableFull()).as("full in round %d", round).isFalse();
    }
    harness.assertContent();
    harness.store.close();
  }

  @Test
  void replayOfTwoValueSizesStaysWithinTheLimit() {
    var harness = new StoreHarness(1, StorageConfig.TINY.withMemoryLimitBytes(LIMIT_BYTES));
    harness.writeDurably(createReadings(0, 2800, 1, 1000));
    for (int meter = 0; meter < 2800; meter += 4) {
      harness.writeDurably(createReadings(meter + 1, meter + 4, 2, 968));
    }

    harness.crashAndReopen();

    assertThat(harness.store.isTableFull()).isFalse();
    harness.assertContent();
  }

  @Test
  void idleStoreReleasesTheMemoryOfDroppedPartitions() {
    var harness = new StoreHarness(1);
    harness.writeDurably(createReadings(0, 40_000, 1, 100));
    long memoryBytes = harness.store.getMemoryBytes();

    for (int partition = 0; partition < Partitions.COUNT / 2; partition++) {
      harness.store.dropPartition(partition);
    }
    harness.commit();
    harness.simulation.runFor(5 * StoreHarness.SECOND_NANOS);

    assertThat(harness.store.getMemoryBytes()).isLessThan(memoryBytes * 55 / 100);
  }

  @Test
  void fullTableIsCompactedWithoutFurtherCommits() {
    var harness = new StoreHarness(1, StorageConfig.SMALL.withMemoryLimitBytes(LIMIT_BYTES));
    for (int meter = 0; !harness.store.isTableFull(); meter += 50) {
      harness.writeDurably(createReadings(meter, meter + 50, 1, 200));
    }
    for (int meter = 0; meter < 10_000; meter += 3) {
      assertThat(harness.tryWrite(createReadings(meter, meter + 1, 2, 1), false)).isTrue();
    }
    harness.commit();
    assertThat(harness.store.isTableFull()).isTrue();

    harness.simulation.runFor(StoreHarness.SECOND_NANOS);

    assertThat(harness.store.isTableFull()).isFalse();
    harness.assertContent();
    harness.store.close();
  }
}
