package io.lumen.simulation.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.protocol.Partitions;
import io.lumen.simulation.NetworkConditions;
import io.lumen.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;

/** The status of a healthy cluster whose links have the longest supported delay. */
class SlowSurveyTest {
  @Test
  void roundTripOfASecondIsNoOutage() {
    var monitored = new MonitoredCluster(3, 0);
    monitored
        .cluster
        .getNetwork()
        .setConditions(
            NetworkConditions.HEALTHY.withDelay(
                MILLISECONDS.toNanos(499), MILLISECONDS.toNanos(500)));
    monitored.runSeconds(20);

    for (SimulatedNode node : monitored.nodes) {
      assertThat(monitored.fetchStatus(node).at("/partitions/healthy").asInt())
          .isEqualTo(Partitions.COUNT);
    }
  }
}
