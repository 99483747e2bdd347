package io.lumen.simulation.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.protocol.Partitions;
import io.lumen.protocol.Positions;
import io.lumen.simulation.NetworkConditions;
import io.lumen.simulation.SimulatedDisk;
import io.lumen.simulation.cluster.Gateway;
import io.lumen.simulation.cluster.SimulatedCluster;
import io.lumen.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The copy to an empty disk beside live writes, in simulated time, when a link limits it. */
class CopyRateTest {
  private static final int SILENT_KEY_COUNT = 200_000;

  private final LoadScenario scenario = new LoadScenario(1, 3, 20);
  private final SimulatedCluster cluster = scenario.getCluster();
  private final List<SimulatedNode> nodes = scenario.getNodes();
  private final SimulatedNode receiver = nodes.getLast();
  private int second;

  @BeforeEach
  void writeKeys() {
    List<Gateway> clients = scenario.addClients(1);
    LoadStream silent =
        scenario.addStream("silent", clients, new LoadKeys(SILENT_KEY_COUNT, it -> it % 4 == 0));
    LoadStream live = scenario.addStream("live", clients, new LoadKeys(1000, it -> it % 4 != 0));
    silent.setWriteRate(0.55 * SILENT_KEY_COUNT);
    runFor(2);
    silent.setWriteRate(0);
    live.setWriteRate(200);
    runFor(1);
  }

  /** At the minimum rate, the copy would take about 8 minutes. */
  @Test
  void roundTripAboveTheTargetLatencyIsNoCongestion() {
    cluster
        .getNetwork()
        .setConditions(
            NetworkConditions.HEALTHY.withDelay(
                MILLISECONDS.toNanos(40), MILLISECONDS.toNanos(41)));

    rebuildReceiver(40);
  }

  @Test
  void fasterSourceSendsMostRecords() {
    nodes.getFirst().setLinkBandwidth(4_000_000);

    rebuildReceiver(60);

    assertThat(nodes.getFirst().getContext().statistics.repairRecordsSent)
        .isLessThan(SILENT_KEY_COUNT * 2 / 3);
  }

  private void rebuildReceiver(int timeoutSeconds) {
    cluster.getDurability().loseDisk(receiver, SimulatedDisk::erase);
    receiver.start();
    int endSecond = second + timeoutSeconds;
    do {
      runFor(1);
      assertThat(second).isLessThan(endSecond);
    } while (!cluster.isStable());
    assertThat(listSilentDigests(receiver)).isEqualTo(listSilentDigests(nodes.getFirst()));
  }

  private static List<Long> listSilentDigests(SimulatedNode node) {
    return IntStream.range(0, Partitions.COUNT)
        .filter(it -> it % 4 == 0)
        .mapToObj(
            it ->
                node.getContext()
                    .store
                    .getDigest(Positions.getStart(it), Positions.getStart(it + 1)))
        .toList();
  }

  private void runFor(int secondCount) {
    second += secondCount;
    scenario.runUntilSecond(second);
  }
}
