package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Outcome;
import io.lumen.ring.Ring;
import io.lumen.simulation.FrameRule;
import io.lumen.simulation.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A converted directory returns after a recovery that has lost all homes of some keys. It restores
 * the keys that nobody has written since, and changes no other.
 */
class MissedRecoveryTest extends RecoveryFixture {
  private static final long OLD_SEQUENCE = 9000;
  private static final long SWAP_GENERATION = 1000;
  private static final byte[] DELETED_VALUE = "deleted value".getBytes(UTF_8);

  enum Kind {
    /** A home that is off, and whose name no other disk takes. */
    LOST,
    EVICTED,
    /** A member with records of other homes, which is DOWN during the recovery. */
    SKIPPED,
    /** A home that returns at the address of its successor. */
    REPLACED,
    /** The same on another machine, while its successor runs. */
    REPLACED_ELSEWHERE,
    /** As {@link #REPLACED}, with a log that has lost its ring. */
    DAMAGED
  }

  private List<byte[]> keys;
  private SimulatedNode returningNode;
  private String oldValuePrefix = "old meter";

  @ParameterizedTest(name = "{0}, nodeCount={1}, isCopy={2}")
  @CsvSource({
    "LOST,9,false",
    "LOST,9,true",
    "LOST,4,false",
    "EVICTED,6,false",
    "EVICTED,6,true",
    "SKIPPED,6,false",
    "SKIPPED,6,true",
    "REPLACED,9,false",
    "REPLACED,6,true",
    "REPLACED_ELSEWHERE,6,false",
    "REPLACED_ELSEWHERE,6,true",
    "DAMAGED,6,false"
  })
  void directoryRestoresOnlyTheKeysThatWereNotWrittenAgain(
      Kind kind, int nodeCount, boolean isCopy) {
    loseKeys(kind, nodeCount, isCopy);

    returningNode.start();
    runForSeconds(60);

    assertKeysAreMerged();
    if (kind == Kind.REPLACED_ELSEWHERE) {
      assertThat(returningNode.getStopReason()).contains("belongs to a live node");
    } else {
      assertThat(cluster.isVotingInLatestRing(returningNode)).isTrue();
      runForSeconds(600);
      assertThat(cluster.getNodes())
          .allSatisfy(it -> assertThat(it.getDisk().containsBytes(DELETED_VALUE)).isFalse());
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"EVICTED", "SKIPPED", "REPLACED_ELSEWHERE"})
  void writeBackSurvivesAPowerCutAndDelaysTheDrop(Kind kind) {
    loseKeys(kind, 6, false);
    var holds = new FrameHolds(cluster);
    List<FrameRule> rules =
        holds.hold(
            List.of(returningNode.getAddress()), cluster.getAddresses(), FrameType.WRITE_BACK);
    returningNode.start();
    runForSeconds(40);
    assertThat(inspectRecord(returningNode, keys.getLast()).getSequence(0)).isEqualTo(OLD_SEQUENCE);

    returningNode.powerOff();
    listHomes(keys.getFirst())
        .forEach(it -> it.getProcess().resetConnections(returningNode.getAddress()));
    holds.release(rules);
    returningNode.start();
    runForSeconds(60);

    assertKeysAreMerged();
  }

  @ParameterizedTest
  @EnumSource(names = {"LOST", "EVICTED", "REPLACED", "DAMAGED"})
  void directoryRejoinsOnlyAfterItHasWrittenBack(Kind kind) {
    loseKeys(kind, 6, false);
    var holds = new FrameHolds(cluster);
    List<FrameRule> rules =
        holds.hold(
            List.of(returningNode.getAddress()), cluster.getAddresses(), FrameType.WRITE_BACK);
    returningNode.start();
    runForSeconds(40);

    assertThat(getRing().findMember(returningNode.getDiskId())).isNull();
    assertThat(returningNode.getNode().getActivity()).contains("is still writing back");
    holds.release(rules);
    assertWithinSeconds(60, () -> cluster.isVotingInLatestRing(returningNode));
    runForSeconds(60);
    assertKeysAreMerged();
  }

