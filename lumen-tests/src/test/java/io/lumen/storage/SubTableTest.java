package io.lumen.storage;

import static io.lumen.storage.StoreHarness.MILLISECOND_NANOS;
import static io.lumen.storage.StoreHarness.SECOND_NANOS;
import static io.lumen.storage.TestRecords.createBatch;
import static io.lumen.storage.TestRecords.createVersion;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.network.WorkerThreads;
import io.lumen.protocol.Positions;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import io.lumen.storage.TestRecords.Version;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Many keys under one hash tag. */
class SubTableTest {
  private static final int KEY_COUNT = 30_000;

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void summariesMatchTheRecords(boolean isSorted, boolean hasFastPath) {
    var harness = new StoreHarness(1, hasFastPath ? StorageConfig.SMALL : StorageConfig.TINY);
    // Each round overwrites the keys so far, and then splits their sub-tables.
    for (int round = 1; round <= 6; round++) {
      List<Version> versions = createTaggedVersions(KEY_COUNT * round / 6, round, 20 * (round / 3));
      write(harness, isSorted ? sortByPosition(versions) : versions);
      if (round == 1) { // Computes totals that the next overwrites and splits must maintain.
        assertSummaries(harness);
      }
    }
    assertSummaries(harness);

    harness.workers = new WorkerThreads(hasFastPath ? 2 : 0);
    harness.crashAndReopen();

    assertSummaries(harness);
  }

  @Test
  void keysInPositionOrderKeepSubTablesSmallAndProbesShort() {
    var table = new RecordTable(new SlabAllocator(Memory.HEAP, 64 << 10));
    storeAll(table, sortByPosition(createTaggedVersions(KEY_COUNT, 1, 0)).subList(0, 10_000));

    long distanceSum = 0;
    for (long position = table.skipEmptyPartitions(0); position < Positions.END; ) {
      SubTable subTable = table.getSubTable(position);
      assertThat(subTable.getSlotCount()).isLessThanOrEqualTo(2048);
      for (int slot = 0; slot < subTable.getSlotCount(); slot++) {
        if (subTable.getEntry(slot) != Entries.NONE) {
          distanceSum += subTable.wrapSlot(slot - subTable.getHomeSlot(subTable.getKeyHash(slot)));
        }
      }
      position = table.skipEmptyPartitions(subTable.getEnd());
    }
    assertThat(distanceSum).isLessThan(2 * table.getRecordCount());
    assertThat(table.getSlotCount()).isLessThan(4 * table.getRecordCount());
  }

  @Test
  void hashesWithOnePrefixGrowASubTableInsteadOfTheDirectory() {
    var allocator = new SlabAllocator(Memory.HEAP, 64 << 10);
    var index = new PartitionIndex(allocator, new PartitionSummaries(), 0, 1);
    long entry = Entries.create(allocator.allocate(Records.HEADER_BYTES), 1);

    for (long keyHash = 0; keyHash < 5000; keyHash++) {
      SubTable subTable = index.getSubTable(0);
      index.insert(
          subTable, subTable.probe(subTable.getHomeSlot(keyHash), keyHash), keyHash, entry);
      assertThat(index.expand(index.getSubTable(0))).isTrue();
    }

    assertThat(index.getSubTable(0).getRecordCount()).isEqualTo(5000);
    assertThat(index.getSubTable(0).getDepth()).isEqualTo(16);
  }

  @Test
  void cleaningKeepsSilentKeysWhileSubTablesSplit() {
    var harness = new StoreHarness(1);
    List<Version> versions = createTaggedVersions(10_000, 1, 20);
    for (int start = 0; start < versions.size(); start += 20) {
      harness.writeDurably(versions.subList(start, start + 20));
      harness.writeDurably(List.of(createVersion("hot", start, 10_000, 0)));
    }
    assertThat(harness.store.getCopiedBytes()).isGreaterThan(harness.store.getRecordBytes());

    harness.crashAndReopen();

    harness.assertContent();
  }

