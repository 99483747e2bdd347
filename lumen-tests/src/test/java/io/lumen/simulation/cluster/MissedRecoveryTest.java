package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Outcome;
import io.lumen.ring.Ring;
import io.lumen.simulation.FrameRule;
import io.lumen.simulation.SimulatedDisk;
import io.lumen.storage.StorageConfig;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A disk with generation 1 of some keys returns after a recovery that has lost that generation. */
class MissedRecoveryTest extends RingChangeFixture {
  private static final long OLD_SEQUENCE = 100;
  private static final long NEW_SEQUENCE = 500;
  private static final List<byte[]> KEYS =
      IntStream.range(0, 20)
          .mapToObj(index -> (Meters.UNTRACKED_KEY_PREFIX + index).getBytes(UTF_8))
          .toList();

  /** With 4 nodes, the 3 lost homes are a majority, so the recovery is forced. */
  @ParameterizedTest(name = "nodeCount={0}, isCopy={1}")
  @CsvSource({"9,false", "9,true", "4,false", "4,true"})
  void lostDiskDoesNotReplaceLaterWrites(int nodeCount, boolean isCopy) {
    startCluster(nodeCount);
    writeSecondGeneration();
    List<SimulatedNode> homes =
        getRing().getReplicaSets().getFirst().homes().stream().map(cluster::getNode).toList();
    SimulatedNode returningNode = homes.getFirst();
    returningNode.kill();
    homes.subList(1, Ring.RACK_COUNT).forEach(this::eraseAndRestart);
    recoverAndWrite();
    assertThat(getRing().getEpoch() > 1000).as("isForced").isEqualTo(nodeCount == 4);

    assertReturnChangesNothing(returningNode, isCopy);
  }

  @ParameterizedTest(name = "isCopy={0}")
  @CsvSource({"false", "true"})
  void evictedDiskDoesNotReplaceLaterWrites(boolean isCopy) {
    startCluster(1, 6, new ClusterSettings(Duration.ofSeconds(40), false));
    writeSecondGeneration();
    SimulatedNode returningNode =
        cluster.getNode(getRing().getReplicaSets().getFirst().homes().getFirst());
    returningNode.kill();
    assertWithinSeconds(90, () -> getRing().isEvicted(returningNode.getName()));
    runForSeconds(3);
    getRing().getReplicaSets().getFirst().homes().stream()
        .map(cluster::getNode)
        .forEach(this::eraseAndRestart);
    recoverAndWrite();

    assertReturnChangesNothing(returningNode, isCopy);
  }

  /** The ring does not show that the replacement was a recovery, so the machine may rejoin. */
  @ParameterizedTest(name = "isCopy={0}, isRestarted={1}")
  @CsvSource({"false,false", "false,true", "true,false"})
  void diskThatAnUnmarkedRecoveryReplacedRejoinsWithoutItsRecords(
      boolean isCopy, boolean isRestarted) {
    startCluster(9);
    writeSecondGeneration();
    List<SimulatedNode> homes = listFirstHomes();
    SimulatedNode node = homes.getFirst();
    long replacedDiskId = node.getDiskId();
    SimulatedDisk.Snapshot snapshot = node.getDisk().takeSnapshot();
    homes.forEach(this::eraseAndRestart);
    recoverWithoutEndMark();

    cluster
        .getDurability()
        .loseDisk(
            node, isCopy ? disk -> disk.restoreAsCopy(snapshot) : disk -> disk.restore(snapshot));
    try (var _ = stubRingOfPreviousRelease()) {
      node.start();
      if (isRestarted) {
        cluster.waitUntil("the disk ID is new", () -> node.getDiskId() != replacedDiskId);
        node.powerOff();
        node.start();
      }
      runForSeconds(60);
    }

    assertThat(readSequences()).containsOnly(NEW_SEQUENCE);
    assertThat(cluster.isVotingInLatestRing(node)).isTrue();
  }

  /** With 9 nodes, the ring lists a lost member. With 6, it has a forced epoch. */
  @ParameterizedTest(name = "nodeCount={0}")
  @CsvSource({"9", "6"})
  void evictedDiskDoesNotReplaceWritesAfterAnUnmarkedRecovery(int nodeCount) {
    startCluster(1, nodeCount, new ClusterSettings(Duration.ofSeconds(40), false));
    writeSecondGeneration();
    SimulatedNode returningNode = listFirstHomes().getFirst();
    returningNode.kill();
    assertWithinSeconds(90, () -> getRing().isEvicted(returningNode.getName()));
    runForSeconds(3);
    List<SimulatedNode> homes = listFirstHomes();
    homes.forEach(this::eraseAndRestart);
    if (nodeCount == 9) {
      homes.getLast().retire();
    }
    recoverWithoutEndMark();
    returningNode.allowUnmarkedRecovery();

    try (var _ = stubRingOfPreviousRelease()) {
      assertReturnChangesNothing(returningNode, false);
    }
  }

