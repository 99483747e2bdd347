package io.lumen.simulation.cluster;

import static io.lumen.simulation.OpenBugs.assertBugShows;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.lumen.membership.NodeState;
import io.lumen.membership.Problem;
import io.lumen.network.Address;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Status;
import io.lumen.protocol.Versions;
import io.lumen.ring.ChangeBackoff;
import io.lumen.simulation.FrameRule;
import io.lumen.storage.StorageException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The expected-to-fail tests of evictions, verdicts, reconnections and upgrades. */
class OpenRingBugsTest extends RawRecordFixture {
  private static final int EVICTION_DELAY_SECONDS = 90;
  private static final ClusterSettings SETTINGS =
      new ClusterSettings(Duration.ofSeconds(EVICTION_DELAY_SECONDS), false);

  /** In the control, the first attempt is not aborted. */
  @Test
  void abortedEvictionLengthensRejoin() {
    assertBugShows(
        (seed, isControl) -> {
          startCluster(seed, 6, SETTINGS);
          addMeters(50);
          SimulatedNode subject = getNode(5);
          List<FrameRule> rules = stallCopies(getNode(2));
          subject
              .getNode()
              .getMembership()
              .getLocalProblems()
              .reportProblem(Problem.SLOW_DISK, "set by the test");
          assertWithinSeconds(EVICTION_DELAY_SECONDS + 30, () -> !getRing().isStable());
          if (!isControl) {
            getNode(2).kill();
            assertWithinSeconds(60, () -> getRing().isStable());
            getNode(2).start();
          }
          new FrameHolds(cluster).release(rules);
          assertThat(isEvictedWithin(600, subject)).as("isEvicted").isTrue();
          return getRing().getMetadata().backoffs().stream()
              .anyMatch(it -> it.scope() == ChangeBackoff.Scope.REJOIN && it.delaySeconds() > 1800);
        });
  }

  /** A process runs for 3 s in every 63 s, and in the control not at all. */
  @Test
  void briefWakeUpsPreventEviction() {
    assertBugShows(
        (seed, isControl) -> {
          startCluster(seed, 6, SETTINGS);
          SimulatedNode subject = getNode(5);
          subject.getProcess().pause();
          for (int index = 0; index < 5; index++) {
            if (isEvictedWithin(60, subject)) {
              return false;
            }
            if (!isControl) {
              subject.getProcess().resume();
              runForSeconds(3);
              subject.getProcess().pause();
            }
          }
          return true;
        });
  }

  /** Another node of the dead one's rack has an fsync of 400 ms, except in the control. */
  @Test
  void busyReceiverBlocksEviction() {
    assertBugShows(
        (seed, isControl) -> {
          startCluster(seed, 9, SETTINGS);
          var keys = IntStream.range(0, 20).mapToObj(OpenRingBugsTest::createKey).toList();
          long fsyncNanos = MILLISECONDS.toNanos(isControl ? 1 : 400);
          getNode(5).getDisk().setFsyncLatency(fsyncNanos, fsyncNanos + 1);
          getNode(8).kill();
          for (int sequence = 1; sequence <= 5 * (EVICTION_DELAY_SECONDS + 45); sequence++) {
            var _ = startWrite(createRecords(keys, sequence, "value"));
            cluster.getSimulation().runFor(MILLISECONDS.toNanos(200));
          }
          return !getRing().isEvicted(getNode(8).getName())
              && getState(getNode(5)) == NodeState.BUSY;
        });
  }

  /** 42 nodes permit two to be out. In the control, the node in maintenance keeps running. */
  @Test
  void maintenanceBlocksOtherEviction() {
    assertBugShows(
        (seed, isControl) -> {
          startCluster(seed, 42, SETTINGS);
          SimulatedNode maintainedNode = getNode(20);
          long endUnixMillis = cluster.getSimulation().getUnixMillis() + HOURS.toMillis(2);
          ByteBuffer body =
              new ByteSink().putString(maintainedNode.getName()).putLong(endUnixMillis).toBuffer();
          assertThat(runCommand(getNode(0), FrameType.SET_MAINTENANCE, body).status())
              .isEqualTo(Status.OK);
          if (!isControl) {
            maintainedNode.kill();
          }
          getNode(17).kill();
          return !isEvictedWithin(2 * EVICTION_DELAY_SECONDS, getNode(17));
        });
  }

