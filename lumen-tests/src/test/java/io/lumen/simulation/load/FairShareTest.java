package io.lumen.simulation.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.DoubleSummaryStatistics;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Clients that overload the nodes get equal shares of the whole capacity. */
class FairShareTest extends OverloadFixture {
  @ParameterizedTest(name = "resource={0}, loadFactor={1}, clientCount={2}, capacity={3}")
  @CsvSource({
    "DISK, 2, 8, 10000",
    "DISK, 10, 8, 10000",
    "CPU, 2, 8, 10000",
    "CPU, 10, 8, 10000",
    "DISK, 2, 200, 10000",
    "DISK, 10, 200, 10000",
    "CPU, 2, 200, 10000",
    "CPU, 10, 200, 10000",
    "DISK, 2, 200, 40000",
    "DISK, 10, 200, 40000",
    "CPU, 2, 200, 40000"
  })
  void clientsShareTheCapacityFairly(
      Resource resource, int loadFactor, int clientCount, double capacity) {
    LoadStream writers = addWriters(clientCount);
    limitAllNodes(resource, capacity);
    scenario.runUntilSecond(START_SECOND);
    writers.setWriteRate(loadFactor * capacity);
    scenario.runUntilSecond(END_SECOND);
    scenario.drainStreams();

    // Idle clients refresh their rings, which takes a visible part of so small a CPU share.
    double idleCpuLoad =
        scenario.getCount(NodeCounter.BUSY_MS, 0, START_SECOND)
            / (1e3 * START_SECOND * CLUSTER_SIZE);
    assertGoodputAndFewTimeouts(writers, (1 - idleCpuLoad) * capacity);
    DoubleSummaryStatistics shares = writers.getStatistics(START_SECOND, END_SECOND).getShares();
    assertThat(shares.getMin()).as("lowest share").isGreaterThan(0.8);
    assertThat(shares.getMax()).as("highest share").isLessThan(1.2);
  }
}
