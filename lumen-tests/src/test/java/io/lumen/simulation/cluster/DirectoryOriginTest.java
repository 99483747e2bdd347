package io.lumen.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Versions;
import io.lumen.ring.Member;
import io.lumen.simulation.FrameRule;
import io.lumen.simulation.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * After a recovery, a member's name does not prove that the member wrote a directory's records.
 * That matters below feature level 4, where no directory is converted.
 */
class DirectoryOriginTest extends RecoveryFixture {
  private static final RecordList LOST_RECORDS = createRecords(KEYS, 9000, "lost");
  private static final RecordList LATER_RECORDS = createRecords(KEYS, 500, "later");

  @ParameterizedTest(name = "isIdentityLost={0}")
  @ValueSource(booleans = {false, true})
  void givenUpDirectoryWithoutItsRingIsRefusedAtEveryStart(boolean isIdentityLost) {
    startClusterAtLevel(3, Versions.PREVIOUS_RELEASE_LEVEL);
    SimulatedNode node = getNode(0);
    getNode(2).kill();
    saveRecords(LOST_RECORDS);
    runForSeconds(3);
    node.kill();
    damageStoredRings(node.getDisk(), isIdentityLost);
    SimulatedDisk.Snapshot snapshot = node.getDisk().takeSnapshot();
    recoverFromSurvivor(getNode(2));

    cluster.getDurability().loseDisk(node, disk -> disk.restore(snapshot));
    assertDirectoryRefused(node);

    var restartedNode =
        new SimulatedNode(cluster, node.getName(), node.getRack(), node.getAddress());
    restartedNode.getDisk().restoreAsCopy(node.getDisk().takeSnapshot());
    assertDirectoryRefused(restartedNode);
  }

  @ParameterizedTest(name = "isCopy={0}")
  @ValueSource(booleans = {false, true})
  void abortedReplacementOfTheSurvivorIsRefused(boolean isCopy) {
    startClusterAtLevel(3, Versions.PREVIOUS_RELEASE_LEVEL);
    SimulatedNode node = getNode(0);
    node.kill();
    SimulatedDisk.Snapshot memberSnapshot = node.getDisk().takeSnapshot();
    cluster
        .getDurability()
        .loseDisk(node, isCopy ? disk -> disk.restoreAsCopy(memberSnapshot) : SimulatedDisk::erase);
    abortJoinAfterWrite(node);
    SimulatedDisk.Snapshot replacementSnapshot = node.getDisk().takeSnapshot();
    cluster.getDurability().loseDisk(node, disk -> disk.restore(memberSnapshot));
    var holds = new FrameHolds(cluster);
    List<FrameRule> rules = holds.drop(node, FrameType.FETCH_RECORDS);
    node.start();
    assertWithinSeconds(10, () -> node.getRing().getEpoch() == getRing().getEpoch());
    runForSeconds(3);
    node.kill();
    holds.release(rules);
    recoverFromSurvivor(node);

    cluster.getDurability().loseDisk(node, disk -> disk.restore(replacementSnapshot));

    assertDirectoryRefused(node);
  }

  /** The stored ring names the predecessor first, which is replaced by now. */
  @Test
  void copyOfAReplacementWithTheJointRingKeepsItsRecords() {
    startClusterAtLevel(3, Versions.PREVIOUS_RELEASE_LEVEL);
    SimulatedNode node = getNode(0);
    List<FrameRule> rules = stallCopies(node);
    eraseAndRestart(node);
    waitUntilJoint();
    runForSeconds(1);
    storeRecords(node, LATER_RECORDS);
    SimulatedDisk.Snapshot snapshot = node.getDisk().takeSnapshot();
    new FrameHolds(cluster).release(rules);
    cluster.waitUntilStable();

    cluster.getDurability().loseDisk(node, disk -> disk.restoreAsCopy(snapshot));
    stallCopies(node);
    node.start();
    runForSeconds(5);

    assertThat(node.getRing().getEpoch()).isGreaterThan(2);
    assertNodeHolds(node, LATER_RECORDS);
  }

