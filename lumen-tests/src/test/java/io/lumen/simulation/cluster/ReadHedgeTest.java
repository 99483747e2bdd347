package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** At the start of a home's pause, a read waits for it once, and not at each of its hops. */
class ReadHedgeTest extends RawRecordFixture {
  private static final int KEY_COUNT = 400;
  private static final int WARM_UP_KEY_COUNT = 300;

  /** The hedge delay on the simulated network, and one tick of the router. */
  private static final long HEDGE_DELAY_MILLIS = 10;

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3})
  void pauseAddsAtMostOneHedgeDelayToADisputedRead(long seed) {
    startCluster(seed, 3, ClusterSettings.FOR_LOAD);
    client = cluster.addDirectClient();
    List<byte[]> keys =
        IntStream.range(0, KEY_COUNT)
            .mapToObj(index -> (Meters.UNTRACKED_KEY_PREFIX + index).getBytes(UTF_8))
            .toList();
    saveRecords(createRecords(keys, 1, "value"));
    // Every two homes differ on these keys. The other reads give the client its hedge delay.
    List<byte[]> disputedKeys = keys.subList(KEY_COUNT / 2, KEY_COUNT);
    for (int index = 0; index < 3; index++) {
      storeRecords(getNode(index), createRecords(disputedKeys, 2 + index, "value"));
    }
    List<SimulatedNode> coordinators = new ArrayList<>();
    cluster
        .getListeners()
        .add(
            new NodeListener() {
              @Override
              public void onRequest(SimulatedNode node, long senderDiskId, Frame request) {
                if (request.type() == FrameType.READ) {
                  coordinators.add(node);
                }
              }
            });
    List<Long> usualMillis = measureReadMillis(keys.subList(0, WARM_UP_KEY_COUNT));

    coordinators.getLast().getProcess().pause();
    List<Long> pausedMillis = measureReadMillis(keys.subList(WARM_UP_KEY_COUNT, KEY_COUNT));

    long usualMaxMillis = Collections.max(usualMillis.subList(KEY_COUNT / 2, WARM_UP_KEY_COUNT));
    assertThat(Collections.max(pausedMillis)).isLessThan(usualMaxMillis + HEDGE_DELAY_MILLIS);
  }

  /** Starts one read each millisecond, and returns their simulated latencies. */
  private List<Long> measureReadMillis(List<byte[]> keys) {
    List<CompletableFuture<Long>> latencies = new ArrayList<>();
    for (byte[] key : keys) {
      long startNanos = cluster.getSimulation().getNanos();
      latencies.add(
          CompletableFuture.completedFuture(new RecordList().addKey(key))
              .thenComposeAsync(client.router()::read, client.thread()::execute)
              .thenApply(_ -> (cluster.getSimulation().getNanos() - startNanos) / 1_000_000));
      cluster.getSimulation().runFor(MILLISECONDS.toNanos(1));
    }
    return latencies.stream().map(cluster::join).toList();
  }
}
