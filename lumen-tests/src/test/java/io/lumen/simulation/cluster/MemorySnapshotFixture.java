package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.client.RecordList;
import java.util.List;

/**
 * The steps of the tests in which node 0 of three resumes from a memory snapshot. Node 1 is its
 * witness, and node 2 misses a write. A paused process stands for the snapshot, and a second
 * process with its disk for the execution that the restore discards.
 */
abstract class MemorySnapshotFixture extends RawRecordFixture {
  static final byte[] KEY = (Meters.UNTRACKED_KEY_PREFIX + 0).getBytes(UTF_8);

  /** Pauses node 0, and saves sequence 2 on node 1 and in the discarded execution. */
  void saveRecordAfterSnapshot() {
    getNode(0).getProcess().pause();
    cluster.getNetwork().heal();
    isolateNodes(List.of(getNode(0), getNode(2)));
    SimulatedNode discardedNode = startSecondProcess(getNode(0));
    client = getNode(1).getGateway();
    saveRecords(new RecordList().add(KEY, 2, new byte[1]));
    discardedNode.retire();
  }

  /** Heals the network while node 1 is paused, and directs requests to node 0. */
  void healDuringWitnessPause(long pauseSeconds) {
    getNode(1).getProcess().pause();
    getNode(1).getProcess().resetConnections();
    cluster.getNetwork().heal();
    cluster
        .getSimulation()
        .schedule(SECONDS.toNanos(pauseSeconds), getNode(1).getProcess()::resume);
    client = getNode(0).getGateway();
  }

  boolean readsSequenceBelow(long minSequence) {
    var result = callRouter(() -> client.router().readEach(new RecordList().addKey(KEY)));
    return result.failures().isEmpty() && result.records().getSequence(0) < minSequence;
  }

  /** Starts a process with the present disk of {@code node}, and returns once it votes. */
  private SimulatedNode startSecondProcess(SimulatedNode node) {
    // The checkers assume one process for each name.
    cluster.getListeners().clear();
    var copy =
        new SimulatedNode(cluster, node.getName(), node.getRack(), cluster.createAddress("copy"));
    copy.getDisk().restore(node.getDisk().takeSnapshot());
    cluster
        .getNetwork()
        .partition(List.of(copy.getAddress()), List.of(node.getAddress(), getNode(2).getAddress()));
    copy.start();
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(500));
    // The process stands for one that never restarted, so it has passed its start-up check.
    copy.getGateway()
        .thread()
        .execute(
            () -> {
              copy.getNode().getVotingState().setVerified(true);
              copy.getContext()
                  .currentRing
                  .getOwnSets()
                  .forEach(copy.getNode().getVotingState()::markCaughtUp);
            });
    runForSeconds(1);
    return copy;
  }
}