  /** A second node is stopped for 3 s in every minute, except in the control. */
  @Test
  void otherRestartResetsEvictionDelay() {
    assertBugShows(
        (seed, isControl) -> {
          startCluster(seed, 9, SETTINGS);
          getNode(8).kill();
          for (int index = 0; index < 4; index++) {
            if (isEvictedWithin(60, getNode(8))) {
              return false;
            }
            if (!isControl) {
              getNode(5).kill();
              runForSeconds(3);
              getNode(5).start();
            }
          }
          return true;
        });
  }

  /** In the control, the node is cut off from its own rack too. */
  @Test
  void nodeCutOffFromOtherRacksStays() {
    assertBugShows(
        (seed, isControl) -> {
          cutOffLastNode(seed, isControl);
          return !isEvictedWithin(3 * EVICTION_DELAY_SECONDS, getNode(5));
        });
  }

  /** Only TCP is blocked, in the control UDP too. A slot map names each unsuspected home. */
  @Test
  void slotMapNamesCutOffNode() {
    assertBugShows(
        (seed, isControl) -> {
          cutOffLastNode(seed, false);
          if (!isControl) {
            cluster.getNetwork().restrictPartitionsToTcp();
          }
          runForSeconds(45);
          var directory = getNode(2).getGateway().router().getEnvironment().directory();
          return !directory.isSuspected(getNode(5).getDiskId());
        });
  }

  /** In the control, datagrams are dropped inside that rack too. */
  @Test
  void rackWithoutUdpReportsNoProblem() {
    assertBugShows(
        (seed, isControl) -> {
          startCluster(seed, 6, SETTINGS);
          List<Address> rack = List.of(getNode(2).getAddress(), getNode(5).getAddress());
          cluster
              .getNetwork()
              .dropDatagrams(
                  (source, destination) ->
                      isControl
                          ? rack.contains(source) || rack.contains(destination)
                          : rack.contains(source) != rack.contains(destination));
          runForSeconds(80);
          var problems = getNode(5).getNode().getMembership().getLocalProblems().getProblems();
          return getState(getNode(5)) != NodeState.ALIVE && !problems.contains(Problem.UDP_BLOCKED);
        });
  }

  /** The last node never votes with the new release. In the control, it keeps the old one. */
  @Test
  void failedLastUpgradeBlocksRollback() {
    int level = Versions.CURRENT.supportedFeatureLevel();
    assertBugShows(
        (seed, isControl) -> {
          startCluster(seed, 3, ClusterSettings.DEFAULT);
          for (int index = 0; index < 2; index++) {
            restartWithLevel(getNode(index), level + 1);
            cluster.waitUntilStable();
          }
          cluster.getNetwork().restrictPartitionsToTcp();
          isolateNodes(List.of(getNode(2)));
          restartWithLevel(getNode(2), isControl ? level : level + 1);
          runForSeconds(10);
          restartWithLevel(getNode(2), level);
          cluster.getNetwork().heal();
          cluster.waitUntilStable();
          assertThat(getRing().getFeatureLevel()).isEqualTo(level);
          return catchThrowable(() -> restartWithLevel(getNode(1), level))
              instanceof StorageException;
        });
  }

  private void cutOffLastNode(long seed, boolean includesOwnRack) {
    startCluster(seed, 6, SETTINGS);
    addMeters(50);
    SimulatedNode subject = getNode(5);
    List<Address> blockedAddresses =
        cluster.getNodes().subList(0, 5).stream()
            .filter(node -> includesOwnRack || !node.getRack().equals(subject.getRack()))
            .map(SimulatedNode::getAddress)
            .toList();
    cluster.getNetwork().partition(List.of(subject.getAddress()), blockedAddresses);
  }

  private boolean isEvictedWithin(int seconds, SimulatedNode node) {
    return cluster.pollUntil(
        () -> getRing().isStable() && getRing().isEvicted(node.getName()),
        SECONDS.toNanos(seconds));
  }

  private NodeState getState(SimulatedNode node) {
    return getNode(0).getNode().getMembership().getView().find(node.getDiskId()).state();
  }

  private static byte[] createKey(int index) {
    return (Meters.UNTRACKED_KEY_PREFIX + index).getBytes(UTF_8);
  }

  private static void restartWithLevel(SimulatedNode node, int level) {
    node.kill();
    node.setSupportedFeatureLevel(level);
    node.start();
  }
}
