package io.lumen.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.network.WorkerThreads;
import io.lumen.protocol.KeyedHash;
import io.lumen.protocol.Positions;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import io.lumen.simulation.BlockingScheduler;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ParallelScannerTest {
  private static final int BATCH_SIZE = 1000;

  private final BlockingScheduler scheduler = new BlockingScheduler();
  private final SplittableRandom random = new SplittableRandom(1);
  @TempDir Path directory;

  @Test
  void parallelScansHaveTheResultsOfAPlainVisit() {
    try (RecordStore store =
        RecordStore.open(
            FileDisk.open(directory, scheduler),
            StorageConfig.SMALL.withCommitBufferBytes(8 << 20),
            "node",
            "rack",
            random,
            scheduler,
            new WorkerThreads(7))) {
      for (int firstNumber = 0; firstNumber < 20_000; firstNumber += BATCH_SIZE) {
        writeRecords(store, firstNumber);
      }
      KeyedHash hash = KeyedHash.create(random);
      long[] bounds = new long[Positions.FANOUT + 1];
      Arrays.setAll(bounds, index -> Positions.getChildStart(0, Positions.END, index));
      long[] expectedDigests = new long[Positions.FANOUT];
      long[] expectedTombstoneDigests = new long[Positions.FANOUT];
      for (int index : IntStream.range(0, Positions.FANOUT).toArray()) {
        store.visit(
            bounds[index],
            bounds[index + 1],
            (buffer, offset, _) -> {
              long digest = hash.hashRecord(buffer, offset);
              expectedDigests[index] ^= digest;
              expectedTombstoneDigests[index] ^= Records.isTombstone(buffer, offset) ? digest : 0;
            });
      }

      long[] tombstoneDigests = new long[Positions.FANOUT];
      int[] partIndex = {0};
      store.visitSilent(
          bounds,
          store.getRecordCount(),
          -1,
          (buffer, offset, _) -> tombstoneDigests[partIndex[0]] ^= hash.hashRecord(buffer, offset),
          index -> partIndex[0]++ == index);

      assertThat(tombstoneDigests).isEqualTo(expectedTombstoneDigests).doesNotContain(0);
      assertThat(store.computeKeyedDigests(0, Positions.END, hash)).isEqualTo(expectedDigests);
    }
  }

  private void writeRecords(RecordStore store, int firstNumber) {
    var records = new RecordList();
    for (int number = firstNumber; number < firstNumber + BATCH_SIZE; number++) {
      byte[] key = ((number % 4 == 0 ? "{tag}" : "key-") + number).getBytes(UTF_8);
      long generation = number % 3 == 0 ? 1000 : 0;
      if (number % 7 == 0) {
        records.addDeletion(key, generation, 1);
      } else {
        records.add(key, generation, 1, new byte[random.nextInt(300)]);
      }
    }
    RecordBatch batch =
        new RecordBatch()
            .wrapRecords(
                records
                    .getBuffer()
                    .slice(0, records.getByteCount())
                    .order(ByteOrder.LITTLE_ENDIAN));
    assertThat(store.write(batch, true, new WriteResult[BATCH_SIZE])).isZero();
  }
}
