package io.lumen.simulation.health;

import static io.lumen.simulation.health.MonitoredCluster.KEY_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.LumenException;
import io.lumen.protocol.Positions;
import io.lumen.protocol.Records;
import io.lumen.routing.KeyCounter;
import io.lumen.simulation.cluster.SimulatedNode;
import io.lumen.simulation.load.LoadKeys;
import io.lumen.simulation.load.LoadStream;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The count that {@code DBSIZE} returns. */
class KeyCountTest {
  private final MonitoredCluster monitored = new MonitoredCluster(3, 2_000);

  /** Returns the count, or the message of its failure. */
  private String countKeys(SimulatedNode source) {
    return monitored.cluster.join(
        CompletableFuture.completedFuture(source.getNode().getKeyCounter())
            .thenComposeAsync(KeyCounter::countKeys, source.getContext().scheduler::execute)
            .thenApply(String::valueOf)
            .exceptionally(failure -> LumenException.unwrap(failure).getMessage()));
  }

  /** The first home fills first, and lacks the later keys. */
  @Test
  void countIsExactWhileAllHomesAreFull() {
    for (SimulatedNode node : monitored.nodes) {
      node.restartWithMemoryLimit(node.equals(monitored.nodes.getFirst()) ? 1 << 20 : 2 << 20);
      monitored.assertWithin(30, "it votes", node::isVoting);
    }
    LoadStream filler =
        monitored.scenario.addStream(
            "new keys", monitored.cluster.getClients(), new LoadKeys(50_000, _ -> true));
    filler.setWriteRate(2_000);
    monitored.assertWithin(
        80,
        "all are full",
        () -> monitored.nodes.stream().allMatch(it -> it.getNode().getStore().refusesNewKeys()));
    filler.setWriteRate(0);
    monitored.runSeconds(20);

    long expectedCount = countKeysOnAQuorum();
    assertThat(monitored.nodes.getFirst().getNode().getStore().getRecordCount())
        .isLessThan(expectedCount);
    assertThat(countKeys(monitored.nodes.getFirst())).isEqualTo(String.valueOf(expectedCount));
  }

  private long countKeysOnAQuorum() {
    Map<ByteBuffer, Integer> homeCountsByKey = new HashMap<>();
    for (SimulatedNode node : monitored.nodes) {
      node.getNode()
          .getStore()
          .visit(
              0,
              Positions.END,
              (buffer, offset, _) ->
                  homeCountsByKey.merge(
                      ByteBuffer.wrap(Records.copyKey(buffer, offset)), 1, Integer::sum));
    }
    return homeCountsByKey.values().stream().filter(homeCount -> homeCount >= 2).count();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void countNeedsAQuorum(int sourceIndex) {
    SimulatedNode source = monitored.nodes.get(sourceIndex);
    monitored.nodes.get((sourceIndex + 1) % 3).kill();
    monitored.runSeconds(20);
    assertThat(countKeys(source)).isEqualTo(String.valueOf(KEY_COUNT));

    monitored.nodes.get((sourceIndex + 2) % 3).kill();

    assertThat(countKeys(source)).startsWith("UNAVAILABLE");
    monitored.runSeconds(20);
    assertThat(countKeys(source)).startsWith("UNAVAILABLE").contains("fewer than 2 home replicas");
  }
}
