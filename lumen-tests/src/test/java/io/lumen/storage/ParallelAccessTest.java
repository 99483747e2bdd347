package io.lumen.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.network.WorkerThreads;
import io.lumen.protocol.ConflictRule;
import io.lumen.protocol.Positions;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import io.lumen.simulation.BlockingScheduler;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares a store that runs groups on real threads with one that applies single batches. */
class ParallelAccessTest {
  private static final int PHASE_COUNT = 80;
  private static final int KEY_COUNT = 20_000;
  private static final StorageConfig CONFIG = StorageConfig.SMALL.withCommitBufferBytes(8 << 20);

  private final BlockingScheduler scheduler = new BlockingScheduler();
  private final SplittableRandom random = new SplittableRandom(1);

  private final WorkerThreads workers = new WorkerThreads(8);

  @TempDir Path directory;

  /** One group: its writes, and then a lookup of the keys of the first. */
  private static final class Group {
    final List<RecordBatch> writes = new ArrayList<>();
    final List<List<WriteResult>> results = new ArrayList<>();
    final List<List<Integer>> fingerprints = new ArrayList<>();
    final List<String> foundVersions = new ArrayList<>();

    Group(List<RecordList> lists) {
      ByteBuffer buffer =
          ByteBuffer.allocateDirect(lists.stream().mapToInt(it -> it.getByteCount() + 32).sum())
              .order(ByteOrder.LITTLE_ENDIAN);
      int offset = 32;
      for (RecordList list : lists) {
        buffer.put(offset, list.getBuffer(), 0, list.getByteCount());
        writes.add(new RecordBatch());
        offset = 32 + writes.getLast().wrapPrefix(buffer, offset, offset + list.getByteCount(), 0);
      }
    }

    void runOn(RecordGroup target, Runnable ticketStep) {
      List<Integer> starts = writes.stream().map(target::tryAddWrite).toList();
      assertThat(starts).doesNotContain(RecordGroup.REFUSED);
      int keyCount = writes.getFirst().getCount();
      int keyStart = target.tryAddLookup(writes.getFirst());
      ticketStep.run();
      target.runOperations();
      var batch = new RecordBatch();
      for (int index = 0; index < writes.size(); index++) {
        var batchResults = new WriteResult[writes.get(index).getCount()];
        target.selectWrite(starts.get(index), batchResults.length, batch, batchResults);
        results.add(List.of(batchResults));
        fingerprints.add(listSupersedingFingerprints(batch, batchResults));
      }
      assertThat(target.selectLookup(keyStart, keyCount, batch)).isTrue();
      target.visitLookup(
          keyStart, keyCount, (_, buffer, offset, _) -> foundVersions.add(format(buffer, offset)));
      target.clear();
    }

    static List<Integer> listSupersedingFingerprints(RecordBatch batch, WriteResult[] results) {
      return IntStream.range(0, results.length)
          .filter(index -> results[index] == WriteResult.SUPERSEDED)
          .mapToObj(batch::getSupersedingFingerprint)
          .toList();
    }

    void assertSameResultsOn(RecordStore serial) {
      for (int index = 0; index < writes.size(); index++) {
        var expected = new WriteResult[writes.get(index).getCount()];
        serial.write(writes.get(index), true, expected);
        assertThat(results.get(index)).isEqualTo(List.of(expected));
        assertThat(fingerprints.get(index))
            .isEqualTo(listSupersedingFingerprints(writes.get(index), expected))
            .doesNotContain(0);
      }
      List<String> expected = new ArrayList<>();
      serial.lookUp(
          writes.getFirst(), (_, buffer, offset, _) -> expected.add(format(buffer, offset)));
      assertThat(foundVersions).isEqualTo(expected);
    }
  }

  /** Counts the overwrites, without a lock of its own. */
  private static final class CountingHook implements ApplyHook {
    int copyCount;
    long callCount;
    long loggedCount;

    @Override
    public boolean separatesTimes(long storedTime, long incomingTime) {
      return true;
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
      callCount++;
    }

    @Override
    public int getCopyCount() {
      return copyCount;
    }

