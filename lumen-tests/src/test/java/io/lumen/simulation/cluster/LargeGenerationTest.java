package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.client.ScanPage;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Records;
import io.lumen.protocol.SilenceFilter;
import io.lumen.ring.PartitionRange;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The last home's records differ from the others' only in the generation of their trailers. */
class LargeGenerationTest extends RawRecordFixture {
  private static final long SEQUENCE = 7;
  private static final int PAGE_RECORD_COUNT = 50;

  /** Keys of equal size, so that a home overwrites their records in runs. */
  private final List<byte[]> keys =
      IntStream.range(100, 400).mapToObj(index -> ("#" + index).getBytes(UTF_8)).toList();

  private long generation;

  @BeforeEach
  void storeDifferentGenerations() {
    startCluster(3);
    generation = cluster.getSimulation().getUnixMillis();
    saveRecords(createReadings(generation - 1));
    runForSeconds(5);
    storeRecords(getNode(0), createReadings(generation));
    storeRecords(getNode(1), createReadings(generation));
    assertThat(listStoredVersions(getNode(2))).containsOnly(createVersion(generation - 1));
  }

  @Test
  void repairTakesTheHigherGenerationOnce() {
    runForSeconds(40);

    assertAllHomesHold(createVersion(generation));
    assertThat(countRepairRecords()).isEqualTo(keys.size());
    runForSeconds(330);
    assertThat(countRepairRecords()).as("after a keyed round").isEqualTo(keys.size());
  }

  @Test
  void catchUpTakesTheHigherGeneration() {
    getNode(2).kill();
    getNode(2).start();

    cluster.waitUntilStable();

    assertAllHomesHold(createVersion(generation));
  }

  @Test
  void copyTakesTheHigherGeneration() {
    eraseAndRestart(getNode(0));
    waitUntilJoint();
    cluster.waitUntilStable();

    assertThat(listStoredVersions(getNode(0))).containsOnly(createVersion(generation));
  }

  @Test
  void repairTakesTheHigherOfTwoResetMarkers() {
    for (int index = 0; index < 3; index++) {
      var markers = new RecordList();
      for (byte[] key : keys) {
        markers.addReset(key, generation + (index == 1 ? 2 : 1));
      }
      storeRecords(getNode(index), markers);
    }

    runForSeconds(40);

    assertAllHomesHold(new KeyVersion(generation + 2, Records.ABSENT, false));
  }

  @ParameterizedTest(name = "isSilentScan={0}")
  @ValueSource(booleans = {false, true})
  void scanReturnsTheHigherGeneration(boolean isSilentScan) {
    getNode(0).kill();
    runForSeconds(2);

    List<KeyVersion> versions =
        scanVersions(
            cursor ->
                isSilentScan
                    ? scanSilentKeys(cursor, 0)
                    : client.router().scan(cursor, PartitionRange.ALL, PAGE_RECORD_COUNT));

    assertThat(versions).hasSameSizeAs(keys).containsOnly(createVersion(generation));
  }

  @Test
  void keyIsNotSilentIfOnlyItsLowerGenerationIsOld() {
    getNode(0).kill();

    assertThat(scanVersions(cursor -> scanSilentKeys(cursor, 4))).isEmpty();
  }

  @Test
  void replayKeepsTheHigherGeneration() {
    cluster.getNodes().forEach(SimulatedNode::powerOff);

    getNode(0).start();

    assertThat(listStoredVersions(getNode(0))).containsOnly(createVersion(generation));
  }

  private RecordList createReadings(long readingGeneration) {
    var records = new RecordList();
    keys.forEach(key -> records.add(key, readingGeneration, SEQUENCE, new byte[200]));
    return records;
  }

  private static KeyVersion createVersion(long versionGeneration) {
    return new KeyVersion(versionGeneration, SEQUENCE, false);
  }

  private CompletableFuture<ScanPage> scanSilentKeys(long cursor, long seconds) {
    return client
        .router()
        .getLifeCycle()
        .scanSilent(
            cursor, PartitionRange.ALL, PAGE_RECORD_COUNT, new SilenceFilter(seconds, null));
  }

  private List<KeyVersion> scanVersions(LongFunction<CompletableFuture<ScanPage>> scanner) {
    List<KeyVersion> versions = new ArrayList<>();
    long nextCursor = 0;
    do {
      long cursor = nextCursor;
      ScanPage page = callRouter(() -> scanner.apply(cursor));
      IntStream.range(0, page.records().size())
          .forEach(index -> versions.add(page.records().getVersion(index)));
      nextCursor = page.cursor();
    } while (nextCursor != 0);
    return versions;
  }

  private List<KeyVersion> listStoredVersions(SimulatedNode node) {
    return keys.stream().map(key -> inspectRecord(node, key).getVersion(0)).toList();
  }

  private void assertAllHomesHold(KeyVersion expected) {
    cluster.getNodes().forEach(it -> assertThat(listStoredVersions(it)).containsOnly(expected));
  }
}
