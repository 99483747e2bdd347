package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.simulation.FrameRule;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A home restarts while it cannot reach a second one, which keeps announcing the earlier run. */
class DisputedRunTest {
  /** Each client reads first from a random pair of racks. */
  private static final int CLIENT_COUNT = 16;

  @Test
  void directReadsDoNotDependOnTheRetryBudget() {
    var cluster = new SimulatedCluster(1, 3, ClusterSettings.DEFAULT);
    SimulatedNode witness = cluster.getNodes().get(1);
    SimulatedNode restarted = cluster.getNodes().get(2);
    // The restarted home votes without the witness only while that is DOWN.
    cluster.getNetwork().partition(cluster.getAddresses(), List.of(witness.getAddress()));
    long earlierRunId = restarted.getContext().runId;
    restarted.kill();
    restarted.start();
    cluster.waitUntil("the restarted home votes", restarted::isVoting);
    cluster.getNetwork().heal();
    cluster.getNetwork().partition(List.of(restarted.getAddress()), List.of(witness.getAddress()));
    cluster.getSimulation().runFor(SECONDS.toNanos(5));
    List<Meter> meters =
        IntStream.range(0, 100)
            .mapToObj(it -> cluster.getMeters().add("k".repeat(200) + it))
            .toList();

    for (int clientIndex = 0; clientIndex < CLIENT_COUNT; clientIndex++) {
      Gateway client = cluster.addDirectClient();
      Map<Long, Long> announcedRunIds = recordAnnouncedRuns(cluster, witness, client);
      for (int index = 0; index < 150; index++) {
        var _ = cluster.getRequests().read(client, meters);
        cluster.getSimulation().runFor(MILLISECONDS.toNanos(5));
      }
      assertThat(List.of(witness, restarted)).allMatch(SimulatedNode::isVoting);
      assertThat(announcedRunIds).containsEntry(restarted.getDiskId(), earlierRunId);
    }
    cluster.getSimulation().runFor(SECONDS.toNanos(6));

    assertThat(cluster.getRequests().getErrorCount()).isZero();
  }

  /**
   * Returns a live map of the run IDs that {@code node} announces to {@code client}, by disk ID.
   */
  private static Map<Long, Long> recordAnnouncedRuns(
      SimulatedCluster cluster, SimulatedNode node, Gateway client) {
    Map<Long, Long> runIds = new HashMap<>();
    Predicate<Frame> recorder =
        frame -> {
          if (frame.type() == FrameType.ANNOUNCE_RUNS) {
            for (var source = new ByteSource(frame.body()); source.hasRemaining(); ) {
              runIds.put(source.getLong(), source.getLong());
            }
          }
          return false;
        };
    cluster
        .getNetwork()
        .addRule(FrameRule.dropFrames(node.getAddress(), client.getAddress(), recorder));
    return runIds;
  }
}
