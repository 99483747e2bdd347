package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lumen.protocol.Outcome;
import io.lumen.routing.RemoteDirectory;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A client learns new addresses only from a node that it knows. The checks exempt it only if it
 * could not ask one, as in seeds 3954 and 8715 of journal/bugs/reviews/weakened-tests.md.
 */
class ClientDiscoveryTest {
  private final SimulatedCluster cluster = new SimulatedCluster(1, 3, ClusterSettings.DEFAULT);
  private final List<SimulatedNode> nodes = cluster.getNodes();
  private final Gateway client = cluster.addDirectClient();
  private final Meter meter = cluster.getMeters().add("meter-0");

  @BeforeEach
  void startChecks() {
    cluster.getAvailability().start();
    cluster.getSimulation().runFor(SECONDS.toNanos(5));
  }

  @Test
  void clientFollowsNodesThatMoveInTurn() {
    nodes.forEach(node -> moveNodes(List.of(node)));

    assertThat(cluster.replaceOrphanedClients()).isZero();
    assertThat(writeNextVersion()).isEqualTo(Outcome.SAVED);
  }

  @Test
  void clientIsReplacedIfAllNodesMoveAtOnce() {
    moveNodes(nodes);

    assertThat(writeNextVersion()).isEqualTo(Outcome.UNAVAILABLE);
    assertThat(cluster.replaceOrphanedClients()).isOne();
    assertThat(writeNextVersion()).isEqualTo(Outcome.SAVED);
  }

  @Test
  void clientThatIgnoresNewAddressesIsNotReplaced() {
    try (var _ = disableTopologyUpdates()) {
      nodes.forEach(node -> moveNodes(List.of(node)));

      assertThatThrownBy(cluster::replaceOrphanedClients)
          .isInstanceOf(Invariant.Violation.class)
          .hasMessageContaining("knows no live address");
    }
  }

  @Test
  void partitionBeforeTheQuorumMovesFailsWritesUntilItHeals() {
    partitionClientFromFirstNode();
    moveNodes(nodes.subList(1, 3));
    assertThat(writeNextVersion().isAcknowledged()).isFalse();

    cluster.getNetwork().heal();
    cluster.getSimulation().runFor(SECONDS.toNanos(3));

    assertThat(writeNextVersion()).isEqualTo(Outcome.SAVED);
  }

  @Test
  void partitionAfterTheQuorumMovesFailsNoWrite() {
    moveNodes(nodes.subList(1, 3));
    partitionClientFromFirstNode();

    assertThat(writeNextVersion()).isEqualTo(Outcome.SAVED);
  }

  @Test
  void partitionAfterTheQuorumMovesExemptsNoFailure() {
    try (var _ = disableTopologyUpdates()) {
      assertThatThrownBy(this::partitionAfterTheQuorumMovesFailsNoWrite)
          .isInstanceOf(Invariant.Violation.class)
          .hasMessageContaining("could serve it");
    }
  }

  private static MethodStub disableTopologyUpdates() {
    return new MethodStub(RemoteDirectory.class.getName(), "adoptTopology", null);
  }

  private void partitionClientFromFirstNode() {
    cluster
        .getNetwork()
        .partition(List.of(client.getAddress()), List.of(nodes.getFirst().getAddress()));
  }

  private void moveNodes(List<SimulatedNode> movingNodes) {
    for (SimulatedNode node : movingNodes) {
      node.kill();
      node.moveTo(cluster.createAddress(node.getName()));
    }
    movingNodes.forEach(SimulatedNode::start);
    cluster.waitUntilStable();
    cluster.getSimulation().runFor(SECONDS.toNanos(5));
  }

  private Outcome writeNextVersion() {
    List<Version> versions = List.of(meter.createNextVersion(10));
    Gateway gateway = cluster.getClients().getFirst();
    return cluster.join(cluster.getRequests().write(gateway, versions)).getFirst();
  }
}
