package io.lumen.simulation.load;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.membership.NodeState;
import io.lumen.ring.Member;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import io.lumen.simulation.cluster.SimulatedCluster;
import io.lumen.simulation.cluster.SimulatedNode;
import io.lumen.storage.RecordStore;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Eviction with the default delay, under load, of nodes that detect their own slowness. */
class SlowEvictionTest {
  private static final int CLUSTER_SIZE = 6;
  private static final int KEY_COUNT = 4000;

  /** The writes per second that each node receives. The cluster has two replica sets. */
  private static final double NODE_WRITE_RATE = 400;

  private final LoadScenario scenario = new LoadScenario(1, CLUSTER_SIZE, 40);
  private final SimulatedCluster cluster = scenario.getCluster();
  private final LoadStream stream =
      scenario.addStream("Writers", scenario.addClients(1), new LoadKeys(KEY_COUNT, _ -> true));

  /** The first to propose ring changes, and the first source of every copy. */
  private final SimulatedNode slowNode = cluster.getNodes().getFirst();

  SlowEvictionTest() {
    stream.setWriteRate(2 * NODE_WRITE_RATE);
    stream.setReadRate(NODE_WRITE_RATE / 4);
    scenario.runUntilSecond(10);
  }

  @ParameterizedTest
  @EnumSource
  void slowNodeIsEvictedWithinSevenMinutes(Resource resource) {
    scenario.limitCapacity(slowNode, resource, NODE_WRITE_RATE / 2);

    scenario.runUntilSecond(10 + 300);
    assertThat(getRing().getEpoch()).isEqualTo(1);
    scenario.runUntilSecond(10 + 410);
    scenario.drainStreams();

    assertThat(getRing().isEvicted(slowNode.getName())).isTrue();
    assertThat(getRing().getEpoch()).isEqualTo(3);
    assertThat(stream.getStatistics(0, 420).getFailureCount()).isZero();
    for (ReplicaSet set : getRing().getReplicaSets()) {
      assertThat(set.homes().stream().map(home -> readDigests(home, set)).distinct()).hasSize(1);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 2_000, 7_000})
  void nodeWhoseLinkCannotCarryItsHeartbeatsIsEvicted(int bytesPerSecond) {
    slowNode.setLinkBandwidth(bytesPerSecond);

    scenario.runUntilSecond(10 + 410);

    assertThat(getRing().isEvicted(slowNode.getName())).isTrue();
  }

  @Test
  void uniformOverloadEvictsNothing() {
    cluster.getNodes().forEach(this::limitDisk);
    assertNoRingChangeForTenMinutes();
  }

  @Test
  void slowRackEvictsNothing() {
    cluster.getNodes().stream()
        .filter(node -> node.getRack().equals(slowNode.getRack()))
        .forEach(this::limitDisk);
    assertNoRingChangeForTenMinutes();
    assertThat(slowNode.getNode().getMembership().getView().getNodes())
        .filteredOn(node -> node.state() == NodeState.SLOW)
        .hasSize(2);
  }

  @Test
  void repeatedPausesEvictNothing() {
    for (int second = 0; second < 600; second += 10) {
      cluster.getSimulation().schedule(SECONDS.toNanos(second), slowNode.getProcess()::pause);
      cluster.getSimulation().schedule(SECONDS.toNanos(second + 2), slowNode.getProcess()::resume);
    }
    assertNoRingChangeForTenMinutes();
  }

  private void limitDisk(SimulatedNode node) {
    scenario.limitCapacity(node, Resource.DISK, NODE_WRITE_RATE / 2);
  }

  private void assertNoRingChangeForTenMinutes() {
    scenario.runUntilSecond(10 + 600);
    assertThat(getRing().getEpoch()).isEqualTo(1);
  }

  private List<Long> readDigests(Member home, ReplicaSet set) {
    RecordStore store = cluster.getNode(home).getNode().getStore();
    return set.ranges().stream()
        .flatMapToLong(
            it -> Arrays.stream(store.getChildDigests(it.getStartPosition(), it.getEndPosition())))
        .boxed()
        .toList();
  }

  private Ring getRing() {
    return cluster.getRings().getLatest();
  }
}