  /** Until it has the ring after the recovery, it has marked no partition. */
  @Test
  void directoryRejoinsOnlyAfterItHasAdoptedTheRing() {
    loseKeys(Kind.EVICTED, 9, true);
    var holds = new FrameHolds(cluster);
    List<FrameRule> rules =
        holds.drop(returningNode, FrameType.ANNOUNCE_RING, FrameType.GET_TOPOLOGY);
    int epoch = getRing().getEpoch();
    returningNode.start();
    runForSeconds(20);

    assertThat(getRing().getEpoch()).isEqualTo(epoch);
    holds.release(rules);
    assertWithinSeconds(60, () -> cluster.isVotingInLatestRing(returningNode));
  }

  /** The join may be what gives the homes their capacity, so it must not wait for that. */
  @Test
  void directoryRejoinsAndKeepsItsRecordsIfFullHomesRefuseThem() {
    oldValuePrefix = "x".repeat(30_000);
    loseKeys(Kind.EVICTED, 6, false);
    List<SimulatedNode> homes = listHomes(keys.getFirst());
    homes.forEach(it -> it.getDisk().setFull(true));
    returningNode.start();

    assertWithinSeconds(60, () -> cluster.isVotingInLatestRing(returningNode));
    assertThat(keys).anyMatch(key -> inspectRecord(homes.getLast(), key).getSequence(0) < 0);
    homes.forEach(it -> it.getDisk().setFull(false));
    runForSeconds(60);
    assertKeysAreMerged();
  }

  @Test
  void deleteWithoutAVersionIsRefusedAfterARecoveryAndAResetErasesTheLostReading() {
    loseKeys(Kind.EVICTED, 6, false);
    byte[] key = keys.getLast();

    assertThat(deleteCurrent(key)).contains("state the version to delete, or reset the key");

    saveRecords(new RecordList().addReset(key, SWAP_GENERATION));
    returningNode.start();
    runForSeconds(60);
    assertThat(readRecords(List.of(key)).getSequence(0)).isEqualTo(-1);
  }

  /** The client has been idle since before the recovery. */
  @ParameterizedTest(name = "isForwarding={0}")
  @ValueSource(booleans = {false, true})
  void onlyKeysWithChangedHomesNeedAVersionAfterARecovery(boolean isForwarding) {
    startCluster(9);
    Gateway idleClient = isForwarding ? cluster.addForwardingClient() : cluster.addDirectClient();
    client = idleClient;
    runForSeconds(1);
    byte[] key = KEYS.getFirst();
    byte[] otherKey = findKeyWithOtherHomes(listHomes(key));
    saveRecords(createRecords(List.of(key, otherKey), 1, "saved"));
    listHomes(key).subList(0, 2).forEach(this::eraseAndRestart);
    runRecovery();
    client = idleClient;

    assertThat(deleteCurrent(key)).contains("may have lost a higher version");
    assertThat(deleteCurrent(otherKey)).isEqualTo(Outcome.SAVED.name());
  }

  /** Returns the outcome's name, or the message of the failure. */
  private String deleteCurrent(byte[] key) {
    return callRouter(
        () ->
            client
                .router()
                .getLifeCycle()
                .deleteCurrent(key)
                .thenApply(deletion -> deletion.outcome().name())
                .exceptionally(Throwable::getMessage));
  }

  /** The second recovery merges the directory, or the directory writes back after it. */
  @ParameterizedTest
  @EnumSource(names = {"EVICTED", "SKIPPED", "REPLACED", "DAMAGED"})
  void directoryIsTheLastCopyAfterItsSuccessorsAreLost(Kind kind) {
    loseKeys(kind, 6, true);
    listHomes(keys.getFirst()).stream()
        .filter(it -> it != returningNode)
        .forEach(this::eraseAndRestart);

    returningNode.start();
    runRecovery();
    runForSeconds(60);

    assertHomesHold(createOldRecords());
  }

