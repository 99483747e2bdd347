package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.network.Address;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Outcome;
import io.lumen.simulation.OpenBugs;
import io.lumen.simulation.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The expected-to-fail tests of the known issues that the simulator can show. Each passes while its
 * bug exists. docs/internals/testing.md describes the convention.
 */
class OpenBugsTest extends MemorySnapshotFixture {

  private long seed;

  /** One execution on a new cluster with the current {@code seed}. */
  private interface Scenario {
    /** Returns whether the bug shows. With {@code isControl}, the trigger is omitted. */
    boolean reproduceBug(boolean isControl);
  }

  /**
   * No clock shows the restore, and node 2 was cut off for less than its lease. The control
   * restores only the disk.
   */
  @Test
  void memorySnapshotVotesWithOldRecords() {
    assertBugShows(
        isControl -> {
          startSeededCluster(3);
          saveRecords(createRecord(1, 1));
          runForSeconds(1);
          saveRecordAfterSnapshot();

          healDuringWitnessPause(1);
          if (isControl) {
            getNode(0).kill();
            getNode(0).start();
            client = getNode(0).getGateway();
          } else {
            getNode(0).getProcess().resume();
          }
          return readsSequenceBelow(2);
        });
  }

  /**
   * No clock shows the restore, and node 2 was cut off for longer than its lease. The control
   * restores only the disk.
   */
  @Test
  void homeThatWasIsolatedFormsAnOldQuorumWithASnapshot() {
    assertBugShows(
        isControl -> {
          startSeededCluster(3);
          saveRecords(createRecord(1, 1));
          isolateNodes(List.of(getNode(2)));
          runForSeconds(25);
          saveRecordAfterSnapshot();

          healDuringWitnessPause(4);
          if (isControl) {
            getNode(0).kill();
            getNode(0).start();
            client = getNode(0).getGateway();
          } else {
            getNode(0).getProcess().resumeFromSuspension();
          }
          for (int second = 0; second < 10; second++) {
            if (readsSequenceBelow(2)) {
              return true;
            }
            runForSeconds(1);
          }
          return false;
        });
  }

  /**
   * The hypervisor stops both clocks of two homes, which a recovery gives up. In the control, their
   * wall clocks advance.
   */
  @Test
  void suspendedHomesWithStoppedClocksServeOldRing() {
    assertBugShows(
        isControl -> {
          startSeededCluster(9);
          saveRecords(createRecord(1, 1));
          List<SimulatedNode> lostHomes = listHomes(KEY).subList(0, 2);
          SimulatedNode survivor = listHomes(KEY).getLast();
          isolateNodes(lostHomes);
          lostHomes.forEach(home -> home.getProcess().pause());
          long pauseUnixMillis = cluster.getSimulation().getUnixMillis();
          runForSeconds(20);
          for (int step = 0; step < 60 && !getRing().hasRecoveredSince(0); step++) {
            cluster.getOperator().requestRecoveryStep(survivor);
            runForSeconds(1);
          }
          runForSeconds(3);
          client = survivor.getGateway();
          saveRecords(createRecord(2, 1));

          long pauseMillis = cluster.getSimulation().getUnixMillis() - pauseUnixMillis;
          for (SimulatedNode home : lostHomes) {
            home.getProcess().setClockOffsetMillis(isControl ? 0 : -pauseMillis);
            home.getProcess().resumeFromSuspension();
          }
          client = lostHomes.getFirst().getGateway();
          return readsSequenceBelow(2);
        });
  }

  /** The only witness of a rollback is DOWN. In the control, it runs. */
  @Test
  void rolledBackDiskVotesWhileItsWitnessIsDown() {
    assertBugShows(
        isControl -> {
          startSeededCluster(3);
          saveRecords(createRecord(1, 1));
          getNode(2).powerOff();
          SimulatedDisk.Snapshot snapshot = getNode(0).getDisk().takeSnapshot();
          saveRecords(createRecord(2, 1));
          runForSeconds(1);
          getNode(0).powerOff();
          getNode(0).getDisk().restore(snapshot);
          if (!isControl) {
            getNode(1).powerOff();
          }

          getNode(0).start();
          getNode(2).start();
          runForSeconds(30);
          client = getNode(2).getGateway();
          return readsSequenceBelow(2);
        });
  }

  /** Two of three members are lost. In the control, they reach the recovered cluster. */
  @Test
  void isolatedMachinesServeOldRing() {
    assertBugShows(
        isControl -> {
          startSeededCluster(3);
          saveRecords(createRecord(1, 1));
          List<SimulatedNode> lostHomes = listHomes(KEY).subList(0, 2);
          lostHomes.forEach(SimulatedNode::kill);
          lostHomes.forEach(home -> cluster.addNode(home.getRack()).start());
          runForSeconds(40);
          cluster.getOperator().recover();
          assertWithinSeconds(60, cluster.getOperator()::isIdle);
          runForSeconds(3);
          client = cluster.getRunningNodes().getFirst().getGateway();
          saveRecords(createRecord(2, 1));

          if (!isControl) {
            isolateNodes(lostHomes);
          }
          lostHomes.forEach(SimulatedNode::start);
          runForSeconds(30);
          client = lostHomes.getFirst().getGateway();
          return lostHomes.getFirst().isRunning() && readsSequenceBelow(2);
        });
  }

