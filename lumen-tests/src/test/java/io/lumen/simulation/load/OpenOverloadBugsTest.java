package io.lumen.simulation.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.routing.RouterConfig;
import io.lumen.simulation.cluster.Gateway;
import java.util.List;
import java.util.function.DoubleConsumer;
import org.junit.jupiter.api.Test;

/**
 * The expected-to-fail tests of the known issues of new clients and nodes. Each passes while its
 * bug exists, and its control, without the trigger, does not show it.
 *
 * <p>The simulator has no compiler. A CPU share that is lower for the first seconds stands for its
 * cost, which the scripts of {@code lumen-experiments/races} measure on processes.
 */
class OpenOverloadBugsTest {
  private static final double WRITE_RATE = 5_000;
  private static final int END_SECOND = 20;
  private static final int COLD_SECONDS = 12;

  /** Serves about three times {@link #WRITE_RATE}. */
  private static final double WARM_CPU_SHARE = 0.015;

  private static final double COLD_CPU_SHARE = WARM_CPU_SHARE / 10;

  /** The load and the limit of {@link ManyClientsOverloadTest}'s case with small reads. */
  @Test
  void clientsThatDeferTheirLinksGetLessGoodput() {
    assertThat(measureGoodputOfTlsClients(200, false)).isLessThan(0.6 * WRITE_RATE);
    assertThat(measureGoodputOfTlsClients(0, false))
        .as("control")
        .isGreaterThanOrEqualTo(0.6 * WRITE_RATE);
    assertThat(measureGoodputOfTlsClients(200, true))
        .as("control with all nodes as seeds")
        .isGreaterThanOrEqualTo(0.6 * WRITE_RATE);
  }

  @Test
  void coldNodesFailRequests() {
    assertThat(countColdStartFailures(true, COLD_CPU_SHARE)).isPositive();
    assertThat(countColdStartFailures(true, WARM_CPU_SHARE)).as("control").isZero();
  }

  @Test
  void coldClientsFailRequests() {
    assertThat(countColdStartFailures(false, COLD_CPU_SHARE / 8)).isPositive();
    assertThat(countColdStartFailures(false, WARM_CPU_SHARE)).as("control").isZero();
  }

  private static double measureGoodputOfTlsClients(
      int inboundHandshakeCount, boolean usesAllSeeds) {
    var scenario = new LoadScenario(1, 3, 10);
    var keys = new LoadKeys(50_000, _ -> true);
    scenario.getCluster().setMinDeferralClientCount(RouterConfig.MANY_CLIENTS);
    scenario.getCluster().setInboundHandshakeCount(inboundHandshakeCount);
    if (usesAllSeeds) {
      scenario.getCluster().enableSeedRotation();
    }
    List<Gateway> clients = scenario.addClients(200);
    scenario.getCluster().getNetwork().enableHandshakeCost();
    LoadStream writers = scenario.addStream("Writers", clients, keys);
    scenario.addStream("Readers", clients, keys, 2).setReadRate(2_222);
    writers.setWriteRate(WRITE_RATE);
    scenario.runUntilSecond(3);
    scenario.getNodes().forEach(node -> node.setCpuShare(0.01));
    scenario.runUntilSecond(END_SECOND);
    return writers.getStatistics(3, END_SECOND).getGoodput();
  }

  private static long countColdStartFailures(boolean limitsNodes, double firstCpuShare) {
    var scenario = new LoadScenario(1, 3, 50);
    List<Gateway> clients = scenario.addClients(8);
    DoubleConsumer shareSetter =
        limitsNodes
            ? share -> scenario.getNodes().forEach(node -> node.setCpuShare(share))
            : share -> clients.forEach(client -> client.thread().setCpuShare(share));
    LoadStream writers = scenario.addStream("Writers", clients, new LoadKeys(50_000, _ -> true));
    shareSetter.accept(firstCpuShare);
    writers.setWriteRate(WRITE_RATE);
    scenario.runUntilSecond(COLD_SECONDS);
    shareSetter.accept(WARM_CPU_SHARE);
    scenario.runUntilSecond(END_SECOND);
    scenario.drainStreams();
    assertThat(writers.getStatistics(END_SECOND - 3, END_SECOND).getFailureCount())
        .as("failures once warm")
        .isZero();
    return writers.getStatistics(0, END_SECOND).getFailureCount();
  }
}
