package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.protocol.Frame;
import io.lumen.protocol.Outcome;
import io.lumen.simulation.FrameRule;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The send interval that nodes grant delays a small batch by about one interval at most. */
class SendIntervalTest extends RingChangeFixture {
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(200);
  private static final int READS_PER_INTERVAL = 4;

  /** A read of this many keys fills a packet but no batch, so the next flush sends it. */
  private static final int READ_KEY_COUNT = 700;

  @Test
  void smallWriteIsSentBetweenLargeReads() {
    startCluster(3);
    addMeters(2);
    for (SimulatedNode node : cluster.getNodes()) {
      cluster
          .getNetwork()
          .addRule(
              FrameRule.rewriteFrames(
                  node.getAddress(),
                  client.getAddress(),
                  frame -> frame.type().isReply(),
                  SendIntervalTest::grantInterval));
    }
    assertAllMetersWritable();
    runLargeReads(1);

    CompletableFuture<List<Outcome>> outcomes =
        cluster.getRequests().write(client, List.of(meters.getLast().createNextVersion(32)));
    runLargeReads(3);

    assertThat(outcomes).isCompletedWithValue(List.of(Outcome.SAVED));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // CheckedRequests checks each answer.
  private void runLargeReads(int intervalCount) {
    for (int index = 0; index < intervalCount * READS_PER_INTERVAL; index++) {
      cluster.getRequests().read(client, Collections.nCopies(READ_KEY_COUNT, meters.getFirst()));
      cluster.getSimulation().runFor(INTERVAL_NANOS / READS_PER_INTERVAL);
    }
  }

  private static Frame grantInterval(Frame reply) {
    return new Frame(
        reply.type(),
        reply.status(),
        reply.requestId(),
        reply.epoch(),
        Frame.encodeSendInterval(INTERVAL_NANOS),
        reply.durableCommit(),
        reply.allowance(),
        reply.body());
  }
}
