package io.lumen.simulation.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.routing.RouterConfig;
import io.lumen.simulation.cluster.Gateway;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** TLS clients that have met a backlog of handshakes, and so have a link to only one home. */
class DeferredLinksTest {
  private static final int CLIENT_COUNT = 200;
  private static final double WRITE_RATE = 5_000;
  private static final int END_SECOND = 15;

  private final LoadScenario scenario = new LoadScenario(1, 3, 10);

  @ParameterizedTest(name = "cpuShare={0}")
  @ValueSource(doubles = {0.01, 0.001})
  void clientsLeaveASlowHomeWithoutFailures(double cpuShare) {
    LoadStream writers = addWriters();
    scenario.getNodes().forEach(node -> node.setCpuShare(1));
    scenario.getNodes().getFirst().setCpuShare(cpuShare);
    scenario.runUntilSecond(END_SECOND);
    scenario.drainStreams();

    assertThat(writers.getStatistics(0, END_SECOND).getFailureCount()).isZero();
  }

  @Test
  void clientsLeaveASlowHomeIfHandshakesAreFree() {
    scenario.getCluster().setMinDeferralClientCount(RouterConfig.MANY_CLIENTS);
    scenario.getCluster().setInboundHandshakeCount(CLIENT_COUNT);
    List<Gateway> clients = scenario.addClients(CLIENT_COUNT);
    LoadStream writers = scenario.addStream("Writers", clients, new LoadKeys(50_000, _ -> true));
    scenario.getNodes().getFirst().setCpuShare(0.001);
    writers.setWriteRate(WRITE_RATE);
    scenario.runUntilSecond(END_SECOND);
    scenario.drainStreams();

    assertThat(writers.getStatistics(0, END_SECOND).getFailureCount()).isZero();
  }

  /** The other links would cost each node 9 s of handshakes. The nodes were idle before. */
  @Test
  void clientsOfThreeSlowHomesKeepOneLink() {
    scenario.getCluster().enableSeedRotation();
    LoadStream writers = addWriters();
    scenario.getNodes().forEach(node -> node.setCpuShare(0.01));
    scenario.runUntilSecond(END_SECOND);
    scenario.drainStreams();

    assertThat(writers.getStatistics(0, END_SECOND).getFailureCount()).isZero();
    assertThat(
            scenario.getNodes().stream().mapToInt(it -> it.getProcess().getConnectionCount()).sum())
        .isLessThan(CLIENT_COUNT * 5 / 4);
  }

  private LoadStream addWriters() {
    scenario.getCluster().setMinDeferralClientCount(RouterConfig.MANY_CLIENTS);
    scenario.getCluster().setInboundHandshakeCount(CLIENT_COUNT);
    List<Gateway> clients = scenario.addClients(CLIENT_COUNT);
    scenario.getCluster().getNetwork().enableHandshakeCost();
    LoadStream writers = scenario.addStream("Writers", clients, new LoadKeys(50_000, _ -> true));
    writers.setWriteRate(WRITE_RATE);
    return writers;
  }
}
