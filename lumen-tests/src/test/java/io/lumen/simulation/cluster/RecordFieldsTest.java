package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.protocol.Positions;
import io.lumen.protocol.Records;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Who sets a record's receive time. */
class RecordFieldsTest {
  private final SimulatedCluster cluster = new SimulatedCluster(1, 3, ClusterSettings.DEFAULT);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void homesStampAWriteAndDuplicatesAndCatchUpKeepItsTime(boolean isDirect) {
    Gateway client = isDirect ? cluster.addDirectClient() : cluster.addForwardingClient();
    List<Version> versions = List.of(cluster.getMeters().add("meter").createNextVersion(32));
    SimulatedNode stopped = cluster.getNodes().getLast();
    stopped.kill();
    long startSeconds = cluster.getSimulation().getUnixMillis() / 1000;
    cluster.join(cluster.getRequests().write(client, versions));
    long endSeconds = cluster.getSimulation().getUnixMillis() / 1000;

    cluster.getSimulation().runFor(SECONDS.toNanos(30));
    cluster.join(cluster.getRequests().write(client, versions));
    cluster.getSimulation().runFor(SECONDS.toNanos(30));
    stopped.start();
    cluster.waitUntilStable();

    List<Long> times = new ArrayList<>();
    for (SimulatedNode node : cluster.getNodes()) {
      node.getNode()
          .getStore()
          .visit(
              0,
              Positions.END,
              (buffer, offset, _) -> times.add(Records.getReceiveTime(buffer, offset)));
    }
    assertThat(times).hasSize(3).allMatch(time -> time >= startSeconds && time <= endSeconds);
  }
}
