package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.storage.StorageConfig;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A link is slower than the minimum rate of a catch-up. */
class SlowLinkCatchUpTest extends RawRecordFixture {
  private static final int BATCH_SIZE = 1000;

  /** Its commit buffer allows steps of the maximum size. */
  private static final StorageConfig STORAGE_CONFIG =
      new StorageConfig(64 << 20, 256 << 10, false, 8 << 20, 8 << 20, 16 << 20, false);

  /** The second link cannot carry the first step within the timeout. */
  @ParameterizedTest
  @CsvSource({"60000, 30", "7000, 2"})
  void stepsStayWithinTheRequestTimeout(long linkBytesPerSecond, int batchCount) {
    SimulatedNode receiver = restartOnSlowLink(linkBytesPerSecond, batchCount);

    assertWithinSeconds(600, receiver::isVoting);
    assertThat(receiver.getContext().store.getRecordCount())
        .isEqualTo((long) batchCount * BATCH_SIZE);
  }

  /** The records take 80 s of this link. Padded probes in every round would fill it. */
  @Test
  void pathProbesLeaveTheLinkToTheCatchUp() {
    assertWithinSeconds(320, restartOnSlowLink(6000, 2)::isVoting);
  }

  /** An open bug: the first padded probes time out, and each closes its connection. */
  @Test
  void catchUpKeepsTimingOutIfTheLinkCannotCarryOnePathProbe() {
    SimulatedNode receiver = restartOnSlowLink(2000, 1);

    runForSeconds(600);

    assertThat(receiver.isVoting()).isFalse();
  }

  private SimulatedNode restartOnSlowLink(long linkBytesPerSecond, int batchCount) {
    startCluster(3);
    restartNodesWith(STORAGE_CONFIG);
    SimulatedNode receiver = getNode(2);
    receiver.kill();
    for (int batchIndex = 0; batchIndex < batchCount; batchIndex++) {
      var records = new RecordList();
      for (int index = 0; index < BATCH_SIZE; index++) {
        records.add("#%d-%d".formatted(batchIndex, index).getBytes(UTF_8), 1, new byte[200]);
      }
      saveRecords(records);
    }
    runForSeconds(5);

    receiver.setLinkBandwidth(linkBytesPerSecond);
    receiver.start();
    return receiver;
  }
}
