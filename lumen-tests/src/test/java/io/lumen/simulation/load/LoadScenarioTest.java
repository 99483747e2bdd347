package io.lumen.simulation.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The capacity that a scenario sets is the one that its nodes have. */
class LoadScenarioTest {
  private static final double CAPACITY = 10_000;

  @ParameterizedTest
  @EnumSource
  void nodesServeMostOfTheirCapacityAndNoMore(Resource resource) {
    var scenario = new LoadScenario(1, 3, 250);
    LoadStream stream =
        scenario.addStream("Writers", scenario.addClients(2), new LoadKeys(10_000, _ -> true));
    scenario.getNodes().forEach(node -> scenario.limitCapacity(node, resource, CAPACITY));
    stream.setWriteRate(0.8 * CAPACITY);
    stream.setReadRate(500);
    scenario.runUntilSecond(4);
    stream.setWriteRate(1.5 * CAPACITY);
    scenario.runUntilSecond(6);
    scenario.drainStreams();

    LoadStatistics belowCapacity = stream.getStatistics(0, 4);
    assertThat(belowCapacity.getFailureCount()).isZero();
    assertThat(belowCapacity.getReadCount()).isPositive();
    assertThat(belowCapacity.getGoodput()).isBetween(0.7 * CAPACITY, 0.9 * CAPACITY);
    assertThat(belowCapacity.getShares().getMax()).isLessThan(1.05);
    assertThat(stream.getStatistics(4, 6).getGoodput()).isLessThan(1.1 * CAPACITY);
  }
}
