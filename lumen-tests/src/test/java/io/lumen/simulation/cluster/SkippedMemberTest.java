package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Versions;
import io.lumen.simulation.FrameRule;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A member has records of other homes, as after an aborted removal, and is DOWN during a recovery.
 * Those of the recovered partitions must not replace later writes. It must keep the others.
 */
class SkippedMemberTest extends RawRecordFixture {
  private static final byte[] KEY = createKey(0);

  @Test
  void memberThatAdoptedTheRecoveryEpochDoesNotReplaceLaterWrites() {
    SimulatedNode member = startClusterAndFindNonHome(6, Versions.LOGGED_DROP_LEVEL);
    RecordList expected = saveRecordsAfterRecoveryWithout(member, true);

    eraseHomes(KEY, 2);
    member.start();
    runRecovery();

    assertHomesHold(expected);
  }

  @ParameterizedTest(name = "featureLevel={0}")
  @ValueSource(ints = {Versions.LIFE_CYCLE_LEVEL, Versions.LOGGED_DROP_LEVEL})
  void copyDoesNotReplaceLaterWritesInASecondRecovery(int featureLevel) {
    SimulatedNode member = startClusterAndFindNonHome(6, featureLevel);
    RecordList expected = saveRecordsAfterRecoveryWithout(member, false);
    RecordList ownRecords = createRecords(List.of(findKeyOf(member)), 1, "own");
    member.setSupportedFeatureLevel(Versions.LOGGED_DROP_LEVEL);

    eraseHomes(KEY, 2);
    restartOnCopy(member);
    runRecovery();

    assertHomesHold(expected);
    assertHomesHold(ownRecords);
  }

  /** The log keeps the dropped records, and the stored ring no longer shows a missed recovery. */
  @Test
  void unloggedDropIsRepeatedUnderANewDiskId() {
    SimulatedNode member = startClusterAndFindNonHome(6, Versions.LIFE_CYCLE_LEVEL);
    RecordList expected = saveRecordsAfterRecoveryWithout(member, false);
    member.setSupportedFeatureLevel(Versions.LOGGED_DROP_LEVEL);
    eraseHomes(KEY, 2);
    member.start();
    runForSeconds(5);

    restartOnCopy(member);
    runRecovery();

    assertHomesHold(expected);
  }

  @Test
  void copyThatStartsDuringTheEvictionOfItsOriginDropsTheRecords() {
    SimulatedNode member = startClusterAndFindNonHome(6, Versions.LOGGED_DROP_LEVEL);
    RecordList expected = saveRecordsAfterRecoveryWithout(member, false);
    List<FrameRule> rules =
        listHomes(KEY).stream().flatMap(home -> stallCopies(home).stream()).toList();
    assertWithinSeconds(400, () -> !getRing().isStable());

    restartOnCopy(member);
    assertWithinSeconds(
        10, () -> member.getContext().currentRing.getEpoch() == getRing().getEpoch());

    assertThat(getRing().isStable()).isFalse();
    assertThat(member.getContext().store.getRecordCount()).isEqualTo(1);
    new FrameHolds(cluster).release(rules);
    assertWithinSeconds(60, () -> getRing().findMember(member.getDiskId()) != null);
    cluster.waitUntilStable();
    assertHomesHold(expected);
  }

  @Test
  void memberKeepsTheLastCopyOfAPartitionThatWasNotRecovered() {
    SimulatedNode member = startClusterAndFindNonHome(9, Versions.LOGGED_DROP_LEVEL);
    byte[] otherKey = findKeyWithOtherHomes(List.of(member, listHomes(KEY).getFirst()));
    RecordList expected = createRecords(listKeysWithHomesOf(KEY), 9000, "saved");
    saveRecords(expected);
    storeRecords(member, expected);
    member.kill();
    eraseHomes(otherKey, 2);
    runRecovery();

    eraseHomes(KEY, 3);
    member.start();
    runRecovery();

    assertHomesHold(expected);
  }

  private SimulatedNode startClusterAndFindNonHome(int nodeCount, int featureLevel) {
    cluster = SimulatedCluster.startAtFeatureLevel(1, nodeCount, featureLevel);
    client = cluster.addClient();
    runForSeconds(1);
    List<SimulatedNode> homes = listHomes(KEY);
    return cluster.getNodes().stream().filter(it -> !homes.contains(it)).findFirst().orElseThrow();
  }

  /**
   * Returns records with sequence 500. The stopped {@code member} has their keys at sequence 9000,
   * and one record of its own partitions.
   */
  private RecordList saveRecordsAfterRecoveryWithout(SimulatedNode member, boolean adoptsRecovery) {
    List<byte[]> keys = listKeysWithHomesOf(KEY);
    saveRecords(createRecords(List.of(findKeyOf(member)), 1, "own"));
    storeRecords(member, createRecords(keys, 9000, "skipped"));
    var holds = new FrameHolds(cluster);
    List<FrameRule> rules = holds.drop(member, FrameType.FETCH_RECORDS);
    if (!adoptsRecovery) {
      member.kill();
    }
    eraseHomes(KEY, 2);
    runForSeconds(20);
    cluster.getOperator().recover();
    if (adoptsRecovery) {
      waitUntilJoint();
      runForSeconds(3);
      member.kill();
    }
    assertWithinSeconds(60, cluster.getOperator()::isIdle);
    holds.release(rules);
    runForSeconds(3);
    client = listHomes(KEY).getLast().getGateway();
    RecordList records = createRecords(keys, 500, "later");
    saveRecords(records);
    runForSeconds(1);
    assertHomesHold(records);
    return records;
  }

  private void runRecovery() {
    runForSeconds(20);
    cluster.getOperator().recover();
    assertWithinSeconds(60, cluster.getOperator()::isIdle);
    runForSeconds(3);
  }

  private void eraseHomes(byte[] key, int homeCount) {
    listHomes(key).subList(0, homeCount).forEach(this::eraseAndRestart);
  }

  private static void restartOnCopy(SimulatedNode node) {
    node.kill();
    node.getDisk().restoreAsCopy(node.getDisk().takeSnapshot());
    node.start();
  }

  private List<byte[]> listKeysWithHomesOf(byte[] key) {
    return listKeys().stream().filter(it -> listHomes(it).equals(listHomes(key))).toList();
  }

  private byte[] findKeyOf(SimulatedNode home) {
    return listKeys().stream().filter(it -> listHomes(it).contains(home)).findFirst().orElseThrow();
  }

  private static List<byte[]> listKeys() {
    return IntStream.range(0, 100).mapToObj(SkippedMemberTest::createKey).toList();
  }

  private static byte[] createKey(int index) {
    return (Meters.UNTRACKED_KEY_PREFIX + index).getBytes(UTF_8);
  }
}
