package io.lumen.simulation.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.routing.RouterConfig;
import java.util.stream.IntStream;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All nodes pause for 2 s, while 200 clients use 60% of their CPU. */
class ClusterPauseTest {
  private static final double WRITE_RATE = 15_000;
  private static final int PAUSE_SECOND = 6;
  private static final int RESUME_SECOND = 8;

  /** When the spare CPU would have drained the backlog, if nothing were sent twice. */
  private static final int MIN_DRAINED_SECOND = 11;

  private static final int END_SECOND = 16;

  private final LoadScenario scenario = createScenario();

  @RegisterExtension final TablePrinter tablePrinter = new TablePrinter(scenario);

  @ParameterizedTest(name = "minDeferralClientCount={0}")
  @ValueSource(ints = {Integer.MAX_VALUE, RouterConfig.MANY_CLIENTS})
  void pauseFailsNothingAndAddsFewAttempts(int minDeferralClientCount) {
    LoadStream writers = startLoad(scenario, minDeferralClientCount);
    scenario.runUntilSecond(PAUSE_SECOND);
    scenario.getNodes().forEach(node -> node.getProcess().pause());
    scenario.runUntilSecond(RESUME_SECOND);
    scenario.getNodes().forEach(node -> node.getProcess().resume());
    scenario.runUntilSecond(END_SECOND);
    scenario.drainStreams();
    // Periodic work doubles the p99 of some seconds, so the same seconds are compared.
    LoadScenario control = createScenario();
    LoadStream controlWriters = startLoad(control, minDeferralClientCount);
    control.runUntilSecond(END_SECOND + 1);

    assertThat(writers.getStatistics(0, END_SECOND).getFailureCount()).as("failures").isZero();
    LoadStatistics delayed = writers.getStatistics(PAUSE_SECOND, MIN_DRAINED_SECOND);
    assertThat(scenario.getCount(NodeCounter.RESENT, PAUSE_SECOND, END_SECOND + 6))
        .as("resent records and keys")
        .isLessThanOrEqualTo((delayed.getWriteCount() + delayed.getReadCount()) / 4);
    int normalSecond = findDrainedSecond(writers, RESUME_SECOND + 1, END_SECOND - 2) + 1;
    double controlMillis =
        controlWriters.getStatistics(normalSecond, END_SECOND).getWriteLatencyMillis(99);
    assertThat(writers.getStatistics(normalSecond, END_SECOND).getWriteLatencyMillis(99))
        .as("write p99 from 1 s after the backlog has drained")
        .isLessThan(1.5 * controlMillis);
  }

  private static LoadScenario createScenario() {
    return new LoadScenario(1, 3, 50);
  }

  private static LoadStream startLoad(LoadScenario scenario, int minDeferralClientCount) {
    scenario.getCluster().setMinDeferralClientCount(minDeferralClientCount);
    LoadStream writers =
        scenario.addStream("Writers", scenario.addClients(200), new LoadKeys(50_000, _ -> true));
    scenario.getNodes().forEach(node -> scenario.limitCapacity(node, Resource.CPU, 2 * WRITE_RATE));
    writers.setWriteRate(WRITE_RATE);
    writers.setReadRate(WRITE_RATE * 4 / 27);
    return writers;
  }

  /** Returns the first second of the range at whose start under 0.1 s of the load is unanswered. */
  private static int findDrainedSecond(LoadStream writers, int firstSecond, int endSecond) {
    return IntStream.range(firstSecond, endSecond)
        .filter(
            second -> {
              LoadStatistics earlier = writers.getStatistics(0, second);
              double writeRate = (double) earlier.getWriteCount() / second;
              return second * (writeRate - earlier.getGoodput()) < 0.1 * writeRate;
            })
        .findFirst()
        .orElseThrow(() -> new AssertionError("The backlog outlasts second " + (endSecond - 1)));
  }
}
