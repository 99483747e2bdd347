package io.lumen.simulation.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.protocol.Outcome;
import io.lumen.simulation.cluster.Gateway;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** At the fleet's load, nodes batch their commits within the latency limits. Times are virtual. */
class LowLoadBatchingTest {
  private static final double WRITE_RATE = 27_000;
  private static final int RECORDS_PER_CALL = 27;

  private final LoadScenario scenario = new LoadScenario(1, 3, RECORDS_PER_CALL);
  private final LoadKeys keys = new LoadKeys(400_000, _ -> true);

  private long sequence;

  private LoadStream startWriter(Gateway client) {
    LoadStream writer = scenario.addStream("Writer", List.of(client), keys);
    writer.setWriteRate(WRITE_RATE);
    scenario.runUntilSecond(4);
    return writer;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsAboutEveryTenMilliseconds(boolean isForwarded) {
    LoadStream writer =
        startWriter(
            isForwarded
                ? scenario.getCluster().addForwardingClient()
                : scenario.addClients(1).getFirst());
    long firstCommit = getCommit();

    scenario.runUntilSecond(8);

    assertThat((getCommit() - firstCommit) / 4).as("commits per second").isBetween(90L, 150L);
    assertThat(writer.getStatistics(4, 8).getFailureCount()).isZero();
    assertThat(writer.getStatistics(4, 8).getWriteLatencyMillis(99)).isLessThanOrEqualTo(20);
  }

  private long getCommit() {
    return scenario.getNodes().getFirst().getContext().committer.getDurableCommit();
  }

  @ParameterizedTest
  @ValueSource(strings = {"direct", "forwarded", "shared", "node"})
  void commitsAwaitedWritesBesideStreamWithoutWaitingForIt(String path) {
    Gateway streamingClient = scenario.addClients(1).getFirst();
    Gateway gateway =
        switch (path) {
          case "direct" -> scenario.addClients(1).getFirst();
          case "forwarded" -> scenario.getCluster().addForwardingClient();
          case "shared" -> streamingClient;
          default -> scenario.getNodes().getFirst().getGateway();
        };
    startWriter(streamingClient);
    writeSequentially(gateway, 20);

    assertThat(writeSequentially(gateway, 200)).as("mean milliseconds").isLessThan(4);

    scenario.runUntilSecond(8);
    long firstCommit = getCommit();
    scenario.runUntilSecond(16);
    assertThat((getCommit() - firstCommit) / 8).as("commits per second").isBetween(90L, 150L);
  }

  @Test
  void ignoresCpuLoadForSequentialWriter() {
    Gateway client = scenario.addClients(1).getFirst();
    writeSequentially(client, 20);
    scenario.getNodes().forEach(node -> node.getContext().pacer.recordCpuLoad(1));

    assertThat(writeSequentially(client, 100)).as("mean milliseconds").isLessThan(4);
  }

  /** Returns the mean latency in milliseconds. */
  private double writeSequentially(Gateway gateway, int writeCount) {
    long startNanos = scenario.getCluster().getSimulation().getNanos();
    for (int index = 0; index < writeCount; index++) {
      var record =
          new RecordList().add(("awaited-" + index).getBytes(UTF_8), ++sequence, new byte[1000]);
      var started = new CompletableFuture<CompletableFuture<Outcome[]>>();
      gateway
          .thread()
          .execute(() -> started.complete(gateway.router().write(record, new Outcome[1], true)));
      Outcome[] outcomes = scenario.getCluster().join(started.thenCompose(it -> it));
      assertThat(outcomes).containsExactly(Outcome.SAVED);
    }
    return (scenario.getCluster().getSimulation().getNanos() - startNanos) / 1e6 / writeCount;
  }

  @Test
  void answersReaderOnAnotherConnectionWithoutWaitingForCommit() {
    LoadStream reader = scenario.addStream("Reader", scenario.addClients(1), keys, 1);
    reader.setReadRate(200);
    startWriter(scenario.addClients(1).getFirst());

    scenario.runUntilSecond(8);

    assertThat(reader.getStatistics(4, 8).getReadCount()).isPositive();
    assertThat(reader.getStatistics(4, 8).getReadLatencyMillis(75)).isLessThan(3);
  }
}