  /**
   * The only home that has a timed-out write is unreachable during a delete without a version. The
   * control has no partition, so the write is SAVED before the delete.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void timedOutWriteSurvivesADelete(boolean hasEarlierReading) {
    assertBugShows(
        isControl -> {
          startSeededCluster(3);
          client = getNode(0).getGateway();
          // This write also opens the coordinator's links.
          saveRecords(new RecordList().add(hasEarlierReading ? KEY : createKey(1), 6, new byte[1]));
          if (!isControl) {
            isolateNodes(List.of(getNode(0)));
          }
          assertThat(writeRecords(createRecord(7, 1)))
              .containsExactly(isControl ? Outcome.SAVED : Outcome.TIMEOUT);

          client = getNode(1).getGateway();
          var deletion = callRouter(() -> client.router().getLifeCycle().deleteCurrent(KEY));
          assertThat(deletion.outcome()).isEqualTo(Outcome.SAVED);
          cluster.getNetwork().heal();
          runForSeconds(60);
          return readRecords(List.of(KEY)).getVersion(0).equals(new KeyVersion(0, 7, false));
        });
  }

  /** In the control, the node restarts 12 s after the partition. */
  @Test
  void restartJustAfterOneWayPartitionBlocksWrites() {
    assertBugShows(
        isControl -> {
          startSeededCluster(3);
          saveRecords(createRecord(1, 1));
          List<Address> blockedAddresses = List.of(getNode(2).getAddress());
          cluster.getNetwork().partitionOneWay(cluster.getAddresses(), blockedAddresses);
          runForSeconds(isControl ? 12 : 0);

          getNode(0).kill();
          getNode(0).start();
          runForSeconds(70);
          return !writeRecords(createRecord(2, 1)).contains(Outcome.SAVED);
        });
  }

  /** In the control, the clock steps 12 s after the partition. */
  @Test
  void clockStepJustAfterOneWayPartitionBlocksWrites() {
    assertBugShows(
        isControl -> {
          startSeededCluster(3);
          saveRecords(createRecord(1, 1));
          List<Address> blockedAddresses = List.of(getNode(2).getAddress());
          cluster.getNetwork().partitionOneWay(cluster.getAddresses(), blockedAddresses);
          runForSeconds(isControl ? 12 : 0);

          getNode(0).setClockOffsetMillis(10_000);
          runForSeconds(70);
          return !writeRecords(createRecord(2, 1)).contains(Outcome.SAVED);
        });
  }

  /**
   * A producer sends 120 MB/s to a slow replica set, and in the control 12 MB/s. It blocks while
   * the router has no memory left, as with the Java client. Any fix would refuse the writes of
   * {@link BlockedProducerTest#slowdownOfTwoSecondsBlocksTheProducerAndRefusesNothing}.
   */
  @Test
  void slowReplicaSetBlocksProducer() {
    assertBugShows(
        isControl -> {
          startCluster(seed, 6, ClusterSettings.FOR_LOAD);
          List<SimulatedNode> slowHomes = listHomes(KEY);
          byte[] healthyKey = findKeyWithOtherHomes(slowHomes);
          slowHomes.forEach(home -> home.setDiskBandwidth(1 << 20));
          long startNanos = cluster.getSimulation().getNanos();
          for (int sequence = 1; sequence <= 600; sequence++) {
            for (int index = 0; index < (isControl ? 1 : 10); index++) {
              RecordList records = createRecord(10L * sequence + index, 60_000);
              cluster
                  .getSimulation()
                  .runUntil(
                      () -> client.router().hasRoom(true, records.getByteCount()),
                      SECONDS.toNanos(5));
              var _ = startWrite(records);
            }
            var _ = startWrite(new RecordList().add(healthyKey, sequence, new byte[1]));
            long dueNanos = startNanos + MILLISECONDS.toNanos(5L * sequence);
            long delayNanos = cluster.getSimulation().getNanos() - dueNanos;
            if (delayNanos > SECONDS.toNanos(1)) {
              return true;
            }
            cluster.getSimulation().runFor(Math.max(1, -delayNanos));
          }
          return false;
        });
  }

  /** Requires a seed that shows the bug with the trigger, and not without it. */
  private void assertBugShows(Scenario scenario) {
    OpenBugs.assertBugShows(
        (scenarioSeed, isControl) -> {
          seed = scenarioSeed;
          return scenario.reproduceBug(isControl);
        });
  }

  private void startSeededCluster(int nodeCount) {
    startCluster(seed, nodeCount, ClusterSettings.DEFAULT);
  }

  private static RecordList createRecord(long sequence, int valueBytes) {
    return new RecordList().add(KEY, sequence, new byte[valueBytes]);
  }

  private static byte[] createKey(int index) {
    return (Meters.UNTRACKED_KEY_PREFIX + index).getBytes(UTF_8);
  }
}
