package io.lumen.simulation.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.simulation.cluster.Gateway;
import io.lumen.simulation.cluster.SimulatedCluster;
import io.lumen.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * The two replica sets of four nodes share two homes, and so a sender's credit there. One of those
 * homes is slow, and only one set needs it.
 */
class SharedHomeTest {
  private static final double WRITE_RATE = 6_000;
  private static final double SLOW_CAPACITY = 3_000;
  private static final int KEY_COUNT = 10_000;
  private static final int END_SECOND = 12;

  private final LoadScenario scenario = new LoadScenario(1, 4, 25);

  @RegisterExtension final TablePrinter tablePrinter = new TablePrinter(scenario);

  /** The results of the set that needs the slow home, and those of the other set. */
  private record Results(LoadStatistics slowSet, LoadStatistics otherSet) {}

  @Test
  void thirdCopiesLeaveTheCreditToTheSetThatNeedsTheSlowHome() {
    Results results = runLoad(scenario.addClients(1));

    assertThat(results.slowSet().getGoodput()).isGreaterThanOrEqualTo(0.8 * SLOW_CAPACITY);
    assertThat(results.otherSet().getFailureCount()).isZero();
  }

  @Test
  void slowSetDoesNotHoldTheForwardingCreditOfTheOther() {
    SimulatedCluster cluster = scenario.getCluster();
    Results results = runLoad(Stream.generate(cluster::addForwardingClient).limit(6).toList());

    assertThat(results.slowSet().getGoodput()).isGreaterThanOrEqualTo(0.8 * SLOW_CAPACITY);
    assertThat(results.otherSet().getFailureCount()).isZero();
  }

  private Results runLoad(List<Gateway> clients) {
    SimulatedNode unsharedHome = scenario.getCluster().getNodes().getFirst();
    IntPredicate partitions = scenario.selectPartitions(unsharedHome);
    LoadStream slowSet =
        scenario.addStream("Slow set", clients, new LoadKeys(KEY_COUNT, partitions));
    LoadStream otherSet =
        scenario.addStream("Other set", clients, new LoadKeys(KEY_COUNT, partitions.negate()));
    slowSet.setWriteRate(3 * WRITE_RATE);
    otherSet.setWriteRate(WRITE_RATE);
    scenario.runUntilSecond(1);
    scenario.limitCapacity(scenario.getCluster().getNodes().get(1), Resource.DISK, SLOW_CAPACITY);
    unsharedHome.kill();
    scenario.runUntilSecond(END_SECOND);
    scenario.drainStreams();
    return new Results(slowSet.getStatistics(3, END_SECOND), otherSet.getStatistics(0, END_SECOND));
  }
}
