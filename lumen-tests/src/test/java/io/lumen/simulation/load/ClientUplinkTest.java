package io.lumen.simulation.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.simulation.Bandwidth;
import io.lumen.simulation.cluster.Gateway;
import io.lumen.simulation.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A client whose own link has the bandwidth for two copies of its writes, but not for three. */
class ClientUplinkTest {
  private static final int WRITES_PER_SECOND = 15_000;
  private static final long UPLINK_BYTES_PER_SECOND = 2L * WRITES_PER_SECOND * 240;

  private final LoadScenario scenario = new LoadScenario(1, 3, 100);
  private final Gateway client = scenario.getCluster().addDirectClient();
  private final LoadStream stream =
      scenario.addStream("Client", List.of(client), new LoadKeys(100_000, _ -> true));

  @RegisterExtension final TablePrinter tablePrinter = new TablePrinter(scenario);

  @Test
  void lastingLimitFailsNoWrite() {
    stream.setWriteRate(WRITES_PER_SECOND);
    scenario.runUntilSecond(2);
    limitUplink(UPLINK_BYTES_PER_SECOND);
    scenario.runUntilSecond(42);
    scenario.drainStreams();

    assertThat(stream.getStatistics(0, 42).getFailureCount()).isZero();
  }

  @Test
  void clientWritesDirectlyAgainSoonAfterABriefLimit() {
    stream.setWriteRate(WRITES_PER_SECOND);
    scenario.runUntilSecond(2);
    limitUplink(UPLINK_BYTES_PER_SECOND);
    scenario.runUntilSecond(6);
    limitUplink(Bandwidth.UNLIMITED);
    scenario.runUntilSecond(16);

    assertThat(stream.getStatistics(11, 15).getWriteLatencyMillis(50))
        .as("simulated median latency, which a forwarded write's extra hop raises by a fifth")
        .isLessThan(1.1 * stream.getStatistics(0, 2).getWriteLatencyMillis(50));
  }

  private void limitUplink(long bytesPerSecond) {
    scenario
        .getCluster()
        .getNetwork()
        .setUplinkBandwidth(
            List.of(client.getAddress()),
            scenario.getNodes().stream().map(SimulatedNode::getAddress).toList(),
            bytesPerSecond);
  }
}
