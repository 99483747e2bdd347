package io.lumen.storage;

import static io.lumen.storage.StoreHarness.MILLISECOND_NANOS;
import static io.lumen.storage.TestRecords.createBatch;
import static io.lumen.storage.TestRecords.createReadings;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.protocol.RecordBatch;
import io.lumen.storage.Admission.Purpose;
import io.lumen.storage.Admission.Verdict;
import io.lumen.storage.TestRecords.Version;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AdmissionTest {
  private static final int VALUE_BYTES = 200;
  private static final StorageConfig LIMITED = StorageConfig.TINY.withMemoryLimitBytes(256 << 10);

  private StoreHarness harness = new StoreHarness(1, LIMITED);
  private int meterCount;

  @Test
  void fullTableRefusesOnlyTheRecordsThatGrowTooMuch() {
    fill(Purpose.WRITE);
    RecordBatch batch =
        createBatch(
            List.of(
                createReading(meterCount, 1, VALUE_BYTES),
                createReading(0, 2, VALUE_BYTES),
                createReading(1, 2, 20_000),
                createReading(2, 0, 20_000),
                createReading(3, 2, VALUE_BYTES + 100),
                createReading(4, 1, VALUE_BYTES)));
    var results = new WriteResult[batch.getCount()];

    assertThat(harness.store.admit(batch, Purpose.WRITE)).isEqualTo(Verdict.FULL);
    assertThat(harness.store.writeAdmitted(batch, true, results)).isEqualTo(3);

    assertThat(results)
        .containsExactly(
            WriteResult.REFUSED,
            WriteResult.APPLIED,
            WriteResult.REFUSED,
            WriteResult.SUPERSEDED,
            WriteResult.APPLIED,
            WriteResult.DUPLICATE);
    assertThat(harness.store.getRecordCount()).isEqualTo(meterCount);
    assertThat(harness.store.isTableFull()).isTrue();
  }

  @Test
  void eachPurposeLeavesMemoryForTheNext() {
    assertThat(harness.store.isTableFull()).isFalse();
    for (Purpose purpose : List.of(Purpose.WRITE, Purpose.REPAIR, Purpose.COPY)) {
      assertThat(fill(purpose)).as("keys added by %s", purpose).isPositive();
    }

    assertThat(harness.store.getMemoryBytes()).isLessThanOrEqualTo(LIMITED.memoryLimitBytes());
    assertThat(write(createReadings(meterCount, meterCount + 50, 1, VALUE_BYTES), Purpose.RECOVERY))
        .isTrue();
  }

  @ParameterizedTest(name = "spareBytes={0}")
  @ValueSource(longs = {0, 100_000})
  void recoveryStopsAtTheSpareMemoryAndLeavesSomeForErasure(long spareBytes) {
    harness = new StoreHarness(1, LIMITED.withQuotas(new MemoryQuotas(spareBytes, 0, 0, 0)));
    fill(Purpose.COPY);

    assertThat(fill(Purpose.RECOVERY)).isPositive();

    assertThat(harness.store.getMemoryBytes() - spareBytes)
        .isBetween(LIMITED.memoryLimitBytes(), LIMITED.memoryLimitBytes() / 64 * 65);
    assertThat(write(createReadings(0, 1, 2, 10 * VALUE_BYTES), Purpose.ERASURE)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void diskFullOfLiveRecordsTakesRecoveryAndOverwritesAcrossCrashes(long seed) {
    harness = new StoreHarness(seed);
    harness.disk.setCapacityBytes(harness.random.nextInt(500 << 10, 3 << 20));
    while (write(createReadings(meterCount, meterCount + 100, 1, VALUE_BYTES), Purpose.WRITE)) {
      meterCount += 100;
    }
    fill(Purpose.WRITE);
    assertThat(fill(Purpose.RECOVERY)).isGreaterThan(meterCount / 20);

    for (int sequence = 2; sequence < 200; sequence++) {
      int first = harness.random.nextInt(seed % 2 == 0 ? 1 : meterCount - 50);
      assertThat(write(createReadings(first, first + 50, sequence, VALUE_BYTES), Purpose.WRITE))
          .isTrue();
      if (harness.random.nextInt(20) == 0) {
        harness.crashAndReopen();
        assertThat(fill(Purpose.WRITE)).isZero();
      }
    }
    harness.assertContent();
  }

  /** Adds keys until one is refused, and returns their number. */
  private int fill(Purpose purpose) {
    int initialCount = meterCount;
    while (write(List.of(createReading(meterCount, 1, VALUE_BYTES)), purpose)) {
      assertThat(++meterCount).as("keys that a limited store admits").isLessThan(50_000);
    }
    return meterCount - initialCount;
  }

  /** Waits while the store is busy, and returns whether it then took the versions. */
  private boolean write(List<Version> versions, Purpose purpose) {
    RecordBatch batch = createBatch(versions);
    for (int attempt = 0; harness.store.admit(batch, purpose) == Verdict.BUSY; attempt++) {
      assertThat(attempt).as("attempts with verdict BUSY").isLessThan(1000);
      harness.store.startCommit();
      harness.simulation.runFor(MILLISECOND_NANOS);
    }
    boolean isWritten = harness.tryWrite(versions, false, purpose);
    harness.commit();
    return isWritten;
  }

  private static Version createReading(int meterIndex, int sequence, int valueBytes) {
    return createReadings(meterIndex, meterIndex + 1, sequence, valueBytes).getFirst();
  }
}