    @Override
    public void onBatchLogged() {
      loggedCount = callCount;
    }
  }

  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "4, false", "4, true", "8, false"})
  void hasTheResultsTheTableAndTheLogOfOneThread(int threadCount, boolean hasHook) {
    var serialHook = new CountingHook();
    var parallelHook = new CountingHook();
    try (RecordStore serial = openStore("serial", CONFIG)) {
      try (RecordStore parallel = openStore("parallel", CONFIG)) {
        serial.setApplyHook(hasHook ? serialHook : null);
        parallel.setApplyHook(hasHook ? parallelHook : null);
        for (int phase = 0; phase < PHASE_COUNT; phase++) {
          runPhase(parallel, threadCount, createGroups(phase))
              .forEach(group -> group.assertSameResultsOn(serial));
          assertThat(parallel.getDigest(0, Positions.END))
              .isEqualTo(serial.getDigest(0, Positions.END));
          assertThat(parallelHook.loggedCount).isEqualTo(serialHook.loggedCount);
          if (phase % 2 == 1) {
            commit(parallel);
            commit(serial);
          }
        }
        assertThat(parallel.getAppliedBytes()).isEqualTo(serial.getAppliedBytes());
        assertThat(parallel.getRecordCount()).isEqualTo(serial.getRecordCount());
        assertThat(parallel.getRecordBytes()).isEqualTo(serial.getRecordBytes());
        assertThat(parallel.getLiveMemoryBytes()).isEqualTo(serial.getLiveMemoryBytes());
        assertThat(parallel.getLastDeleteCommit()).isPositive();
        assertThat(parallel.getLogStartPosition()).as("the log was cleaned").isPositive();
        assertThat(readVersions(parallel)).isEqualTo(readVersions(serial));
      }

      try (RecordStore replayed = openStore("parallel", CONFIG)) {
        assertThat(replayed.getLossReason()).isNull();
        assertThat(readVersions(replayed)).isEqualTo(readVersions(serial));
      }
    }
  }

  /** A fetch reply, which counts the bytes that were stored. */
  private static final class Reply implements ParallelCopier.Input {
    final ByteBuffer records;
    int endOffset;
    long loggedBytes;

    Reply(RecordList list) {
      records = list.getBuffer().slice(0, list.getByteCount()).order(ByteOrder.LITTLE_ENDIAN);
    }

    @Override
    public ByteBuffer getRecords() {
      return records;
    }

    @Override
    public void onStored(RecordBatch part, WriteResult[] results, int partLoggedBytes) {
      endOffset += part.getByteCount();
      loggedBytes += partLoggedBytes;
    }
  }

  /** The first rule is independent of the order. With the second, the log must have the table's. */
  @ParameterizedTest
  @EnumSource(names = {"EARLIER_RECEIVE_TIME", "PREFER_INCOMING"})
  void copierHasTheTableOfOneThreadAndItsLogReplaysIt(ConflictRule rule) {
    List<String> versions;
    try (RecordStore serial = openStore("serial", CONFIG);
        RecordStore parallel = openStore("parallel", CONFIG)) {
      for (int phase = 0; phase < PHASE_COUNT / 2; phase++) {
        List<Reply> replies = createReplies(1 + phase / 2);
        scheduler.runUntil(
            () ->
                parallel.admitOverwrites(1 << 20, Admission.Purpose.COPY)
                    == Admission.Verdict.ADMITTED);
        long appliedBytes = parallel.getAppliedBytes();
        parallel.getParallelCopier().writeCopies(replies, Admission.Purpose.COPY, rule);

        assertThat(replies).allMatch(it -> it.endOffset == it.records.limit());
        assertThat(replies.stream().mapToLong(it -> it.loggedBytes).sum())
            .isEqualTo(parallel.getAppliedBytes() - appliedBytes);
        for (Reply reply : replies) {
          var batch = new RecordBatch().wrapRecords(reply.records);
          serial.write(batch, false, new WriteResult[batch.getCount()]);
        }
        commit(parallel);
        commit(serial);
      }
      versions = readVersions(parallel);
      assertThat(parallel.getRecordCount()).isEqualTo(serial.getRecordCount());
      if (rule == ConflictRule.EARLIER_RECEIVE_TIME) {
        assertThat(versions).isEqualTo(readVersions(serial));
        assertThat(parallel.getDigest(0, Positions.END))
            .isEqualTo(serial.getDigest(0, Positions.END));
      }
    }

    try (RecordStore replayed = openStore("parallel", CONFIG)) {
      assertThat(readVersions(replayed)).isEqualTo(versions);
    }
  }

  @Test
  void copierLeavesRecordsThatMightNotFitOrThatAHookMustSee() {
    try (RecordStore small = openStore("small", CONFIG.withMemoryLimitBytes(512 << 10));
        RecordStore hooked = openStore("hooked", CONFIG)) {
      hooked.setApplyHook(new CountingHook());
      for (RecordStore store : List.of(small, hooked)) {
        store
            .getParallelCopier()
            .writeCopies(createReplies(1), Admission.Purpose.COPY, ConflictRule.PREFER_STORED);

        assertThat(store.getRecordCount()).isZero();
      }
    }
  }

  /** All replies have runs of the same four partitions, and some of the same keys. */
  private List<Reply> createReplies(int sequence) {
    List<Reply> replies = new ArrayList<>();
    while (replies.size() < 12) {
      var records = new RecordList();
      for (int index = 0; index < 400; index++) {
        String key = "{%d}%d".formatted(index / 100, random.nextInt(KEY_COUNT / 4));
        records.add(key.getBytes(UTF_8), sequence, new byte[random.nextInt(150)]);
      }
      replies.add(new Reply(records));
    }
    return replies;
  }

  /** With an older commit number, a read would return the version before its fsync. */
  @Test
  void marksEachRecordWithTheOpenCommit() {
    try (RecordStore store = openStore("parallel", CONFIG)) {
      for (int sequence = 1; sequence <= 2; sequence++) {
        runPhase(store, 4, createUniformGroups(sequence));

        List<Long> commits = new ArrayList<>();
        store.visit(0, Positions.END, (_, _, commit) -> commits.add(commit));
        assertThat(commits).hasSize(4000).containsOnly(store.getDurableCommit() + 1);
        commit(store);
      }
    }
  }

  /** A frame that is read after a pause may have been sent during it, after a cut-off's time. */
  @Test
  void stampsAGroupWithTheClockAfterItsLastFrame() {
    var clockMillis = new AtomicLong(1_800_000_000_000L);
    scheduler.setUnixClock(clockMillis::get);
    try (RecordStore store = openStore("parallel", CONFIG)) {
      ParallelAccess access = store.getParallelAccess();
      access.startPhase(1, Long.MAX_VALUE, Long.MAX_VALUE);
      access.releaseShards();
      RecordGroup target = access.getGroup(0);
      for (Group group : createUniformGroups(1).subList(0, 2)) {
        group.runOn(
            target,
            () -> {
              clockMillis.addAndGet(2000);
              target.takeTicket();
              clockMillis.addAndGet(1000);
            });
      }
      access.finishPhase();
      assertThat(readReceiveTimes(store)).containsOnly(1_800_000_002L, 1_800_000_005L);
      commit(store);
    }

    try (RecordStore replayed = openStore("parallel", CONFIG)) {
      assertThat(readReceiveTimes(replayed)).containsOnly(1_800_000_002L, 1_800_000_005L);
    }
  }

  private static Set<Long> readReceiveTimes(RecordStore store) {
    Set<Long> times = new TreeSet<>();
    store.visit(
        0, Positions.END, (buffer, offset, _) -> times.add(Records.getReceiveTime(buffer, offset)));
    return times;
  }

  @Test
  void refusesAWriteThatMightExceedTheMemoryLimit() {
    try (RecordStore store = openStore("parallel", CONFIG.withMemoryLimitBytes(512 << 10))) {
      ParallelAccess access = store.getParallelAccess();
      access.startPhase(1, Long.MAX_VALUE, Long.MAX_VALUE);

      assertThat(
              access.getGroup(0).tryAddWrite(createUniformGroups(1).getFirst().writes.getFirst()))
          .isEqualTo(RecordGroup.REFUSED);
    }
  }

  /** A quarter of the commit buffer holds 2 copies of 1,000 records of 1,000 bytes. */
  @ParameterizedTest(name = "storedValueBytes={0}")
  @CsvSource({"10, 0", "110, 4", "1000, 1", "60000, 0"})
  void refusesAWriteThatMightDisplaceTooManyBytes(int storedValueBytes, long expectedCount) {
    try (RecordStore store = openStore("parallel", CONFIG)) {
      var stored = TestRecords.createReadings(0, 1, 1, storedValueBytes);
      store.write(TestRecords.createBatch(stored), true, new WriteResult[1]);
      var hook = new CountingHook();
      hook.copyCount = 2;
      store.setApplyHook(hook);
      ParallelAccess access = store.getParallelAccess();
      access.startPhase(4, Long.MAX_VALUE, Long.MAX_VALUE);
      List<Group> groups = createUniformGroups(1);

      long admittedCount =
          IntStream.range(0, 4)
              .map(index -> access.getGroup(index).tryAddWrite(groups.get(index).writes.getFirst()))
              .filter(start -> start != RecordGroup.REFUSED)
              .count();

      assertThat(admittedCount).isEqualTo(expectedCount);
    }
  }

  /** Returns the groups in the order of their tickets. */
  private List<Group> runPhase(RecordStore store, int threadCount, List<Group> groups) {
    scheduler.runUntil(
        () ->
            store.admitOverwrites(CONFIG.commitBufferBytes() / 8, Admission.Purpose.WRITE)
                == Admission.Verdict.ADMITTED);
    ParallelAccess access = store.getParallelAccess();
    access.startPhase(threadCount, Long.MAX_VALUE, Long.MAX_VALUE);
    Queue<Group> pending = new ConcurrentLinkedQueue<>(groups);
    List<Group> ordered = new ArrayList<>();
    WorkerThreads.Job job =
        workers.startTasks(
            threadCount,
            threadCount,
            index -> {
              RecordGroup target = access.getGroup(index);
              for (Group next; (next = pending.poll()) != null; ) {
                Group group = next;
                group.runOn(
                    target,
                    () -> {
                      synchronized (ordered) {
                        target.takeTicket();
                        ordered.add(group);
                      }
                    });
              }
            });
    access.releaseShards();
    job.join();
    access.finishPhase();
    return ordered;
  }

  private static String format(ByteBuffer buffer, int offset) {
    var record = new RecordList();
    record.addVersion(buffer, offset);
    return "%s %s %d"
        .formatted(
            new String(record.getKey(0), UTF_8),
            record.getVersion(0),
            Arrays.hashCode(record.getValue(0)));
  }

  /** Leaves out the receive times, which the two stores take at different moments. */
  private static List<String> readVersions(RecordStore store) {
    List<String> versions = new ArrayList<>();
    store.visit(0, Positions.END, (buffer, offset, _) -> versions.add(format(buffer, offset)));
    return versions.stream().sorted().toList();
  }

  private void commit(RecordStore store) {
    store.startCommit();
    scheduler.runUntil(() -> !store.isCommitInFlight());
  }

  private RecordStore openStore(String name, StorageConfig config) {
    FileDisk disk = FileDisk.open(directory.resolve(name), scheduler);
    RecordStore store =
        RecordStore.open(disk, config, name, "rack", new SplittableRandom(0), scheduler, workers);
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

  private List<Group> createUniformGroups(int sequence) {
    List<Group> groups = new ArrayList<>();
    for (int firstNumber = 0; firstNumber < 4000; firstNumber += 1000) {
      var records = new RecordList();
      for (int number = firstNumber; number < firstNumber + 1000; number++) {
        records.add(("key-" + number).getBytes(UTF_8), sequence, new byte[100]);
      }
      groups.add(new Group(List.of(records)));
    }
    return groups;
  }

  /** Mixes overwrites with hot keys, duplicates, conflicts, late writes, deletes and new sizes. */
  private List<Group> createGroups(int phase) {
    List<Group> groups = new ArrayList<>();
    List<RecordList> lists = new ArrayList<>();
    for (int batchIndex = 0; batchIndex < 10; batchIndex++) {
      var records = new RecordList();
      for (int count = random.nextInt(1, RecordBatch.MAX_RECORDS + 1); count > 0; count--) {
        byte[] key =
            ("key-" + random.nextInt(random.nextInt(5) == 0 ? 30 : KEY_COUNT)).getBytes(UTF_8);
        long sequence = 100L * phase + 10L * batchIndex + random.nextInt(20);
        int kind = random.nextInt(5000);
        if (kind < 10) {
          records.addDeletion(key, sequence);
        } else {
          byte[] value = new byte[kind == 10 ? 60_000 : kind < 100 ? random.nextInt(1, 300) : 40];
          value[0] = (byte) random.nextInt(2);
          records.add(key, sequence, value);
        }
      }
      lists.add(records);
      if (lists.size() == 3 || batchIndex == 9 || random.nextBoolean()) {
        groups.add(new Group(lists));
        lists.clear();
      }
    }
    return groups;
  }
}
