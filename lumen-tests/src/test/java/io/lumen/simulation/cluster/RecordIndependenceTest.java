package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.protocol.Outcome;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import io.lumen.simulation.NetworkConditions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The outcome of a forwarded or relayed record does not depend on the others in its frame. */
class RecordIndependenceTest {
  private static final int VALUE_BYTES = 200;

  @Test
  void stalledReplicaSetBehindARelayFailsOnlyItsOwnKeys() {
    var cluster = new SimulatedCluster(1, 75, ClusterSettings.DEFAULT.withMinRelaySetCount(25));
    Ring ring = cluster.getRings().getLatest();
    ReplicaSet stalledSet = ring.getReplicaSets().getLast();
    Gateway origin =
        cluster.getNode(ring.getReplicaSets().getFirst().homes().getFirst()).getGateway();
    List<Meter> meters =
        IntStream.range(0, 500)
            .mapToObj(index -> cluster.getMeters().add("meter-" + index))
            .toList();
    cluster.join(writeNextVersions(cluster, origin, meters, VALUE_BYTES));
    stalledSet.homes().stream()
        .limit(ReplicaSet.QUORUM_SIZE)
        .forEach(home -> cluster.getNode(home).getProcess().pause());

    // Together these exceed the budget for sending a relay's unanswered frames to the homes.
    List<CompletableFuture<List<Outcome>>> replies = new ArrayList<>();
    while (replies.size() < 20) {
      replies.add(writeNextVersions(cluster, origin, meters, 5 * VALUE_BYTES));
      cluster.getSimulation().runFor(MILLISECONDS.toNanos(20));
    }

    for (CompletableFuture<List<Outcome>> reply : replies) {
      List<Outcome> outcomes = cluster.join(reply);
      for (int index = 0; index < meters.size(); index++) {
        Meter meter = meters.get(index);
        assertThat(outcomes.get(index).isAcknowledged())
            .as("%s is %s", meter, outcomes.get(index))
            .isEqualTo(ring.getReplicaSetIndex(meter.partition) != stalledSet.index());
      }
    }
  }

  @Test
  void overwriteThroughANonHomeIsSavedBesideANewKeyThatHasNoQuorum() {
    var cluster = new SimulatedCluster(1, 6, ClusterSettings.DEFAULT);
    Meter storedMeter = cluster.getMeters().add("{tag}stored");
    Meter newMeter = cluster.getMeters().add("{tag}new");
    List<SimulatedNode> homes =
        cluster.getHomes(storedMeter).stream().map(cluster::getNode).toList();
    Gateway nonHome =
        cluster.getNodes().stream()
            .filter(node -> !homes.contains(node))
            .findFirst()
            .orElseThrow()
            .getGateway();
    cluster.join(writeNextVersions(cluster, nonHome, List.of(storedMeter), VALUE_BYTES));
    // This home does not report that it is full, so the second one stores the new key.
    long limitBytes = homes.getFirst().getNode().getStore().getMemoryBytes() + 4096;
    homes.getFirst().restartWithMemoryLimit(limitBytes);
    cluster.waitUntilStable();
    cluster.getSimulation().runFor(SECONDS.toNanos(3));
    cluster.join(writeNextVersions(cluster, nonHome, List.of(storedMeter), VALUE_BYTES));
    homes.getLast().getProcess().pause();
    // A reply that waits for the new key's deadline then arrives too late.
    long delayNanos = MILLISECONDS.toNanos(10);
    cluster.getNetwork().setConditions(NetworkConditions.HEALTHY.withDelay(delayNanos, delayNanos));

    List<Version> versions =
        List.of(storedMeter.createNextVersion(VALUE_BYTES), newMeter.createNextVersion(8192));
    List<Outcome> outcomes = cluster.join(cluster.getRequests().write(nonHome, versions));

    assertThat(outcomes.getFirst()).isEqualTo(Outcome.SAVED);
    assertThat(outcomes.getLast().isAcknowledged()).isFalse();
  }

  private static CompletableFuture<List<Outcome>> writeNextVersions(
      SimulatedCluster cluster, Gateway gateway, List<Meter> meters, int valueBytes) {
    List<Version> versions = meters.stream().map(it -> it.createNextVersion(valueBytes)).toList();
    return cluster.getRequests().write(gateway, versions);
  }
}
