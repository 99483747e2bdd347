package io.lumen.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.protocol.Positions;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import io.lumen.simulation.BlockingScheduler;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The simulator's stores are on the heap, so this compares the native fast path with them. */
class FastPathTest {
  private static final int BATCH_COUNT = 150;
  private static final int KEY_COUNT = 3000;

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void behavesLikeTheGeneralPath(long seed) {
    var random = new SplittableRandom(seed);
    try (RecordStore fast = open("fast", StorageConfig.SMALL);
        RecordStore general = open("general", StorageConfig.TINY)) {
      for (int round = 0; round < BATCH_COUNT; round++) {
        RecordBatch batch = createBatch(random, round);
        boolean refuseConflicts = random.nextBoolean();
        assertThat(write(fast, batch, refuseConflicts))
            .isEqualTo(write(general, batch, refuseConflicts));
        RecordBatch keys = createBatch(random, round);
        assertThat(lookUp(fast, keys)).isEqualTo(lookUp(general, keys));
        assertThat(fast.getDigest(0, Positions.END)).isEqualTo(general.getDigest(0, Positions.END));
      }
      assertThat(fast.getRecordBytes()).isEqualTo(general.getRecordBytes());
      assertThat(fast.getAppliedBytes()).isEqualTo(general.getAppliedBytes());
    }
  }

  private RecordStore open(String name, StorageConfig config) {
    var scheduler = new BlockingScheduler();
    return RecordStore.open(
        FileDisk.open(directory.resolve(name), scheduler),
        config,
        name,
        "rack",
        new SplittableRandom(0),
        scheduler);
  }

  /** Short keys and long keys of few partitions, so that indexes grow in the middle of a batch. */
  private static RecordBatch createBatch(SplittableRandom random, int round) {
    var records = new RecordList();
    for (int remaining = random.nextInt(1, 300); remaining > 0; remaining--) {
      int number = random.nextInt(KEY_COUNT);
      String key =
          number % 2 == 0 ? "" + number : "{" + number % 7 + "}" + "k".repeat(number % 23) + number;
      byte[] value = new byte[random.nextInt(10) == 0 ? random.nextInt(80) : 40];
      random.nextBytes(value);
      records.add(
          key.getBytes(StandardCharsets.UTF_8), Math.max(0, round - random.nextInt(30)), value);
    }
    ByteBuffer direct = ByteBuffer.allocateDirect(records.getByteCount() + 3);
    direct.put(3, records.getBuffer(), 0, records.getByteCount());
    return new RecordBatch()
        .wrapRecords(direct.slice(3, records.getByteCount()).order(ByteOrder.LITTLE_ENDIAN));
  }

  private static List<WriteResult> write(
      RecordStore store, RecordBatch batch, boolean refuseConflicts) {
    var results = new WriteResult[batch.getCount()];
    store.write(batch, refuseConflicts, results);
    return List.of(results);
  }

  private static List<ByteBuffer> lookUp(RecordStore store, RecordBatch keys) {
    List<ByteBuffer> found = new ArrayList<>();
    store.lookUp(
        keys,
        (index, buffer, offset, commit) -> {
          int size = buffer == null ? 0 : Records.getSize(buffer, offset);
          found.add(
              buffer == null
                  ? ByteBuffer.allocate(0)
                  : ByteBuffer.allocate(size).put(0, buffer, offset, size));
        });
    return found;
  }
}
