package io.lumen.simulation.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.simulation.cluster.ClusterSettings;
import io.lumen.simulation.cluster.Gateway;
import io.lumen.simulation.cluster.SimulatedCluster;
import io.lumen.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.function.IntPredicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A client forwards the writes of overlapping replica sets. Most sets need a slow home, and the
 * others share each of their coordinators with such a set.
 */
class SharedCoordinatorTest {
  private static final double SLOW_CAPACITY = 2_000;
  private static final int KEY_COUNT = 5_000;
  private static final int END_SECOND = 12;

  @ParameterizedTest
  @CsvSource({"1,LINK", "2,LINK", "1,CPU", "2,CPU", "1,DISK", "2,DISK"})
  void setWithAHealthyQuorumFailsNoWrite(long seed, Resource resource) {
    var cluster =
        new SimulatedCluster(
            seed, 5, ClusterSettings.FOR_LOAD, SimulatedCluster.OVERLAPPING_TOKEN_COUNT);
    List<Gateway> clients = List.of(cluster.addForwardingClient());
    List<SimulatedNode> deadNodes = cluster.getNodes().subList(0, 2);
    var scenario = new LoadScenario(cluster, 100);
    IntPredicate hasDeadHome =
        scenario.selectPartitions(deadNodes.get(0)).or(scenario.selectPartitions(deadNodes.get(1)));
    LoadStream slowSets =
        scenario.addStream("Slow sets", clients, new LoadKeys(KEY_COUNT, hasDeadHome));
    LoadStream healthySets =
        scenario.addStream("Healthy sets", clients, new LoadKeys(KEY_COUNT, hasDeadHome.negate()));
    slowSets.setWriteRate(4 * SLOW_CAPACITY);
    healthySets.setWriteRate(2 * SLOW_CAPACITY);
    scenario.runUntilSecond(1);

    deadNodes.forEach(SimulatedNode::kill);
    scenario.limitCapacity(cluster.getNodes().get(2), resource, SLOW_CAPACITY);
    scenario.runUntilSecond(END_SECOND);
    scenario.drainStreams();

    assertThat(healthySets.getStatistics(0, END_SECOND).getFailureCount()).isZero();
    assertThat(slowSets.getStatistics(3, END_SECOND).getGoodput()).isPositive();
  }
}
