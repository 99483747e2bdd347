package io.lumen.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.lumen.protocol.Limits;
import io.lumen.protocol.Outcome;
import io.lumen.routing.ReadResult;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class BatchSplitterTest {
  private static final Outcome[] OUTCOMES = Arrays.copyOf(Outcome.values(), 6);
  private static final int FAILURE_INTERVAL = 7;

  /** Answers the parts in a random order. A key encodes its index in the batch. */
  private static final class FakeRouter {
    final List<Runnable> tasks = new ArrayList<>();
    final List<Runnable> timeoutTasks = new ArrayList<>();
    int batchCount = 1;
    final List<Integer> firstIndexes = new ArrayList<>();
    final BatchSplitter splitter =
        new BatchSplitter(
            tasks::add,
            timeoutTasks::add,
            records -> startPart(records, this::writePart),
            keys -> startPart(keys, this::readPart));
    byte[] value = new byte[1];
    int inFlightCount;
    int firstRefusedIndex = Integer.MAX_VALUE;

    private <T> CompletableFuture<T> startPart(RecordList part, Function<RecordList, T> operation) {
      assertThat(part.size()).isLessThanOrEqualTo(Limits.MAX_REQUEST_RECORDS);
      assertThat(part.getByteCount()).isLessThanOrEqualTo(BatchSplitter.MAX_PART_BYTES);
      assertThat(++inFlightCount)
          .isLessThanOrEqualTo(batchCount * BatchSplitter.MAX_PARTS_IN_FLIGHT);
      firstIndexes.add(part.size() == 0 ? 0 : decodeKey(part.getKey(0)));
      return CompletableFuture.supplyAsync(
          () -> {
            inFlightCount--;
            return operation.apply(part);
          },
          tasks::add);
    }

    private Outcome[] writePart(RecordList records) {
      if (decodeKey(records.getKey(0)) >= firstRefusedIndex) {
        throw new IllegalArgumentException("the clock was set back");
      }
      return IntStream.range(0, records.size())
          .mapToObj(index -> selectOutcome(decodeKey(records.getKey(index))))
          .toArray(Outcome[]::new);
    }

    private ReadResult readPart(RecordList keys) {
      var result = new ReadResult(RecordList.createPooled(keys.size(), 0), new HashMap<>());
      var tooLarge = new LumenException(Outcome.OVERLOADED);
      var unavailable = new LumenException(Outcome.UNAVAILABLE);
      for (int index = 0; index < keys.size(); index++) {
        byte[] key = keys.getKey(index);
        boolean isTooLarge = result.records().getByteCount() > ReadResult.MAX_BYTES;
        if (isTooLarge || decodeKey(key) % FAILURE_INTERVAL == 0) {
          result.records().addKey(key);
          result.failures().put(index, isTooLarge ? tooLarge : unavailable);
        } else {
          result.records().add(key, decodeKey(key), value);
        }
      }
      return result;
    }

    <T> T runTasks(CompletableFuture<T> future, long seed) {
      var random = new SplittableRandom(seed);
      while (!tasks.isEmpty()) {
        tasks.remove(random.nextInt(tasks.size())).run();
      }
      assertThat(future).isDone();
      return future.join();
    }
  }

  @Test
  void aPartThatTheRouterRefusesHidesNoOutcomeOfAnother() {
    var records = new RecordList();
    IntStream.rangeClosed(0, Limits.MAX_REQUEST_RECORDS)
        .forEach(index -> records.add(encodeKey(index), 1, new byte[1]));
    var router = new FakeRouter();
    router.firstRefusedIndex = 1;

    Outcome[] outcomes = router.runTasks(router.splitter.writeRecords(records, null), 1);

    assertThat(outcomes).startsWith(selectOutcome(0)).endsWith(Outcome.UNAVAILABLE);
  }

  @Property(seed = "1", tries = 20)
  void keepsEachOutcomeAtItsIndex(@ForAll @IntRange(max = 70_000) int count, @ForAll long seed) {
    var random = new SplittableRandom(seed);
    var records = new RecordList();
    for (int index = 0; index < count; index++) {
      boolean isLarge = random.nextInt(count) < 150;
      records.add(encodeKey(index), 1, new byte[isLarge ? Limits.MAX_VALUE_BYTES : 1]);
    }
    var router = new FakeRouter();

    Outcome[] outcomes = router.runTasks(router.splitter.writeRecords(records, null), seed);

    assertThat(List.of(outcomes))
        .isEqualTo(IntStream.range(0, count).mapToObj(BatchSplitterTest::selectOutcome).toList());
    assertThat(router.firstIndexes).isSorted();
  }

  @Property(seed = "1", tries = 20)
  void keepsEachReadingAndFailureAtItsIndex(
      @ForAll @IntRange(max = 70_000) int count, @ForAll long seed) {
    assertReadsEveryKey(new FakeRouter(), count, seed);
  }

  private static RecordList createWrites(IntStream keyIndexes) {
    var records = new RecordList();
    keyIndexes.forEach(index -> records.add(encodeKey(index), 1, new byte[1]));
    return records;
  }

  /** The third write shares a key only with the second, which shares one with the batch. */
  @Property(seed = "1", tries = 10)
  void aWriteStartsAfterTheUnstartedPartsWithItsKeys(@ForAll boolean isExpired, @ForAll long seed) {
    var router = new FakeRouter();
    BatchSplitter splitter = router.splitter;
    var batch = splitter.writeRecords(createWrites(IntStream.range(0, 70_000)), null);
    RecordList secondRecords = createWrites(IntStream.of(66_000, 90_000));
    RecordList thirdRecords = createWrites(IntStream.of(90_000));
    assertThat(splitter.canWriteDirectly(createWrites(IntStream.of(0, 90_000)))).isTrue();
    assertThat(splitter.canWriteDirectly(secondRecords)).isFalse();
    var second = splitter.writeRecords(secondRecords, null);
    if (isExpired) {
      router.timeoutTasks.forEach(Runnable::run);
    }
    assertThat(splitter.canWriteDirectly(thirdRecords)).isFalse();
    var third = splitter.writeRecords(thirdRecords, null);

    router.runTasks(CompletableFuture.allOf(batch, second, third), seed);

    assertThat(router.firstIndexes).isSorted().hasSize(isExpired ? 8 : 9);
    assertThat(second.join()).containsOnly(isExpired ? Outcome.OVERLOADED : Outcome.SAVED);
    assertThat(splitter.canWriteDirectly(secondRecords)).isTrue();
  }

  /** Each write begins with a key of the last part of the one before it. */
  @Property(seed = "1", tries = 40)
  void indexedBatchesKeepTheOrderOfSharedKeys(
      @ForAll @IntRange(min = 1, max = 7) int indexedMask, @ForAll long seed) {
    var router = new FakeRouter();
    router.batchCount = 3;
    var writes = new CompletableFuture<?>[router.batchCount];
    for (int call = 0; call < writes.length; call++) {
      RecordList records =
          createWrites(
              IntStream.range(call * 99_000, call * 99_000 + BatchKeyIndex.MIN_RECORD_COUNT));
      BatchKeyIndex keyIndex =
          (indexedMask & 1 << call) == 0 ? null : BatchKeyIndex.createIfLarge(records);
      writes[call] = router.splitter.writeRecords(records, keyIndex);
    }
    RecordList sharedKey = createWrites(IntStream.of(150_000));
    assertThat(router.splitter.canWriteDirectly(createWrites(IntStream.of(0, 300_000)))).isTrue();
    assertThat(router.splitter.canWriteDirectly(sharedKey)).isFalse();

    router.runTasks(CompletableFuture.allOf(writes), seed);

    assertThat(router.firstIndexes).isSorted().hasSize(30);
    assertThat(router.splitter.canWriteDirectly(sharedKey)).isTrue();
  }

  @Test
  void theFirstPartWithARepeatedKeyWaitsForAnEarlierBatch() {
    var router = new FakeRouter();
    router.batchCount = 2;
    RecordList repeated =
        createWrites(IntStream.generate(() -> 89_000).limit(BatchKeyIndex.MIN_RECORD_COUNT));
    var first = router.splitter.writeRecords(createWrites(IntStream.range(0, 90_000)), null);
    var second = router.splitter.writeRecords(repeated, BatchKeyIndex.createIfLarge(repeated));

    router.runTasks(CompletableFuture.allOf(first, second), 1);

    assertThat(router.firstIndexes).isSorted().hasSize(19);
  }

  @Test
  void aWriteDuringALargeBatchAllocatesNothingForEachOfItsRecords() {
    var router = new FakeRouter();
    RecordList records = createWrites(IntStream.range(0, 1_000_000));
    var batch = router.splitter.writeRecords(records, BatchKeyIndex.createIfLarge(records));
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long initialBytes = threads.getCurrentThreadAllocatedBytes();

    boolean canWrite = router.splitter.canWriteDirectly(createWrites(IntStream.of(records.size())));

    assertThat(threads.getCurrentThreadAllocatedBytes() - initialBytes).isLessThan(records.size());
    assertThat(canWrite).isTrue();
    assertThat(batch).isNotDone();
  }

  @Test
  void writesOnlyTheSelectedIndexes() {
    var router = new FakeRouter();
    RecordList records = createWrites(IntStream.range(0, 70_000));
    int[] indexes = IntStream.range(0, 14_000).map(index -> 5 * index).toArray();

    var future = router.splitter.writeRecords(records, null, indexes);

    assertThat(List.of(router.runTasks(future, 1)))
        .isEqualTo(IntStream.of(indexes).mapToObj(BatchSplitterTest::selectOutcome).toList());
  }

  @Test
  void readsTheKeysThatExceededTheResultLimitAgain() {
    var router = new FakeRouter();
    router.value = new byte[Limits.MAX_VALUE_BYTES];

    assertReadsEveryKey(router, 3 * ReadResult.MAX_BYTES / Limits.MAX_VALUE_BYTES, 1);
  }

  private static void assertReadsEveryKey(FakeRouter router, int count, long seed) {
    var keys = new RecordList();
    IntStream.range(0, count).forEach(index -> keys.addKey(encodeKey(index)));

    ReadResult result = router.runTasks(router.splitter.readKeys(keys), seed);

    assertThat(result.records().size()).isEqualTo(count);
    for (int index = 0; index < count; index++) {
      boolean isFailure = index % FAILURE_INTERVAL == 0;
      assertThat(decodeKey(result.records().getKey(index))).isEqualTo(index);
      assertThat(result.failures().containsKey(index)).isEqualTo(isFailure);
      assertThat(result.records().getSequence(index)).isEqualTo(isFailure ? -1 : index);
    }
  }

  private static Outcome selectOutcome(int index) {
    return OUTCOMES[index % OUTCOMES.length];
  }

  private static byte[] encodeKey(int index) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(index).array();
  }

  private static int decodeKey(byte[] key) {
    return ByteBuffer.wrap(key).getInt();
  }
}
