package io.lumen.simulation.health;

import static io.lumen.simulation.health.MonitoredCluster.KEY_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.LumenException;
import io.lumen.simulation.cluster.SimulatedNode;
import io.lumen.status.ClusterMonitor;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The count that {@code DBSIZE} returns. */
class KeyCountTest {
  private final MonitoredCluster monitored = new MonitoredCluster(3, 2_000);

  /** Returns the count, or the message of its failure. */
  private String countKeys(SimulatedNode source) {
    return monitored.cluster.join(
        CompletableFuture.completedFuture(source.getNode().getClusterMonitor())
            .thenComposeAsync(ClusterMonitor::countKeys, source.getContext().scheduler::execute)
            .thenApply(String::valueOf)
            .exceptionally(failure -> LumenException.unwrap(failure).getMessage()));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void countNeedsAQuorum(int sourceIndex) {
    SimulatedNode source = monitored.nodes.get(sourceIndex);
    monitored.nodes.get((sourceIndex + 1) % 3).kill();
    monitored.runSeconds(20);
    assertThat(countKeys(source)).isEqualTo(String.valueOf(KEY_COUNT));

    monitored.nodes.get((sourceIndex + 2) % 3).kill();

    assertThat(countKeys(source)).startsWith("UNAVAILABLE");
    monitored.runSeconds(20);
    assertThat(countKeys(source)).startsWith("UNAVAILABLE").contains("no quorum");
  }
}
