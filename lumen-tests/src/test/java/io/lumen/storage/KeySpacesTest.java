package io.lumen.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.protocol.Partitions;
import io.lumen.protocol.Positions;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import io.lumen.storage.TestRecords.Version;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Key spaces share the log with the live records, and never mix with them. */
class KeySpacesTest {
  private static final int KEY_COUNT = 300;

  @Test
  void keepsEachSpaceThroughCleaningDropsAndCrashes() {
    for (long seed = 1; seed <= 10; seed++) {
      var harness = new StoreHarness(seed);
      List<Map<String, Version>> expectedSpaces = List.of(new TreeMap<>(), new TreeMap<>());
      for (int step = 1; step <= 600; step++) {
        for (int index = 0; index < 4; index++) {
          changeStore(harness, expectedSpaces, step * 4L + index);
        }
        harness.commit();
        harness.simulation.runFor(20 * StoreHarness.MILLISECOND_NANOS);
        if (step % 100 == 0) {
          assertThat(harness.store.getCopiedBytes()).isPositive();
          harness.crashAndReopen();
          harness.assertContent();
          assertThat(readSpace(harness, 1)).isEqualTo(expectedSpaces.get(0));
          assertThat(readSpace(harness, 2)).isEqualTo(expectedSpaces.get(1));
        }
      }
    }
  }

  private static void changeStore(
      StoreHarness harness, List<Map<String, Version>> expectedSpaces, long sequence) {
    int first = harness.random.nextInt(KEY_COUNT);
    List<Version> versions =
        TestRecords.createReadings(first, first + 10, sequence, harness.random.nextInt(400));
    int spaceId = harness.random.nextInt(1, 3);
    Map<String, Version> expected = expectedSpaces.get(spaceId - 1);
    int choice = harness.random.nextInt(20);
    if (choice == 0) {
      var partitions = new BitSet();
      partitions.set(0, harness.random.nextInt(Partitions.COUNT));
      harness.store.getSpaces().dropPartitions(spaceId, partitions);
      expected.keySet().removeIf(key -> partitions.get(computePartition(key)));
    } else if (choice == 1) {
      int partition = computePartition(versions.getFirst().key());
      harness.store.dropPartition(partition);
      harness.expected.keySet().removeIf(key -> computePartition(key) == partition);
    } else if (choice < 10) {
      harness.tryWrite(versions, false);
    } else if (mergeVersions(harness, spaceId, versions)) {
      versions.forEach(version -> expected.put(version.key(), version));
    }
  }

  /** The insertion's timer is late, so only the cleaner inserts the records. */
  @Test
  void keepsAppendedRecordsThatCleaningOvertakes() {
    var harness = new StoreHarness(1);
    Map<String, Version> expected = new TreeMap<>();
    harness.timerDelayNanos = 3600 * StoreHarness.SECOND_NANOS;
    harness.store.getSpaces().appendRecords(1, ByteBuffer.allocate(0));
    harness.timerDelayNanos = 0;
    for (int step = 0; step < 400; step++) {
      List<Version> versions = TestRecords.createReadings(20 * step, 20 * step + 20, 1, 200);
      harness.store.getSpaces().appendRecords(1, toBuffer(TestRecords.createBatch(versions)));
      versions.forEach(version -> expected.put(version.key(), version));
    }
    harness.commit();
    for (int sequence = 1; sequence <= 100; sequence++) {
      harness.writeDurably(TestRecords.createReadings(0, KEY_COUNT, sequence, 400));
    }

    assertThat(harness.store.getLogStartPosition()).isPositive();
    harness.crashAndReopen();
    assertThat(readSpace(harness, 1)).hasSameSizeAs(expected).isEqualTo(expected);
  }

  @ParameterizedTest(name = "isInsertedBeforeTheCrash={0}")
  @ValueSource(booleans = {false, true})
  void keepsAnAppendedValueThatAnotherOneOvertakes(boolean isInsertedBeforeTheCrash) {
    var harness = new StoreHarness(1);
    Version first = TestRecords.createVersion("key", 1, "first".getBytes(UTF_8));
    Version second = TestRecords.createVersion("key", 1, "second".getBytes(UTF_8));
    KeySpaces spaces = harness.store.getSpaces();
    spaces.appendRecords(1, toBuffer(TestRecords.createBatch(List.of(first))));
    spaces.mergeRecords(1, toBuffer(TestRecords.createBatch(List.of(second))));

    if (isInsertedBeforeTheCrash) {
      assertThat(spaces.insertAppendedRecords()).isTrue();
    }
    harness.commit();
    harness.crashAndReopen();

    assertThat(readSpace(harness, 1)).containsOnly(Map.entry("key", first));
  }

