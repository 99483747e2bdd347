package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.lumen.client.RecordList;
import io.lumen.metrics.NodeStatistics;
import io.lumen.peer.Watermark;
import io.lumen.protocol.FrameType;
import io.lumen.ring.PartitionRange;
import io.lumen.simulation.NetworkConditions;
import io.lumen.simulation.SimulatedDisk;
import io.lumen.storage.StorageConfig;
import java.util.List;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A pull costs what was missed, and no fault makes a watermark hide a record. */
@SuppressWarnings("JUnitMethodInvoked") // The invoked test is what must detect the mutation.
class WatermarkTest extends RawRecordFixture {
  private static final int STORED_COUNT = 40_000;
  private static final int MISSED_COUNT = 2_000;
  private static final int BATCH_SIZE = 500;

  /** Long enough for a round of repair, and for its watermarks to be durable. */
  private static final int ROUND_SECONDS = 20;

  private static final int AUDIT_SECONDS = 300;

  /** All keys are in four partitions, which are as full as those of a large node. */
  private static RecordList createRecords(int firstIndex, int count, long sequence) {
    var records = new RecordList();
    for (int index = firstIndex; index < firstIndex + count; index++) {
      String key = Meters.UNTRACKED_KEY_PREFIX + "{" + index % 4 + "}" + index;
      records.add(key.getBytes(UTF_8), sequence, new byte[32]);
    }
    return records;
  }

  @ParameterizedTest(name = "isRestarted={0}")
  @ValueSource(booleans = {true, false})
  void pullSendsLessThanTwiceTheMissedBytes(boolean isRestarted) {
    startFilledCluster();
    SimulatedNode home = getNode(2);
    if (isRestarted) {
      home.powerOff();
    } else {
      isolateNodes(List.of(home));
    }
    runForSeconds(10);
    RecordList missed = saveInBatches(STORED_COUNT - MISSED_COUNT / 2, MISSED_COUNT, 2);
    if (isRestarted) {
      home.start();
    } else {
      home.getProcess().resetConnections();
      cluster.getNetwork().heal();
    }
    long sentBytes = countRepairBytes();

    runForSeconds(isRestarted ? 1 : 40);

    assertThat(home.isVoting()).isTrue();
    assertNodeHolds(home, missed);
    assertThat(countRepairBytes() - sentBytes).isLessThan(2L * missed.getByteCount());
  }

  @Test
  void keyedRoundsListChangingRecordsToOnlyOneSource() {
    startFilledCluster();
    runForSeconds(AUDIT_SECONDS);
    long sentBytes = countRepairBytes();
    long scannedCount = countScannedRecords();

    for (int sequence = 2; sequence < 2 + AUDIT_SECONDS / 60; sequence++) {
      saveInBatches(0, STORED_COUNT / 2, sequence);
      runForSeconds(60);
    }

    // Each of the three homes lists these keys once. Listing them to both sources would take six.
    long listingBytes = (long) Long.BYTES * STORED_COUNT / 2;
    assertThat(countRepairBytes() - sentBytes).isLessThan(7 * listingBytes / 2);
    assertThat(countScannedRecords() - scannedCount).isLessThan(9L * STORED_COUNT / 2);
  }

  /** Cleaning gives every record of the source a new commit number. */
  @Test
  void sourceThatHasRewrittenItsLogDoesNotResendItsRecords() {
    startFilledCluster();
    getNode(2).kill();
    RecordList missed = saveInBatches(STORED_COUNT, 20, 1);
    for (SimulatedNode source : List.of(getNode(0), getNode(1))) {
      source.getGateway().thread().execute(source.getContext().store::requestErasure);
    }
    assertWithinSeconds(
        280, () -> getNode(0).getContext().store.getCopiedBytes() > STORED_COUNT * 60L);
    long sentCount = countRepairRecords();

    getNode(2).start();
    cluster.waitUntilStable();

    assertNodeHolds(getNode(2), missed);
    assertThat(countRepairRecords() - sentCount).isLessThan(STORED_COUNT / 8);
  }

  @Test
  void undecidedKeyHoldsNoWatermarkBack() {
    startCluster(3);
    byte[] key = createRecords(0, 1, 1).getKey(0);
    getNode(2).kill();
    storeRecords(getNode(0), new RecordList().add(key, 1, new byte[] {0}));
    storeRecords(getNode(1), new RecordList().add(key, 1, new byte[] {1}));

    long commit = getNode(1).getContext().store.getDurableCommit();

    runForSeconds(3 * ROUND_SECONDS);

    Watermark watermark =
        getNode(0)
            .getContext()
            .watermarks
            .findWatermark(getNode(1).getDiskId(), List.of(PartitionRange.ALL));
    assertThat(watermark.sourceCommit()).isGreaterThanOrEqualTo(commit);
    assertThat(inspectRecord(getNode(0), key).getValue(0)).containsExactly(0);
  }

