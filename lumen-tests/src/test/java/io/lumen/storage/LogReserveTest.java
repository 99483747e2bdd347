package io.lumen.storage;

import static io.lumen.storage.StoreHarness.MILLISECOND_NANOS;
import static io.lumen.storage.StoreHarness.SECOND_NANOS;
import static io.lumen.storage.TestRecords.createReadings;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.storage.Admission.Purpose;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The invariant of {@link SegmentPool}: whatever the sizes of the segments and commits, admitted
 * writes leave the space in which cleaning frees each segment in turn, even if all are live.
 */
class LogReserveTest {
  private static final int KIB = 1 << 10;
  private static final int VALUE_BYTES = 1000;
  private static final int HOT_KEY_COUNT = 8;

  /** The segments double at 768, 1,536 and 3,072 KiB of records. The commit buffer has 64 KiB. */
  static Stream<Arguments> createSizes() {
    return IntStream.of(300, 700, 800, 1000, 1500, 1600, 2000, 3000, 3200, 4000)
        .boxed()
        .flatMap(
            keyCount ->
                IntStream.of(7, 45, 250, 700)
                    .mapToObj(commitKeyCount -> Arguments.of(keyCount, commitKeyCount)));
  }

  @ParameterizedTest(name = "keyCount={0}, commitKeyCount={1}")
  @MethodSource("createSizes")
  void fullDiskTakesOverwritesAfterAnySegmentAndCommitSizes(int keyCount, int commitKeyCount) {
    var harness = new StoreHarness(keyCount + commitKeyCount);
    storeSilentKeys(harness, keyCount, commitKeyCount);

    overwriteOnFullDisk(harness);
  }

  @ParameterizedTest(name = "keyCount={0}, commitKeyCount={1}")
  @MethodSource("createSizes")
  void fullDiskTakesOverwritesAfterARestartWithASmallerBuffer(int keyCount, int commitKeyCount) {
    var harness =
        new StoreHarness(
            keyCount + commitKeyCount, StorageConfig.TINY.withCommitBufferBytes(1024 * KIB));
    storeSilentKeys(harness, keyCount, commitKeyCount);
    harness.config = StorageConfig.TINY;
    harness.crashAndReopen();

    overwriteOnFullDisk(harness);
  }

  static IntStream listSeeds() {
    return IntStream.rangeClosed(1, 40);
  }

  /** Each run grows the log with other sizes, and the disk fills before or during an erasure. */
  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void fullDiskTakesOverwritesAfterRunsWithRandomSizes(int seed) {
    var harness = new StoreHarness(seed);
    for (int run = 0; run < 3; run++) {
      int minSegmentBytes = (32 * KIB) << harness.random.nextInt(3);
      harness.config =
          new StorageConfig(
              64 << 20,
              4 * KIB,
              false,
              (64 * KIB) << harness.random.nextInt(3),
              minSegmentBytes,
              minSegmentBytes << harness.random.nextInt(4),
              false);
      harness.crashAndReopen();
      storeSilentKeys(
          harness,
          harness.random.nextInt(50, 1500),
          1 + harness.random.nextInt(1 << (2 + 4 * run)));
    }
    harness.store.requestErasure();
    harness.simulation.runFor(harness.random.nextLong(200 * SECOND_NANOS));

    overwriteOnFullDisk(harness);
  }

  /** Steps of a fixed number of slots would each pad a commit that has only a few copies. */
  @Test
  void fullDiskTakesOverwritesWhenTheTableHasManySlotsForEachSegment() {
    var harness =
        new StoreHarness(
            1, new StorageConfig(256 << 20, 64 * KIB, false, 64 * KIB, 32 * KIB, 32 * KIB, false));
    for (int start = 0; start < 400_000; start += 1000) {
      var versions = createReadings(start, start + 1000, 0, 1);
      assertThat(harness.simulation.runUntil(() -> harness.tryWrite(versions, true), SECOND_NANOS))
          .isTrue();
      harness.commit();
    }
    harness.writeDurably(createReadings(0, HOT_KEY_COUNT, 1, VALUE_BYTES));
    harness.simulation.runFor(SECOND_NANOS);

    overwriteUntilRetired(harness, harness.store.getWrittenBytes());
  }

  /** Each commit has one batch, which may exceed the commit buffer. */
  private static void storeSilentKeys(StoreHarness harness, int keyCount, int commitKeyCount) {
    int end = harness.expected.size() + keyCount;
    for (int start = harness.expected.size(); start < end; start += commitKeyCount) {
      var versions = createReadings(start, Math.min(start + commitKeyCount, end), 0, VALUE_BYTES);
      assertThat(harness.simulation.runUntil(() -> harness.tryWrite(versions, true), SECOND_NANOS))
          .isTrue();
      harness.commit();
    }
    harness.simulation.runFor(SECOND_NANOS);
  }

  /** Continues until the log has wrapped around three times. */
  private static void overwriteOnFullDisk(StoreHarness harness) {
    overwriteUntilRetired(
        harness, harness.store.getLogStartPosition() + 3 * harness.store.getDiskBytes());
    harness.commit();
    harness.crashAndReopen();
    harness.assertContent();
  }

  /** Fills the disk, and writes as fast as admission allows. */
  private static void overwriteUntilRetired(StoreHarness harness, long endPosition) {
    harness.disk.setCapacityBytes(harness.disk.getUsedBytes());
    long progressNanos = harness.getNanos();
    for (int sequence = 1; harness.store.getLogStartPosition() < endPosition; ) {
      while (harness.tryWrite(
          createReadings(0, HOT_KEY_COUNT, sequence, VALUE_BYTES), true, Purpose.WRITE)) {
        sequence++;
        progressNanos = harness.getNanos();
      }
      harness.store.startCommit();
      harness.simulation.runFor(MILLISECOND_NANOS);
      assertThat(harness.getNanos() - progressNanos)
          .as("nanoseconds without an admitted overwrite")
          .isLessThan(5 * SECOND_NANOS);
    }
  }
}
