package io.lumen.simulation.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.protocol.Outcome;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Three nodes with equal limits, which a test overloads from START_SECOND to END_SECOND. */
abstract class OverloadFixture {
  static final double READS_PER_WRITE = 4.0 / 27;
  static final double CAPACITY = 10_000;
  static final int CLUSTER_SIZE = 3;
  static final int START_SECOND = 3;
  static final int END_SECOND = 21;

  /** Goodput is checked in each window of this length, from the start of the overload. */
  private static final int WINDOW_SECONDS = 3;

  final LoadScenario scenario = new LoadScenario(1, CLUSTER_SIZE, 50);
  final LoadKeys keys = new LoadKeys(50_000, _ -> true);

  @RegisterExtension final TablePrinter tablePrinter = new TablePrinter(scenario);

  LoadStream addWriters(int clientCount) {
    return scenario.addStream("Writers", scenario.addClients(clientCount), keys);
  }

  void limitAllNodes(Resource resource, double capacity) {
    scenario.getNodes().forEach(node -> scenario.limitCapacity(node, resource, capacity));
  }

  static void assertGoodputAndFewTimeouts(LoadStream writers, double capacity) {
    for (int second = START_SECOND; second < END_SECOND; second += WINDOW_SECONDS) {
      assertThat(writers.getStatistics(second, second + WINDOW_SECONDS).getGoodput())
          .as("goodput from second %d", second)
          .isGreaterThanOrEqualTo(0.9 * capacity);
    }
    LoadStatistics total = writers.getStatistics(START_SECOND, END_SECOND);
    assertThat(total.getWriteCount(Outcome.TIMEOUT))
        .as("timeouts")
        .isLessThan(total.getWriteCount() / 1000);
  }
}
