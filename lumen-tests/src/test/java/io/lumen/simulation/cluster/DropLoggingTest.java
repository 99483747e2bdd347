package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.protocol.Records;
import io.lumen.protocol.Versions;
import io.lumen.storage.RecordStore;
import io.lumen.storage.StorageConfig;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Release 0.2.0 ignores a logged drop, so a log that it can open must not contain one. */
class DropLoggingTest extends RawRecordFixture {
  private static final String METADATA_KEY = "dropped-partitions";
  private static final List<byte[]> KEYS =
      IntStream.range(0, 20)
          .mapToObj(index -> (Meters.UNTRACKED_KEY_PREFIX + index).getBytes(UTF_8))
          .toList();

  @Test
  void dropIsLoggedOnlyOnceTheFeatureLevelExcludesARollback() {
    cluster = SimulatedCluster.startAtFeatureLevel(1, 3, Versions.LIFE_CYCLE_LEVEL);
    client = cluster.addClient();
    addMeters(20);
    upgradeNode(getNode(0));
    RecordStore store = getNode(0).getNode().getStore();

    SimulatedNode joiner = cluster.addNode(getNode(0).getRack());
    joiner.setSupportedFeatureLevel(Versions.LOGGED_DROP_LEVEL);
    joiner.start();
    assertWithinSeconds(30, () -> store.getRecordCount() < meters.size());
    runForSeconds(2);
    assertThat(store.getMetadata(METADATA_KEY)).isNull();

    upgradeNode(getNode(1));
    upgradeNode(getNode(2));
    assertWithinSeconds(60, () -> getRing().getFeatureLevel() == Versions.LOGGED_DROP_LEVEL);
    runForSeconds(2);
    assertThat(store.getMetadata(METADATA_KEY)).isNotNull();
    assertAllMetersReadable();
  }

  /** The recovery loses the resets that the survivor had dropped. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void restartAfterARecoveryDoesNotUndoAnUnloggedDrop(long seed) {
    SimulatedNode survivor = dropResetKeys(seed, 1);
    cluster.getNodes().subList(1, 4).forEach(this::eraseAndRestart);
    getNode(3).retire();

    assertRestartKeeps(survivor, recoverAndSave(KEYS));
  }

  @Test
  void memberThatARecoverySkippedDoesNotUndoItsUnloggedDrop() {
    SimulatedNode member = dropResetKeys(1, 2);
    SimulatedNode joiner = cluster.getNodes().getLast();
    List<byte[]> keys = KEYS.stream().filter(key -> listHomes(key).contains(joiner)).toList();
    member.kill();
    listHomes(keys.getFirst()).forEach(this::eraseAndRestart);
    RecordList expected = recoverAndSave(keys);
    member.start();
    cluster.waitUntilStable();
    runForSeconds(3);
    cluster.getOperator().remove(joiner);
    assertWithinSeconds(60, cluster.getOperator()::isIdle);

    assertRestartKeeps(member, expected);
  }

  /**
   * Starts a node in rack 0 and {@code otherRackSize} in each other rack, and returns the first.
   */
  private SimulatedNode dropResetKeys(long seed, int otherRackSize) {
    cluster = SimulatedCluster.startAtFeatureLevel(seed, 3, Versions.LIFE_CYCLE_LEVEL);
    client = cluster.addClient();
    SimulatedNode survivor = getNode(0);
    restartWithLargeSegments(survivor);
    KEYS.forEach(key -> cluster.getNodes().forEach(home -> replicateResetMarker(home, key)));
    for (int size = 1; size < otherRackSize; size++) {
      List.of(getNode(1), getNode(2)).forEach(node -> cluster.addNode(node.getRack()).start());
      cluster.waitUntilStable();
    }
    cluster.addNode(survivor.getRack()).start();
    assertWithinSeconds(30, () -> survivor.getNode().getStore().getRecordCount() < KEYS.size());
    return survivor;
  }

  private RecordList recoverAndSave(List<byte[]> keys) {
    runRecovery();
    client = getNode(1).getGateway();
    RecordList records = createRecords(keys, 500, "later");
    saveRecords(records);
    return records;
  }

  private void assertRestartKeeps(SimulatedNode node, RecordList expected) {
    node.kill();
    node.start();
    runForSeconds(60);

    assertHomesHold(expected);
    List<byte[]> keys = IntStream.range(0, expected.size()).mapToObj(expected::getKey).toList();
    assertThat(listValues(readRecords(keys))).isEqualTo(listValues(expected));
  }

  @Test
  void skippedMemberThatRestartsAsANewHomeDoesNotUndoItsDrop() {
    byte[] key = saveKeyAfterARecoveryWithoutItsFormerHome();
    SimulatedNode member = getNode(2);

    member.start();
    cluster.getOperator().remove(cluster.getNodes().getLast());
    waitUntilJoint();
    member.kill();
    member.start();
    runForSeconds(60);

    assertThat(listHomes(key)).contains(member);
    assertHomesHold(createRecords(List.of(key), 500, "later"));
  }

  @ParameterizedTest(name = "isRestarted={0}")
  @ValueSource(booleans = {false, true})
  void secondRecoveryDoesNotMergeTheRecordsThatTheFirstSkipped(boolean isRestarted) {
    byte[] key = saveKeyAfterARecoveryWithoutItsFormerHome();
    SimulatedNode member = getNode(2);
    runForSeconds(1);
    listHomes(key).subList(0, 2).forEach(this::eraseAndRestart);
    // A recovery merges nothing from a non-home of release 0.2.0.
    member.setSupportedFeatureLevel(Versions.LOGGED_DROP_LEVEL);

    member.start();
    if (isRestarted) {
      runForSeconds(5);
      member.kill();
      member.start();
    }
    runRecovery();

    assertHomesHold(createRecords(List.of(key), 500, "later"));
  }

  /** Returns the key. Node 2 is stopped, and its log has a dropped reset marker of that key. */
  private byte[] saveKeyAfterARecoveryWithoutItsFormerHome() {
    cluster = SimulatedCluster.startAtFeatureLevel(1, 5, Versions.LIFE_CYCLE_LEVEL);
    client = cluster.addClient();
    SimulatedNode member = getNode(2);
    restartWithLargeSegments(member);
    KEYS.forEach(
        key -> storeRecords(member, new RecordList().addTombstone(key, 1, Records.ABSENT)));
    SimulatedNode joiner = cluster.addNode(member.getRack());
    joiner.start();
    assertWithinSeconds(30, () -> member.getContext().store.getRecordCount() < KEYS.size());
    byte[] key =
        KEYS.stream().filter(it -> listHomes(it).contains(joiner)).findFirst().orElseThrow();
    runForSeconds(1);
    member.kill();
    listHomes(key).forEach(this::eraseAndRestart);
    runRecovery();
    client = joiner.getGateway();
    saveRecords(createRecords(List.of(key), 500, "later"));
    return key;
  }

  private void runRecovery() {
    runForSeconds(20);
    cluster.getOperator().recover();
    assertWithinSeconds(60, cluster.getOperator()::isIdle);
    runForSeconds(3);
  }

  private void restartWithLargeSegments(SimulatedNode node) {
    node.kill();
    // With larger segments, the few writes do not cause cleaning.
    node.setStorageConfig(
        new StorageConfig(64 << 20, 4096, false, 64 << 10, 2 << 20, 2 << 20, false));
    node.start();
    cluster.waitUntilStable();
  }

  private void upgradeNode(SimulatedNode node) {
    node.kill();
    node.setSupportedFeatureLevel(Versions.LOGGED_DROP_LEVEL);
    node.start();
    cluster.waitUntilStable();
  }
}
