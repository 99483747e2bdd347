package io.lumen.simulation.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.protocol.Positions;
import io.lumen.simulation.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Repair and catch-up with more records than the random seeds have, and writes in flight. */
class RoutineRepairTest {
  private static final int WRITE_RATE = 8_000;
  private static final int WARM_UP_SECONDS = 30;
  private static final int RUN_SECONDS = 30;

  private final LoadScenario scenario = new LoadScenario(1, 3, 20);
  private final List<SimulatedNode> nodes = scenario.getNodes();

  /** Each partition has four sub-tables, and takes 1,000 writes/s. */
  @Test
  void homesThatMissNoCopyScanFewRecords() {
    LoadStream live = addStream(new LoadKeys(32_000, partition -> partition % 2048 == 0));
    var network = scenario.getCluster().getNetwork();
    network.setConditions(network.getConditions().withDelay(50_000, MILLISECONDS.toNanos(20)));
    live.setWriteRate(WRITE_RATE);
    scenario.runUntilSecond(WARM_UP_SECONDS);
    long scannedCount = countScannedRecords();

    scenario.runUntilSecond(WARM_UP_SECONDS + RUN_SECONDS);

    assertThat(countScannedRecords() - scannedCount).isLessThan(RUN_SECONDS * WRITE_RATE / 3);
  }

  @Test
  void restartedHomeGetsEveryMissedVersionFromBothSources() {
    LoadStream live = addStream(new LoadKeys(120_000, _ -> true));
    live.setWriteRate(WRITE_RATE);
    scenario.runUntilSecond(20);
    SimulatedNode home = nodes.getLast();
    home.kill();
    scenario.runUntilSecond(24);

    home.start();
    scenario.getCluster().waitUntil("the home votes", home::isVoting);
    live.setWriteRate(0);
    scenario.getCluster().getSimulation().runFor(MILLISECONDS.toNanos(500));

    assertThat(
            nodes.stream().map(it -> it.getContext().store.getDigest(0, Positions.END)).distinct())
        .hasSize(1);
    assertThat(nodes.subList(0, 2))
        .allMatch(it -> it.getContext().statistics.repairRecordsSent > WRITE_RATE);
  }

  private LoadStream addStream(LoadKeys keys) {
    return scenario.addStream("live", scenario.addClients(4), keys);
  }

  private long countScannedRecords() {
    return nodes.stream().mapToLong(it -> it.getContext().statistics.repairRecordsScanned).sum();
  }
}
