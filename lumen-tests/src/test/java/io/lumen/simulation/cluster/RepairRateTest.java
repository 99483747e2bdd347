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
  @ParameterizedTest(name = "fsyncMillis={0}, isRestarted={2}, hashTagCount={3}")
  @CsvSource({"1,90,false,0", "100,600,false,0", "100,600,true,0", "100,600,false,3"})
  void homeConvergesInTime(
      int fsyncMillis, int timeoutSeconds, boolean isRestarted, int hashTagCount) {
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
    saveRecordsWithout(absentNode, hashTagCount);
    absentNode
        .getDisk()
        .setFsyncLatency(MILLISECONDS.toNanos(fsyncMillis), MILLISECONDS.toNanos(fsyncMillis + 1));
    if (isRestarted) {
      absentNode.kill();
      absentNode.start();
      runForSeconds(1);
    }

    long sequence = 1;
    RecordStore store = absentNode.getNode().getStore();
    long deadlineNanos = cluster.getSimulation().getNanos() + SECONDS.toNanos(timeoutSeconds);
    while (store.getRecordCount() <= RECORD_COUNT
        && cluster.getSimulation().getNanos() < deadlineNanos) {
      if (isRestarted) {
        // A home that does not vote serves no reads, so only writes are its live traffic.
        saveRecords(new RecordList().add(createKey(0), ++sequence, new byte[1]));
      } else {
        cluster.join(cluster.getRequests().read(absentNode.getGateway(), meters));
      }
      cluster.getSimulation().runFor(MILLISECONDS.toNanos(200));
    }

    assertThat(store.getRecordCount()).isEqualTo(RECORD_COUNT + 1);
  }

  /** A node runs for 0.6 s between pauses. Own pauses or slow fsyncs leave the minimum rate. */
  @ParameterizedTest(name = "pausedIndex={0}, pauseMillis={1}, fsyncMillis={2}, isRestarted={3}")
  @CsvSource({"2,700,1,false", "2,2400,1,false", "0,900,100,false", "2,1800,100,true"})
  void homeConvergesInTenMinutesBesideFrequentPauses(
      int pausedIndex, int pauseMillis, int fsyncMillis, boolean isRestarted) {
    startCluster(3);
    restartNodesWith(
        new StorageConfig(128 << 20, 256 << 10, false, 4 << 20, 1 << 20, 4 << 20, false));
    SimulatedNode home = getNode(2);
    saveRecordsWithout(home, 0);
    home.getDisk()
        .setFsyncLatency(MILLISECONDS.toNanos(fsyncMillis), MILLISECONDS.toNanos(fsyncMillis + 1));
    if (isRestarted) {
      home.kill();
      home.start();
    }
    client = getNode(1).getGateway();

    RecordStore store = home.getNode().getStore();
    long deadlineNanos = cluster.getSimulation().getNanos() + SECONDS.toNanos(600);
    for (int stepIndex = 0;
        store.getRecordCount() < RECORD_COUNT && cluster.getSimulation().getNanos() < deadlineNanos;
        stepIndex++) {
      int cycleMillis = stepIndex * 100 % (pauseMillis + 600);
      if (cycleMillis == 0) {
        getNode(pausedIndex).getProcess().pause();
      } else if (cycleMillis == pauseMillis) {
        getNode(pausedIndex).getProcess().resume();
      }
      var _ = startWrite(new RecordList().add(createKey(0), 2 + stepIndex, new byte[1]));
      cluster.getSimulation().runFor(MILLISECONDS.toNanos(100));
    }

    assertThat(store.getRecordCount()).isEqualTo(RECORD_COUNT);
  }

  /** The home stores as much as it has missed, so only the size of the steps sets the rate. */
  @Test
  void missedOverwritesConvergeOnALongRoundTrip() {
    startCluster(3);
    restartNodesWith(
        new StorageConfig(128 << 20, 256 << 10, false, 4 << 20, 1 << 20, 4 << 20, false));
    SimulatedNode home = getNode(2);
    saveLargeRecords(1, 0);
    isolateNodes(List.of(home));
    client = getNode(0).getGateway();
    runForSeconds(10);
    saveLargeRecords(2, 0);
    var network = cluster.getNetwork();
    long delayNanos = MILLISECONDS.toNanos(200);
    network.setConditions(network.getConditions().withDelay(delayNanos, delayNanos + 1));
    network.heal();

    for (int sequence = 3; sequence < 3 + 5 * 540; sequence++) {
      var _ = startWrite(new RecordList().add(createKey(-1), sequence, new byte[1]));
      cluster.getSimulation().runFor(MILLISECONDS.toNanos(200));
    }

    assertThat(
            IntStream.range(0, RECORD_COUNT)
                .filter(index -> inspectRecord(home, createKey(index)).getSequence(0) != 2)
                .count())
        .isZero();
  }

  /** At the minimum rate of 64 KiB/s, the 4 MB would take a minute. */
  @Test
  void catchUpReplacesASlowFirstSource() {
    startCluster(1, 3, ClusterSettings.FOR_LOAD);
    int recordCount = 4000;
    SimulatedNode home = getNode(2);
    home.kill();
    client = getNode(1).getGateway();
    for (int startIndex = 0; startIndex < recordCount; startIndex += BATCH_SIZE) {
      var records = new RecordList();
      IntStream.range(startIndex, startIndex + BATCH_SIZE)
          .forEach(index -> records.add(createKey(index), 1, new byte[960]));
      saveRecords(records);
    }
    getNode(0).getDisk().setFsyncLatency(MILLISECONDS.toNanos(100), MILLISECONDS.toNanos(101));

    home.start();
    for (int sequence = 2; sequence < 750; sequence++) {
      var unused = startWrite(new RecordList().add(createKey(0), sequence, new byte[1]));
      cluster.getSimulation().runFor(MILLISECONDS.toNanos(20));
    }

    assertThat(home.getNode().getStore().getRecordCount()).isEqualTo(recordCount);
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

  private void saveRecordsWithout(SimulatedNode node, int hashTagCount) {
    cluster
        .getNetwork()
        .partition(
            List.of(node.getAddress()),
            cluster.getAddresses().stream().filter(it -> !it.equals(node.getAddress())).toList());
    client = getNode(0).getGateway();
    runForSeconds(10);
    saveLargeRecords(1, hashTagCount);
    cluster.getNetwork().heal();
  }

  private void saveLargeRecords(long sequence, int hashTagCount) {
    for (int start = 0; start < RECORD_COUNT; start += BATCH_SIZE) {
      var records = new RecordList();
      for (int index = start; index < start + BATCH_SIZE; index++) {
        String hashTag = hashTagCount == 0 ? "" : "{" + index % hashTagCount + "}";
        records.add(
            (Meters.UNTRACKED_KEY_PREFIX + index + hashTag).getBytes(UTF_8),
            sequence,
            new byte[4096]);
      }
      saveRecords(records);
    }
  }
}
