package io.lumen.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Partitions;
import io.lumen.protocol.Versions;
import io.lumen.ring.RingCodec;
import io.lumen.simulation.SimulatedDisk;
import io.lumen.storage.RecordStore;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An unconverted directory returns after a recovery. Sequence 9000 stands for a version that an
 * earlier release's recovery has lowered, so it must neither spread nor vanish without an operator.
 */
class SuspectRecordsTest extends RecoveryFixture {
  private List<byte[]> keys;
  private RecordList laterRecords;

  @ParameterizedTest(name = "level={0}, nodeCount={1}, isReplaced={2}, isCopy={3}")
  @CsvSource({
    "3,9,false,false",
    "3,4,false,true",
    "3,9,true,false",
    "3,9,true,true",
    "2,9,false,false",
    "2,9,true,false",
    "2,9,true,true"
  })
  void givenUpDirectoryKeepsItsRecordsUntilTheOperatorDiscardsThem(
      int level, int nodeCount, boolean isReplaced, boolean isCopy) {
    SimulatedNode node = startClusterAndSave(nodeCount, level);
    node.kill();
    SimulatedDisk.Snapshot snapshot = node.getDisk().takeSnapshot();
    listHomes(keys.getFirst()).stream().skip(isReplaced ? 0 : 1).forEach(this::eraseAndRestart);
    recoverAndSave();
    upgradeRunningNodes();

    cluster.getDurability().loseDisk(node, disk -> restoreDirectory(disk, snapshot, isCopy));

    assertSuspect(node);
    assertDiscardLetsItVote(node);
  }

  /**
   * With 9 nodes, a recovery of release 0.2.0 looks like three replacements. With 6, it is forced.
   */
  @ParameterizedTest(name = "level={0}, nodeCount={1}")
  @CsvSource({"3,6", "2,6", "2,9"})
  void evictedDirectoryIsSuspect(int level, int nodeCount) {
    SimulatedNode node = startClusterAndSave(nodeCount, level);
    evictNode(node);
    keys = listKeysOfFirstSet().stream().filter(keys::contains).toList();
    listHomes(keys.getFirst()).forEach(this::eraseAndRestart);
    recoverAndSave();
    upgradeRunningNodes();

    assertSuspect(node);
    assertDiscardLetsItVote(node);
  }

  /**
   * The paused node has stored the ring of its replacement, as release 0.2.0 did before it exited.
   */
  @Test
  void copyOfADirectoryThatKnowsItsUnmarkedRecoveryIsSuspect() {
    SimulatedNode node = startClusterAndSave(9, 2);
    node.kill();
    SimulatedDisk.Snapshot snapshot = node.getDisk().takeSnapshot();
    listHomes(keys.getFirst()).forEach(this::eraseAndRestart);
    recoverAndSave();
    cluster.getDurability().loseDisk(node, disk -> disk.restore(snapshot));
    commitMetadata(node, "ring", RingCodec.encode(getRing()));

    cluster.getDurability().loseDisk(node, disk -> disk.restoreAsCopy(disk.takeSnapshot()));
    node.start();
    runForSeconds(40);

    assertThat(node.getStopReason()).contains("has suspect records");
    assertThat(listValues(readRecords(keys))).isEqualTo(listValues(laterRecords));
  }

  @ParameterizedTest(name = "level={0}")
  @ValueSource(ints = {2, 3})
  void nodeThatWasEvictedDuringTheUpgradeRejoinsAndIsConverted(int level) {
    SimulatedNode node = startClusterAndSave(4, level);
    evictNode(node);
    upgradeRunningNodes();
    node.setSupportedFeatureLevel(Versions.LEVEL_5);

    node.start();

    assertWithinSeconds(120, () -> cluster.isVotingInLatestRing(node));
    assertWithinSeconds(
        10, () -> cluster.getNodes().stream().allMatch(it -> it.getContext().store.isConverted()));
    assertHomesHold(createRecords(KEYS, 9000, "earlier"));
  }

  @ParameterizedTest(name = "isCopy={0}")
  @ValueSource(booleans = {false, true})
  void replacedDirectoryKeepsItsRecordsIfNoRecoveryCanBeMissing(boolean isCopy) {
    SimulatedNode node = startClusterAndSave(3, 3);
    long replacedDiskId = node.getDiskId();
    SimulatedDisk.Snapshot snapshot = node.getDisk().takeSnapshot();
    eraseAndRestart(node);
    runForSeconds(30);
    cluster.getDurability().loseDisk(node, disk -> restoreDirectory(disk, snapshot, isCopy));

    node.start();
    cluster.waitUntil(
        "the directory knows its replacement, and has a new disk ID",
        () -> node.getDiskId() != replacedDiskId && node.getRing().wasReplaced(replacedDiskId));

    assertThat(node.getContext().store.getRecordCount()).isEqualTo(KEYS.size());
    assertWithinSeconds(90, () -> cluster.isVotingInLatestRing(node));
  }

  @ParameterizedTest(name = "isCopy={0}")
  @ValueSource(booleans = {false, true})
  void skippedMemberDiscardsOnlyItsRecordsOfTheRecoveredPartitions(boolean isCopy) {
    startClusterAndSave(6, 3);
    SimulatedNode member = findNonHome(keys.getFirst());
    long ownRecordCount = member.getContext().store.getRecordCount();
    storeRecords(member, createRecords(keys, 9000, "earlier"));
    member.kill();
    listHomes(keys.getFirst()).forEach(this::eraseAndRestart);
    recoverAndSave();
    cluster
        .getDurability()
        .loseDisk(member, disk -> restoreDirectory(disk, disk.takeSnapshot(), isCopy));

    assertSuspect(member);

    assertThat(member.getStopReason()).contains("recordCount=%d,".formatted(keys.size()));
    member.startDiscardingSuspectRecords();
    cluster.waitUntil("it has the ring", () -> member.getRing().hasRecoveredSince(0));
    assertThat(member.getContext().store.getRecordCount()).isEqualTo(ownRecordCount);
    assertDiscardLetsItVote(member);
  }

