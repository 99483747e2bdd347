package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.metrics.NodeStatistics;
import io.lumen.protocol.Outcome;
import io.lumen.routing.RouterConfig;
import io.lumen.simulation.NetworkConditions;
import io.lumen.simulation.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients do not multiply the work of nodes that are stalled or overloaded. */
class ClientStormTest {
  private final SimulatedCluster cluster = new SimulatedCluster(1, 3, ClusterSettings.DEFAULT);
  private final List<CompletableFuture<List<Outcome>>> replies = new ArrayList<>();

  /** Each client writes one new key in each interval. */
  private void runLoad(
      List<Gateway> clients, int intervalCount, int intervalMillis, int valueSize) {
    for (int interval = 0; interval < intervalCount; interval++) {
      for (Gateway client : clients) {
        Meter meter = cluster.getMeters().add("meter-" + replies.size());
        replies.add(
            cluster.getRequests().write(client, List.of(meter.createNextVersion(valueSize))));
      }
      cluster.getSimulation().runFor(MILLISECONDS.toNanos(intervalMillis));
    }
  }

  private void assertAllSaved() {
    assertThat(replies.stream().flatMap(it -> cluster.join(it).stream()).distinct())
        .containsExactly(Outcome.SAVED);
  }

  @ParameterizedTest(name = "minDeferralClientCount={0}")
  @ValueSource(ints = {Integer.MAX_VALUE, RouterConfig.MANY_CLIENTS})
  void pauseOfAllNodesCausesNoResend(int minDeferralClientCount) {
    cluster.setMinDeferralClientCount(minDeferralClientCount);
    List<Gateway> clients = Stream.generate(cluster::addDirectClient).limit(200).toList();
    runLoad(clients, 20, 50, 32);

    cluster.getNodes().forEach(node -> node.getProcess().pause());
    runLoad(clients, 42, 50, 32);
    for (SimulatedNode node : cluster.getNodes()) {
      node.getProcess().resume();
      runLoad(clients, 1, 50, 32);
    }
    runLoad(clients, 30, 100, 32);

    assertAllSaved();
    assertThat(
            cluster.getNodes().stream()
                .mapToLong(it -> it.getContext().statistics.resentCount)
                .sum())
        .as("resent records of %d", replies.size())
        .isZero();
  }

  @Test
  void overloadedClientSendsNothingThatWouldExpireInFlight() {
    List<Gateway> clients = List.of(cluster.addDirectClient());
    long fsyncNanos = MILLISECONDS.toNanos(250);
    cluster.getNodes().forEach(node -> node.getDisk().setFsyncLatency(fsyncNanos, fsyncNanos + 1));

    runLoad(clients, 2000, 5, 4000);

    assertThat(replies.stream().flatMap(it -> cluster.join(it).stream()).distinct())
        .containsExactly(Outcome.SAVED, Outcome.OVERLOADED);
  }

  @Test
  void homeWithAHungDiskLosesCopiesAndIsToldOfEach() {
    List<Gateway> clients = List.of(cluster.addDirectClient());
    runLoad(clients, 10, 50, 32);
    SimulatedNode slowNode = cluster.getNodes().getLast();

    slowNode.getDisk().setHung(true);
    runLoad(clients, 200, 2, 1000);
    assertAllSaved();
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(100));

    slowNode.getDisk().setHung(false);
    cluster.getSimulation().runFor(SECONDS.toNanos(2));
    NodeStatistics statistics = slowNode.getContext().statistics;
    // The 125 copies of the first 250 ms exceed the commit buffer, and must wait for it.
    assertThat(statistics.missedCopyCount).isBetween(1L, 200L - 125);
    assertThat(statistics.replicaWriteCount + statistics.missedCopyCount).isEqualTo(replies.size());
    cluster.getReplicas().waitUntilConverged();
  }

  @Test
  void clientStopsReconnectingWhenHandshakesOutlastTheRefreshTimeout() {
    SimulatedProcess clientProcess = cluster.addDirectClient().thread().getProcess();
    long delayNanos = MILLISECONDS.toNanos(400);
    cluster
        .getNetwork()
        .setConditions(NetworkConditions.HEALTHY.withDelay(delayNanos, delayNanos + 1));
    clientProcess.resetConnections();
    cluster.getSimulation().runFor(SECONDS.toNanos(10));

    assertThat(
            cluster.pollUntil(() -> clientProcess.getConnectionCount() == 0, SECONDS.toNanos(10)))
        .as("the connection was closed again")
        .isFalse();
  }
}
