package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Versions;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The count that {@code DBSIZE} returns while homes differ. */
class ExactKeyCountTest extends RawRecordFixture {
  private static byte[] createKey(String name) {
    return (Meters.UNTRACKED_KEY_PREFIX + name).getBytes(UTF_8);
  }

  private static RecordList createReadings(String namePrefix, int count, long sequence) {
    return createRecords(
        IntStream.range(0, count).mapToObj(index -> createKey(namePrefix + index)).toList(),
        sequence,
        "value");
  }

  private static CompletableFuture<Long> startCount(SimulatedNode node) {
    return CompletableFuture.completedFuture(node.getNode().getKeyCounter())
        .thenComposeAsync(it -> it.countKeys(), node.getGateway().thread()::execute);
  }

  private void assertCount(List<SimulatedNode> nodes, long expectedCount) {
    for (SimulatedNode node : nodes) {
      assertThat(cluster.join(startCount(node))).as("count of %s", node).isEqualTo(expectedCount);
    }
  }

  private void dropFrames(FrameType type) {
    var holds = new FrameHolds(cluster);
    cluster.getNodes().forEach(node -> holds.drop(node, type));
  }

  /** Stores what a write leaves that {@code getNode(missingIndex)} has missed. */
  private void storeOnQuorum(int missingIndex, RecordList records) {
    storeRecords(getNode((missingIndex + 1) % 3), records);
    storeRecords(getNode((missingIndex + 2) % 3), records);
  }

  @ParameterizedTest
  @ValueSource(ints = {Versions.GENERATION_LEVEL, Versions.LEVEL_5})
  void countsWritesAndDeletesThatEachHomeHasMissed(int featureLevel) {
    cluster = SimulatedCluster.startAtFeatureLevel(1, 3, featureLevel);
    dropFrames(FrameType.GET_DIGESTS);
    for (int index = 0; index < 3; index++) {
      storeOnQuorum(index, createReadings("spread-" + index, 500, 1));
      storeOnQuorum(index, createReadings("{tag}" + index, 1000, 1));
    }
    storeOnQuorum(1, new RecordList().addDeletion(createKey("{tag}00"), 1));
    storeOnQuorum(
        2,
        new RecordList().addReset(createKey("spread-00"), cluster.getSimulation().getUnixMillis()));

    assertCount(cluster.getNodes(), 4498);
  }

  @Test
  void equalCountsOfDifferentKeysAreNoAgreement() {
    startCluster(3);
    dropFrames(FrameType.GET_DIGESTS);
    for (int index = 0; index < 3; index++) {
      storeOnQuorum(index, createReadings("{tag}" + index, 1, 1));
    }

    assertCount(cluster.getNodes(), 3);
  }

  /** Expected to fail: passes while this known issue exists. The right count is 3. */
  @Test
  void omitsAKeyIfEachHomeHasMissedAnotherOneOfEqualHashes() {
    startCluster(3);
    dropFrames(FrameType.GET_DIGESTS);
    List<byte[]> keys = EqualHashTest.createCollisions(0, 3);
    for (int index = 0; index < 3; index++) {
      storeOnQuorum(index, createRecords(List.of(keys.get(index)), 1, "value"));
    }

    assertCount(cluster.getNodes(), 2);
  }

  /**
   * Expected to fail: passes while this known issue exists. Status and metrics use these totals.
   */
  @Test
  void gossipedTotalOmitsTheKeysThatTheCountingHomeHasMissed() {
    startCluster(3);
    dropFrames(FrameType.GET_DIGESTS);
    saveRecords(createReadings("a", 10, 1));
    storeOnQuorum(0, createReadings("b", 100, 1));

    runForSeconds(10);

    assertCount(cluster.getNodes(), 110);
    assertThat(getNode(1).getNode().getMembership().getTotals().estimateRecordCount())
        .isEqualTo(10);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void oneOutdatedHomeNeedsNoListing(int outdatedIndex) {
    startCluster(3);
    dropFrames(FrameType.GET_DIGESTS);
    dropFrames(FrameType.LIST_VERSIONS);
    storeOnQuorum(outdatedIndex, createReadings("a", 100, 1));

    assertCount(cluster.getNodes(), 100);
  }

  @Test
  void differentVersionsNeedNoListingWithOneHomePaused() {
    startCluster(3);
    dropFrames(FrameType.GET_DIGESTS);
    dropFrames(FrameType.LIST_VERSIONS);
    saveRecords(createReadings("a", 100, 1));
    storeRecords(getNode(1), createReadings("a", 100, 2));
    getNode(0).getProcess().pause();

    assertCount(List.of(getNode(1), getNode(2)), 100);
  }

  @Test
  void countsWithOneHomePausedAndAnotherOutdated() {
    startCluster(3);
    dropFrames(FrameType.GET_DIGESTS);
    storeOnQuorum(1, createReadings("a", 100, 1));
    getNode(0).getProcess().pause();

    assertCount(List.of(getNode(1), getNode(2)), 100);
  }

  @Test
  void countsAllReplicaSetsWithOneNodePaused() {
    startCluster(9);
    saveRecords(createReadings("a", 500, 1));
    getNode(0).getProcess().pause();

    assertCount(cluster.getNodes().subList(1, 9), 500);
  }

  @Test
  void callerDoesNotJoinAPassThatBeganBeforeItsWrite() {
    startCluster(6);
    byte[] key = createKey("a0");
    SimulatedNode source = listHomes(key).getFirst();
    List<SimulatedNode> otherHomes = listHomes(findKeyWithOtherHomes(listHomes(key)));
    otherHomes.forEach(node -> node.getProcess().pause());
    CompletableFuture<Long> firstCount = startCount(source);
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(100));
    saveRecords(createReadings("a", 1, 1));
    CompletableFuture<Long> secondCount = startCount(source);
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(10));
    assertThat(firstCount).isNotDone();
    otherHomes.forEach(node -> node.getProcess().resume());

    assertThat(cluster.join(secondCount)).isEqualTo(1);
  }
}