  @ParameterizedTest(name = "isCopy={0}")
  @CsvSource({"false", "true"})
  void replacedDirectoryKeepsItsRecordsIfNoRecoveryCanBeMissing(boolean isCopy) {
    startCluster(3);
    writeKeys(900);
    runForSeconds(1);
    SimulatedNode node = listFirstHomes().getFirst();
    long replacedDiskId = node.getDiskId();
    SimulatedDisk.Snapshot snapshot = node.getDisk().takeSnapshot();
    eraseAndRestart(node);
    runForSeconds(30);

    cluster
        .getDurability()
        .loseDisk(
            node, isCopy ? disk -> disk.restoreAsCopy(snapshot) : disk -> disk.restore(snapshot));
    node.start();
    cluster.waitUntil(
        "the directory knows its replacement, and has a new disk ID",
        () ->
            node.getDiskId() != replacedDiskId
                && node.getRing() != null
                && node.getRing().wasReplaced(replacedDiskId));

    assertThat(node.getNode().getStore().getRecordCount()).isEqualTo(KEYS.size());
  }

  @Test
  void evictedDiskRejoinsAfterAnAbortedRecoveryAndAReplacement() {
    startCluster(1, 4, new ClusterSettings(Duration.ofSeconds(40), false));
    writeKeys(900);
    SimulatedNode evictedNode = getNode(3);
    evictedNode.kill();
    assertWithinSeconds(90, () -> getRing().isEvicted(evictedNode.getName()));
    runForSeconds(3);
    List<SimulatedNode> lostNodes = List.of(getNode(1), getNode(2));
    lostNodes.forEach(SimulatedNode::kill);
    List<SimulatedDisk.Snapshot> snapshots =
        lostNodes.stream().map(it -> it.getDisk().takeSnapshot()).toList();
    lostNodes.forEach(this::eraseAndRestart);
    runForSeconds(20);
    var holds = new FrameHolds(cluster);
    List<FrameRule> rules = holds.drop(getNode(0), FrameType.FETCH_RECORDS);
    for (int step = 0; step < 5; step++) {
      cluster.getOperator().requestRecoveryStep(getNode(0));
      runForSeconds(1);
    }
    assertThat(getRing().getKind()).isEqualTo(Ring.Kind.RECOVERY);
    runCommand(
        getNode(0), FrameType.ABORT_CHANGE, new ByteSink().putInt(getRing().getEpoch()).toBuffer());
    for (int index = 0; index < lostNodes.size(); index++) {
      lostNodes.get(index).kill();
      lostNodes.get(index).getDisk().restore(snapshots.get(index));
      lostNodes.get(index).start();
    }
    assertWithinSeconds(60, () -> getRing().isStable());
    holds.release(rules);
    runForSeconds(30);
    eraseAndRestart(getNode(1));
    runForSeconds(60);
    assertThat(getRing().hasRecoveredSince(0)).isFalse();

    evictedNode.start();

    assertWithinSeconds(120, () -> cluster.isVotingInLatestRing(evictedNode));
  }

  /** A directory that missed a recovery of release 0.2.0 has a ring below feature level 3. */
  private static MethodStub stubRingOfPreviousRelease() {
    return new MethodStub("io.lumen.topology.Eligibility", "precedesRecoveryMarks", 1);
  }

  @Test
  void copyOfDirectoryThatTookPartInRecoveryRejoins() {
    startCluster(3);
    writeSecondGeneration();
    SimulatedNode survivor = getNode(0);
    SimulatedDisk.Snapshot snapshot = survivor.getDisk().takeSnapshot();
    List.of(getNode(1), getNode(2)).forEach(this::eraseAndRestart);
    recoverAndWrite();

    cluster.getDurability().loseDisk(survivor, disk -> disk.restoreAsCopy(snapshot));
    survivor.start();

    assertWithinSeconds(30, () -> cluster.isVotingInLatestRing(survivor));
    assertThat(readSequences()).containsOnly(NEW_SEQUENCE);
  }

