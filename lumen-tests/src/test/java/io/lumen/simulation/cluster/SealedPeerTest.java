package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Records;
import io.lumen.protocol.Status;
import io.lumen.simulation.FrameRule;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A peer of release 0.4.0 holds the seal of a reset that release 0.3.0 began. */
class SealedPeerTest extends RawRecordFixture {
  private static final byte[] KEY = "#sealed".getBytes(UTF_8);

  private final RecordList record = createRecords(List.of(KEY), 100, "value");

  @BeforeEach
  void startThreeNodes() {
    startCluster(3);
  }

  @Test
  void reservedFramesAreRefused() {
    assertThat(
            List.of(
                FrameType.RESET,
                FrameType.SEAL,
                FrameType.FETCH_RECORDS,
                FrameType.FETCH_KEYED_RECORDS))
        .extracting(type -> sendToHome(getNode(0), type, Frame.EMPTY_BODY).status())
        .containsOnly(Status.REFUSED);
  }

  @Test
  void replyWithAnAbstentionIsNoVote() {
    saveRecords(record);
    client = getNode(0).getGateway();
    FrameRule rule =
        FrameRule.rewriteFrames(
            getNode(1).getAddress(),
            getNode(0).getAddress(),
            this::isReadReply,
            SealedPeerTest::appendAbstention);
    cluster.getNetwork().addRule(rule);
    assertThat(listValues(readRecords(List.of(KEY)))).isEqualTo(listValues(record));

    getNode(2).kill();

    assertThat(callRouter(() -> client.router().readEach(new RecordList().addKey(KEY))).failures())
        .containsOnlyKeys(0);
    assertThat(rule.hasMatched()).isTrue();
  }

  private boolean isReadReply(Frame frame) {
    return frame.type() == FrameType.REPLY
        && frame.body().remaining() == record.getByteCount()
        && Records.getKeyLength(frame.body(), 0) == KEY.length
        && Arrays.equals(Records.copyKey(frame.body(), 0), KEY);
  }

  private static Frame appendAbstention(Frame frame) {
    return new Frame(
        frame.type(),
        frame.status(),
        frame.requestId(),
        frame.epoch(),
        frame.requiredEpoch(),
        frame.durableCommit(),
        frame.allowance(),
        new ByteSink().put(frame.body()).putShort(0).putBoolean(true).toBuffer());
  }
}
