package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.protocol.Limits;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import io.lumen.storage.StorageConfig;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Keys and values that a writer has chosen to have equal hashes. */
class EqualHashTest extends RawRecordFixture {
  /**
   * Bytes 16 to 23 of XXH3's default secret. In an input of 32 bytes, XXH3 multiplies its bytes 16
   * to 23, XOR these, by a function of its bytes 24 to 31, which then do not affect the hash.
   */
  private static final long SECRET_WORD = 0xDED46DE9839097DBL;

  /** Returns 32-byte strings with one hash, one hash tag, and the prefix of untracked keys. */
  static List<byte[]> createCollisions(int groupIndex, int count) {
    byte[] prefix = "#{group-%07d}".formatted(groupIndex).getBytes(UTF_8);
    List<byte[]> keys =
        IntStream.range(0, count)
            .mapToObj(
                it -> ByteBuffer.allocate(32).put(prefix).putLong(SECRET_WORD).putLong(it).array())
            .toList();
    assertThat(
            keys.stream()
                .map(it -> Records.hashKey(new RecordList().addKey(it).getBuffer(), 0))
                .distinct())
        .hasSize(1);
    return keys;
  }

  static RecordList createEqualRecords(List<byte[]> keys, int valueLength) {
    var records = new RecordList();
    keys.forEach(key -> records.add(key, 7, new byte[valueLength]));
    return records;
  }

  @Test
  void replacedDiskCopiesVersionsThatCancelInTheDigests() {
    startCluster(3);
    RecordList records = createEqualRecords(createCollisions(0, 2), 200);
    saveRecords(records);

    eraseAndRestart(getNode(0));
    waitUntilJoint();
    cluster.waitUntilStable();

    assertNodeHolds(getNode(0), records);
  }

  @Test
  void catchUpFetchesOnePositionThatExceedsTheFrameLimit() {
    startCluster(3);
    for (SimulatedNode node : cluster.getNodes()) {
      node.kill();
      node.setStorageConfig(StorageConfig.SMALL);
      node.start();
    }
    cluster.waitUntilStable();
    getNode(2).kill();
    List<byte[]> keys = createCollisions(0, 71);
    keys.forEach(key -> saveRecords(createEqualRecords(List.of(key), Limits.MAX_VALUE_BYTES)));

    getNode(2).start();
    cluster.waitUntilStable();

    assertNodeHolds(getNode(2), createEqualRecords(keys, Limits.MAX_VALUE_BYTES));
  }

  @Test
  void fullPositionRefusesOnlyItsOwnNewKeys() {
    startCluster(3);
    List<byte[]> keys = createCollisions(0, Limits.MAX_KEYS_PER_POSITION + 5);

    List<Outcome> outcomes = writeRecords(createRecords(keys, 1, "first"));

    List<byte[]> savedKeys = keys.subList(0, Limits.MAX_KEYS_PER_POSITION);
    assertThat(outcomes.subList(0, savedKeys.size())).containsOnly(Outcome.SAVED);
    assertThat(outcomes.subList(savedKeys.size(), keys.size()))
        .isEqualTo(Collections.nCopies(5, Outcome.OVERLOADED));
    saveRecords(createRecords(savedKeys, 2, "second"));
    saveRecords(createRecords(List.of("#{group-0000000}".getBytes(UTF_8)), 1, "first"));
  }

  @Test
  void secondValueWithAnEqualHashIsAConflict() {
    startCluster(3);
    List<byte[]> values = createCollisions(0, 2);
    byte[] key = "#key".getBytes(UTF_8);
    saveRecords(new RecordList().add(key, 7, values.getFirst()));

    assertThat(writeRecords(new RecordList().add(key, 7, values.getLast())))
        .containsExactly(Outcome.CONFLICT);
  }

  @Test
  void readWritesBackOneOfTwoValuesWithAnEqualHash() {
    startCluster(3);
    List<byte[]> values = createCollisions(0, 2);
    byte[] key = "#key".getBytes(UTF_8);
    getNode(2).kill();
    RecordList expected = new RecordList().add(key, 7, values.getFirst());
    storeRecords(getNode(0), expected);
    runForSeconds(2);
    storeRecords(getNode(1), new RecordList().add(key, 7, values.getLast()));

    assertThat(readRecords(List.of(key)).getValue(0)).isEqualTo(values.getFirst());

    assertNodeHolds(getNode(1), expected);
  }
}
