package io.lumen.storage;

import static io.lumen.storage.TestRecords.createReadings;
import static io.lumen.storage.TestRecords.createVersion;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How many bytes cleaning copies, and how evenly. */
class LogCleanerTest {
  private static final int METER_COUNT = 10_000;
  private static final int WINDOW_RECORDS = 500;
  private static final int VALUE_BYTES = 200;

  /** The silent records are contiguous in the log, at an offset that the parameter varies. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1000, 2000})
  void copiesOfSilentKeysFitBesideWritesAt60PercentOfTheBandwidth(int precedingRecordCount) {
    StoreHarness harness = new StoreHarness(1);
    RecordStore store = harness.store;
    harness.writeDurably(createReadings(0, precedingRecordCount, 0, VALUE_BYTES));
    harness.writeDurably(createReadings(METER_COUNT / 2, METER_COUNT, 0, VALUE_BYTES));

    for (int sequence = 1; sequence <= 24; sequence++) {
      for (int meter = 0; meter < METER_COUNT / 2; meter += WINDOW_RECORDS) {
        long copiedBytes = store.getCopiedBytes();
        long appliedBytes = store.getAppliedBytes();
        harness.writeDurably(createReadings(meter, meter + WINDOW_RECORDS, sequence, VALUE_BYTES));
        assertThat(store.getCopiedBytes() - copiedBytes)
            .isLessThan((store.getAppliedBytes() - appliedBytes) * 2 / 3);
      }
      assertThat(harness.disk.getUsedBytes()).isLessThan(store.getRecordBytes() * 4);
    }

    assertThat(store.getCopiedBytes()).isBetween(1L, store.getAppliedBytes() / 4);
    harness.crashAndReopen();
    harness.assertContent();
  }

  @Test
  void randomKeyOrderCopiesLessThanOneFifthOfTheWrittenBytes() {
    StoreHarness harness = new StoreHarness(1);
    harness.writeDurably(createReadings(0, METER_COUNT, 0, VALUE_BYTES));

    for (int window = 1; window <= 15 * METER_COUNT / WINDOW_RECORDS; window++) {
      long sequence = window;
      harness.writeDurably(
          harness
              .random
              .ints(WINDOW_RECORDS, 0, METER_COUNT)
              .mapToObj(meter -> createVersion("meter-" + meter, sequence, VALUE_BYTES, meter))
              .toList());
      assertThat(harness.disk.getUsedBytes()).isLessThan(harness.store.getRecordBytes() * 4);
    }

    assertThat(harness.store.getCopiedBytes()).isBetween(1L, harness.store.getAppliedBytes() / 5);
    harness.crashAndReopen();
    harness.assertContent();
  }
}
