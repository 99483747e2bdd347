package io.lumen.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.protocol.Outcome;
import io.lumen.simulation.SimulatedProcess;
import io.lumen.simulation.cluster.ClusterSettings;
import io.lumen.simulation.cluster.Meters;
import io.lumen.simulation.cluster.SimulatedCluster;
import io.lumen.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A new TLS connection and its first request take six round trips. */
class LongTlsPathTest {
  private final SimulatedCluster cluster = new SimulatedCluster(1, 3, ClusterSettings.DEFAULT);
  private RequestSubmitter submitter;

  @ParameterizedTest
  @ValueSource(ints = {450, 490})
  void clientConnectsWithTheDefaultTimeout(int delayMillis) {
    assertThat(cluster.join(startClient(delayMillis))).isTrue();
  }

  @Test
  void pausedSeedsDoNotExtendTheTimeout() {
    CompletableFuture<Boolean> connected = startClient(1);
    cluster.getNodes().forEach(node -> node.getProcess().pause());

    cluster.getSimulation().runFor(MILLISECONDS.toNanos(5_200));

    assertThat(connected).isCompletedExceptionally();
  }

  /** An open bug: this test fails once the first write succeeds. */
  @Test
  void firstWriteMissesItsTimeout() {
    cluster.join(startClient(450));

    assertThat(writeRecord().isAcknowledged()).isFalse();

    cluster.getSimulation().runFor(SECONDS.toNanos(5));
    assertThat(writeRecord().isAcknowledged()).as("control").isTrue();
  }

  private CompletableFuture<Boolean> startClient(int delayMillis) {
    cluster.waitUntilStable();
    long delayNanos = MILLISECONDS.toNanos(delayMillis);
    var network = cluster.getNetwork();
    network.setConditions(network.getConditions().withDelay(delayNanos, delayNanos + 1));
    network.enableHandshakeRoundTrips();
    SimulatedProcess process = network.startProcess(cluster.createAddress("client"));
    ClientOptions options =
        ClientOptions.forSeeds(cluster.getNodes().stream().map(SimulatedNode::getAddress).toList());
    submitter =
        new RequestSubmitter(
            new ClientPlatform(
                _ -> new SimulatedWorkerThread(cluster.getSimulation(), process), () -> 0, 2),
            options.withBackpressure(options.maxPendingBytes(), Duration.ZERO));
    return submitter.workers.connect();
  }

  private Outcome writeRecord() {
    var records = new RecordList();
    records.add((Meters.UNTRACKED_KEY_PREFIX + 1).getBytes(UTF_8), 1, new byte[1]);
    List<Outcome> outcomes = cluster.join(submitter.submitWrite(records));
    return outcomes.getFirst();
  }
}
