package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.storage.StorageConfig;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A home refuses 48 MB, which take longer than 10 minutes at repair's minimum rate. */
class FullHomeRepairTest extends RawRecordFixture {
  private static final long MEMORY_LIMIT_BYTES = 128 << 20;
  private static final int REFUSED_COUNT = 3000;
  private static final int KEY_COUNT = 100;
  private static final byte[] DELETED_VALUE = "a reading that must be erased".getBytes(UTF_8);
  private static final byte[] LARGE_VALUE = new byte[16_000];

  private long liveSequence = 1;

  @ParameterizedTest(name = "areRefusedKeysStored={0}")
  @ValueSource(booleans = {false, true})
  void storedKeysConvergeAndAreErasedInTenMinutes(boolean areRefusedKeysStored) {
    SimulatedNode home = startLargeCluster();
    saveRecords(createRecords("overwritten", KEY_COUNT, 1, new byte[200]));
    saveRecords(createRecords("deleted", KEY_COUNT, 1, DELETED_VALUE));
    if (areRefusedKeysStored) {
      saveRefusedKeys(1, new byte[1]);
    }
    home.restartWithMemoryLimit(1);
    cluster.waitUntilStable();
    saveRefusedKeys(2, LARGE_VALUE);
    writeLiveKey(30);

    isolateNodes(List.of(home));
    runForSeconds(10);
    RecordList overwrites = createRecords("overwritten", KEY_COUNT, 2, new byte[200]);
    saveRecords(overwrites);
    var deletions = new RecordList();
    IntStream.range(0, KEY_COUNT)
        .forEach(index -> deletions.addDeletion(createKey("deleted", index), 1));
    saveRecords(deletions);
    RecordList rewrites = createRecords("deleted", KEY_COUNT / 2, 2, new byte[200]);
    saveRecords(rewrites);
    home.getProcess().resetConnections();
    cluster.getNetwork().heal();
    writeLiveKey(600);

    assertNodeHolds(home, overwrites);
    assertNodeHolds(home, rewrites);
    assertThat(home.getDisk().containsBytes(DELETED_VALUE)).isFalse();
    assertThat(home.getNode().getStore().getRecordBytes()).isLessThan(4 << 20);

    home.restartWithMemoryLimit(MEMORY_LIMIT_BYTES);
    long expectedBytes = getNode(0).getNode().getStore().getRecordBytes();
    assertWithinSeconds(120, () -> home.getNode().getStore().getRecordBytes() == expectedBytes);
  }

  /** The keys have one position, and their successors take several replies. */
  @Test
  void keysWithOneHashConvergeAndTheirConflictIsDecided() {
    SimulatedNode home = startLargeCluster();
    List<byte[]> keys = EqualHashTest.createCollisions(0, 60);
    saveRecords(EqualHashTest.createEqualRecords(keys, LARGE_VALUE.length));
    home.restartWithMemoryLimit(1);
    cluster.waitUntilStable();
    saveRefusedKeys(1, LARGE_VALUE);

    var expected = new RecordList();
    keys.forEach(key -> expected.add(key, 8, LARGE_VALUE));
    storeRecords(getNode(0), expected);
    storeRecords(getNode(1), expected);
    byte[] losingValue = LARGE_VALUE.clone();
    losingValue[0] = 1;
    storeRecords(home, new RecordList().add(keys.getFirst(), 8, losingValue));
    writeLiveKey(120);

    assertNodeHolds(home, expected);
  }

  /** Returns the home that the test makes full. */
  private SimulatedNode startLargeCluster() {
    startCluster(3);
    restartNodesWith(
        new StorageConfig(MEMORY_LIMIT_BYTES, 256 << 10, false, 4 << 20, 1 << 20, 4 << 20, false));
    client = getNode(0).getGateway();
    saveRecords(createRecords("live", 1, 1, new byte[1]));
    return getNode(2);
  }

  private void saveRefusedKeys(long sequence, byte[] value) {
    for (int batchIndex = 0; batchIndex < REFUSED_COUNT / 50; batchIndex++) {
      saveRecords(createRecords("refused" + batchIndex, 50, sequence, value));
    }
  }

  /** Keeps the homes from being idle, with too few bytes to raise the minimum rate. */
  private void writeLiveKey(int durationSeconds) {
    for (int index = 0; index < durationSeconds * 5; index++) {
      var unused = startWrite(createRecords("live", 1, ++liveSequence, new byte[1]));
      cluster.getSimulation().runFor(MILLISECONDS.toNanos(200));
    }
  }

  private static RecordList createRecords(String prefix, int count, long sequence, byte[] value) {
    var records = new RecordList();
    IntStream.range(0, count)
        .forEach(index -> records.add(createKey(prefix, index), sequence, value));
    return records;
  }

  private static byte[] createKey(String prefix, int index) {
    return (Meters.UNTRACKED_KEY_PREFIX + prefix + "-" + index).getBytes(UTF_8);
  }
}