  @Test
  void resumedHomesAcknowledgeNoWriteInTheRingBeforeTheRecovery() {
    startCluster(6);
    addMeters(1);
    List<SimulatedNode> pausedHomes =
        cluster.getHomes(meters.getFirst()).stream().limit(2).map(cluster::getNode).toList();
    Gateway gateway = pausedHomes.getFirst().getGateway();
    cluster.join(cluster.getRequests().read(gateway, meters));
    pausedHomes.forEach(node -> node.getProcess().pause());
    runForSeconds(40);
    cluster.getOperator().recover();
    assertWithinSeconds(60, cluster.getOperator()::isIdle);
    runForSeconds(3);
    assertAllMetersWritable();

    var read = cluster.getRequests().read(gateway, meters);
    var write =
        cluster.getRequests().write(gateway, List.of(meters.getFirst().createNextVersion(1)));
    pausedHomes.forEach(node -> node.getProcess().resume());
    runForSeconds(10);

    assertThat(read.getNow(List.of())).doesNotContain(1L);
    assertThat(write.getNow(List.of())).doesNotContain(Outcome.SAVED);
    assertThat(pausedHomes).allMatch(SimulatedNode::isRetired);
  }

  @Test
  void restartDoesNotRestorePartitionsThatWereDroppedBeforeRecovery() {
    startCluster(3);
    SimulatedNode survivor = getNode(0);
    survivor.kill();
    // With larger segments, the few writes do not cause cleaning.
    survivor.setStorageConfig(
        new StorageConfig(64 << 20, 4096, false, 64 << 10, 2 << 20, 2 << 20, false));
    survivor.start();
    cluster.waitUntilStable();
    writeSecondGeneration();
    SimulatedNode joiner = cluster.addNode(survivor.getRack());
    joiner.start();
    assertWithinSeconds(30, () -> survivor.getNode().getStore().getRecordCount() < KEYS.size());
    runForSeconds(2);
    List.of(getNode(1), getNode(2), joiner).forEach(this::eraseAndRestart);
    joiner.retire();
    recoverAndWrite();

    survivor.kill();
    survivor.start();
    runForSeconds(60);

    assertThat(readSequences()).containsOnly(NEW_SEQUENCE);
  }

  private List<SimulatedNode> listFirstHomes() {
    return getRing().getReplicaSets().getFirst().homes().stream().map(cluster::getNode).toList();
  }

  /** Release 0.2.0 does not mark the final epoch of a recovery. */
  private void recoverWithoutEndMark() {
    try (var _ = new MethodStub("io.lumen.allocation.RingChanges", "markRecoveryEnd", null)) {
      recoverAndWrite();
    }
    assertThat(getRing().hasRecoveredSince(0)).isFalse();
  }

  private void writeSecondGeneration() {
    writeKeys(900);
    KEYS.forEach(
        key ->
            assertSaved(target -> target.writeRecord(new RecordList().addTombstone(key, 1, -1))));
    writeKeys(OLD_SEQUENCE);
    runForSeconds(3);
  }

  private void recoverAndWrite() {
    runForSeconds(20);
    cluster.getOperator().recover();
    assertWithinSeconds(60, cluster.getOperator()::isIdle);
    runForSeconds(3);
    client = cluster.getRunningNodes().getFirst().getGateway();
    writeKeys(NEW_SEQUENCE);
  }

  private void assertReturnChangesNothing(SimulatedNode node, boolean isCopy) {
    long recordCount = node.getNode().getStore().getRecordCount();
    if (isCopy) {
      SimulatedDisk.Snapshot snapshot = node.getDisk().takeSnapshot();
      node.getDisk().restoreAsCopy(snapshot);
    }

    node.start();
    runForSeconds(60);

    assertThat(readSequences()).containsOnly(NEW_SEQUENCE);
    assertThat(node.isRetired()).as("the node has exited").isTrue();
    assertThat(node.getNode().getStore().getRecordCount()).isPositive().isEqualTo(recordCount);
    var emptyNode = new SimulatedNode(cluster, node.getName(), node.getRack(), node.getAddress());
    emptyNode.start();
    assertWithinSeconds(90, emptyNode::isVoting);
  }

  private void writeKeys(long sequence) {
    for (byte[] key : KEYS) {
      assertSaved(target -> target.writeRecord(new RecordList().add(key, sequence, new byte[1])));
    }
  }

  private List<Long> readSequences() {
    client = cluster.addClient();
    runForSeconds(1);
    return KEYS.stream()
        .map(key -> callTarget(target -> target.readKeys(new RecordList().addKey(key))))
        .map(records -> records.getSequence(0))
        .toList();
  }

  private void assertSaved(Function<RouterTarget, CompletableFuture<Outcome>> request) {
    assertThat(callTarget(request)).isEqualTo(Outcome.SAVED);
  }

  private <T> T callTarget(Function<RouterTarget, CompletableFuture<T>> request) {
    return cluster.join(
        CompletableFuture.completedFuture(new RouterTarget(client.router()))
            .thenComposeAsync(request, client.thread()::execute));
  }
}
