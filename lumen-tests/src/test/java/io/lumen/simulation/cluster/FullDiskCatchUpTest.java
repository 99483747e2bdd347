package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.lumen.client.RecordList;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Partitions;
import io.lumen.routing.ReadResult;
import io.lumen.routing.Router;
import io.lumen.simulation.FrameRule;
import io.lumen.simulation.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stopped node misses more records than its full disk holds, and starts again. */
class FullDiskCatchUpTest extends RawRecordFixture {
  @Test
  void fullNodeVotesWithoutTheRecordsThatBothOtherHomesHold() {
    SimulatedNode node = saveRecordsWithoutFullNode();

    node.start();

    assertThat(cluster.pollUntil(node::isVoting, SECONDS.toNanos(30))).isTrue();
    assertThat(node.getNode().getStore().getRecordCount()).isLessThan(meters.size());
    assertThat(cluster.join(cluster.getRequests().read(node.getGateway(), meters)))
        .doesNotContain(CheckedRequests.FAILED);

    // The replacement of another home needs the full node as a source.
    SimulatedNode replacement = cluster.getNodes().getLast();
    cluster.getDurability().loseDisk(replacement, SimulatedDisk::erase);
    replacement.start();
    cluster.waitUntilStable();
    assertThat(replacement.getNode().getStore().getRecordCount()).isEqualTo(meters.size());

    node.getDisk().setFull(false);
    cluster.waitUntil(
        "the node is repaired", () -> node.getNode().getStore().getRecordCount() == meters.size());
  }

  /** Neither the node's report nor a full disk excuses a record that it has not asked about. */
  @ParameterizedTest(name = "isDiskFull={0}")
  @ValueSource(booleans = {false, true})
  void checkerDetectsASkippedCatchUpOfANodeThatReportsAFullDisk(boolean isDiskFull) {
    SimulatedNode node = saveRecordsWithoutFullNode();
    node.getDisk().setFull(isDiskFull);

    assertThat(Mutation.DISK_IS_ALWAYS_FULL.applyDuring(() -> startWithoutCatchUp(node)))
        .hasMessageStartingWith(Invariant.P9.name());
  }

  private Throwable startWithoutCatchUp(SimulatedNode node) {
    return Mutation.CATCH_UP_ENDS_AT_ONCE.applyDuring(
        () ->
            catchThrowable(
                () -> {
                  node.start();
                  cluster.waitUntil("the node votes", node::isVoting);
                }));
  }

  @Test
  void ringChangesAfterSpaceReturnsAndBeforeOmittedRecordsAreRepaired() {
    SimulatedNode node = saveRecordsWithoutFullNode();
    node.start();
    cluster.waitUntilStable();
    var holds = new FrameHolds(cluster);
    List<FrameRule> rules =
        holds.hold(List.of(node.getAddress()), cluster.getAddresses(), FrameType.FETCH_RECORDS);
    node.getDisk().setFull(false);
    cluster.waitUntil("the node detects free space", () -> !node.getNode().getStore().isDiskFull());

    cluster.addNode(node.getRack()).start();
    cluster.waitUntil("the join begins", () -> node.getContext().currentRing.getEpoch() > 1);

    holds.release(rules);
    cluster.waitUntilStable();
    cluster.getReplicas().waitUntilConverged();
    cluster.getDurability().checkAll(Invariant.P2, "after the join");
  }

