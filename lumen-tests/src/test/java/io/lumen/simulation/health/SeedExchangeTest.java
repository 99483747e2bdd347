package io.lumen.simulation.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.membership.NodeState;
import io.lumen.network.Address;
import io.lumen.simulation.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nodes meet although connection tracking sends their datagrams to the wrong address. */
class SeedExchangeTest {
  private static final int REJOIN_SECONDS = 10;
  private static final int REPORT_SECONDS = 30;

  private final MonitoredCluster monitored = new MonitoredCluster(9, 0);
  private final SimulatedNode subject = monitored.nodes.getFirst();

  /** A NAT with stale entries loses the inbound datagrams. */
  @ParameterizedTest(name = "isInboundLost={0}, isOutboundLost={1}")
  @CsvSource({"true, false", "false, true", "true, true"})
  void restartedNodeRejoinsWithoutUdp(boolean isInboundLost, boolean isOutboundLost) {
    Address address = subject.getAddress();
    subject.kill();
    monitored
        .cluster
        .getNetwork()
        .dropDatagrams(
            (from, to) ->
                (isInboundLost && to.equals(address)) || (isOutboundLost && from.equals(address)));
    monitored.runSeconds(10);

    subject.start();

    monitored.assertWithin(REJOIN_SECONDS, "it votes", subject::isVoting);
    if (!isOutboundLost) {
      assertThat(monitored.nodes).allMatch(node -> node == subject || seesAllNodesAlive(node));
    }
    // Heartbeats enter the tunnel only once the node has reported its problem.
    monitored.assertWithin(REPORT_SECONDS, "every node is ALIVE", this::areAllNodesAlive);
    monitored.runSeconds(30);
    assertThat(areAllNodesAlive()).isTrue();
    assertThat(monitored.listProblems()).containsExactly(subject + " UDP_BLOCKED");
  }

  /**
   * A load balancer may send a node's datagrams back to it, and its connections to another node.
   */
  @Test
  void emptyNodeMeetsTheOthersIfItsSeedGetsNoDatagram() {
    Address seed = subject.getAddress();
    SimulatedNode joiner = monitored.cluster.addNode(subject.getRack());
    joiner.setSeeds(List.of(seed));
    monitored
        .cluster
        .getNetwork()
        .dropDatagrams((from, to) -> from.equals(joiner.getAddress()) && to.equals(seed));

    joiner.start();

    monitored.assertWithin(
        REJOIN_SECONDS,
        "it knows every node",
        () -> joiner.getNode().getMembership().getView().getNodes().size() == 10);
  }

  private boolean areAllNodesAlive() {
    return monitored.nodes.stream().allMatch(SeedExchangeTest::seesAllNodesAlive);
  }

  private static boolean seesAllNodesAlive(SimulatedNode observer) {
    return observer.getNode().getMembership().getView().getNodes().stream()
        .allMatch(node -> node.hasAddress() && node.state() == NodeState.ALIVE);
  }
}
