package io.lumen.experiments.ring;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.lumen.client.RecordList;
import io.lumen.protocol.Outcome;
import io.lumen.simulation.NetworkConditions;
import io.lumen.simulation.cluster.ClusterSettings;
import io.lumen.simulation.cluster.Gateway;
import io.lumen.simulation.cluster.SimulatedCluster;
import io.lumen.simulation.cluster.SimulatedNode;
import io.lumen.storage.StorageConfig;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Prints the virtual time from the joint to the final epoch, for a node with 400,000 records, on a
 * network with a round trip of 2 ms. The simulator charges no CPU time, so this counts round trips
 * and commits. Results are in journal/decisions/token-count.md.
 */
public final class SimulatedRebuild {
  private final SimulatedCluster cluster;

  private SimulatedRebuild(int nodeCount, int tokensPerNode) {
    cluster = new SimulatedCluster(1, nodeCount, ClusterSettings.DEFAULT, tokensPerNode);
  }

  public static void main(String[] arguments) {
    if (arguments.length != 2) {
      throw new IllegalArgumentException("Usage: CLUSTER_SIZE TOKENS_PER_NODE");
    }
    new SimulatedRebuild(Integer.parseInt(arguments[0]), Integer.parseInt(arguments[1]))
        .measureChanges();
  }

  private void measureChanges() {
    for (SimulatedNode node : cluster.getNodes()) {
      node.kill();
      node.setStorageConfig(StorageConfig.SMALL);
      node.start();
    }
    cluster.waitUntilStable();
    SimulatedNode failed = cluster.getNodes().getLast();
    Gateway client = cluster.addClient();
    NodeRecords.generateKeys(
        cluster.getRings().getLatest(), failed.getName(), batch -> writeBatch(client, batch));
    cluster
        .getNetwork()
        .setConditions(
            NetworkConditions.HEALTHY.withDelay(
                MICROSECONDS.toNanos(900), MICROSECONDS.toNanos(1_100)));

    failed.powerOff();
    failed.getDisk().erase();
    failed.start();
    printChangeDuration("Disk replacement", 2);
    failed.retire();
    cluster.getOperator().remove(failed);
    printChangeDuration("Removal of a dead node", 4);
  }

  /** Bypasses the durability checker, which would recover two disks after every batch. */
  private void writeBatch(Gateway client, List<String> keys) {
    var records = new RecordList();
    for (String key : keys) {
      cluster
          .getMeters()
          .add(key)
          .createNextVersion(NodeRecords.VALUE_BYTES)
          .addUncheckedAttempt(records);
    }
    List<Outcome> outcomes =
        List.of(
            cluster.join(
                CompletableFuture.completedFuture(records)
                    .thenComposeAsync(client.router()::write, client.thread()::execute)));
    if (!outcomes.stream().allMatch(Outcome::isAcknowledged)) {
      throw new IllegalStateException("A write failed: outcomes=" + Set.copyOf(outcomes));
    }
  }

  private void printChangeDuration(String name, int jointEpoch) {
    long startNanos = waitForEpoch(jointEpoch);
    System.out.printf("%s: %.2f s%n", name, (waitForEpoch(jointEpoch + 1) - startNanos) / 1e9);
    cluster.waitUntilStable();
  }

  private long waitForEpoch(int epoch) {
    cluster.waitUntil("epoch " + epoch, () -> cluster.getRings().getLatest().getEpoch() >= epoch);
    return cluster.getSimulation().getNanos();
  }
}