  @ParameterizedTest(name = "isCopy={0}")
  @ValueSource(booleans = {false, true})
  void recoveryMergesAReplacedDirectoryWhoseSuccessorsAreLost(boolean isCopy) {
    startCluster(3);
    RecordList expected = createRecords(KEYS, OLD_SEQUENCE, "saved");
    saveRecords(expected);
    SimulatedNode machine =
        createSecondMachine(getNode(0), getNode(0).getDisk().takeSnapshot(), isCopy);
    eraseAndRestart(getNode(0));
    runForSeconds(30);
    cluster.getNodes().subList(1, 3).forEach(this::eraseAndRestart);
    getNode(0).retire();
    runForSeconds(40);
    machine.start();
    runForSeconds(40);

    // Only the returning directory has a ring.
    runCommand(machine, FrameType.RECOVER, Frame.EMPTY_BODY);

    assertThat(listValues(readRecords(KEYS))).isEqualTo(listValues(expected));
  }

  @Test
  void evictedDiskRejoinsAfterAnAbortedRecoveryAndAReplacement() {
    startCluster(1, 4, new ClusterSettings(Duration.ofSeconds(40), false));
    saveRecords(createRecords(KEYS, 900, "saved"));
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
    assertThat(write).isDone();
    assertAllMetersReadable();
    assertWithinSeconds(90, () -> pausedHomes.stream().allMatch(cluster::isVotingInLatestRing));
  }

  /**
   * Leaves {@code returningNode} stopped with the only copy of {@code keys}. After the recovery,
   * the first key is deleted, the second swapped, and the third saved with another value.
   */
  private void loseKeys(Kind kind, int nodeCount, boolean isCopy) {
    startCluster(
        1,
        nodeCount,
        new ClusterSettings(Duration.ofSeconds(kind == Kind.EVICTED ? 40 : 300), false));
    keys = listKeysOfFirstSet();
    assertThat(keys).hasSizeGreaterThan(3);
    RecordList records = createOldRecords();
    saveRecords(records);
    SimulatedNode node = listHomes(keys.getFirst()).getFirst();
    if (kind == Kind.SKIPPED) {
      node = findNonHome(keys.getFirst());
      storeRecords(node, records);
    }
    runForSeconds(3);
    node.kill();
    if (kind == Kind.DAMAGED) {
      cluster.getDurability().loseDisk(node, disk -> damageStoredRings(disk, false));
    }
    SimulatedDisk.Snapshot snapshot = node.getDisk().takeSnapshot();
    if (kind == Kind.EVICTED) {
      evictNode(node);
    }
    listHomes(keys.getFirst()).stream()
        .skip(kind == Kind.LOST ? 1 : 0)
        .forEach(this::eraseAndRestart);
    runRecovery();
    saveRecords(
        new RecordList()
            .addDeletion(keys.get(0), OLD_SEQUENCE)
            .add(keys.get(1), SWAP_GENERATION, 1, "new meter".getBytes(UTF_8))
            .add(keys.get(2), OLD_SEQUENCE, "other value".getBytes(UTF_8)));
    if (kind == Kind.REPLACED_ELSEWHERE) {
      returningNode = createSecondMachine(node, snapshot, isCopy);
    } else {
      returningNode = node;
      cluster.getDurability().loseDisk(node, disk -> restoreDirectory(disk, snapshot, isCopy));
    }
  }

  private RecordList createOldRecords() {
    return createRecords(keys.subList(1, keys.size()), OLD_SEQUENCE, oldValuePrefix)
        .add(keys.getFirst(), OLD_SEQUENCE, DELETED_VALUE);
  }

  private void assertKeysAreMerged() {
    for (SimulatedNode home : listHomes(keys.getFirst())) {
      assertThat(inspectRecord(home, keys.getFirst()).getValue(0)).isNullOrEmpty();
    }
    assertHomesHold(
        new RecordList().add(keys.get(1), SWAP_GENERATION, 1, "new meter".getBytes(UTF_8)));
    assertHomesHold(new RecordList().add(keys.get(2), OLD_SEQUENCE, "other value".getBytes(UTF_8)));
    assertHomesHold(createRecords(keys.subList(3, keys.size()), OLD_SEQUENCE, oldValuePrefix));
  }
}