  @Test
  void digestsFindARecordBelowAWrongWatermark() {
    startCluster(3);
    RecordList records = createRecords(0, 1, 1);
    storeRecords(getNode(0), records);
    storeRecords(getNode(1), records);
    for (SimulatedNode source : List.of(getNode(0), getNode(1))) {
      var watermark = new Watermark(source.getContext().store.getDurableCommit(), 0);
      var ranges = List.of(PartitionRange.ALL);
      getNode(2).getContext().watermarks.advance(source.getDiskId(), ranges, watermark);
      getNode(2).getContext().keyedWatermarks.advance(source.getDiskId(), ranges, watermark);
    }
    runForSeconds(60);
    assertThat(getNode(2).getContext().store.getRecordCount()).isZero();

    runForSeconds(AUDIT_SECONDS - 60);

    assertNodeHolds(getNode(2), records);
  }

  /** A record joins the source's open commit after the source has answered with equal digests. */
  @Test
  void recordsOfTheSourcesOpenCommitStayAboveTheWatermark() {
    startCluster(3);
    SimulatedNode source = getNode(0);
    NodeStatistics statistics = getNode(2).getContext().statistics;
    assertWithinSeconds(ROUND_SECONDS, () -> statistics.repairRoundCount == 1);
    runForSeconds(14);
    source.getDisk().setHung(true);
    // The first record's commit is in flight, and the second one's stays open.
    for (int index = 1; index <= 2; index++) {
      RecordList commonRecords = createRecords(index, 1, 1);
      cluster.getNodes().forEach(node -> storeRecords(node, commonRecords));
    }
    assertWithinSeconds(2, () -> statistics.repairRoundCount == 2);
    runForSeconds(1);
    RecordList records = createRecords(0, 1, 1);
    storeRecords(source, records);
    source.getDisk().setHung(false);
    // Only the source may offer the record.
    new FrameHolds(cluster).drop(getNode(1), FrameType.FETCH_RECORDS);

    runForSeconds(3 * ROUND_SECONDS);

    assertNodeHolds(getNode(2), records);
  }

  @Test
  void recordsThatDidNotFitAreFetchedByTheNextCatchUp() {
    startCluster(3);
    SimulatedNode home = getNode(2);
    home.restartWithMemoryLimit(1);
    cluster.waitUntilStable();
    RecordList records = saveInBatches(0, 40, 1);
    runForSeconds(2 * ROUND_SECONDS);
    assertThat(home.getContext().store.getRecordCount()).isZero();

    home.restartWithMemoryLimit(StorageConfig.TINY.memoryLimitBytes());
    cluster.waitUntilStable();

    assertNodeHolds(home, records);
  }

  @Test
  void droppedPartitionsLoseTheirWatermarks() {
    startSampledCluster();
    SimulatedNode home = getNode(0);
    cluster.addNode(home.getRack()).start();
    waitUntilJoint();
    cluster.waitUntilStable();
    runForSeconds(5);
    assertThat(home.getContext().store.getRecordCount()).isLessThan(meters.size());

    home.powerOff();
    home.start();
    cluster.getOperator().remove(getNode(3));

    assertWithinSeconds(30, getNode(3)::isRetired);
    assertThat(cluster.getReplicas().findDifference()).isNull();
  }

  /** The watermarks are in the last commit, which survives. */
  @Test
  void damagedLogLosesItsWatermarks() {
    startSampledCluster();
    SimulatedNode home = getNode(2);
    long diskId = home.getDiskId();

    cluster.getDurability().loseDisk(home, disk -> disk.corruptOccurrences(meters.get(7).key));
    var rules = stallCopies(home);
    home.start();
    runForSeconds(2);
    new FrameHolds(cluster).release(rules);
    cluster.waitUntilStable();

    assertThat(home.getDiskId()).isNotEqualTo(diskId);
    assertThat(cluster.getReplicas().findDifference()).isNull();
  }

  /** The new disk numbers its commits from 1 again, below the watermark of the lost one. */
  @Test
  void watermarkOfALostSourceDoesNotApplyToItsReplacement() {
    startSampledCluster();
    eraseAndRestart(getNode(0));
    waitUntilJoint();
    cluster.waitUntilStable();
    getNode(2).kill();
    RecordList records = createRecords(0, 1, 1);
    storeRecords(getNode(0), records);
    getNode(1).kill();
    runForSeconds(2);

    getNode(2).start();
    assertWithinSeconds(30, getNode(2)::isVoting);

    assertNodeHolds(getNode(2), records);
  }

  /** Only the stored state of the other homes shows the rollback, after a power cut of all. */
  @Test
  void sourceThatIsRolledBackBelowAWatermarkTakesANewDiskId() {
    startSampledCluster();
    SimulatedNode source = getNode(0);
    long diskId = source.getDiskId();
    SimulatedDisk.Snapshot snapshot = source.getDisk().takeSnapshot();
    assertAllMetersWritable();
    runForSeconds(ROUND_SECONDS);

    cluster.getNodes().forEach(SimulatedNode::powerOff);
    cluster.getDurability().loseDisk(source, disk -> disk.restore(snapshot));
    cluster.getNodes().forEach(SimulatedNode::start);
    assertWithinSeconds(60, () -> source.getDiskId() != diskId && cluster.isStable());

    assertThat(cluster.getReplicas().findDifference()).isNull();
  }

