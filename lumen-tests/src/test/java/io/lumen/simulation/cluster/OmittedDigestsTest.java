package io.lumen.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.simulation.FrameRule;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A source omits the digests that exceed the read limit of one request. */
class OmittedDigestsTest extends RingChangeFixture {
  /**
   * Above the leaf size, so the descent reaches an interval with fewer partitions than children.
   */
  private static final int PARTITION_RECORD_COUNT = 600;

  private final List<FrameRule> replyRules = new ArrayList<>();

  @Test
  void catchUpEndsIfItsSourcesOmitEveryDigest() {
    startCluster(3);
    for (int index = 0; index < PARTITION_RECORD_COUNT; index++) {
      meters.add(cluster.getMeters().add("{feeder}meter-" + index));
    }
    assertAllMetersWritable();
    SimulatedNode node = getNode(0);
    node.powerOff();
    assertAllMetersWritable();
    omitDigests(getNode(1), node);
    omitDigests(getNode(2), node);

    node.start();
    cluster.waitUntilStable();

    assertThat(replyRules).allMatch(FrameRule::hasMatched);
    getNode(1).powerOff();
    assertAllMetersReadable();
  }

  private void omitDigests(SimulatedNode source, SimulatedNode puller) {
    Set<Long> requestIds = new HashSet<>();
    FrameRule requestRule =
        FrameRule.rewriteFrames(
            puller.getAddress(),
            source.getAddress(),
            frame -> frame.type() == FrameType.GET_DIGESTS,
            frame -> {
              requestIds.add(frame.requestId());
              return frame;
            });
    FrameRule replyRule =
        FrameRule.rewriteFrames(
            source.getAddress(),
            puller.getAddress(),
            frame -> frame.type().isReply() && requestIds.contains(frame.requestId()),
            frame -> {
              requestIds.remove(frame.requestId());
              return replaceDigests(frame);
            });
    cluster.getNetwork().addRule(requestRule);
    cluster.getNetwork().addRule(replyRule);
    replyRules.add(replyRule);
  }

  /** An omitted digest is -1. */
  private static Frame replaceDigests(Frame reply) {
    byte[] digests = new byte[reply.body().remaining()];
    Arrays.fill(digests, (byte) -1);
    return reply.withBody(ByteBuffer.wrap(digests).order(ByteOrder.LITTLE_ENDIAN));
  }
}
