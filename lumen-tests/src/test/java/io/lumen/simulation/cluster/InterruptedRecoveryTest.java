package io.lumen.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Status;
import io.lumen.ring.Ring;
import io.lumen.simulation.FrameRule;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** abort-change during the copy of a recovery that replaces two of three disks. */
class InterruptedRecoveryTest extends RingChangeFixture {
  private SimulatedNode survivor;
  private List<FrameRule> rules;
  private int initialEpoch;
  private int recoveryEpoch;

  @BeforeEach
  void beginStalledRecovery() {
    startCluster(3);
    addMeters(20);
    runForSeconds(2);
    survivor = getNode(2);
    initialEpoch = getRing().getEpoch();
    List<SimulatedNode> lostHomes = List.of(getNode(0), getNode(1));
    lostHomes.forEach(SimulatedNode::kill);
    lostHomes.forEach(this::eraseAndRestart);
    runForSeconds(20);
    rules = new FrameHolds(cluster).drop(survivor, FrameType.FETCH_RECORDS);
    for (int step = 0; step < 5; step++) {
      sendRequest(createClientLink(), survivor, FrameType.RECOVER, encodeEpoch(initialEpoch));
      runForSeconds(1);
    }
    assertThat(getRing().getKind()).isEqualTo(Ring.Kind.RECOVERY);
    recoveryEpoch = getRing().getEpoch();
  }

  @Test
  void abortSucceedsWithoutTheLostMajority() {
    Frame reply = runCommand(survivor, FrameType.ABORT_CHANGE, encodeEpoch(recoveryEpoch));

    assertThat(reply.status()).isEqualTo(Status.OK);
    assertThat(getRing().isStable()).isTrue();
  }

  @Test
  void laterCommandDoesNotReportTheAbort() {
    abortRecovery();

    Frame reply = runCommand(survivor, FrameType.RECOVER, encodeEpoch(getRing().getEpoch()));

    assertThat(reply.decodeText()).isEmpty();
    assertAllMetersReadable();
  }

  @Test
  void runningCommandReportsTheAbort() {
    abortRecovery();

    Frame reply = runCommand(survivor, FrameType.RECOVER, encodeEpoch(initialEpoch));

    assertThat(reply.decodeText()).contains("the recovery was aborted");
  }

  private void abortRecovery() {
    sendRequest(createClientLink(), survivor, FrameType.ABORT_CHANGE, encodeEpoch(recoveryEpoch));
    assertWithinSeconds(10, () -> survivor.getRing().isStable());
    new FrameHolds(cluster).release(rules);
  }

  private static ByteBuffer encodeEpoch(int epoch) {
    return new ByteSink().putInt(epoch).toBuffer();
  }
}
