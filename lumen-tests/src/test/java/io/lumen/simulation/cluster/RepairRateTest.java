package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.node.Profile;
import io.lumen.storage.RecordStore;
import io.lumen.storage.StorageConfig;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A nearly empty home misses 49 MB of large records, and is repaired beside a few reads. */
class RepairRateTest extends RawRecordFixture {
  private static final int RECORD_COUNT = 12_000;
  private static final int BATCH_SIZE = 100;

  /** With slow fsyncs every step exceeds its target latency, so repair gets the minimum rate. */
  @ParameterizedTest(name = "fsyncMillis={0}")
  @CsvSource({"1,90", "100,600"})
  void homeConvergesInTime(int fsyncMillis, int timeoutSeconds) {
    startCluster(3);
    for (SimulatedNode node : cluster.getNodes()) {
      node.kill();
      node.setStorageConfig(
          new StorageConfig(128 << 20, 256 << 10, false, 4 << 20, 1 << 20, 4 << 20, false));
      node.start();
    }
    cluster.waitUntilStable();
    addMeters(1);
    runForSeconds(1);
    SimulatedNode absentNode = getNode(2);
    saveRecordsWithout(absentNode);
    absentNode
        .getDisk()
        .setFsyncLatency(MILLISECONDS.toNanos(fsyncMillis), MILLISECONDS.toNanos(fsyncMillis + 1));

    RecordStore store = absentNode.getNode().getStore();
    long deadlineNanos = cluster.getSimulation().getNanos() + SECONDS.toNanos(timeoutSeconds);
    while (store.getRecordCount() <= RECORD_COUNT
        && cluster.getSimulation().getNanos() < deadlineNanos) {
      cluster.join(cluster.getRequests().read(absentNode.getGateway(), meters));
      cluster.getSimulation().runFor(MILLISECONDS.toNanos(200));
    }

    assertThat(store.getRecordCount()).isEqualTo(RECORD_COUNT + 1);
  }

  /** The commit buffer and 2 GB of missed records are both divided by {@code scaleDivisor}. */
  @Test
  void smallProfileWithARaisedMemoryLimitConvergesInTenMinutes() {
    int scaleDivisor = 128;
    int recordCount = 2_048_000 / scaleDivisor;
    startCluster(1, 3, ClusterSettings.FOR_LOAD);
    SimulatedNode home = getNode(2);
    int bufferBytes = Profile.SMALL.getMaxCommitBufferBytes(3L << 30) / scaleDivisor;
    home.kill();
    home.setStorageConfig(cluster.getSettings().storage().withCommitBufferBytes(bufferBytes));
    home.start();
    cluster.waitUntilStable();
    isolateNodes(List.of(home));
    runForSeconds(10);
    client = getNode(0).getGateway();
    for (int startIndex = 0; startIndex < recordCount; startIndex += 1000) {
      var records = new RecordList();
      IntStream.range(startIndex, startIndex + 1000)
          .forEach(index -> records.add(createKey(index), 1, new byte[960]));
      saveRecords(records);
    }

    // The simulator has only the default commit interval, so the fsync takes the small one's.
    home.getDisk().setFsyncLatency(MILLISECONDS.toNanos(49), MILLISECONDS.toNanos(50));
    home.getProcess().resetConnections();
    cluster.getNetwork().heal();
    client = home.getGateway();
    RecordStore store = home.getNode().getStore();
    long deadlineNanos = cluster.getSimulation().getNanos() + SECONDS.toNanos(600);
    while (store.getRecordCount() < recordCount
        && cluster.getSimulation().getNanos() < deadlineNanos) {
      callRouter(() -> client.router().readEach(new RecordList().addKey(createKey(0))));
      cluster.getSimulation().runFor(MILLISECONDS.toNanos(200));
    }
    assertThat(store.getRecordCount()).isEqualTo(recordCount);
  }

  private static byte[] createKey(int index) {
    return (Meters.UNTRACKED_KEY_PREFIX + index).getBytes(UTF_8);
  }

  private void saveRecordsWithout(SimulatedNode node) {
    cluster
        .getNetwork()
        .partition(
            List.of(node.getAddress()),
            cluster.getAddresses().stream().filter(it -> !it.equals(node.getAddress())).toList());
    client = getNode(0).getGateway();
    runForSeconds(10);
    for (int start = 0; start < RECORD_COUNT; start += BATCH_SIZE) {
      var records = new RecordList();
      for (int index = start; index < start + BATCH_SIZE; index++) {
        records.add(createKey(index), 1, new byte[4096]);
      }
      saveRecords(records);
    }
    cluster.getNetwork().heal();
  }
}
