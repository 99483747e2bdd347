package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ring changes whose Paxos majority includes a slow disk. */
class SlowAcceptorTest extends RingChangeFixture {
  @ParameterizedTest(name = "fsyncMillis={0}")
  @ValueSource(ints = {1_100, 2_200, 3_000})
  void replacementCompletes(int fsyncMillis) {
    startCluster(3);
    addMeters(10);
    long fsyncNanos = MILLISECONDS.toNanos(fsyncMillis);
    getNode(1).getDisk().setFsyncLatency(fsyncNanos, fsyncNanos + 1);

    eraseAndRestart(getNode(2));

    assertWithinSeconds(120, () -> getRing().getEpoch() == 3 && getRing().isStable());
    assertWithinSeconds(30, getNode(2)::isVoting);
    assertAllMetersReadable();
  }
}
