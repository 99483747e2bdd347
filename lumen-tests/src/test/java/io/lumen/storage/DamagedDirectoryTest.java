package io.lumen.storage;

import static io.lumen.storage.TestRecords.createReadings;
import static io.lumen.storage.TestRecords.createVersion;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lumen.client.RecordList;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import io.lumen.storage.TestRecords.Version;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DamagedDirectoryTest {
  private static final int COMMIT_COUNT = 10;
  private static final int RECORDS_PER_COMMIT = 50;
  private static final int COMMIT_BYTES = 3 * Disk.BLOCK_BYTES;

  private final StoreHarness harness = new StoreHarness(1);
  private long diskId;

  /** Fills 30 blocks, which are almost four segments. */
  @BeforeEach
  void writeCommits() {
    harness.store.putMetadata("ring", new byte[] {7});
    harness.writeDurably(createReadings(0, COMMIT_COUNT * RECORDS_PER_COMMIT, 1, 200));
    diskId = harness.store.getDiskId();
  }

  @Test
  void emptyDirectoryTakesNewDiskId() {
    harness.disk.erase();

    assertLostOnce("empty", 0);
  }

  @Test
  void damagedCommitLosesOnlyItsOwnRecords() {
    harness.disk.corruptByte(harness.listSegments().getFirst(), COMMIT_BYTES + 5000);

    assertLostOnce(harness.listSegments().getFirst(), (COMMIT_COUNT - 1) * RECORDS_PER_COMMIT);
    assertThat(harness.store.getMetadata("ring")).containsExactly(7);
  }

  @Test
  void startCountsOnlyNewDamage() {
    harness.disk.corruptByte(harness.listSegments().getFirst(), COMMIT_BYTES);

    harness.reopen();
    assertThat(harness.store.getScrubber().getStatus().damageCount()).isOne();
    harness.crashAndReopen();
    assertThat(harness.store.getScrubber().getStatus().damageCount()).isZero();
    harness.disk.erase();
    harness.reopen();
    assertThat(harness.store.getScrubber().getStatus().damageCount()).isZero();
  }

  @Test
  void secondDamageIsDetectedBesideKnownDamage() {
    harness.disk.corruptByte(harness.listSegments().getFirst(), COMMIT_BYTES);
    harness.reopen();
    diskId = harness.store.getDiskId();

    harness.disk.corruptByte(harness.listSegments().getFirst(), 0);

    assertLostOnce("Corrupt", (COMMIT_COUNT - 2) * RECORDS_PER_COMMIT);
  }

  @Test
  void damagedLastCommitIsATornTail() {
    harness.disk.corruptByte(harness.listSegments().get(3), 4 * Disk.BLOCK_BYTES);
    harness.reopen();

    assertThat(harness.store.getDiskId()).isEqualTo(diskId);
    assertThat(harness.store.getRecoveredCommit()).isEqualTo(COMMIT_COUNT - 1);
  }

  @Test
  void laterHeaderProvesThatADamagedCommitWasDurable() {
    harness.disk.corruptByte(harness.listSegments().get(3), Disk.BLOCK_BYTES);
    harness.disk.corruptByte(harness.listSegments().get(3), 4 * Disk.BLOCK_BYTES);

    assertLostOnce("end of the log", (COMMIT_COUNT - 2) * RECORDS_PER_COMMIT);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void cleanStopProvesThatTheLastCommitWasDurable(int damagedBlock) {
    harness.store.close();
    harness.disk.corruptByte(harness.listSegments().get(3), (long) damagedBlock * Disk.BLOCK_BYTES);

    assertLostOnce("end of the log", (COMMIT_COUNT - 1) * RECORDS_PER_COMMIT);
  }

  @Test
  void tornTailOfAnEarlierCrashIsNoDamageAfterACleanStop() {
    harness.disk.corruptByte(harness.listSegments().get(3), 4 * Disk.BLOCK_BYTES);
    harness.reopen();
    harness.store.close();
    harness.reopen();

    assertThat(harness.store.getDiskId()).isEqualTo(diskId);
  }

  @Test
  void detectsEachMissingOrTruncatedWrittenSegment() {
    var snapshot = harness.disk.takeSnapshot();
    Map<String, Version> written = Map.copyOf(harness.expected);
    for (String segment : harness.listSegments().subList(0, 4)) {
      for (long sizeBytes : new long[] {-1, 0, 5000}) {
        harness.disk.restore(snapshot);
        if (sizeBytes < 0) {
          harness.disk.deleteFile(segment);
        } else {
          harness.disk.truncateFile(segment, sizeBytes);
        }
        harness.reopen();

        assertThat(written).containsAllEntriesOf(TestRecords.readAll(harness.store));
        assertThat(harness.store.getRecordCount()).isGreaterThanOrEqualTo(6 * RECORDS_PER_COMMIT);
        assertNewIdentityIsStable();
      }
    }
  }

  @Test
  void detectsThatTheNewestSegmentsAreAllMissing() {
    List<String> segments = harness.listSegments();
    segments.subList(3, segments.size()).forEach(harness.disk::deleteFile);

    assertLostOnce("Missing segment", 8 * RECORDS_PER_COMMIT);
  }

  @Test
  void detectsThatEverySegmentIsMissing() {
    harness.listSegments().forEach(harness.disk::deleteFile);

    assertLostOnce("Missing segment", 0);
  }

  @Test
  void damagedIdentityKeepsTheRecords() {
    var snapshot = harness.disk.takeSnapshot();
    long sizeBytes = harness.disk.listFiles().getOrDefault(Identity.FILE_NAME, 0L);
    for (long offset = 0; offset < sizeBytes; offset += 5) {
      harness.disk.restore(snapshot);
      harness.disk.corruptByte(Identity.FILE_NAME, offset);
      assertLostOnce(Identity.FILE_NAME, COMMIT_COUNT * RECORDS_PER_COMMIT);

      harness.disk.restore(snapshot);
      harness.disk.truncateFile(Identity.FILE_NAME, offset);
      assertLostOnce(Identity.FILE_NAME, COMMIT_COUNT * RECORDS_PER_COMMIT);
    }
    harness.disk.restore(snapshot);
    harness.disk.deleteFile(Identity.FILE_NAME);
    assertLostOnce(Identity.FILE_NAME, COMMIT_COUNT * RECORDS_PER_COMMIT);
  }

  @Test
  void valueThatImitatesACommitIsNotReplayedWithoutTheIdentity() {
    byte[] key = {1};
    int valueOffset = CommitHeader.BYTES + Records.HEADER_BYTES + key.length;
    long position = COMMIT_COUNT * COMMIT_BYTES + Disk.BLOCK_BYTES;
    byte[] value = new byte[2 * Disk.BLOCK_BYTES];
    new CommitHeader(Identity.FORMAT_VERSION, 1, position, 1, position, 0, 0, 0)
        .encode(
            ByteBuffer.wrap(value)
                .slice(Disk.BLOCK_BYTES - valueOffset, CommitHeader.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN));
    RecordList records = new RecordList().add(key, 1, value);
    var batch = new RecordBatch();
    batch.wrapPrefix(records.getBuffer(), 0, records.getByteCount(), 0);
    harness.store.write(batch, true, new WriteResult[1]);
    harness.commit();
    harness.disk.deleteFile(Identity.FILE_NAME);

    assertThatThrownBy(harness::reopen).hasMessageContaining("commits of two logs");
  }

  @Test
  void randomCorruptionNeverLosesAnEarlierCommitSilently() {
    var snapshot = harness.disk.takeSnapshot();
    for (int attempt = 0; attempt < 200; attempt++) {
      harness.disk.restore(snapshot);
      assertThat(harness.disk.corruptRandomBit()).isTrue();
      harness.reopen();

      assertThat(harness.expected).containsAllEntriesOf(TestRecords.readAll(harness.store));
      if (harness.store.getDiskId() == diskId) {
        assertThat(harness.store.getRecoveredCommit()).isEqualTo(COMMIT_COUNT - 1);
      }
    }
  }

  @Test
  void copyTakesNewDiskIdAndKeepsTheRecords() {
    harness.store.close();
    harness.disk.restoreAsCopy(harness.disk.takeSnapshot());

    assertLostOnce("copy", COMMIT_COUNT * RECORDS_PER_COMMIT);
  }

  @Test
  void declaredMoveKeepsTheDiskIdOnlyAfterCleanStop() {
    var runningSnapshot = harness.disk.takeSnapshot();
    harness.store.close();
    harness.disk.restoreAsCopy(harness.disk.takeSnapshot());
    harness.config = StorageConfig.TINY.withMovedDirectory(true);
    harness.reopen();
    assertThat(harness.store.getDiskId()).isEqualTo(diskId);
    harness.config = StorageConfig.TINY;
    harness.crashAndReopen();
    assertThat(harness.store.getDiskId()).isEqualTo(diskId);

    harness.disk.restoreAsCopy(runningSnapshot);
    harness.config = StorageConfig.TINY.withMovedDirectory(true);

    assertThatThrownBy(harness::reopen).hasMessageContaining("not stopped cleanly");
  }

  @Test
  void moveCanBeDeclaredAfterStartsAsACopy() {
    harness.store.close();
    harness.disk.restoreAsCopy(harness.disk.takeSnapshot());
    harness.reopen();
    assertThat(harness.store.getLossReason()).contains("--moved");
    harness.crashAndReopen();
    assertThat(harness.store.getDiskId()).isNotEqualTo(diskId);

    harness.config = StorageConfig.TINY.withMovedDirectory(true);
    harness.crashAndReopen();
    harness.config = StorageConfig.TINY;
    harness.crashAndReopen();

    assertThat(harness.store.getDiskId()).isEqualTo(diskId);
    harness.assertContent();
  }

  @ParameterizedTest
  @ValueSource(strings = {"commit", "damage", "no clean stop"})
  void lateMoveRestoresTheDiskIdOnlyForTheContentOfTheCleanStop(String difference) {
    if (!difference.equals("no clean stop")) {
      harness.store.close();
    }
    harness.disk.restoreAsCopy(harness.disk.takeSnapshot());
    if (difference.equals("damage")) {
      harness.disk.corruptByte(harness.listSegments().getFirst(), COMMIT_BYTES);
    }
    harness.reopen();
    if (difference.equals("commit")) {
      harness.store.disableLateMove();
      harness.writeDurably(createReadings(0, 1, 2, 200));
    }
    long newDiskId = harness.store.getDiskId();

    harness.config = StorageConfig.TINY.withMovedDirectory(true);
    harness.crashAndReopen();

    assertThat(harness.store.getDiskId()).isEqualTo(newDiskId).isNotEqualTo(diskId);
  }

  @Test
  void unverifiedCommitsAreNotPublishedBeforeOrAfterALateMove() {
    harness.store.close();
    harness.disk.restoreAsCopy(harness.disk.takeSnapshot());
    harness.reopen();
    for (int sequence = 2; sequence <= 3; sequence++) {
      harness.writeDurably(createReadings(0, 1, sequence, 200));
      assertThat(harness.store.getPublishedCommit()).isEqualTo(COMMIT_COUNT);
      harness.crashAndReopen();
    }

    for (boolean isMoved : new boolean[] {true, false}) {
      harness.config = StorageConfig.TINY.withMovedDirectory(isMoved);
      harness.crashAndReopen();
      assertThat(harness.store.getDiskId()).isEqualTo(diskId);
      assertThat(harness.store.getRecoveredCommit()).isEqualTo(COMMIT_COUNT);
      assertThat(harness.store.getPublishedCommit()).isEqualTo(COMMIT_COUNT);
    }

    harness.writeDurably(createReadings(0, 1, 4, 200));
    assertThat(harness.store.getPublishedCommit()).isEqualTo(COMMIT_COUNT + 3);
    harness.crashAndReopen();
    assertThat(harness.store.getRecoveredCommit()).isEqualTo(COMMIT_COUNT + 3);
    harness.assertContent();
  }

  @Test
  void replacedDiskIdIsDurable() {
    harness.store.replaceDiskId();
    long newDiskId = harness.store.getDiskId();
    harness.crashAndReopen();

    assertThat(harness.store.getDiskId()).isEqualTo(newDiskId).isNotEqualTo(diskId);
    harness.assertContent();
  }

  @Test
  void refusesAnotherNameOrRack() {
    harness.store.close();

    assertThatThrownBy(() -> harness.openAs("other", "rack"))
        .isInstanceOf(StorageException.class)
        .hasMessageContainingAll("identity", "stored=node", "configured=other");
    assertThatThrownBy(() -> harness.openAs("node", "other"))
        .hasMessageContainingAll("identity", "stored=rack", "configured=other");
    harness.reopen();
    assertThat(harness.store.getDiskId()).isEqualTo(diskId);
  }

  @Test
  void refusesNewerFormat() {
    harness.store.close();
    try (Disk disk = harness.disk.open(harness)) {
      byte[] content = disk.readFile(Identity.FILE_NAME);
      ByteBuffer buffer = ByteBuffer.wrap(content).order(ByteOrder.LITTLE_ENDIAN).putInt(4, 4);
      int checksumOffset = content.length - Integer.BYTES;
      buffer.putInt(checksumOffset, CommitHeader.computeChecksum(buffer, 0, checksumOffset));
      disk.writeFile(Identity.FILE_NAME, content);
    }

    assertThatThrownBy(harness::reopen).hasMessageContainingAll("identity", "formatVersion=4");
  }

  @Test
  void valueThatLooksLikeACommitIsNotOne() {
    String key = "key";
    long position = (long) COMMIT_COUNT * COMMIT_BYTES + Disk.BLOCK_BYTES;
    byte[] value = new byte[2 * Disk.BLOCK_BYTES];
    int valueStart = CommitHeader.BYTES + createVersion(key, 1, new byte[0]).encoded().limit();
    ByteBuffer block = ByteBuffer.wrap(value).position(Disk.BLOCK_BYTES - valueStart).slice();
    new CommitHeader(Identity.FORMAT_VERSION, 42, position, 99, position, 0, 0, 0)
        .encode(block.order(ByteOrder.LITTLE_ENDIAN));
    harness.writeDurably(List.of(createVersion(key, 1, value)));

    harness.crashAndReopen();

    assertThat(harness.store.getRecoveredCommit()).isEqualTo(COMMIT_COUNT + 1);
    harness.assertContent();
  }

  private void assertLostOnce(String reason, int recordCount) {
    harness.reopen();
    assertThat(harness.store.getLossReason()).contains(reason);
    assertThat(harness.store.wasEmpty()).isEqualTo(reason.equals("empty"));
    assertThat(harness.store.getRecordCount()).isEqualTo(recordCount);
    assertNewIdentityIsStable();
  }

  /** The new disk ID and the readable records survive restarts and several cleanings. */
  private void assertNewIdentityIsStable() {
    long newDiskId = harness.store.getDiskId();
    long commit = harness.store.getRecoveredCommit();
    assertThat(newDiskId).isNotEqualTo(diskId).isNotZero();
    harness.expected.clear();
    harness.expected.putAll(TestRecords.readAll(harness.store));
    harness.crashAndReopen();
    assertThat(harness.store.getRecoveredCommit()).isEqualTo(commit);
    for (int sequence = 2; sequence < 8; sequence++) {
      harness.writeDurably(createReadings(0, 300, sequence, 200));
      harness.crashAndReopen();
      assertThat(harness.store.getDiskId()).isEqualTo(newDiskId);
    }
    harness.assertContent();
  }
}