  @Test
  void replacedDirectoryWithoutItsRingIsRefused() {
    startClusterAtLevel(3, Versions.PREVIOUS_RELEASE_LEVEL);
    saveRecords(LATER_RECORDS);
    runForSeconds(3);
    SimulatedNode node = getNode(0);
    cluster.getDurability().loseDisk(node, disk -> damageStoredRings(disk, false));
    SimulatedDisk.Snapshot snapshot = node.getDisk().takeSnapshot();
    eraseAndRestart(node);
    assertWithinSeconds(90, () -> cluster.isVotingInLatestRing(node));
    cluster.waitUntilStable();

    cluster.getDurability().loseDisk(node, disk -> disk.restore(snapshot));

    assertDirectoryRefused(node);
  }

  /** The replacement has a former member's name, and takes two disk IDs before it rejoins. */
  @Test
  void replacementWithoutItsRingRejoinsWithTheLastCopy() {
    startCluster(3);
    recoverFromSurvivor(getNode(2));
    SimulatedNode node = getNode(0);
    cluster.getNodes().forEach(SimulatedNode::kill);
    cluster.getDurability().loseDisk(node, disk -> damageStoredRings(disk, false));
    node.start();
    runForSeconds(1);
    cluster.getDurability().loseDisk(node, disk -> disk.restoreAsCopy(disk.takeSnapshot()));
    getNode(1).start();
    getNode(2).start();
    node.start();

    assertWithinSeconds(10, () -> node.getRing() != null);
    assertNodeHolds(node, LATER_RECORDS);
    assertWithinSeconds(90, () -> cluster.isVotingInLatestRing(node));
  }

  @ParameterizedTest(name = "isIdentityLost={0}")
  @ValueSource(booleans = {false, true})
  void survivorWithoutItsRingRejoins(boolean isIdentityLost) {
    startCluster(3);
    SimulatedNode node = getNode(2);
    recoverFromSurvivor(node);

    cluster.getDurability().loseDisk(node, disk -> damageStoredRings(disk, isIdentityLost));
    node.start();

    assertWithinSeconds(90, () -> cluster.isVotingInLatestRing(node));
    assertHomesHold(LATER_RECORDS);
  }

  @Test
  void copyWhoseJoinWasAbortedRejoinsAfterTheRecoveryOfOtherPartitions() {
    startCluster(9);
    List<SimulatedNode> lostHomes = listHomes(KEYS.getFirst()).subList(0, 2);
    Member lostHome = getRing().findMember(lostHomes.getLast().getDiskId());
    SimulatedNode node =
        cluster.getNodes().stream()
            .filter(it -> it != lostHomes.getFirst())
            .filter(it -> it.getRack().equals(lostHomes.getFirst().getRack()))
            .filter(it -> !getRing().findCoReplicas(it.getDiskId()).contains(lostHome))
            .findFirst()
            .orElseThrow();
    cluster.getDurability().loseDisk(node, disk -> disk.restoreAsCopy(disk.takeSnapshot()));
    abortJoinAfterWrite(node);
    lostHomes.forEach(this::eraseAndRestart);
    runRecovery();

    node.start();

    assertWithinSeconds(90, () -> cluster.isVotingInLatestRing(node));
    assertHomesHold(LOST_RECORDS);
  }

  /** The copy's stored ring is the joint epoch of a removal that was aborted. */
  @Test
  void copyOfANewHomeIsRefusedAfterItsOriginHasRegainedThePartition() {
    startClusterAtLevel(4, Versions.PREVIOUS_RELEASE_LEVEL);
    SimulatedNode node = getNode(0);
    List<FrameRule> rules = stallCopies(node);
    sendRequest(
        createClientLink(), getNode(1), FrameType.REMOVE, Frame.encodeText(getNode(3).getName()));
    waitUntilJoint();
    runForSeconds(1);
    storeRecords(node, LOST_RECORDS);
    SimulatedDisk.Snapshot snapshot = node.getDisk().takeSnapshot();
    runCommand(
        getNode(1), FrameType.ABORT_CHANGE, new ByteSink().putInt(getRing().getEpoch()).toBuffer());
    new FrameHolds(cluster).release(rules);

    assertCopyRefusedAfterRecovery(node, snapshot);
  }

