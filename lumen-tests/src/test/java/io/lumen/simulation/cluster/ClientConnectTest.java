package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.network.Address;
import io.lumen.protocol.FrameType;
import io.lumen.routing.RouterConfig;
import io.lumen.simulation.FrameRule;
import io.lumen.simulation.NetworkConditions;
import io.lumen.simulation.SimulatedProcess;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A client gets the ring from any node that answers, however many others are silent. */
class ClientConnectTest {
  private static final int NODE_COUNT = 12;

  private final SimulatedCluster cluster =
      new SimulatedCluster(1, NODE_COUNT, ClusterSettings.DEFAULT);

  @ParameterizedTest(name = "pausedCount={0}, timeoutMillis={1}")
  @CsvSource({"1, 1000", "4, 5000", "11, 200"})
  void connectsDespitePausedSeeds(int pausedCount, int timeoutMillis) {
    cluster.getNodes().subList(0, pausedCount).forEach(node -> node.getProcess().pause());

    assertConnectsWithin(MILLISECONDS.toNanos(timeoutMillis));
  }

  @Test
  void connectsAtHighLatencyAndKeepsOneConnection() {
    setDelay(MILLISECONDS.toNanos(400));

    Gateway client = assertConnectsWithin(SECONDS.toNanos(5));

    assertThat(client.thread().getProcess().getConnectionCount()).isOne();
  }

  @Test
  void pollsTheOnlyReachableNodeWithinOnePass() {
    List<Address> nodes = cluster.getAddresses();
    List<Address> clients =
        Stream.generate(cluster::addDirectClient).limit(20).map(Gateway::getAddress).toList();
    cluster.getNetwork().partition(clients, nodes.subList(0, NODE_COUNT - 1));
    List<FrameRule> polls =
        new FrameHolds(cluster).hold(clients, List.of(nodes.getLast()), FrameType.GET_TOPOLOGY);

    cluster.getSimulation().runFor(NODE_COUNT * MILLISECONDS.toNanos(1500));

    assertThat(polls).allMatch(FrameRule::hasMatched);
  }

  @Test
  void slowPollsOpenNoFurtherConnection() {
    SimulatedProcess client = cluster.addDirectClient().thread().getProcess();
    setDelay(MILLISECONDS.toNanos(400));
    cluster.getSimulation().runFor(SECONDS.toNanos(5));
    SimulatedProcess source = cluster.getNodes().getFirst().getProcess();
    long sentBytes = client.getSentFrames().getByteCount();
    cluster.waitUntil("the next poll", () -> client.getSentFrames().getByteCount() > sentBytes);
    source.pause();

    assertThat(cluster.pollUntil(() -> client.getConnectionCount() > 1, MILLISECONDS.toNanos(3000)))
        .isFalse();
  }

  @Test
  void idleClientRunsFewTasks() {
    Gateway client = cluster.addDirectClient();
    var taskCount = new AtomicInteger();
    client.thread().setTaskListener(taskCount::incrementAndGet);

    cluster.getSimulation().runFor(SECONDS.toNanos(10));

    assertThat(taskCount).hasValueBetween(10, 100);
  }

  private void setDelay(long delayNanos) {
    cluster
        .getNetwork()
        .setConditions(NetworkConditions.HEALTHY.withDelay(delayNanos, delayNanos + 1));
  }

  private Gateway assertConnectsWithin(long timeoutNanos) {
    Gateway client = cluster.startUnlistedClient(RouterConfig.forClient(timeoutNanos, 0, 1 << 20));
    cluster.getSimulation().runFor(timeoutNanos);
    assertThat(cluster.knowsRing(client)).isTrue();
    return client;
  }
}
