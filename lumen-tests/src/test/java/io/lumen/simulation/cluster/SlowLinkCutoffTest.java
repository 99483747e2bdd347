package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.ring.Cutoff;
import io.lumen.ring.CutoffRequest;
import io.lumen.simulation.NetworkConditions;
import io.lumen.simulation.SimulatedDisk;
import io.lumen.storage.StorageConfig;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A new disk copies the closed cut-offs at the speed of its link. */
class SlowLinkCutoffTest {
  private static final int VALUE_BYTES = 1000;
  private static final int TOTAL_RECORD_COUNT = 6000;
  private static final long LINK_BYTES_PER_SECOND = 125_000;

  /** Its commit buffer allows pages of the maximum size. */
  private static final StorageConfig STORAGE_CONFIG =
      new StorageConfig(256 << 20, 16 << 10, false, 4 << 20, 4 << 20, 8 << 20, false);

  private static CutoffScript startCluster() {
    var script = new CutoffScript();
    for (SimulatedNode node : script.cluster.getNodes()) {
      node.setStorageConfig(STORAGE_CONFIG);
      node.kill();
      node.start();
      script.cluster.waitUntilStable();
    }
    return script;
  }

  /**
   * The time is simulated. A round trip of 300 ms exceeds the target latency of a page. Each home
   * is a reader, whichever end has opened a connection.
   */
  @Test
  void pagesGrowOnALongRoundTrip() {
    CutoffScript script = startCluster();
    script.writeKeys(TOTAL_RECORD_COUNT, 1, "x".repeat(VALUE_BYTES));
    long delayNanos = MILLISECONDS.toNanos(150);
    script
        .cluster
        .getNetwork()
        .setConditions(NetworkConditions.HEALTHY.withDelay(delayNanos, delayNanos));
    script.cluster.getNodes().forEach(SimulatedNode::kill);
    script.cluster.getNodes().forEach(SimulatedNode::start);
    script.cluster.waitUntilStable();
    script.time = script.getNow() + 30;
    script.createCutoff();
    script.runPastTime();
    var _ = script.startRequest(CutoffRequest.Kind.CLOSE);
    script.runUntil(() -> script.hasState(Cutoff.State.CLOSING));
    long startNanos = script.cluster.getSimulation().getNanos();

    script.runUntil(
        () -> script.cluster.getNodes().stream().allMatch(it -> script.getResultFraction(it) == 1));

    long roundTripCount =
        (script.cluster.getSimulation().getNanos() - startNanos) / (2 * delayNanos);
    assertThat(roundTripCount).isLessThan(25);
  }

  @ParameterizedTest(name = "cutoffCount={0}")
  @ValueSource(ints = {2, 11})
  void replacementReceivesEachPageOnce(int cutoffCount) {
    CutoffScript script = startCluster();
    script.writeKeys(TOTAL_RECORD_COUNT / (1 + cutoffCount), 1, "x".repeat(VALUE_BYTES));
    for (int index = 0; index < cutoffCount; index++) {
      script.time = script.getNow() + 20;
      script.createCutoff();
      script.closeCutoff();
    }
    script.runFor(3000);
    SimulatedNode node = script.c;
    node.powerOff();
    script.cluster.getDurability().loseDisk(node, SimulatedDisk::erase);
    node.setLinkBandwidth(LINK_BYTES_PER_SECOND);
    node.start();

    // The live records come from two homes, and so does the first page of each transfer.
    long maxBytes = 3L * TOTAL_RECORD_COUNT * VALUE_BYTES / 2;
    boolean isReplaced =
        script.cluster.pollUntil(
            () -> script.cluster.isVotingInLatestRing(node) && script.cluster.isStable(),
            SECONDS.toNanos(maxBytes / LINK_BYTES_PER_SECOND + 30));

    assertThat(node.getProcess().getReceivedFrames().getByteCount()).isLessThan(maxBytes);
    assertThat(isReplaced).isTrue();
    assertThat(node.getNode().getCutoffs().measureUsage())
        .hasSize(cutoffCount)
        .allMatch(usage -> usage.resultFraction() == 1);
  }
}
