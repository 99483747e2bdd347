package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lumen.client.RecordList;
import io.lumen.network.ConnectionHandler;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Hello;
import io.lumen.protocol.ProtocolException;
import io.lumen.protocol.Status;
import io.lumen.status.StatusHistory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Well-formed frames that the Java client never sends must not harm a node. */
class FaultyClientTest {
  private final SimulatedCluster cluster = new SimulatedCluster(1, 3, ClusterSettings.DEFAULT);
  private final SimulatedNode node = cluster.getNodes().getFirst();
  private final ConnectionHandler session = node.getNode().createSession();
  private final List<Status> statuses = new ArrayList<>();

  @BeforeEach
  void openSession() {
    session.onOpened(new StatusRecorder(statuses));
    sendRequest(FrameType.HELLO, Hello.forClient(0).encode());
    statuses.clear();
  }

  @Test
  void queryWithInvalidParametersIsNotSentToTheOtherHomes() {
    var query = new ByteSink().putByte(FrameType.LIST_SILENT.ordinal()).putLong(0).putLong(1);

    assertThatThrownBy(() -> sendRequest(FrameType.QUERY, query.putInt(1).toBuffer()))
        .isInstanceOf(ProtocolException.class);
  }

  @Test
  void metricsReportsThatOverflowDoNotStopTheNode() {
    var _ = new StatusHistory(node.getNode(), node.getGateway().thread());

    for (int index = 0; index < 3; index++) {
      var report = new ByteSink().putByte(0).putLong(Long.MAX_VALUE).putInt(5);
      sendRequest(FrameType.REPORT_METRICS, report.toBuffer());
      cluster.getSimulation().runFor(SECONDS.toNanos(2));
    }

    assertThat(statuses).containsExactly(Status.OK, Status.OK, Status.OK);
  }

  @Test
  void oneKeyReadsBeyondTheCreditAreRefusedBeforeTheyFillTheHeap() {
    cluster.getNodes().subList(1, 3).forEach(peer -> peer.getProcess().pause());
    RecordList keys = new RecordList().addKey(new byte[] {1});
    ByteBuffer body = new ByteSink().put(keys.getBuffer(), 0, keys.getByteCount()).toBuffer();

    // Each takes about 780 bytes of heap while it waits: 190 MiB in all, for 6 MiB of keys.
    for (int index = 0; index < 256_000; index++) {
      sendRequest(FrameType.READ, body);
    }

    assertThat(statuses).contains(Status.OVERLOADED);
  }

  private void sendRequest(FrameType type, ByteBuffer body) {
    session.onFrame(new Frame(type, Status.OK, 1, 1, 0, 0, body));
  }
}