  /** The failed reads are a known issue of the manual. */
  @Test
  void partitionsAreUnavailableWhileAFullHomeRefusesWriteBacksBesideAStoppedHome() {
    SimulatedNode node = saveRecordsWithoutFullNode();
    node.start();
    cluster.waitUntil("the node votes", node::isVoting);
    runForSeconds(5);
    assertThat(countUnavailablePartitions()).isZero();

    getNode(2).kill();
    runForSeconds(5);
    assertThat(cluster.join(cluster.getRequests().read(getNode(1).getGateway(), meters)))
        .contains(CheckedRequests.FAILED);
    runForSeconds(40);
    assertThat(countUnavailablePartitions()).isEqualTo(Partitions.COUNT);
    assertThat(node.getNode().isReady()).isFalse();

    node.getDisk().setFull(false);
    runForSeconds(10);
    assertThat(countUnavailablePartitions()).isZero();
    assertThat(cluster.join(cluster.getRequests().read(getNode(1).getGateway(), meters)))
        .doesNotContain(CheckedRequests.FAILED);
    getNode(2).start();
    cluster.waitUntilStable();
  }

  /** Writes that have timed out leave such records. */
  @ParameterizedTest(name = "isHolderFull={0}")
  @ValueSource(booleans = {false, true})
  void twoFullHomesAnswerForRecordsThatOnlyTheThirdHolds(boolean isHolderFull) {
    startCluster(3);
    getNode(1).getDisk().setFull(true);
    getNode(2).getDisk().setFull(true);
    List<byte[]> keys = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      keys.add((Meters.UNTRACKED_KEY_PREFIX + index).getBytes(UTF_8));
      storeRecords(getNode(0), new RecordList().add(keys.getLast(), 1, new byte[8000]));
    }
    getNode(0).getDisk().setFull(isHolderFull);
    runForSeconds(30);

    for (byte[] key : keys) {
      var read = new CompletableFuture<CompletableFuture<ReadResult>>();
      Router router = getNode(0).getNode().getRouter();
      getNode(0)
          .getGateway()
          .thread()
          .execute(() -> read.complete(router.readEach(new RecordList().addKey(key))));
      assertThat(cluster.join(read.thenCompose(result -> result)).failures()).isEmpty();
    }

