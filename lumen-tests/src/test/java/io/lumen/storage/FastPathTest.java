package io.lumen.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Positions;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import io.lumen.simulation.BlockingScheduler;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The simulator's stores are on the heap, so this compares the native fast path with them. */
class FastPathTest {
  private static final int BATCH_COUNT = 150;
  private static final int KEY_COUNT = 3000;

  private final BlockingScheduler scheduler = new BlockingScheduler();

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

  @Test
  void listsAnOverwriteOfAPartitionThatAnEarlierListingSkipped() {
    try (RecordStore store = open("fast", StorageConfig.SMALL)) {
      write(store, createTimedBatch(1), false);
      store.startCommit();
      long afterCommit = store.getPendingCommit();
      assertThat(collectChanges(store, afterCommit).getCount()).isZero();

      write(store, createTimedBatch(2), false);
      ChangePage page = collectChanges(store, afterCommit);

      assertThat(page.getCount()).isOne();
      var record = new ByteSink();
      page.appendRecord(0, record);
      assertThat(Records.getSequence(record.getBuffer(), 0)).isEqualTo(2);
      assertThat(page.getRequiredCommit(0)).isEqualTo(store.getPendingCommit());
    }
  }

  @Test
  void listsTheVersionEntryOfEachEncoding() {
    try (RecordStore store = open("fast", StorageConfig.SMALL)) {
      Instant time = Instant.ofEpochMilli(scheduler.getUnixMillis());
      var records =
          new RecordList()
              .add(createTaggedKey(0), 1, new byte[9])
              .add(createTaggedKey(1), 0, 1, time, new byte[9])
              .add(createTaggedKey(2), 3, 1, new byte[9])
              .add(createTaggedKey(3), time.toEpochMilli(), 1, new byte[0])
              .add("k".repeat(256).getBytes(StandardCharsets.UTF_8), 1, new byte[9]);
      write(store, wrapDirect(records), false);
      ChangePage page = collectChanges(store, 0);

      assertThat(page.getCount()).isEqualTo(records.size());
      for (int index = 0; index < page.getCount(); index++) {
        var record = new ByteSink();
        var expectedEntry = new ByteSink();
        var entry = new ByteSink();
        page.appendRecord(index, record);
        Records.appendVersion(expectedEntry, record.getBuffer(), 0);
        page.appendVersion(index, entry);
        assertThat(entry.toArray()).isEqualTo(expectedEntry.toArray());
      }
    }
  }

  private static ChangePage collectChanges(RecordStore store, long afterCommit) {
    return store.collectChanges(0, Positions.END, afterCommit, Long.MAX_VALUE, 10, 1000);
  }

  @Test
  void showsTheHookBothVersionsIfItSeparatesTheirTimes() {
    List<String> calls = new ArrayList<>();
    try (RecordStore store = open("fast", StorageConfig.SMALL)) {
      store.setApplyHook(
          new ApplyHook() {
            @Override
            public boolean separatesTimes(long storedTime, long incomingTime) {
              return (storedTime > 100) != (incomingTime > 100);
            }

            @Override
            public void onApply(
                RecordBatch batch,
                int index,
                int receiveTime,
                long incomingTime,
                ByteBuffer stored,
                int storedOffset,
                WriteResult result,
                boolean isReplacing) {
              long storedTime = Records.getReceiveTime(stored, storedOffset);
              calls.add("%d %d %s %b".formatted(index, storedTime, result, isReplacing));
            }
          });
      write(store, createTimedBatch(90), false);

      write(store, createTimedBatch(95, 100, 101, 102, 99), false);
    }

    assertThat(calls).containsExactly("2 100 APPLIED true", "4 102 SUPERSEDED false");
  }

  /** Returns versions of one key whose sequences equal their receive times. */
  private static RecordBatch createTimedBatch(int... times) {
    var records = new RecordList();
    for (int time : times) {
      records.add(createTaggedKey(0), time, new byte[1]);
    }
    RecordBatch batch = wrapDirect(records);
    for (int index = 0; index < times.length; index++) {
      batch.getBuffer().putInt(batch.getOffset(index) + Records.RECEIVE_TIME_OFFSET, times[index]);
    }
    return batch;
  }

  @Test
  void overwriteKeepsAWritersTimeThatIsAheadOfTheClock() {
    try (RecordStore fast = open("fast", StorageConfig.SMALL);
        RecordStore general = open("general", StorageConfig.TINY)) {
      Instant time = Instant.ofEpochMilli(scheduler.getUnixMillis()).plusSeconds(50);
      for (int sequence = 1; sequence <= 2; sequence++) {
        RecordBatch batch =
            wrapDirect(new RecordList().add(createTaggedKey(0), 0, sequence, time, new byte[1]));
        write(fast, batch, true);
        write(general, batch, true);

        for (RecordStore store : List.of(fast, general)) {
          var found = new RecordList();
          store.lookUp(batch, (index, buffer, offset, _) -> found.set(index, buffer, offset));
          ByteBuffer stored = found.getBuffer();
          assertThat(Records.getReceiveTime(stored, 0)).isEqualTo(time.getEpochSecond());
          assertThat(Records.compareCopies(stored, 0, batch.getBuffer(), 0))
              .as("it arrived before its time")
              .isPositive();
        }
      }
    }
  }

