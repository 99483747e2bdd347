package io.lumen.simulation.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.simulation.cluster.Gateway;
import io.lumen.simulation.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** CPU-bound homes keep their goodput while a gateway holds several writes of each key. */
class HeldWriteLoadTest {
  private static final double CAPACITY = 2_000;

  private final LoadScenario scenario = new LoadScenario(1, 6, 100);

  @RegisterExtension final TablePrinter tablePrinter = new TablePrinter(scenario);

  @Test
  void releasedWritesKeepGoodputAndDeadlines() {
    List<SimulatedNode> nodes = scenario.getNodes();
    List<Gateway> gateways = List.of(nodes.get(3).getGateway());
    var keys = new LoadKeys(500, scenario.selectPartitions(nodes.getFirst()));
    LoadStream writers = scenario.addStream("Writers", gateways, keys);
    writers.setWriteRate(4 * CAPACITY);
    scenario.runUntilSecond(1);
    nodes.subList(0, 3).forEach(home -> scenario.limitCapacity(home, Resource.CPU, CAPACITY));
    scenario.runUntilSecond(16);
    scenario.drainStreams();

    assertThat(writers.getStatistics(4, 16).getGoodput()).isGreaterThan(0.4 * CAPACITY);
    assertThat(writers.getStatistics(0, 16).getWriteLatencyMillis(99))
        .as("simulated p99 latency for a timeout of 5,000 ms")
        .isLessThan(5_500);
  }
}
