package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Status;
import io.lumen.ring.Member;
import io.lumen.simulation.FrameRule;
import io.lumen.simulation.NetworkConditions;
import io.lumen.storage.StorageConfig;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A ring change that cannot complete does not begin, or is aborted and blocks nothing. */
class StalledChangeTest extends RingChangeFixture {
  private static final long MEMORY_LIMIT_BYTES = 128 << 10;

  @Test
  void evictionWithoutCapacityDoesNotBlockRingChanges() {
    startFilledCluster(6, MEMORY_LIMIT_BYTES * 6 / 10);
    SimulatedNode dead = getNode(5);
    dead.kill();
    runForSeconds(660);
    assertThat(getRing().getEpoch()).isEqualTo(1);

    dead.start();
    cluster.addNode(dead.getRack()).start();

    assertWithinSeconds(10, cluster::isStable);
  }

  @Test
  void largeNodeReceivesThePartitionsInPlaceOfASmallOne() {
    startCluster(1, 9, new ClusterSettings(Duration.ofSeconds(20), false));
    fillCluster(MEMORY_LIMIT_BYTES * 8 / 10);
    restartWithMemoryLimit(getNode(2), 8 * MEMORY_LIMIT_BYTES);
    SimulatedNode deadNode = getNode(8);
    deadNode.kill();

    assertWithinSeconds(40, () -> getRing().findMember(deadNode.getName()) == null);

    // The uneven shares block no change in another rack.
    SimulatedNode joiner = cluster.addNode("rack-0");
    joiner.start();
    assertWithinSeconds(20, () -> getRing().isStable() && cluster.isVotingInLatestRing(joiner));
    deadNode.start();
    assertWithinSeconds(20, cluster::isStable);
  }

  @Test
  void removalWithoutCapacityFails() {
    startFilledCluster(6, MEMORY_LIMIT_BYTES * 6 / 10);

    Frame reply = runCommand(getNode(0), FrameType.REMOVE, Frame.encodeText("node-5"));

    assertThat(reply.status()).isEqualTo(Status.REFUSED);
    assertThat(reply.decodeText()).contains("node-2 lacks the memory", "--memory-limit");
    assertThat(getRing().getEpoch()).isEqualTo(1);
  }

  @Test
  void shortageInOneRackDoesNotFailARemovalInAnother() {
    startFilledCluster(6, MEMORY_LIMIT_BYTES * 6 / 10);
    restartWithMemoryLimit(getNode(1), 4 * MEMORY_LIMIT_BYTES);
    sendRequest(createClientLink(), getNode(0), FrameType.REMOVE, Frame.encodeText("node-5"));

    Frame reply = runCommand(getNode(0), FrameType.REMOVE, Frame.encodeText("node-4"));

    assertThat(reply.status()).as(reply.decodeText()).isEqualTo(Status.OK);
    assertThat(getRing().findMember("node-5")).isNotNull();
  }

  @Test
  void undersizedJoinerLeavesOneNodeFailureTolerated() {
    startFilledCluster(3, MEMORY_LIMIT_BYTES / 2);
    SimulatedNode joiner = cluster.addNode("rack-0");
    joiner.setStorageConfig(StorageConfig.TINY.withMemoryLimitBytes(MEMORY_LIMIT_BYTES / 8));
    joiner.start();
    runForSeconds(60);

    getNode(1).kill();
    runForSeconds(30);

    assertAllMetersWritable();
    assertThat(joiner.getNode().getActivity()).contains("lacks the memory");
    cluster.getOperator().remove(joiner);
    assertWithinSeconds(30, joiner::isRetired);
  }

  @Test
  void joinerWithoutDiskSpaceJoinsOnceItIsFreed() {
    startCluster(3);
    addMeters(2000);
    SimulatedNode joiner = cluster.addNode("rack-0");
    joiner.getDisk().setCapacityBytes(300 << 10);
    joiner.start();
    runForSeconds(10);
    assertThat(getRing().getEpoch()).isEqualTo(1);
    assertThat(joiner.getNode().getActivity()).contains("lacks the disk space");

    joiner.getDisk().setFull(false);

    assertWithinSeconds(10, cluster::isStable);
  }

  @Test
  void joinerThatReachesOneSourceDoesNotDelayAnotherJoiner() {
    startCluster(3);
    addMeters(50);
    SimulatedNode isolated = cluster.addNode("rack-0");
    cluster
        .getNetwork()
        .partitionOneWay(
            List.of(getNode(1).getAddress(), getNode(2).getAddress()),
            List.of(isolated.getAddress()));
    isolated.start();
    runForSeconds(10);
    assertThat(getRing().getEpoch()).isEqualTo(1);

    SimulatedNode healthy = cluster.addNode("rack-1");
    healthy.start();

    assertWithinSeconds(15, healthy::isVoting);
    cluster.getNetwork().heal();
    assertWithinSeconds(20, cluster::isStable);
  }