  /**
   * A freed chunk starts with the offset of the next free one. For the 48-byte chunks here, offset
   * 528 equals the encoded lengths, so the freed chunk of record 12 still looks like that record.
   */
  @Test
  void doesNotOverwriteAChunkThatTheSameBatchFreed() {
    try (RecordStore store = open("fast", StorageConfig.SMALL)) {
      var inserts = new RecordList();
      for (int number = 0; number <= 12; number++) {
        inserts.add(createTaggedKey(number), 1, new byte[1]);
      }
      assertThat(inserts.getBuffer().getInt(0)).isEqualTo(11 * 48);
      write(store, wrapDirect(inserts), true);
      var updates = new RecordList();
      updates.add(createTaggedKey(11), 2, new byte[100]);
      updates.add(createTaggedKey(12), 2, new byte[100]);
      updates.add(createTaggedKey(12), 3, new byte[1]);
      RecordBatch batch = wrapDirect(updates);

      assertThat(write(store, batch, true)).containsOnly(WriteResult.APPLIED);

      ByteBuffer stored = lookUp(store, batch).getLast().order(ByteOrder.LITTLE_ENDIAN);
      assertThat(Records.getSequence(stored, 0)).isEqualTo(3);
    }
  }

  /** With the old commit number in its slot, a read would return the version before its fsync. */
  @Test
  void updatesTheSlotOfAnIndexThatTheSameBatchGrew() {
    try (RecordStore store = open("fast", StorageConfig.SMALL)) {
      var insert = new RecordList();
      insert.add(createTaggedKey(0), 1, new byte[1]);
      write(store, wrapDirect(insert), true);
      store.startCommit();
      var updates = new RecordList();
      for (int number = 4; number >= 0; number--) {
        updates.add(createTaggedKey(number), 2, new byte[1]);
      }
      RecordBatch batch = wrapDirect(updates);

      assertThat(write(store, batch, true)).containsOnly(WriteResult.APPLIED);

      List<Long> commits = new ArrayList<>();
      store.lookUp(batch, (index, buffer, offset, commit) -> commits.add(commit));
      assertThat(commits).hasSize(5).containsOnly(store.getPendingCommit());
    }
  }

  /** Each change of the value size fills about ten 2 MiB pages, and releases as many for reuse. */
  @Test
  void keepsEveryRecordWhilePagesArePromotedAndReused() {
    var random = new SplittableRandom(1);
    try (RecordStore store = open("fast", StorageConfig.DEFAULT)) {
      int sequence = 0;
      for (int valueBytes : new int[] {2000, 2000, 2500, 2500, 1500, 1500}) {
        sequence++;
        List<RecordBatch> batches = new ArrayList<>();
        for (int firstNumber = 0; firstNumber < 10_000; firstNumber += 1000) {
          var records = new RecordList();
          for (int number = firstNumber; number < firstNumber + 1000; number++) {
            byte[] value = new byte[valueBytes];
            random.nextBytes(value);
            records.add(createTaggedKey(number), sequence, value);
          }
          batches.add(wrapDirect(records));
          assertThat(write(store, batches.getLast(), true)).containsOnly(WriteResult.APPLIED);
          store.startCommit();
          scheduler.runUntil(() -> !store.isCommitInFlight());
        }
        batches.forEach(batch -> assertStored(store, batch));
      }
    }
  }

  private static void assertStored(RecordStore store, RecordBatch batch) {
    List<ByteBuffer> stored = lookUp(store, batch);
    for (int index = 0; index < batch.getCount(); index++) {
      int offset = batch.getOffset(index);
      assertThat(stored.get(index))
          .isEqualTo(batch.getBuffer().slice(offset, batch.getOffset(index + 1) - offset));
    }
  }

  /** Returns a key of 16 bytes. All of them are in one partition. */
  private static byte[] createTaggedKey(int number) {
    return "{tag}%011d".formatted(number).getBytes(StandardCharsets.UTF_8);
  }

  private RecordStore open(String name, StorageConfig config) {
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
    return wrapDirect(records);
  }

  /** Copies the records to an unaligned address, because the fast path skips a heap buffer. */
  private static RecordBatch wrapDirect(RecordList records) {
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
          found.add(
              buffer == null
                  ? ByteBuffer.allocate(0)
                  : TestRecords.Version.decode(buffer, offset).encoded());
        });
    return found;
  }
}
