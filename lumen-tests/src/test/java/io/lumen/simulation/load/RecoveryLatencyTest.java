package io.lumen.simulation.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.simulation.SimulatedDisk;
import io.lumen.simulation.cluster.Gateway;
import io.lumen.simulation.cluster.SimulatedCluster;
import io.lumen.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The latency of live writes, in simulated time, while one of three nodes is rebuilt, joined or
 * restarted. One resource of every node is limited.
 */
class RecoveryLatencyTest {
  private static final int SILENT_KEY_COUNT = 200_000;
  private static final int WRITE_RATE = 20_000;
  private static final int BASELINE_SECONDS = 5;
  private static final int TIMEOUT_SECONDS = 200;
  private static final IntPredicate SILENT_PARTITIONS = partition -> partition % 4 == 0;

  enum Event {
    REBUILD(2),
    JOIN(2),
    RESTART(3);

    final double maxLatencyRatio;

    Event(double maxLatencyRatio) {
      this.maxLatencyRatio = maxLatencyRatio;
    }
  }

  private final LoadScenario scenario = new LoadScenario(1, 3, 20);
  private final SimulatedCluster cluster = scenario.getCluster();
  private int second;

  @ParameterizedTest(name = "{0}, {1} at {2}, isForwarded={3}")
  @CsvSource({
    "REBUILD, CPU, 0.5, false",
    "REBUILD, LINK, 0.4, true",
    "JOIN, DISK, 0.5, false",
    "RESTART, CPU, 0.75, false",
    "RESTART, DISK, 0.75, false",
    "RESTART, LINK, 0.75, false",
    "RESTART, CPU, 0.4, true",
    "RESTART, LINK, 0.6, true"
  })
  void liveWritesKeepTheirLatency(
      Event event, Resource resource, double load, boolean isForwarded) {
    List<Gateway> importers = scenario.addClients(1);
    List<Gateway> clients =
        isForwarded
            ? Stream.generate(cluster::addForwardingClient).limit(3).toList()
            : scenario.addClients(3);
    LoadStream silent =
        scenario.addStream("silent", importers, new LoadKeys(SILENT_KEY_COUNT, SILENT_PARTITIONS));
    LoadStream live =
        scenario.addStream(
            "live", clients, new LoadKeys(5 * WRITE_RATE, SILENT_PARTITIONS.negate()));
    silent.setWriteRate(0.55 * SILENT_KEY_COUNT);
    runFor(2);
    silent.setWriteRate(0);
    runFor(1);
    cluster.getNodes().forEach(node -> scenario.limitCapacity(node, resource, WRITE_RATE / load));
    live.setWriteRate(WRITE_RATE);
    runFor(2 + BASELINE_SECONDS);
    int startSecond = second;

    scenario.limitCapacity(startEvent(event), resource, WRITE_RATE / load);
    do {
      runFor(1);
      assertThat(second - startSecond).isLessThan(TIMEOUT_SECONDS);
    } while (!cluster.isStable());
    scenario.drainStreams();

    double usualMillis =
        live.getStatistics(startSecond - BASELINE_SECONDS, startSecond).getWriteLatencyMillis(99);
    LoadStatistics statistics = live.getStatistics(startSecond, second);
    assertThat(statistics.getFailureCount()).isZero();
    assertThat(statistics.getWriteLatencyMillis(99))
        .as(() -> scenario.formatTables(1))
        .isLessThan(event.maxLatencyRatio * usualMillis);
  }

  /** Returns the node that has started. */
  private SimulatedNode startEvent(Event event) {
    SimulatedNode node = cluster.getNodes().getLast();
    if (event == Event.JOIN) {
      SimulatedNode joiner = cluster.addNode(node.getRack());
      joiner.start();
      return joiner;
    }
    if (event == Event.REBUILD) {
      cluster.getDurability().loseDisk(node, SimulatedDisk::erase);
    } else {
      node.kill();
    }
    runFor(3);
    node.start();
    return node;
  }

  private void runFor(int secondCount) {
    second += secondCount;
    scenario.runUntilSecond(second);
  }
}
