package io.lumen.simulation.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.simulation.cluster.Gateway;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A disk of 0.3 MB/s, which stores a fifth of the load, does not queue ever longer commits. */
class SlowCommitTest {
  private static final double WRITE_RATE = 6_000;
  private static final double SLOW_CAPACITY = 1_280;
  private static final int SLOW_SECOND = 5;
  private static final int KILL_SECOND = 65;
  private static final int END_SECOND = 85;

  private final LoadScenario scenario = new LoadScenario(1, 3, 50);

  @RegisterExtension final TablePrinter tablePrinter = new TablePrinter(scenario);

  @Test
  void slowDiskKeepsItsGoodputWhenAnotherHomeDies() {
    List<Gateway> gateways = new ArrayList<>(scenario.addClients(2));
    scenario.getNodes().forEach(node -> gateways.add(node.getGateway()));
    LoadStream writers = scenario.addStream("Writers", gateways, new LoadKeys(20_000, _ -> true));
    writers.setWriteRate(WRITE_RATE);
    scenario.runUntilSecond(SLOW_SECOND);
    scenario.limitCapacity(scenario.getNodes().getFirst(), Resource.DISK, SLOW_CAPACITY);
    scenario.runUntilSecond(KILL_SECOND);

    scenario.getNodes().get(1).kill();
    scenario.runUntilSecond(END_SECOND);

    assertThat(writers.getStatistics(KILL_SECOND + 2, END_SECOND).getGoodput())
        .isGreaterThanOrEqualTo(0.8 * SLOW_CAPACITY);
  }
}
