package io.lumen.simulation.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.simulation.cluster.ClusterSettings;
import io.lumen.simulation.cluster.SimulatedCluster;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A coordinator keeps its outbound link busy, although its credit is about one full frame. */
class SlowCoordinatorLinkTest {
  private static final double LINK_CAPACITY = 2_000;
  private static final int REMOTE_COPY_COUNT = 2;
  private static final int START_SECOND = 8;
  private static final int END_SECOND = 20;

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3})
  void forwardedWritesArePipelined(long seed) {
    // The commit buffer of a tiny store limits the credit.
    var cluster = new SimulatedCluster(seed, 3, ClusterSettings.DEFAULT);
    var scenario = new LoadScenario(cluster, 100);
    var keys = new LoadKeys(1_000, _ -> true);
    LoadStream writer = scenario.addStream("Writer", List.of(cluster.addForwardingClient()), keys);
    scenario.getNodes().forEach(node -> scenario.limitCapacity(node, Resource.LINK, LINK_CAPACITY));
    writer.setWriteRate(3 * LINK_CAPACITY);
    scenario.runUntilSecond(END_SECOND);

    assertThat(writer.getStatistics(START_SECOND, END_SECOND).getGoodput())
        .isGreaterThanOrEqualTo(0.9 * LINK_CAPACITY / REMOTE_COPY_COUNT);
  }
}