  @Test
  void stalledJoinIsAbortedAndBacksOffUntilRestart() {
    startCluster(3);
    addMeters(50);
    SimulatedNode joiner = cluster.addNode("rack-0");
    List<FrameRule> rules = startStalledJoin(joiner);

    assertWithinSeconds(62, () -> getRing().isStable());
    runForSeconds(10);
    // The backoff is in the ring, so a proposer's restart does not end it.
    getNode(0).kill();
    getNode(0).start();
    runForSeconds(105);
    assertThat(getRing().getEpoch()).isEqualTo(3);
    assertThat(joiner.getNode().getActivity()).contains("made no progress", "120 s");
    assertWithinSeconds(90, () -> getRing().getEpoch() == 5);
    runForSeconds(400);
    assertThat(getRing().getEpoch()).isEqualTo(5);

    new FrameHolds(cluster).release(rules);
    joiner.kill();
    joiner.start();
    assertWithinSeconds(10, cluster::isStable);
    assertThat(getRing().getBackoffs()).isEmpty();
  }

  /** The joiner is never DOWN for 15 s, and runs for less than a tenth of the time. */
  @Test
  void joinerInCrashLoopIsAbortedAndItsRestartsDoNotEndTheBackoff() {
    startCluster(3);
    addMeters(50);
    SimulatedNode joiner = cluster.addNode("rack-0");
    startStalledJoin(joiner);

    runCrashLoop(joiner, 10);
    assertThat(getRing().getEpoch()).isEqualTo(3);
    runCrashLoop(joiner, 5);

    assertThat(getRing().getEpoch()).isEqualTo(3);
    getNode(1).kill();
    runForSeconds(2);
    assertAllMetersWritable();
  }

  private void runCrashLoop(SimulatedNode node, int cycleCount) {
    for (int cycleIndex = 0; cycleIndex < cycleCount; cycleIndex++) {
      node.kill();
      runForSeconds(11);
      node.start();
      runForSeconds(1);
    }
  }

  @Test
  void stalledRemovalFailsItsCommand() {
    startCluster(4);
    addMeters(50);
    stallCopies(getNode(0));

    Frame reply = runCommand(getNode(1), FrameType.REMOVE, Frame.encodeText("node-3"));

    assertThat(reply.decodeText()).contains("was aborted", "node-0 made no progress");
    runForSeconds(30);
    assertThat(getRing().getEpoch()).isEqualTo(3);
  }

  @Test
  void removalThatRanOutOfMemoryIsRefusedUntilTheLimitIsRaised() {
    startFilledCluster(4, 0);
    // The sources' average record is far smaller than those that node-0 would copy.
    while (getNode(3).getNode().getStore().getMemoryBytes() < MEMORY_LIMIT_BYTES / 2) {
      meters.add(cluster.getMeters().add("meter-" + meters.size()));
      int valueBytes =
          cluster.getHomes(meters.getLast()).contains(getRing().findMember("node-3")) ? 1000 : 16;
      var versions = List.of(meters.getLast().createNextVersion(valueBytes));
      cluster.join(cluster.getRequests().write(client, versions));
    }
    restartWithMemoryLimit(getNode(0), MEMORY_LIMIT_BYTES * 7 / 16);
    assertThat(removeNode("node-3").decodeText()).contains("was aborted");
    runForSeconds(45);

    assertThat(removeNode("node-3").decodeText())
        .contains("delays the next attempt", "node-0 made no progress");

    assertThat(getRing().getEpoch()).isEqualTo(3);
    restartWithMemoryLimit(getNode(0), MEMORY_LIMIT_BYTES);
    cluster.getOperator().remove(getNode(3));
    assertWithinSeconds(30, getNode(3)::isRetired);
  }

  @Test
  void repeatedRemovalOfDeadNodeBacksOff() {
    startCluster(4);
    addMeters(50);
    List<FrameRule> rules = stallCopies(getNode(0));
    getNode(3).kill();
    cluster.getOperator().remove(getNode(3));

    // The attempts begin after 0 s and 60 + 120 s. The third is due 60 + 480 s after the second.
    runForSeconds(600);
    assertThat(getRing().getEpoch()).isEqualTo(5);

    new FrameHolds(cluster).release(rules);
    assertWithinSeconds(150, cluster::isStable);
  }

