package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Role;
import io.lumen.simulation.NetworkConditions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A direct write needs one hop less, and so could overtake a forwarded one. */
class PathChangeOrderTest {
  private static final long WRITE_INTERVAL_NANOS = MILLISECONDS.toNanos(2);
  private static final int WRITE_COUNT = 4500;
  private static final int HEAL_INDEX = 3000;

  private FrameType lastWriteType;

  /** Pacing alone can keep the order, and depends on the latency and the frame size. */
  @Test
  void writesKeepTheirOrderWhenTheClientReturnsToTheDirectPath() {
    assertOrderIsKept(MILLISECONDS.toNanos(150), 8);
    assertOrderIsKept(MILLISECONDS.toNanos(150), 64);
    assertOrderIsKept(MILLISECONDS.toNanos(120), 200);
    assertOrderIsKept(MILLISECONDS.toNanos(20), 8);
    assertOrderIsKept(MILLISECONDS.toNanos(300), 8);
    // At this delay, the connection and the last forwarded writes take over 3 s.
    assertOrderIsKept(MILLISECONDS.toNanos(400), 8, WRITE_COUNT + 1500);
  }

  private void assertOrderIsKept(long delayNanos, int valueLength) {
    assertOrderIsKept(delayNanos, valueLength, WRITE_COUNT);
  }

  private void assertOrderIsKept(long delayNanos, int valueLength, int writeCount) {
    var cluster = new SimulatedCluster(1, 3, ClusterSettings.DEFAULT);
    cluster.getSimulation().runFor(SECONDS.toNanos(1));
    Gateway client = cluster.addDirectClient();
    Meter meter = cluster.getMeters().add("meter");
    cluster.getListeners().add(new WriteTypeRecorder());
    cluster.getNetwork().setConditions(new NetworkConditions(delayNanos, delayNanos, 0, 0, 0));
    cluster
        .getNetwork()
        .partition(
            List.of(client.getAddress()), List.of(cluster.getNodes().getLast().getAddress()));

    List<CompletableFuture<List<Outcome>>> writes = new ArrayList<>();
    for (int index = 0; index < writeCount; index++) {
      if (index == HEAL_INDEX) {
        assertThat(lastWriteType).isEqualTo(FrameType.WRITE);
        cluster.getNetwork().heal();
      }
      writes.add(
          cluster.getRequests().write(client, List.of(meter.createNextVersion(valueLength))));
      cluster.getSimulation().runFor(WRITE_INTERVAL_NANOS);
    }

    assertThat(lastWriteType).isEqualTo(FrameType.REPLICATE);
    assertThat(writes.stream().map(write -> cluster.join(write).getFirst()).distinct())
        .containsExactly(Outcome.SAVED);
  }

  private final class WriteTypeRecorder implements NodeListener {
    @Override
    public void onRequest(SimulatedNode node, long senderDiskId, Frame request) {
      if (senderDiskId == 0
          && request.type().getRequiredRole() == Role.WRITE
          && (request.type().isReplication() || request.type().isForwarded())) {
        lastWriteType = request.type();
      }
    }
  }
}
