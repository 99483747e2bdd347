package io.lumen.storage;

import static io.lumen.storage.StoreHarness.MILLISECOND_NANOS;
import static io.lumen.storage.StoreHarness.SECOND_NANOS;
import static io.lumen.storage.TestRecords.createBatch;
import static io.lumen.storage.TestRecords.createReadings;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.protocol.Limits;
import io.lumen.protocol.Partitions;
import io.lumen.protocol.Positions;
import io.lumen.storage.Admission.Purpose;
import io.lumen.storage.Admission.Verdict;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CapacityTest {
  private static final int METER_COUNT = 10_000;

  @Test
  void periodicOverwritesKeepDiskUseAndWritesBounded() {
    StoreHarness harness = new StoreHarness(1);
    harness.store.putMetadata("ring", new byte[] {7});
    harness.writeDurably(createReadings(0, METER_COUNT, 0, 200));
    for (int sequence = 1; sequence <= 12; sequence++) {
      harness.writeDurably(createReadings(METER_COUNT / 20, METER_COUNT, sequence, 200));
      assertThat(harness.disk.getUsedBytes()).isLessThan(harness.store.getRecordBytes() * 5 / 2);
    }

    assertThat(harness.store.getCopiedBytes()).isPositive();
    assertThat(harness.store.getWrittenBytes()).isLessThan(harness.store.getAppliedBytes() * 6 / 5);
    harness.crashAndReopen();
    harness.assertContent();
    assertThat(harness.store.getMetadata("ring")).containsExactly(7);
  }

  @Test
  void paddingOfSmallCommitsMakesCleaningCopyNoActiveKey() {
    StoreHarness harness = new StoreHarness(1);
    for (int sequence = 0; sequence < 8; sequence++) {
      for (int meter = 0; meter < METER_COUNT; meter += 20) {
        harness.writeDurably(createReadings(meter, meter + 20, sequence, 200));
      }
      assertThat(harness.disk.getUsedBytes()).isLessThan(harness.store.getRecordBytes() * 3);
    }

    assertThat(harness.store.getCopiedBytes()).isZero();
  }

  @Test
  void hotKeysAndFrequentRestartsKeepDiskUseBounded() {
    StoreHarness harness = new StoreHarness(1);
    harness.writeDurably(createReadings(0, METER_COUNT, 0, 200));
    for (int sequence = 1; sequence <= 1500; sequence++) {
      harness.writeDurably(createReadings(0, 50, sequence, 200));
      if (sequence % 30 == 0) {
        harness.crashAndReopen();
      }
      assertThat(harness.disk.getUsedBytes()).isLessThan(harness.store.getRecordBytes() * 4);
    }
    harness.assertContent();
  }

  @Test
  void droppedPartitionsReleaseMemoryAndDiskSpace() {
    StoreHarness harness = new StoreHarness(1);
    harness.writeDurably(createReadings(0, METER_COUNT, 0, 200));
    long memoryBytes = harness.store.getMemoryBytes();
    long diskBytes = harness.disk.getUsedBytes();
    int keptPartitionCount = Partitions.COUNT / 16;
    for (int partition = keptPartitionCount; partition < Partitions.COUNT; partition++) {
      harness.store.dropPartition(partition);
    }
    long droppedStart = Positions.getStart(keptPartitionCount);
    harness.expected.values().removeIf(version -> version.computePosition() >= droppedStart);
    for (int sequence = 1; sequence <= 100; sequence++) {
      harness.writeDurably(createReadings(0, 10, sequence, 200));
    }

    assertThat(harness.store.getMemoryBytes()).isLessThan(memoryBytes / 8);
    assertThat(harness.disk.getUsedBytes()).isLessThan(diskBytes / 2);
    harness.assertContent();
    harness.crashAndReopen();
    harness.assertContent();
  }

  @Test
  void replayDropsOnlyTheRecordsThatPrecedeTheDrop() {
    StoreHarness harness = new StoreHarness(1);
    harness.writeDurably(createReadings(0, 20, 8, 200));
    harness.tryWrite(createReadings(10, 30, 9, 200), false);
    IntStream.range(0, Partitions.COUNT).forEach(harness.store::dropPartition);
    harness.expected.clear();
    harness.writeDurably(createReadings(5, 15, 1, 200));

    // Cleaning logs the metadata of the drop again.
    for (int sequence = 1; sequence <= 100; sequence++) {
      harness.crashAndReopen();
      harness.assertContent();
      harness.writeDurably(createReadings(100, 300, sequence, 200));
    }
  }

  @Test
  void memoryIsReusedWhenValueSizesChange() {
    StoreHarness harness = new StoreHarness(1);
    for (int sequence = 0; sequence < 8; sequence++) {
      int cycle = sequence;
      // Every tenth meter stays silent from each cycle on, which leaves every old page sparse.
      harness.writeDurably(
          createReadings(0, METER_COUNT, sequence, 200 + 20 * sequence).stream()
              .filter(version -> Math.floorMod(version.key().hashCode(), 10) >= cycle)
              .toList());
      long allowedBytes = harness.store.getRecordBytes() * 5 / 4 + 80L * METER_COUNT;
      assertThat(harness.store.getMemoryBytes()).isLessThan(allowedBytes);
    }
    harness.assertContent();
  }

  @Test
  void fullTableRefusesNewKeysAndAcceptsOverwrites() {
    StoreHarness harness = new StoreHarness(1, StorageConfig.TINY.withMemoryLimitBytes(256 << 10));
    int meterCount = 0;
    while (harness.tryWrite(createReadings(meterCount, meterCount + 10, 1, 200), false)) {
      harness.commit();
      meterCount += 10;
    }

    assertThat(harness.store.getMemoryBytes()).isBetween(250L << 10, 258L << 10);
    assertThat(
            harness.store.admit(
                createBatch(createReadings(meterCount, meterCount + 1, 1, 200)), Purpose.WRITE))
        .isEqualTo(Verdict.FULL);
    assertThat(harness.store.admit(createBatch(createReadings(0, 50, 2, 900)), Purpose.WRITE))
        .isEqualTo(Verdict.FULL);
    harness.writeDurably(createReadings(0, meterCount, 2, 200));
    harness.assertContent();
  }

  @Test
  void fullDiskRefusesWritesUntilSpaceReturns() {
    StoreHarness harness = new StoreHarness(1);
    harness.disk.setCapacityBytes(1 << 20);
    int meterCount = 0;
    for (int step = 0; step < 1000; step++) {
      if (harness.tryWrite(createReadings(meterCount, meterCount + 50, 1, 200), false)) {
        meterCount += 50;
      }
      harness.store.startCommit();
      harness.simulation.runFor(5 * MILLISECOND_NANOS);
    }
    assertThat(harness.store.isDiskFull()).isTrue();
    assertThat(
            harness.store.admit(
                createBatch(createReadings(meterCount, meterCount + 90, 1, 200)), Purpose.COPY))
        .isEqualTo(Verdict.FULL);
    assertThat(harness.store.hasUncommittedData()).as("cleaning without dead records").isFalse();
    harness.store.putMetadata("ring", new byte[10_000]);
    harness.commit();
    harness.crashAndReopen();
    harness.assertContent();

    harness.disk.setFull(false);
    harness.writeDurably(createReadings(meterCount, METER_COUNT, 1, 200));

    assertThat(harness.failures).isEmpty();
    assertThat(harness.store.isDiskFull()).isFalse();
  }

  @Test
  void overwritesContinueOnAFullDisk() {
    StoreHarness harness = new StoreHarness(1);
    harness.writeDurably(createReadings(0, METER_COUNT, 0, 200));
    harness.disk.setCapacityBytes(harness.store.getRecordBytes() * 8 / 5);

    for (int sequence = 1; sequence <= 8; sequence++) {
      harness.writeDurably(createReadings(METER_COUNT / 4, METER_COUNT, sequence, 200));
    }

    harness.crashAndReopen();
    harness.assertContent();
  }

  @Test
  void fullDiskTakesOverwritesAfterARestartWithALargerCommitBuffer() {
    StoreHarness harness = new StoreHarness(1, StorageConfig.TINY.withCommitBufferBytes(1 << 20));
    harness.writeDurably(createReadings(0, METER_COUNT, 0, 200));
    harness.disk.setCapacityBytes(harness.disk.getUsedBytes());
    harness.config = harness.config.withCommitBufferBytes(8 << 20);
    harness.crashAndReopen();

    for (int sequence = 1; sequence <= 8; sequence++) {
      harness.writeDurably(createReadings(METER_COUNT / 4, METER_COUNT, sequence, 200));
    }

    harness.disk.setFull(false);
    harness.crashAndReopen();
    harness.assertContent();
    assertThat(harness.store.getCommitBufferBytes()).isEqualTo(8 << 20);
  }

  /** 9 MiB of free space hold one segment of the default profile. */
  @ParameterizedTest(name = "capacityMebibytes={0}, freeMebibytes={1}")
  @CsvSource({"12, 0", "12, 9", "30, 0", "30, 20"})
  void fullDiskTakesOverwritesAfterAChangeToTheDefaultProfile(
      long capacityMebibytes, long freeMebibytes) {
    StoreHarness harness = new StoreHarness(1, StorageConfig.SMALL);
    harness.disk.setCapacityBytes(capacityMebibytes << 20);
    int meterCount = 0;
    for (int step = 0; step < 30 * capacityMebibytes; step++) {
      if (harness.tryWrite(createReadings(meterCount, meterCount + 50, 0, 1000), false)) {
        meterCount += 50;
      }
      harness.store.startCommit();
      harness.simulation.runFor(20 * MILLISECOND_NANOS);
    }
    assertThat(harness.store.isDiskFull()).isTrue();
    harness.store.close();
    harness.disk.setCapacityBytes((capacityMebibytes + freeMebibytes) << 20);
    harness.config = StorageConfig.DEFAULT;

    for (int sequence = 1; sequence <= 6; sequence += 3) {
      harness.reopen();
      for (int round = 0; round < 3; round++) {
        harness.writeDurably(createReadings(meterCount / 2, meterCount, sequence + round, 1000));
      }
      harness.assertContent();
      harness.store.close();
    }
  }

  @Test
  void acceptsBatchLargerThanTheCommitBuffer() {
    StoreHarness harness = new StoreHarness(1);

    harness.writeDurably(createReadings(0, 20, 1, Limits.MAX_VALUE_BYTES));

    harness.crashAndReopen();
    harness.assertContent();
  }

  @Test
  void hungFsyncBoundsTheBufferAndStillAcceptsMetadata() {
    StoreHarness harness = new StoreHarness(1);
    harness.disk.setHung(true);
    harness.tryWrite(createReadings(0, 1, 1, 200), false);
    harness.store.startCommit();
    long startNanos = harness.getNanos();
    int sequence = 2;
    while (harness.store.admitOverwrites(2500, Purpose.WRITE) == Verdict.ADMITTED) {
      assertThat(harness.tryWrite(createReadings(0, 10, sequence++, 200), false, Purpose.WRITE))
          .isTrue();
    }
    assertThat(harness.store.admitOverwrites(2500, Purpose.RECOVERY)).isEqualTo(Verdict.ADMITTED);
    while (harness.tryWrite(createReadings(0, 10, sequence++, 200), false, Purpose.RECOVERY)) {
      harness.store.putMetadata("ring", new byte[sequence]);
    }
    harness.store.putMetadata("ring", new byte[256 << 10]);
    harness.simulation.runFor(60 * SECOND_NANOS);

    assertThat(harness.store.getUncommittedBytes()).isBetween(60_000, 64 << 10);
    assertThat(harness.store.getDurableCommit()).isZero();
    assertThat(harness.store.getCommitStartNanos()).isEqualTo(startNanos);
    harness.disk.setHung(false);
    harness.commit();
    harness.crashAndReopen();
    harness.assertContent();
    assertThat(harness.store.getMetadata("ring")).hasSize(256 << 10);
  }

  @Test
  void nothingBecomesDurableAfterAFailedFsync() {
    StoreHarness harness = new StoreHarness(1);
    harness.tryWrite(createReadings(0, 10, 1, 200), false);
    harness.disk.setFailing(true);
    harness.store.startCommit();
    harness.simulation.runFor(SECOND_NANOS);

    harness.disk.setFailing(false);
    harness.store.putMetadata("ring", new byte[1]);
    harness.store.startCommit();
    harness.simulation.runFor(SECOND_NANOS);

    assertThat(harness.failures).singleElement().asString().contains("segment-");
    assertThat(harness.store.getDurableCommit()).isZero();
    assertThat(harness.store.admitOverwrites(1, Purpose.RECOVERY)).isEqualTo(Verdict.BUSY);
  }
}