  @Test
  void blockedRemovalDoesNotDelayReplacementOfSameNode() {
    startCluster(4);
    addMeters(50);
    getNode(0).restartWithMemoryLimit(getNode(0).getNode().getStore().getMemoryBytes());
    cluster.waitUntilStable();
    SimulatedNode joiner = cluster.addNode("rack-1");
    joiner.restartWithMemoryLimit(1);
    cluster.getOperator().remove(getNode(3));
    runForSeconds(10);

    eraseAndRestart(getNode(3));

    assertWithinSeconds(10, () -> cluster.isVotingInLatestRing(getNode(3)));
  }

  /** The node with the request would begin the removal again after each preemption. */
  @Test
  void replacementDoesNotPreemptRemovalOfSameNode() {
    startCluster(4);
    addMeters(50);
    stallCopies(getNode(0));
    getNode(3).kill();
    sendRequest(createClientLink(), getNode(2), FrameType.REMOVE, Frame.encodeText("node-3"));
    waitUntilJoint();

    eraseAndRestart(getNode(3));
    runForSeconds(50);

    assertThat(getRing().getEpoch()).isEqualTo(2);
    assertWithinSeconds(30, () -> cluster.isVotingInLatestRing(getNode(3)));
  }

  @Test
  void stalledChangesOfSeveralNodesLeaveRingStableHalfOfTheTime() {
    startCluster(3);
    addMeters(50);
    int jointSeconds = 0;
    for (int second = 0; second < 600; second++) {
      if (second % 50 == 0 && second < 250) {
        SimulatedNode joiner = cluster.addNode("rack-" + second % 3);
        stallCopies(joiner);
        joiner.start();
      }
      runForSeconds(1);
      jointSeconds += getRing().isStable() ? 0 : 1;
    }
    assertThat(jointSeconds).isBetween(120, 310);
  }

  @Test
  void joinerWithCompleteCopyDoesNotWaitForStalledOne() {
    startCluster(3);
    addMeters(50);

    assertJoinerDoesNotWaitForStalledOne("rack-0", "rack-1");
  }

  @Test
  void joinerDoesNotBackOffForStalledRemovalsInItsRack() {
    startCluster(12);
    addMeters(200);
    List.of(0, 3).forEach(index -> stallCopies(getNode(index)));
    SimulatedNode stalled = cluster.addNode("rack-1");
    stallCopies(stalled);
    stalled.start();
    assertWithinSeconds(70, () -> getRing().getEpoch() == 3);
    // All three changes become due in the stable period, so they begin together.
    SimulatedNode healthy = cluster.addNode("rack-0");
    healthy.start();
    List.of(6, 9).forEach(index -> cluster.getOperator().remove(getNode(index)));
    assertWithinSeconds(70, () -> getRing().getEpoch() == 4);
    assertThat(getRing().getMembers()).filteredOn(Member::isLeaving).hasSize(2);
    assertThat(getRing().findMember(healthy.getDiskId())).isNotNull();

    assertWithinSeconds(70, healthy::isVoting);
  }

  @Test
  void retryOfStalledReplacementDoesNotDelayJoinerWithCompleteCopy() {
    startCluster(3);
    addMeters(50);
    stallCopies(getNode(2));
    eraseAndRestart(getNode(2));
    assertWithinSeconds(70, () -> getRing().getEpoch() == 3);
    // The joins begin 40 s before the replacement's backoff of 120 s ends.
    runForSeconds(80);

    assertJoinerDoesNotWaitForStalledOne("rack-2", "rack-2");
  }

  /** The backoff of each replacement ends within the stable period after the other. */
  @Test
  void replacementsThatStallInTurnDoNotStarveJoiner() {
    startCluster(6);
    addMeters(50);
    List.of(2, 5).forEach(index -> stallCopies(getNode(index)));
    eraseAndRestart(getNode(2));
    assertWithinSeconds(70, () -> getRing().getEpoch() == 3);
    runForSeconds(10);
    eraseAndRestart(getNode(5));
    waitUntilJoint();

    SimulatedNode healthy = cluster.addNode("rack-2");
    healthy.start();

    assertWithinSeconds(135, healthy::isVoting);
  }