  /** A limit of the manual: a closed cut-off cannot be recomputed, so no write displaces it. */
  @Test
  void spacesKeepTheirMemoryWhileNewKeysAreRefused() {
    var harness = new StoreHarness(1, StorageConfig.TINY.withMemoryLimitBytes(1 << 20));
    KeySpaces spaces = harness.store.getSpaces();
    for (int first = 0; spaces.hasMemory(10_000, false); first += 10) {
      List<Version> versions = TestRecords.createReadings(first, first + 10, 1, 900);
      spaces.mergeRecords(1, toBuffer(TestRecords.createBatch(versions)));
      harness.commit();
      harness.simulation.runFor(20 * StoreHarness.MILLISECOND_NANOS);
    }
    long spaceBytes = spaces.getRecordBytes();

    for (int first = 0; first < KEY_COUNT; first += 10) {
      harness.tryWrite(TestRecords.createReadings(first, first + 10, 1, 900), false);
      harness.commit();
      harness.simulation.runFor(20 * StoreHarness.MILLISECOND_NANOS);
    }

    assertThat(harness.store.getRecordCount()).isBetween(1L, KEY_COUNT / 2L);
    assertThat(spaces.getRecordBytes()).isEqualTo(spaceBytes);
  }

  /** The index objects of these 18 KB of records take about 30 times as much heap. */
  @Test
  void refusesGrowthBeyondTheHeapQuota() {
    var harness =
        new StoreHarness(
            1, StorageConfig.TINY.withQuotas(new MemoryQuotas(0, 8 << 20, 8 << 20, 0)));
    List<Version> versions = TestRecords.createReadings(0, KEY_COUNT, 1, 30);
    harness.writeDurably(versions);
    KeySpaces spaces = harness.store.getSpaces();
    int spaceCount = 0;
    while (spaceCount < 100 && spaces.hasMemory(1, false)) {
      spaces.mergeRecords(++spaceCount, toBuffer(TestRecords.createBatch(versions)));
      harness.commit();
    }

    assertThat(spaces.computeMaxCopyCount()).isEqualTo(10);
    assertThat(spaceCount).isEqualTo(13);
    assertThat(spaces.hasMemory(1, true)).as("a ring change's copy fits").isTrue();
    harness.config = StorageConfig.TINY.withQuotas(new MemoryQuotas(0, 0, 0, 0));
    harness.crashAndReopen();
    assertThat(harness.store.getSpaces().getSpaceIds()).hasSize(spaceCount);
  }

  @Test
  void erasesADroppedSpace() {
    byte[] secret = "a reading that must be erased;".repeat(20).getBytes(UTF_8);
    var harness = new StoreHarness(1);
    harness.writeDurably(TestRecords.createReadings(0, KEY_COUNT, 1, 200));
    mergeVersions(harness, 7, List.of(TestRecords.createVersion("secret", 1, secret)));
    harness.commit();
    assertThat(harness.disk.containsBytes(secret)).isTrue();

    var partitions = new BitSet();
    partitions.set(0, Partitions.COUNT);
    harness.store.getSpaces().dropPartitions(7, partitions);
    harness.simulation.runFor(420 * StoreHarness.SECOND_NANOS);

    assertThat(harness.disk.containsBytes(secret)).isFalse();
    assertThat(harness.store.getSpaces().getSpaceIds()).isEmpty();
    harness.assertContent();
  }

  @Test
  void keepsTheHighestTimeUntilAScanFindsItGone() {
    var harness = new StoreHarness(1);
    harness.store.markConverted();
    writeCopy(harness, 1, 5000);
    writeCopy(harness, 2, 1000);
    harness.crashAndReopen();
    assertThat(harness.store.getHighestTime().getUnixSeconds()).isEqualTo(5000);

    harness.store.getHighestTime().startScan();
    harness.simulation.runFor(StoreHarness.SECOND_NANOS);

    assertThat(harness.store.getHighestTime().getUnixSeconds()).isEqualTo(1000);
  }

  private static void writeCopy(StoreHarness harness, long sequence, long time) {
    RecordBatch batch = TestRecords.createBatch(TestRecords.createReadings(0, 1, sequence, 10));
    Records.setRestoredReceiveTime(batch.getBuffer(), batch.getOffset(0), time);
    harness.store.write(batch, false, new WriteResult[1]);
    harness.commit();
  }

  private static boolean mergeVersions(StoreHarness harness, int spaceId, List<Version> versions) {
    RecordBatch batch = TestRecords.createBatch(versions);
    boolean hasCapacity = harness.store.getSpaces().canJoinOpenCommit(batch.getByteCount());
    if (hasCapacity) {
      if (harness.random.nextBoolean()) {
        harness.store.getSpaces().mergeRecords(spaceId, toBuffer(batch));
      } else {
        harness.store.getSpaces().appendRecords(spaceId, toBuffer(batch));
      }
    }
    return hasCapacity;
  }

  private static ByteBuffer toBuffer(RecordBatch batch) {
    return batch
        .getBuffer()
        .slice(batch.getOffset(0), batch.getByteCount())
        .order(batch.getBuffer().order());
  }

  private static Map<String, Version> readSpace(StoreHarness harness, int spaceId) {
    Map<String, Version> versions = new TreeMap<>();
    KeySpace space = harness.store.getSpaces().findSpace(spaceId);
    if (space != null) {
      space.visit(
          0,
          Positions.END,
          (buffer, offset, _) -> {
            Version version = Version.decode(buffer, offset);
            versions.put(version.key(), version);
          });
    }
    return versions;
  }

  private static int computePartition(String key) {
    return Partitions.compute(key.getBytes(UTF_8));
  }
}
