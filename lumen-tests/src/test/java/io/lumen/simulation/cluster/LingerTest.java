package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.protocol.Outcome;
import io.lumen.routing.RouterConfig;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A client's linger fails no request, however many round trips that takes. */
class LingerTest {
  private final SimulatedCluster cluster = new SimulatedCluster(1, 3, ClusterSettings.DEFAULT);

  @ParameterizedTest(name = "lingerMillis={0}, maxDirectLinks={1}")
  @CsvSource({"500, 32", "500, 0", "60000, 32"})
  void largeRequestsSucceed(int lingerMillis, int maxDirectLinks) {
    Gateway client =
        cluster.startUnlistedClient(
            RouterConfig.forClient(SECONDS.toNanos(5), MILLISECONDS.toNanos(lingerMillis), 32 << 20)
                .withMaxDirectLinks(maxDirectLinks));
    cluster.waitUntil("the client knows a ring", () -> cluster.knowsRing(client));
    List<Meter> meters =
        IntStream.range(0, 20).mapToObj(it -> cluster.getMeters().add("meter-" + it)).toList();
    List<Version> versions = meters.stream().map(it -> it.createNextVersion(60_000)).toList();
    List<Meter> readMeters =
        IntStream.range(0, 400).mapToObj(it -> meters.get(it % meters.size())).toList();

    assertThat(cluster.join(cluster.getRequests().write(client, versions)))
        .containsOnly(Outcome.SAVED);
    assertThat(cluster.join(cluster.getRequests().read(client, readMeters)))
        .doesNotContain(CheckedRequests.FAILED);
  }
}
