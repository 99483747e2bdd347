package io.lumen.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.network.WorkerThreads;
import io.lumen.protocol.Partitions;
import io.lumen.protocol.Positions;
import io.lumen.protocol.Records;
import io.lumen.simulation.BlockingScheduler;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Gives both loaders records in orders that a store logs only rarely, and compares the tables. */
class ChunkIndexerTest {
  private static final int PAGE_BYTES = 16 << 10;
  private static final long COMMIT_COUNT = 400;

  /** After 16 bytes, these make XXH3 ignore the last 8 bytes of a key of 32. */
  private static final long HASH_CANCELLING_WORD = 0xDED46DE9839097DBL;

  /** With the small limit, the tables are nearly full, so compaction runs between groups. */
  @ParameterizedTest
  @CsvSource({"1, 1000000000", "2, 1000000"})
  void parallelLoaderEqualsSerialLoader(long seed, long memoryLimitBytes) {
    List<String> expected = loadTables(seed, memoryLimitBytes, false);

    List<String> actual = loadTables(seed, memoryLimitBytes, true);

    assertThat(actual).hasSameSizeAs(expected).hasSizeGreaterThan(20_000);
    for (int index = 0; index < expected.size(); index++) {
      assertThat(actual.get(index)).isEqualTo(expected.get(index));
    }
  }

  private static List<String> loadTables(long seed, long memoryLimitBytes, boolean isParallel) {
    var random = new SplittableRandom(seed);
    var allocator = new SlabAllocator(Memory.MAPPED, PAGE_BYTES);
    var spaces = new SpaceTables(new RecordTable(allocator), allocator);
    List<RecordTable> tables = List.of(spaces.getLiveTable(), spaces.getOrCreateSpace(1).table);
    var scheduler = new BlockingScheduler();
    var reclaimer = new PartitionReclaimer(allocator, scheduler);
    var compactor = new TableCompactor(spaces, allocator, reclaimer, memoryLimitBytes, scheduler);
    try (RecordLoader loader =
        isParallel
            ? new ParallelLoader(new WorkerThreads(3), allocator, compactor, PAGE_BYTES)
            : new SerialLoader(_ -> true, () -> {})) {
      for (long commit = 1; commit <= COMMIT_COUNT; commit++) {
        RecordTable table = tables.get(random.nextInt(10) == 0 ? 1 : 0);
        loader.loadRecords(table, createRecords(random, commit), commit, random.nextBoolean());
      }
      loader.flush();
    }
    List<String> content = new ArrayList<>(List.of("allocated " + allocator.getAllocatedBytes()));
    tables.forEach(table -> content.addAll(describeTable(table)));
    spaces.close();
    return content;
  }

  /** Has ties, lower versions, tombstones, generations and equal hashes. A few are on the heap. */
  private static ByteBuffer createRecords(SplittableRandom random, long commit) {
    var records = new RecordList();
    for (int count = random.nextInt(1, 600); count > 0; count--) {
      byte[] key = createKey(random);
      long generation = random.nextInt(50) == 0 ? random.nextInt(60) : 0;
      long sequence = commit / 8 + random.nextInt(3);
      if (random.nextInt(10) == 0) {
        records.addTombstone(key, generation, sequence);
      } else {
        byte[] value = new byte[(int) (commit / 100) * 30 + random.nextInt(3) * 10];
        records.add(key, generation, sequence, value);
      }
    }
    ByteBuffer encoded = records.getBuffer().slice(0, records.getByteCount());
    ByteBuffer copy =
        random.nextInt(100) == 0
            ? ByteBuffer.allocate(encoded.limit())
            : ByteBuffer.allocateDirect(encoded.limit());
    return copy.put(encoded).flip().order(ByteOrder.LITTLE_ENDIAN);
  }

  /** Most keys share a partition, whose sub-tables split until their halves have totals. */
  private static byte[] createKey(SplittableRandom random) {
    return switch (random.nextInt(10)) {
      case 0 -> ("meter-" + random.nextInt(2000)).getBytes(UTF_8);
      case 1 ->
          ByteBuffer.allocate(32)
              .put("{equal-hashes}%02d".formatted(random.nextInt(50)).getBytes(UTF_8))
              .putLong(HASH_CANCELLING_WORD)
              .putLong(random.nextInt(5))
              .array();
      default -> ("{tag}" + random.nextInt(1 + random.nextInt(40_000))).getBytes(UTF_8);
    };
  }

  private static List<String> describeTable(RecordTable table) {
    List<String> lines = new ArrayList<>();
    var queries = new IntervalQueries(table);
    queries.visit(
        0,
        Positions.END,
        COMMIT_COUNT + 1,
        (buffer, offset, commit) -> {
          byte[] record = new byte[Records.getSize(buffer, offset)];
          buffer.get(offset, record);
          lines.add(HexFormat.of().formatHex(record) + " of commit " + commit);
        });
    lines.sort(null);
    lines.add("totals " + List.of(table.getRecordCount(), table.getRecordBytes()));
    for (int partition = 0; partition < Partitions.COUNT; partition++) {
      long start = Positions.getStart(partition);
      long middle = (start + Positions.getStart(partition + 1)) / 2;
      if (table.getDigest(partition) != 0) {
        List<Long> totals =
            List.of(
                table.getDigest(partition),
                table.countReadings(partition),
                table.getKeyDigest(partition),
                queries.computeDigest(start, middle),
                queries.countRecordBytes(start, middle));
        lines.add("partition " + partition + totals);
      }
    }
    return lines;
  }
}