  /** The copy's stored ring precedes the join in which its origin has dropped the partitions. */
  @Test
  void copyOfAnOldHomeIsRefusedAfterItsOriginHasRegainedThePartition() {
    startClusterAtLevel(3, Versions.PREVIOUS_RELEASE_LEVEL);
    SimulatedNode node = getNode(0);
    saveRecords(LOST_RECORDS);
    SimulatedDisk.Snapshot snapshot = node.getDisk().takeSnapshot();
    cluster.addNode(node.getRack()).start();
    waitUntilJoint();
    cluster.waitUntilStable();

    assertCopyRefusedAfterRecovery(node, snapshot);
  }

  @Test
  void copyOfAPermanentHomeRejoinsAfterARecovery() {
    startClusterAtLevel(3, Versions.PREVIOUS_RELEASE_LEVEL);
    SimulatedNode node = getNode(0);
    saveRecords(createRecords(KEYS, 100, "earlier"));
    SimulatedDisk.Snapshot snapshot = node.getDisk().takeSnapshot();
    recoverFromSurvivor(node);

    cluster.getDurability().loseDisk(node, disk -> disk.restoreAsCopy(snapshot));
    node.start();

    assertWithinSeconds(90, () -> cluster.isVotingInLatestRing(node));
    assertHomesHold(LATER_RECORDS);
  }

  /** Recovers the partitions of node 3, moves them to {@code node}, and starts it on the copy. */
  private void assertCopyRefusedAfterRecovery(SimulatedNode node, SimulatedDisk.Snapshot snapshot) {
    SimulatedNode home = getNode(3);
    List<byte[]> keys = KEYS.stream().filter(it -> listHomes(it).contains(home)).toList();
    assertThat(keys).isNotEmpty();
    runForSeconds(3);
    listHomes(keys.getFirst()).forEach(this::eraseAndRestart);
    runRecovery();
    client = getNode(1).getGateway();
    RecordList expected = createRecords(keys, 500, "later");
    saveRecords(expected);
    cluster.getOperator().remove(home);
    assertWithinSeconds(60, cluster.getOperator()::isIdle);

    cluster.getDurability().loseDisk(node, disk -> disk.restoreAsCopy(snapshot));
    node.start();
    runForSeconds(40);

    assertThat(listValues(readRecords(keys))).isEqualTo(listValues(expected));
    assertThat(node.getStopReason()).contains("has suspect records");
    assertNodeHolds(node, LOST_RECORDS);
  }

  /** Leaves {@code joiner} stopped, with the copied records and the ring of the abort. */
  private void abortJoinAfterWrite(SimulatedNode joiner) {
    List<FrameRule> rules = stallCopies(joiner);
    joiner.start();
    waitUntilJoint();
    runForSeconds(1);
    saveRecords(LOST_RECORDS);
    storeRecords(joiner, LOST_RECORDS);
    runCommand(
        cluster.getRunningNodes().stream().filter(it -> it != joiner).findFirst().orElseThrow(),
        FrameType.ABORT_CHANGE,
        new ByteSink().putInt(getRing().getEpoch()).toBuffer());
    runForSeconds(1);
    assertThat(joiner.getRing().getEpoch()).isEqualTo(3);
    assertThat(getRing().findMember(joiner.getDiskId())).isNull();
    joiner.kill();
    new FrameHolds(cluster).release(rules);
  }

  private void recoverFromSurvivor(SimulatedNode survivor) {
    survivor.kill();
    long diskId = getRing().findMember(survivor.getName()).diskId();
    cluster.getNodes().stream().filter(it -> it != survivor).forEach(this::eraseAndRestart);
    survivor.start();
    runRecovery();
    assertThat(getRing().findMember(diskId)).isNotNull();
    client = survivor.getGateway();
    saveRecords(LATER_RECORDS);
    client = cluster.addClient();
    runForSeconds(3);
  }

  private void assertDirectoryRefused(SimulatedNode node) {
    node.start();
    runForSeconds(40);

    assertThat(listValues(readRecords(KEYS))).isEqualTo(listValues(LATER_RECORDS));
    assertThat(node.getStopReason()).contains("has suspect records");
    assertThat(node.getNode().getStore().getRecordCount()).isEqualTo(KEYS.size());
  }
}