    assertThat(getNode(1).getNode().getStore().getRecordCount()).isLessThan(keys.size());
    cluster.getNodes().forEach(node -> node.getDisk().setFull(false));
    cluster.waitUntilStable();
  }

  private int countUnavailablePartitions() {
    return getNode(1)
        .getNode()
        .getClusterMonitor()
        .getGossipedHealth()
        .computePartitionCounts()
        .unavailableCount();
  }

  @ParameterizedTest(name = "isDiskLost={0}")
  @ValueSource(booleans = {false, true})
  void fullNodeVotesBesideAStoppedHome(boolean isDiskLost) {
    SimulatedNode node = saveRecordsWithoutFullNode();
    SimulatedNode stoppedNode = cluster.getNodes().getLast();
    stoppedNode.kill();

    node.start();

    assertWithinSeconds(30, node::isVoting);
    List<Meter> storedMeters =
        meters.stream().filter(it -> inspectRecord(node, it.key).getSequence(0) >= 0).toList();
    assertThat(storedMeters).isNotEmpty().hasSizeLessThan(meters.size());
    assertThat(cluster.join(cluster.getRequests().read(node.getGateway(), storedMeters)))
        .doesNotContain(CheckedRequests.FAILED);
    // The other reads may fail, and the cluster checks that none is stale.
    cluster.join(cluster.getRequests().read(node.getGateway(), meters));

    if (isDiskLost) {
      cluster.getDurability().loseDisk(stoppedNode, SimulatedDisk::erase);
    }
    stoppedNode.start();
    cluster.waitUntilStable();
    assertThat(stoppedNode.getNode().getStore().getRecordCount()).isEqualTo(meters.size());
    cluster.getDurability().checkAll(Invariant.P2, "after the return");
  }

  @Test
  void fullNodeBesideAnUnreachableHomeNamesTheCauseAndCopiesWhenSpaceReturns() {
    SimulatedNode node = saveRecordsWithoutFullNode();
    cluster.getNetwork().partition(List.of(node.getAddress()), List.of(getNode(2).getAddress()));

    node.start();
    assertThat(cluster.pollUntil(node::isVoting, SECONDS.toNanos(30))).isFalse();
    assertThat(node.getNode().getActivity()).startsWith("waiting for disk space");

    node.getDisk().setFull(false);
    cluster.waitUntil(
        "the node has all records",
        () -> node.getNode().getStore().getRecordCount() == meters.size());
    cluster.getNetwork().heal();
    cluster.waitUntilStable();
  }

  @Test
  void fullNodeWithAWitnessedRollbackDoesNotVoteBesideAStoppedHome() {
    startCluster(3);
    SimulatedNode node = getNode(0);
    getNode(2).kill();
    runForSeconds(2);
    SimulatedDisk.Snapshot snapshot = node.getDisk().takeSnapshot();
    saveLargeRecords();
    runForSeconds(1);
    cluster.getDurability().loseDisk(node, disk -> disk.restore(snapshot));
    node.getDisk().setFull(true);

    node.start();

    assertThat(cluster.pollUntil(node::isVoting, SECONDS.toNanos(30))).isFalse();
  }

  @Test
  void fullNodeReportsNoWaitWhileItSkipsRecords() {
    SimulatedNode node = saveRecordsWithoutFullNode();
    node.start();
    BooleanSupplier isWaiting = () -> node.getNode().getActivity().contains("disk space");
    cluster.waitUntil("the first source stalls", isWaiting);
    cluster.waitUntil("the third home confirms records", () -> !isWaiting.getAsBoolean());

    List<FrameRule> rules =
        new FrameHolds(cluster)
            .hold(List.of(node.getAddress()), cluster.getAddresses(), FrameType.INSPECT);
    assertWithinSeconds(1, () -> rules.stream().anyMatch(FrameRule::hasMatched));

    assertThat(isWaiting.getAsBoolean()).isFalse();
  }

  @Test
  void fullNodeWaitsWhileEachOtherHomeHasARecordThatTheThirdLacks() {
    SimulatedNode node = saveRecordsWithoutFullNode();
    for (int index = 1; index <= 2; index++) {
      cluster.getNetwork().heal();
      cluster
          .getNetwork()
          .partition(
              List.of(cluster.getNodes().get(index).getAddress()),
              List.of(cluster.getNodes().get(3 - index).getAddress()));
      storeLargeRecord(cluster.getNodes().get(index), "only-" + index);
    }

    node.start();
    assertThat(cluster.pollUntil(node::isVoting, SECONDS.toNanos(20))).isFalse();

    cluster.getNetwork().heal();
    cluster.waitUntil("the node votes", node::isVoting);
  }

  @Test
  void fullNodeWaitsUntilTheThirdHomeHasFlushedItsRecords() {
    SimulatedNode node = saveRecordsWithoutFullNode();
    SimulatedDisk thirdDisk = cluster.getNodes().getLast().getDisk();
    thirdDisk.setHung(true);
    cluster.getRunningNodes().forEach(home -> storeLargeRecord(home, "unflushed"));

    node.start();
    assertThat(cluster.pollUntil(node::isVoting, SECONDS.toNanos(20))).isFalse();

    thirdDisk.setHung(false);
    cluster.waitUntil("the node votes", node::isVoting);
  }

  private SimulatedNode saveRecordsWithoutFullNode() {
    startCluster(3);
    SimulatedNode node = getNode(0);
    node.getDisk().setFull(true);
    node.kill();
    runForSeconds(2);
    saveLargeRecords();
    return node;
  }

  private void saveLargeRecords() {
    for (int index = 0; index < 100; index++) {
      meters.add(cluster.getMeters().add("meter-" + index));
      cluster.join(
          cluster.getRequests().write(client, List.of(meters.getLast().createNextVersion(8000))));
    }
  }

  private void storeLargeRecord(SimulatedNode home, String name) {
    byte[] key = (Meters.UNTRACKED_KEY_PREFIX + name).getBytes(UTF_8);
    storeRecords(home, new RecordList().add(key, 1, new byte[16_000]));
  }
}