  /** Below level 3, the replacement of the joiner could have been a recovery. */
  @Test
  void memberThatMissedAMoveAndAReplacementHasSuspectRecordsOfTheMovedPartitions() {
    SimulatedNode member = startClusterAndSave(3, 2);
    member.kill();
    SimulatedNode joiner = cluster.addNode(member.getRack());
    joiner.start();
    assertWithinSeconds(60, () -> cluster.isVotingInLatestRing(joiner));
    eraseAndRestart(joiner);
    assertWithinSeconds(90, () -> cluster.isVotingInLatestRing(joiner));

    member.start();
    runForSeconds(10);

    long movedCount = KEYS.stream().filter(it -> listHomes(it).contains(joiner)).count();
    assertThat(member.getStopReason())
        .contains("has suspect records", "recordCount=%d,".formatted(movedCount));
  }

  @Test
  void memberKeepsTheLastCopyOfAPartitionThatWasNotRecovered() {
    SimulatedNode home = startClusterAndSave(9, 3);
    SimulatedNode member = findNonHome(keys.getFirst());
    byte[] otherKey = findKeyWithOtherHomes(List.of(member, home));
    RecordList expected = createRecords(keys, 9000, "earlier");
    storeRecords(member, expected);
    member.kill();
    listHomes(otherKey).subList(0, 2).forEach(this::eraseAndRestart);
    runRecovery();

    listHomes(keys.getFirst()).forEach(this::eraseAndRestart);
    member.start();
    runRecovery();

    assertHomesHold(expected);
  }

  @Test
  void dropThatRelease030DidNotLogIsRepeatedOnce() {
    startClusterAndSave(6, 3);
    SimulatedNode member = findNonHome(keys.getFirst());
    long ownRecordCount = member.getContext().store.getRecordCount();
    storeRecords(member, createRecords(keys, 9001, "superseded"));
    var partitions = new BitSet();
    keys.forEach(key -> partitions.set(Partitions.compute(key)));
    member.kill();
    commitMetadata(
        member,
        "superseded-partitions",
        new ByteSink().putLong(Long.MAX_VALUE).putBytes(partitions.toByteArray()).toArray());

    for (int startCount = 0; startCount < 2; startCount++) {
      member.start();
      assertThat(member.getContext().store.getRecordCount()).isEqualTo(ownRecordCount);
      runForSeconds(5);
      member.kill();
    }
  }

  /** Returns a home of {@code keys}. */
  private SimulatedNode startClusterAndSave(int nodeCount, int level) {
    startClusterAtLevel(nodeCount, level);
    keys = listKeysOfFirstSet();
    saveRecords(createRecords(KEYS, 9000, "earlier"));
    runForSeconds(3);
    return listHomes(keys.getFirst()).getFirst();
  }

  /** At level 2, it does not mark the final epoch, like release 0.2.0. */
  private void recoverAndSave() {
    if (getRing().getFeatureLevel() < Versions.PREVIOUS_RELEASE_LEVEL) {
      try (var _ = new MethodStub("io.lumen.allocation.RingChanges", "markRecoveryEnd", null)) {
        runRecovery();
      }
    } else {
      runRecovery();
    }
    laterRecords = createRecords(keys, 500, "later");
    saveRecords(laterRecords);
  }

  private void upgradeRunningNodes() {
    List<SimulatedNode> nodes = cluster.getRunningNodes();
    nodes.forEach(SimulatedNode::kill);
    nodes.forEach(it -> it.setSupportedFeatureLevel(Versions.LEVEL_5));
    nodes.forEach(SimulatedNode::start);
    assertWithinSeconds(60, () -> getRing().getFeatureLevel() == Versions.LEVEL_5);
    runForSeconds(5);
  }

  /** Commits a value to the directory of a stopped node, without a start of that node. */
  private void commitMetadata(SimulatedNode node, String key, byte[] value) {
    var thread = client.thread();
    thread.execute(
        () -> {
          RecordStore store =
              RecordStore.open(
                  node.getDisk().open(thread),
                  cluster.getSettings().storage(),
                  node.getName(),
                  node.getRack(),
                  new SplittableRandom(1),
                  thread);
          store.putMetadata(key, value);
          store.startCommit();
        });
    runForSeconds(1);
    node.getDisk().killProcess();
  }

  private void assertSuspect(SimulatedNode node) {
    node.setSupportedFeatureLevel(Versions.LEVEL_5);
    node.start();
    runForSeconds(40);

    assertThat(node.isRunning()).isFalse();
    assertThat(node.getStopReason())
        .contains("has suspect records", "lumen export --directory", "--discard-suspect");
    assertNodeHolds(node, createRecords(keys, 9000, "earlier"));
    assertThat(listValues(readRecords(keys))).isEqualTo(listValues(laterRecords));
  }

  private void assertDiscardLetsItVote(SimulatedNode node) {
    node.startDiscardingSuspectRecords();
    assertWithinSeconds(120, () -> cluster.isVotingInLatestRing(node));
    node.kill();
    node.start();
    runForSeconds(60);

    assertThat(cluster.isVotingInLatestRing(node)).isTrue();
    assertHomesHold(laterRecords);
  }
}
