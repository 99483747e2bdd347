package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.Location;
import io.lumen.network.Link;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The manual allows a one-way delay below 500 ms. */
class LongPathTest extends RawRecordFixture {
  @ParameterizedTest(name = "seed={0}, delayMillis={1}")
  @CsvSource({"1, 400", "2, 400", "3, 400", "4, 300", "5, 490"})
  void nodesThatStartTogetherConnect(long seed, int delayMillis) {
    startCluster(seed, 3, ClusterSettings.DEFAULT);
    setDelay(delayMillis);
    cluster.getNodes().forEach(SimulatedNode::kill);
    runForSeconds(2);
    cluster.getNodes().forEach(SimulatedNode::start);

    assertWithinSeconds(30, cluster::isStable);
  }

  @Test
  void locateWaitsForTheHandshakesOfANewClient() {
    startCluster(3);
    setDelay(490);
    client = cluster.addDirectClient();

    assertThat(callRouter(() -> client.router().locate(new byte[1])))
        .hasSize(3)
        .allMatch(Location::isReachable);
  }

  @Test
  void operatorCommandIsConfirmed() {
    startCluster(3);
    setDelay(490);
    ByteBuffer body = new ByteSink().putInt(getRing().getEpoch()).toBuffer();

    assertThat(runCommand(getNode(0), FrameType.ABORT_CHANGE, body).decodeText()).isEmpty();
  }

  /** As a node fetches a ring. The three round trips together exceed the timeout. */
  @Test
  void singleCallHasItsTimeoutForEachStep() {
    startCluster(3);
    setDelay(490);
    var isAnswered = new CompletableFuture<Boolean>();
    Link link = createClientLink();

    client
        .thread()
        .execute(
            () ->
                link.callOnce(
                    getNode(0).getAddress(),
                    FrameType.GET_TOPOLOGY,
                    Frame.EMPTY_BODY,
                    MILLISECONDS.toNanos(1500),
                    (_, reply) -> isAnswered.complete(reply != null)));

    assertThat(cluster.join(isAnswered)).isTrue();
  }

  private void setDelay(int delayMillis) {
    long delayNanos = MILLISECONDS.toNanos(delayMillis);
    var network = cluster.getNetwork();
    network.setConditions(network.getConditions().withDelay(delayNanos, delayNanos + 1));
  }
}