  @Test
  void rolledBackHomeFetchesWhatItsLostWatermarksCovered() {
    startSampledCluster();
    SimulatedNode home = getNode(2);
    long diskId = home.getDiskId();
    SimulatedDisk.Snapshot snapshot = home.getDisk().takeSnapshot();
    assertAllMetersWritable();
    runForSeconds(ROUND_SECONDS);

    cluster.getDurability().loseDisk(home, disk -> disk.restore(snapshot));
    home.start();
    assertWithinSeconds(60, () -> home.getDiskId() != diskId && cluster.isStable());

    assertThat(cluster.getReplicas().findDifference()).isNull();
  }

  @Test
  void advancingCopyContinuesInTheFifthRunOfItsReceiver() {
    startCluster(3);
    List<byte[]> keys =
        IntStream.range(0, 3400)
            .mapToObj(index -> (Meters.UNTRACKED_KEY_PREFIX + index).getBytes(UTF_8))
            .toList();
    for (int index = 0; index < keys.size(); index += 20) {
      saveRecords(createRecords(keys.subList(index, index + 20), 1, "x".repeat(200)));
    }
    SimulatedNode joiner = cluster.addNode("rack-0");
    // A fetch is limited to an eighth of the commit buffer: two records.
    joiner.setStorageConfig(
        new StorageConfig(64 << 20, 4 << 10, false, 4 << 10, 32 << 10, 256 << 10, false));
    long delayNanos = MILLISECONDS.toNanos(100);
    cluster.getNetwork().setConditions(new NetworkConditions(delayNanos, delayNanos, 0, 0, 0));
    joiner.start();
    waitUntilJoint();
    for (int runSeconds : List.of(6, 6, 6, 90)) {
      runForSeconds(runSeconds);
      joiner.kill();
      joiner.start();
    }

    runForSeconds(70);

    assertThat(getRing().getEpoch()).isEqualTo(2);
    assertWithinSeconds(300, joiner::isVoting);
    assertThat(getRing().getEpoch()).isEqualTo(3);
  }

  @Test
  void scriptsDetectTheRemovalOfEachRule() {
    assertDetected(
        Mutation.NO_DIGEST_CONFIRMATION,
        new WatermarkTest()::digestsFindARecordBelowAWrongWatermark,
        "sequence on");
    assertDetected(
        Mutation.WATERMARK_IN_OPEN_COMMIT,
        new WatermarkTest()::recordsOfTheSourcesOpenCommitStayAboveTheWatermark,
        "sequence on");
    assertDetected(
        Mutation.WATERMARK_PASSES_OMISSIONS,
        new WatermarkTest()::recordsThatDidNotFitAreFetchedByTheNextCatchUp,
        "sequence on");
    assertDetected(
        Mutation.WATERMARK_SURVIVES_DROP,
        new WatermarkTest()::droppedPartitionsLoseTheirWatermarks,
        "below its watermark");
    assertDetected(
        Mutation.WATERMARK_SURVIVES_DISK_ID,
        new WatermarkTest()::damagedLogLosesItsWatermarks,
        "below its watermark");
    assertDetected(
        Mutation.WATERMARK_OF_ANY_SOURCE,
        new WatermarkTest()::watermarkOfALostSourceDoesNotApplyToItsReplacement,
        "");
  }

  private static void assertDetected(Mutation mutation, ThrowingCallable script, String message) {
    assertThat(mutation.applyDuring(() -> catchThrowable(script)))
        .as(mutation.name())
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining(message);
  }

  private void startFilledCluster() {
    startCluster(1, 3, ClusterSettings.FOR_LOAD);
    client = getNode(0).getGateway();
    saveInBatches(0, STORED_COUNT, 1);
    runForSeconds(ROUND_SECONDS);
  }

  /** The sampling checks the watermarks of the meters twice a second. */
  private void startSampledCluster() {
    startCluster(3);
    addMeters(50);
    cluster.getReplicas().startSampling();
    runForSeconds(ROUND_SECONDS);
  }

  private RecordList saveInBatches(int firstIndex, int count, long sequence) {
    IntStream.iterate(0, offset -> offset < count, offset -> offset + BATCH_SIZE)
        .mapToObj(it -> createRecords(firstIndex + it, Math.min(BATCH_SIZE, count - it), sequence))
        .forEach(this::saveRecords);
    return createRecords(firstIndex, count, sequence);
  }

  private long countScannedRecords() {
    return cluster.getNodes().stream()
        .mapToLong(it -> it.getContext().statistics.repairRecordsScanned)
        .sum();
  }

  private long countRepairBytes() {
    return cluster.getRunningNodes().stream()
        .mapToLong(it -> it.getContext().statistics.repairBytesSent)
        .sum();
  }
}
