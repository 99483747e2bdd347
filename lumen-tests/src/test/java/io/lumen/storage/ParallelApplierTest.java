package io.lumen.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.network.WorkerThreads;
import io.lumen.protocol.Positions;
import io.lumen.protocol.RecordBatch;
import io.lumen.simulation.BlockingScheduler;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares a store that applies groups on real threads with one that applies single batches. */
class ParallelApplierTest {
  private static final int GROUP_COUNT = 80;
  private static final int KEY_COUNT = 20_000;
  private static final StorageConfig CONFIG = StorageConfig.SMALL.withCommitBufferBytes(8 << 20);

  private final BlockingScheduler scheduler = new BlockingScheduler();
  private final SplittableRandom random = new SplittableRandom(1);

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 7})
  void hasTheResultsTheTableAndTheLogOfOneThread(int workerCount) {
    try (RecordStore serial = openStore("serial", CONFIG, 0)) {
      try (RecordStore parallel = openStore("parallel", CONFIG, workerCount)) {
        for (int round = 0; round < GROUP_COUNT; round++) {
          List<BatchWrite> group = createGroup(round);
          // The first attempts may find no allocated segment.
          scheduler.runUntil(() -> parallel.tryWriteInParallel(group));
          group.forEach(write -> assertSameResults(write, serial));
          assertThat(parallel.getDigest(0, Positions.END))
              .isEqualTo(serial.getDigest(0, Positions.END));
          if (round % 2 == 1) {
            commit(parallel);
            commit(serial);
          }
        }
        assertThat(parallel.getAppliedBytes()).isEqualTo(serial.getAppliedBytes());
        assertThat(parallel.getLogStartPosition()).as("the log was cleaned").isPositive();
        assertThat(readVersions(parallel)).isEqualTo(readVersions(serial));
      }

      try (RecordStore replayed = openStore("parallel", CONFIG, 0)) {
        assertThat(replayed.getLossReason()).isNull();
        assertThat(readVersions(replayed)).isEqualTo(readVersions(serial));
      }
    }
  }

  /** With an older commit number, a read would return the version before its fsync. */
  @Test
  void marksEachRecordWithTheOpenCommit() {
    try (RecordStore store = openStore("parallel", CONFIG, 3)) {
      for (int sequence = 1; sequence <= 2; sequence++) {
        List<BatchWrite> group = createUniformGroup(sequence);
        scheduler.runUntil(() -> store.tryWriteInParallel(group));

        List<Long> commits = new ArrayList<>();
        store.visit(0, Positions.END, (_, _, commit) -> commits.add(commit));
        assertThat(commits).hasSize(4000).containsOnly(store.getDurableCommit() + 1);
        commit(store);
      }
    }
  }

  @Test
  void writesNothingIfTheGroupMightExceedTheMemoryLimit() {
    try (RecordStore store = openStore("parallel", CONFIG.withMemoryLimitBytes(512 << 10), 3)) {
      assertThat(store.tryWriteInParallel(createUniformGroup(1))).isFalse();

      assertThat(store.getRecordCount()).isZero();
    }
  }

  private static void assertSameResults(BatchWrite write, RecordStore serial) {
    var results = new WriteResult[write.getBatch().getCount()];
    int rejectedCount = serial.write(write.getBatch(), true, results);
    assertThat(Arrays.copyOf(write.getResults(), results.length)).isEqualTo(results);
    assertThat(write.getRejectedCount()).isEqualTo(rejectedCount);
  }

  /** Leaves out the receive times, which the two stores take at different moments. */
  private static List<String> readVersions(RecordStore store) {
    List<String> versions = new ArrayList<>();
    store.visit(
        0,
        Positions.END,
        (buffer, offset, _) -> {
          var record = new RecordList();
          record.addVersion(buffer, offset);
          versions.add(
              "%s %s %d"
                  .formatted(
                      new String(record.getKey(0), UTF_8),
                      record.getVersion(0),
                      Arrays.hashCode(record.getValue(0))));
        });
    return versions.stream().sorted().toList();
  }

  private void commit(RecordStore store) {
    store.startCommit();
    scheduler.runUntil(() -> !store.isCommitInFlight());
  }

  private RecordStore openStore(String name, StorageConfig config, int workerCount) {
    FileDisk disk = FileDisk.open(directory.resolve(name), scheduler);
    RecordStore store =
        RecordStore.open(
            disk,
            config,
            name,
            "rack",
            new SplittableRandom(0),
            scheduler,
            new WorkerThreads(workerCount));
    store.setListener(
        new StorageListener() {
          @Override
          public void onDurable(long commit) {}

          @Override
          public void onFailure(Throwable cause) {
            throw new AssertionError(cause);
          }
        });
    return store;
  }

  private List<BatchWrite> createUniformGroup(int sequence) {
    List<BatchWrite> group = new ArrayList<>();
    for (int firstNumber = 0; firstNumber < 4000; firstNumber += 1000) {
      var records = new RecordList();
      for (int number = firstNumber; number < firstNumber + 1000; number++) {
        records.add(("key-" + number).getBytes(UTF_8), sequence, new byte[100]);
      }
      group.add(createWrite(records));
    }
    return group;
  }

  /** Mixes overwrites with hot keys, duplicates, conflicts, late writes, deletes and new sizes. */
  private List<BatchWrite> createGroup(int round) {
    List<BatchWrite> group = new ArrayList<>();
    for (int batchIndex = 0; batchIndex < 8; batchIndex++) {
      var records = new RecordList();
      for (int count = random.nextInt(300, RecordBatch.MAX_RECORDS + 1); count > 0; count--) {
        byte[] key =
            ("key-" + random.nextInt(random.nextInt(5) == 0 ? 30 : KEY_COUNT)).getBytes(UTF_8);
        long sequence = 100L * round + 10L * batchIndex + random.nextInt(20);
        int kind = random.nextInt(5000);
        if (kind < 10) {
          records.addDeletion(key, sequence);
        } else {
          byte[] value = new byte[kind == 10 ? 60_000 : kind < 100 ? random.nextInt(1, 300) : 40];
          value[0] = (byte) random.nextInt(2);
          records.add(key, sequence, value);
        }
      }
      group.add(createWrite(records));
    }
    return group;
  }

  private static BatchWrite createWrite(RecordList records) {
    var write = new BatchWrite();
    write.getBatch().wrapPrefix(records.getBuffer(), 0, records.getByteCount(), 0);
    return write;
  }
}