  @Test
  void droppedPartitionIsFreedInStepsWhileItFillsAgain() {
    var harness = new StoreHarness(1, StorageConfig.SMALL);
    List<Version> versions = createTaggedVersions(KEY_COUNT, 2, 20);
    int partition = Positions.getPartition(versions.getFirst().computePosition());
    write(harness, versions);
    long memoryBytes = harness.store.getMemoryBytes();

    harness.store.dropPartition(partition);
    harness.expected.clear();
    harness.simulation.runFor(MILLISECOND_NANOS);

    harness.assertContent();
    assertThat(harness.store.getMemoryBytes()).isGreaterThan(memoryBytes / 2);
    write(harness, createTaggedVersions(KEY_COUNT, 1, 20));
    assertSummaries(harness);
    harness.store.dropPartition(partition);
    harness.simulation.runFor(SECOND_NANOS);
    assertThat(harness.store.getMemoryBytes()).isZero();
  }

  private static void assertSummaries(StoreHarness harness) {
    harness.assertContent();
    NavigableMap<Long, Version> versions = new TreeMap<>();
    harness.expected.values().forEach(it -> versions.put(it.computePosition(), it));
    long start = Positions.getStart(Positions.getPartition(versions.firstKey()));
    for (int attempt = 0; attempt < 200; attempt++) {
      long alignmentMask = -1L << harness.random.nextInt(36, Positions.HASH_BITS + 1);
      long from = (start + harness.random.nextLong(Positions.getStart(1))) & alignmentMask;
      long to =
          from + (harness.random.nextLong(1, 4) << harness.random.nextInt(36, Positions.HASH_BITS));
      Collection<Version> expected = versions.subMap(from, to).values();
      int maxRecords = harness.random.nextInt(1, 3000);
      int maxBytes = harness.random.nextInt(1, 200_000);

      assertThat(harness.store.countRecords(from, to)).isEqualTo(expected.size());
      assertThat(harness.store.countRecordBytes(from, to))
          .isEqualTo(expected.stream().mapToLong(it -> it.encoded().limit()).sum());
      assertThat(harness.store.getDigest(from, to)).isEqualTo(computeDigest(expected));
      long[] childDigests = harness.store.getChildDigests(from, to);
      for (int child = 0; child < Positions.FANOUT; child++) {
        long childStart = Positions.getChildStart(from, to, child);
        long childEnd = Positions.getChildStart(from, to, child + 1);
        assertThat(childDigests[child])
            .isEqualTo(computeDigest(versions.subMap(childStart, childEnd).values()));
      }
      assertThat(harness.store.limitInterval(from, to, maxRecords, maxBytes))
          .isEqualTo(findLimit(expected, to, maxRecords, maxBytes));
    }
  }

  private static long computeDigest(Collection<Version> versions) {
    return versions.stream()
        .map(Version::encoded)
        .mapToLong(record -> RecordTable.computeDigest(Records.hashKey(record, 0), record, 0))
        .reduce(0, (left, right) -> left ^ right);
  }

  private static long findLimit(
      Collection<Version> versions, long to, int maxRecords, int maxBytes) {
    int recordCount = 0;
    int byteCount = 0;
    for (Version version : versions) {
      byteCount += version.encoded().limit();
      if (++recordCount > 1 && (recordCount > maxRecords || byteCount > maxBytes)) {
        return version.computePosition();
      }
    }
    return to;
  }

  private static List<Version> createTaggedVersions(int count, long sequence, int valueLength) {
    return IntStream.range(0, count)
        .mapToObj(number -> createVersion("{tag}" + number, sequence, valueLength, number))
        .toList();
  }

  private static List<Version> sortByPosition(List<Version> versions) {
    return versions.stream().sorted(Comparator.comparingLong(Version::computePosition)).toList();
  }

  private static void storeAll(RecordTable table, List<Version> versions) {
    for (RecordBatch batch : createDirectBatches(versions)) {
      for (int index = 0; index < batch.getCount(); index++) {
        table.store(batch, index, 1, RecordTable.KEEP_RECEIVE_TIME);
      }
    }
  }

  private static void write(StoreHarness harness, List<Version> versions) {
    for (RecordBatch batch : createDirectBatches(versions)) {
      assertThat(harness.store.write(batch, false, new WriteResult[batch.getCount()])).isZero();
      harness.commit();
    }
    versions.forEach(version -> harness.expected.put(version.key(), version));
  }

  private static List<RecordBatch> createDirectBatches(List<Version> versions) {
    return versions.stream()
        .gather(Gatherers.windowFixed(500))
        .map(window -> createBatch(window).getBuffer())
        .map(records -> ByteBuffer.allocateDirect(records.limit()).put(records).flip())
        .map(direct -> new RecordBatch().wrapRecords(direct.order(ByteOrder.LITTLE_ENDIAN)))
        .toList();
  }
}
