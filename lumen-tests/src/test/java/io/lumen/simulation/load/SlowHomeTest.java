package io.lumen.simulation.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.simulation.cluster.Gateway;
import io.lumen.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** One home of one of two replica sets becomes slow, and later a second home of that set dies. */
class SlowHomeTest {
  private static final double WRITE_RATE = 9_000;
  private static final double READ_RATE = 500;
  private static final double SLOW_CAPACITY = 0.6 * WRITE_RATE;
  private static final int KEY_COUNT = 30_000;
  private static final int SLOW_SECOND = 8;
  private static final int KILL_SECOND = 28;
  private static final int END_SECOND = 42;
  private static final int WINDOW_SECONDS = 2;

  private final LoadScenario scenario = new LoadScenario(1, 6, 25);

  @RegisterExtension final TablePrinter tablePrinter = new TablePrinter(scenario);

  @ParameterizedTest
  @EnumSource
  void slowHomeDelaysNothingAndVotesWhenItIsNeeded(Resource resource) {
    SimulatedNode slowHome = scenario.getNodes().get(2);
    List<Gateway> clients = scenario.addClients(8);
    IntPredicate partitions = scenario.selectPartitions(slowHome);
    LoadStream slowSet = startStream("Keys of the slow home", clients, partitions);
    LoadStream otherSet = startStream("Other keys", clients, partitions.negate());
    scenario.runUntilSecond(SLOW_SECOND);
    scenario.limitCapacity(slowHome, resource, SLOW_CAPACITY);
    scenario.runUntilSecond(KILL_SECOND);
    scenario.getNodes().getFirst().kill();
    scenario.runUntilSecond(END_SECOND);
    scenario.drainStreams();

    // The calls of the last second before the kill may still be unanswered then.
    assertUnaffected("the slow home's keys", slowSet, SLOW_SECOND, KILL_SECOND - 1, 1.25);
    assertUnaffected("the other keys", otherSet, KILL_SECOND, END_SECOND, 2);
    for (int second = KILL_SECOND + 2; second < END_SECOND; second += WINDOW_SECONDS) {
      LoadStatistics statistics = slowSet.getStatistics(second, second + WINDOW_SECONDS);
      assertThat(statistics.getGoodput())
          .as("goodput from second %d", second)
          .isGreaterThanOrEqualTo(0.8 * SLOW_CAPACITY);
      assertThat(statistics.getFailedReadCount())
          .as("failed reads from second %d", second)
          .isZero();
    }
  }

  private LoadStream startStream(String name, List<Gateway> clients, IntPredicate partitions) {
    LoadStream stream = scenario.addStream(name, clients, new LoadKeys(KEY_COUNT, partitions));
    stream.setWriteRate(WRITE_RATE);
    stream.setReadRate(READ_RATE);
    return stream;
  }

  private static void assertUnaffected(
      String name, LoadStream stream, int firstSecond, int endSecond, double maxLatencyRatio) {
    LoadStatistics healthy = stream.getStatistics(1, SLOW_SECOND);
    LoadStatistics statistics = stream.getStatistics(firstSecond, endSecond);
    assertThat(statistics.getFailureCount()).as("failures of %s", name).isZero();
    assertThat(statistics.getWriteLatencyMillis(99))
        .as("write p99 of %s", name)
        .isLessThanOrEqualTo(maxLatencyRatio * healthy.getWriteLatencyMillis(99));
  }
}
