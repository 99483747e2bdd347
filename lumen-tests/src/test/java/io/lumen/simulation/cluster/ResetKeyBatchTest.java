package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Partitions;
import io.lumen.ring.Member;
import io.lumen.routing.Router;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The other keys of a batch do not fail one that was reset. */
class ResetKeyBatchTest {
  private final SimulatedCluster cluster = new SimulatedCluster(1, 6, ClusterSettings.FOR_LOAD);
  private final Gateway client = cluster.addDirectClient();
  private final List<byte[]> keys =
      IntStream.range(0, 600)
          .mapToObj(index -> (Meters.UNTRACKED_KEY_PREFIX + index).getBytes(UTF_8))
          .toList();

  @Test
  void storedValuesMayExceedTheResultLimit() {
    keys.forEach(this::resetKey);
    assertThat(writeReadings(keys, 1, 64 << 10)).containsOnly(Outcome.SAVED);

    assertThat(writeReadings(keys, 2, 200)).containsOnly(Outcome.SAVED);
  }

  @Test
  void anotherReplicaSetMayStall() {
    byte[] resetKey = keys.getFirst();
    byte[] stalledKey =
        keys.stream()
            .filter(it -> !getHomes(it).equals(getHomes(resetKey)))
            .findFirst()
            .orElseThrow();
    resetKey(resetKey);
    for (Member home : getHomes(stalledKey)) {
      new FrameHolds(cluster).holdInbound(cluster.getNode(home), FrameType.REPLICATE);
    }

    assertThat(writeReadings(List.of(stalledKey, resetKey), 1, 200))
        .containsExactly(Outcome.TIMEOUT, Outcome.SAVED);
  }

  private List<Member> getHomes(byte[] key) {
    return cluster.getRings().getLatest().getReplicaSet(Partitions.compute(key)).homes();
  }

  private void resetKey(byte[] key) {
    Outcome outcome = callRouter(router -> router.getLifeCycle().resetKey(key));
    assertThat(outcome).isEqualTo(Outcome.SAVED);
  }

  private Outcome[] writeReadings(List<byte[]> writtenKeys, long sequence, int valueLength) {
    var records = new RecordList();
    writtenKeys.forEach(key -> records.add(key, sequence, new byte[valueLength]));
    return callRouter(router -> router.write(records));
  }

  private <T> T callRouter(Function<Router, CompletableFuture<T>> call) {
    return cluster.join(
        CompletableFuture.completedFuture(client.router())
            .thenComposeAsync(call, client.thread()::execute));
  }
}
