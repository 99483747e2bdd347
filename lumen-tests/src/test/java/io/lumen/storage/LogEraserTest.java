package io.lumen.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Partitions;
import io.lumen.protocol.Positions;
import io.lumen.protocol.Records;
import io.lumen.simulation.cluster.Mutation;
import io.lumen.storage.TestRecords.Version;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A deleted value leaves every file of the store, and nothing else does. */
class LogEraserTest {
  private static final byte[] SECRET = "a reading that must be erased;".repeat(20).getBytes(UTF_8);
  private static final int METER_COUNT = 600;

  /** What happens between the delete and the check. */
  enum Condition {
    IDLE,
    LIGHT_LOAD,
    FULL_DISK,
    POWER_CUT,
    EARLIER_DELETE,
    DROPPED_PARTITION
  }

  @ParameterizedTest
  @EnumSource
  void erasesEveryEarlierValueWithinTenMinutes(Condition condition) {
    for (long seed = 1; seed <= 10; seed++) {
      var harness = new StoreHarness(seed);
      int roundCount = harness.random.nextInt(1, 12);
      for (int sequence = 0; sequence < roundCount; sequence++) {
        harness.writeDurably(TestRecords.createReadings(0, METER_COUNT, sequence, 200));
        harness.writeDurably(List.of(TestRecords.createVersion("secret", sequence, SECRET)));
      }
      harness.disk.setFull(condition == Condition.FULL_DISK);
      if (condition == Condition.EARLIER_DELETE) {
        deleteKey(harness, "meter-0");
        runForSeconds(harness, 5);
        harness.writeDurably(List.of(TestRecords.createVersion("secret", roundCount, SECRET)));
      }
      assertThat(harness.disk.containsBytes(SECRET)).isTrue();
      if (condition == Condition.DROPPED_PARTITION) {
        dropPartition(harness, Partitions.compute("secret".getBytes(UTF_8)));
      } else {
        deleteKey(harness, "secret");
      }

      int crashSecond = condition == Condition.POWER_CUT ? harness.random.nextInt(200) : -1;
      for (int second = 0; second < 420; second++) {
        if (second == crashSecond) {
          harness.crashAndReopen();
        } else if (condition == Condition.LIGHT_LOAD && second % 4 == 0) {
          harness.writeDurably(TestRecords.createReadings(1, 2, roundCount + second, 200));
        }
        runForSeconds(harness, 1);
      }

      assertThat(harness.disk.containsBytes(Arrays.copyOf(SECRET, 16)))
          .as("value on disk: seed=%d", seed)
          .isFalse();
      harness.crashAndReopen();
      assertThat(harness.store.getLossReason()).isNull();
      harness.assertContent();
      runForSeconds(harness, 300);
      assertThat(harness.store.getWrittenBytes()).as("bytes written after the erasure").isZero();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "NO_ERASURE,IDLE",
    "NO_ERASURE_OF_RECYCLED_SEGMENTS,IDLE",
    "NO_ERASURE_AFTER_RESTART,POWER_CUT"
  })
  void detectsTheRemovalOfARule(Mutation mutation, Condition condition) {
    Throwable failure =
        mutation.applyDuring(
            () -> catchThrowable(() -> erasesEveryEarlierValueWithinTenMinutes(condition)));

    assertThat(failure).hasMessageContaining("value on disk");
  }

  /** With one step of 128 KiB in each commit, the copies would take 400 s. */
  @Test
  void slowCommitsMakeUpTheStepsThatFellDue() {
    var harness = new StoreHarness(1, StorageConfig.SMALL);
    harness.writeDurably(TestRecords.createReadings(0, 13_000, 0, 4000));
    deleteKey(harness, "meter-0");
    harness.disk.setFsyncLatency(StoreHarness.SECOND_NANOS, StoreHarness.SECOND_NANOS + 1);

    runForSeconds(harness, 200);

    assertThat(harness.store.getCopiedBytes()).isGreaterThan(harness.store.getRecordBytes() - 4000);
    harness.store.close();
  }

  @Test
  void zerosNeverOverwriteACommit() {
    assertThat(countLossesWhileZeroing()).isZero();
    assertThat(Mutation.COMMIT_DURING_ZEROING.applyDuring(LogEraserTest::countLossesWhileZeroing))
        .isPositive();
  }

  /**
   * Commits on a slow disk while the zeros are written, and counts the seeds that lose the disk.
   */
  private static long countLossesWhileZeroing() {
    long lossCount = 0;
    for (long seed = 1; seed <= 20; seed++) {
      var harness = new StoreHarness(seed, StorageConfig.SMALL);
      harness.writeDurably(TestRecords.createReadings(0, 2, 0, 200));
      deleteKey(harness, "meter-0");
      runForSeconds(harness, 145);
      harness.disk.setFsyncLatency(
          StoreHarness.MILLISECOND_NANOS, 500 * StoreHarness.MILLISECOND_NANOS);
      for (int sequence = 1; sequence < 60; sequence++) {
        harness.writeDurably(TestRecords.createReadings(1, 2, sequence, 200));
      }
      harness.crashAndReopen();
      lossCount += harness.store.getLossReason() == null ? 0 : 1;
      harness.store.close();
    }
    return lossCount;
  }

  private static void deleteKey(StoreHarness harness, String key) {
    var tombstone = new ByteSink();
    Records.appendTombstone(tombstone, harness.expected.get(key).encoded(), 0, 0, Long.MAX_VALUE);
    harness.writeDurably(List.of(Version.decode(tombstone.getBuffer(), 0)));
  }

  private static void dropPartition(StoreHarness harness, int partition) {
    harness.store.dropPartition(partition);
    harness.store.requestErasure();
    harness
        .expected
        .values()
        .removeIf(version -> Positions.getPartition(version.computePosition()) == partition);
  }

  private static void runForSeconds(StoreHarness harness, int seconds) {
    harness.simulation.runFor(seconds * StoreHarness.SECOND_NANOS);
  }
}
