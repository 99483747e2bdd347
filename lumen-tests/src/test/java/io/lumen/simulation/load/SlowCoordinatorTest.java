package io.lumen.simulation.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.simulation.cluster.ClusterSettings;
import io.lumen.simulation.cluster.Gateway;
import io.lumen.simulation.cluster.SimulatedCluster;
import io.lumen.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One home is slow from the sender's first request on, so its latency is the usual one. */
class SlowCoordinatorTest {
  private static final int END_SECOND = 8;

  /** With these seeds, the client prefers the slow home. */
  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 53, 78})
  void senderLeavesACoordinatorWhoseCreditIsTooSmall(long seed) {
    var scenario = new LoadScenario(new SimulatedCluster(seed, 3, ClusterSettings.DEFAULT), 100);
    Gateway client = scenario.getCluster().addForwardingClient();
    LoadStream stream =
        scenario.addStream("Writer", List.of(client), new LoadKeys(1_000, _ -> true));
    scenario.limitCapacity(scenario.getNodes().getFirst(), Resource.LINK, 4_000);

    stream.setWriteRate(7_000);
    scenario.runUntilSecond(END_SECOND);
    scenario.drainStreams();

    assertThat(stream.getStatistics(0, END_SECOND).getFailureCount()).isZero();
  }

  /** One node gets half of the CPU time that it has used. */
  @Test
  void forwardingClientsLeaveACpuBoundCoordinator() {
    var scenario = new LoadScenario(1, 9, 10);
    List<Gateway> clients =
        Stream.generate(scenario.getCluster()::addForwardingClient).limit(18).toList();
    LoadStream stream = scenario.addStream("Writers", clients, new LoadKeys(50_000, _ -> true));
    SimulatedNode node = scenario.getNodes().getFirst();
    node.setCpuShare(1);
    stream.setWriteRate(3_000);
    scenario.runUntilSecond(3);
    node.setCpuShare(node.getGateway().thread().getBusyNanos() / 3e9 / 2);
    scenario.runUntilSecond(15);
    scenario.drainStreams();

    assertThat(stream.getStatistics(8, 15).getWriteLatencyMillis(99)).isLessThanOrEqualTo(100);
  }
}
