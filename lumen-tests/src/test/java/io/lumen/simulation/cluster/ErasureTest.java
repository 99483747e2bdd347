package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Outcome;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A deleted value leaves the disks of an idle cluster, also that of a home that missed the delete.
 */
class ErasureTest {
  private static final byte[] KEY = (Meters.UNTRACKED_KEY_PREFIX + "meter").getBytes(UTF_8);
  private static final byte[] VALUE = "a reading that must be erased".getBytes(UTF_8);

  private final SimulatedCluster cluster = new SimulatedCluster(1, 3, ClusterSettings.DEFAULT);

  @ParameterizedTest(name = "isReset={0}, isKilled={1}")
  @CsvSource({"false,false", "false,true", "true,true"})
  void valueLeavesEveryDiskWithinTenMinutes(boolean isReset, boolean isKilled) {
    SimulatedNode absentNode = cluster.getNodes().getLast();
    sendRequest(target -> target.writeRecord(new RecordList().add(KEY, 9, VALUE)));
    cluster.getSimulation().runFor(SECONDS.toNanos(1));
    assertThat(findNodesWithValue()).hasSize(3);
    if (isKilled) {
      absentNode.kill();
    } else {
      new FrameHolds(cluster).drop(absentNode, FrameType.REPLICATE);
    }

    sendRequest(target -> isReset ? target.resetKey(KEY) : target.deleteCurrent(KEY));
    if (isReset) {
      sendRequest(target -> target.writeRecord(new RecordList().add(KEY, 1, new byte[1])));
    }
    cluster.getSimulation().runFor(MINUTES.toNanos(10));
    if (isKilled) {
      assertThat(findNodesWithValue()).containsExactly(absentNode);
      absentNode.start();
      cluster.getSimulation().runFor(MINUTES.toNanos(10));
    }

    assertThat(findNodesWithValue()).isEmpty();
  }

  private void sendRequest(Function<RouterTarget, CompletableFuture<Outcome>> request) {
    Gateway gateway = cluster.getNodes().getFirst().getGateway();
    CompletableFuture<Outcome> outcome =
        CompletableFuture.completedFuture(new RouterTarget(gateway.router()))
            .thenComposeAsync(request, gateway.thread()::execute);
    assertThat(cluster.join(outcome)).isEqualTo(Outcome.SAVED);
  }

  private List<SimulatedNode> findNodesWithValue() {
    return cluster.getNodes().stream().filter(node -> node.getDisk().containsBytes(VALUE)).toList();
  }
}
