package io.lumen.simulation.load;

import static io.lumen.simulation.OpenBugs.assertBugShows;

import io.lumen.routing.RouterConfig;
import io.lumen.simulation.cluster.Gateway;
import io.lumen.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The expected-to-fail tests of senders that stay on a slow home beside two healthy ones. */
class OpenRoutingBugsTest {
  private static final int END_SECOND = 15;

  /** In the control, the clients meet no backlog of handshakes, and so connect to every home. */
  @Test
  void newTlsClientsStayOnASlowHome() {
    assertBugShows(
        (seed, isControl) -> {
          var scenario = new LoadScenario(seed, 3, 10);
          scenario.getCluster().setMinDeferralClientCount(RouterConfig.MANY_CLIENTS);
          scenario.getCluster().setInboundHandshakeCount(isControl ? 0 : 200);
          List<Gateway> clients = scenario.addClients(200);
          LoadStream stream =
              scenario.addStream("Writers", clients, new LoadKeys(50_000, _ -> true));
          scenario.getNodes().getFirst().setCpuShare(0.001);
          stream.setWriteRate(5_000);
          scenario.runUntilSecond(END_SECOND);
          scenario.drainStreams();
          return stream.getStatistics(0, END_SECOND).getFailureCount() > 0;
        });
  }

  /** One node gets half of the CPU time that it has used, except in the control. */
  @Test
  void slowNodeKeepsCoordinating() {
    assertBugShows(
        (seed, isControl) -> {
          var scenario = new LoadScenario(seed, 9, 10);
          List<Gateway> clients =
              Stream.generate(scenario.getCluster()::addForwardingClient).limit(18).toList();
          LoadStream stream =
              scenario.addStream("Writers", clients, new LoadKeys(50_000, _ -> true));
          SimulatedNode node = scenario.getNodes().getFirst();
          node.setCpuShare(1);
          stream.setWriteRate(3_000);
          scenario.runUntilSecond(3);
          node.setCpuShare(isControl ? 1 : node.getGateway().thread().getBusyNanos() / 3e9 / 2);
          scenario.runUntilSecond(END_SECOND);
          scenario.drainStreams();
          return stream.getStatistics(8, END_SECOND).getWriteLatencyMillis(99) > 100;
        });
  }
}
