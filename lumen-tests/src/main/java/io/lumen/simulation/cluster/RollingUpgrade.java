package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.client.RecordList;
import io.lumen.protocol.Generations;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import io.lumen.protocol.Versions;
import io.lumen.ring.Member;
import io.lumen.storage.WriteResult;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * Upgrades a cluster in which some keys were reset: from feature level 4 one node at a time, and
 * from level 3 in a full stop. The old nodes run this release's code, limited to their level.
 */
@SuppressWarnings("FutureReturnValueIgnored") // CheckedRequests checks every answer.
final class RollingUpgrade implements NodeListener {

  private static final long IMPORT_INTERVAL_NANOS = SECONDS.toNanos(2);

  private final SimulatedCluster cluster;
  private final Workload workload;
  private final RandomGenerator random;
  private final List<SimulatedNode> oldNodes;
  private final Set<SimulatedNode> importingNodes = new HashSet<>();
  private final long maxGapNanos;
  private final int oldFeatureLevel;

  /** The cluster must be idle and stable. */
  RollingUpgrade(SimulatedCluster cluster, Workload workload) {
    this.cluster = cluster;
    this.workload = workload;
    oldFeatureLevel = cluster.getRings().getLatest().getFeatureLevel();
    random = cluster.getSimulation().createRandom();
    oldNodes = new ArrayList<>(cluster.getNodes());
    Collections.shuffle(oldNodes, random);
    maxGapNanos = SECONDS.toNanos(random.nextInt(5, 50)) / oldNodes.size();
    cluster.getListeners().add(this);
    for (Meter meter : cluster.getMeters().getAll()) {
      if (random.nextInt(3) == 0) {
        storeOldReset(meter);
      }
    }
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(100));
  }

  /** Stores the marker of a counted reset on all homes, as release 0.3.0 has left it. */
  private void storeOldReset(Meter meter) {
    meter.createNextVersion(16);
    long count = random.nextBoolean() ? 1 : random.nextInt(1, Generations.MAX_COUNT + 1);
    var records = new RecordList();
    meter.getTombstone(new KeyVersion(count, Records.ABSENT, false)).addUncheckedAttempt(records);
    RecordBatch batch =
        new RecordBatch()
            .wrapRecords(
                records
                    .getBuffer()
                    .slice(0, records.getByteCount())
                    .order(ByteOrder.LITTLE_ENDIAN));
    for (Member home : cluster.getHomes(meter)) {
      SimulatedNode node = cluster.getNode(home);
      node.getRun()
          .eventLoop
          .execute(
              () -> {
                node.getNode().getStore().write(batch, false, new WriteResult[1]);
                node.getContext().committer.requestCommit();
              });
    }
  }

  /** Restarts the nodes at random times, but none while {@code isSuspended} holds. */
  void scheduleUpgrades(BooleanSupplier isSuspended) {
    cluster
        .getSimulation()
        .schedule(
            random.nextLong(maxGapNanos),
            () -> {
              if (!isSuspended.getAsBoolean()) {
                upgradeNextNodes();
              }
              if (!oldNodes.isEmpty()) {
                scheduleUpgrades(isSuspended);
              }
            });
  }

  private void upgradeNextNodes() {
    List<SimulatedNode> nodes =
        oldNodes.subList(0, oldFeatureLevel < Versions.GENERATION_LEVEL ? oldNodes.size() : 1);
    cluster.trace("%s are upgraded", nodes);
    nodes.forEach(it -> it.setSupportedFeatureLevel(Versions.CURRENT.supportedFeatureLevel()));
    List<SimulatedNode> runningNodes = nodes.stream().filter(SimulatedNode::isRunning).toList();
    runningNodes.forEach(SimulatedNode::kill);
    runningNodes.forEach(SimulatedNode::start);
    nodes.clear();
  }

  /** Returns once every node is upgraded. */
  void waitForUpgrades() {
    cluster.waitUntil("every node is upgraded", oldNodes::isEmpty);
  }

  /** Returns once the ring and every member have the new level. */
  void waitForFeatureLevel() {
    cluster.waitUntil(
        "the feature level has risen",
        () -> cluster.getRings().getLatest().getFeatureLevel() > oldFeatureLevel);
    cluster.waitUntilStable();
  }

  /** Follows the message of a node with suspect records: it exports, imports and discards them. */
  @Override
  public void onExit(SimulatedNode node, String reason) {
    if (!reason.contains("has suspect records")) {
      return;
    }
    node.cancelRetirement();
    if (importingNodes.add(node)) {
      cluster.incrementCounter("exits with suspect records");

      importRows(
          node, cluster.getDurability().recover(node).listRows(cluster.getMeters().getAll()));
    }
  }

  /** Repeats the import until each row has a quorum, and then allows the discard. */
  private void importRows(SimulatedNode node, List<Version.Row> rows) {
    var outcomes = cluster.getRequests().writeRows(workload.chooseGateway(), rows);
    cluster
        .getSimulation()
        .schedule(
            IMPORT_INTERVAL_NANOS,
            () -> {
              if (outcomes.isDone()
                  && outcomes.join().stream()
                      .noneMatch(it -> it.isRefusal() || it == Outcome.TIMEOUT)) {
                importingNodes.remove(node);
                node.allowDiscardOfSuspectRecords();
              } else {
                importRows(node, rows);
              }
            });
  }
}