  @Test
  void slowCopyRunsUntilLostDiskPreemptsIt() {
    startCluster(3);
    addMeters(2000);
    SimulatedNode joiner = cluster.addNode("rack-0");
    // A fetch is limited to an eighth of the commit buffer: two records.
    joiner.setStorageConfig(
        new StorageConfig(64 << 20, 4 << 10, false, 4 << 10, 32 << 10, 256 << 10, false));
    long delayNanos = MILLISECONDS.toNanos(100);
    cluster.getNetwork().setConditions(new NetworkConditions(delayNanos, delayNanos, 0, 0, 0));
    joiner.start();
    waitUntilJoint();
    runForSeconds(70);
    assertThat(getRing().getEpoch()).isEqualTo(2);

    eraseAndRestart(getNode(2));

    assertWithinSeconds(15, () -> getRing().findMember(getNode(2).getDiskId()) != null);
    assertThat(joiner.isVoting()).isFalse();
    cluster.getNetwork().setConditions(NetworkConditions.HEALTHY);
    assertWithinSeconds(30, cluster::isStable);
  }

  /** Each joiner already holds most of its records, which fill two thirds of its memory. */
  @Test
  void secondReplacementJoinsARunningOneWhoseRecordsFillHalfOfItsMemory() {
    startCluster(6);
    addMeters(400);
    List<SimulatedNode> joiners = List.of(getNode(2), getNode(5));
    var snapshots = joiners.stream().map(node -> node.getDisk().takeSnapshot()).toList();
    addMeters(20);
    for (SimulatedNode node : joiners) {
      long limitBytes = node.getNode().getStore().getMemoryBytes() * 3 / 2;
      var snapshot = snapshots.get(joiners.indexOf(node));
      // A hold would also stall the copy checks on the same connections.
      new FrameHolds(cluster).drop(node, FrameType.FETCH_RECORDS);
      cluster.getDurability().loseDisk(node, disk -> disk.restoreAsCopy(snapshot));
      node.restartWithMemoryLimit(limitBytes);
      waitUntilJoint();
    }

    assertWithinSeconds(
        40, () -> joiners.stream().allMatch(it -> getRing().findMember(it.getDiskId()) != null));
  }

  /** The running joiner fails each new copy check, so the two cannot begin together. */
  @Test
  void replacementIsNotAbortedForAnotherThatExcludesIt() {
    startCluster(6);
    addMeters(50);
    List<FrameRule> rules = stallCopies(getNode(2));
    eraseAndRestart(getNode(2));
    waitUntilJoint();
    var holds = new FrameHolds(cluster);
    rules.addAll(holds.drop(getNode(2), FrameType.CHECK_COPY));
    eraseAndRestart(getNode(5));

    runForSeconds(50);

    assertThat(getRing().getEpoch()).isEqualTo(2);
    holds.release(rules);
    assertWithinSeconds(30, cluster::isStable);
  }

  @Test
  void operatorAbortsChange() {
    startCluster(3);
    addMeters(50);
    SimulatedNode joiner = cluster.addNode("rack-0");
    List<FrameRule> rules = startStalledJoin(joiner);

    assertThat(abortChange(2).status()).isEqualTo(Status.OK);

    new FrameHolds(cluster).release(rules);
    runForSeconds(600);
    assertThat(getRing().getEpoch()).isEqualTo(3);
    assertThat(joiner.getNode().getActivity()).contains("abort-change");
    joiner.kill();
    joiner.start();
    cluster.waitUntilStable();
    assertThat(abortChange(4).decodeText()).contains("ended before it could be aborted");
  }

  private void assertJoinerDoesNotWaitForStalledOne(String stalledRack, String healthyRack) {
    SimulatedNode stalled = cluster.addNode(stalledRack);
    SimulatedNode healthy = cluster.addNode(healthyRack);
    stallCopies(stalled);
    stalled.start();
    healthy.start();
    waitUntilJoint();
    assertThat(getRing().getMembers()).hasSize(5);

    assertWithinSeconds(70, healthy::isVoting);
  }

  private Frame abortChange(int jointEpoch) {
    return runCommand(
        getNode(2), FrameType.ABORT_CHANGE, new ByteSink().putInt(jointEpoch).toBuffer());
  }

  private Frame removeNode(String name) {
    return runCommand(getNode(1), FrameType.REMOVE, Frame.encodeText(name));
  }

  private void restartWithMemoryLimit(SimulatedNode node, long limitBytes) {
    node.kill();
    node.setStorageConfig(StorageConfig.TINY.withMemoryLimitBytes(limitBytes));
    node.start();
    cluster.waitUntilStable();
  }

  private void startFilledCluster(int nodeCount, long memoryBytes) {
    startCluster(nodeCount);
    fillCluster(memoryBytes);
  }

  private void fillCluster(long memoryBytes) {
    for (SimulatedNode node : cluster.getNodes()) {
      restartWithMemoryLimit(node, MEMORY_LIMIT_BYTES);
    }
    while (cluster.getNodes().stream()
        .allMatch(node -> node.getNode().getStore().getMemoryBytes() < memoryBytes)) {
      addMeters(1);
    }
  }
}
