package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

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

  private void setDelay(int delayMillis) {
    long delayNanos = MILLISECONDS.toNanos(delayMillis);
    var network = cluster.getNetwork();
    network.setConditions(network.getConditions().withDelay(delayNanos, delayNanos + 1));
  }
}
