package io.lumen.storage;

import static io.lumen.storage.StoreHarness.SECOND_NANOS;
import static io.lumen.storage.TestRecords.createVersion;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Generations;
import io.lumen.protocol.Partitions;
import io.lumen.protocol.Positions;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import io.lumen.storage.TestRecords.Version;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Generations, tombstones and receive times in the table, the digests and the log. */
class StoredLifeCycleTest {
  private record Fields(
      String key, long generation, long sequence, boolean isTombstone, int valueSeed, long time) {
    static final Comparator<Fields> ORDER_IGNORING_VALUES =
        Comparator.comparingLong(Fields::generation)
            .thenComparingLong(Fields::sequence)
            .thenComparing(Fields::isTombstone);

    Fields withTime(long newTime) {
      return new Fields(key, generation, sequence, isTombstone, valueSeed, newTime);
    }

    ByteBuffer encode() {
      ByteBuffer record = createVersion(key, sequence, 500, valueSeed).encoded();
      var sink = new ByteSink();
      if (isTombstone) {
        Records.appendTombstone(sink, record, 0, generation, sequence);
      } else {
        Records.appendWithGeneration(sink, record, 0, generation);
      }
      return sink.toBuffer().putInt(Records.RECEIVE_TIME_OFFSET, (int) time);
    }
  }

  private final Map<String, Fields> model = new HashMap<>();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void followsTheModelThroughCleaningAndCrashes(boolean hasFastPath) {
    var harness = new StoreHarness(1, hasFastPath ? StorageConfig.SMALL : StorageConfig.TINY);
    long copiedBytes = 0;
    for (int round = 1; round <= 600; round++) {
      int maxSequence = round;
      List<Fields> records =
          Stream.generate(() -> drawFields(harness.random, maxSequence)).limit(30).toList();
      boolean isClientWrite = harness.random.nextBoolean();
      long time = harness.getUnixMillis() / 1000;

      assertThat(write(harness, records, isClientWrite))
          .isEqualTo(records.stream().map(it -> applyToModel(it, isClientWrite, time)).toList());

      harness.simulation.runFor(SECOND_NANOS);
      if (round % 200 == 0) {
        assertContent(harness.store);
        copiedBytes += harness.store.getCopiedBytes();
        harness.crashAndReopen();
        assertContent(harness.store);
      }
    }
    assertThat(copiedBytes).isPositive();
  }

  @Test
  void countsTheReadingsOfABlockedMeterButNoLatePacket() {
    var harness = new StoreHarness(1);
    BlockedWrites blocked = harness.store.getBlockedWrites();
    List<Fields> lower =
        List.of(new Fields("key", 1, 8, false, 0, 0), new Fields("key", 0, 20, false, 0, 0));
    write(harness, List.of(new Fields("key", 1, 9, false, 0, 0)), true);

    harness.simulation.runFor(900 * SECOND_NANOS);
    write(harness, lower, true);
    assertThat(WriteResult.values()).allMatch(result -> blocked.getCount(result) == 0);

    harness.simulation.runFor(BlockedWrites.MIN_STORED_AGE.toNanos());
    write(harness, lower, false);
    write(harness, lower, true);
    assertThat(blocked.getCount(WriteResult.SUPERSEDED)).isOne();
    assertThat(blocked.getCount(WriteResult.STALE_GENERATION)).isOne();
  }

  @Test
  void digestCoversGenerationAndTombstone() {
    var harness = new StoreHarness(1);
    List<Long> digests = new ArrayList<>();
    for (int generation = 0; generation <= 2 * Generations.MAX_COUNT; generation++) {
      for (boolean isTombstone : new boolean[] {false, true}) {
        write(harness, List.of(new Fields("key", generation, 1, isTombstone, 0, 0)), false);
        digests.add(harness.store.getDigest(0, Positions.END));
      }
    }
    assertThat(digests).doesNotHaveDuplicates();
  }

  /** The range of keys moves with the sequences, so that cleaning has silent keys to copy. */
  private static Fields drawFields(RandomGenerator random, int maxSequence) {
    int generation = random.nextInt(20) == 0 ? random.nextInt(1, 3) : 0;
    boolean isMarker = generation > 0 && random.nextBoolean();
    int meter = maxSequence + random.nextInt(40);
    return new Fields(
        "meter-" + meter,
        generation + meter % 60,
        isMarker ? Records.ABSENT : maxSequence - random.nextInt(2),
        isMarker || random.nextInt(5) == 0,
        random.nextInt(2),
        random.nextInt(3));
  }

  private WriteResult applyToModel(Fields record, boolean isClientWrite, long time) {
    Fields stored = model.get(record.key());
    if (stored != null && record.generation() < stored.generation()) {
      return WriteResult.STALE_GENERATION;
    }
    int order = stored == null ? 1 : Fields.ORDER_IGNORING_VALUES.compare(record, stored);
    int valueOrder = order == 0 ? Long.compare(getValueHash(record), getValueHash(stored)) : 0;
    int copyOrder =
        order != 0 || record.time() == stored.time()
            ? valueOrder
            : Long.compare(stored.time(), record.time());
    if (order > 0 || (copyOrder > 0 && !isClientWrite)) {
      model.put(record.key(), isClientWrite && record.time() == 0 ? record.withTime(time) : record);
    }
    if (isClientWrite
        && stored != null
        && record.generation() > stored.generation()
        && !record.isTombstone()
        && !stored.isTombstone()) {
      return WriteResult.RAISED;
    } else if (order != 0) {
      return order > 0 ? WriteResult.APPLIED : WriteResult.SUPERSEDED;
    }
    return valueOrder == 0 ? WriteResult.DUPLICATE : WriteResult.CONFLICT;
  }

  private static long getValueHash(Fields record) {
    return Records.getValueHash(record.encode(), 0);
  }

  private void assertContent(RecordStore store) {
    assertThat(store.getRecordCount()).isEqualTo(model.size());
    assertThat(IntStream.range(0, Partitions.COUNT).mapToLong(store::countReadings).sum())
        .isEqualTo(model.values().stream().filter(it -> !it.isTombstone()).count());
    store.visit(
        0,
        Positions.END,
        (buffer, offset, _) ->
            assertThat(buffer.slice(offset, Records.getSize(buffer, offset)))
                .isEqualTo(model.get(Version.decode(buffer, offset).key()).encode()));
    var other = new StoreHarness(2);
    model.values().forEach(record -> write(other, List.of(record.withTime(7)), false));
    assertThat(store.getDigest(0, Positions.END))
        .as("digest of the same versions with other receive times")
        .isEqualTo(other.store.getDigest(0, Positions.END));
  }

  /** Writes from a read-only direct buffer, and asserts that the store leaves it unchanged. */
  private static List<WriteResult> write(
      StoreHarness harness, List<Fields> records, boolean isClientWrite) {
    var sink = new ByteSink();
    records.forEach(record -> sink.put(record.encode()));
    ByteBuffer buffer = ByteBuffer.allocateDirect(sink.getSize()).put(sink.toBuffer()).flip();
    RecordBatch batch =
        new RecordBatch().wrapRecords(buffer.asReadOnlyBuffer().order(ByteOrder.LITTLE_ENDIAN));
    var results = new WriteResult[records.size()];
    harness.store.write(batch, isClientWrite, results);
    harness.commit();
    assertThat(buffer).isEqualTo(sink.toBuffer());
    return List.of(results);
  }
}
