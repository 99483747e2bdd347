package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Partitions;
import io.lumen.ring.CutoffRequest;
import io.lumen.simulation.FrameRule;
import io.lumen.storage.StorageConfig;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Repair reaches a missed record although an event recurs more often than a pull can complete.
 *
 * <p>The home holds records that its sources lack and cannot fetch, like those of a source that has
 * just been paused. They make each pull scan for over 20 s before it reaches the missed record.
 */
class InterruptedRepairTest extends RawRecordFixture {
  private static final int TAG_COUNT = 65;
  private static final int RECORDS_PER_TAG = 1000;
  private static final int BATCH_SIZE = 500;
  private static final int TIMEOUT_SECONDS = 240;

  private final List<String> keyPrefixes =
      IntStream.range(0, TAG_COUNT)
          .mapToObj(index -> Meters.UNTRACKED_KEY_PREFIX + "{" + index + "}")
          .sorted(Comparator.comparingInt(it -> Partitions.compute(it.getBytes(UTF_8))))
          .toList();
  private final byte[] missedKey = (keyPrefixes.get(TAG_COUNT / 2) + "missed").getBytes(UTF_8);

  @BeforeEach
  void startDifferingHomes() {
    startCluster(3);
    restartNodesWith(
        new StorageConfig(256 << 20, 256 << 10, false, 4 << 20, 1 << 20, 4 << 20, false));
    for (SimulatedNode source : List.of(getNode(0), getNode(1))) {
      cluster
          .getNetwork()
          .addRule(
              FrameRule.rewriteFrames(
                  source.getAddress(),
                  getNode(2).getAddress(),
                  frame -> frame.type() == FrameType.GET_WATERMARK,
                  CutoffScript::clearEpoch));
    }
    client = getNode(2).getGateway();
    for (String prefix : keyPrefixes) {
      for (int startIndex = 0; startIndex < RECORDS_PER_TAG; startIndex += BATCH_SIZE) {
        var records = new RecordList();
        IntStream.range(startIndex, startIndex + BATCH_SIZE)
            .forEach(index -> records.add((prefix + index).getBytes(UTF_8), 1, new byte[1]));
        storeRecords(getNode(2), records);
      }
    }
  }

  @Test
  void convergesWhileTheSourcesPauseInTurn() {
    assertConvergence(
        second -> {
          if (second % 8 == 0) {
            SimulatedNode source = getNode(second / 8 % 2);
            source.getProcess().pause();
            cluster.getSimulation().runFor(MILLISECONDS.toNanos(900));
            source.getProcess().resume();
          }
        });
  }

  @Test
  void convergesWhileCutoffsChangeTheEpoch() {
    long time = cluster.getSimulation().getUnixMillis() / 1000 + 3000;
    int startEpoch = getRing().getEpoch();

    assertConvergence(
        second -> {
          if (second % 5 == 0) {
            var request =
                second % 10 == 0
                    ? new CutoffRequest(CutoffRequest.Kind.CREATE, time + second, 60, null)
                    : new CutoffRequest(CutoffRequest.Kind.DROP, time + second - 5, 0, null);
            var _ = cluster.getOperator().changeCutoffs(request);
          }
        });

    assertThat(getRing().getEpoch()).isGreaterThan(startEpoch + 2);
  }

  @Test
  void convergesWhileConnectionsAreReset() {
    assertConvergence(
        second -> {
          if (second % 6 == 0) {
            getNode(2).getProcess().resetConnections(getNode(second / 6 % 2).getAddress());
          }
        });
  }

  /** Live writes of 8 MB/s allow 12,000 records a second. A routine round scans at most 4,000. */
  @Test
  void scansAtTheMinimumRateOfTheBudgetAfterAGap() {
    getNode(2).getProcess().pause();
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(1500));
    getNode(2).getProcess().resume();

    long maxScannedCount = 0;
    for (int second = 0; second < 20 && maxScannedCount <= 8_000; second++) {
      long startCount = getNode(2).getContext().statistics.repairRecordsScanned;
      for (int index = 0; index < 125; index++) {
        var records = new RecordList().add(missedKey, 125L * second + index, new byte[64_000]);
        client
            .thread()
            .execute(
                () -> {
                  var _ = client.router().write(records);
                });
        cluster.getSimulation().runFor(MILLISECONDS.toNanos(8));
      }
      long scannedCount = getNode(2).getContext().statistics.repairRecordsScanned - startCount;
      maxScannedCount = Math.max(maxScannedCount, scannedCount);
    }

    assertThat(maxScannedCount).isGreaterThan(8_000);
  }

  /** Calls {@code interruption} with each second, beside reads that keep the home from idling. */
  private void assertConvergence(IntConsumer interruption) {
    var missed = new RecordList().add(missedKey, 1, new byte[1]);
    var readKeys = new RecordList().addKey("absent".getBytes(UTF_8));
    storeRecords(getNode(0), missed);
    storeRecords(getNode(1), missed);
    for (int second = 0;
        second < TIMEOUT_SECONDS && inspectRecord(getNode(2), missedKey).getSequence(0) != 1;
        second++) {
      interruption.accept(second);
      for (int index = 0; index < 10; index++) {
        client
            .thread()
            .execute(
                () -> {
                  var _ = client.router().readEach(readKeys);
                });
        cluster.getSimulation().runFor(MILLISECONDS.toNanos(100));
      }
    }
    assertNodeHolds(getNode(2), missed);
  }
}
