package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.protocol.Outcome;
import io.lumen.routing.RouterConfig;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The number of clients decides which links each opens, and when. */
class ManyClientsLinksTest {
  private static final int CLIENT_COUNT = 2 * RouterConfig.MANY_CLIENTS;

  /** 25 replica sets, whose grid has 5 columns. */
  private static final int RELAYING_NODE_COUNT = 75;

  private final SplittableRandom keyRandom = new SplittableRandom(1);

  @Test
  void connectionToTheSeedIsTheFirstLink() {
    var cluster = new SimulatedCluster(1, 3, ClusterSettings.DEFAULT);
    List<Gateway> clients = addClients(cluster, 1);

    writeKeys(cluster, clients, 1);
    cluster.getSimulation().runFor(SECONDS.toNanos(2));

    assertThat(countConnections(clients)).containsOnly(3);
  }

  @Test
  void manyClientsForwardThroughTheirSeedAndThenConnectGradually() {
    var cluster = new SimulatedCluster(1, 3, ClusterSettings.DEFAULT);
    List<Gateway> clients = addClients(cluster, CLIENT_COUNT);

    writeKeysForMillis(cluster, clients, 1500);
    assertThat(countConnections(clients)).containsOnly(1);
    writeKeysForMillis(cluster, clients, 1000);
    assertThat(countConnections(clients)).containsOnly(1, 3);
    writeKeysForMillis(cluster, clients, 1500);
    assertThat(countConnections(clients)).containsOnly(3);
  }

  @Test
  void clientsWithOneLinkLeaveAPausedHome() {
    var cluster = new SimulatedCluster(1, 3, ClusterSettings.DEFAULT);
    List<Gateway> clients = addClients(cluster, CLIENT_COUNT);
    writeKeys(cluster, clients, 1);

    cluster.getNodes().getFirst().getProcess().pause();

    writeKeys(cluster, clients, 1);
    assertThat(countConnections(clients)).allMatch(count -> count >= 3);
  }

  @Test
  void clientsOfASeedWithoutABacklogNeedNoHandshakeWhenItPauses() {
    var cluster = new SimulatedCluster(1, 3, ClusterSettings.DEFAULT);
    List<Gateway> clients = addClients(cluster, CLIENT_COUNT, 0);
    assertThat(countConnections(clients)).containsOnly(3);

    cluster.getNodes().getFirst().getProcess().pause();
    long startNanos = cluster.getSimulation().getNanos();
    writeKeys(cluster, clients, 1);

    assertThat(cluster.getSimulation().getNanos() - startNanos)
        .isLessThan(MILLISECONDS.toNanos(100));
  }

  @Test
  void loneClientForwardsToEachReplicaSet() {
    var cluster = new SimulatedCluster(1, RELAYING_NODE_COUNT, ClusterSettings.DEFAULT);
    List<Gateway> clients = addClients(cluster, 1);

    writeKeys(cluster, clients, 300);

    assertThat(countConnections(clients)).allMatch(count -> count >= 25);
  }

  @Test
  void manyClientsUseRelaysAndNoSpareLinks() {
    var cluster = new SimulatedCluster(1, RELAYING_NODE_COUNT, ClusterSettings.DEFAULT);
    List<Gateway> clients = addClients(cluster, CLIENT_COUNT);

    for (int second = 0; second < 8; second++) {
      writeKeys(cluster, clients, 40);
      cluster.getSimulation().runFor(SECONDS.toNanos(1));
    }

    assertThat(countConnections(clients)).allMatch(count -> count <= 5 + 1);
  }

  @Test
  void idleClientsOpenTheLinksThatTheirFirstRecordsNeed() {
    var cluster = new SimulatedCluster(1, RELAYING_NODE_COUNT, ClusterSettings.DEFAULT);
    List<Gateway> clients = addClients(cluster, CLIENT_COUNT);
    cluster.getSimulation().runFor(SECONDS.toNanos(1));
    List<Integer> idleCounts = countConnections(clients);

    writeKeys(cluster, clients, 40);

    assertThat(idleCounts).allMatch(count -> count >= 5).isEqualTo(countConnections(clients));
  }

  /** Adds clients that arrive together, so that the nodes have a backlog of handshakes. */
  private static List<Gateway> addClients(SimulatedCluster cluster, int clientCount) {
    return addClients(cluster, clientCount, clientCount);
  }

  /** Returns once gossip has spread every address, and each client has polled the seed again. */
  private static List<Gateway> addClients(
      SimulatedCluster cluster, int clientCount, int handshakeCount) {
    cluster.getSimulation().runFor(SECONDS.toNanos(5));
    cluster.setMinDeferralClientCount(RouterConfig.MANY_CLIENTS);
    cluster.setInboundHandshakeCount(handshakeCount);
    List<Gateway> clients = Stream.generate(cluster::addDirectClient).limit(clientCount).toList();
    cluster.getSimulation().runFor(SECONDS.toNanos(2));
    return clients;
  }

  private void writeKeysForMillis(SimulatedCluster cluster, List<Gateway> clients, int millis) {
    long endNanos = cluster.getSimulation().getNanos() + MILLISECONDS.toNanos(millis);
    while (cluster.getSimulation().getNanos() < endNanos) {
      writeKeys(cluster, clients, 1);
      cluster.getSimulation().runFor(MILLISECONDS.toNanos(50));
    }
  }

  private void writeKeys(SimulatedCluster cluster, List<Gateway> clients, int keysPerClient) {
    var replies =
        clients.stream()
            .map(
                client ->
                    cluster
                        .getRequests()
                        .write(
                            client,
                            IntStream.range(0, keysPerClient)
                                .mapToObj(
                                    _ ->
                                        cluster
                                            .getMeters()
                                            .add(Long.toHexString(keyRandom.nextLong())))
                                .map(meter -> meter.createNextVersion(32))
                                .toList()))
            .toList();
    assertThat(replies.stream().flatMap(it -> cluster.join(it).stream()))
        .containsOnly(Outcome.SAVED);
  }

  private static List<Integer> countConnections(List<Gateway> clients) {
    return clients.stream().map(it -> it.thread().getProcess().getConnectionCount()).toList();
  }
}
